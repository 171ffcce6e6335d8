//! A list whose clones share their elements in chunks. A clone costs one pointer per chunk, and a later
//! change copies one chunk.

use std::sync::Arc;

const CHUNK_LENGTH: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct SharedList<T> {
    /// None is empty, and all but the last are full.
    chunks: Vec<Arc<Vec<T>>>,
    length: usize,
}

impl<T> Default for SharedList<T> {
    fn default() -> Self {
        Self {
            chunks: Vec::new(),
            length: 0,
        }
    }
}

impl<T: Clone> SharedList<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        (self.chunks.get(index / CHUNK_LENGTH)?).get(index % CHUNK_LENGTH)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }

    pub fn push(&mut self, element: T) {
        if self.length.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push(Arc::default());
        }
        Arc::make_mut(&mut self.chunks[self.length / CHUNK_LENGTH]).push(element);
        self.length += 1;
    }

    /// Returns the previous element at `index`, which must exist.
    fn replace(&mut self, index: usize, element: T) -> T {
        let chunk = Arc::make_mut(&mut self.chunks[index / CHUNK_LENGTH]);
        std::mem::replace(&mut chunk[index % CHUNK_LENGTH], element)
    }

    /// Removes the element at `index`, which must exist. The last element takes its index.
    pub fn swap_remove(&mut self, index: usize) -> T {
        self.length -= 1;
        let last_chunk = Arc::make_mut(&mut self.chunks[self.length / CHUNK_LENGTH]);
        let last = last_chunk.pop().expect("no chunk is empty");
        if last_chunk.is_empty() {
            self.chunks.pop();
        }
        if index == self.length {
            return last;
        }
        self.replace(index, last)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    #[test]
    fn the_list_acts_like_a_vector_and_its_clones_keep_their_elements() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut list, mut expected) = (SharedList::default(), Vec::new());
        let mut clones = Vec::new();
        for _ in 0..100 {
            let length = random.random_range(0..4) * CHUNK_LENGTH + random.random_range(0..2);
            while expected.len() < length {
                list.push(*expected.push_mut(random.random::<u32>()));
            }
            while expected.len() > length {
                let index = random.random_range(0..expected.len());
                assert_eq!(list.swap_remove(index), expected.swap_remove(index));
                assert_eq!(list.get(index), expected.get(index));
            }
            clones.push((list.clone(), expected.clone()));
        }
        for (list, expected) in clones {
            assert!(list.len() == expected.len() && list.iter().eq(&expected));
        }
    }
}
