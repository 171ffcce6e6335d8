//! Detects an id that a file reuses for other customers.
//!
//! The ledger compares a repeat only by payee, amount, currency and reference. So an ISO 20022
//! transaction is sent with a *customer record*: a transfer of zero under a derived id, whose
//! reference is a digest of the customers. The ledger rejects and retains it like any transfer, and
//! answers another digest with a conflict. The derivations are a compatibility promise.

use dimora_types::{Amount, Reference, Transfer, TransferId, TransferResult, TransferStatus};
use unicode_normalization::UnicodeNormalization as _;
use uuid::{Uuid, uuid};

const RECORD_ID_NAMESPACE: Uuid = uuid!("6f1d0b5e-8c47-4a39-9d52-3e7a41c0d1a2");

/// `values` are the names and accounts of the customers, each with its party's element. The id
/// salts the digest, so that the nodes cannot link two payments of one customer.
pub fn compute_customer_digest<'a>(
    id: TransferId,
    values: impl Iterator<Item = (&'a str, &'a str)>,
) -> u32 {
    let mut values: Vec<_> = values
        .map(|(party, text)| format!("{party}\0{}\0", text.nfc()))
        .collect();
    values.sort();
    let digest = Uuid::new_v5(&Uuid::from_bytes(id.0), values.concat().as_bytes());
    digest.as_fields().0
}

pub fn build_customer_record(transfer: &Transfer, digest: u32) -> Transfer {
    let id = Uuid::new_v5(&RECORD_ID_NAMESPACE, &transfer.id.0).into();
    Transfer {
        reference: Reference::new(&format!("{digest:08x}")).expect("8 digits are a reference"),
        ..Transfer::new(
            id,
            transfer.payee,
            Amount::ZERO,
            transfer.currency,
            transfer.created_at,
        )
    }
}

/// Returns a conflict if `result` repeats the outcome of a transfer for other customers. A record
/// from another block than that outcome says nothing: the transfer was first sent without one.
pub fn compare_customers(result: TransferResult, record_result: &TransferResult) -> TransferResult {
    let has_other_customers = matches!(record_result.status, TransferStatus::Conflict(_))
        && record_result.height == result.height;
    match result.status.as_outcome() {
        Some(first_status) if result.is_duplicate && has_other_customers => TransferResult {
            status: TransferStatus::Conflict(first_status),
            ..result
        },
        _ => result,
    }
}
