//! A hash tree over a list. An update costs a logarithm of the list's length per changed element,
//! and the root is a function of the list alone.

use dimora_types::{Digest, Hasher};

const ARITY: usize = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct DigestTree {
    /// Node `n` of level 0 covers the elements from `n * ARITY`. The last level is the root.
    levels: Vec<Vec<Digest>>,
    /// The nodes of level 0 that cover a change, as flags and as a list.
    is_stale: Vec<bool>,
    stale_nodes: Vec<usize>,
}

impl DigestTree {
    /// Records that the element at `index` was added, changed or removed.
    #[inline]
    pub fn mark_changed(&mut self, index: usize) {
        let node = index / ARITY;
        if node >= self.is_stale.len() {
            self.is_stale.resize(node + 1, false);
        }
        if !self.is_stale[node] {
            self.is_stale[node] = true;
            self.stale_nodes.push(node);
        }
    }

    /// `encode_element` appends the self-delimiting encoding of the element at an index.
    pub fn compute_digest(
        &mut self,
        element_count: usize,
        mut encode_element: impl FnMut(usize, &mut Vec<u8>),
    ) -> Digest {
        let mut stale_nodes = std::mem::take(&mut self.stale_nodes);
        stale_nodes
            .iter()
            .for_each(|node| self.is_stale[*node] = false);
        stale_nodes.sort_unstable();
        let (mut child_count, mut depth, mut buffer) = (element_count, 0, Vec::new());
        while child_count > 1 || (depth == 0 && child_count == 1) {
            if depth == self.levels.len() {
                self.levels.push(Vec::new());
            }
            let node_count = child_count.div_ceil(ARITY);
            self.levels[depth].resize(node_count, Digest::default());
            for &node in stale_nodes.iter().take_while(|node| **node < node_count) {
                buffer.clear();
                for child in node * ARITY..child_count.min((node + 1) * ARITY) {
                    match depth {
                        0 => encode_element(child, &mut buffer),
                        _ => buffer.extend_from_slice(&self.levels[depth - 1][child].0),
                    }
                }
                self.levels[depth][node] = Hasher::new("dimora/tree/1").add_bytes(&buffer).finish();
            }
            stale_nodes.iter_mut().for_each(|node| *node /= ARITY);
            stale_nodes.dedup();
            (child_count, depth) = (node_count, depth + 1);
        }
        self.levels.truncate(depth);
        let root = self.levels.last().map(|level| level[0]);
        // The count fixes the depth, so that no node can pass for an element.
        Hasher::new("dimora/root/1")
            .add(&(element_count as u64, root))
            .finish()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    /// Also returns the number of elements that were encoded.
    fn hash_list(tree: &mut DigestTree, list: &[u32]) -> (Digest, usize) {
        let mut encoded_count = 0;
        let digest = tree.compute_digest(list.len(), |index, buffer| {
            encoded_count += 1;
            buffer.extend(list[index].to_le_bytes());
        });
        (digest, encoded_count)
    }

    #[test]
    fn the_digest_is_a_function_of_the_list_and_an_update_reads_one_node() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut tree, mut list) = (DigestTree::default(), Vec::new());
        for _ in 0..500 {
            let length = random.random_range(0..1100) >> random.random_range(0..10);
            (list.len().min(length)..list.len().max(length))
                .for_each(|index| tree.mark_changed(index));
            list.resize_with(length, || random.random());
            let mut new_tree = DigestTree::default();
            (0..length).for_each(|index| new_tree.mark_changed(index));
            let digest = hash_list(&mut tree, &list).0;
            assert_eq!(digest, hash_list(&mut new_tree, &list).0);
            if length > 0 {
                let index = random.random_range(0..length);
                list[index] ^= 1;
                tree.mark_changed(index);
                let (new_digest, encoded_count) = hash_list(&mut tree, &list);
                assert!(new_digest != digest && encoded_count <= ARITY);
            }
        }
    }
}
