//! Keeps the results of lookups that were done before their request was ordered.
//!
//! The page cache would not do: a node that lacks memory evicts the pages before the block arrives.

use std::collections::HashMap;

use dimora_types::{TransferKey, TransferRecord};

/// The keys of one generation: those of 16 requests of the largest size, in about 40 MB.
const MAX_GENERATION_KEY_COUNT: usize = 1 << 17;

/// What the runs up to `cover` have of a key.
#[derive(Clone, Copy)]
pub(super) struct PrefetchedResult {
    pub cover: Option<u64>,
    /// The newest record, with the number of its page.
    pub record: Option<(u64, TransferRecord)>,
}

/// A result stays until the second rotation after its insertion.
#[derive(Default)]
pub(super) struct PrefetchedKeys {
    current: HashMap<TransferKey, PrefetchedResult>,
    previous: HashMap<TransferKey, PrefetchedResult>,
}

impl PrefetchedKeys {
    pub fn is_empty(&self) -> bool {
        self.current.is_empty() && self.previous.is_empty()
    }

    pub fn get(&self, key: &TransferKey) -> Option<&PrefetchedResult> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    pub fn insert(&mut self, key: TransferKey, result: PrefetchedResult) {
        if self.current.len() >= MAX_GENERATION_KEY_COUNT {
            self.rotate();
        }
        self.current.insert(key, result);
    }

    pub fn rotate(&mut self) {
        self.previous = std::mem::take(&mut self.current);
    }
}
