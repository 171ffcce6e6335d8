//! Compares the rows with a count or a sum that a title states, which detects missing rows.

use std::collections::BTreeMap;
use std::ops::Range;

use dimora_types::{Amount, Currency, Timestamp};

use super::damage::is_year;
use super::rows::Row;
use crate::import::ImportOptions;
use crate::import::date_text::convert_to_date;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::number::{
    DecimalSeparator, convert_to_sum_units, format_sum, normalize_cell_number,
};
use crate::import::units::{
    is_amount_unit, is_currency_name, is_currency_unit, split_unit, strip_currency_unit,
};
use crate::import::words::{is_listed, split_words};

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
/// These limit the work for a title that is full of numbers.
const MAX_UNLABELLED_TOTAL_COUNT: usize = 256;
const MAX_JOINED_BYTES: usize = 256;
/// A smaller number after a phrase such as `Total rows` is a total, and no year.
const MIN_TITLE_YEAR: i16 = 2020;
const BRACKETS: [char; 4] = ['(', ')', '[', ']'];

#[derive(Clone, Copy, PartialEq, Eq)]
enum TotalKind {
    Count,
    Sum,
    /// A common word. It labels a count or a sum only if a number follows it.
    Unspecified,
    /// A further number after such a word. It may be any total of the rows.
    Any,
    /// An amount after a phrase with such a word, or after another label's value. It may also be a
    /// subtotal, so only one above the sum shows that rows are missing.
    PossibleSum,
    /// Likewise a whole number after a phrase with such a word, as in `Total pages: 1`.
    PossibleCount,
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
    /// Returns true if `row` labels a count or a sum. A label without a readable value is refused.
    pub fn add_title(
        &mut self,
        row: &Row<'_>,
        delimiter: u8,
        options: &ImportOptions,
        now: Timestamp,
    ) -> Result<bool, Problem> {
        let previous_count = self.stated_totals.len();
        let parts = row.iter_cells().flat_map(split_cell);
        let mut tokens = Vec::new();
        parts.for_each(|part| add_tokens(part, &mut tokens));
        let mut is_labelled = vec![false; tokens.len()];
        for (index, &(kind, label)) in tokens.iter().enumerate() {
            let Some(kind) = kind else { continue };
            let mut value_index = index + 1;
            // The amount follows the period in `Total 2026,30.00`, and the count in
            // `Total amount (2 payments),30.00`.
            if let [(None, qualifier), (None, amount), ..] = tokens[value_index..]
                && kind != TotalKind::Count
                && has_cents(strip_currency_unit(amount))
            {
                let count = StatedTotal::parse(row.number, TotalKind::Unspecified, qualifier)
                    .filter(|it| it.kind == TotalKind::Count && kind == TotalKind::Sum);
                let is_period = is_year(qualifier) && {
                    let phrase = format!("{label} {qualifier}");
                    row.iter_cells().any(|cell| cell.contains(&phrase))
                };
                if is_period || count.is_some() {
                    self.stated_totals.extend(count);
                    is_labelled[value_index] = true;
                    value_index += 1;
                }
            }
            let values = tokens[value_index..].iter().take_while(|it| it.0.is_none());
            let texts = list_value_texts(values.map(|it| it.1), delimiter);
            let parse = |(offset, text): (usize, &String)| {
                // A remark may follow, as in `60.00 (2 payments)`.
                let start = text.split(" (").next().unwrap_or_default();
                let mut totals = [text, start].into_iter();
                Some((
                    offset,
                    totals.find_map(|it| StatedTotal::parse(row.number, kind, it))?,
                ))
            };
            match texts.iter().enumerate().rev().find_map(parse) {
                Some((offset, total)) => {
                    is_labelled[value_index..][..=offset].fill(true);
                    self.stated_totals.push(total);
                }
                None if kind == TotalKind::Unspecified => {}
                None => {
                    let (label, text) =
                        (label.to_owned(), texts.last().cloned().unwrap_or_default());
                    return Err(Problem::UnreadableTotal { label, text });
                }
            }
        }
        let has_total = self.stated_totals.len() > previous_count;
        if !tokens.iter().any(|token| options.is_ignored(token.1)) {
            self.add_unlabelled_totals(row, &tokens, &is_labelled, delimiter, now);
        }
        Ok(has_total)
    }

