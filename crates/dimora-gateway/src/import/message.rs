//! Turns an ISO 20022 message into one action per transaction.
//!
//! Invariant: a transaction is reported as rejected only once the ledger has recorded a rejection under
//! its id. So that status is final, and never hides an earlier payment.

use std::collections::HashMap;
use std::io::BufReader;
use std::time::Duration;

use dimora_client::read_wall_clock;
use dimora_types::{
    Amount, BankId, Currency, Decision, MAX_REQUEST_TRANSFER_COUNT, RejectReason, Return, Transfer,
    TransferId, TransferKey, TransferRecord, TransferStatus,
};
use encoding_rs::{Encoding, UTF_8};
use futures::{StreamExt as _, TryStreamExt as _};

use super::agents::Agents;
use super::dates::TimeRange;
use super::error::{ImportError, Location, Problem};
use super::exception_bank::{find_exception_bank, read_own_outcome};
use super::exception_check::{CheckedException, check_exceptions};
use super::instruction::OriginalIds;
use super::new_ids::check_new_ids;
use super::options::ImportOptions;
use super::pacs::{InputKind, read_pacs};
use super::payment_file::FileFormat;
use super::submission::SubmissionError;
use super::transaction::{ExceptionAction, ExceptionKind, InvalidPayment, Payment, Transaction};
use super::transfer_builder::TransferBuilder;
use crate::banks::BankResolver;
use crate::delivered::DeliveredPayments;
use crate::identity::convert_to_check;
use crate::redating::AmendableTransfer;
use crate::report::{INVALID_TRANSACTION, NO_PAYEE};
use crate::two_phase::make_instant;

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 32;

/// A message that has been read to its end.
pub struct IsoMessage {
    transactions: Vec<Transaction>,
    encoding: &'static Encoding,
}

/// What to do for one transaction, and the identifiers that its status repeats.
pub struct PlannedTransaction {
    pub action: Action,
    pub reported_ids: OriginalIds,
    /// True if its status has the settlement date, which costs a query.
    pub reports_date: bool,
}

pub enum Action {
    Pay(AmendableTransfer),
    /// Sends a recall or its answer.
    Notify(AmendableTransfer),
    /// Sends a transfer that the ledger rejects, unless its id has an outcome.
    Reject(AmendableTransfer, Rejection),
    /// Sends nothing, so the transaction gets no final status.
    Refuse(Option<TransferId>, Rejection),
    Resolve(TransferKey, Decision),
    ReadStatus(TransferKey),
    /// Gives the status of a payment that has been read for its comparison.
    ReportStatus(TransferId, Box<TransferRecord>),
    /// Reads the status of a recall or its answer.
    ReadNoticeStatus(TransferKey),
}

/// Why a transaction cannot be carried out as it is written.
pub struct Rejection {
    pub reason: &'static str,
    pub iso_reason: &'static str,
    pub message: String,
}

impl Rejection {
    fn new(error: &ImportError) -> Self {
        let unknown_payee = RejectReason::UnknownPayee;
        let (reason, iso_reason) = match error.find_cause() {
            Some(Problem::UnknownPayees { .. }) => {
                (unknown_payee.as_str(), unknown_payee.iso_code())
            }
            Some(Problem::OtherAgent { .. } | Problem::OtherIssuer { .. }) => {
                ("invalid_agent", "RC01")
            }
            Some(Problem::FutureSettlement(_)) => ("invalid_date", "DT04"),
            Some(
                Problem::InvalidDate(_) | Problem::FutureCreation(_) | Problem::ImpreciseAcceptance,
            ) => ("invalid_date", "DT01"),
            Some(Problem::Money(_) | Problem::Number { .. }) => ("invalid_amount", "AM12"),
            Some(Problem::Currency(_)) => ("invalid_amount", "AM03"),
            Some(Problem::OtherOriginal { .. } | Problem::UnverifiedIdentifiers) => {
                ("other_original", "NOOR")
            }
            Some(Problem::UnknownOriginal | Problem::ExpiredOriginal) => ("not_found", "NOOR"),
            Some(Problem::UnusableDetailsSecret) => ("details_secret_unusable", "NARR"),
            _ => (INVALID_TRANSACTION.reason, INVALID_TRANSACTION.iso_reason),
        };
        Self {
            reason,
            iso_reason,
            message: error.to_string(),
        }
    }
}

