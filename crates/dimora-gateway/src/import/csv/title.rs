//! Recognises a title above the header that states something about the payments below it.

use dimora_types::{Currency, Label, Timestamp};

use super::columns::{ColumnKind, classify_column};
use super::stop_phrases::{has_stop_phrase, list_plain_words};
use crate::import::agent_check::{AgentCheck, Party};
use crate::import::date_text::{convert_to_date, find_earliest_date};
use crate::import::dates::{DateKind, TimeRange};
use crate::import::error::Problem;
use crate::import::units::{
    CURRENCY_NAMES, SCALE_ABBREVIATIONS, SCALE_WORDS, WORDS_LIKE_CODES, has_minor_unit_code,
    is_amount_unit,
};
use crate::import::words::{is_listed, split_words};

const DATE_LABEL_WORDS: &str = "date datum value valuta execution execute settlement due on";
/// Words that introduce a party, as in `Payer: bank-3` and `Payments to bank-2`.
const PAYER_WORDS: &str = "payer paying from debit debtor sender sending originator ordering instructing behalf \
    auftraggeber absender von donneur emetteur ordenante ordinante";
const PAYEE_WORDS: &str = "payee to credit beneficiary creditor receiver receiving recipient empfanger \
    beneficiaire beneficiario";
const MAX_NAME_WORD_COUNT: usize = 4;
/// Limits the checks per row. The first titles have the parties.
const MAX_PARTY_TEXT_COUNT: usize = 128;

/// The texts that titles give as the payer, the payee or the currency of every row.
#[derive(Default)]
pub struct TitleValues {
    payers: Vec<String>,
    payees: Vec<String>,
    /// Each may name the payer, the payee or no member.
    values: Vec<String>,
    /// From a label and its value, as in `Currency: GBP`.
    currencies: Vec<Currency>,
    /// From a sentence, as in `Payments in USD and EUR`.
    sentence_currencies: Vec<Currency>,
}

impl TitleValues {
    pub fn add_title<'a>(&mut self, cells: impl Iterator<Item = &'a str>) {
        let parts = cells.flat_map(|cell| cell.split([':', '=', '(', ')']));
        let parts: Vec<_> = parts.map(str::trim).filter(|it| !it.is_empty()).collect();
        let pairs = parts.windows(2);
        let pairs = pairs.filter(|pair| classify_column(pair[0]) == ColumnKind::Currency);
        (self.currencies).extend(pairs.filter_map(|pair| pair[1].parse::<Currency>().ok()));
        let codes = list_stated_codes(&parts).into_iter();
        (self.sentence_currencies).extend(codes.filter_map(Currency::find_ignoring_case));
        for (list, texts) in [
            (PAYER_WORDS, &mut self.payers),
            (PAYEE_WORDS, &mut self.payees),
        ] {
            let is_label = |text: &str| split_words(text).iter().any(|it| is_listed(list, it));
            for (index, part) in parts.iter().enumerate() {
                let words: Vec<_> = part.split_whitespace().collect();
                let Some(position) = words.iter().position(|word| is_label(word)) else {
                    continue;
                };
                // The party is the next part, or the words that follow the label.
                texts.extend(parts.get(index + 1).map(|next| (*next).to_owned()));
                let rest = &words[position + 1..];
                let rest = rest.strip_prefix(&["of"]).unwrap_or(rest);
                let counts = 1..=rest.len().min(MAX_NAME_WORD_COUNT);
                let phrases = counts.map(|count| rest[..count].join(" "));
                // A name may end in a point, so both forms are checked.
                let phrases =
                    phrases.flat_map(|it| [it.trim_end_matches(['.', ',', ';']).to_owned(), it]);
                // In `Rows 1 to 4`, the number is no member id.
                texts.extend(phrases.filter(|phrase| phrase.contains(char::is_alphabetic)));
                texts.truncate(MAX_PARTY_TEXT_COUNT);
            }
        }
    }

    /// Adds each cell and each value after a colon, whatever its label is.
    pub fn add_values<'a>(&mut self, cells: impl Iterator<Item = &'a str>) {
        for value in cells.flat_map(|cell| cell.split([':', '='])).map(str::trim) {
            let is_word = is_listed(WORDS_LIKE_CODES, &value.to_lowercase());
            (self.sentence_currencies).extend(value.parse::<Currency>().ok().filter(|_| !is_word));
            if value.contains(char::is_alphabetic) && self.values.len() < MAX_PARTY_TEXT_COUNT {
                self.values.push(value.to_owned());
            }
        }
    }

    /// A file may have one title for each of its currencies.
    pub fn check_currency(&self, currency: Currency) -> Result<(), Problem> {
        for currencies in [&self.currencies, &self.sentence_currencies] {
            if let Some(other) = currencies.first()
                && !currencies.contains(&currency)
            {
                return Err(Problem::InstructionInTitle(format!("Currency: {other}")));
            }
        }
        Ok(())
    }

    pub fn list_checks(&self, payee: &Label) -> impl Iterator<Item = AgentCheck> {
        let payers = self.payers.iter().map(|text| (Party::Payer, text));
        let payees = (self.payees.iter()).map(|text| (Party::Payee(payee.clone()), text));
        let values = (self.values.iter()).map(|text| (Party::Either(payee.clone()), text));
        (payers.chain(payees).chain(values))
            .filter_map(|(party, text)| AgentCheck::for_free_text("title", party, text))
    }
}

