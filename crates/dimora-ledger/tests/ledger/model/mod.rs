//! A slow and simple restatement of journal/ledger-in-detail.md, which shares no code with the ledger.
//!
//! It keeps whole transfers, derives reservations by scanning, and undoes a failed chain by
//! restoring a copy of itself.

mod properties;
pub mod repeat_checks;
pub mod timeline;

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::RejectReason::*;
use dimora_types::TransferStatus::*;
use dimora_types::UnknownReason::*;
use dimora_types::*;

use crate::fixture::{BANK_COUNT, ID_WINDOW, OPENING_BALANCE};
use crate::model::repeat_checks::{ModelChecks, Writer, has_contradiction};
use crate::model::timeline::ModelTimeline;

const WINDOW_MS: u64 = ID_WINDOW.as_millis() as u64;
const SKEW_MS: u64 = 5 * 60_000;
const HOUR_MS: u64 = 3_600_000;

#[derive(Clone)]
struct Executed {
    transfer: Transfer,
    status: TransferStatus,
    height: Height,
    /// Under version 3, it and `expiry` lack the correction of their segment.
    time: u64,
    expiry: u64,
    /// The items that have executed the transfer, and ended its reservation.
    items: [Option<Item>; 2],
    /// The key of the pending guard that has stopped the transfer, and when it was last seen pending.
    pending_guard: Option<([u8; 16], u64)>,
}

/// The digest of a request that reads replays, and an index in it.
type Item = (Digest, usize);

#[derive(Clone, Default)]
pub struct Model {
    /// True for version 3 too.
    pub is_version_2: bool,
    pub is_version_3: bool,
    pub is_version_5: bool,
    height: Height,
    time: u64,
    /// The size, the running time since, and the height of each open step.
    steps: Vec<(u64, u64, Height)>,
    id_horizon: u64,
    running_ms: u64,
    /// The time after the last fall under version 2.
    version_2_fall: Option<u64>,
    /// The time, the id horizon and the running time before the first block of version 3.
    upgrade: Option<(u64, u64, u64)>,
    timeline: ModelTimeline,
    balances: BTreeMap<(BankId, Currency), i64>,
    credit_limits: BTreeMap<(BankId, Currency), i64>,
    currencies: BTreeSet<Currency>,
    suspended: BTreeSet<BankId>,
    executed: BTreeMap<TransferKey, Executed>,
    /// The latest time from which each key's window runs.
    window_starts: BTreeMap<TransferKey, u64>,
    checks: ModelChecks,
    /// The digest of the current request, if it reads replays.
    pub request_digest: Option<Digest>,
}

impl Executed {
    fn repeat_result(&self) -> TransferResult {
        TransferResult {
            status: self.status,
            height: self.height,
            is_duplicate: true,
            is_replay: false,
        }
    }
}

impl Executed {
    /// Returns the result of `transfer`, which is `item` and has the payment details of this one.
    fn compare_repeat(&self, transfer: &Transfer, item: Option<Item>) -> TransferResult {
        let digests = [transfer, &self.transfer].map(|it| it.repeat_checks.customer_digest);
        let status = match (self.status.as_outcome(), digests) {
            (Some(first), [Some(_), None]) => {
                CheckConflict(ConflictReason::CustomersUnknown, first)
            }
            (Some(first), [Some(own), Some(other)]) if own != other => Conflict(first),
            _ => self.status,
        };
        TransferResult {
            status,
            is_replay: !status.is_conflict() && item.is_some() && item == self.items[0],
            ..self.repeat_result()
        }
    }
}

impl Model {
    pub fn new() -> Self {
        let balances = (1..=BANK_COUNT).map(|id| ((BankId(id), Currency::EUR), OPENING_BALANCE));
        Self {
            balances: balances.collect(),
            currencies: [Currency::EUR].into(),
            ..Self::default()
        }
    }

    pub fn start_block(&mut self, time: Timestamp) {
        self.height += 1;
        if self.is_version_3 && self.upgrade.is_none() {
            self.upgrade = Some((self.time, self.id_horizon, self.running_ms));
            self.timeline = ModelTimeline::from_steps(self.time, self.running_ms, &self.steps);
        }
        if self.is_version_2 {
            self.apply_stamp(time.0);
        } else {
            self.time = self.time.max(time.0);
            self.id_horizon = self.time;
        }
        let expired = self
            .executed
            .iter()
            .filter(|(_, each)| each.status == Pending && self.correct_times(each).1 <= self.time);
        for (key, transfer) in expired
            .map(|(key, each)| (*key, each.transfer.clone()))
            .collect::<Vec<_>>()
        {
            self.end_reservation(key, &transfer, Rejected(Expired), None);
        }
        let horizon = self.get_record_horizon();
        self.executed
            .retain(|key, _| self.window_starts[key] + WINDOW_MS >= horizon);
    }

