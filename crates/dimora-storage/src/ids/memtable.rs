//! The entries that no run holds yet.

use dimora_types::Timestamp;

use super::entry::{IdEntry, IdHash};
use super::entry_table::EntryTable;
use super::key::IndexKey;
use crate::index::TreeEntry;

pub(super) struct Memtable {
    /// The entries of the ids without a time.
    pub hashed: EntryTable,
    /// Those of the time-ordered ids. A slot has no room for the time.
    ordered: EntryTable,
    /// Each entry that `ordered` has had, with its time, in the order of execution.
    tree_entries: Vec<TreeEntry>,
    /// Counts replaced entries too, so it bounds the pages that a restart reads.
    pub record_count: u64,
    /// The ledger time at which the previous memtable was frozen.
    pub opened_at: Timestamp,
}

impl Memtable {
    pub fn new(first_page_number: u64, opened_at: Timestamp) -> Self {
        Self {
            hashed: EntryTable::new(first_page_number),
            ordered: EntryTable::new(first_page_number),
            tree_entries: Vec::new(),
            record_count: 0,
            opened_at,
        }
    }

    /// Returns an empty memtable that can take as much as this one without growing. It takes over the
    /// allocations of `spare`.
    pub fn create_successor(
        &self,
        first_page_number: u64,
        opened_at: Timestamp,
        spare: Option<Self>,
    ) -> Self {
        let mut spare = spare.unwrap_or_else(|| Self::new(first_page_number, opened_at));
        spare.tree_entries.clear();
        spare.tree_entries.reserve(self.tree_entries.len());
        Self {
            hashed: (self.hashed).create_successor(first_page_number, spare.hashed),
            ordered: (self.ordered).create_successor(first_page_number, spare.ordered),
            tree_entries: spare.tree_entries,
            record_count: 0,
            opened_at,
        }
    }

    #[inline]
    fn select_table(&self, key: IndexKey) -> &EntryTable {
        match key.time {
            Some(_) => &self.ordered,
            None => &self.hashed,
        }
    }

    #[inline]
    fn select_table_mut(&mut self, key: IndexKey) -> &mut EntryTable {
        match key.time {
            Some(_) => &mut self.ordered,
            None => &mut self.hashed,
        }
    }

    #[inline(always)]
    pub fn prefetch_slots(&self, key: IndexKey) {
        self.select_table(key).prefetch_cluster(key.hash);
    }

    /// Returns the pages of the entries that have the hash of `key`.
    #[inline]
    pub fn list_pages(&self, key: IndexKey) -> impl Iterator<Item = u64> {
        self.select_table(key).list_pages(key.hash)
    }

    /// Adds an entry unless it exists. Returns false, and adds nothing, if `max_match_count` other
    /// entries have its hash.
    #[inline]
    pub fn insert(&mut self, key: IndexKey, page_number: u64, max_match_count: usize) -> bool {
        let entry = IdEntry {
            hash: key.hash,
            page_number,
        };
        let is_stored = self.select_table_mut(key).insert(entry, max_match_count);
        if is_stored && let Some(tree_entry) = key.to_tree_entry(page_number) {
            self.tree_entries.push(tree_entry);
        }
        is_stored
    }

    /// Makes the entry of `key` that points at `old_number` point at the newer page `new_number`.
    pub fn redirect_entry(&mut self, key: IndexKey, old_number: u64, new_number: u64) {
        let old = IdEntry {
            hash: key.hash,
            page_number: old_number,
        };
        self.select_table_mut(key).redirect_entry(old, new_number);
        self.tree_entries.extend(key.to_tree_entry(new_number));
    }

    /// No lookup needs them, so the flush of a frozen memtable can own them.
    pub fn take_tree_entries(&mut self) -> Vec<TreeEntry> {
        std::mem::take(&mut self.tree_entries)
    }

    /// Returns the allocation of [`Self::take_tree_entries`], for a later successor.
    pub fn restore_tree_entries(&mut self, entries: Vec<TreeEntry>) {
        self.tree_entries = entries;
    }

    /// Sorts the result of [`Self::take_tree_entries`], and removes the entries that were redirected.
    pub fn sort_tree_entries(&self, entries: &mut Vec<TreeEntry>) {
        entries.sort_unstable();
        entries.dedup();
        // The pages ascend within a key, and its last entry is never redirected.
        entries.dedup_by(|later, earlier| {
            let is_redirected = later.key() == earlier.key() && !self.has_tree_entry(*earlier);
            if is_redirected {
                *earlier = *later;
            }
            is_redirected
        });
    }

    fn has_tree_entry(&self, entry: TreeEntry) -> bool {
        let mut page_numbers = (self.ordered).list_pages(IdHash::from_high_bits(entry.hash()));
        page_numbers.any(|number| number == entry.value())
    }
}