impl IsoMessage {
    pub fn read(body: &[u8], options: &ImportOptions) -> Result<Self, ImportError> {
        let (input, decoding) = options.decode_input(body)?;
        let mut transactions = Vec::new();
        let mut locations = HashMap::new();
        let accept = |transaction: Transaction| {
            let position = transactions.len() as u64 + 1;
            if transactions.len() == MAX_REQUEST_TRANSFER_COUNT {
                let max_count = MAX_REQUEST_TRANSFER_COUNT as u64;
                let items = "transactions as a message";
                return Err(Problem::TooMany { items, max_count }.at(Location::File));
            }
            if let Some((id, location)) = find_transfer_id(&transaction, position)
                && let Some(first_use) = locations.insert(id, location.clone())
            {
                return Err(Problem::DuplicateId { id, first_use }.at(location));
            }
            if let Transaction::Payment(payment) = &transaction {
                (decoding.check_id(&payment.instruction.original))
                    .map_err(|problem| problem.at(Location::Transaction(position)))?;
            }
            transactions.push(transaction);
            Ok(())
        };
        let input = BufReader::new(input);
        read_pacs(
            input,
            options,
            InputKind::Message,
            options.read_present(),
            accept,
        )?;
        Ok(Self {
            transactions,
            encoding: decoding.encoding.0.unwrap_or(UTF_8),
        })
    }

    pub fn transaction_count(&self) -> usize {
        self.transactions.len()
    }

    /// Returns true if [`ImportOptions::open_day`] may make one of its payments valid.
    pub fn has_future_date(&self) -> bool {
        (self.transactions.iter())
            .any(|it| matches!(it, Transaction::Invalid(it) if it.error.is_future_date()))
    }

    /// Looks up every bank and every original, and sends nothing yet.
    pub(crate) async fn plan_actions(
        self,
        banks: &BankResolver,
        delivered: &DeliveredPayments,
        instant_timeout: Duration,
    ) -> Result<Vec<PlannedTransaction>, SubmissionError> {
        let banks = &banks.for_call();
        let lookups = futures::stream::iter(self.transactions).map(|it| resolve_banks(banks, it));
        let mut resolved: Vec<_> =
            (lookups.buffered(MAX_CONCURRENT_LOOKUP_COUNT).try_collect()).await?;
        let default_currency = check_originals(banks, delivered, &mut resolved).await?;
        let planner = Planner {
            builder: create_builder(banks, self.encoding, &resolved).await?,
            own_bank: banks.client().bank().map_err(SubmissionError::Read)?,
            instant_timeout,
            default_currency,
        };
        Ok(resolved
            .into_iter()
            .map(|it| planner.plan_action(it))
            .collect())
    }
}

/// A transaction whose banks have been looked up.
enum Resolved {
    /// The payment, its payee, and why it is invalid all the same.
    Payment(Box<Payment>, BankId, Option<ImportError>),
    Invalid(InvalidPayment),
    Exception(CheckedException),
}

/// Returns the currency of a notice whose message, original and earlier copy give none. It is an entry
/// of one account, so it needs a currency of this ledger.
async fn check_originals(
    banks: &BankResolver,
    delivered: &DeliveredPayments,
    transactions: &mut [Resolved],
) -> Result<Currency, SubmissionError> {
    let mut exceptions = Vec::new();
    for transaction in transactions {
        if let Resolved::Exception(exception) = transaction {
            exceptions.push(exception);
        }
    }
    (check_exceptions(banks, delivered, &mut exceptions).await).map_err(SubmissionError::Read)?;
    let mut accounts = Vec::new();
    if (exceptions.iter()).any(|it| it.needs_currency() && it.currency.is_none()) {
        let answer = banks.client().get_accounts().await;
        accounts = answer.map_err(SubmissionError::Read)?.value;
    }
    Ok(accounts.first().map_or(Currency::EUR, |it| it.currency))
}

