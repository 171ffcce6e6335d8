//! Turns an ISO 20022 message into one action per transaction.
//!
//! Invariant: a payment whose id can be read is reported as rejected only once the ledger has recorded
//! a rejection under that id. So that status is final, and never hides an earlier payment.

use std::collections::HashMap;
use std::io::BufReader;
use std::time::Duration;

use dimora_client::read_wall_clock;
use dimora_types::{
    Amount, BankId, Currency, Decision, MAX_REQUEST_TRANSFER_COUNT, RejectReason, Return, Transfer,
    TransferId, TransferKey,
};
use encoding_rs::{Encoding, UTF_8};
use futures::{StreamExt as _, TryStreamExt as _};

use super::agents::Agents;
use super::error::{ImportError, Location, Problem, name_field};
use super::instruction::OriginalIds;
use super::options::ImportOptions;
use super::pacs::{InputKind, read_pacs};
use super::payment_file::FileFormat;
use super::submission::SubmissionError;
use super::transaction::{
    Exception, ExceptionAction, ExceptionKind, InvalidPayment, Receiver, Transaction,
};
use super::transfer_builder::TransferBuilder;
use crate::banks::BankResolver;
use crate::redating::AmendableTransfer;
use crate::two_phase::make_instant;

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 32;
/// No bank has this id.
const NO_PAYEE: BankId = BankId(0);

/// A message that has been read to its end.
pub struct IsoMessage {
    transactions: Vec<Transaction>,
    encoding: &'static Encoding,
}

/// What to do for one transaction, and the identifiers that its status repeats.
pub struct PlannedTransaction {
    pub action: Action,
    pub reported_ids: OriginalIds,
}

pub enum Action {
    Pay(AmendableTransfer),
    /// Sends a recall or its answer.
    Notify(AmendableTransfer),
    /// Sends a transfer that the ledger rejects, if the payment has an id.
    Reject(Option<AmendableTransfer>, Rejection),
    Resolve(TransferKey, Decision),
    ReadStatus(TransferKey),
    /// Reads the status of a recall or its answer.
    ReadNoticeStatus(TransferKey),
}

/// Why a payment cannot be made as it is written.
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
            _ => ("invalid_transaction", "FF01"),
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
            read_wall_clock(),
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

    /// Looks up every bank, and sends nothing yet.
    pub async fn plan_actions(
        self,
        banks: &BankResolver,
        instant_timeout: Duration,
    ) -> Result<Vec<PlannedTransaction>, SubmissionError> {
        let lookups =
            futures::stream::iter(self.transactions).map(|it| find_counterparty(banks, it));
        let resolved: Vec<_> =
            (lookups.buffered(MAX_CONCURRENT_LOOKUP_COUNT).try_collect()).await?;
        let id_window = banks.client().cluster().id_window();
        let mut builder = TransferBuilder::for_message(self.encoding, read_wall_clock(), id_window);
        let payments = resolved
            .iter()
            .filter_map(|(transaction, bank)| match transaction {
                Transaction::Payment(payment) => Some((&payment.instruction, *bank)),
                _ => None,
            });
        (builder.payees).extend(payments.clone().map(|(it, bank)| (it.payee.clone(), bank)));
        (builder.find_clashes(payments.map(|(it, _)| Ok(it)))).map_err(ImportError::from)?;
        let planner = Planner {
            builder,
            own_bank: banks.client().bank().unwrap_or(NO_PAYEE),
            instant_timeout,
            default_currency: choose_default_currency(banks, &resolved).await?,
        };
        let planned = resolved
            .into_iter()
            .map(|(it, bank)| planner.plan_action(it, bank));
        Ok(planned.collect())
    }
}

