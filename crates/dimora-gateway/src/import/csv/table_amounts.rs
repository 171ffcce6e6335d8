//! Reads the amounts of a table, with the checks for titles, shifted cells and truncation that a
//! payment file gets.

use dimora_client::read_wall_clock;
use dimora_types::{Amount, Money, MoneyError};

use super::amount::{parse_amount, split_unit};
use super::columns::{ColumnKind, classify_column};
use super::damage::DamageDetector;
use super::header::{Column, Header};
use super::preamble::Preamble;
use super::rows::Row;
use super::separators::SeparatorChecker;
use super::truncation::{TruncationDetector, check_row_end};
use crate::import::ImportOptions;
use crate::import::error::{ImportError, Location, Problem, name_field};

pub struct TableAmounts<'a> {
    options: &'a ImportOptions,
    header: Header,
    preamble: Preamble,
    damage: DamageDetector,
    separators: SeparatorChecker,
    truncation: TruncationDetector,
}

impl<'a> TableAmounts<'a> {
    pub fn new(
        row_number: u64,
        delimiter: u8,
        names: &[String],
        options: &'a ImportOptions,
    ) -> Self {
        let build_column = |name: &String| Column {
            name: name.clone(),
            kind: match classify_column(name) {
                kind @ (ColumnKind::Amount | ColumnKind::Currency | ColumnKind::Reference) => kind,
                // Like an id, any other value may be the start of a longer one.
                _ => ColumnKind::Id,
            },
        };
        let columns: Vec<_> = names.iter().map(build_column).collect();
        let find_column = |kind| columns.iter().position(|column| column.kind == kind);
        let absent_index = columns.len();
        let header = Header {
            row_number,
            delimiter,
            id: absent_index,
            payee: absent_index,
            amount: find_column(ColumnKind::Amount).unwrap_or(absent_index),
            currency: find_column(ColumnKind::Currency),
            reference: find_column(ColumnKind::Reference),
            columns,
        };
        Self {
            options,
            header,
            preamble: Preamble::default(),
            damage: DamageDetector::default(),
            separators: SeparatorChecker::new(options.decimal_separator),
            truncation: TruncationDetector::new(options.decimal_separator),
        }
    }

    pub fn add_title(&mut self, row: &Row<'_>) -> Result<(), Problem> {
        match self.preamble.add_row(row, self.options, read_wall_clock()) {
            // A table has no option that ignores a label.
            Err(Problem::UnknownLabel { label, .. }) => Err(Problem::InstructionInTitle(label)),
            result => result,
        }
    }

    /// Returns `None` if the row has no amount.
    pub fn read_money(&mut self, row: &Row<'_>) -> Result<Option<Money>, ImportError> {
        let locate = |problem: Problem| problem.at(Location::Row(row.number));
        if row.get_cell(self.header.amount).is_empty() {
            return check_row_end(row, &self.header, true)
                .map(|()| None)
                .map_err(locate);
        }
        let money = self.parse_money(row).map_err(locate)?;
        self.damage
            .check_decimals(row, &self.header, money.currency)?;
        let cell = row.get_cell(self.header.amount);
        self.separators
            .check_amount(cell, money.currency, row.number)?;
        self.preamble
            .totals
            .add_transfer(money.amount, money.currency);
        Ok(Some(money))
    }

    /// The currency is in its own column, or beside the amount.
    fn parse_money(&mut self, row: &Row<'_>) -> Result<Money, Problem> {
        self.damage.check_shape(row, &self.header)?;
        let cell = row.get_cell(self.header.amount);
        let codes = self.header.currency.map(|index| row.get_cell(index));
        let mut codes = codes.into_iter().chain([split_unit(cell).1]);
        let code = codes
            .find(|code| !code.is_empty())
            .ok_or(Problem::MissingCurrency)?;
        let currency = name_field("currency", code.to_ascii_uppercase().parse())?;
        self.preamble.check_currency(currency)?;
        self.truncation.check_row(row, &self.header, currency)?;
        // With a comma as the delimiter, `1.250` would pass as an amount with three decimals.
        let amount = match parse_amount(cell, currency, b';', self.options.decimal_separator) {
            Err(Problem::Money(MoneyError::Zero)) => Amount::ZERO,
            result => name_field("amount", result)?,
        };
        Ok(Money { amount, currency })
    }

    pub fn finish(self) -> Result<(), ImportError> {
        (self.preamble.totals).check_totals(self.header.delimiter, self.options.decimal_separator)
    }
}
