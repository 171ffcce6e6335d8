//! Compares the rows with a count or a sum that a title states, which detects missing rows.

use std::collections::BTreeMap;
use std::ops::Range;

use dimora_types::{Amount, Currency};

use super::amount::{is_currency_unit, split_unit, strip_currency_unit};
use super::columns::{is_listed, split_words};
use super::rows::Row;
use super::title::{is_amount_unit, is_currency_name};
use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::{
    DecimalSeparator, convert_to_sum_units, format_sum, normalize_cell_number,
};

/// The labels are in lowercase and without accents or separators.
const LABELS: [(TotalKind, &str); 3] = [
    (
        TotalKind::Count,
        "numberofpayments numberoftransactions numberoftransfers paymentcount transactioncount \
         nboftxs anzahlzahlungen",
    ),
    (
        TotalKind::Sum,
        "controltotal controlsum ctrlsum totalamount kontrollsumme gesamtbetrag",
    ),
    (
        TotalKind::Unspecified,
        "total sum summe count records recordcount",
    ),
];
const MAX_LABEL_WORD_COUNT: usize = 3;
/// Limits the cells of one value, as in `EUR,1,250,000.00`.
const MAX_VALUE_PART_COUNT: usize = 8;
const BRACKETS: [char; 4] = ['(', ')', '[', ']'];

#[derive(Clone, Copy, PartialEq, Eq)]
enum TotalKind {
    Count,
    Sum,
    /// A common word. It labels a count or a sum only if a number follows it.
    Unspecified,
}

struct StatedTotal {
    row_number: u64,
    kind: TotalKind,
    text: String,
    /// The currency's code or symbol, or the empty string.
    unit: String,
    /// The normalized number, with each decimal separator that it can have.
    values: Vec<String>,
}

#[derive(Default)]
pub struct ControlTotals {
    stated_totals: Vec<StatedTotal>,
    transfer_count: u64,
    /// See [`convert_to_sum_units`].
    sums: BTreeMap<Currency, u128>,
}

impl ControlTotals {
    /// Returns true if `row` states a count or a sum. A label without a readable value is refused.
    pub fn add_title(&mut self, row: &Row<'_>, delimiter: u8) -> Result<bool, Problem> {
        let previous_count = self.stated_totals.len();
        let parts = row.iter_cells().flat_map(|cell| cell.split([':', '=']));
        let mut tokens = Vec::new();
        parts.for_each(|part| add_tokens(part, &mut tokens));
        for (index, &(kind, label)) in tokens.iter().enumerate() {
            let Some(kind) = kind else { continue };
            let values = tokens[index + 1..].iter().take_while(|it| it.0.is_none());
            let texts = list_value_texts(values.map(|it| it.1), delimiter);
            let parse = |text: &String| StatedTotal::parse(row.number, kind, text);
            match texts.iter().rev().find_map(parse) {
                Some(total) => self.stated_totals.push(total),
                None if kind == TotalKind::Unspecified => {}
                None => {
                    let (label, text) =
                        (label.to_owned(), texts.last().cloned().unwrap_or_default());
                    return Err(Problem::UnreadableTotal { label, text });
                }
            }
        }
        Ok(self.stated_totals.len() > previous_count)
    }

    pub fn add_transfer(&mut self, amount: Amount, currency: Currency) {
        self.transfer_count += 1;
        *self.sums.entry(currency).or_default() += convert_to_sum_units(amount, currency);
    }

    /// A sum with a currency covers the rows in that currency, and one without covers all rows.
    pub fn check_totals(&self) -> Result<(), ImportError> {
        let count = self.transfer_count.to_string();
        for total in &self.stated_totals {
            let sums = (self.sums.iter()).filter(|(it, _)| {
                total.unit.is_empty()
                    || is_currency_unit(&total.unit, **it)
                    || is_currency_name(&total.unit, **it)
            });
            let sum = format_sum(sums.map(|(_, sum)| sum).sum());
            let is_count = total.kind == TotalKind::Count
                || (total.kind == TotalKind::Unspecified
                    && total.unit.is_empty()
                    && total.values.contains(&count));
            let actual = if is_count { &count } else { &sum };
            if !total.values.contains(actual) {
                let (stated, actual) = (total.text.clone(), actual.clone());
                let location = Location::Row(total.row_number);
                return Err(Problem::TitleTotal { stated, actual }.at(location));
            }
        }
        Ok(())
    }
}