    fn get_record_horizon(&self) -> u64 {
        (self.upgrade).map_or(self.id_horizon, |(_, id_horizon, _)| {
            id_horizon.max(self.id_horizon.saturating_sub(WINDOW_MS))
        })
    }

    /// Returns whether a guard with a given window start counts for `transfer`, like an id.
    fn build_guard_filter(&self, transfer: &Transfer) -> impl Fn(u64) -> bool + use<> {
        let created_at = transfer.created_at.0;
        let limit = match created_at + WINDOW_MS >= self.id_horizon {
            true => self
                .id_horizon
                .min(created_at.max(self.get_record_horizon())),
            false => self.id_horizon,
        };
        move |window_start| window_start + WINDOW_MS >= limit
    }

    /// Returns the current reservation time and expiry of each pending transfer.
    pub fn list_reservations(&self) -> impl Iterator<Item = (&TransferKey, (u64, u64))> {
        let pending = (self.executed.iter()).filter(|(_, each)| each.status == Pending);
        pending.map(|(key, each)| (key, self.correct_times(each)))
    }

    fn correct_times(&self, each: &Executed) -> (u64, u64) {
        let correction = (self.timeline.get_expiry_correction(each.height)).min(WINDOW_MS as i64);
        let [time, expiry] =
            [each.time, each.expiry].map(|it| it.saturating_add_signed(correction));
        let signed_expiry = each.transfer.expires_at.map_or(u64::MAX, |_| each.expiry);
        (time, expiry.min(signed_expiry))
    }

    fn is_retained(&self, key: &TransferKey) -> bool {
        (self.window_starts.get(key)).is_some_and(|start| start + WINDOW_MS >= self.id_horizon)
    }

    /// Past its window, a record counts only for a transfer that was created in that window.
    fn is_delayed_retry(&self, key: &TransferKey, created_at: u64) -> bool {
        self.executed.contains_key(key)
            && created_at <= self.window_starts[key] + WINDOW_MS
            && created_at + WINDOW_MS >= self.id_horizon
    }

    fn has_expired(&self, transfer: &Transfer) -> bool {
        let Some(Timestamp(expiry)) = transfer.expires_at else {
            return false;
        };
        let created_at = transfer.created_at.0.saturating_sub(SKEW_MS);
        let may_be_read = self.upgrade.is_some_and(|(time, _, running_ms)| {
            (expiry <= time && self.running_ms - running_ms <= 2 * WINDOW_MS + SKEW_MS)
                || self.version_2_fall >= Some(created_at)
        });
        expiry <= self.time || may_be_read
    }

    fn apply_stamp(&mut self, stamp: u64) {
        let (previous_time, previous_running_ms) = (self.time, self.running_ms);
        if stamp > self.time + 10_000 {
            self.steps.push((stamp - self.time, 0, self.height));
            self.time = stamp;
        } else if stamp + 10_000 < self.time {
            for (size, _, height) in self.steps.iter_mut().rev() {
                let fall = (*size).min(self.time - stamp);
                (*size, self.time) = (*size - fall, self.time - fall);
                for each in self.executed.values_mut().filter(|each| {
                    each.status == Pending && each.height >= *height && !self.is_version_3
                }) {
                    (each.time, each.expiry) = (each.time - fall, each.expiry - fall);
                }
            }
        } else if stamp > self.time {
            self.steps
                .iter_mut()
                .for_each(|step| step.1 += stamp - self.time);
            self.running_ms += stamp - self.time;
            self.time = stamp;
        }
        let has_jumped = self.time != previous_time && self.running_ms == previous_running_ms;
        if has_jumped && self.is_version_3 {
            let is_clamped = self.time > stamp + 10_000;
            (self.timeline).add_jump(self.height, self.time, self.running_ms, is_clamped);
        } else if self.time < previous_time {
            self.version_2_fall = Some(self.time);
        }
        self.steps.retain(|step| step.1 < WINDOW_MS);
        let confirmed = self.time - self.steps.iter().map(|step| step.0).sum::<u64>();
        self.id_horizon = self.id_horizon.max(confirmed.saturating_sub(15_000));
    }

