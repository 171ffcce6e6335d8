//! The state machine that admits the requests of some banks, and routes their answers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_types::{Digest, PublicKey, Refusal, ReplicaStatus, SignedRequest};
use foldhash::{HashMap, HashSet};

use crate::block_matcher::FinishedBlock;
use crate::effect::{ConnectionId, Effect};
use crate::environment::{Environment, check_availability};
use crate::limits::ServiceLimits;
use crate::member::Member;
use crate::pending::{OldIdDeposit, PENDING_TIMEOUT, PendingTable};
use crate::receipts::{CertifiedBlock, Receipts};
use crate::recent_receipts::RecentReceipts;
use crate::shard_id::ShardId;
use crate::submission::{Submission, count_resolutions};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// The connection on which a request has arrived.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub connection: ConnectionId,
    /// The key that the handshake has proved.
    pub key: PublicKey,
    /// The last update of the cluster file that the client has, if it follows them.
    pub update_sequence: Option<u64>,
    /// See [`crate::TurnMonitor::is_behind`].
    pub is_behind: bool,
}

pub struct ServiceShard {
    limits: ServiceLimits,
    /// One entry per registered key that has submitted a request.
    members: HashMap<PublicKey, Member>,
    /// The open connections that have waited for a request.
    connections: HashSet<ConnectionId>,
    pending: PendingTable,
    recent_receipts: RecentReceipts,
    next_expiry_at: Instant,
    effects: VecDeque<Effect>,
}

impl ServiceShard {
    pub fn new(id: ShardId, limits: &ServiceLimits, now: Instant) -> Self {
        Self {
            limits: limits.clone(),
            members: HashMap::default(),
            connections: HashSet::default(),
            pending: PendingTable::new(limits),
            recent_receipts: RecentReceipts::new(id, limits.recent_outcomes.clone()),
            next_expiry_at: now + EXPIRY_INTERVAL,
            effects: VecDeque::new(),
        }
    }

    /// Returns the refusal that the driver must send. Otherwise an effect will answer the request.
    pub fn handle_request(
        &mut self,
        env: &Environment<'_>,
        origin: &Origin,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Instant,
    ) -> Result<(), Refusal> {
        env.authenticate_request(&request, origin.update_sequence)?;
        // Otherwise anyone could use up a bank's limits, or replay its read and see the outcome.
        if request.public_key() != origin.key {
            return Err(Refusal::NotAuthorized);
        }
        check_availability(env.status)?;
        let member =
            (self.members.entry(origin.key)).or_insert_with(|| Member::new(&self.limits, now));
        if !env.is_from_active_bank(&request) {
            member.charge_restricted(&request, now)?;
        }
        member.charge_request(&request, now)?;
        if is_resend && let Some(receipts) = self.recent_receipts.find_receipt(&request) {
            (self.effects).push_back(Effect::SendReceipts(origin.connection, receipts));
            return Ok(());
        }
        env.key_checks.check_key_change(&request)?;
        if origin.is_behind && self.pending.has_member(request.submitter()) {
            return Err(Refusal::Overloaded);
        }
        self.connections.insert(origin.connection);
        if let Some(pending) = self.pending.get_request_mut(&request.digest()) {
            (pending.waiters)
                .retain(|it| *it != origin.connection && self.connections.contains(it));
            pending.waiters.push(origin.connection);
            return Ok(());
        }
        let estimate = || (env.estimate_read_time_us)(&request);
        let charge_us = (member.old_ids).charge_request(request.item_count(), estimate, now)?;
        let deposit = (charge_us > 0.0 && count_resolutions(&request) > 0).then(|| {
            let key = origin.key;
            Box::new(OldIdDeposit { key, charge_us })
        });
        self.pending
            .insert_request(&request, origin.connection, deposit, now)?;
        self.effects.push_back(Effect::Admit(Submission {
            request,
            is_resend,
            is_suspect: member.is_suspect(now),
        }));
        Ok(())
    }

    /// Returns false once the request has been answered, as by a copy in another lane.
    pub fn is_pending(&self, request: &SignedRequest) -> bool {
        self.pending.has_request(&request.digest())
    }