/// A notice is an entry of one account, so it needs a currency of this ledger.
async fn choose_default_currency(
    banks: &BankResolver,
    transactions: &[(Transaction, BankId)],
) -> Result<Currency, SubmissionError> {
    let lacks_currency = |(transaction, _): &(Transaction, BankId)| {
        matches!(transaction, Transaction::Exception(Exception {
            action: ExceptionAction::Send(linked), ..
        }) if linked.money.is_none())
    };
    let mut accounts = Vec::new();
    if transactions.iter().any(lacks_currency) {
        let answer = banks.client().get_accounts().await;
        accounts = answer.map_err(SubmissionError::Accounts)?.value;
    }
    Ok(accounts.first().map_or(Currency::EUR, |it| it.currency))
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

/// Returns the payee of a transfer, or else the payer of the original. A payment whose banks are
/// wrong becomes invalid.
async fn find_counterparty(
    banks: &BankResolver,
    transaction: Transaction,
) -> Result<(Transaction, BankId), SubmissionError> {
    let mut payment = match transaction {
        Transaction::Payment(payment) => payment,
        Transaction::Invalid(_) => return Ok((transaction, NO_PAYEE)),
        Transaction::Exception(mut exception) => {
            let bank = find_exception_bank(banks, &mut exception).await?;
            return Ok((Transaction::Exception(exception), bank));
        }
    };
    let instruction = &payment.instruction;
    let mut agents = Agents::new();
    let checks = std::mem::take(&mut payment.checks);
    (agents.add_transfer(instruction.payee.clone(), checks, instruction.position))
        .map_err(ImportError::from)?;
    match agents.resolve_payees(banks, FileFormat::Iso20022).await {
        Ok(members) => {
            let payee = members[&instruction.payee];
            Ok((Transaction::Payment(payment), payee))
        }
        Err(SubmissionError::File(error @ ImportError::Invalid { .. })) => {
            let invalid = InvalidPayment {
                id: Some(instruction.id),
                dates: instruction.dates,
                original: payment.instruction.original,
                error,
            };
            Ok((Transaction::Invalid(invalid), NO_PAYEE))
        }
        Err(error) => Err(error),
    }
}

async fn find_exception_bank(
    banks: &BankResolver,
    exception: &mut Exception,
) -> Result<BankId, SubmissionError> {
    let refuse = |problem: Problem| problem.at(Location::Exception(exception.position));
    let mut agents = Agents::new();
    (agents.add_checks(std::mem::take(&mut exception.checks), exception.position))
        .map_err(ImportError::from)?;
    match agents.resolve_payees(banks, FileFormat::Iso20022).await {
        Err(SubmissionError::File(ImportError::Invalid { problem, .. })) => Err(refuse(*problem))?,
        result => drop(result?),
    }
    let delivered_payer =
        (exception.original_payer).filter(|_| exception.kind != ExceptionKind::Recall);
    if matches!(exception.action, ExceptionAction::ReadStatus) {
        let own_bank = banks.client().bank().unwrap_or(NO_PAYEE);
        return Ok(delivered_payer.unwrap_or(own_bank));
    }
    // A scheme addresses such messages to its clearing system, which is no member.
    let mut expected = delivered_payer.map(|payer| ("original's payer", payer));
    for Receiver { field, alias } in &exception.receivers {
        let bank = banks.find_bank_id(alias.as_str()).await;
        let alias = alias.clone();
        match (bank, expected) {
            (Err(source), _) => return Err(SubmissionError::Lookup { alias, source }),
            (Ok(Some(bank)), None) => expected = Some(("receiver", bank)),
            (Ok(None), None) => Err(refuse(Problem::UnknownPayees {
                payee: alias,
                others: Vec::new(),
            }))?,
            (Ok(Some(bank)), Some((role, expected))) if bank != expected => {
                Err(refuse(Problem::OtherAgent {
                    field: (*field).into(),
                    alias: alias.to_string(),
                    role,
                    expected: format!("bank {expected}"),
                }))?
            }
            _ => {}
        }
    }
    let bank = expected.map(|(_, bank)| bank).ok_or(Problem::Missing);
    Ok(name_field("InstdAgt or Assgne", bank).map_err(refuse)?)
}

struct Planner {
    builder: TransferBuilder,
    own_bank: BankId,
    instant_timeout: Duration,
    /// For a transfer that moves no money.
    default_currency: Currency,
}

impl Planner {
    fn plan_action(&self, transaction: Transaction, bank: BankId) -> PlannedTransaction {
        let (action, reported_ids) = match transaction {
            Transaction::Payment(payment) => {
                let mut item = self.builder.build_transfer(&payment.instruction);
                if let Some(time) = payment.accepted_at {
                    make_instant(
                        &mut item.transfer,
                        time.saturating_add(self.instant_timeout),
                    );
                }
                (Action::Pay(item), payment.instruction.original)
            }
            Transaction::Invalid(invalid) => {
                let transfer = invalid.id.map(|id| self.build_empty_transfer(id, NO_PAYEE));
                let item = transfer.map(|it| self.builder.date_transfer(it, invalid.dates));
                (
                    Action::Reject(item, Rejection::new(&invalid.error)),
                    invalid.original,
                )
            }
            Transaction::Exception(exception) => (
                self.plan_exception(&exception, bank),
                exception.reported_ids,
            ),
        };
        PlannedTransaction {
            action,
            reported_ids,
        }
    }

    fn plan_exception(&self, exception: &Exception, bank: BankId) -> Action {
        let original_id = exception.original_id;
        let key = TransferKey {
            payer: bank,
            id: original_id,
        };
        let read_status = match exception.kind.is_notice() {
            true => Action::ReadNoticeStatus,
            false => Action::ReadStatus,
        };
        let linked = match &exception.action {
            ExceptionAction::ReadStatus => return read_status(key),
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
        let mut transfer = self.build_empty_transfer(linked.id.derive_transfer_id(bank), bank);
        transfer.return_of = Some(Return {
            original_id,
            reason: linked.reason,
        });
        if let Some(money) = linked.money {
            transfer.currency = money.currency;
            transfer.amount = if is_return {
                money.amount
            } else {
                Amount::ZERO
            };
        }
        let mut item = self.builder.date_transfer(transfer, linked.dates);
        item.details = Some(linked.details.as_bytes().into());
        match is_return {
            true => Action::Pay(item),
            false => Action::Notify(item),
        }
    }

    fn build_empty_transfer(&self, id: TransferId, payee: BankId) -> Transfer {
        Transfer::new(
            id,
            payee,
            Amount::ZERO,
            self.default_currency,
            read_wall_clock(),
        )
    }
}
