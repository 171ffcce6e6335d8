//! `dimora transfer`: sends, looks up and resolves single transfers.
//!
//! Whatever can be checked locally is checked before anything is sent. Once a request may have
//! left, every failure prints the id with status `unknown`, so that the caller can ask again.

mod advice;
mod call;
mod dry_run;
mod import;
mod import_report;
mod send;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use dimora_gateway::import::derive_text_id;
use dimora_types::{Decision, ReasonCode, TransferId, TransferKey, TransferResult};

use self::call::Call;
use self::send::{SendOptions, send_transfer};
use crate::exit::{CommandResult, ExitStatus};
use crate::options::{ClientOptions, parse_duration, resolve_bank};
use crate::output::Output;

pub const SEND_EXAMPLE: &str = "Example:
  dimora transfer send --cluster demo/cluster.toml --key demo/banks/bank-1.key \\
    --to bank-2 --amount 12.50 --receipt receipt.json";

#[derive(Subcommand)]
pub enum Command {
    /// Pay another bank, and wait for the receipt
    #[command(after_help = SEND_EXAMPLE)]
    Send(SendOptions),
    Import(import::Command),
    /// Look up a transfer by its id
    #[command(after_help = "Example:
  dimora transfer show 0b1c7a52-6f0e-4d4b-9a55-3d6f1f2f8c11 \\
    --cluster demo/cluster.toml --key demo/banks/bank-1.key")]
    Show(ShowOptions),
    /// Accept a pending two-phase transfer, as its payee
    #[command(after_help = "Example:
  dimora transfer accept 0b1c7a52-6f0e-4d4b-9a55-3d6f1f2f8c11 --from bank-1 \\
    --cluster demo/cluster.toml --key demo/banks/bank-2.key")]
    Accept(ResolveOptions),
    /// Reject a pending two-phase transfer, as its payee
    #[command(after_help = "Example:
  dimora transfer reject 0b1c7a52-6f0e-4d4b-9a55-3d6f1f2f8c11 --from bank-1 \\
    --cluster demo/cluster.toml --key demo/banks/bank-2.key")]
    Reject {
        /// An ISO 20022 reason code for the payer, such as AC04
        #[arg(long, value_name = "CODE")]
        reason: Option<ReasonCode>,
        #[command(flatten)]
        options: ResolveOptions,
    },
}

#[derive(Args)]
pub struct ShowOptions {
    /// A UUID, or the text that was sent as the id
    #[arg(value_parser = parse_existing_id)]
    id: TransferId,
    /// The payer, for a transfer to this bank [default: this bank]
    #[arg(long, value_name = "BANK")]
    from: Option<String>,
    /// Wait up to this long for the payee's decision on a pending transfer
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(Args)]
pub struct ResolveOptions {
    /// A UUID, or the text that was sent as the id
    #[arg(value_parser = parse_existing_id)]
    id: TransferId,
    /// The payer
    #[arg(long, value_name = "BANK")]
    from: String,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(Args)]
struct CommonOptions {
    /// Save the receipt, which `verify receipt` checks offline
    #[arg(long, value_name = "FILE", display_order = 80)]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    client: ClientOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Send(options) => send_transfer(options, output).await,
            Self::Import(command) => command.run(output).await,
            Self::Show(options) => show_transfer(options, output).await,
            Self::Accept(options) => resolve_transfer(options, Decision::Accept, output).await,
            Self::Reject { reason, options } => {
                let decision = reason.map_or(Decision::Reject, Decision::RejectFor);
                resolve_transfer(options, decision, output).await
            }
        }
    }
}

fn parse_existing_id(text: &str) -> Result<TransferId> {
    ensure!(!text.trim().is_empty(), "the id is empty");
    Ok(derive_text_id(text.trim()))
}

async fn show_transfer(options: ShowOptions, output: Output) -> CommandResult {
    let call = Call::prepare(&options.common, options.id).await?;
    let payer = match &options.from {
        Some(alias) => resolve_bank(&call.client, alias).await?.id,
        None => call.bank,
    };
    let key = TransferKey {
        payer,
        id: options.id,
    };
    let wait = call.start_wait(key, options.wait);
    let mut answer = call.wait_for(call.client.get_transfer(key)).await;
    if let Some(record) = answer.as_ref().ok().and_then(|answer| answer.value) {
        let result = TransferResult::new(record.status, record.height);
        answer = (call.wait_for_decision(key, result, wait).await).map_or(answer, Ok);
    }
    call.finish_lookup(key, answer, output)
}

async fn resolve_transfer(
    options: ResolveOptions,
    decision: Decision,
    output: Output,
) -> CommandResult {
    let call = Call::prepare(&options.common, options.id).await?;
    let key = TransferKey {
        payer: resolve_bank(&call.client, &options.from).await?.id,
        id: options.id,
    };
    let answer = call
        .wait_for(call.client.resolve_transfer(key, decision))
        .await;
    // The status says whether the decision holds, so a rejection that was asked for is a success.
    Ok(
        match (decision, call.finish(answer, |result| *result, output)?) {
            (Decision::Accept, status) => status,
            (_, ExitStatus::Rejected) => ExitStatus::Success,
            (_, ExitStatus::Success) => ExitStatus::Rejected,
            (_, status) => status,
        },
    )
}
