//! Two-phase transfers of which one machine saw only one phase. The payee of an instant payment can
//! be on another machine than its payer, so these are checked once all machines' shares are joined.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{BankId, Direction, TransferId};
use foldhash::HashSet;

use super::transfers::check_transfers;
use super::{Entry, LedgerImage, Violations};
use crate::history::{History, Purpose, TransferCall};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SplitTransfers(BTreeMap<(BankId, TransferId), SplitTransfer>);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct SplitTransfer {
    calls: Vec<TransferCall>,
    /// The payer's debit entries, in ledger order.
    entries: Vec<Entry>,
    /// The payer's machine has read only the closing balances.
    is_statement_missing: bool,
}

impl SplitTransfers {
    pub fn collect(history: &History, ledger: &LedgerImage) -> Self {
        let (mut reserved_keys, mut resolved_keys) = (HashSet::default(), HashSet::default());
        let calls = (history.transfers.iter()).filter(|call| call.purpose != Purpose::OldId);
        for call in calls.clone() {
            if call.purpose.is_resolution() {
                resolved_keys.insert((call.payer, call.id));
            } else if call.is_two_phase {
                reserved_keys.insert((call.payer, call.id));
            }
        }
        let keys = reserved_keys.symmetric_difference(&resolved_keys);
        let mut transfers: BTreeMap<_, _> =
            keys.map(|key| (*key, SplitTransfer::default())).collect();
        for call in calls {
            if let Some(transfer) = transfers.get_mut(&(call.payer, call.id)) {
                transfer.calls.push(*call);
                transfer.is_statement_missing |=
                    ledger.accounts.is_empty() && !call.purpose.is_resolution();
            }
        }
        for (payer, account) in (1..).map(BankId).zip(&ledger.accounts) {
            for entry in &account.entries {
                if entry.direction == Direction::Debit
                    && let Some(transfer) = transfers.get_mut(&(payer, entry.id))
                {
                    transfer.entries.push(*entry);
                }
            }
        }
        Self(transfers)
    }

    pub fn contains(&self, payer: BankId, id: TransferId) -> bool {
        self.0.contains_key(&(payer, id))
    }

    pub fn add_share(&mut self, share: &Self) {
        for (key, addition) in &share.0 {
            let transfer = self.0.entry(*key).or_default();
            transfer.calls.extend(&addition.calls);
            transfer.entries.extend(&addition.entries);
            transfer.is_statement_missing |= addition.is_statement_missing;
        }
    }

    pub fn list_calls(&self) -> impl Iterator<Item = &TransferCall> {
        self.0.values().flat_map(|transfer| &transfer.calls)
    }

    /// Requires the shares of all machines.
    pub fn check_entries(&self, violations: &Violations) {
        for ((payer, _), transfer) in self.0.iter().filter(|(_, it)| !it.is_statement_missing) {
            let calls = transfer.calls.iter().collect();
            check_transfers(*payer, transfer.entries.iter(), calls, violations);
        }
    }
}
