//! Lists the other readings of a row: the transfers that it holds after one repair.
//!
//! A repair joins unquoted cells into one text, or restores a line end. Either presumes that the
//! writer omits a row's last cells, so the row's width shows no damage. The work is linear in the
//! length of the row.

use dimora_types::Currency;

use crate::import::csv::decode::cell_forms::{
    can_be_payee, can_be_whole, find_decimal_separator, is_currency, split_digits,
};
use crate::import::csv::decode::rows::Row;
use crate::import::csv::parse::columns::ColumnKind;
use crate::import::csv::parse::header::Header;
use crate::import::number::{NumberError, normalize_cell_number};
use crate::import::units::{split_unit, strip_currency_unit};

/// The most delimiters in one text. The repaired row is shorter by as many cells.
const MAX_TEXT_DELIMITER_COUNT: usize = 8;

/// The cells that decide a settlement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TransferCells<'a> {
    pub id: &'a str,
    pub payee: &'a str,
    pub amount: &'a str,
}

#[derive(Clone, Copy)]
pub enum Repair {
    /// The cells from `first` to `last` are one text.
    JoinCells { first: usize, last: usize },
    /// The row is two rows, and the reading is that of the second.
    SplitRow,
}

pub struct Reading<'a> {
    pub repair: Repair,
    pub transfer: TransferCells<'a>,
    /// True if ordinary rows have this reading too, so that it counts only in a file whose rows
    /// differ in length.
    pub is_weak: bool,
}

/// How well the decimals of a number show that it is an amount.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Decimals {
    None,
    Some,
    All,
}

/// A row that has been parsed as a payment in `currency`.
pub struct ParsedRow<'a> {
    row: &'a Row<'a>,
    header: &'a Header,
    currency: Currency,
    /// No repair before this index is valid, since it would move a currency or a date.
    verified_count: usize,
    pub written: TransferCells<'a>,
}

impl<'a> ParsedRow<'a> {
    pub fn new(row: &'a Row<'a>, header: &'a Header, currency: Currency) -> Self {
        let [id, payee, amount] = header.required_indexes().map(|index| row.get_cell(index));
        Self {
            row,
            header,
            currency,
            verified_count: header.count_verified_cells(row),
            written: TransferCells { id, payee, amount },
        }
    }

