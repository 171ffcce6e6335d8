//! Checks each transaction of a message about earlier payments against the payment that it names.
//!
//! Invariant: a transaction that describes another payment than it names, or that contradicts itself or
//! another one, has no effect and gets no payment's status. The others of its message proceed.

use std::collections::{BTreeMap, HashMap, HashSet};

use dimora_client::{Client, ClientError, read_wall_clock};
use dimora_types::{BankId, Currency, Decision, Height, Money, TransferKey};
use futures::{StreamExt as _, TryStreamExt as _, stream};

use super::error::Problem;
use super::exception_bank::read_own_outcome;
use super::stated_original::{OriginalPayment, report_difference};
use super::transaction::{Exception, ExceptionAction, ExceptionKind};
use crate::banks::BankResolver;
use crate::delivered::{DeliveredPayments, Delivery};
use crate::entry_search::{EntryTargets, find_entries, find_recent_reservations, get_transfer_key};
use crate::report::NO_PAYEE;
use crate::resolved_entry::resolve_entries;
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
    /// The block that has the original's entry, if its identifiers are yet to be compared.
    entry_height: Option<Height>,
}

impl CheckedException {
    pub fn new(mut exception: Box<Exception>, bank: BankId) -> Self {
        Self {
            problem: exception.problem.take(),
            exception,
            bank,
            currency: None,
            entry_height: None,
        }
    }

    fn get_original_key(&self, own_bank: BankId) -> TransferKey {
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

    fn find_difference(&self, payment: &OriginalPayment) -> Option<Problem> {
        let exception = &self.exception;
        let is_sent = matches!(exception.action, ExceptionAction::Send(_));
        (exception
            .stated
            .check_payment(exception.original_id, payment, is_sent))
        .err()
    }

    fn check_payment(&mut self, payment: &OriginalPayment) {
        self.currency = Some(payment.money.currency);
        self.problem = self.find_difference(payment);
    }

    /// Makes every comparison but that of the identifiers in the original's entry.
    async fn check_record(
        &mut self,
        client: &Client,
        delivered: &DeliveredPayments,
    ) -> Result<(), ClientError> {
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
            return Ok(());
        }
        let is_sent = matches!(self.exception.action, ExceptionAction::Send(_));
        let is_recall = is_sent && self.exception.kind == ExceptionKind::Recall;
        if !(self.exception.stated.describes_payment() || self.needs_currency() || is_recall) {
            return Ok(());
        }
        let Some(record) = client.get_transfer(key).await?.value else {
            // The ledger rejects such a return, and a notice may follow its payment's id window.
            self.problem = (!is_sent).then_some(Problem::UnknownOriginal);
            return Ok(());
        };
        let details = record.details;
        if details.payee == NO_PAYEE {
            return Ok(());
        }
        let (amount, currency) = (details.amount, details.currency);
        self.check_payment(&OriginalPayment {
            money: Money { amount, currency },
            identifiers: None,
        });
        if is_recall && details.payee != self.bank {
            let [stated, actual] = [self.bank, details.payee].map(|id| format!("bank {id}"));
            self.problem = report_difference("Assgne", stated, actual).err();
        }
        if self.problem.is_none() && self.exception.stated.has_identifiers() {
            self.entry_height = Some(record.height);
        }
        Ok(())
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
                && self.find_difference(&delivery.payment).is_none()
        };
        // The ledger itself executes no return or notice that is dated before the window.
        let is_old_message = !matches!(self.exception.action, ExceptionAction::Send(_))
            && (self.exception.created_by)
                .is_some_and(|time| time.saturating_add(MAX_CLOCK_LEAD) < window_start);
        if is_old_message || deliveries.iter().any(may_mean_expired) {
            self.problem = Some(Problem::ExpiredOriginal);
            return true;
        }
        // No other payment can have taken the id of one that is still in the window.
        let current = deliveries.iter().find(|it| it.reserved_at > window_start);
        current
            .inspect(|it| self.check_payment(&it.payment))
            .is_some()
    }

    /// A copy that has reached the ledger decides the answer, whatever is known of the original now.
    async fn adopt_earlier_copy(&mut self, client: &Client) -> Result<(), ClientError> {
        if let ExceptionAction::Send(linked) = &self.exception.action
            && (self.problem.is_some() || self.needs_currency())
            && let Some(copy) =
                read_own_outcome(client, linked.id.derive_transfer_id(self.bank)).await?
            && copy.details.payee != NO_PAYEE
        {
            self.problem = None;
            self.currency = Some(copy.details.currency);
        }
        Ok(())
    }
}