    pub fn get_balance(&self, bank: BankId, currency: Currency) -> i64 {
        self.balances.get(&(bank, currency)).copied().unwrap_or(0)
    }

    pub fn get_reserved(&self, bank: BankId, currency: Currency) -> i64 {
        let pending = self
            .executed
            .iter()
            .filter(|(key, each)| key.payer == bank && each.status == Pending);
        let transfers = pending.map(|(_, each)| &each.transfer);
        transfers
            .filter(|each| each.currency == currency)
            .map(|each| each.amount.0 as i64)
            .sum()
    }

    pub fn send_transfers(&mut self, payer: BankId, transfers: &[Transfer]) -> Vec<TransferResult> {
        let mut results = Vec::new();
        for chain in transfers.split_inclusive(|transfer| !transfer.is_linked) {
            results.extend(self.send_chain(payer, results.len(), chain));
        }
        results
    }

    /// `offset` is the index of the first member in the request.
    fn send_chain(
        &mut self,
        payer: BankId,
        offset: usize,
        chain: &[Transfer],
    ) -> Vec<TransferResult> {
        let forced_reason = has_contradiction(chain).then_some(LinkedTransferFailed);
        let before = self.clone();
        let results: Vec<_> = (offset..)
            .zip(chain)
            .map(|(index, each)| self.send_transfer(payer, index, each, forced_reason))
            .collect();
        if forced_reason.is_some() || chain.len() == 1 {
            return results;
        }
        let is_repeated =
            |index: usize| chain[..index].iter().any(|each| each.id == chain[index].id);
        let is_failure =
            |index: &usize| is_repeated(*index) || !results[*index].status.is_success();
        let Some(failed_index) = (0..chain.len()).find(is_failure) else {
            return results;
        };
        *self = before;
        // The search for the failure has renewed the windows of the records that it found, and has
        // retained an id from the future.
        for transfer in &chain[..=failed_index] {
            let (id, created_at) = (transfer.id, transfer.created_at.0);
            if self.is_delayed_retry(&TransferKey { payer, id }, created_at)
                || created_at > self.time + SKEW_MS
            {
                self.send_transfer(payer, 0, transfer, None);
            }
        }
        let members = chain.iter().zip(results).enumerate();
        members
            .map(|(index, (transfer, result))| match result.status {
                Rejected(reason) if index == failed_index => {
                    self.send_transfer(payer, offset + index, transfer, Some(reason))
                }
                _ => {
                    self.send_transfer(payer, offset + index, transfer, Some(LinkedTransferFailed))
                }
            })
            .collect()
    }

    fn send_transfer(
        &mut self,
        payer: BankId,
        index: usize,
        transfer: &Transfer,
        forced_reason: Option<RejectReason>,
    ) -> TransferResult {
        let key = TransferKey {
            payer,
            id: transfer.id,
        };
        let created_at = transfer.created_at.0;
        let item = self.request_digest.map(|digest| (digest, index));
        let is_counted = self.is_retained(&key) || self.is_delayed_retry(&key, created_at);
        if is_counted {
            self.update_conflict(key, created_at);
        }
        let recent =
            (is_counted && self.executed.contains_key(&key)).then(|| self.get_writer(&key));
        if transfer.repeat_checks.is_undated
            && let Some(result) = self.checks.answer_from_marker(&key, recent)
        {
            return result;
        }
        if recent.is_some() {
            return self.answer_repeat(key, item, transfer);
        }
        if !is_counted {
            if created_at + WINDOW_MS < self.id_horizon {
                return self.build_result(Unknown(CreatedTooLongAgo));
            }
            self.executed.remove(&key);
        }
        self.extend_window(key, created_at);
        if transfer.created_at.0 + WINDOW_MS < self.time {
            return self.build_result(Unknown(CreatedTooLongAgo));
        }
        if transfer.created_at.0 > self.time + SKEW_MS {
            return self.build_result(Unknown(CreatedInFuture));
        }
        let filter = self.build_guard_filter(transfer);
        let similar = (self.checks).find_similar_id(payer, &transfer.repeat_checks, filter);
        let status = match forced_reason.or(self.find_reason(payer, transfer)) {
            Some(reason) => Rejected(reason),
            None if transfer.is_two_phase => Pending,
            None => Settled,
        };
        let result = similar.map_or(self.build_result(status), |it| it.1);
        self.set_status(key, transfer, result, [item, None]);
        if self.is_version_5 && result.status.first_status() == Some(Pending) {
            let executed = self.executed.get_mut(&key).unwrap();
            executed.pending_guard = similar.map(|it| (it.0, self.time / 1000 * 1000));
        }
        result
    }

