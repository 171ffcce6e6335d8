//! Checks each transaction of a message about earlier payments against the payment that it names.
//!
//! Invariant: a transaction that describes another payment than it names, or that contradicts itself or
//! another one, has no effect and gets no payment's status. The others of its message proceed.

use std::collections::HashMap;

use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{BankId, Currency, Decision, Money, TransferKey, TransferRecord};
use futures::{StreamExt as _, TryStreamExt as _, stream};

use super::error::Problem;
use super::exception_bank::read_own_outcome;
use super::identifier_check::{IdentifierState, check_identifiers};
use super::stated_original::{OriginalPayment, report_difference};
use super::transaction::{Exception, ExceptionAction, ExceptionKind};
use crate::banks::BankResolver;
use crate::delivered::{DeliveredPayments, Delivery};
use crate::report::NO_PAYEE;
use crate::time::MAX_CLOCK_LEAD;

/// Each read is a signed request of its own.
const MAX_CONCURRENT_READ_COUNT: usize = 256;

/// A transaction, and what is known of its original.
pub struct CheckedException {
    pub exception: Box<Exception>,
    /// See [`super::exception_bank::find_exception_bank`].
    pub bank: BankId,
    /// Why the transaction must have no effect.
    pub problem: Option<Problem>,
    /// That of an earlier copy of the transaction, or else of its original, if either has been read.
    pub currency: Option<Currency>,
    /// That of the original, if it has been read.
    pub record: Option<TransferRecord>,
    pub(super) identifier_state: IdentifierState,
}

impl CheckedException {
    pub fn new(mut exception: Box<Exception>, bank: BankId) -> Self {
        Self {
            problem: exception.problem.take(),
            exception,
            bank,
            currency: None,
            record: None,
            identifier_state: IdentifierState::Compared,
        }
    }

    pub(super) fn get_original_key(&self, own_bank: BankId) -> TransferKey {
        let is_recall = self.exception.kind == ExceptionKind::Recall;
        TransferKey {
            payer: if is_recall { own_bank } else { self.bank },
            id: self.exception.original_id,
        }
    }

    /// Returns true for a notice whose message states no amount.
    pub fn needs_currency(&self) -> bool {
        matches!(&self.exception.action, ExceptionAction::Send(linked) if linked.money.is_none())
    }

    fn is_sent(&self) -> bool {
        matches!(self.exception.action, ExceptionAction::Send(_))
    }

    /// Returns the difference from `payment`, and what remains to be done with the identifiers. If
    /// `payment` has none, its recall may state any, which a return or an answer may quote.
    fn compare_payment(&self, payment: &OriginalPayment) -> (Option<Problem>, IdentifierState) {
        let (stated, id) = (&self.exception.stated, self.exception.original_id);
        let problem = stated.check_payment(id, payment).err();
        let without_identifiers = OriginalPayment {
            money: payment.money,
            identifiers: None,
        };
        match (problem, &payment.identifiers) {
            (None, None) if stated.has_identifiers() => (None, IdentifierState::Unread),
            (Some(_), Some(identifiers)) if self.is_sent() && *identifiers == [""; 3] => (
                stated.check_payment(id, &without_identifiers).err(),
                IdentifierState::NeedsRecall,
            ),
            (problem, _) => (problem, IdentifierState::Compared),
        }
    }

    pub(super) fn check_payment(&mut self, payment: &OriginalPayment) {
        self.currency = Some(payment.money.currency);
        (self.problem, self.identifier_state) = self.compare_payment(payment);
    }

    /// Makes the comparisons that need no record of the original. Returns true if others remain.
    async fn check_without_record(
        &mut self,
        client: &Client,
        delivered: &DeliveredPayments,
    ) -> Result<bool, ClientError> {
        let own_bank = client.bank()?;
        let key = self.get_original_key(own_bank);
        if self.problem.is_none() {
            self.problem = self.exception.stated.check_key(key).err();
        }
        if self.problem.is_none() && self.may_mean_forwarded_payment(client).await? {
            self.problem = Some(Problem::ForwardedOriginal);
        }
        if self.problem.is_some()
            || (key.payer != own_bank && self.check_deliveries(client, delivered, key))
        {
            return Ok(false);
        }
        Ok(self.exception.stated.describes_payment() || self.needs_currency() || self.is_recall())
    }

    fn is_recall(&self) -> bool {
        self.is_sent() && self.exception.kind == ExceptionKind::Recall
    }

    /// Makes every comparison but that of the identifiers in the original's entry.
    fn check_record(&mut self, record: Option<TransferRecord>) {
        self.record = record;
        let Some(TransferRecord { details, .. }) = record else {
            // The ledger rejects such a return, and a notice may follow its payment's id window.
            self.problem = (!self.is_sent()).then_some(Problem::UnknownOriginal);
            return;
        };
        if details.payee == NO_PAYEE {
            return;
        }
        let (amount, currency) = (details.amount, details.currency);
        self.check_payment(&OriginalPayment {
            money: Money { amount, currency },
            identifiers: None,
        });
        if self.is_recall() && details.payee != self.bank {
            let [stated, actual] = [self.bank, details.payee].map(|id| format!("bank {id}"));
            self.problem = report_difference("Assgne", stated, actual).err();
        }
    }

