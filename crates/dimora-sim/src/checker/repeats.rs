//! Checks from the outcomes alone that markers, permanent guards and pins last, and that a result
//! is a replay only for the item that decided it.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::{
    BankId, Currency, Digest, GuardMode, Operation, Outcome, SignedRequest, Timestamp, Transfer,
    TransferKey, TransferResult, TransferStatus,
};

use crate::violation::{CheckResult, require};

#[derive(Default)]
pub struct RepeatModel {
    /// The request and the index of each result that was no duplicate.
    deciding_items: BTreeSet<(Digest, usize)>,
    undated_keys: BTreeSet<TransferKey>,
    permanent_guards: BTreeMap<(BankId, [u8; 16]), [u8; 8]>,
    pins: BTreeMap<(BankId, Currency, Timestamp), u64>,
}

impl RepeatModel {
    pub fn apply_outcome(&mut self, request: &SignedRequest, outcome: &Outcome) -> CheckResult {
        let Some(bank) = request.submitter().as_bank() else {
            return Ok(());
        };
        match outcome {
            Outcome::Transfers(results) => {
                for (index, result) in results.iter().enumerate() {
                    let item = (request.digest(), index);
                    let is_right = !result.is_replay || self.deciding_items.contains(&item);
                    require!(ExactlyOnce, is_right, "{item:?} is a replay of nothing");
                    if !result.is_duplicate && request.reads_replays() {
                        self.deciding_items.insert(item);
                    }
                }
                for (transfer, result) in request.transfers().zip(results) {
                    self.apply_transfer(bank, &transfer, result)?;
                }
            }
            Outcome::Pins(pins) if let Operation::Pin(request) = request.decode_operation() => {
                for (bound, count) in [(request.start, pins.start), (request.end, pins.end)] {
                    let Some(bound) = bound else { continue };
                    let key = (bank, request.currency, bound.time);
                    let earlier = self.pins.get(&key).copied();
                    let is_kept = earlier.is_none() || earlier == count;
                    require!(
                        ExactlyOnce,
                        is_kept,
                        "pin {key:?} was {earlier:?}, and is {count:?}"
                    );
                    self.pins.extend(count.map(|count| (key, count)));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_transfer(
        &mut self,
        payer: BankId,
        transfer: &Transfer,
        result: &TransferResult,
    ) -> CheckResult {
        let checks = &transfer.repeat_checks;
        if !checks.is_undated
            || result.is_duplicate
            || matches!(result.status, TransferStatus::Unknown(_))
        {
            return Ok(());
        }
        let key = TransferKey {
            payer,
            id: transfer.id,
        };
        let is_first = self.undated_keys.insert(key);
        require!(
            ExactlyOnce,
            is_first,
            "the undated {key:?} has a second outcome"
        );
        let guards = checks
            .list_guards()
            .filter(|it| it.mode != GuardMode::OnSuccess);
        for guard in guards.clone() {
            let stored = self.permanent_guards.get(&(payer, guard.key));
            let is_passed = stored.is_none_or(|value| *value == guard.value);
            require!(ExactlyOnce, is_passed, "{key:?} executed despite {guard:?}");
        }
        // A reservation's guards become permanent only when it ends.
        let is_final = result.status != TransferStatus::Pending;
        for guard in guards.filter(|it| is_final && it.mode == GuardMode::AnyOutcome) {
            (self.permanent_guards.entry((payer, guard.key))).or_insert(guard.value);
        }
        Ok(())
    }
}
