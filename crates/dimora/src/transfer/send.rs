//! `dimora transfer send`: pays one transfer, and says how to repeat it without paying twice.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::{ClientErrorKind, DetailsError, Payment, read_wall_clock};
use dimora_gateway::details::CustomerDetails;
use dimora_gateway::import::{
    choose_creation_time, generate_dated_id, normalize_reference, parse_text_id,
};
use dimora_gateway::outcome_wait::OutcomeWait;
use dimora_gateway::session::BankSession;
use dimora_gateway::time::parse_time;
use dimora_types::{
    Amount, Currency, Money, Reference, Return, ReturnReason, Timestamp, Transfer, TransferId,
    TransferKey, TransferStatus, UnknownReason,
};

use super::call::Call;
use super::{CommonOptions, parse_existing_id};
use crate::exit::CommandResult;
use crate::files::read_text_file;
use crate::options::{parse_duration, resolve_bank};
use crate::output::{Output, format_time, print_diagnostic};
use crate::session::PaymentOptions;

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
    #[arg(long, value_parser = parse_text_id)]
    id: Option<TransferId>,
    /// When the transfer was first sent, so that a repeat after the id window pays nothing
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
    /// Like --two-phase, with the instant-payment scheme's deadline
    #[arg(long, conflicts_with = "two_phase")]
    instant: bool,
    /// A JSON file of customer details, which only the payee and the payer can read
    #[arg(long, value_name = "FILE")]
    details: Option<PathBuf>,
    /// Return all or a part of the transfer with this id, which the payee has paid to this bank
    #[arg(long, value_name = "ID", value_parser = parse_existing_id, conflicts_with_all = ["two_phase", "instant"])]
    return_of: Option<TransferId>,
    /// The ISO 20022 reason code of the return, such as AC04 [default: MS03]
    #[arg(long, value_name = "CODE", requires = "return_of")]
    return_reason: Option<ReturnReason>,
    /// Wait this long for the payee's decision, instead of reporting `pending`
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    payments: PaymentOptions,
    #[command(flatten)]
    common: CommonOptions,
}

pub async fn send_transfer(options: SendOptions, output: Output) -> CommandResult {
    let id = (options.id).unwrap_or_else(|| generate_dated_id(read_wall_clock()));
    let currency = options.currency;
    let amount = Amount::parse_positive(&options.amount, currency)?;
    let details = options.details.as_deref().map(read_details).transpose()?;
    let mut call = Call::prepare(&options.common, id).await?;
    let session =
        (options.payments).create_session(call.client.clone(), &options.common.client.key)?;
    let payee = resolve_bank(&call.client, &options.to).await?.id;
    ensure!(
        payee != call.bank,
        "{} is the payer, and cannot pay itself",
        options.to
    );
    call.describe(call.bank, payee, Money { amount, currency });

    let now = read_wall_clock();
    let created_at = choose_creation_time(id, options.created_at, now);
    let retry = match (options.id, options.created_at) {
        (None, _) => format!("run the same command with --id {id}"),
        (_, None) if created_at == now => {
            format!(
                "run the same command with --created-at {}",
                format_time(now)
            )
        }
        _ => "run the same command again".to_owned(),
    };
    let accepted_at = options.created_at.unwrap_or(now);
    let deadline = (options.instant).then(|| accepted_at.saturating_add(session.instant_timeout));
    let reason = options.return_reason.unwrap_or(ReturnReason::UNSPECIFIED);
    let transfer = Transfer {
        expires_at: (options
            .expires_in
            .map(|duration| now.saturating_add(duration)))
        .or(deadline),
        reference: options.reference.unwrap_or_default(),
        is_two_phase: options.two_phase || options.instant,
        return_of: (options.return_of).map(|original_id| Return {
            original_id,
            reason,
        }),
        ..Transfer::new(id, payee, amount, currency, created_at)
    };
    let key = TransferKey {
        payer: call.bank,
        id,
    };
    let wait = OutcomeWait::for_transfer(&session, &transfer, options.wait);
    let payment = build_payment(&session, transfer, details).await?;
    let send = async {
        if options.id.is_none() {
            print_diagnostic(format_args!("Sending {id}. If no status follows, {retry}"));
        }
        let mut answer = session.keyring.send_payments(vec![payment]).await?;
        if let Some(wait) = wait
            && answer.value[0].status == TransferStatus::Pending
        {
            answer.value[0] = wait.update_result(answer.value[0]).await;
            if options.common.receipt.is_some() {
                // The first receipt proves only the reservation.
                let lookup = call.client.get_transfer(key).await?;
                (answer.request, answer.receipt) = (lookup.request, lookup.receipt);
            }
        }
        Ok(answer)
    };
    let answer = call.wait_for(send).await;
    let precondition = match answer.as_ref().map(|answer| answer.value[0].status) {
        Ok(TransferStatus::Unknown(UnknownReason::CreatedInFuture)) => {
            Some("once its creation time has passed, ")
        }
        Ok(TransferStatus::Unknown(UnknownReason::StaleDetailsKey)) => Some(""),
        Ok(_) => None,
        Err(error) => match error.kind() {
            ClientErrorKind::Retryable => Some(""),
            ClientErrorKind::Refused => Some("remove the cause, and then "),
            ClientErrorKind::NotSent => None,
        },
    };
    let result = call.finish(answer, |results| results[0], output);
    if let Some(precondition) = precondition {
        print_diagnostic(format_args!(
            "The transfer may have settled or may still settle. To find out, {precondition}{retry} \
             (it pays at most once). Never use another id."
        ));
    }
    result
}

fn read_details(path: &Path) -> Result<CustomerDetails> {
    let text = read_text_file(path, "details file")?;
    let parse = || {
        let mut json = serde_json::Deserializer::from_str(&text);
        let details = CustomerDetails::from_json(&mut json)?;
        json.end()?;
        anyhow::Ok(details)
    };
    parse().with_context(|| format!("invalid details file {}", path.display()))
}

async fn build_payment(
    session: &BankSession,
    transfer: Transfer,
    details: Option<CustomerDetails>,
) -> Result<Payment, DetailsError> {
    let Some(details) = details else {
        return Ok(transfer.into());
    };
    session.keyring.prepare_keys(&[transfer.payee]).await?;
    session.keyring.require_key(transfer.payee).await?;
    session
        .keyring
        .seal_payment(transfer, details.to_bytes())
        .await
}
