//! Recognises free text that says that a row, or a whole file, is not a payment to make now.

use unicode_normalization::char::is_combining_mark;

use crate::import::words::{is_listed, split_words};

/// These count anywhere in a note. All lists are in lowercase and without accents.
const PROHIBITIONS: [&str; 6] = [
    "do not pay",
    "don't pay",
    "don’t pay",
    "nicht zahlen",
    "ne pas payer",
    "no pagar",
];
/// These count anywhere in a title, as do `STOP_WORDS`.
const STOP_PHRASES: [&str; 8] = [
    "awaiting approval",
    "pending approval",
    "not approved",
    "already paid",
    "on hold",
    "direct debit",
    "direct debits",
    "bereits bezahlt",
];
const STOP_WORDS: &str = "cancelled canceled void draft drafts incoming inbound rejected returned \
    recalled revoked reversal reversals reversed deleted failed blocked unapproved unauthorised \
    unauthorized copy copies duplicate duplicates collections test uat simulation storno storniert \
    entwurf lastschrift lastschriften abgelehnt annule annulee rejete brouillon anulado rechazado \
    borrador annullato declined stopped gesperrt forecast";
/// A title may use these in another sense, as in `Sent to: Treasury`.
const STATE_WORDS: &str = "paid bezahlt pagado hold held received sent settled archive archived \
    template templates pilot training nack nacked rjct canc cancel";
/// Outside a note, these name an expense or a department, as in the category `Training`.
const TOPIC_WORDS: &str = "training pilot archive templates copies collections";
const NOTE_WORDS: &str = "note notes comment comments remark remarks memo";
const APOSTROPHES: [char; 2] = ['\'', '’'];
/// No cell that is longer consists of one phrase.
const MAX_PHRASE_BYTES: usize = 24;

/// Returns true if `cell` has a prohibition, or is a stop phrase and nothing else. A longer note,
/// such as "replaces the cancelled invoice", is about something other than its row.
pub fn is_stop_phrase(cell: &str) -> bool {
    // A cell may wrap its text.
    let text = cell
        .split_whitespace()
        .collect::<Vec<_>>()
        .join(" ")
        .to_ascii_lowercase();
    let has_prohibition = |phrase: &&str| text.contains(phrase);
    PROHIBITIONS.iter().any(has_prohibition)
        || (cell.len() <= MAX_PHRASE_BYTES && {
            let text = join_words(cell);
            STOP_PHRASES.contains(&text.as_str())
                || (!text.is_empty()
                    && (is_listed(STOP_WORDS, &text) || is_listed(STATE_WORDS, &text)))
        })
}

pub fn is_note(column_name: &str) -> bool {
    (split_words(column_name).iter()).any(|word| is_listed(NOTE_WORDS, word))
}

/// Applies `is_stop_phrase` to a cell of the column `column_name`, and to each clause of a note.
pub fn is_stop_cell(column_name: &str, cell: &str) -> bool {
    let mut clauses = cell
        .split(" - ")
        .flat_map(|it| it.split([':', ';', ',', '(', '–']));
    let is_stop_clause =
        |clause| is_stop_phrase(clause) && !is_listed(TOPIC_WORDS, &join_words(clause));
    if is_stop_phrase(cell) {
        return !is_listed(TOPIC_WORDS, &join_words(cell)) || is_note(column_name);
    }
    clauses.any(is_stop_clause) && is_note(column_name)
}

pub fn has_stop_phrase(title: &str) -> bool {
    let text = format!(" {} ", join_words(title));
    let phrases = PROHIBITIONS.into_iter().chain(STOP_PHRASES);
    (phrases.chain(STOP_WORDS.split(' '))).any(|phrase| text.contains(&format!(" {phrase} ")))
}

/// Returns the words of `text` as [`split_words`] does, without any bracket, quote or other mark.
pub fn list_plain_words(text: &str) -> Vec<String> {
    let is_mark =
        |it: char| !it.is_alphanumeric() && !is_combining_mark(it) && !APOSTROPHES.contains(&it);
    let words = split_words(&text.replace(is_mark, " ")).into_iter();
    let words = words.map(|word| word.trim_matches(APOSTROPHES).to_owned());
    words.filter(|word| !word.is_empty()).collect()
}

fn join_words(text: &str) -> String {
    list_plain_words(text).join(" ")
}
