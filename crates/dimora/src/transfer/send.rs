//! `dimora transfer send`: pays one transfer, and says how to repeat it without paying twice.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::{ClientErrorKind, read_wall_clock};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::details::CustomerDetails;
use dimora_gateway::import::{WrittenId, generate_dated_id, normalize_reference};
use dimora_gateway::redating::send_transfer_with_redating;
use dimora_gateway::time::parse_time;
use dimora_gateway::two_phase::{make_instant, read_payee_reason};
use dimora_types::{
    Amount, Currency, Money, ReasonCode, Reference, Return, Timestamp, Transfer, TransferId,
    TransferKey, TransferStatus, UnknownReason,
};

use super::advice::print_advice;
use super::call::Call;
use super::{CommonOptions, parse_existing_id};
use crate::exit::CommandResult;
use crate::files::read_text_file;
use crate::options::{InstantOptions, parse_duration, resolve_bank};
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
    /// Reserve the amount until the payee decides, or until --instant-timeout after --created-at or now
    #[arg(long)]
    instant: bool,
    #[command(flatten)]
    instant_options: InstantOptions,
    /// Wait up to this long for the payee's decision
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    /// A JSON file of customer details, which only the payee can read
    #[arg(long, value_name = "FILE")]
    details: Option<PathBuf>,
    /// Return all or a part of the payee's transfer with this id
    #[arg(long, value_name = "ID", value_parser = parse_existing_id)]
    #[arg(conflicts_with_all = ["two_phase", "instant"])]
    return_of: Option<TransferId>,
    /// The ISO 20022 reason of the return [default: MS03]
    #[arg(long, value_name = "CODE", requires = "return_of")]
    return_reason: Option<ReasonCode>,
    #[command(flatten)]
    common: CommonOptions,
}

pub async fn send_transfer(options: SendOptions, output: Output) -> CommandResult {
    let is_generated = options.id.is_none();
    let written_id = (options.id).unwrap_or_else(|| generate_dated_id(read_wall_clock()).into());
    let id = written_id.id;
    let currency = options.currency;
    let amount = Amount::parse_positive(&options.amount, currency)?;
    let details = options.details.as_deref().map(read_details).transpose()?;
    let mut call = Call::prepare(&options.common, id).await?;
    let payee = resolve_bank(&call.client, &options.to).await?.id;
    ensure!(
        payee != call.bank,
        "{} is the payer, and cannot pay itself",
        options.to
    );
    written_id.check_new(&call.client).await?.context("--id")?;
    call.describe(call.bank, payee, Money { amount, currency });

    let now = read_wall_clock();
    let retry = match is_generated {
        true => format!("run the same command with --id {id}"),
        false => "run the same command again".to_owned(),
    };
    let mut transfer = Transfer {
        return_of: options.return_of.map(|original_id| Return {
            original_id,
            reason: options.return_reason.unwrap_or(ReasonCode::UNSPECIFIED),
        }),
        expires_at: (options.expires_in).map(|duration| now.saturating_add(duration)),
        reference: options.reference.unwrap_or(Reference::EMPTY),
        is_two_phase: options.two_phase,
        ..Transfer::new(id, payee, amount, currency, now)
    };
    if options.instant {
        let accepted_at = options.created_at.unwrap_or(now);
        make_instant(
            &mut transfer,
            accepted_at.saturating_add(options.instant_options.instant_timeout),
        );
    }
    let key = TransferKey {
        payer: call.bank,
        id,
    };
    let wait = call.start_wait(key, options.wait.filter(|_| transfer.is_two_phase));
    let keyring = options.common.client.create_keyring(call.client.clone())?;
    let send = async {
        if is_generated {
            print_diagnostic(format_args!("Sending {id}. If no status follows, {retry}"));
        }
        let banks = BankResolver::new(keyring.clone());
        let head_office = banks.find_head_office(payee).await?;
        let mut item =
            written_id.complete_transfer(transfer, options.created_at, &options.to, head_office);
        item.details = details.map(|json| json.as_bytes().into());
        send_transfer_with_redating(&keyring, item).await
    };
    let answer = call.wait_for(send).await;
    if let Ok(answer) = &answer {
        let result = answer.value[0];
        if let Some(decided) = call.wait_for_decision(key, result, wait).await {
            return call.finish_lookup(key, Ok(decided), output);
        }
        let payee_reason = read_payee_reason(&call.client, key, result.status.reason()).await;
        call.set_payee_reason(payee_reason.unwrap_or_default());
    }
    let precondition = match answer.as_ref().map(|answer| answer.value[0].status) {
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
    let reason = answer
        .as_ref()
        .ok()
        .and_then(|it| it.value[0].status.reason());
    let result = call.finish(answer, |results| results[0], output);
    reason.into_iter().for_each(print_advice);
    if let Some(precondition) = precondition {
        print_diagnostic(format_args!(
            "The transfer may have settled or may still settle. To find out, {precondition}{retry} \
             (it pays at most once). Never use another id."
        ));
    }
    result
}

fn read_details(path: &Path) -> Result<String> {
    let text = read_text_file(path, "details file")?;
    CustomerDetails::check_json(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("invalid details in {}", path.display()))
}