    pub fn list_readings(&self) -> impl Iterator<Item = Reading<'a>> {
        let last_required = self.header.last_required_index();
        let max_shift = MAX_TEXT_DELIMITER_COUNT.min(self.row.cell_count() - 1 - last_required);
        let joins = (1..=max_shift).flat_map(move |shift| {
            let ends = self.header.required_indexes().into_iter();
            ends.filter_map(move |end| self.join_cells(end, shift))
        });
        let starts = last_required.max(self.verified_count)..self.row.cell_count();
        let splits = starts.flat_map(move |start| {
            (self.list_first_cells(start)).filter_map(move |cell| self.split_row(start, cell))
        });
        joins.chain(splits)
    }

    /// Reads the last possible text before the column `end` with `shift` delimiters in it.
    fn join_cells(&self, end: usize, shift: usize) -> Option<Reading<'a>> {
        let (row, header) = (self.row, self.header);
        let first = (self.verified_count..end).rfind(|&index| {
            header.columns[index].kind.is_free_text()
                && !(index..=index + shift).any(|it| row.is_quoted(it))
        })?;
        let get_cell = |index| row.get_cell(if index > first { index + shift } else { index });
        let transfer = self.read_transfer(get_cell)?;
        let is_plausible = if header.amount > first {
            self.can_amount_move(shift, transfer.amount)
        } else {
            // Any text is an id, so only prose such as `Rent, May` shows that the id has moved.
            (transfer.payee != self.written.payee && !self.is_compared_party(header.payee + shift))
                || (row.has_leading_space(header.id) && !row.has_leading_space(header.id + shift))
        };
        (is_plausible && transfer != self.written).then_some(Reading {
            repair: Repair::JoinCells {
                first,
                last: first + shift,
            },
            transfer,
            is_weak: false,
        })
    }

    /// Returns true if the cell at `index` is refused anyway if it names a third member.
    fn is_compared_party(&self, index: usize) -> bool {
        match self.header.columns[index].kind {
            ColumnKind::Payer | ColumnKind::PayeeAlias(_) => true,
            ColumnKind::PayeeName | ColumnKind::PayerName | ColumnKind::Harmless => {
                self.row.get_cell(index).contains(char::is_alphabetic)
            }
            _ => false,
        }
    }

    /// Returns false if the decimals single out the written amount, as in `Rent,12.50,4711`.
    /// `other_amount` is `shift` cells after it.
    fn can_amount_move(&self, shift: usize, other_amount: &str) -> bool {
        let (row, header) = (self.row, self.header);
        let written = self.classify_decimals(self.written.amount);
        let other = self.classify_decimals(other_amount);
        // The text `Fee for 1,250.00` ends in a number with all its decimals.
        let ends_grouped_number = header.delimiter == b','
            && split_digits(self.written.amount).0.len() == 3
            && (row.get_cell(header.amount - 1)).ends_with(|it: char| it.is_ascii_digit());
        let leading_digit_count = (row.get_cell(header.amount - 1).bytes().rev())
            .take_while(u8::is_ascii_digit)
            .count();
        // The caller has ignored a column such as a tax, which ordinarily holds an amount.
        let other_column = header.columns.get(header.amount + shift);
        let is_ordinary = other_column.is_some_and(|it| it.kind == ColumnKind::Ignored);
        written == Decimals::None
            || other > written
            || (other == written && !is_ordinary)
            || (ends_grouped_number && (other != Decimals::None || leading_digit_count <= 3))
    }

    /// The cell at `start` has the end of a first row and the start of a second. Returns the texts
    /// that the first cell of the second can be.
    fn list_first_cells(&self, start: usize) -> impl Iterator<Item = &'a str> {
        let cell = self.row.get_cell(start);
        let suffix_length = match self.header.columns[0].kind {
            _ if self.row.is_quoted(start) => 0,
            ColumnKind::Payee => self.written.payee.len(),
            ColumnKind::Currency => self.currency.as_str().len(),
            ColumnKind::Amount => (cell.bytes().rev())
                .take_while(|byte| byte.is_ascii_digit() || b".,".contains(byte))
                .count(),
            _ => 0,
        };
        let suffix = (1..cell.len())
            .contains(&suffix_length)
            .then(|| cell.get(cell.len() - suffix_length..));
        std::iter::once(cell).chain(suffix.flatten())
    }

    /// Reads a second row that starts with `first_cell`, at the index `start`.
    fn split_row(&self, start: usize, first_cell: &'a str) -> Option<Reading<'a>> {
        let (row, header) = (self.row, self.header);
        let payee_index = start + header.payee;
        let has_member_ordinarily = match header.columns.get(payee_index)?.kind {
            _ if row.is_quoted(payee_index) => return None,
            _ if header.payee == 0 && first_cell != row.get_cell(start) => true,
            ColumnKind::Reference | ColumnKind::Harmless => false,
            ColumnKind::PayeeAlias(_) => true,
            kind if kind.is_free_text() => true,
            _ => return None,
        };
        if start == header.amount && !self.can_amount_end_in_id() {
            return None;
        }
        let transfer = self.read_transfer(|index| match index {
            0 => first_cell,
            _ => row.get_cell(start + index),
        })?;
        let has_more_decimals =
            self.classify_decimals(self.written.amount) > self.classify_decimals(transfer.amount);
        Some(Reading {
            repair: Repair::SplitRow,
            transfer,
            is_weak: has_member_ordinarily && has_more_decimals,
        })
    }

    /// Returns false for an amount such as `10.50`. The id at its end would be `0`, or would have a
    /// separator, which the row's own id lacks.
    fn can_amount_end_in_id(&self) -> bool {
        let decimals = self.written.amount.rsplit_once(['.', ',']).map(|it| it.1);
        let has_only_zero_id = decimals
            .and_then(|digits| digits.get(1..))
            .is_some_and(|id| !id.is_empty() && id.bytes().all(|byte| byte == b'0'));
        !has_only_zero_id || self.header.id != 0 || self.written.id.contains(['.', ','])
    }

    /// Returns the transfer of a repaired row, if its cells have the form of one.
    fn read_transfer(&self, get_cell: impl Fn(usize) -> &'a str) -> Option<TransferCells<'a>> {
        let [id, payee, amount] = self.header.required_indexes().map(&get_cell);
        let has_currency = match self.header.currency.map_or("", get_cell) {
            "" => self.header.default_currency.is_some(),
            cell => is_currency(cell),
        };
        let is_transfer = has_currency
            && !id.is_empty()
            && (payee == self.written.payee || can_be_payee(payee, self.written.payee))
            && normalize_cell_number(strip_currency_unit(amount), None)
                != Err(NumberError::Malformed);
        is_transfer.then_some(TransferCells { id, payee, amount })
    }

    fn classify_decimals(&self, amount: &str) -> Decimals {
        let (number, _) = split_unit(amount);
        if find_decimal_separator(number, self.currency).is_some() {
            Decimals::All
        } else if can_be_whole(number, self.currency) {
            Decimals::None
        } else {
            Decimals::Some
        }
    }
}
