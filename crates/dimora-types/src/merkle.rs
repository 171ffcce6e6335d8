//! The binary Merkle tree over the outcomes of one block.
//!
//! A parent is the hash of its two children under a tag that no leaf uses, so an inner node cannot
//! pass for a leaf. A missing right child is the zero digest, which has no known preimage, so a
//! path proves exactly one index. The root of one leaf is that leaf, and the root of no leaves is
//! the zero digest.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_list;
use crate::hash::{Digest, HashMany, hash_short_input, hash_values};

/// One level per bit of [`MerklePath::index`].
pub const MAX_MERKLE_DEPTH: usize = u32::BITS as usize;

const NODE_DOMAIN: &str = "dimora/merkle/1";

#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// The leaves first and the root last. It is never empty.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn build(leaves: Vec<Digest>) -> Self {
        Self::from_leaves(leaves, |level| {
            (list_pairs(level).map(|(left, right)| hash_children(left, right))).collect()
        })
    }

    /// Returns the tree of [`Self::build`].
    pub fn build_with(leaves: Vec<Digest>, hash_many: HashMany) -> Self {
        Self::from_leaves(leaves, |level| {
            hash_values(NODE_DOMAIN, list_pairs(level), hash_many)
        })
    }

    fn from_leaves(leaves: Vec<Digest>, hash_level: impl Fn(&[Digest]) -> Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(hash_level(level));
        }
        Self { levels }
    }

    pub fn root(&self) -> Digest {
        self.levels
            .last()
            .and_then(|level| level.first())
            .copied()
            .unwrap_or_default()
    }

    /// Returns the path of the leaf at `index`, or `None` if the tree has no such leaf.
    pub fn get_path(&self, index: usize) -> Option<MerklePath> {
        self.get_path_after(index, None)
    }

    /// Like [`Self::get_path`], without the upper siblings that the path of `previous_index` has too.
    /// [`MerklePath::complete_from`] restores them.
    pub fn get_path_after(
        &self,
        index: usize,
        previous_index: Option<usize>,
    ) -> Option<MerklePath> {
        self.levels[0].get(index)?;
        let level_count = match previous_index {
            Some(previous_index) => count_bits(u32::try_from(index ^ previous_index).ok()?),
            None => MAX_MERKLE_DEPTH,
        };
        let siblings = self.levels[..level_count.min(self.levels.len() - 1)]
            .iter()
            .enumerate()
            .map(|(depth, level)| level.get((index >> depth) ^ 1).copied().unwrap_or_default())
            .collect();
        Some(MerklePath {
            index: u32::try_from(index).ok()?,
            siblings,
        })
    }
}

/// The proof that a leaf is at `index` in a tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MerklePath {
    pub index: u32,
    /// From the leaf's sibling up to the root's child.
    #[borsh(deserialize_with = "decode_list::<MAX_MERKLE_DEPTH, _>")]
    pub siblings: Vec<Digest>,
}

impl MerklePath {
    /// Appends the siblings that `previous` has above the last one of this path.
    pub fn complete_from(&mut self, previous: &Self) {
        // Growing the list in place would be a `realloc`, which bypasses glibc's per-thread cache.
        if let Some(upper_siblings @ [_, ..]) = previous.siblings.get(self.siblings.len()..) {
            self.siblings = [&self.siblings, upper_siblings].concat();
        }
    }
}

/// Returns the position in `leaves` of the first leaf whose path does not lead to `root`.
///
/// A path is hashed only up to the first node that it shares with the previous one. Above that node
/// its siblings must equal the previous path's.
pub fn find_invalid_path<'a>(
    root: &Digest,
    leaves: impl IntoIterator<Item = (Digest, &'a MerklePath)>,
) -> Option<usize> {
    let mut previous: Option<&MerklePath> = None;
    // The nodes on the previous path by level, from its leaf to the root.
    let mut ancestors = [Digest::default(); MAX_MERKLE_DEPTH + 1];
    leaves.into_iter().position(|(leaf, path)| {
        let depth = path.siblings.len();
        if depth > MAX_MERKLE_DEPTH || count_bits(path.index) > depth {
            return true;
        }
        let (shared_level, shared_node, shared_siblings) = match previous.replace(path) {
            Some(previous) if previous.siblings.len() == depth => {
                let level = count_bits(previous.index ^ path.index);
                (level, ancestors[level], &previous.siblings[level..])
            }
            _ => (depth, *root, &[][..]),
        };
        ancestors[0] = leaf;
        for (level, sibling) in path.siblings[..shared_level].iter().enumerate() {
            ancestors[level + 1] = match (path.index >> level) % 2 {
                0 => hash_children(&ancestors[level], sibling),
                _ => hash_children(sibling, &ancestors[level]),
            };
        }
        ancestors[shared_level] != shared_node || path.siblings[shared_level..] != *shared_siblings
    })
}