async fn create_builder(
    banks: &BankResolver,
    encoding: &'static Encoding,
    transactions: &[Resolved],
) -> Result<TransferBuilder, SubmissionError> {
    let id_window = banks.client().cluster().id_window();
    let mut builder = TransferBuilder::for_message(encoding, read_wall_clock(), id_window);
    let mut instructions = Vec::new();
    for transaction in transactions {
        if let Resolved::Payment(payment, payee, _) = transaction {
            let instruction = &payment.instruction;
            builder.payees.insert(instruction.payee.clone(), *payee);
            instructions.push(instruction);
        }
    }
    let head_offices = banks.find_head_offices(builder.payees.values().copied().collect());
    builder.head_offices = head_offices.await.map_err(SubmissionError::Read)?;
    let instructions = instructions.into_iter().map(Ok);
    (builder.find_clashes(instructions.clone()))
        .and_then(|()| builder.find_branch_clashes(instructions))
        .map_err(ImportError::from)?;
    Ok(builder)
}

fn find_transfer_id(transaction: &Transaction, position: u64) -> Option<(TransferId, Location)> {
    match transaction {
        Transaction::Payment(it) => Some((it.instruction.id, Location::Transaction(position))),
        Transaction::Invalid(it) => Some((it.id?, Location::Transaction(position))),
        Transaction::Exception(it) => match &it.action {
            ExceptionAction::Send(transfer) => Some((transfer.id.0, Location::Exception(position))),
            _ => None,
        },
    }
}

async fn resolve_banks(
    banks: &BankResolver,
    transaction: Transaction,
) -> Result<Resolved, SubmissionError> {
    match transaction {
        Transaction::Payment(payment) => resolve_payment(banks, payment).await,
        Transaction::Invalid(invalid) => Ok(Resolved::Invalid(invalid)),
        Transaction::Exception(mut exception) => {
            let bank = find_exception_bank(banks, &mut exception).await?;
            Ok(Resolved::Exception(CheckedException::new(exception, bank)))
        }
    }
}

/// A payment that must not execute is still sent as it is if its id has an outcome, so that a repeat
/// gets that outcome. Its agents may have agreed before a branch registered.
async fn resolve_payment(
    banks: &BankResolver,
    mut payment: Payment,
) -> Result<Resolved, SubmissionError> {
    let instruction = &payment.instruction;
    let mut agents = Agents::new();
    let checks = std::mem::take(&mut payment.checks);
    (agents.add_transfer(instruction.payee.clone(), checks, instruction.position))
        .map_err(ImportError::from)?;
    let format = FileFormat::Iso20022;
    let (payee, error) = match agents.resolve_payees(banks, format).await {
        Ok(members) => {
            let payee = members[&instruction.payee];
            let result = match payment.is_possible_duplicate {
                true => Err(Problem::UnidentifiedDuplicate),
                false => check_new_ids(format, &instruction.original, &ImportOptions::default()),
            };
            match result {
                Ok(()) => return Ok(Resolved::Payment(payment.into(), payee, None)),
                Err(problem) => (
                    Some(payee),
                    problem.at(format.get_location(instruction.position)),
                ),
            }
        }
        Err(SubmissionError::File(error @ ImportError::Invalid { .. })) => {
            let payee = banks.find_bank_id(instruction.payee.as_str()).await;
            (payee.map_err(SubmissionError::Read)?, error)
        }
        Err(error) => return Err(error),
    };
    let Some(payee) = payee else {
        return Ok(Resolved::Invalid(InvalidPayment {
            id: Some(instruction.id).filter(|_| !payment.is_possible_duplicate),
            dates: instruction.dates,
            original: payment.instruction.original,
            error,
        }));
    };
    let copy = read_own_outcome(banks.client(), instruction.id).await;
    let is_repeat = (copy.map_err(SubmissionError::Read)?)
        .is_some_and(|it| it.details.payee != NO_PAYEE || payment.is_possible_duplicate);
    Ok(Resolved::Payment(
        payment.into(),
        payee,
        (!is_repeat).then_some(error),
    ))
}

struct Planner {
    builder: TransferBuilder,
    own_bank: BankId,
    instant_timeout: Duration,
    /// See [`check_originals`].
    default_currency: Currency,
}

impl Planner {
    fn plan_action(&self, transaction: Resolved) -> PlannedTransaction {
        match transaction {
            Resolved::Payment(payment, _, error) => PlannedTransaction {
                action: self.plan_payment(&payment, error),
                reports_date: payment.has_settlement_date,
                reported_ids: payment.instruction.original,
            },
            Resolved::Invalid(invalid) => {
                let rejection = Rejection::new(&invalid.error);
                PlannedTransaction {
                    action: match invalid.id {
                        Some(id) => Action::Reject(
                            self.build_invalid_transfer(id, invalid.dates),
                            rejection,
                        ),
                        None => Action::Refuse(None, rejection),
                    },
                    reports_date: false,
                    reported_ids: invalid.original,
                }
            }
            Resolved::Exception(mut checked) => PlannedTransaction {
                action: self.plan_exception(&mut checked),
                reports_date: matches!(
                    checked.exception.kind,
                    ExceptionKind::Return | ExceptionKind::StatusRequest
                ),
                reported_ids: checked.exception.reported_ids,
            },
        }
    }

