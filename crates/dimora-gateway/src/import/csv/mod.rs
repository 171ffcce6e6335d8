//! Reads transfers from CSV, in three layers: [`decode`], [`parse`] and [`validate`]. Each uses only
//! those before it.
//!
//! Invariant: every row below the header is blank, becomes one transfer, or fails the import. Every
//! filled cell is obeyed, is in an ignored column, or fails the import.

mod decode;
mod parse;
mod table;
mod table_header;
mod table_row;
pub(super) mod validate;

use std::cmp::Ordering;
use std::io::BufRead;

use self::decode::rows::RowReader;
pub use self::parse::header::{Header, find_header};
pub use self::table::{Table, read_table};
pub use self::table_header::TableLayout;
pub use self::table_row::TableRow;
use self::validate::Validator;
use super::agent_check::AgentCheck;
use super::error::{ImportError, Location, Problem};
use super::instruction::Instruction;
use super::options::ImportOptions;
use crate::import::dates::Present;

pub fn read_csv(
    input: impl BufRead,
    header: &Header,
    options: &ImportOptions,
    now: Present,
    mut accept: impl FnMut(Instruction, Vec<AgentCheck>) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let mut rows = RowReader::new(input, header.delimiter);
    let mut validator = Validator::new(header, options, now);
    while let Some(row) = rows.read_row()? {
        let locate = |problem: Problem| problem.at(Location::Row(row.number));
        match row.number.cmp(&header.row_number) {
            Ordering::Less => validator.check_title(&row).map_err(locate)?,
            Ordering::Equal => validator.check_header(&row).map_err(locate)?,
            Ordering::Greater if row.is_blank() => {}
            Ordering::Greater => {
                let (instruction, checks) = validator.read_transfer(&row)?;
                accept(instruction, checks)?;
            }
        }
    }
    validator.check_file()
}
