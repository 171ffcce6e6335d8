//! Reads transfers from CSV.
//!
//! Invariant: every row below the header is blank, becomes one transfer, or fails the import.

use std::io::BufRead;

use dimora_types::{Amount, Currency};

use super::ImportOptions;
use super::csv_header::Header;
use super::csv_rows::{Row, RowReader};
use super::error::{ImportError, Location, Problem, name_field};
use super::instruction::{Instruction, OriginalIds, derive_text_id, normalize_reference};
use super::number::{DecimalSeparator, NumberError, normalize_cell_number};

/// What a spreadsheet's currency format puts beside an amount, apart from the currency code.
const CURRENCY_SYMBOLS: [(&str, &str); 4] =
    [("EUR", "€"), ("GBP", "£"), ("JPY", "¥"), ("USD", "$")];
/// The number of delimiters in a row that has only the required columns.
const MIN_ROW_DELIMITER_COUNT: usize = 2;

pub fn read_csv(
    input: impl BufRead,
    header: &Header,
    options: &ImportOptions,
    mut accept: impl FnMut(Instruction) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    if header.currency.is_none() && options.currency.is_none() {
        return Err(Problem::MissingCurrencyColumn.at(Location::Row(header.row_number)));
    }
    let mut rows = RowReader::new(input, header.delimiter);
    while let Some(row) = rows.read_row()? {
        let location = Location::Row(row.number);
        if row.number < header.row_number {
            // Sorting a sheet together with its header moves transfers above it.
            if parse_row(&row, header, options).is_ok() {
                return Err(Problem::TransferAboveHeader.at(location));
            }
        } else if row.number > header.row_number && row.iter_cells().any(|cell| !cell.is_empty()) {
            accept(parse_row(&row, header, options).map_err(|problem| problem.at(location))?)?;
        }
    }
    Ok(())
}

fn parse_row(
    row: &Row<'_>,
    header: &Header,
    options: &ImportOptions,
) -> Result<Instruction, Problem> {
    check_row_shape(row, header)?;
    let get_optional = |column: Option<usize>| column.map_or("", |column| row.get_cell(column));
    let get_required = |name, column| {
        let cell = Some(get_optional(column)).filter(|cell| !cell.is_empty());
        name_field(name, cell.ok_or(Problem::Missing))
    };
    let id = get_required("id", Some(header.id))?;
    name_field("id", check_id_precision(id))?;
    let payee = name_field("payee", get_required("payee", Some(header.payee))?.parse())?;
    let currency = match (get_required("currency", header.currency), options.currency) {
        (Err(_), Some(default)) => default,
        (cell, _) => name_field("currency", cell?.to_ascii_uppercase().parse())?,
    };
    let amount = get_required("amount", Some(header.amount))?;
    Ok(Instruction {
        position: row.number,
        id: derive_text_id(id),
        payee,
        amount: name_field("amount", parse_amount(amount, currency, header, options))?,
        currency,
        reference: name_field(
            "reference",
            normalize_reference(get_optional(header.reference)),
        )?,
        original: OriginalIds {
            instruction_id: id.to_owned(),
            ..OriginalIds::default()
        },
    })
}

/// Detects an unquoted delimiter, which shifts cells, and an open quote, which hides rows.
fn check_row_shape(row: &Row<'_>, header: &Header) -> Result<(), Problem> {
    let is_row = |line: &str| {
        line.matches(char::from(header.delimiter)).count() >= MIN_ROW_DELIMITER_COUNT
            && line.contains(|character: char| character.is_ascii_digit())
    };
    for (cell, number) in row.iter_cells().zip(1..) {
        if number > header.column_count && !cell.is_empty() {
            return Err(Problem::ExtraCell {
                number,
                text: cell.to_owned(),
            });
        }
        if cell.split(['\r', '\n']).skip(1).any(is_row) {
            return Err(Problem::OpenQuote { number });
        }
    }
    Ok(())
}

/// A spreadsheet saves a long numeric id as `1.23457E+15`, which would be a new transfer.
fn check_id_precision(id: &str) -> Result<(), Problem> {
    let is_rounded = id.contains("E+")
        && matches!(
            normalize_cell_number(id, None),
            Ok(_) | Err(NumberError::Rounded)
        );
    if is_rounded {
        Err(Problem::RoundedId(id.to_owned()))
    } else {
        Ok(())
    }
}

fn parse_amount(
    cell: &str,
    currency: Currency,
    header: &Header,
    options: &ImportOptions,
) -> Result<Amount, Problem> {
    let symbols = CURRENCY_SYMBOLS
        .iter()
        .filter(|(code, _)| *code == currency.as_str());
    let number = std::iter::once(currency.as_str())
        .chain(symbols.map(|(_, symbol)| *symbol))
        .find_map(|unit| cell.strip_prefix(unit).or_else(|| cell.strip_suffix(unit)))
        .map_or(cell, str::trim);
    // `1.250` in a comma-delimited file is the canonical form of a three-decimal currency.
    let is_canonical =
        currency.decimal_count() == 3 && header.delimiter == b',' && !number.contains(',');
    let separator = options
        .decimal_separator
        .or(is_canonical.then_some(DecimalSeparator::Point));
    let number = normalize_cell_number(number, separator).map_err(|cause| Problem::Number {
        text: cell.to_owned(),
        cause,
    })?;
    Ok(Amount::parse_positive(&number, currency)?)
}
