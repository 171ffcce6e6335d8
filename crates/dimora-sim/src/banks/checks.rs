//! Derives repeat checks, pins and details from random bytes. They have few keys, so that they collide.

use dimora_types::{
    BankId, Bound, Currency, Digest, Guard, GuardMode, PinRequest, RepeatChecks, SealedDetails,
    Timestamp, Transfer, TransferId,
};

const GUARD_MODES: [GuardMode; 3] = [
    GuardMode::AnyOutcome,
    GuardMode::OnSuccess,
    GuardMode::CheckOnly,
];

/// Half of the ids have no checks.
pub fn derive_checks(TransferId(bytes): TransferId) -> RepeatChecks {
    if bytes[0] % 2 == 0 {
        return RepeatChecks::NONE;
    }
    let derive_guard = |bytes: &[u8]| {
        let mode = GUARD_MODES.get(usize::from(bytes[0] % 6))?;
        Some(Guard::new(&(bytes[1] % 16), &(bytes[2] % 2), *mode))
    };
    RepeatChecks {
        is_undated: bytes[1] % 2 == 0,
        guards: [derive_guard(&bytes[2..]), derive_guard(&bytes[5..])],
        extra_guards: [None, derive_guard(&bytes[10..])],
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

/// Only banks with odd ids register a details key.
pub fn has_details_key(bank: BankId) -> bool {
    !bank.0.is_multiple_of(2)
}

/// One id in sixteen has details. They are stale until both parties have registered their keys.
pub fn derive_details(payer: BankId, transfer: &Transfer) -> Option<SealedDetails> {
    let [.., selector, _] = transfer.id.0;
    (selector.is_multiple_of(16)).then(|| build_details(payer, transfer, 8))
}

pub fn build_details(payer: BankId, transfer: &Transfer, byte_count: usize) -> SealedDetails {
    let [.., content] = transfer.id.0;
    SealedDetails {
        hash: Digest([content; 32]),
        payee_key_number: has_details_key(transfer.payee).into(),
        payer_key_number: has_details_key(payer).into(),
        ciphertext: vec![content; byte_count].into(),
    }
}