    /// The connection's requests stay pending, since they still occupy the pipeline.
    pub fn handle_close(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    /// The queue, the signature check or the core has refused the request of an [`Effect::Admit`].
    pub fn handle_refusal(&mut self, request: &SignedRequest, refusal: &Refusal, now: Instant) {
        if *refusal == Refusal::InvalidSignature
            && let Some(member) = self.members.get_mut(&request.public_key())
        {
            member.record_invalid_signature(now);
        }
        self.refuse_request(request.digest(), refusal);
    }

    pub fn handle_block(&mut self, block: &FinishedBlock, now: Instant) {
        match block {
            FinishedBlock::Certified(block) => self.answer_requests(block, now),
            FinishedBlock::Uncertified(_) => self.handle_dropped_block(block),
        }
    }

    /// Tells the banks to resend the requests of `block`, for which the driver has no room.
    pub fn handle_dropped_block(&mut self, block: &FinishedBlock) {
        for outcome in &block.get_executed().outcomes {
            self.refuse_request(outcome.request_digest, &Refusal::NotReady);
        }
    }

    /// Takes each status of the core, and refuses every pending request while the node cannot order (P5).
    pub fn handle_status(&mut self, status: &ReplicaStatus, now: Instant) {
        if let Err(refusal) = check_availability(status) {
            self.refuse_old_requests(Duration::ZERO, &refusal, now);
        }
    }

    pub fn handle_tick(&mut self, now: Instant) {
        if now < self.next_expiry_at {
            return;
        }
        self.next_expiry_at = now + EXPIRY_INTERVAL;
        let max_age = self.pending.find_max_age(now);
        self.effects.push_back(Effect::RecordPendingTime(max_age));
        if self.limits.pending_bytes.usage() == 0 {
            self.limits.receipt_delay_ms.set_usage(0);
        }
        if max_age >= PENDING_TIMEOUT {
            self.refuse_old_requests(PENDING_TIMEOUT, &Refusal::NotReady, now);
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Only [`Self::handle_tick`] changes it.
    pub fn poll_deadline(&self) -> Instant {
        self.next_expiry_at
    }

    fn answer_requests(&mut self, block: &Arc<CertifiedBlock>, now: Instant) {
        self.recent_receipts.record_block(block.clone(), now);
        if self.pending.is_empty() {
            return;
        }
        let mut receipt_times = Vec::new();
        let mut indexes_by_connection: BTreeMap<ConnectionId, Vec<usize>> = BTreeMap::new();
        for (index, outcome) in block.executed.outcomes.iter().enumerate() {
            // Any lane can carry a pending request, since its bank may have resent it. Most outcomes
            // are those of other nodes' banks, and the table of members is small enough for the cache.
            if !self.pending.has_member(outcome.submitter) {
                continue;
            }
            let Some(request) = self.pending.remove_request(&outcome.request_digest) else {
                continue;
            };
            if let Some(deposit) = &request.deposit
                && let Some(member) = self.members.get_mut(&deposit.key)
                && let Some(results) = outcome.outcome.get_results()
            {
                (member.old_ids).refund_resolutions(deposit.charge_us, results, now);
            }
            receipt_times.push(now - request.admitted_at);
            for waiter in request.waiters {
                indexes_by_connection.entry(waiter).or_default().push(index);
            }
        }
        if !receipt_times.is_empty() {
            let mean_time = receipt_times.iter().sum::<Duration>() / receipt_times.len() as u32;
            (self.limits.receipt_delay_ms).set_usage(mean_time.as_millis() as usize);
            self.effects
                .push_back(Effect::RecordReceiptTimes(receipt_times));
        }
        for (connection, outcome_indexes) in indexes_by_connection {
            let receipts = Receipts {
                block: block.clone(),
                outcome_indexes,
            };
            self.effects
                .push_back(Effect::SendReceipts(connection, receipts));
        }
    }

    fn refuse_old_requests(&mut self, min_age: Duration, refusal: &Refusal, now: Instant) {
        for digest in self.pending.list_old_requests(min_age, now) {
            self.refuse_request(digest, refusal);
        }
    }

    /// Removes the request, if it is pending, and tells its waiters why.
    fn refuse_request(&mut self, request_digest: Digest, refusal: &Refusal) {
        let Some(request) = self.pending.remove_request(&request_digest) else {
            return;
        };
        for connection in request.waiters {
            self.effects.push_back(Effect::SendRefusal {
                connection,
                request_digest,
                refusal: refusal.clone(),
            });
        }
    }
}
