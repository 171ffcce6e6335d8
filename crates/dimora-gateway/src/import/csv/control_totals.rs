//! Compares the rows with a count or a sum that a title states, which detects missing rows.

use std::collections::BTreeMap;

use dimora_types::{Amount, Currency};

use super::amount::{is_currency_unit, split_unit};
use super::columns::{is_listed, split_words};
use super::rows::Row;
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
        let parts = parts.map(str::trim).filter(|it| !it.is_empty());
        let mut parts = parts.peekable();
        while let Some(part) = parts.next() {
            let Some((kind, label, rest)) = split_label(part) else {
                continue;
            };
            let mut text = rest.to_owned();
            while let Some(next) = parts.next_if(|next| can_extend_value(&text, next)) {
                // An unquoted delimiter has split a number such as `1,250.50`.
                let is_split = text.ends_with(is_digit) && next.starts_with(is_digit);
                text.push(if is_split { delimiter.into() } else { ' ' });
                text.push_str(next);
            }
            match StatedTotal::parse(row.number, kind, text.trim()) {
                Some(total) => self.stated_totals.push(total),
                None if kind == TotalKind::Unspecified => {}
                None => {
                    let (label, text) = (label.to_owned(), text.trim().to_owned());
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
            let sums = (self.sums.iter())
                .filter(|(it, _)| total.unit.is_empty() || is_currency_unit(&total.unit, **it));
            let sum = format_sum(sums.map(|(_, sum)| sum).sum());
            let is_count = total.kind == TotalKind::Count
                || (total.kind == TotalKind::Unspecified && total.values.contains(&count));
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
        let plain_text = text.replace(['(', ')'], " ");
        let (number, unit) = split_unit(plain_text.trim());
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
    text.trim_matches(['(', ')']).parse::<Currency>().is_ok()
}

/// Returns true if `next` is a part of the value that starts with `text`.
fn can_extend_value(text: &str, next: &str) -> bool {
    !text.contains(is_digit)
        || is_currency_code(next)
        || (text.ends_with(is_digit) && next.starts_with(is_digit))
}

/// Splits `Control total 980.00` after its label. In `Total amount of each supplier`, the words of
/// a label start a sentence instead.
fn split_label(text: &str) -> Option<(TotalKind, &str, &str)> {
    let word_ends = text.match_indices(' ').map(|(index, _)| index);
    let word_ends = word_ends.chain([text.len()]).take(MAX_LABEL_WORD_COUNT);
    let labels = word_ends.filter_map(|end| {
        let key = split_words(&text[..end]).concat();
        let (kind, _) = LABELS.iter().find(|(_, list)| is_listed(list, &key))?;
        Some((*kind, &text[..end], text[end..].trim()))
    });
    let (kind, label, rest) = labels.last()?;
    let rest = rest.strip_prefix("in ").unwrap_or(rest);
    let is_label = rest.is_empty() || rest.contains(is_digit) || is_currency_code(rest);
    is_label.then_some((kind, label, rest))
}
