//! Counts the pending transfers that have written each guard. It is derived from them, and no part of the state.
//!
//! The hash is keyed at random, because payers choose the guards. Nothing iterates over the tables, so the
//! key changes no result.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use dimora_types::{BankId, Guard, GuardMode};

use super::stored_pending::PendingTransfer;

/// A table that grows moves all its entries at once, so there are many small ones.
const TABLE_COUNT: usize = 256;

/// The payer, and a guard's key and value.
type HeldGuard = (BankId, [u8; 16], [u8; 8]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct HolderCounts {
    pub reserved_count: u32,
    /// Those that await their release, and whose guard outlasts a rejection.
    pub expired_count: u32,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct GuardHolders {
    /// By the first byte of the guard's key. It is empty until the first insertion.
    tables: Vec<HashMap<HeldGuard, HolderCounts>>,
}

impl GuardHolders {
    /// Counts the transfers that hold the key and the value of `guard`.
    pub fn get_counts(&self, payer: BankId, guard: &Guard) -> HolderCounts {
        let table = self.tables.get(usize::from(guard.key[0]));
        let counts = table.and_then(|table| table.get(&(payer, guard.key, guard.value)));
        counts.copied().unwrap_or_default()
    }

    #[inline]
    pub(super) fn insert(
        &mut self,
        payer: BankId,
        pending: &PendingTransfer,
        awaits_release: bool,
    ) {
        self.update_counts(payer, pending, awaits_release, |count| *count += 1);
    }

    /// `pending` must have been inserted, with the same `awaits_release`.
    #[inline]
    pub(super) fn remove(
        &mut self,
        payer: BankId,
        pending: &PendingTransfer,
        awaits_release: bool,
    ) {
        self.update_counts(payer, pending, awaits_release, |count| *count -= 1);
    }

    #[inline]
    fn update_counts(
        &mut self,
        payer: BankId,
        pending: &PendingTransfer,
        awaits_release: bool,
        update: impl Fn(&mut u32),
    ) {
        for guard in pending.transfer.repeat_checks.list_guards() {
            let is_held = match guard.mode {
                GuardMode::AnyOutcome => true,
                GuardMode::OnSuccess => !awaits_release,
                GuardMode::CheckOnly => false,
            };
            if !is_held {
                continue;
            }
            self.tables.resize_with(TABLE_COUNT, HashMap::new);
            let table = &mut self.tables[usize::from(guard.key[0])];
            let mut entry = match table.entry((payer, guard.key, guard.value)) {
                Entry::Occupied(entry) => entry,
                vacant => vacant.insert_entry(HolderCounts::default()),
            };
            update(match awaits_release {
                true => &mut entry.get_mut().expired_count,
                false => &mut entry.get_mut().reserved_count,
            });
            if *entry.get() == HolderCounts::default() {
                entry.remove();
            }
        }
    }
}
