//! Reads the payer, the payee and the currency that a title or a note states.

use dimora_types::{Currency, Label};

use crate::import::agent_check::{AgentCheck, Party};
use crate::import::csv::parse::columns::{ColumnKind, classify_column};
use crate::import::error::Problem;
use crate::import::units::{CURRENCY_NAMES, WORDS_LIKE_CODES};
use crate::import::words::{is_listed, split_words};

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

pub fn has_other_currency(title: &str, currency: Currency) -> bool {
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
