//! `dimora transfer send`: pays one transfer, and says how to repeat it without paying twice.

use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use dimora_client::{ClientErrorKind, read_wall_clock};
use dimora_gateway::import::{WrittenId, generate_dated_id, normalize_reference};
use dimora_gateway::redating::{AmendableTransfer, send_transfer_with_redating};
use dimora_gateway::time::parse_time;
use dimora_types::{
    Amount, Currency, Money, Reference, Timestamp, Transfer, TransferStatus, UnknownReason,
};

use super::CommonOptions;
use super::advice::print_advice;
use super::call::Call;
use crate::exit::CommandResult;
use crate::options::{parse_duration, resolve_bank};
use crate::output::{Output, print_diagnostic};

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
    /// Sending the same id again pays once. A UUID, or text that maps to one [default: a new id]
    #[arg(long)]
    id: Option<WrittenId>,
    /// When the transfer was first sent. Without it, the ledger keeps an undated id for good
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    created_at: Option<Timestamp>,
    /// Text for the payee, up to 140 characters
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, value_parser = normalize_reference)]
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

pub async fn send_transfer(options: SendOptions, output: Output) -> CommandResult {
    let is_generated = options.id.is_none();
    let written_id = (options.id).unwrap_or_else(|| generate_dated_id(read_wall_clock()).into());
    let id = written_id.id;
    let currency = options.currency;
    let amount = Amount::parse_positive(&options.amount, currency)?;
    let mut call = Call::prepare(&options.common, id).await?;
    let payee = resolve_bank(&call.client, &options.to).await?.id;
    ensure!(
        payee != call.bank,
        "{} is the payer, and cannot pay itself",
        options.to
    );
    call.describe(call.bank, payee, Money { amount, currency });

    let now = read_wall_clock();
    let retry = match is_generated {
        true => format!("run the same command with --id {id}"),
        false => "run the same command again".to_owned(),
    };
    let transfer = Transfer {
        expires_at: (options.expires_in).map(|duration| now.saturating_add(duration)),
        reference: options.reference.unwrap_or(Reference::EMPTY),
        is_two_phase: options.two_phase,
        ..Transfer::new(id, payee, amount, currency, now)
    };
    let transfer = written_id.complete_transfer(transfer, options.created_at);
    let send = async {
        if is_generated {
            print_diagnostic(format_args!("Sending {id}. If no status follows, {retry}"));
        }
        let item = AmendableTransfer::new(transfer, &options.to);
        send_transfer_with_redating(&call.client, item).await
    };
    let answer = call.wait_for(send).await;
    let precondition = match answer.as_ref().map(|answer| answer.value.status) {
        Ok(TransferStatus::Unknown(UnknownReason::CreatedInFuture)) => {
            Some("once its creation time has passed, ")
        }
        Ok(TransferStatus::Unknown(UnknownReason::RecordLimit)) => {
            Some("once the bank is not suspended, ")
        }
        Ok(_) => None,
        Err(error) => match error.kind() {
            ClientErrorKind::Retryable => Some(""),
            ClientErrorKind::Refused => Some("remove the cause, and then "),
            ClientErrorKind::NotSent => None,
        },
    };
    let reason = answer.as_ref().ok().and_then(|it| it.value.status.reason());
    let result = call.finish(answer, |result| *result, output);
    reason.into_iter().for_each(print_advice);
    if let Some(precondition) = precondition {
        print_diagnostic(format_args!(
            "The transfer may have settled or may still settle. To find out, {precondition}{retry} \
             (it pays at most once). Never use another id."
        ));
    }
    result
}