/// Sets the `problem` and the `currency` of each of `items`, which are all of one input.
pub async fn check_exceptions(
    banks: &BankResolver,
    delivered: &DeliveredPayments,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let client = banks.client();
    load_reservations(banks, delivered, items).await?;
    let reads = items
        .iter_mut()
        .map(|it| it.check_record(client, delivered));
    run_reads(reads.collect()).await?;
    check_identifiers(banks, items).await?;
    let reads = items.iter_mut().map(|it| it.adopt_earlier_copy(client));
    run_reads(reads.collect()).await?;
    refuse_opposite_decisions(items, client.bank()?);
    Ok(())
}

/// Adds the payments of many decisions to `delivered`. They would expire during a read of each record.
async fn load_reservations(
    banks: &BankResolver,
    delivered: &DeliveredPayments,
    items: &[&mut CheckedException],
) -> Result<(), ClientError> {
    let client = banks.client();
    let (own_bank, cluster) = (client.bank()?, client.cluster());
    let keys: HashSet<_> = (items.iter())
        .filter(|it| matches!(it.exception.action, ExceptionAction::Resolve(_)))
        .filter(|it| it.exception.stated.describes_payment())
        .map(|it| it.get_original_key(own_bank))
        .filter(|key| delivered.list_deliveries(*key, &cluster).is_empty())
        .collect();
    if keys.len() <= MAX_CONCURRENT_READ_COUNT {
        return Ok(());
    }
    let mut entries = find_recent_reservations(client, &keys).await?;
    let window_start = read_wall_clock().saturating_sub(cluster.id_window());
    entries.retain(|entry| entry.time > window_start);
    let resolved_entries = resolve_entries(banks, entries, std::convert::identity).await;
    for resolved in skip_without_secret(resolved_entries)?.unwrap_or_default() {
        delivered.record_entry(&resolved, &cluster);
    }
    Ok(())
}

/// Returns `None` if `result` has failed for lack of the details secret.
fn skip_without_secret<T>(result: Result<T, ClientError>) -> Result<Option<T>, ClientError> {
    match result {
        Err(ClientError::DetailsKeyMissing { .. } | ClientError::DetailsSecretFile { .. }) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

async fn run_reads(
    reads: Vec<impl Future<Output = Result<(), ClientError>>>,
) -> Result<(), ClientError> {
    let reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READ_COUNT);
    reads.try_collect().await
}

/// The identifiers are in the encrypted details, which only an entry points to.
async fn check_identifiers(
    banks: &BankResolver,
    items: &mut [&mut CheckedException],
) -> Result<(), ClientError> {
    let own_bank = banks.client().bank()?;
    let mut targets = BTreeMap::<Currency, EntryTargets>::new();
    for item in items.iter() {
        if let Some((currency, height)) = item.currency.zip(item.entry_height) {
            let keys = targets.entry(currency).or_default().entry(height);
            keys.or_default().insert(item.get_original_key(own_bank));
        }
    }
    let mut payments = HashMap::new();
    let mut unreadable_keys = HashSet::new();
    for (currency, targets) in targets {
        let entries = find_entries(banks.client(), currency, targets).await?;
        let keys: Vec<_> = (entries.iter())
            .filter_map(|it| get_transfer_key(it, own_bank))
            .collect();
        let pairs = resolve_entries(banks, entries, move |resolved| {
            let key = get_transfer_key(&resolved.entry, own_bank);
            (key, OriginalPayment::from_entry(&resolved))
        });
        match skip_without_secret(pairs.await)? {
            Some(pairs) => payments.extend(pairs),
            None => unreadable_keys.extend(keys),
        }
    }
    for item in items.iter_mut().filter(|it| it.entry_height.is_some()) {
        let key = item.get_original_key(own_bank);
        // A status request has no effect, so it is answered without the comparison.
        let has_effect = matches!(
            item.exception.action,
            ExceptionAction::Resolve(_) | ExceptionAction::Send(_)
        );
        if let Some(payment) = payments.get(&Some(key)) {
            item.check_payment(payment);
        } else if has_effect && unreadable_keys.contains(&key) {
            item.problem = Some(Problem::UnusableDetailsSecret);
        }
    }
    Ok(())
}

/// The order of a message's transactions means nothing, so neither decision may win.
fn refuse_opposite_decisions(items: &mut [&mut CheckedException], own_bank: BankId) {
    let get_decision = |item: &CheckedException| match item.exception.action {
        ExceptionAction::Resolve(decision)
            if matches!(item.problem, None | Some(Problem::UnusableDetailsSecret)) =>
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
