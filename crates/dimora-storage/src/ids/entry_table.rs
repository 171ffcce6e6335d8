//! The entries of a memtable, in a table with linear probing.
//!
//! A slot is a hash and, in the spare bits, the page's distance from `first_page_number` plus one.
//! So an entry costs one cache miss. The high bits of a hash select its first slot and probing
//! does not wrap, so the table is sorted except within a cluster of occupied slots.

use super::entry::{IdEntry, IdHash, SPARE_MASK};
use crate::error::Result;
use crate::index::{Run, RunOutput, Shard};

const MIN_SLOT_COUNT: usize = 64;
/// Room for the clusters that extend beyond the last first slot.
const OVERFLOW_SLOT_COUNT: usize = 1024;

pub(super) struct EntryTable {
    slots: Vec<u64>,
    /// Turns a hash into the index of its first slot.
    shift: u32,
    pub entry_count: usize,
    pub first_page_number: u64,
}

impl EntryTable {
    pub fn new(first_page_number: u64) -> Self {
        Self::with_slots(first_page_number, MIN_SLOT_COUNT, Vec::new())
    }

    /// Reuses the allocation of `slots` if it is large enough.
    fn with_slots(first_page_number: u64, slot_count: usize, mut slots: Vec<u64>) -> Self {
        slots.clear();
        slots.reserve_exact(slot_count + OVERFLOW_SLOT_COUNT.min(slot_count));
        slots.resize(slot_count, 0);
        Self {
            slots,
            shift: u64::BITS - slot_count.ilog2(),
            entry_count: 0,
            first_page_number,
        }
    }

    /// Returns an empty table that can take as much as this one without growing.
    pub fn create_successor(&self, first_page_number: u64, spare: Self) -> Self {
        let slot_count = (self.entry_count * 4 / 3).max(MIN_SLOT_COUNT);
        Self::with_slots(
            first_page_number,
            slot_count.next_power_of_two(),
            spare.slots,
        )
    }

    #[inline]
    pub fn load_first_slot(&self, hash: IdHash) -> u64 {
        self.slots[self.select_slot(hash)]
    }

    /// Returns the pages of the entries that have `hash`.
    #[inline]
    pub fn list_pages(&self, hash: IdHash) -> impl Iterator<Item = u64> {
        let cluster = self.slots[self.select_slot(hash)..].iter();
        cluster
            .take_while(|slot| **slot != 0)
            .filter(move |slot| IdHash::from_high_bits(**slot) == hash)
            .map(|slot| self.decode_slot(*slot).page_number)
    }

    /// Adds `entry` unless it exists. Returns false, and adds nothing, if `max_match_count` other
    /// entries have its hash.
    #[inline]
    pub fn insert(&mut self, entry: IdEntry, max_match_count: usize) -> bool {
        if self.entry_count >= (1 << (u64::BITS - self.shift)) / 4 * 3 {
            self.resize_table(2 << (u64::BITS - self.shift));
        }
        self.insert_slot(self.encode_slot(entry), max_match_count)
    }

    /// Makes the existing entry `old` point at the newer page `page_number`.
    pub fn redirect_entry(&mut self, old: IdEntry, page_number: u64) {
        let (start, old_slot) = (self.select_slot(old.hash), self.encode_slot(old));
        let new_slot = self.encode_slot(IdEntry { page_number, ..old });
        let slot = self.slots[start..].iter_mut().find(|it| **it == old_slot);
        *slot.expect("the caller has found the entry") = new_slot;
    }

    pub fn write_run(&self, output: &RunOutput, retain_until: u64) -> Result<Run> {
        let mut writer = output.create_writer(Shard::default(), self.entry_count as u64)?;
        let mut sorted = Vec::new();
        for cluster in self.slots.split(|slot| *slot == 0) {
            sorted.clear();
            sorted.extend_from_slice(cluster);
            sorted.sort_unstable();
            for slot in &sorted {
                self.decode_slot(*slot).write_to_run(&mut writer)?;
            }
        }
        output.finish_run(writer, 0, retain_until)
    }

    #[inline]
    fn insert_slot(&mut self, new_slot: u64, max_match_count: usize) -> bool {
        let (hash, mut match_count) = (IdHash::from_high_bits(new_slot), 0);
        let mut index = self.select_slot(hash);
        while let Some(&slot @ 1..) = self.slots.get(index) {
            if slot == new_slot {
                return true;
            }
            match_count += usize::from(IdHash::from_high_bits(slot) == hash);
            index += 1;
        }
        if match_count >= max_match_count {
            return false;
        }
        match self.slots.get_mut(index) {
            Some(slot) => *slot = new_slot,
            None => self.slots.push(new_slot),
        }
        self.entry_count += 1;
        true
    }

    #[cold]
    fn resize_table(&mut self, slot_count: usize) {
        let mut table = Self::with_slots(self.first_page_number, slot_count, Vec::new());
        for slot in self.slots.iter().filter(|slot| **slot != 0) {
            table.insert_slot(*slot, usize::MAX);
        }
        *self = table;
    }

    fn select_slot(&self, hash: IdHash) -> usize {
        (hash.to_high_bits() >> self.shift) as usize
    }

    /// Returns true if the table can point at `page_number` and at many pages after it.
    pub fn can_address_page(&self, page_number: u64) -> bool {
        page_number - self.first_page_number < SPARE_MASK / 2
    }

    pub fn can_store_page(&self, page_number: u64) -> bool {
        page_number - self.first_page_number < SPARE_MASK
    }

    fn encode_slot(&self, entry: IdEntry) -> u64 {
        let distance = entry.page_number - self.first_page_number;
        assert!(distance < SPARE_MASK, "a memtable spans {distance} pages");
        entry.hash.to_high_bits() | (distance + 1)
    }

    fn decode_slot(&self, slot: u64) -> IdEntry {
        IdEntry {
            hash: IdHash::from_high_bits(slot),
            page_number: self.first_page_number + (slot & SPARE_MASK) - 1,
        }
    }
}
