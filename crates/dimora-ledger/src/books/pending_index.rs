//! Finds the index of a pending transfer in the list, from its key.
//!
//! The hash is keyed at random, because payers choose the ids. Nothing iterates over the tables, so the
//! key changes no result.

use std::hash::{BuildHasher, RandomState};

use dimora_types::TransferKey;
use hashbrown::HashTable;

/// A table that grows moves all its entries at once, so there are many small ones.
const TABLE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug)]
struct Entry {
    /// A table grows without reading a key.
    hash: u32,
    index: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct PendingIndex {
    hasher: RandomState,
    /// It is empty until the first insertion.
    tables: Vec<HashTable<Entry>>,
}

impl PendingIndex {
    /// Returns the index that `has_key` accepts. It is asked about indexes with the hash of `key`.
    pub fn find(&self, key: &TransferKey, has_key: impl Fn(usize) -> bool) -> Option<usize> {
        let (table_index, hash) = self.hash_key(key);
        let is_match = |entry: &Entry| entry.hash == hash && has_key(entry.index as usize);
        let entry = (self.tables.get(table_index)?).find(expand_hash(hash), is_match)?;
        Some(entry.index as usize)
    }

    /// Returns for each of `keys` an index that is nearly always its own, if it has one.
    pub fn guess_indexes(&self, keys: &[TransferKey]) -> Vec<Option<usize>> {
        let hashes = Vec::from_iter(keys.iter().map(|key| self.hash_key(key)));
        // Without a comparison, no branch waits for an entry.
        let entries = hashes.into_iter().map(|(table_index, hash)| {
            (self.tables.get(table_index)?).find(expand_hash(hash), |_| true)
        });
        let entries = Vec::from_iter(entries);
        Vec::from_iter(entries.into_iter().map(|entry| Some(entry?.index as usize)))
    }

    /// `key` must be absent.
    pub fn insert(&mut self, key: &TransferKey, index: usize) {
        self.tables.resize_with(TABLE_COUNT, HashTable::new);
        let (table_index, hash) = self.hash_key(key);
        let index = index as u32;
        let table = &mut self.tables[table_index];
        table.insert_unique(expand_hash(hash), Entry { hash, index }, |it| {
            expand_hash(it.hash)
        });
    }

    /// `key` must have been inserted with `index`.
    pub fn remove(&mut self, key: &TransferKey, index: usize) {
        let (table_index, hash) = self.hash_key(key);
        let table = &mut self.tables[table_index];
        let entry = table.find_entry(expand_hash(hash), |it| it.index as usize == index);
        entry.expect("the key has this index").remove();
    }

    /// Returns the index of the key's table, and its hash there.
    fn hash_key(&self, key: &TransferKey) -> (usize, u32) {
        let bits = (self.hasher).hash_one((u128::from_le_bytes(key.id.0), key.payer));
        ((bits >> 32) as usize % TABLE_COUNT, bits as u32)
    }
}

/// A table reads the lowest and the highest bits.
fn expand_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
