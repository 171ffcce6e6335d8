//! Reads the rows above the header.
//!
//! A label with a value, such as `Currency: USD`, is a field of every row. It is obeyed, harmless
//! or refused by its label, as a column is by its name. All text is also checked as a title.

use dimora_types::{Currency, Label, Timestamp};

use super::columns::{ColumnKind, classify_column, is_listed, split_words};
use super::control_totals::ControlTotals;
use super::rows::Row;
use super::title::{TitleValues, is_instruction};
use crate::import::ImportOptions;
use crate::import::agents::{AgentCheck, Party};
use crate::import::dates::{DateKind, TimeRange};
use crate::import::error::{Problem, name_field};

/// Longer text before a colon is a sentence.
const MAX_LABEL_WORD_COUNT: usize = 4;
/// Each stated party is a check for every row.
const MAX_PARTY_COUNT: usize = 16;

/// The labels are in lowercase and without accents or separators.
const PAYER_LABELS: &str = "payingbank orderingbank sender sendingbank debtor debtorbank \
    sentby originator auftraggeber absender";
const PAYEE_LABELS: &str = "beneficiary beneficiarybank creditor creditorbank receiver \
    receivingbank recipient empfanger";
/// A label that consists of these words describes the file, and not its payments.
const FILE_WORDS: &str = "title report export exported generated printed created prepared \
    downloaded extracted updated source system file filename sheet page version user period run \
    payment payments transfer transfers list batch supplier sent date time name id number no by \
    on at for to of sep titel bericht erstellt exportiert am von stand quelle datei seite zeitraum \
    zahlungen zahlungslauf titre rapport periode fichier titulo informe periodo";

#[derive(Default)]
pub struct Preamble {
    pub totals: ControlTotals,
    payers: Vec<String>,
    payees: Vec<String>,
    /// Must name the payer, the payee or no member.
    parties: Vec<String>,
    currency: Option<Currency>,
    titles: TitleValues,
}

impl Preamble {
    pub fn add_row(
        &mut self,
        row: &Row<'_>,
        options: &ImportOptions,
        now: Timestamp,
    ) -> Result<(), Problem> {
        self.add_fields(row, options, now)?;
        self.titles.add_title(row.iter_cells());
        let mut cells = row.iter_cells();
        let instruction = cells.find(|cell| is_instruction(cell, options.currency, now));
        instruction.map_or(Ok(()), |cell| {
            Err(Problem::InstructionInTitle(cell.to_owned()))
        })
    }

    fn add_fields(
        &mut self,
        row: &Row<'_>,
        options: &ImportOptions,
        now: Timestamp,
    ) -> Result<(), Problem> {
        let mut indexes = (0..row.cell_count()).filter(|&index| !row.get_cell(index).is_empty());
        while let Some(index) = indexes.next() {
            let cell = row.get_cell(index);
            let (label, value) = split_label(cell).unwrap_or((cell, ""));
            if !value.is_empty() {
                // An unquoted delimiter may have split the value, as in `Total amount: 1,250.50`.
                let is_whole = row.get_cell(index + 1).is_empty() || row.is_quoted(index);
                self.add_field(label, value, is_whole, options, now)?;
            } else if is_label(label)
                && let Some(next) = indexes.clone().next()
            {
                // In `Miles & Sons, Ltd`, the comma is punctuation.
                let is_sentence = label == cell && row.has_leading_space(next);
                let is_whole = row.get_cell(next + 1).is_empty();
                match self.add_field(label, row.get_cell(next), is_whole, options, now) {
                    Err(Problem::UnknownLabel { .. }) if is_sentence => continue,
                    result => result?,
                }
                indexes.next();
            } else if is_field_name(label) && !options.is_ignored(label) {
                return name_field(label, Err(Problem::Missing));
            }
        }
        Ok(())
    }

