//! Exactly once: for each (payer, id), the ledger's entries and all answers tell the same story.

use dimora_types::{
    BankId, Direction, EntryKind, FirstStatus, Height, RejectReason, TransferId, TransferStatus,
};

use super::{Account, Entry, ViolationKind, Violations};
use crate::history::{Purpose, TransferCall};

/// Everything that concerns one (payer, id).
struct KeyGroup<'a> {
    payer: BankId,
    id: TransferId,
    calls: &'a [&'a TransferCall],
    /// The payer's debit entries, in ledger order.
    entries: &'a [&'a Entry],
    violations: &'a Violations,
}

pub(super) fn check_transfers(
    payer: BankId,
    account: &Account,
    mut calls: Vec<&TransferCall>,
    violations: &Violations,
) {
    let is_debit = |entry: &&Entry| entry.direction == Direction::Debit;
    let mut entries: Vec<_> = account.entries.iter().filter(is_debit).collect();
    entries.sort_by_cached_key(|entry| entry.id);
    calls.sort_by_cached_key(|call| call.id);
    let (mut calls, mut entries) = (&calls[..], &entries[..]);
    while let Some(id) = calls
        .first()
        .map(|it| it.id)
        .into_iter()
        .chain(entries.first().map(|it| it.id))
        .min()
    {
        let (key_calls, key_entries);
        (key_calls, calls) = calls.split_at(calls.iter().take_while(|it| it.id == id).count());
        (key_entries, entries) =
            entries.split_at(entries.iter().take_while(|it| it.id == id).count());
        let group = KeyGroup {
            payer,
            id,
            calls: key_calls,
            entries: key_entries,
            violations,
        };
        group.check_entries();
        key_calls.iter().for_each(|call| group.check_call(call));
    }
}

fn is_match(call: &TransferCall, entry: &Entry) -> bool {
    (call.payee, call.amount) == (entry.counterparty, entry.amount)
}

