//! The binary Merkle tree over the outcomes of one block.
//!
//! A parent is the hash of its two children under a tag that no leaf uses, so an inner node cannot
//! pass for a leaf. A missing right child is the zero digest, which has no known preimage, so a
//! path proves exactly one index. The root of one leaf is that leaf, and the root of no leaves is
//! the zero digest.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_list;
use crate::hash::{Digest, hash_short_input};

/// One level per bit of [`MerklePath::index`].
pub const MAX_MERKLE_DEPTH: usize = u32::BITS as usize;

#[derive(Clone, Debug)]
pub struct MerkleTree {
    /// The leaves first and the root last. It is never empty.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn build(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level
                .chunks(2)
                .map(|pair| hash_children(&pair[0], pair.get(1).unwrap_or(&Digest::default())))
                .collect();
            levels.push(parents);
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
        self.levels[0].get(index)?;
        let siblings = self.levels[..self.levels.len() - 1]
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
    /// Returns the root that this path implies for `leaf`, or `None` if `index` has more bits than
    /// the path has levels.
    pub fn compute_root(&self, leaf: Digest) -> Option<Digest> {
        let (mut digest, mut index) = (leaf, self.index);
        for sibling in &self.siblings {
            digest = match index % 2 {
                0 => hash_children(&digest, sibling),
                _ => hash_children(sibling, &digest),
            };
            index /= 2;
        }
        (index == 0).then_some(digest)
    }
}

fn hash_children(left: &Digest, right: &Digest) -> Digest {
    hash_short_input("dimora/merkle/1", &[&left.0, &right.0])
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
                    let is_accepted = claim.compute_root(*leaf) == Some(tree.root());
                    assert_eq!(is_accepted, claimed_index as usize == index);
                }
            }
            assert_eq!(tree.get_path(leaves.len()), None);
        }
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
