//! Reads the transfer of one row, as it is written.

use super::amount::parse_amount;
use super::header::Header;
use crate::import::csv::decode::rows::Row;
use crate::import::dates::IdForm;
use crate::import::error::{Problem, name_field};
use crate::import::instruction::{
    Instruction, OriginalIds, check_formula_wrapper, normalize_reference,
};
use crate::import::options::ImportOptions;
use crate::import::text_id::parse_text_id;

pub fn parse_payment(
    row: &Row<'_>,
    header: &Header,
    options: &ImportOptions,
) -> Result<Instruction, Problem> {
    let get_optional = |column: Option<usize>| column.map_or("", |column| row.get_cell(column));
    let get_required = |name, column| {
        let cell = Some(get_optional(column)).filter(|cell| !cell.is_empty());
        name_field(name, cell.ok_or(Problem::Missing))
    };
    let id_text = get_required("id", Some(header.id))?;
    let id = name_field("id", parse_text_id(id_text))?;
    let payee = name_field("payee", get_required("payee", Some(header.payee))?.parse())?;
    let currency = match (
        get_required("currency", header.currency),
        header.default_currency,
    ) {
        (Err(_), Some(default)) => default,
        (cell, _) => name_field("currency", cell?.parse())?,
    };
    if let Some(other) = header.amount_currency.filter(|it| *it != currency) {
        let unit = other.to_string();
        return name_field("amount", Err(Problem::OtherCurrency { unit, currency }));
    }
    let amount = get_required("amount", Some(header.amount))?;
    let amount = parse_amount(
        amount,
        currency,
        header.delimiter,
        options.decimal_separator,
    );
    let reference = get_optional(header.reference);
    name_field("reference", check_formula_wrapper(reference))?;
    Ok(Instruction {
        position: row.number,
        id,
        id_form: IdForm::from_text(id_text),
        payee,
        amount: name_field("amount", amount)?,
        currency,
        reference: name_field("reference", normalize_reference(reference))?,
        dates: None,
        customer_digest: None,
        details: None,
        original: OriginalIds {
            instruction_id: id_text.to_owned(),
            ..OriginalIds::default()
        },
    })
}