impl KeyGroup<'_> {
    fn report(&self, kind: ViolationKind, problem: impl std::fmt::Display) {
        let Self { payer, id, .. } = self;
        self.violations.add(
            kind,
            format_args!("transfer {id} of bank {payer} {problem}"),
        );
    }

    fn has_purpose(&self, purpose: Purpose) -> bool {
        self.calls.iter().any(|call| call.purpose == purpose)
    }

    fn check_entries(&self) {
        use EntryKind::{Release, Reservation, Transfer};
        let Some(first) = self.entries.first() else {
            return;
        };
        let second_kind = self.entries.get(1).map(|entry| entry.kind);
        match (first.kind, second_kind, self.entries.len()) {
            (Transfer | Reservation, None, _) | (Reservation, Some(Release), 2) => {}
            (Reservation, Some(Transfer), 2) if self.has_purpose(Purpose::Accept) => {}
            (Reservation, Some(Transfer), 2) => {
                self.report(
                    ViolationKind::PhantomTransfer,
                    "settled without the payee's accept",
                );
            }
            _ => {
                let entries: Vec<_> = self.entries.iter().map(|it| (it.kind, it.height)).collect();
                self.report(
                    ViolationKind::DoubledTransfer,
                    format!("has the entries {entries:?}"),
                );
            }
        }
        let is_signed = self.calls.iter().any(|call| {
            call.purpose != Purpose::BadSignature
                && call.is_two_phase == (first.kind == Reservation)
                && self.entries.iter().all(|entry| is_match(call, entry))
        });
        if !is_signed {
            self.report(
                ViolationKind::PhantomTransfer,
                format!("was never signed as {first:?}"),
            );
        }
    }

    /// Returns true if the entries agree that the key's first transfer reached `status` at `height`.
    fn is_first_status(&self, status: FirstStatus, height: Height) -> bool {
        let find_height = |kind| {
            self.entries
                .iter()
                .find(|entry| entry.kind == kind)
                .map(|entry| entry.height)
        };
        match status {
            FirstStatus::Settled => find_height(EntryKind::Transfer) == Some(height),
            FirstStatus::Pending => find_height(EntryKind::Reservation) == Some(height),
            FirstStatus::Rejected(_) => find_height(EntryKind::Transfer).is_none(),
        }
    }

    fn check_call(&self, call: &TransferCall) {
        let Some(receipt_height) = call.exchange.height() else {
            return;
        };
        let Some(result) = call
            .result
            .filter(|_| call.purpose != Purpose::BadSignature)
        else {
            let problem = format!("has an unexpected receipt for {:?}", call.purpose);
            return self.report(ViolationKind::WrongOutcome, problem);
        };
        let find_entry = |kind| {
            self.entries
                .iter()
                .find(|entry| entry.kind == kind && is_match(call, entry))
        };
        let (status, height) = (result.status, result.height);
        let is_conflict = status.first_status().is_some();
        let is_justified = match status {
            TransferStatus::Settled | TransferStatus::Pending => {
                let is_settled = status == TransferStatus::Settled;
                let kind = if is_settled {
                    EntryKind::Transfer
                } else {
                    EntryKind::Reservation
                };
                let entry_height = find_entry(kind).map(|entry| entry.height);
                if entry_height != Some(height) {
                    let problem = format!(
                        "was reported {} in block {height}, but its entry is in {entry_height:?}",
                        status.as_str()
                    );
                    return self.report(ViolationKind::LostTransfer, problem);
                }
                true
            }
            TransferStatus::Conflict(first) if !self.is_first_status(first, height) => false,
            _ if find_entry(EntryKind::Transfer).is_some() => false,
            _ if is_conflict => self.calls.iter().any(|other| other.amount != call.amount),
            TransferStatus::Rejected(RejectReason::RejectedByPayee) => {
                self.has_purpose(Purpose::Reject) && find_entry(EntryKind::Release).is_some()
            }
            TransferStatus::Rejected(RejectReason::Expired) => call.is_two_phase,
            TransferStatus::Rejected(
                RejectReason::InsufficientFunds
                | RejectReason::LinkedTransferFailed
                | RejectReason::TooManyExpired
                | RejectReason::TooManyPending,
            ) => self.entries.is_empty(),
            // The workload sends only well-formed transfers with current creation times.
            TransferStatus::Rejected(_)
            | TransferStatus::Unknown(_)
            | TransferStatus::Conflict(_)
            | TransferStatus::CheckConflict(..) => false,
        };
        // Apart from `pending`, the first decision on a key is the answer to every later call.
        let is_contradicted = status != TransferStatus::Pending
            && self.calls.iter().any(|other| {
                other.result.is_some_and(|it| match it.status {
                    TransferStatus::Pending => false,
                    TransferStatus::Conflict(_) => !is_conflict && other.amount == call.amount,
                    _ => {
                        !is_conflict
                            && (other.amount, it.status, it.height) != (call.amount, status, height)
                    }
                })
            });
        if !is_justified || is_contradicted || height > receipt_height {
            let problem = format!(
                "got {status:?} at height {height} for {:?}, which its {} entries and other answers contradict",
                call.purpose,
                self.entries.len()
            );
            self.report(ViolationKind::WrongOutcome, problem);
        }
    }
}

/// Checks that all transfers of a chain succeed or none does.
pub(super) fn check_links(calls: &[TransferCall], violations: &Violations) {
    for chain in calls.chunk_by(|call, _| call.is_linked) {
        let statuses = || chain.iter().filter_map(|call| Some(call.result?.status));
        let link_failure = TransferStatus::Rejected(RejectReason::LinkedTransferFailed);
        let is_partial =
            statuses().any(|it| it.is_success()) && !statuses().all(|it| it.is_success());
        let has_no_cause = chain[0].purpose == Purpose::Payment
            && chain[0].result.is_some()
            && statuses().all(|status| status == link_failure);
        if is_partial || has_no_cause {
            let (id, payer, statuses) =
                (chain[0].id, chain[0].payer, statuses().collect::<Vec<_>>());
            let description =
                format!("the chain from transfer {id} of bank {payer} got {statuses:?}");
            violations.add(ViolationKind::WrongOutcome, description);
        }
    }
}

/// Every answer for a preloaded transfer must be its first outcome.
pub(super) fn check_old_ids(calls: &[TransferCall], violations: &Violations) {
    for call in calls.iter().filter(|it| it.purpose == Purpose::OldId) {
        if let Some(result) = call.result
            && !(result.is_duplicate && result.status == TransferStatus::Settled)
        {
            let (id, payer) = (call.id, call.payer);
            let description = format!("the preloaded id {id} of bank {payer} got {result:?}");
            violations.add(ViolationKind::WrongOutcome, description);
        }
    }
}