    /// Adds the numbers that follow a label, or a phrase such as `Grand total`, and are not its value.
    fn add_unlabelled_totals(
        &mut self,
        row: &Row<'_>,
        tokens: &[(Option<TotalKind>, &str)],
        is_labelled: &[bool],
        delimiter: u8,
        now: Timestamp,
    ) {
        let years = MIN_TITLE_YEAR..=convert_to_date(now).year() + 1;
        let is_recent_year = |text: &str| text.parse().is_ok_and(|year| years.contains(&year));
        // The kinds of an amount and of a whole number, which the last text has determined.
        let (mut amount_kind, mut whole_kind) = (None, None);
        for (index, &(kind, text)) in tokens.iter().enumerate() {
            let number = strip_currency_unit(text);
            let is_number = !list_values(number).is_empty();
            let is_text = !is_number && !is_currency_code(text) && !text.starts_with(is_digit);
            if is_text && !is_labelled[index] {
                (amount_kind, whole_kind) = match kind {
                    Some(TotalKind::Unspecified) => (Some(TotalKind::Any), Some(TotalKind::Any)),
                    Some(_) => (Some(TotalKind::PossibleSum), None),
                    None if has_unspecified_label(text) => {
                        // A whole number after `TotalEnergies` or `Total Q1` is rarely a count.
                        let is_word = |word: &str| {
                            split_words(word).len() == 1 && has_unspecified_label(word)
                        };
                        let may_count =
                            !text.contains(is_digit) && text.split_whitespace().any(is_word);
                        (
                            Some(TotalKind::PossibleSum),
                            may_count.then_some(TotalKind::PossibleCount),
                        )
                    }
                    // In `Total Q1`, the text continues the label.
                    None if index > 0 && tokens[index - 1].0.is_some() => {
                        (Some(TotalKind::PossibleSum), None)
                    }
                    None => (None, None),
                };
            }
            // In `Total rows: 2026`, the number is the value of the phrase.
            let follows_colon = || {
                let label = format!("{}:", tokens[index.saturating_sub(1)].1);
                row.iter_cells().any(|cell| cell.contains(&label))
            };
            let (kind, numbers) = match (amount_kind, whole_kind) {
                _ if is_labelled[index] => continue,
                _ if is_text && has_unspecified_label(text) => {
                    let mut amounts = list_amounts(text);
                    // A whole number beside another amount is an identifier, as in
                    // `Total batch 4711 EUR 30.00` and `Total batch 4711 (EUR): 30`.
                    let has_later_amount = !text.ends_with(is_digit)
                        && (tokens.get(index + 1))
                            .is_some_and(|it| !list_values(strip_currency_unit(it.1)).is_empty());
                    if amounts.is_empty()
                        && !has_later_amount
                        && let [amount] = list_amounts_with_currency(text)[..]
                        && !is_recent_year(amount)
                    {
                        amounts.push(amount);
                    }
                    (TotalKind::PossibleSum, amounts)
                }
                (Some(kind), _) if !is_number => (kind, list_amounts(text)),
                (Some(kind), _) if has_cents(number) || number != text => (kind, vec![number]),
                (_, Some(kind)) if is_number && (!is_recent_year(number) || follows_colon()) => {
                    (kind, vec![number])
                }
                _ => continue,
            };
            let free_count = MAX_UNLABELLED_TOTAL_COUNT.saturating_sub(self.stated_totals.len());
            for number in numbers.into_iter().take(free_count) {
                // An unquoted delimiter may have split a number such as `1,250.50`.
                let mut values = list_values(number);
                if delimiter == b',' {
                    values.extend(list_joined_values(tokens, index));
                }
                self.stated_totals.push(StatedTotal {
                    row_number: row.number,
                    kind,
                    text: number.to_owned(),
                    unit: String::new(),
                    values,
                });
            }
        }
    }

    /// Requires `text` to be the sum of the rows. Returns false if it is no amount.
    pub fn add_sum(&mut self, row_number: u64, text: &str) -> bool {
        let total = StatedTotal::parse(row_number, TotalKind::Sum, text.trim());
        total.map(|total| self.stated_totals.push(total)).is_some()
    }

    pub fn add_transfer(&mut self, amount: Amount, currency: Currency) {
        self.transfer_count += 1;
        *self.sums.entry(currency).or_default() += convert_to_sum_units(amount, currency);
    }

