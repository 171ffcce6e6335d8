//! Limits the pins that statements under the read-only token can create.
//!
//! The ledger has one daily quota per bank, and cannot tell the tokens apart. Each distinct bound counts,
//! even if it has a pin already, so the count is an upper bound that needs no read.

use std::collections::HashSet;
use std::sync::{Mutex, PoisonError};

use axum::http::StatusCode;
use dimora_client::EntrySelection;
use dimora_types::{Currency, RequestFailure, Timestamp};

use super::error::ApiError;

/// A sixteenth of the bank's quota, since the bank may have several gateways.
const MAX_DAILY_PIN_COUNT: usize = 8192;
const DAY_MS: u64 = 86_400_000;

#[derive(Default)]
pub struct ReadOnlyPins(Mutex<DailyPins>);

#[derive(Default)]
struct DailyPins {
    /// The number of the UTC day.
    day: u64,
    bounds: HashSet<(Currency, Timestamp)>,
    /// The statements that have pinned the time of their own read.
    open_end_count: usize,
}

impl ReadOnlyPins {
    /// Counts the pins that a statement of `selection` may create. `pins_open_end` is true for a camt.053.
    pub fn reserve_pins(
        &self,
        currency: Currency,
        selection: &EntrySelection,
        pins_open_end: bool,
        now: Timestamp,
    ) -> Result<(), ApiError> {
        let mut pins = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let day = now.0 / DAY_MS;
        if day > pins.day {
            *pins = DailyPins {
                day,
                ..DailyPins::default()
            };
        }
        let bounds = (selection.from.into_iter().chain(selection.to)).map(|it| (currency, it));
        let new_bounds: HashSet<_> = bounds.filter(|it| !pins.bounds.contains(it)).collect();
        let is_open = selection.through.is_none() && selection.to.is_none_or(|to| to > now);
        let open_end_count = pins.open_end_count + usize::from(pins_open_end && is_open);
        if pins.bounds.len() + new_bounds.len() + open_end_count > MAX_DAILY_PIN_COUNT {
            let message = format!(
                "the read-only token has used its {MAX_DAILY_PIN_COUNT} time bounds of this UTC day; \
                 use a bound again, or select by `cursor` and `through`"
            );
            let error = RequestFailure::PinLimit.as_str();
            return Err(ApiError::new(StatusCode::FORBIDDEN, error, message));
        }
        pins.bounds.extend(new_bounds);
        pins.open_end_count = open_end_count;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_bounds_stay_usable_at_the_limit_and_the_next_day_has_a_new_one() {
        let pins = ReadOnlyPins::default();
        let is_allowed = |from: Option<u64>, pins_open_end, day| {
            let selection = EntrySelection {
                from: from.map(Timestamp),
                ..EntrySelection::default()
            };
            let now = Timestamp(day * DAY_MS);
            (pins.reserve_pins(Currency::EUR, &selection, pins_open_end, now)).is_ok()
        };
        let last_time = MAX_DAILY_PIN_COUNT as u64 / 2;
        assert!((1..=last_time).all(|time| is_allowed(Some(time), true, 1)));
        assert!(!is_allowed(Some(last_time + 1), false, 1));
        assert!(!is_allowed(None, true, 1));
        assert!(is_allowed(Some(last_time), false, 1));
        assert!(is_allowed(None, false, 1));
        assert!(is_allowed(Some(last_time + 1), true, 2));
    }
}
