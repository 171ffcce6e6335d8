//! Splits CSV text into rows of trimmed cells, in bounded memory.
//!
//! Rows are numbered as a spreadsheet shows them: from 1, blank lines included, and a row with
//! a line break inside a quoted cell counts once.

use std::io::BufRead;

use csv_core::ReadFieldResult;

use super::error::{ImportError, Location, Problem};

const MAX_ROW_BYTES: usize = 64 * 1024;
const MAX_COLUMN_COUNT: usize = 16 * 1024;

pub struct Row<'a> {
    pub number: u64,
    text: &'a str,
    cell_ends: &'a [usize],
}

impl<'a> Row<'a> {
    /// Returns the cell in `column`, or the empty string if the row is shorter.
    pub fn get_cell(&self, column: usize) -> &'a str {
        let start = column
            .checked_sub(1)
            .map_or(Some(&0), |previous| self.cell_ends.get(previous));
        let range = start.zip(self.cell_ends.get(column));
        range
            .and_then(|(&start, &end)| self.text.get(start..end))
            .unwrap_or_default()
            .trim()
    }

    pub fn iter_cells(&self) -> impl Iterator<Item = &'a str> {
        (0..self.cell_ends.len()).map(|column| self.get_cell(column))
    }
}

pub struct RowReader<R> {
    input: R,
    parser: csv_core::Reader,
    buffer: Box<[u8]>,
    cell_ends: Vec<usize>,
    row_number: u64,
    last_byte: u8,
}

impl<R: BufRead> RowReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            buffer: vec![0; MAX_ROW_BYTES].into(),
            cell_ends: Vec::new(),
            row_number: 0,
            last_byte: 0,
        }
    }

    pub fn read_row(&mut self) -> Result<Option<Row<'_>>, ImportError> {
        self.row_number += 1;
        self.cell_ends.clear();
        let mut length = 0;
        self.skip_padding(true)?;
        loop {
            let input = self.input.fill_buf()?;
            let (result, read, written) = self.parser.read_field(input, &mut self.buffer[length..]);
            self.last_byte = input[..read].last().copied().unwrap_or(self.last_byte);
            self.input.consume(read);
            length += written;
            match result {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::End => return Ok(None),
                ReadFieldResult::Field { record_end }
                    if self.cell_ends.len() < MAX_COLUMN_COUNT =>
                {
                    self.cell_ends.push(length);
                    if record_end {
                        break;
                    }
                    self.skip_padding(false)?;
                }
                ReadFieldResult::Field { .. } | ReadFieldResult::OutputFull => {
                    let (max_bytes, max_columns) = (MAX_ROW_BYTES, MAX_COLUMN_COUNT);
                    let problem = Problem::RowTooLong {
                        max_bytes,
                        max_columns,
                    };
                    return Err(problem.at(Location::Row(self.row_number)));
                }
            }
        }
        let text = str::from_utf8(&self.buffer[..length])
            .ok()
            .filter(|text| self.cell_ends.iter().all(|&end| text.is_char_boundary(end)))
            .ok_or_else(|| Problem::InvalidUtf8.at(Location::Row(self.row_number)))?;
        Ok(Some(Row {
            number: self.row_number,
            text,
            cell_ends: &self.cell_ends,
        }))
    }

    /// Skips the spaces before a cell, so that a quote after them still opens a quoted cell.
    /// At the start of a row it also skips and counts blank lines.
    fn skip_padding(&mut self, is_row_start: bool) -> std::io::Result<()> {
        while let Some(&byte) = self.input.fill_buf()?.first() {
            match byte {
                b' ' => {}
                b'\n' if is_row_start && self.last_byte == b'\r' => {}
                b'\r' | b'\n' if is_row_start => self.row_number += 1,
                _ => break,
            }
            self.last_byte = byte;
            self.input.consume(1);
        }
        Ok(())
    }
}