    /// `created_at` is that of a repeat of the transfer under `key`.
    fn update_conflict(&mut self, key: TransferKey, created_at: u64) {
        let Some(executed) = self.executed.get_mut(&key) else {
            return;
        };
        let is_recent = |(_, time): &(_, u64)| time + WINDOW_MS >= self.id_horizon;
        let Some((guard_key, _)) = executed.pending_guard.filter(is_recent) else {
            return;
        };
        if (self.checks).is_outcome_ambiguous((key.payer, guard_key), executed.height) {
            return;
        }
        let old = (executed.status, executed.height);
        if let Some(result) = self.checks.update_conflict(&key, guard_key, old) {
            (executed.status, executed.height) = (result.status, result.height);
            executed.pending_guard = None;
        } else if created_at > self.window_starts[&key] {
            executed.pending_guard = Some((guard_key, self.time / 1000 * 1000));
        }
    }

    fn answer_repeat(
        &mut self,
        key: TransferKey,
        item: Option<Item>,
        transfer: &Transfer,
    ) -> TransferResult {
        let is_extended = transfer.created_at.0 > self.window_starts[&key];
        self.extend_window(key, transfer.created_at.0);
        let get_details = |t: &Transfer| {
            (
                t.payee,
                t.amount,
                t.currency,
                t.reference.clone(),
                t.is_two_phase,
            )
        };
        let first = &self.executed[&key];
        let result = match first.status.as_outcome() {
            Some(status) if get_details(&first.transfer) != get_details(transfer) => {
                if !self.is_version_2 {
                    return self.build_result(Rejected(IdConflict));
                }
                TransferResult {
                    status: Conflict(status),
                    ..first.repeat_result()
                }
            }
            _ => first.compare_repeat(transfer, item),
        };
        let writer = self.get_writer(&key);
        let checks = match result.status.is_conflict() {
            true => RepeatChecks::NONE,
            false => transfer.repeat_checks,
        };
        if is_extended && writer.status != Pending {
            let filter = self.build_guard_filter(transfer);
            (self.checks).write_guards(key.payer, &checks, writer, false, filter);
        }
        if transfer.repeat_checks.is_undated && self.checks.find_marker(&key).is_none() {
            match self.executed.get_mut(&key) {
                Some(first) if first.status == Pending => {
                    first.transfer.repeat_checks.is_undated = true
                }
                _ => self.checks.write_marker(key, &checks, writer),
            }
        }
        result
    }

    fn get_writer(&self, key: &TransferKey) -> Writer {
        Writer {
            status: self.executed[key].status,
            height: self.executed[key].height,
            window_start: self.window_starts[key],
        }
    }

    fn find_reason(&self, payer: BankId, transfer: &Transfer) -> Option<RejectReason> {
        let Transfer {
            payee, currency, ..
        } = *transfer;
        let credit_limit = self
            .credit_limits
            .get(&(payer, currency))
            .copied()
            .unwrap_or(0);
        let cover =
            self.get_balance(payer, currency) + credit_limit - self.get_reserved(payer, currency);
        let expiry = transfer.expires_at.map(|time| time.0);
        let checks = [
            (transfer.amount.0 == 0, ZeroAmount),
            (payee == payer, SameBank),
            (!(1..=BANK_COUNT).contains(&payee.0), UnknownPayee),
            (self.suspended.contains(&payer), PayerSuspended),
            (self.suspended.contains(&payee), PayeeSuspended),
            (!self.currencies.contains(&currency), UnsupportedCurrency),
            (self.has_expired(transfer), Expired),
            (
                transfer.is_two_phase && expiry > Some(self.time + 24 * HOUR_MS),
                ExpiryTooLate,
            ),
            (transfer.amount.0 as i64 > cover, InsufficientFunds),
        ];
        checks
            .into_iter()
            .find(|(has_failed, _)| *has_failed)
            .map(|(_, reason)| reason)
    }

