//! Recognises free text that says that a row, or a whole file, is not a payment to make now.

use super::columns::split_words;

/// In lowercase and without accents.
const STOP_PHRASES: [&str; 23] = [
    "do not pay",
    "don't pay",
    "already paid",
    "on hold",
    "cancelled",
    "canceled",
    "void",
    "draft",
    "incoming",
    "inbound",
    "direct debit",
    "direct debits",
    "nicht zahlen",
    "bereits bezahlt",
    "storniert",
    "entwurf",
    "lastschrift",
    "lastschriften",
    "ne pas payer",
    "brouillon",
    "no pagar",
    "anulado",
    "borrador",
];

/// Returns true if `cell` is such a phrase and nothing else. A longer note, such as "replaces the
/// cancelled invoice", is about something other than its row.
pub fn is_stop_phrase(cell: &str) -> bool {
    let cell = cell.trim_end_matches(['.', '!']);
    (STOP_PHRASES.iter()).any(|phrase| phrase.eq_ignore_ascii_case(cell))
}

pub fn has_stop_phrase(title: &str) -> bool {
    let text = format!(" {} ", split_words(title).join(" ").replace('!', ""));
    (STOP_PHRASES.iter()).any(|phrase| text.contains(&format!(" {phrase} ")))
}
