//! The customers of a transaction, by which the ledger tells a repeat from the reuse of an id.
//!
//! The derivations are a compatibility promise.

use unicode_normalization::UnicodeNormalization as _;

/// Joins `values`, each of which has its party's element, in a canonical order.
pub fn join_customer_values<'a>(values: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let mut values: Vec<_> = values
        .map(|(party, text)| match text.is_ascii() {
            true => [party, "\0", text, "\0"].concat(),
            false => format!("{party}\0{}\0", text.nfc()),
        })
        .collect();
    values.sort();
    values.concat()
}