/// Returns every currency code in `parts` if one follows `in` or a label such as `Currency`.
fn list_stated_codes<'a>(parts: &[&'a str]) -> Vec<&'a str> {
    let is_code = |word: &&str| Currency::find_ignoring_case(word).is_some();
    let words = parts
        .iter()
        .flat_map(|part| part.split(|it: char| !it.is_alphabetic()));
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    let has_statement = words.windows(2).any(|pair| {
        let is_label = classify_column(pair[0]) == ColumnKind::Currency;
        let is_preposition = is_listed("in en code", &pair[0].to_lowercase())
            && !is_listed(WORDS_LIKE_CODES, &pair[1].to_lowercase());
        (is_label || is_preposition) && is_code(&pair[1])
    });
    let codes = words.into_iter().filter(is_code);
    codes.filter(|_| has_statement).collect()
}

/// Returns true if `note` has a statement such as `in USD`, and does not name `currency`.
pub fn states_other_currency(note: &str, currency: Currency) -> bool {
    let is_other_unit =
        |word: &str| Currency::find_ignoring_case(word).is_some() && word.parse() != Ok(currency);
    note.split(|it: char| !it.is_alphabetic())
        .any(is_other_unit)
        && {
            let codes = list_stated_codes(&[note]);
            !codes.is_empty() && !codes.iter().any(|code| code.parse() == Ok(currency))
        }
}

/// Returns true if `cell` has a word that labels a date.
pub fn has_date_label(cell: &str) -> bool {
    (split_words(cell).iter()).any(|word| is_listed(DATE_LABEL_WORDS, word))
}

/// `default_currency` is that of the rows that have none. `has_date_label` applies to the whole row
/// of the cell `title`.
pub fn is_instruction(
    title: &str,
    default_currency: Option<Currency>,
    now: Timestamp,
    has_date_label: bool,
) -> bool {
    (list_plain_words(title).iter()).any(|word| is_listed(SCALE_WORDS, word))
        || title
            .match_indices("'000")
            .any(|(index, _)| !title[..index].ends_with(char::is_numeric))
        || has_minor_unit_code(title)
        || has_spanish_thousands(title)
        || has_scaled_currency(title)
        || has_zeros_after_currency(title)
        || has_stop_phrase(title)
        || default_currency.is_some_and(|currency| has_other_currency(title, currency))
        || has_future_date(title, now, has_date_label)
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
        (is_currency(first) && is_factor(second)) || (is_factor(first) && is_currency(second))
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

fn has_future_date(title: &str, now: Timestamp, has_date_label: bool) -> bool {
    let today = convert_to_date(now);
    // It returns `None` if `text` is no date.
    let is_future = |text: &str| match TimeRange::parse(text, DateKind::Settlement, now) {
        Ok(_) => Some(false),
        Err(Problem::FutureSettlement(_)) => Some(true),
        Err(_) => find_earliest_date(text, today, has_date_label).map(|date| date > today),
    };
    let words = title.split(|it: char| it.is_whitespace() || ":=;|()[]'\"".contains(it));
    let mut words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    // The end of an accounting period that has begun is no execution date.
    let is_period = (words.iter()).any(|word| is_listed("period zeitraum", &word.to_lowercase()));
    let range_index = words
        .windows(3)
        .position(|range| is_listed("- – to bis", range[1]) && is_future(range[0]) == Some(false));
    if let Some(index) = range_index.filter(|_| is_period) {
        words.remove(index + 2);
    }
    // A date with a named month has three words.
    let phrases = (words.windows(1).chain(words.windows(3))).map(|phrase| phrase.join(" "));
    // `February 15, 2027` has its day second.
    let swap_day = |it: &[&str]| format!("{} {} {}", it[1].trim_end_matches(','), it[0], it[2]);
    (phrases.chain(words.windows(3).map(swap_day))).any(|text| {
        let text = text.trim_end_matches([',', '.', ';']);
        // A bare number is more often a batch number than a date.
        text.contains(['-', '.', '/', ' ']) && is_future(text) == Some(true)
    })
}
