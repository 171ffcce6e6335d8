//! Pins: the first request that names a time of an account decides its entry count for good.
//!
//! A pin is stored in the permanent log, under a key that no transfer can have. Its fingerprint is
//! the entry count.

use std::time::Duration;

use dimora_types::{
    BankId, Bound, Currency, Outcome, PinRequest, Pins, RequestFailure, TransferKey,
};

use super::Execution;
use crate::store::{LedgerStore, build_internal_record, derive_internal_key};

/// A bound excludes its own time, so a statement that ends with the present block needs this lead.
/// A pin further ahead would let a stolen key empty the bank's future statements.
const MAX_PIN_LEAD: Duration = Duration::from_millis(1);

/// One bound of a request, as the ledger finds it.
#[derive(Clone, Copy)]
enum BoundState {
    Pinned(u64),
    /// The bound gets a pin with this key, at the proposed entry count or near it.
    New(TransferKey, u64),
    Unpinned,
}

impl BoundState {
    fn get_count(self) -> Option<u64> {
        match self {
            Self::Pinned(count) | Self::New(_, count) => Some(count),
            Self::Unpinned => None,
        }
    }
}

impl<S: LedgerStore> Execution<'_, S> {
    pub(super) fn execute_pins(
        &mut self,
        bank: BankId,
        request: &PinRequest,
    ) -> Result<Outcome, S::Error> {
        let mut start = self.find_bound(bank, request.currency, request.start)?;
        let mut end = self.find_bound(bank, request.currency, request.end)?;
        if let (BoundState::New(_, count), BoundState::Pinned(limit)) = (&mut start, end) {
            *count = limit.min(*count);
        }
        if let (Some(limit), BoundState::New(_, count)) = (start.get_count(), &mut end) {
            *count = limit.max(*count);
        }
        // Two bounds with one time are one pin.
        if request.start.map(|it| it.time) == request.end.map(|it| it.time) {
            start = if start.get_count().is_some() {
                start
            } else {
                end
            };
            end = start.get_count().map_or(end, BoundState::Pinned);
        }
        let new_pins = [start, end].into_iter().filter_map(|bound| match bound {
            BoundState::New(key, count) => Some((key, count)),
            _ => None,
        });
        let (time, height) = (self.ledger.time(), self.ledger.height);
        let permanent = &mut self.ledger.version_4.permanent;
        if !permanent.has_pin_room(bank, time, new_pins.clone().count() as u32) {
            return Ok(Outcome::Failed(RequestFailure::PinLimit));
        }
        for (key, count) in new_pins {
            let record = build_internal_record(count.to_le_bytes(), height);
            let location = permanent.append_pin(bank, time, &key, &record);
            self.store.put_permanent_record(key, record, location);
        }
        Ok(Outcome::Pins(Pins {
            start: start.get_count(),
            end: end.get_count(),
        }))
    }

    fn find_bound(
        &mut self,
        bank: BankId,
        currency: Currency,
        bound: Option<Bound>,
    ) -> Result<BoundState, S::Error> {
        let Some(Bound { time, entry_count }) = bound else {
            return Ok(BoundState::Unpinned);
        };
        let key = derive_internal_key("dimora/pin/1", &(bank, currency, time));
        if let Some(pin) = self.read_permanent_record(&key)? {
            let bytes = pin.details.fingerprint.as_bytes();
            let count = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
            return Ok(BoundState::Pinned(count));
        }
        let account = self.ledger.books.get_account(bank, currency);
        let is_past = time <= self.ledger.time().saturating_add(MAX_PIN_LEAD);
        Ok(match entry_count {
            Some(count) if is_past => BoundState::New(key, count.min(account.entry_count)),
            _ => BoundState::Unpinned,
        })
    }
}
