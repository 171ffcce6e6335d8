//! Derives repeat checks and pins from random bytes. They have few keys, so that they collide.

use dimora_types::{
    Bound, Currency, Guard, GuardMode, PinRequest, RepeatChecks, Timestamp, TransferId,
};

const GUARD_MODES: [GuardMode; 3] = [
    GuardMode::AnyOutcome,
    GuardMode::OnSuccess,
    GuardMode::CheckOnly,
];

/// One id in eight has checks. They count as operations, so more would overload the small execution
/// shares of some seeds, whose rates are chosen to stay below them.
pub fn derive_checks(TransferId(bytes): TransferId) -> RepeatChecks {
    if !bytes[0].is_multiple_of(8) {
        return RepeatChecks::NONE;
    }
    let derive_guard = |bytes: &[u8]| {
        let mode = GUARD_MODES.get(usize::from(bytes[0] % 6))?;
        Some(Guard::new(&(bytes[1] % 3), &(bytes[2] % 2), *mode))
    };
    RepeatChecks {
        is_undated: bytes[1] % 2 == 0,
        guards: [derive_guard(&bytes[2..]), derive_guard(&bytes[5..])],
        customer_digest: (bytes[8] % 4 == 0).then_some(bytes[9].into()),
    }
}

/// The bounds are whole seconds from 6 s before `now` to 1 s after it.
pub fn derive_pin_request(bytes: [u8; 16], now: Timestamp) -> PinRequest {
    let derive_bound = |bytes: &[u8]| Bound {
        time: Timestamp((now.0 / 1000 + 1).saturating_sub((bytes[0] % 8).into()) * 1000),
        entry_count: (!bytes[1].is_multiple_of(4)).then_some(bytes[2].into()),
    };
    PinRequest {
        currency: Currency::EUR,
        start: Some(derive_bound(&bytes)),
        end: Some(derive_bound(&bytes[3..])),
    }
}
