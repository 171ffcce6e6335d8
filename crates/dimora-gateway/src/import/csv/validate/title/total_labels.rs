//! Recognises the label of a control total.

use super::tokens::{Token, TokenKind};
use crate::import::words::{is_listed, split_words};

/// The labels are in lowercase and without accents or separators.
const COUNT_LABELS: &str = "numberofpayments numberoftransactions numberoftransfers paymentcount \
    transactioncount nboftxs anzahlzahlungen";
const SUM_LABELS: &str = "controltotal controlsum ctrlsum totalamount kontrollsumme gesamtbetrag";
const COMMON_LABELS: &str = "total sum summe count records recordcount";
/// A number after one of these identifies something. A missing word only refuses a file.
const IDENTIFIER_WORDS: &str = "batch run file id ref reference code account bank branch member \
    customer client department centre center page sheet version revision sequence day week month \
    quarter period year fy date time extension phone tel fax postcode zip lauf konto seite woche monat jahr periode";
/// These identify only after another word, as in `Order no`.
const NUMBER_WORDS: &str = "no nr number nummer";
/// `Payments in batch` is a count.
const PREPOSITIONS: &str = "in of per this the im";
const ROW_NOUNS: &str = "payments transactions transfers rows records items zahlungen betalingen \
    paiements virements pagos pagamenti";
const MAX_LABEL_WORD_COUNT: usize = 3;
/// Limits the work for a long title. A number follows a shorter phrase.
const MAX_PHRASE_WORD_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LabelKind {
    Count,
    Sum,
    /// A common word such as `Total`. It is a label only by itself, and needs no number.
    CountOrSum,
}

/// Returns the kind of the label in which `phrase` ends.
pub fn classify_label(phrase: &[Token<'_>]) -> Option<LabelKind> {
    (1..=phrase.len().min(MAX_LABEL_WORD_COUNT)).find_map(|word_count| {
        let words = &phrase[phrase.len() - word_count..];
        let key: String = words.iter().flat_map(|it| split_words(it.text)).collect();
        if is_listed(COUNT_LABELS, &key) {
            Some(LabelKind::Count)
        } else if is_listed(SUM_LABELS, &key) {
            Some(LabelKind::Sum)
        } else {
            let is_alone = word_count == phrase.len();
            (is_alone && is_listed(COMMON_LABELS, &key)).then_some(LabelKind::CountOrSum)
        }
    })
}

/// Returns true for a label such as `Batch` or `Order no`, whose number is no total.
pub fn is_identifier_label(phrase: &[Token<'_>]) -> bool {
    let mut words = phrase.iter().flat_map(|it| split_words(it.text)).rev();
    let (last, previous) = (words.next().unwrap_or_default(), words.next());
    let is_identifier = is_listed(IDENTIFIER_WORDS, &last)
        || (previous.is_some() && is_listed(NUMBER_WORDS, &last));
    is_identifier && !previous.is_some_and(|word| is_listed(PREPOSITIONS, &word))
}

pub fn is_row_noun(word: &Token<'_>) -> bool {
    is_listed(ROW_NOUNS, &word.text.to_lowercase())
}

/// Returns true for a phrase such as `Grand total`, but not for `TotalEnergies`.
pub fn has_total_word(phrase: &[Token<'_>]) -> bool {
    let mut words = phrase.iter().rev().take(MAX_PHRASE_WORD_COUNT);
    words.any(|it| it.kind == TokenKind::Word && is_listed(COMMON_LABELS, &it.text.to_lowercase()))
}

/// Also returns true for `BatchTotal`.
pub fn contains_total_word(text: &str) -> bool {
    split_words(text)
        .iter()
        .any(|word| is_listed(COMMON_LABELS, word))
}