    fn add_field(
        &mut self,
        label: &str,
        value: &str,
        is_whole: bool,
        options: &ImportOptions,
        now: Timestamp,
    ) -> Result<(), Problem> {
        let key = split_words(label).concat();
        if options.is_ignored(label) || self.totals.add_field(&key, value, is_whole) {
            return Ok(());
        }
        // A row of labels has its values in the next row.
        if is_field_name(value) {
            return name_field(value, Err(Problem::Missing));
        }
        let parties = match classify_column(label) {
            ColumnKind::Currency => return name_field(label, self.set_currency(value)),
            ColumnKind::Date(DateKind::Settlement) => {
                let is_file_date = is_listed("date datum data fecha", &key);
                return match TimeRange::parse(value, DateKind::Settlement, now) {
                    Err(Problem::InvalidDate(_)) if is_file_date => Ok(()),
                    result => name_field(label, result).map(drop),
                };
            }
            ColumnKind::Payer | ColumnKind::PayerName => &mut self.payers,
            ColumnKind::Payee | ColumnKind::PayeeName => &mut self.payees,
            _ if is_listed(PAYER_LABELS, &key) => &mut self.payers,
            _ if is_listed(PAYEE_LABELS, &key) || key == "to" => &mut self.payees,
            // Above the header, `BIC` is more often the author's than the payee's.
            ColumnKind::PayeeAlias(_) | ColumnKind::PartyName => &mut self.parties,
            _ if key == "bank" => &mut self.parties,
            ColumnKind::Harmless | ColumnKind::Reference | ColumnKind::Date(_) => return Ok(()),
            _ if has_only_file_words(label) || is_prose(value) => return Ok(()),
            _ => {
                let (label, text) = (label.to_owned(), value.to_owned());
                return Err(Problem::UnknownLabel { label, text });
            }
        };
        // Each part of `Second Bank (DIMOZZ02)` may name a member.
        let parts = value.split(['(', ')']).map(str::trim);
        parties.extend(parts.filter(|part| !part.is_empty()).map(str::to_owned));
        if parties.len() > MAX_PARTY_COUNT {
            return Err(Problem::TooMany {
                items: "parties above the header",
                max_count: MAX_PARTY_COUNT as u64,
            });
        }
        Ok(())
    }

    fn set_currency(&mut self, text: &str) -> Result<(), Problem> {
        let currency = text.to_ascii_uppercase().parse()?;
        self.check_currency(currency)?;
        self.currency = Some(currency);
        Ok(())
    }

    pub fn check_currency(&self, actual: Currency) -> Result<(), Problem> {
        match self.currency {
            Some(stated) if stated != actual => Err(Problem::StatedCurrency { stated, actual }),
            _ => self.titles.check_currency(actual),
        }
    }

    pub fn list_checks(&self, payee: &Label) -> impl Iterator<Item = AgentCheck> {
        let payers = self.payers.iter().map(|text| (Party::Payer, text));
        let payees = (self.payees.iter()).map(|text| (Party::Payee(payee.clone()), text));
        let parties = (self.parties.iter()).map(|text| (Party::Either(payee.clone()), text));
        let checks = (payers.chain(payees).chain(parties)).filter_map(|(party, text)| {
            AgentCheck::for_free_text("a field above the header", party, text)
        });
        checks.chain(self.titles.list_checks(payee))
    }
}

fn is_field_name(text: &str) -> bool {
    use ColumnKind::{Currency, Date, Payee, Payer};
    matches!(
        classify_column(text),
        Currency | Date(DateKind::Settlement) | Payee | Payer
    )
}

fn has_only_file_words(text: &str) -> bool {
    (split_words(text).iter()).all(|word| is_listed(FILE_WORDS, word))
}

/// `ACME Ltd: outgoing payments` is a title, whereas `Unit: hundreds` is a field.
fn is_prose(value: &str) -> bool {
    let words = value.split_whitespace();
    words
        .filter(|word| word.contains(char::is_alphabetic))
        .count()
        > 1
        || has_only_file_words(value)
}

/// Splits `Label: value`. The value is empty if it is in the next cell.
fn split_label(cell: &str) -> Option<(&str, &str)> {
    let (label, value) = cell.split_once([':', '='])?;
    is_label(label).then(|| (label.trim(), value.trim()))
}

/// Text with a digit, such as the start of `Exported 2027-01-08 10:15`, has its own value.
fn is_label(text: &str) -> bool {
    (1..=MAX_LABEL_WORD_COUNT).contains(&split_words(text).len())
        && !text.contains(|it: char| it.is_ascii_digit())
}