impl StatedTotal {
    fn parse(row_number: u64, kind: TotalKind, text: &str) -> Option<Self> {
        let plain_text = text.replace(BRACKETS, " ");
        let plain_text = plain_text.trim();
        let (number, unit) = split_unit(plain_text);
        // `Januar 2027` is no sum, and `12 payments` is a count.
        let has_other_word = strip_currency_unit(plain_text) != number && !is_amount_unit(unit);
        if has_other_word && (kind == TotalKind::Sum || !plain_text.starts_with(number)) {
            return None;
        }
        let kind = if has_other_word {
            TotalKind::Count
        } else {
            kind
        };
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        let values = separators.map(|it| normalize_cell_number(number, Some(it)));
        let values: Vec<_> = values.into_iter().flatten().collect();
        (!values.is_empty()).then(|| Self {
            row_number,
            kind,
            text: text.to_owned(),
            unit: unit.to_owned(),
            values,
        })
    }
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}

fn is_currency_code(text: &str) -> bool {
    text.trim_matches(BRACKETS).parse::<Currency>().is_ok()
}

/// Returns each text that the first of `parts` can form as one value, shortest first.
fn list_value_texts<'a>(parts: impl Iterator<Item = &'a str>, delimiter: u8) -> Vec<String> {
    let (mut texts, mut text) = (Vec::new(), String::new());
    for part in parts.take(MAX_VALUE_PART_COUNT) {
        // An unquoted delimiter has split a number such as `1,250.50`.
        let is_split = delimiter == b',' && text.ends_with(is_digit) && part.starts_with(is_digit);
        if !is_split && text.contains(is_digit) && !is_currency_code(part) {
            break;
        }
        text.push(if is_split { ',' } else { ' ' });
        text.push_str(part);
        texts.push(text.trim().to_owned());
    }
    texts
}

/// Splits `text` into labels, each with its kind, and the values around them.
fn add_tokens<'a>(mut text: &'a str, tokens: &mut Vec<(Option<TotalKind>, &'a str)>) {
    loop {
        let label = find_label(text);
        let value = &text[..label.as_ref().map_or(text.len(), |(_, range)| range.start)];
        let value = value.trim_matches([' ', ',', ';', '|']);
        let value = value.strip_prefix("in ").unwrap_or(value);
        tokens.extend((!value.is_empty()).then_some((None, value)));
        let Some((kind, range)) = label else { return };
        tokens.push((Some(kind), &text[range.clone()]));
        text = &text[range.end..];
    }
}

/// Finds the first label. In `Total amount of each supplier`, its words start a sentence instead.
fn find_label(text: &str) -> Option<(TotalKind, Range<usize>)> {
    let is_boundary = |index: usize| {
        text[..index].ends_with(char::is_alphabetic)
            != text[index..].starts_with(char::is_alphabetic)
    };
    let indexes = text
        .char_indices()
        .map(|(index, _)| index)
        .chain([text.len()]);
    let boundaries: Vec<_> = indexes.filter(|index| is_boundary(*index)).collect();
    let (words, _) = boundaries.as_chunks::<2>();
    words
        .iter()
        .enumerate()
        .find_map(|(position, &[start, _])| {
            let mut ends = words[position..].iter().take(MAX_LABEL_WORD_COUNT).rev();
            let (kind, end) = ends.find_map(|&[_, end]| {
                let key = split_words(&text[start..end]).concat();
                Some((
                    LABELS.iter().find(|(_, list)| is_listed(list, &key))?.0,
                    end,
                ))
            })?;
            let next_word = text[end..].split_whitespace().find(|word| *word != "in");
            let has_value = next_word.is_none_or(|word| {
                word.contains(is_digit)
                    || is_currency_code(word)
                    || !word.contains(char::is_alphabetic)
            });
            (has_value && (kind != TotalKind::Unspecified || position == 0))
                .then_some((kind, start..end))
        })
}