/// Returns the number of binary digits of `value`, without leading zeros.
fn count_bits(value: u32) -> usize {
    (u32::BITS - value.leading_zeros()) as usize
}

fn list_pairs(level: &[Digest]) -> impl Iterator<Item = (&Digest, &Digest)> {
    (level.chunks(2)).map(|pair| (&pair[0], pair.get(1).unwrap_or(&Digest([0; 32]))))
}

fn hash_children(left: &Digest, right: &Digest) -> Digest {
    hash_short_input(NODE_DOMAIN, &[&left.0, &right.0])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::hash_value;

    fn create_leaves(count: u32) -> Vec<Digest> {
        (0..count)
            .map(|index| hash_value("test/leaf", &index))
            .collect()
    }

    #[test]
    fn every_path_proves_its_leaf_at_its_index_only() {
        for count in 1..=33 {
            let leaves = create_leaves(count);
            let tree = MerkleTree::build(leaves.clone());
            for (index, leaf) in leaves.iter().enumerate() {
                let path = tree.get_path(index).unwrap();
                for claimed_index in 0..128 {
                    let claim = MerklePath {
                        index: claimed_index,
                        ..path.clone()
                    };
                    let is_accepted = find_invalid_path(&tree.root(), [(*leaf, &claim)]).is_none();
                    assert_eq!(is_accepted, claimed_index as usize == index);
                }
            }
            assert_eq!(tree.get_path(leaves.len()), None);
        }
    }

    #[test]
    fn path_after_another_is_accepted_exactly_if_it_is_accepted_alone() {
        let leaves = create_leaves(11);
        let tree = MerkleTree::build(leaves.clone());
        let paths: Vec<_> = (0..11).map(|index| tree.get_path(index).unwrap()).collect();
        let all_leaves = leaves.iter().copied().zip(&paths);
        assert_eq!(find_invalid_path(&tree.root(), all_leaves.clone()), None);
        for (leaf, path) in all_leaves.clone() {
            let mut forgeries = vec![(Digest([1; 32]), path.clone())];
            let mut add_forgery = |alter: &dyn Fn(&mut MerklePath)| {
                let mut altered = path.clone();
                alter(&mut altered);
                forgeries.push((leaf, altered));
            };
            for level in 0..path.siblings.len() {
                add_forgery(&|path| path.siblings[level].0[0] ^= 1);
                add_forgery(&|path| path.siblings.truncate(level));
            }
            for bit in 0..u32::BITS {
                add_forgery(&|path| path.index ^= 1 << bit);
            }
            for depth in [5, MAX_MERKLE_DEPTH, MAX_MERKLE_DEPTH + 1] {
                add_forgery(&|path| path.siblings.resize(depth, Digest::default()));
            }
            for previous in all_leaves.clone() {
                assert_eq!(
                    find_invalid_path(&tree.root(), [previous, (leaf, path)]),
                    None
                );
                for (leaf, path) in &forgeries {
                    let position = find_invalid_path(&tree.root(), [previous, (*leaf, path)]);
                    assert_eq!(position, Some(1), "{path:?} after {previous:?}");
                }
            }
        }
    }

    #[test]
    fn shortened_path_is_completed_by_the_previous_one() {
        let tree = MerkleTree::build(create_leaves(21));
        for (previous_index, index) in (0..21).flat_map(|it| (0..21).map(move |other| (it, other)))
        {
            let mut path = tree.get_path_after(index, Some(previous_index)).unwrap();
            path.complete_from(&tree.get_path(previous_index).unwrap());
            assert_eq!(Some(path), tree.get_path(index));
        }
        let count_siblings = |index| tree.get_path_after(index, Some(4)).unwrap().siblings.len();
        assert_eq!([4, 5, 6, 8, 20].map(count_siblings), [0, 1, 2, 4, 5]);
    }

    #[test]
    fn repeating_the_last_leaf_changes_the_root() {
        let mut leaves = create_leaves(3);
        let root = MerkleTree::build(leaves.clone()).root();
        leaves.push(leaves[2]);
        assert_ne!(MerkleTree::build(leaves).root(), root);
    }

    #[test]
    fn empty_tree_has_the_zero_root_and_no_path() {
        let tree = MerkleTree::build(Vec::new());
        assert_eq!((tree.root(), tree.get_path(0)), (Digest::default(), None));
    }
}
