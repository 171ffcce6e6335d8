//! The entries since the last checkpoint: an append-only buffer and a hash table of offsets.

use hashbrown::HashTable;

use super::entry::{Entry, Key};

#[derive(Default)]
pub(super) struct Memtable {
    buffer: Vec<u8>,
    /// The hash and the offset of each key's newest entry.
    slots: HashTable<(u64, usize)>,
    pub retain_until: u64,
}

impl Memtable {
    /// Returns an empty memtable that can take twice as many bytes as this one without copying them. Unused
    /// capacity takes no memory.
    pub fn create_successor(&self) -> Self {
        let slots = HashTable::with_capacity(self.slots.len());
        Self {
            buffer: Vec::with_capacity(2 * self.buffer.len()),
            slots,
            retain_until: 0,
        }
    }

    pub fn entry_count(&self) -> u64 {
        self.slots.len() as u64
    }

    pub fn get(&self, hash: u64, key: &Key) -> Option<&[u8]> {
        let slot = self
            .slots
            .find(hash, |slot| matches_key(&self.buffer, slot, hash, key))?;
        Some(self.get_entry(slot.1).value)
    }

    pub fn insert(&mut self, hash: u64, key: &Key, value: &[u8], retain_until: u64) {
        let offset = self.buffer.len();
        Entry::encode(key, value, &mut self.buffer);
        let is_match = |slot: &_| matches_key(&self.buffer, slot, hash, key);
        self.slots
            .entry(hash, is_match, |slot| slot.0)
            .insert((hash, offset));
        self.retain_until = self.retain_until.max(retain_until);
    }

    /// Adds the entries of `older` whose keys this memtable lacks.
    pub fn insert_older(&mut self, older: &Self) {
        for (hash, entry) in older.sort_entries() {
            if self.get(hash, entry.key).is_none() {
                self.insert(hash, entry.key, entry.value, older.retain_until);
            }
        }
    }

    /// Returns the entries in the order of a run: by hash, then by key.
    pub fn sort_entries(&self) -> impl Iterator<Item = (u64, Entry<'_>)> {
        let mut slots: Vec<_> = self.slots.iter().copied().collect();
        slots.sort_unstable_by_key(|slot| slot.0);
        for collisions in slots.chunk_by_mut(|left, right| left.0 == right.0) {
            collisions.sort_unstable_by_key(|slot| self.get_entry(slot.1).key);
        }
        slots
            .into_iter()
            .map(|(hash, offset)| (hash, self.get_entry(offset)))
    }

    fn get_entry(&self, offset: usize) -> Entry<'_> {
        Entry::parse(&self.buffer[offset..]).expect("a slot points at an encoded entry")
    }
}

fn matches_key(buffer: &[u8], slot: &(u64, usize), hash: u64, key: &Key) -> bool {
    slot.0 == hash && buffer[slot.1..].starts_with(key)
}
