//! Prints what an import would pay.

use dimora_gateway::details::CustomerDetails;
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
    for (instruction, number) in file.into_instructions()?.zip(1..) {
        let Instruction {
            id,
            payee,
            amount,
            currency,
            reference,
            details,
            accepted_at,
            return_of,
            ..
        } = instruction?;
        let amount = amount.format(currency);
        if output.is_json {
            let mut item = json!({ "id": id, "payee": payee, "amount": amount, "currency": currency, "reference": reference });
            if let Some(details) = details {
                item["details"] = json!(CustomerDetails::from_bytes(&details));
            }
            if accepted_at.is_some() {
                item["is_instant"] = json!(true);
            }
            if let Some(original) = return_of {
                item["return_of"] =
                    json!({ "id": original.original_id, "reason": original.reason });
            }
            let opening = if number == 1 { "[" } else { "" };
            let closing = if number == transfer_count { "]" } else { "," };
            print_text(format!("{opening}{item}{closing}\n"))?;
        } else {
            let kind = match (return_of, accepted_at) {
                (Some(original), _) => {
                    format!(" returns {} ({})", original.original_id, original.reason)
                }
                (None, Some(_)) => " instant".to_owned(),
                (None, None) => String::new(),
            };
            print_line(format!(
                "{id} {payee:<12} {amount:>14} {currency} {reference:?}{kind}"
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
