//! The third layer: a parsed transfer is accepted only if nothing in the file contradicts it.

mod cells;
mod enclosed_rows;
mod readings;
mod repairs;
pub mod rounding;
pub mod row_labels;
mod row_widths;
pub mod separators;
mod split_amount;
pub mod stop_phrases;
pub mod title;
pub mod truncation;

use self::cells::read_other_cells;
use self::enclosed_rows::check_enclosed_rows;
use self::readings::ReadingChecker;
use self::rounding::RoundingDetector;
use self::row_labels::{check_comment, check_date_id, check_total_label, explain_invalid_row};
use self::row_widths::WidthChecker;
use self::separators::SeparatorChecker;
use self::split_amount::{check_amount_position, check_whole_amount};
use self::title::Titles;
use self::truncation::TruncationDetector;
use super::decode::rows::Row;
use super::parse::header::Header;
use super::parse::payment::parse_payment;
use crate::import::agent_check::AgentCheck;
use crate::import::dates::Present;
use crate::import::error::{ImportError, Location, Problem};
use crate::import::instruction::Instruction;
use crate::import::options::ImportOptions;

/// Takes the rows of one payment file in order.
pub struct Validator<'a> {
    header: &'a Header,
    options: &'a ImportOptions,
    now: Present,
    titles: Titles,
    widths: WidthChecker,
    readings: ReadingChecker,
    truncation: TruncationDetector,
    separators: SeparatorChecker,
    rounding: RoundingDetector,
}

impl<'a> Validator<'a> {
    pub fn new(header: &'a Header, options: &'a ImportOptions, now: Present) -> Self {
        Self {
            header,
            options,
            now,
            titles: Titles::default(),
            widths: WidthChecker::default(),
            readings: ReadingChecker::default(),
            truncation: TruncationDetector::new(options.decimal_separator),
            separators: SeparatorChecker::new(options.decimal_separator),
            rounding: RoundingDetector::default(),
        }
    }

    pub fn check_title(&mut self, row: &Row<'_>) -> Result<(), Problem> {
        check_enclosed_rows(row, self.header)?;
        (self.titles).add_title(row, self.header, self.options, self.now)
    }

    pub fn check_header(&self, row: &Row<'_>) -> Result<(), Problem> {
        row.check_quotes()?;
        check_enclosed_rows(row, self.header).map(drop)
    }

    /// Returns the transfer of `row`, and the checks that need the directory of members. An error
    /// may name an earlier row, which only this one shows to be ambiguous.
    pub fn read_transfer(
        &mut self,
        row: &Row<'_>,
    ) -> Result<(Instruction, Vec<AgentCheck>), ImportError> {
        let header = self.header;
        let (instruction, mut checks) = (self.check_row_alone(row))
            .map_err(|problem| explain_invalid_row(row, header, problem))
            .map_err(|problem| problem.at(Location::Row(row.number)))?;
        let currency = instruction.currency;
        self.widths.check_short_row(row, header, currency)?;
        let has_mixed_cell_counts = self.widths.has_mixed_cell_counts();
        let has_control_sum = self.titles.has_control_sum(currency);
        checks.extend((self.readings).check_row(
            row,
            header,
            currency,
            has_mixed_cell_counts,
            has_control_sum,
        )?);
        let amount = row.get_cell(header.amount);
        self.separators.check_amount(amount, currency, row.number)?;
        self.rounding.add_amount(amount, currency, row.number);
        Ok((instruction, checks))
    }

    /// Runs the checks that need all rows.
    pub fn check_file(self) -> Result<(), ImportError> {
        self.rounding.check_amounts()?;
        self.titles.check_totals()
    }

    /// Runs the checks whose error is that of `row`.
    fn check_row_alone(
        &mut self,
        row: &Row<'_>,
    ) -> Result<(Instruction, Vec<AgentCheck>), Problem> {
        let header = self.header;
        row.check_quotes()?;
        let mut checks = check_enclosed_rows(row, header)?;
        self.widths.check_width(row, header)?;
        check_amount_position(row, header)?;
        let mut instruction = parse_payment(row, header, self.options)?;
        check_comment(row)?;
        check_total_label(row, header)?;
        check_date_id(row, header)?;
        checks.extend(read_other_cells(row, header, self.now, &mut instruction)?);
        checks.extend(self.titles.add_transfer(&instruction)?);
        (self.truncation).check_row(row, header, instruction.currency)?;
        check_whole_amount(row, header, instruction.currency)?;
        Ok((instruction, checks))
    }
}
