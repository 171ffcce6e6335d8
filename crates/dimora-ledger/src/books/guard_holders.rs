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

#[derive(Clone, Debug, Default)]
pub(crate) struct GuardHolders {
    /// By the first byte of the guard's key. It is empty until the first insertion.
    tables: Vec<HashMap<HeldGuard, u32>>,
}

impl GuardHolders {
    /// Returns the number of reservations that hold the key and the value of `guard`.
    pub fn get_count(&self, payer: BankId, guard: &Guard) -> u32 {
        let table = self.tables.get(usize::from(guard.key[0]));
        let count = table.and_then(|table| table.get(&(payer, guard.key, guard.value)));
        count.copied().unwrap_or(0)
    }

    pub(super) fn insert(&mut self, payer: BankId, pending: &PendingTransfer) {
        for guard in list_held_guards(pending) {
            *self.get_entry(payer, guard).or_default() += 1;
        }
    }

    /// `pending` must have been inserted.
    pub(super) fn remove(&mut self, payer: BankId, pending: &PendingTransfer) {
        for guard in list_held_guards(pending) {
            if let Entry::Occupied(mut entry) = self.get_entry(payer, guard) {
                *entry.get_mut() -= 1;
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
        }
    }

    fn get_entry(&mut self, payer: BankId, guard: &Guard) -> Entry<'_, HeldGuard, u32> {
        self.tables.resize_with(TABLE_COUNT, HashMap::new);
        self.tables[usize::from(guard.key[0])].entry((payer, guard.key, guard.value))
    }
}

fn list_held_guards(pending: &PendingTransfer) -> impl Iterator<Item = &Guard> {
    (pending.transfer.repeat_checks.list_guards())
        .filter(|guard| guard.mode != GuardMode::CheckOnly)
}
