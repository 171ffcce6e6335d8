//! Recognises a title above the header that states something about the payments below it.

use dimora_types::{Currency, Timestamp};

use super::columns::{is_listed, split_words};
use super::stop_phrases::has_stop_phrase;
use crate::import::dates::{DateKind, TimeRange};
use crate::import::error::Problem;

/// Words by which a title states that the amounts are not in major units.
const SCALE_WORDS: &str = "thousand thousands million millions cent cents pence minor 000s '000 \
    x100 x1000 teur keur meur tausend tsd millionen mio milliers centimes miles millones migliaia \
    milioni";
/// These are currency codes only in capitals.
const WORDS_LIKE_CODES: &str = "all top try cup mad bob sos pen gel ron mop";
/// Names and symbols, with the currencies that use them.
const CURRENCY_NAMES: [(&str, &str); 6] = [
    ("€ euro euros", "EUR"),
    ("$ dollar dollars", "USD CAD AUD NZD SGD HKD TWD"),
    ("£ pound pounds sterling", "GBP EGP GIP"),
    ("franc francs franken", "CHF XAF XOF XPF"),
    ("kronor kroner", "SEK NOK DKK"),
    ("¥ yen yuan", "JPY CNY"),
];

/// `default_currency` is that of the rows that have none.
pub fn is_instruction(title: &str, default_currency: Option<Currency>, now: Timestamp) -> bool {
    (split_words(title).iter()).any(|word| is_listed(SCALE_WORDS, word))
        || has_scaled_currency(title)
        || has_stop_phrase(title)
        || default_currency.is_some_and(|currency| has_other_currency(title, currency))
        || has_future_date(title, now)
}

/// Finds a word such as `kEUR`, `TUSD`, `k€` or `$m`.
fn has_scaled_currency(title: &str) -> bool {
    const FACTORS: [char; 5] = ['k', 'K', 'm', 'M', 'T'];
    let is_currency = |text: &str| {
        is_listed("€ $ £", text)
            || (text == text.to_uppercase() && text.parse::<Currency>().is_ok())
    };
    let mut words = title.split(|it: char| !it.is_alphabetic() && !"€$£".contains(it));
    words.any(|word| {
        word.strip_prefix(FACTORS).is_some_and(is_currency)
            || word.strip_suffix(FACTORS).is_some_and(is_currency)
    })
}

fn has_other_currency(title: &str, currency: Currency) -> bool {
    let words = title.split(|it: char| !it.is_alphabetic());
    words
        .chain(title.matches(['€', '$', '£', '¥']))
        .any(|word| {
            let lowercase = word.to_lowercase();
            let is_code = word == word.to_uppercase() || !is_listed(WORDS_LIKE_CODES, &lowercase);
            let mut names = CURRENCY_NAMES.iter();
            (is_code && word.parse::<Currency>().is_ok_and(|it| it != currency))
                || names.any(|(names, codes)| {
                    is_listed(names, &lowercase) && !is_listed(codes, currency.as_str())
                })
        })
}

fn has_future_date(title: &str, now: Timestamp) -> bool {
    let words: Vec<_> = title.split([' ', ':', '(', ')']).collect();
    // A date with a named month has three words.
    let mut phrases = words.windows(1).chain(words.windows(3));
    phrases.any(|phrase| {
        let text = phrase.join(" ");
        let text = text.trim_end_matches([',', '.', ';']);
        let result = TimeRange::parse(text, DateKind::Settlement, now);
        // A bare number is more often a batch number than a date.
        text.contains(['-', '.', '/', ' ']) && matches!(result, Err(Problem::FutureSettlement(_)))
    })
}
