//! Prints what an import would pay.

use dimora_gateway::import::{Instruction, PaymentFile};
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::output::{Output, print_diagnostic, print_line, print_text};

pub fn print_instructions(file: PaymentFile, output: Output) -> CommandResult {
    let transfer_count = file.transfer_count();
    if !file.ignored_columns().is_empty() {
        let notice = format!("Ignored columns: {:?}", file.ignored_columns());
        if output.is_json {
            print_diagnostic(notice);
        } else {
            print_line(notice)?;
        }
    }
    if let Some(error) = file.get_new_id_error() {
        print_diagnostic(format_args!(
            "warning: an import refuses this unless it is a repeat: {error}"
        ));
    }
    for (instruction, number) in file.into_instructions()?.zip(1..) {
        let Instruction {
            id,
            payee,
            amount,
            currency,
            reference,
            ..
        } = instruction?;
        let amount = amount.format(currency);
        if output.is_json {
            let item = json!({ "id": id, "payee": payee, "amount": amount, "currency": currency, "reference": reference });
            let opening = if number == 1 { "[" } else { "" };
            let closing = if number == transfer_count { "]\n" } else { "," };
            print_text(format!("{opening}{item}{closing}"))?;
        } else {
            print_line(format!(
                "{id} {payee:<12} {amount:>14} {currency} {reference:?}"
            ))?;
        }
    }
    if !output.is_json {
        print_line(format_args!(
            "Valid transfers: {transfer_count}. Nothing was sent, and banks were not looked up."
        ))?;
    }
    Ok(ExitStatus::Success)
}