    fn is_consistent_with_other_total(&self, total: &StatedTotal) -> bool {
        let sums: Vec<_> = self.sums.values().map(|sum| format_sum(*sum)).collect();
        let count = self.transfer_count.to_string();
        let is_at_most = |limit: &String| {
            let parse = |text: &String| text.parse::<f64>().ok();
            total
                .values
                .iter()
                .all(|value| parse(value) <= parse(limit))
        };
        let is_total = sums
            .iter()
            .chain([&count])
            .any(|it| total.values.contains(it));
        match total.kind {
            TotalKind::Any => is_total,
            TotalKind::PossibleSum => is_total || sums.iter().all(is_at_most),
            TotalKind::PossibleCount => is_total || is_at_most(&count),
            TotalKind::Count | TotalKind::Sum | TotalKind::Unspecified => false,
        }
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
            if !total.values.contains(actual) && !self.is_consistent_with_other_total(total) {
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
        // A full stop may follow the currency or the decimals.
        let is_complete = |text: &&str| {
            text.rsplit(' ').next().is_some_and(is_currency_code)
                || (kind == TotalKind::Sum && has_cents(text))
        };
        let plain_text = (plain_text.strip_suffix('.').filter(is_complete)).unwrap_or(plain_text);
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
        let values = list_values(number);
        (!values.is_empty()).then(|| Self {
            row_number,
            kind,
            text: text.to_owned(),
            unit: unit.to_owned(),
            values,
        })
    }
}

/// Returns `number` in normalized form, with each decimal separator that it can have.
fn list_values(number: &str) -> Vec<String> {
    let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
    let values = separators.map(|it| normalize_cell_number(number, Some(it)));
    values.into_iter().flatten().collect()
}

/// Returns the values of each run of `tokens` around `index`, joined with commas.
fn list_joined_values(tokens: &[(Option<TotalKind>, &str)], index: usize) -> Vec<String> {
    let starts = index.saturating_sub(MAX_VALUE_PART_COUNT)..=index;
    let ends = index..tokens.len().min(index + MAX_VALUE_PART_COUNT);
    let runs = starts.flat_map(|start| ends.clone().map(move |end| &tokens[start..=end]));
    let runs =
        runs.filter(|run| run.iter().map(|it| it.1.len()).sum::<usize>() <= MAX_JOINED_BYTES);
    runs.flat_map(|run| {
        let parts: Vec<_> = run.iter().map(|token| token.1).collect();
        list_values(strip_currency_unit(&parts.join(",")))
    })
    .collect()
}

/// Returns true if `number` ends in two decimals, and is not padded like the month in `01.27`.
fn has_cents(number: &str) -> bool {
    (number.rsplit_once(['.', ','])).is_some_and(|(whole, decimals)| {
        decimals.len() == 2 && (whole == "0" || !whole.starts_with('0'))
    })
}

pub fn has_unspecified_label(text: &str) -> bool {
    let mut lists = LABELS.iter().filter(|it| it.0 == TotalKind::Unspecified);
    lists.any(|(_, list)| split_words(text).iter().any(|word| is_listed(list, word)))
}

/// Returns each number in running text that has two decimals.
fn list_amounts(text: &str) -> Vec<&str> {
    let is_number_part = |it: char| is_digit(it) || it.is_whitespace() || ".,'’".contains(it);
    let runs = text.split(|it| !is_number_part(it));
    runs.map(|run| run.trim_matches(|it| !is_digit(it)))
        .filter(|number| has_cents(number) && !list_values(number).is_empty())
        .collect()
}

/// Returns each number in running text that has a currency beside it, as in `60 EUR` or `€60`.
fn list_amounts_with_currency(text: &str) -> Vec<&str> {
    let words = text.split_whitespace().map(|it| it.trim_matches(BRACKETS));
    let words: Vec<_> = words.map(|word| word.trim_end_matches('.')).collect();
    let is_unit =
        |word: &&str| !word.contains(is_digit) && strip_currency_unit(&format!("0 {word}")) == "0";
    let get_amount = |index: usize| {
        let number = strip_currency_unit(words[index]);
        let neighbours = &words[index.saturating_sub(1)..words.len().min(index + 2)];
        let has_unit = number != words[index] || neighbours.iter().any(is_unit);
        (has_unit && !list_values(number).is_empty()).then_some(number)
    };
    (0..words.len()).filter_map(get_amount).collect()
}

/// Splits `cell` at each `=` and `:`, except inside a time such as `10:30:15.25`.
fn split_cell(cell: &str) -> Vec<&str> {
    let (mut parts, mut start) = (Vec::new(), 0);
    for (index, _) in cell.match_indices([':', '=']) {
        if !(cell[..index].ends_with(is_digit) && cell[index + 1..].starts_with(is_digit)) {
            parts.push(&cell[start..index]);
            start = index + 1;
        }
    }
    parts.push(&cell[start..]);
    parts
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
        // A dash between spaces is a separator, and no minus sign.
        if kind != TotalKind::Unspecified {
            text = (text.strip_prefix(" - ").or(text.strip_prefix(" – "))).unwrap_or(text);
        }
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