    /// Returns true for a status request without an address whose delivered `MsgId` this bank has also
    /// used for a payment, which was therefore invalid.
    async fn may_mean_forwarded_payment(&self, client: &Client) -> Result<bool, ClientError> {
        let exception = &self.exception;
        if !matches!(exception.action, ExceptionAction::ReadStatus)
            || exception.original_payer.is_none()
            || !exception.receivers.is_empty()
        {
            return Ok(false);
        }
        let (same_uetr, no_uetr) = futures::try_join!(
            read_own_outcome(client, exception.original_id),
            read_own_outcome(client, exception.reported_ids.derive_id(0, false))
        )?;
        Ok(same_uetr
            .iter()
            .chain(&no_uetr)
            .any(|it| it.details.payee == NO_PAYEE))
    }

    /// Returns true if the times, and the deliveries under `key`, decide the comparison.
    fn check_deliveries(
        &mut self,
        client: &Client,
        delivered: &DeliveredPayments,
        key: TransferKey,
    ) -> bool {
        let cluster = client.cluster();
        let window_start = read_wall_clock().saturating_sub(cluster.id_window());
        let deliveries = delivered.list_deliveries(key, &cluster);
        let may_mean_expired = |delivery: &Delivery| {
            delivery.expires_at.is_some_and(|time| time < window_start)
                && self.compare_payment(&delivery.payment).0.is_none()
        };
        // The ledger itself executes no return or notice that is dated before the window.
        let is_old_message = !self.is_sent()
            && (self.exception.created_by)
                .is_some_and(|time| time.saturating_add(MAX_CLOCK_LEAD) < window_start);
        if is_old_message || deliveries.iter().any(may_mean_expired) {
            self.problem = Some(Problem::ExpiredOriginal);
            return true;
        }
        // No other payment can have taken the id of one that is still in the window.
        let current = deliveries.iter().find(|it| it.reserved_at > window_start);
        current.is_some_and(|delivery| {
            self.check_payment(&delivery.payment);
            self.problem.is_some() || self.identifier_state == IdentifierState::Compared
        })
    }
}

/// Sets the `problem` and the `currency` of each of `items`, which are all of one input.
pub async fn check_exceptions(
    banks: &BankResolver,
    delivered: &DeliveredPayments,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let client = banks.client();
    let own_bank = client.bank()?;
    let checks = (items.iter_mut()).map(|it| it.check_without_record(client, delivered));
    let checks = stream::iter(Vec::from_iter(checks)).buffered(MAX_CONCURRENT_READ_COUNT);
    let needs_records: Vec<_> = checks.try_collect().await?;
    let pairs = items.iter_mut().zip(needs_records);
    let mut unread: Vec<_> = pairs.filter(|it| it.1).map(|it| &mut **it.0).collect();
    let keys: Vec<_> = unread
        .iter()
        .map(|it| it.get_original_key(own_bank))
        .collect();
    let answer = client.get_transfers(&keys).await?;
    for (item, record) in unread.iter_mut().zip(answer.records) {
        item.check_record(record);
    }
    if let Some(accounts) = &answer.accounts {
        check_identifiers(banks, accounts, &mut unread).await?;
    }
    adopt_earlier_copies(client, items).await?;
    refuse_opposite_decisions(items, own_bank);
    Ok(())
}

/// A copy that has reached the ledger decides the answer, whatever is known of the original now.
async fn adopt_earlier_copies(
    client: &Client,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let payer = client.bank()?;
    let (mut keys, mut sent_items) = (Vec::new(), Vec::new());
    for item in items {
        if let ExceptionAction::Send(linked) = &item.exception.action
            && (item.problem.is_some() || item.needs_currency())
        {
            let id = linked.id.derive_transfer_id(item.bank);
            keys.push(TransferKey { payer, id });
            sent_items.push(item);
        }
    }
    for (item, copy) in sent_items
        .into_iter()
        .zip(client.get_transfers(&keys).await?.records)
    {
        if let Some(copy) = copy
            && copy.status.as_outcome().is_some()
            && copy.details.payee != NO_PAYEE
        {
            item.problem = None;
            item.currency = Some(copy.details.currency);
        }
    }
    Ok(())
}

/// The order of a message's transactions means nothing, so neither decision may win.
fn refuse_opposite_decisions(items: &mut [&mut CheckedException], own_bank: BankId) {
    let get_decision = |item: &CheckedException| match item.exception.action {
        ExceptionAction::Resolve(decision)
            if matches!(
                item.problem,
                None | Some(Problem::UnusableDetailsSecret | Problem::UnverifiedIdentifiers)
            ) =>
        {
            Some((
                item.get_original_key(own_bank),
                decision == Decision::Accept,
            ))
        }
        _ => None,
    };
    let positions: HashMap<_, _> = (items.iter())
        .filter_map(|item| Some((get_decision(item)?, item.exception.position)))
        .collect();
    for item in items {
        if let Some((key, is_acceptance)) = get_decision(item)
            && let Some(position) = positions.get(&(key, !is_acceptance))
        {
            let other = format!("that of transaction {position} on the same payment");
            item.problem = Some(Problem::Contradiction("the decision".into(), other));
        }
    }
}
