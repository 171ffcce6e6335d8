//! The customers of a transaction, by which the ledger tells a repeat from the reuse of an id.
//!
//! The derivations are a compatibility promise.

use crate::unicode::convert_to_nfc;

/// Joins `values`, each of which has its party's element, in a canonical order.
pub fn join_customer_values<'a>(values: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let mut values: Vec<_> = values
        .map(|(party, text)| [party, "\0", &convert_to_nfc(text), "\0"].concat())
        .collect();
    values.sort();
    values.concat()
}
