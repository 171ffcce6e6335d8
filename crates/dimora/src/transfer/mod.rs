//! `dimora transfer`: sends, looks up and resolves single transfers.
//!
//! Whatever can be checked locally is checked before anything is sent. Once a request may have
//! left, every failure prints the id with status `unknown`, so that the caller can ask again.

mod call;
mod dry_run;
mod import;
mod import_report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, Subcommand};
use dimora_client::{Verified, read_wall_clock};
use dimora_types::{
    Amount, Currency, Decision, Money, Reference, Transfer, TransferId, TransferKey,
    TransferResult, TransferStatus, UnknownReason,
};

use self::call::Call;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::{ClientOptions, parse_duration, resolve_bank};
use crate::output::{Output, print_diagnostic};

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
    Reject(ResolveOptions),
}

#[derive(Args)]
pub struct SendOptions {
    /// The payee's name, BIC or member id
    #[arg(long, value_name = "BANK")]
    to: String,
    /// In major units, such as 12.50
    #[arg(long, allow_hyphen_values = true)]
    amount: String,
    /// An ISO 4217 code
    #[arg(long, default_value = "EUR")]
    currency: Currency,
    /// Sending the same id again pays once [default: a new random id]
    #[arg(long, value_name = "UUID")]
    id: Option<TransferId>,
    /// Text for the payee, up to 140 bytes
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<Reference>,
    /// Only reserve the amount, until the payee accepts or rejects it or it expires
    #[arg(long, requires = "expires_in")]
    two_phase: bool,
    /// Do not settle after this time from now
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    expires_in: Option<Duration>,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(Args)]
pub struct ShowOptions {
    id: TransferId,
    /// The payer, for a transfer to this bank [default: this bank]
    #[arg(long, value_name = "BANK")]
    from: Option<String>,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(Args)]
pub struct ResolveOptions {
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
            Self::Reject(options) => resolve_transfer(options, Decision::Reject, output).await,
        }
    }
}

async fn send_transfer(options: SendOptions, output: Output) -> CommandResult {
    let (id, currency) = (
        options.id.unwrap_or_else(TransferId::generate),
        options.currency,
    );
    let amount = Amount::parse_positive(&options.amount, currency)?;
    let mut call = Call::prepare(&options.common, id)?;
    let payee = resolve_bank(&call.client, &options.to).await?.id;
    ensure!(
        payee != call.bank,
        "{} is the payer, and cannot pay itself",
        options.to
    );
    call.describe(call.bank, payee, Money { amount, currency });

    let now = read_wall_clock();
    let transfer = Transfer {
        expires_at: options
            .expires_in
            .map(|duration| now.saturating_add(duration)),
        reference: options.reference.unwrap_or_default(),
        is_two_phase: options.two_phase,
        ..Transfer::new(id, payee, amount, currency, now)
    };
    let answer = call.wait_for(call.client.send_transfer(transfer)).await;
    let status = call.finish(answer, |result| *result, output)?;
    if status == ExitStatus::Unknown {
        print_diagnostic(format_args!(
            "The transfer may have settled or may still settle. To find out, run the same command \
             with --id {id}: it pays at most once."
        ));
    }
    Ok(status)
}

async fn show_transfer(options: ShowOptions, output: Output) -> CommandResult {
    let mut call = Call::prepare(&options.common, options.id)?;
    let payer = match &options.from {
        Some(alias) => resolve_bank(&call.client, alias).await?.id,
        None => call.bank,
    };
    let key = TransferKey {
        payer,
        id: options.id,
    };
    let answer = call.wait_for(call.client.get_transfer(key)).await;
    let mut result = TransferResult {
        status: TransferStatus::Unknown(UnknownReason::NotFound),
        height: answer.as_ref().map_or(0, Verified::height),
        is_duplicate: false,
    };
    if let Ok(Verified {
        value: Some(record),
        ..
    }) = &answer
    {
        let (amount, currency) = (record.details.amount, record.details.currency);
        call.describe(payer, record.details.payee, Money { amount, currency });
        (result.status, result.height) = (record.status, record.height);
    }
    call.finish(answer, |_| result, output)
}

async fn resolve_transfer(
    options: ResolveOptions,
    decision: Decision,
    output: Output,
) -> CommandResult {
    let call = Call::prepare(&options.common, options.id)?;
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
            (Decision::Reject, ExitStatus::Rejected) => ExitStatus::Success,
            (Decision::Reject, ExitStatus::Success) => ExitStatus::Rejected,
            (_, status) => status,
        },
    )
}
