//! The entries of a memtable, in a table with linear probing.
//!
//! A slot is a hash and, in the spare bits, the page's distance from `first_page_number` plus one.
//! So an entry costs one cache miss. The high bits of a hash select its first slot and probing
//! does not wrap, so the table is sorted except within a cluster of occupied slots.

use dimora_ledger::prefetch::prefetch_value;

use super::entry::{IdEntry, IdHash, SPARE_MASK};
use crate::error::Result;
use crate::index::{Mapping, Run, RunOutput, Shard};

const MIN_SLOT_COUNT: usize = 64;

/// A `u64` in native byte order.
type Slot = [u8; 8];
const EMPTY_SLOT: Slot = [0; 8];

pub(super) struct EntryTable {
    /// It has room for twice the first slots, so for any cluster that extends beyond the last of them.
    memory: Mapping,
    /// The slots from this index on are empty, and their memory may never have been touched.
    used_slot_count: usize,
    /// Turns a hash into the index of its first slot.
    shift: u32,
    pub entry_count: usize,
    pub first_page_number: u64,
}

impl EntryTable {
    pub fn new(first_page_number: u64) -> Self {
        Self::with_slots(first_page_number, MIN_SLOT_COUNT, None)
    }

    /// Reuses the memory of `spare` if it is large enough.
    fn with_slots(first_page_number: u64, slot_count: usize, spare: Option<Self>) -> Self {
        let size_bytes = 2 * slot_count * size_of::<Slot>();
        let memory = match spare.filter(|spare| spare.memory.len() >= size_bytes) {
            Some(mut spare) => {
                spare.memory[..spare.used_slot_count * size_of::<Slot>()].fill(0);
                spare.memory
            }
            None => {
                Mapping::allocate(size_bytes, 0).expect("the process has memory for a memtable")
            }
        };
        Self {
            memory,
            used_slot_count: 0,
            shift: u64::BITS - slot_count.ilog2(),
            entry_count: 0,
            first_page_number,
        }
    }

    #[inline(always)]
    fn get_slots(&self) -> &[Slot] {
        self.memory.as_chunks().0
    }

    /// Returns the occupied slots from the first slot of `hash` on.
    #[inline(always)]
    fn list_cluster(&self, hash: IdHash) -> impl Iterator<Item = u64> {
        let slots = self.get_slots()[self.select_slot(hash)..].iter();
        (slots.map(|slot| u64::from_ne_bytes(*slot))).take_while(|slot| *slot != 0)
    }

    #[inline(always)]
    fn set_slot(&mut self, index: usize, slot: u64) {
        self.memory.as_chunks_mut().0[index] = slot.to_ne_bytes();
        self.used_slot_count = self.used_slot_count.max(index + 1);
    }

    /// Returns an empty table that can take as much as this one without growing.
    pub fn create_successor(&self, first_page_number: u64, spare: Self) -> Self {
        let slot_count = (self.entry_count * 4 / 3).max(MIN_SLOT_COUNT);
        Self::with_slots(
            first_page_number,
            slot_count.next_power_of_two(),
            Some(spare),
        )
    }

    /// Prefetches the first slots of `hash`, within which most clusters end.
    #[inline(always)]
    pub fn prefetch_cluster(&self, hash: IdHash) {
        prefetch_value(
            self.get_slots()[self.select_slot(hash)..]
                .first_chunk::<4>()
                .expect("spare slots follow"),
        );
    }

    /// Returns the pages of the entries that have `hash`.
    #[inline]
    pub fn list_pages(&self, hash: IdHash) -> impl Iterator<Item = u64> {
        (self.list_cluster(hash))
            .filter(move |slot| IdHash::from_high_bits(*slot) == hash)
            .map(|slot| self.decode_slot(slot).page_number)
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
        let offset = self.list_cluster(old.hash).position(|it| it == old_slot);
        self.set_slot(
            start + offset.expect("the caller has found the entry"),
            new_slot,
        );
    }

    pub fn write_run(&self, output: &RunOutput, retain_until: u64) -> Result<Run> {
        let mut writer = output.create_writer(Shard::default(), self.entry_count as u64)?;
        let mut sorted = Vec::new();
        for cluster in self.get_slots()[..self.used_slot_count].split(|slot| *slot == EMPTY_SLOT) {
            sorted.clear();
            sorted.extend(cluster.iter().map(|slot| u64::from_ne_bytes(*slot)));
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
        for slot in self.list_cluster(hash) {
            if slot == new_slot {
                return true;
            }
            match_count += usize::from(IdHash::from_high_bits(slot) == hash);
            index += 1;
        }
        if match_count >= max_match_count {
            return false;
        }
        self.set_slot(index, new_slot);
        self.entry_count += 1;
        true
    }

    #[cold]
    fn resize_table(&mut self, slot_count: usize) {
        let mut table = Self::with_slots(self.first_page_number, slot_count, None);
        let slots = self.get_slots()[..self.used_slot_count].iter();
        for slot in slots.filter(|slot| **slot != EMPTY_SLOT) {
            table.insert_slot(u64::from_ne_bytes(*slot), usize::MAX);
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
