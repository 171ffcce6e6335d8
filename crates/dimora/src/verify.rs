//! `dimora verify`: offline checks that need nothing but the cluster file.

use std::fmt::Write as _;
use std::path::PathBuf;

use anyhow::Context as _;
use clap::{Args, Subcommand};
use dimora_types::{Outcome, ReceiptFile};
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::files::read_text_file;
use crate::options::ClusterOptions;
use crate::output::{Output, format_bank, format_time};

pub const RECEIPT_EXAMPLE: &str =
    "Example:\n  dimora verify receipt receipt.json --cluster demo/cluster.toml";

#[derive(Subcommand)]
pub enum Command {
    /// Check that f+1 nodes signed a receipt, and print what it proves
    #[command(after_help = RECEIPT_EXAMPLE)]
    Receipt(ReceiptOptions),
    Ledger(crate::verify_ledger::Command),
}

#[derive(Args)]
pub struct ReceiptOptions {
    /// A file from `transfer send --receipt`
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Command {
    pub fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Receipt(options) => verify_receipt(&options, output),
            Self::Ledger(command) => command.run(output),
        }
    }
}

fn verify_receipt(options: &ReceiptOptions, output: Output) -> CommandResult {
    let (cluster, path) = (options.cluster.load()?, options.file.display());
    let text = read_text_file(&options.file, "receipt")?;
    let document: serde_json::Value =
        serde_json::from_str(&text).with_context(|| format!("{path} is not a JSON receipt"))?;
    let is_receipt = ["request", "certificate"]
        .iter()
        .any(|field| document.get(field).is_some());
    anyhow::ensure!(
        is_receipt,
        "{path} is not a receipt: it has no request and no certificate"
    );

    // The text is parsed again because a `Value` hides a repeated field, which could mislead.
    let verification = serde_json::from_str::<ReceiptFile>(&text)
        .map_err(anyhow::Error::from)
        .and_then(|file| Ok((file.verify(&cluster)?, file)));
    let (receipt, file) = match verification {
        Ok(verified) => verified,
        Err(error) => {
            if output.is_json {
                output.print(
                    &json!({ "is_valid": false, "error": error.to_string() }),
                    "",
                )?;
            }
            return Err(ExitStatus::Rejected.into_error(format!("invalid receipt {path}: {error}")));
        }
    };

    let signers: Vec<_> = receipt
        .certificate
        .replies
        .iter()
        .map(|reply| reply.node.0)
        .collect();
    let (height, time) = (receipt.height(), format_time(receipt.time()));
    let mut text = format!("Valid receipt: block {height} at {time}, signed by nodes {signers:?}");
    for transfer in &file.transfers {
        let [payer, payee] = [transfer.payer, transfer.payee].map(|id| format_bank(&cluster, id));
        let (id, amount, currency) = (transfer.id, &transfer.amount, transfer.currency);
        write!(
            text,
            "\n{id}: {amount} {currency} from {payer} to {payee}, {}",
            transfer.status
        )?;
        if let Some(reason) = &transfer.reason {
            write!(text, " ({reason})")?;
        }
    }
    if let Outcome::Failed(failure) = receipt.outcome() {
        write!(
            text,
            "\nThe ledger ignored the request: {}",
            failure.description()
        )?;
    } else if file.transfers.is_empty() {
        write!(
            text,
            "\n{:?}\n{:?}",
            file.request.decode_operation(),
            receipt.outcome()
        )?;
    }
    let report = json!({
        "is_valid": true,
        "height": height,
        "time": time,
        "signers": signers,
        "transfers": file.transfers,
    });
    output.print(&report, text)?;
    Ok(ExitStatus::Success)
}