    pub fn resolve_transfer(
        &mut self,
        bank: BankId,
        index: usize,
        resolution: &Resolution,
    ) -> TransferResult {
        let item = self.request_digest.map(|digest| (digest, index));
        let key = resolution.key;
        let executed = (self.executed.get(&key).cloned()).filter(|_| self.is_retained(&key));
        let Some(executed) = executed.filter(|each| {
            each.transfer.payee == bank
                && each.status != Rejected(InsufficientFunds)
                && !each.status.is_conflict()
        }) else {
            return self.build_result(Unknown(NotFound));
        };
        let status = match resolution.decision {
            _ if executed.status != Pending => {
                return TransferResult {
                    is_replay: item.is_some() && item == executed.items[1],
                    ..executed.repeat_result()
                };
            }
            _ if resolution.created_at.0 + SKEW_MS < self.correct_times(&executed).0 => {
                return self.build_result(Unknown(StaleResolution));
            }
            Decision::Reject | Decision::RejectFor(_) => Rejected(RejectedByPayee),
            Decision::Accept if self.suspended.contains(&key.payer) => Rejected(PayerSuspended),
            Decision::Accept if self.suspended.contains(&bank) => Rejected(PayeeSuspended),
            Decision::Accept => Settled,
        };
        self.end_reservation(key, &executed.transfer, status, item)
    }

    /// Returns true if the action succeeds.
    pub fn apply_action(&mut self, action: &AdminAction) -> bool {
        match *action {
            AdminAction::SuspendBank { bank } => _ = self.suspended.insert(bank),
            AdminAction::ResumeBank { bank } => _ = self.suspended.remove(&bank),
            AdminAction::Fund {
                bank,
                amount: Money { amount, currency },
            } => {
                self.currencies.insert(currency);
                *self.balances.entry((bank, currency)).or_default() += amount.0 as i64;
            }
            AdminAction::Withdraw {
                bank,
                amount: Money { amount, currency },
            } => {
                if amount.0 as i64
                    > self.get_balance(bank, currency) - self.get_reserved(bank, currency)
                {
                    return false;
                }
                *self.balances.entry((bank, currency)).or_default() -= amount.0 as i64;
            }
            AdminAction::SetCreditLimit {
                bank,
                limit: Money { amount, currency },
            } => {
                self.currencies.insert(currency);
                self.credit_limits.insert((bank, currency), amount.0 as i64);
            }
            _ => panic!("the model does not cover {action:?}"),
        }
        true
    }

    fn end_reservation(
        &mut self,
        key: TransferKey,
        transfer: &Transfer,
        status: TransferStatus,
        item: Option<Item>,
    ) -> TransferResult {
        let result = self.build_result(status);
        self.set_status(key, transfer, result, [self.executed[&key].items[0], item]);
        result
    }

    fn set_status(
        &mut self,
        key: TransferKey,
        transfer: &Transfer,
        TransferResult { status, height, .. }: TransferResult,
        items: [Option<Item>; 2],
    ) {
        let executed = Executed {
            transfer: transfer.clone(),
            status,
            height,
            items,
            pending_guard: None,
            time: self.time,
            expiry: transfer
                .expires_at
                .map_or(self.time + HOUR_MS, |time| time.0),
        };
        self.extend_window(
            key,
            if status == Pending {
                executed.expiry
            } else {
                self.time
            },
        );
        let ends_reservation = self.executed.insert(key, executed).is_some();
        let (checks, writer) = (&transfer.repeat_checks, self.get_writer(&key));
        if !status.is_conflict() {
            let filter = self.build_guard_filter(transfer);
            (self.checks).write_guards(key.payer, checks, writer, ends_reservation, filter);
        }
        if checks.is_undated && status != Pending {
            self.checks.write_marker(key, checks, writer);
        }
        if status == Settled {
            *self
                .balances
                .entry((key.payer, transfer.currency))
                .or_default() -= transfer.amount.0 as i64;
            *self
                .balances
                .entry((transfer.payee, transfer.currency))
                .or_default() += transfer.amount.0 as i64;
        }
    }

    fn extend_window(&mut self, key: TransferKey, time: u64) {
        let start = self.window_starts.entry(key).or_default();
        *start = time.max(*start);
    }

    fn build_result(&self, status: TransferStatus) -> TransferResult {
        TransferResult {
            status,
            height: self.height,
            is_duplicate: false,
            is_replay: false,
        }
    }
}