    fn plan_payment(&self, payment: &Payment, error: Option<ImportError>) -> Action {
        let instruction = &payment.instruction;
        let mut item = self.builder.build_transfer(instruction);
        let Some(rejection) = error.as_ref().map(Rejection::new) else {
            if let Some(time) = payment.accepted_at {
                make_instant(
                    &mut item.transfer,
                    time.saturating_add(self.instant_timeout),
                );
            }
            return Action::Pay(item);
        };
        if payment.is_possible_duplicate {
            return Action::Refuse(None, rejection);
        }
        // A copy under another `MsgId` may have settled.
        let mut invalid = self.build_invalid_transfer(instruction.id, instruction.dates);
        let (checks, own_checks) = (
            item.transfer.repeat_checks,
            &mut invalid.transfer.repeat_checks,
        );
        own_checks.guards = checks.guards.map(|it| it.map(convert_to_check));
        own_checks.extra_guards = checks.extra_guards.map(|it| it.map(convert_to_check));
        Action::Reject(invalid, rejection)
    }

    fn plan_exception(&self, checked: &mut CheckedException) -> Action {
        let (exception, bank) = (&checked.exception, checked.bank);
        let original_id = exception.original_id;
        if let Some(problem) = checked.problem.take() {
            // The transaction may be valid, so its id must stay unused.
            let is_retryable = matches!(
                problem,
                Problem::UnusableDetailsSecret | Problem::UnverifiedIdentifiers
            );
            let rejection = Rejection::new(&problem.at(Location::Exception(exception.position)));
            let ExceptionAction::Send(linked) = &exception.action else {
                return Action::Refuse(exception.stated.uetr.or(Some(original_id)), rejection);
            };
            if is_retryable {
                return Action::Refuse(exception.stated.uetr, rejection);
            }
            let id = linked.id.derive_transfer_id(bank);
            return Action::Reject(self.build_invalid_transfer(id, linked.dates), rejection);
        }
        let key = TransferKey {
            payer: bank,
            id: original_id,
        };
        let read_status = match exception.kind.is_notice() {
            true => Action::ReadNoticeStatus,
            false => Action::ReadStatus,
        };
        let linked = match &exception.action {
            ExceptionAction::ReadStatus => {
                return match checked.record.filter(|_| !exception.kind.is_notice()) {
                    Some(record) if record.status != TransferStatus::Pending => {
                        Action::ReportStatus(key.id, record.into())
                    }
                    _ => read_status(key),
                };
            }
            ExceptionAction::ReadLinkedStatus(id) => {
                return read_status(TransferKey {
                    payer: self.own_bank,
                    id: id.derive_transfer_id(bank),
                });
            }
            ExceptionAction::Resolve(decision) => return Action::Resolve(key, *decision),
            ExceptionAction::Send(linked) => linked,
        };
        let is_return = exception.kind == ExceptionKind::Return;
        let currency = linked.money.map(|it| it.currency).or(checked.currency);
        let amount = linked.money.filter(|_| is_return).map(|it| it.amount);
        let mut transfer = Transfer::new(
            linked.id.derive_transfer_id(bank),
            bank,
            amount.unwrap_or(Amount::ZERO),
            currency.unwrap_or(self.default_currency),
            read_wall_clock(),
        );
        transfer.return_of = Some(Return {
            original_id,
            reason: linked.reason,
        });
        let mut item = self.builder.date_transfer(transfer, linked.dates);
        item.details = Some(linked.details.as_bytes().into());
        match is_return {
            true => Action::Pay(item),
            false => Action::Notify(item),
        }
    }

    fn build_invalid_transfer(
        &self,
        id: TransferId,
        dates: Option<TimeRange>,
    ) -> AmendableTransfer {
        let transfer = Transfer::new(id, NO_PAYEE, Amount::ZERO, Currency::EUR, read_wall_clock());
        self.builder.date_transfer(transfer, dates)
    }
}
