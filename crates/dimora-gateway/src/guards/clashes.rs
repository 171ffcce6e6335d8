//! Keeps the transfers of one file or bulk request from conflicting with each other.
//!
//! Their ids are distinct payments even if one is another spelling of the other. Dropping the later
//! guard would let a rewritten copy pay that row again, so the guards are changed instead:
//!
//! - A value guard whose key an earlier row has gets that key numbered.
//! - The form guards under one key get the union of their values.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufWriter};

use borsh::BorshSerialize as _;
use dimora_types::Guard;
use tempfile::SpooledTempFile;

use super::Guards;
use crate::spool::{KEYS_PER_PASS, MAX_MEMORY_SPOOL_BYTES, read_spool};

type Key = [u8; 16];
type Value = [u8; 8];

/// It has at most one entry per transfer, and none for one without a clash.
#[derive(Default)]
pub struct GuardClashes {
    /// How many earlier value guards have the key, by the value, which is a hash of the id.
    occurrence_indexes: HashMap<Value, u32>,
    shared_forms: HashMap<Key, Value>,
}

impl GuardClashes {
    /// `rows` are the guards of all transfers in their order. Each pass over a spool of them checks
    /// one partition of the keys, which bounds memory.
    pub fn find(rows: impl Iterator<Item = io::Result<Guards>>) -> io::Result<Self> {
        Self::find_with_deferred(rows.map(|guards| Ok((guards?, false))))
    }

    /// Like [`Self::find`]. A row whose flag is set is numbered after all others, so it changes no
    /// guard of theirs.
    pub fn find_with_deferred(
        rows: impl Iterator<Item = io::Result<(Guards, bool)>>,
    ) -> io::Result<Self> {
        let mut spool = BufWriter::new(SpooledTempFile::new(MAX_MEMORY_SPOOL_BYTES));
        let mut guard_count = 0_u64;
        let mut flags = BTreeSet::new();
        for row in rows {
            let (guards, is_deferred) = row?;
            flags.insert(is_deferred);
            for (guard, is_form) in guards.into_iter().zip([false, true]) {
                if let Some(Guard { key, value, .. }) = guard {
                    (key, value, is_form, is_deferred).serialize(&mut spool)?;
                    guard_count += 1;
                }
            }
        }
        let mut spool = spool.into_inner().map_err(io::IntoInnerError::into_error)?;
        let pass_count = guard_count.div_ceil(KEYS_PER_PASS);
        let mut clashes = Self::default();
        let mut first_values = HashMap::new();
        for pass in 0..pass_count {
            first_values.clear();
            for flag in &flags {
                for entry in read_spool(&mut spool, guard_count)? {
                    let (key, value, is_form, is_deferred): (Key, Value, bool, bool) = entry?;
                    if is_deferred == *flag && u128::from_le_bytes(key) as u64 % pass_count == pass
                    {
                        clashes.add_guard(first_values.entry(key), value, is_form);
                    }
                }
            }
        }
        Ok(clashes)
    }

    /// `entry` has the first value under the guard's key, and the number of others so far.
    fn add_guard(&mut self, entry: Entry<'_, Key, (Value, u32)>, value: Value, is_form: bool) {
        let key = *entry.key();
        let (first_value, clash_count) = entry.or_insert((value, 0));
        if value == *first_value {
            return;
        }
        if is_form {
            let union = self.shared_forms.entry(key).or_insert(*first_value);
            *union = (u64::from_le_bytes(*union) | u64::from_le_bytes(value)).to_le_bytes();
        } else {
            *clash_count += 1;
            self.occurrence_indexes.insert(value, *clash_count);
        }
    }

    /// `guards` must be among the rows of [`Self::find`].
    pub fn resolve_guards(&self, [value_guard, form_guard]: &mut Guards) {
        if let Some(guard) = value_guard
            && let Some(index) = self.occurrence_indexes.get(&guard.value)
        {
            guard.key = Guard::new(&("occurrence", guard.key, index), &(), guard.mode).key;
        }
        if let Some(guard) = form_guard
            && let Some(union) = self.shared_forms.get(&guard.key)
        {
            guard.value = *union;
        }
    }
}
