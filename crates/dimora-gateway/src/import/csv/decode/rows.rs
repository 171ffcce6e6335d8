//! Splits CSV text into rows of trimmed cells, in bounded memory.
//!
//! Rows are numbered as a spreadsheet shows them: from 1, blank lines included, and a row with
//! a line break inside a quoted cell counts once.

use std::io::BufRead;

use csv_core::ReadFieldResult;

use crate::import::error::{ImportError, Location, Problem};

const MAX_ROW_BYTES: usize = 64 * 1024;
const MAX_COLUMN_COUNT: usize = 16 * 1024;

#[derive(Clone, Copy, Default)]
struct Cell {
    /// The offset of the cell's end in the text of its row.
    end: usize,
    is_quoted: bool,
    has_leading_space: bool,
    /// The parser accepts a quote that is never closed, and text after a closing quote.
    has_open_quote: bool,
}

pub struct Row<'a> {
    pub number: u64,
    /// False only for the last row of a file.
    pub has_line_end: bool,
    text: &'a str,
    cells: &'a [Cell],
}

impl<'a> Row<'a> {
    pub fn cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Returns the cell in `column`, or the empty string if the row is shorter.
    pub fn get_cell(&self, column: usize) -> &'a str {
        self.get_untrimmed_cell(column).trim()
    }

    pub fn get_untrimmed_cell(&self, column: usize) -> &'a str {
        let Some(cell) = self.cells.get(column) else {
            return "";
        };
        let start = column
            .checked_sub(1)
            .map_or(0, |previous| self.cells[previous].end);
        &self.text[start..cell.end]
    }

    pub fn iter_cells(&self) -> impl Iterator<Item = &'a str> + Clone {
        (0..self.cells.len()).map(|column| self.get_cell(column))
    }

    pub fn is_quoted(&self, column: usize) -> bool {
        self.cells.get(column).is_some_and(|cell| cell.is_quoted)
    }

    /// Returns true if a space follows the delimiter before the cell, as it follows a comma in prose.
    pub fn has_leading_space(&self, column: usize) -> bool {
        (self.cells.get(column)).is_some_and(|cell| cell.has_leading_space)
    }

    /// DOS ends a file with Ctrl-Z.
    pub fn is_blank(&self) -> bool {
        self.iter_cells().all(|cell| matches!(cell, "" | "\u{1a}"))
    }

    /// Refuses a quote without its pair, so that no single lost or added quote goes unnoticed.
    pub fn check_quotes(&self) -> Result<(), Problem> {
        for (index, cell) in self.cells.iter().enumerate() {
            let number = index + 1;
            if cell.has_open_quote {
                return Err(Problem::UnclosedQuote { number });
            }
            if !cell.is_quoted && has_stray_quote(self.get_cell(index)) {
                return Err(Problem::StrayQuote { number });
            }
        }
        Ok(())
    }
}

/// `text` is an unquoted cell. It may have a quotation, as in `Hotel "Star"`.
fn has_stray_quote(text: &str) -> bool {
    text.split_once('"').is_some_and(|(start, rest)| {
        start.ends_with(char::is_alphanumeric) || rest.matches('"').count().is_multiple_of(2)
    })
}

/// Follows the bytes of a cell that starts with a quote.
#[derive(Default)]
struct QuoteTracker {
    is_inside: bool,
    has_text_outside: bool,
}

impl QuoteTracker {
    fn add_bytes(&mut self, bytes: &[u8], delimiter: u8) {
        for &byte in bytes {
            if byte == b'"' {
                self.is_inside = !self.is_inside;
            } else if !self.is_inside && byte != delimiter && !byte.is_ascii_whitespace() {
                self.has_text_outside = true;
            }
        }
    }
}

pub struct RowReader<R> {
    input: R,
    parser: csv_core::Reader,
    buffer: Box<[u8]>,
    delimiter: u8,
    cells: Vec<Cell>,
    row_number: u64,
    last_byte: u8,
}

impl<R: BufRead> RowReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            buffer: vec![0; MAX_ROW_BYTES].into(),
            delimiter,
            cells: Vec::new(),
            row_number: 0,
            last_byte: 0,
        }
    }

    pub fn read_row(&mut self) -> Result<Option<Row<'_>>, ImportError> {
        self.row_number += 1;
        self.cells.clear();
        let mut length = 0;
        let mut quotes = self.start_cell(true)?;
        let mut has_leading_space = false;
        let has_line_end = loop {
            let input = self.input.fill_buf()?;
            let is_end_of_input = input.is_empty();
            let (result, read, written) = self.parser.read_field(input, &mut self.buffer[length..]);
            self.last_byte = input[..read].last().copied().unwrap_or(self.last_byte);
            if let Some(quotes) = &mut quotes {
                quotes.add_bytes(&input[..read], self.delimiter);
            }
            self.input.consume(read);
            length += written;
            match result {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::End => return Ok(None),
                ReadFieldResult::Field { record_end } if self.cells.len() < MAX_COLUMN_COUNT => {
                    self.cells.push(Cell {
                        end: length,
                        is_quoted: quotes.is_some(),
                        has_leading_space,
                        has_open_quote: quotes
                            .is_some_and(|it| it.is_inside || it.has_text_outside),
                    });
                    if record_end {
                        break !is_end_of_input;
                    }
                    quotes = self.start_cell(false)?;
                    has_leading_space = self.last_byte == b' ';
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
        };
        let text = str::from_utf8(&self.buffer[..length])
            .ok()
            .filter(|text| {
                self.cells
                    .iter()
                    .all(|cell| text.is_char_boundary(cell.end))
            })
            .ok_or_else(|| Problem::InvalidUtf8.at(Location::Row(self.row_number)))?;
        Ok(Some(Row {
            number: self.row_number,
            text,
            has_line_end,
            cells: &self.cells,
        }))
    }

    /// Skips the spaces before a cell, so that a quote after them still opens a quoted cell.
    /// At the start of a row it also skips and counts blank lines. Returns a tracker if a quote follows.
    fn start_cell(&mut self, is_row_start: bool) -> std::io::Result<Option<QuoteTracker>> {
        while let Some(&byte) = self.input.fill_buf()?.first() {
            match byte {
                b' ' => {}
                b'\n' if is_row_start && self.last_byte == b'\r' => {}
                b'\r' | b'\n' if is_row_start => self.row_number += 1,
                b'"' => return Ok(Some(QuoteTracker::default())),
                _ => break,
            }
            self.last_byte = byte;
            self.input.consume(1);
        }
        Ok(None)
    }
}
