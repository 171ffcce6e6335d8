//! Recognises a title by which the amounts are in another unit than their currency.

use dimora_types::Currency;

use super::tokens::{Token, TokenKind};
use super::total_labels::has_total_word;
use crate::import::csv::parse::columns::{ColumnKind, classify_column};
use crate::import::csv::validate::stop_phrases::list_plain_words;
use crate::import::units::{
    SCALE_ABBREVIATIONS, SCALE_WORDS, WORDS_LIKE_CODES, has_minor_unit_code, is_amount_unit,
};
use crate::import::words::is_listed;

/// Limits the words around `in` that are read, and with them the work for a long title.
const MAX_CLAUSE_WORD_COUNT: usize = 8;

/// Returns true if `title` has a listed scale, or a factor beside a currency.
pub fn has_known_scale(title: &str) -> bool {
    (list_plain_words(title).iter()).any(|word| is_listed(SCALE_WORDS, word))
        || title
            .match_indices("'000")
            .any(|(index, _)| !title[..index].ends_with(char::is_numeric))
        || has_minor_unit_code(title)
        || has_spanish_thousands(title)
        || has_scaled_currency(title)
        || has_zeros_after_currency(title)
}

/// Returns true if `tokens` have `in` before a unit that is no currency. No list of scales is
/// complete, so the position of a word decides, as in `Amounts in lakh` and `Figures in crores`.
pub fn has_unknown_unit(tokens: &[Token<'_>]) -> bool {
    let is_preposition = |text: &str| ["in", "en"].iter().any(|it| it.eq_ignore_ascii_case(text));
    let mut indexes = (0..tokens.len()).filter(|&index| is_preposition(tokens[index].text));
    indexes.any(|index| {
        let subject = &tokens[index.saturating_sub(MAX_CLAUSE_WORD_COUNT)..index];
        let subject_start = subject.iter().rposition(|token| token.starts_field);
        let subject = if tokens[index].starts_field {
            &[]
        } else {
            &subject[subject_start.unwrap_or(0)..]
        };
        let object = tokens[index + 1..].iter().take(MAX_CLAUSE_WORD_COUNT);
        let object_length = object.take_while(|token| !token.starts_field).count();
        let object = &tokens[index + 1..][..object_length];
        is_plural_unit(object) || (names_amounts(subject) && !names_currency(object))
    })
}

/// Finds a code that is no ISO 4217 code after a label such as `Currency`, as `GBX` for pence.
pub fn has_unknown_code(tokens: &[Token<'_>]) -> bool {
    tokens.windows(2).any(|pair| {
        matches!(pair[1].text.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', _])
            && pair[1].kind == TokenKind::Word
            && pair[1].starts_field
            && classify_column(pair[0].text) == ColumnKind::Currency
    })
}

/// Returns true if `subject` ends in the name of the amount's column, or is only a currency.
fn names_amounts(subject: &[Token<'_>]) -> bool {
    let last_word = subject.iter().rfind(|token| token.kind != TokenKind::Unit);
    let is_amount = |word: &Token<'_>| {
        classify_column(word.text.trim_end_matches(['s', 'S'])) == ColumnKind::Amount
    };
    let is_bracketed_unit = subject
        .last()
        .is_some_and(|it| it.kind == TokenKind::Unit && it.is_bracketed());
    // `Total amount in January` labels a number.
    !has_total_word(subject)
        && last_word.map_or(!subject.is_empty(), |word| {
            is_amount(word) || is_bracketed_unit
        })
}

/// Accepts `EUR`, `Swiss francs`, `EUR for May` and `local currency`, but no other single word
/// beside a code, as in `INR lakh`.
fn names_currency(object: &[Token<'_>]) -> bool {
    let is_code = |token: &Token<'_>| {
        token.text.parse::<Currency>().is_ok() || !token.text.contains(char::is_alphabetic)
    };
    let is_unit = |token: &Token<'_>| token.kind == TokenKind::Unit;
    match object {
        [unit, word, rest @ ..] if is_unit(unit) && word.kind == TokenKind::Word => {
            !word.is_plural() && (!rest.is_empty() || word.is_bracketed())
        }
        [word, unit, ..]
            if !is_unit(word) && is_unit(unit) && is_code(unit) && !unit.is_bracketed() =>
        {
            word.text.len() <= 2
        }
        [word, ..] if word.is_plural() && !object.iter().any(is_unit) => false,
        _ => {
            object.is_empty()
                || object
                    .iter()
                    .any(|it| is_unit(it) || classify_column(it.text) == ColumnKind::Currency)
        }
    }
}

/// Recognises `lakhs`, `INR lakhs`, `lakhs INR` and `lakhs of rupees`.
fn is_plural_unit(object: &[Token<'_>]) -> bool {
    match object {
        [word] => word.is_plural(),
        [unit, word] if unit.kind == TokenKind::Unit => word.is_plural() && !word.is_bracketed(),
        [word, next, ..] => {
            word.is_plural() && (next.kind == TokenKind::Unit || is_listed("of de d", next.text))
        }
        [] => false,
    }
}

/// `Miles` is also a name and a unit of length, so it counts only in these forms.
fn has_spanish_thousands(title: &str) -> bool {
    let words = list_plain_words(title);
    let is_unit =
        |word: &str| word == "de" || word.parse::<Currency>().is_ok() || is_amount_unit(word);
    let has_phrase = words
        .windows(2)
        .any(|pair| match [pair[0].as_str(), &pair[1]] {
            ["miles", next] => is_unit(next),
            _ => false,
        });
    has_phrase || words.last().is_some_and(|word| word == "miles")
}

/// Finds a word such as `kEUR`, `TUSD`, `k€` or `$m`, or two such as `EUR k` or `(M EUR)`.
fn has_scaled_currency(title: &str) -> bool {
    const FACTORS: [char; 5] = ['k', 'K', 'm', 'M', 'T'];
    let is_currency = |text: &str| {
        is_listed("€ $ £", text)
            || (text == text.to_uppercase()
                && !is_listed(WORDS_LIKE_CODES, &text.to_lowercase())
                && text.parse::<Currency>().is_ok())
    };
    let mut words = title.split(|it: char| !it.is_alphabetic() && !"€$£".contains(it));
    let has_scaled_word = words.any(|word| {
        word.strip_prefix(FACTORS).is_some_and(is_currency)
            || word.strip_suffix(FACTORS).is_some_and(is_currency)
            || (SCALE_ABBREVIATIONS
                .split(' ')
                .filter_map(|it| word.strip_suffix(it)))
            .any(is_currency)
    });
    let words = title.split(|it: char| it.is_whitespace() || "()[]:=,;".contains(it));
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    let is_scaled_pair = |(index, pair): (usize, &[&str])| {
        // A capital before further words can be an initial, as in `EUR M. Smith`.
        let is_last = index + 2 == words.len();
        let follows_preposition = index > 0 && words[index - 1].eq_ignore_ascii_case("in");
        let is_factor = |word: &str| {
            is_listed(SCALE_ABBREVIATIONS, &word.to_lowercase())
                && (is_last || follows_preposition || word.contains(char::is_lowercase))
        };
        let [first, second] = [pair[0], pair[1].trim_end_matches('.')];
        // So can one between a short word and a bracket, as in `Prepared by M (EUR)`.
        let is_initial = first == "M"
            && !follows_preposition
            && index > 0
            && words[index - 1].len() <= 3
            && title.contains(" M (");
        (is_currency(first) && is_factor(second))
            || (is_factor(first) && is_currency(second) && !is_initial)
    };
    has_scaled_word || words.windows(2).enumerate().any(is_scaled_pair)
}

/// Finds `EUR 000`, `€000` or `in 1000`.
fn has_zeros_after_currency(title: &str) -> bool {
    title.match_indices("000").any(|(index, _)| {
        let prefix = title[..index].trim_end_matches([' ', '(', '\'', '’']);
        let word = prefix.rsplit([' ', '(']).next().unwrap_or_default();
        is_listed("€ $ £", word)
            || word.parse::<Currency>().is_ok()
            || ["in 1", "in 1,", "in 1."]
                .iter()
                .any(|it| prefix.ends_with(it))
    })
}
