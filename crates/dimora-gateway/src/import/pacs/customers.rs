//! The customers of a transaction, by which the ledger tells a repeat from the reuse of an id.
//!
//! The derivations are a compatibility promise.

use dimora_types::TransferId;
use unicode_normalization::UnicodeNormalization as _;
use uuid::Uuid;

use super::fields::Fields;

/// Joins `values`, each of which has its party's element, in a canonical order.
pub fn join_customer_values<'a>(values: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let mut values: Vec<_> = values
        .map(|(party, text)| format!("{party}\0{}\0", text.nfc()))
        .collect();
    values.sort();
    values.concat()
}

/// `id` salts the digest, so that the nodes cannot link two payments of one customer.
pub fn compute_customer_digest(id: TransferId, fields: &Fields) -> u32 {
    let text = join_customer_values(fields.iter_customer_values());
    let digest = Uuid::new_v5(&Uuid::from_bytes(id.0), text.as_bytes());
    digest.as_fields().0
}
