//! Takes submissions, and sends the queued requests, oldest first, to the nodes that have credit.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, Digest, NodeId, Receipt, SignedRequest};

use crate::api::{Effect, Link, ReceiptCallback};
use crate::config::DispatchConfig;
use crate::error::ClientError;
use crate::failover::Failover;
use crate::lookups::LookupTable;
use crate::overload::OverloadDetector;
use crate::pool::ConnectionPool;
use crate::probes::ProbeTable;
use crate::queries::QueryTable;
use crate::recovery::Recovery;
use crate::retries::RetryTable;
use crate::statistics::ClientStatistics;
use crate::table::{Holder, PendingRequest, RequestTable};

/// A receipt that another node has delivered, and that the node that ordered the request owes.
pub(crate) struct MissingReceipt {
    pub digest: Digest,
    pub lane_owner: NodeId,
    pub sender: NodeId,
    pub deadline: Duration,
}

pub struct Dispatcher {
    pub(crate) config: DispatchConfig,
    pub(crate) pool: ConnectionPool,
    pub(crate) table: RequestTable,
    pub(crate) failover: Failover,
    pub(crate) lookups: LookupTable,
    pub(crate) probes: ProbeTable,
    pub(crate) queries: QueryTable,
    pub(crate) overload: OverloadDetector,
    pub(crate) missing_receipt: Option<MissingReceipt>,
    pub(crate) recovery: Option<Recovery>,
    pub(crate) retries: RetryTable,
    pub(crate) last_receipt_at: Duration,
    pub(crate) last_tick_at: Duration,
    resend_count: u64,
}

impl Dispatcher {
    /// `ranking` lists every node once, best first. `seed` must be secret from the nodes.
    pub fn new(
        committee: &Committee,
        ranking: Vec<NodeId>,
        config: DispatchConfig,
        seed: u64,
    ) -> Self {
        Self {
            pool: ConnectionPool::new(committee, seed),
            table: RequestTable::default(),
            failover: Failover::new(committee, ranking, config.entry_node, config.resend_delay),
            lookups: LookupTable::default(),
            probes: ProbeTable::default(),
            queries: QueryTable::default(),
            overload: OverloadDetector::new(config.overload_timeout.map(|it| it / 2)),
            missing_receipt: None,
            recovery: None,
            retries: RetryTable::new(config.max_pending_count, config.timeout),
            last_receipt_at: Duration::ZERO,
            last_tick_at: Duration::ZERO,
            resend_count: 0,
            config,
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.pool.effects)
    }

    pub fn connect_entry_node(&mut self, now: Duration) {
        self.pool.connect(self.get_entry_node(), now);
    }

    /// Returns the best node with an open connection, or else the best node.
    pub(crate) fn get_entry_node(&self) -> NodeId {
        let ranking = self.failover.ranking();
        *(ranking.iter().find(|node| self.pool.is_open(**node))).unwrap_or(&ranking[0])
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        let standby_nodes = self.failover.standby_nodes();
        ClientStatistics {
            has_standby_connections: standby_nodes.iter().all(|node| self.pool.is_open(*node)),
            entry_node: self.get_entry_node(),
            pending_count: self.table.requests().len(),
            resend_count: self.resend_count,
            connection_count: self.pool.connection_count,
            move_count: self.failover.move_count,
            slow_nodes: self.failover.reports.clone(),
        }
    }

    /// Fails if a request would be refused now, so that the caller need not sign it. `work` is an
    /// estimate, which counts as offered if this fails.
    pub fn check_capacity(&mut self, work: u64) -> Result<(), ClientError> {
        self.check_pending_count()?;
        if self.overload.is_queue_full(self.table.queued_work()) {
            self.overload.record_offer(work);
            return Err(ClientError::Overloaded);
        }
        Ok(())
    }

    fn check_pending_count(&self) -> Result<(), ClientError> {
        let limit = self.config.max_pending_count;
        if self.table.requests().len() >= limit {
            return Err(ClientError::TooManyPending { limit });
        }
        Ok(())
    }

    pub fn submit(
        &mut self,
        request: Arc<SignedRequest>,
        callback: ReceiptCallback,
        now: Duration,
    ) {
        let duplicate = self.table.find_sequence(&request.digest());
        if let Some(pending) = duplicate.and_then(|sequence| self.table.get_mut(sequence)) {
            return pending.callbacks.push(callback);
        }
        let attempt = self.retries.take_attempt(&request, now);
        let priority = attempt.map(|it| it.priority);
        // A retry has been counted as offered, and keeps its position.
        let capacity = match priority {
            Some(_) => self.check_pending_count(),
            None => self.check_capacity(request.compute_work()),
        };
        if let Err(error) = capacity {
            return (self.pool.effects).push(Effect::Complete(callback, Err(error)));
        }
        if priority.is_none() {
            self.overload.record_offer(request.compute_work());
            if let Some(recovery) = &mut self.recovery {
                recovery.record_offer(request.compute_work());
            }
        }
        let sequence = self.table.next_sequence();
        self.table.insert(request, callback, priority, now);
        if let Some(node) = attempt.and_then(|it| it.holder)
            && !self.failover.list_distrusted_nodes(now).contains(node)
            && self.pool.health(node).has_capacity(now)
            && let Some(link) = self.pool.select_resend_link(node, now)
        {
            self.send_request(sequence, link, now);
        }
        self.send_queued(now);
    }

    pub(crate) fn send_queued(&mut self, now: Duration) {
        self.refuse_queued_requests(now);
        let is_blocked = !self.assign_nodes(now);
        self.update_recovery(is_blocked, now);
        if self.recovery.is_some() {
            // The largest banks send less than they offer at first, but the cluster will carry their load.
            return self.overload.exempt_backlog(self.table.next_sequence());
        }
        let is_full = is_blocked
            && self
                .pool
                .is_cluster_full(self.failover.list_distrusted_nodes(now), now);
        self.overload.update(is_blocked, is_full, now);
    }

    /// `is_blocked` says that a request has found no node.
    fn update_recovery(&mut self, is_blocked: bool, now: Duration) {
        let is_outage = is_blocked
            && now >= self.last_receipt_at + self.config.resend_delay
            && self.pool.list_unavailable_nodes(now).count() > self.pool.weak_quorum;
        if is_outage && let Some(oldest) = self.table.requests().values().next() {
            let started_at = oldest.submitted_at.max(self.last_receipt_at);
            // After a receipt, it is a new outage.
            (self.recovery).take_if(|it| it.outage_started_at() < self.last_receipt_at);
            let recovery = Recovery::new(started_at, self.table.total_work());
            self.recovery.get_or_insert(recovery).extend_outage(now);
        }
        let is_queue_empty = self.table.queued().is_empty();
        (self.recovery).take_if(|it| it.has_ended(is_queue_empty, self.last_receipt_at, now));
    }

    /// Returns false if a request found no node.
    fn assign_nodes(&mut self, now: Duration) -> bool {
        let mut start = Bound::Unbounded;
        while let Some(&key) = self.table.queued().range((start, Bound::Unbounded)).next() {
            if self
                .recovery
                .as_ref()
                .is_some_and(|it| !it.has_room(self.table.get_held_work()))
            {
                break;
            }
            let sequence = key.sequence;
            let pending = &self.table.requests()[&sequence];
            let (refusers, distrusted) = (
                pending.list_refusers(),
                self.failover.list_distrusted_nodes(now),
            );
            let (ranking, allowance) = (self.failover.ranking(), self.config.resend_delay);
            let mut select_link =
                |excluded| (self.pool).select_link(ranking, excluded, distrusted, allowance, now);
            // A node can end its own back-off, so two hostile ones could otherwise alternate forever.
            let mut excluded = refusers.union(pending.failed_holders);
            // Neighbours tend to be full or hostile together.
            if pending.late_failure_count > 1 {
                excluded = excluded.union(self.failover.list_nearest_nodes());
            }
            let link = match select_link(excluded) {
                None if excluded != refusers => select_link(refusers),
                link => link,
            };
            match link {
                Some(link) => self.send_request(sequence, link, now),
                None if refusers.count() == 0 => return false,
                None => {}
            }
            start = Bound::Excluded(key);
        }
        true
    }

    /// A request that a node has failed already is looked up sooner, or hostile nodes could take turns.
    pub(crate) fn send_request(&mut self, sequence: u64, link: Link, now: Duration) {
        let pending = &self.table.requests()[&sequence];
        let (request, is_resend) = (pending.request.clone(), pending.is_sent());
        let mut lookup_delay = self.failover.get_lookup_delay(now);
        if is_resend {
            self.resend_count += 1;
            lookup_delay /= 2;
        } else {
            self.overload.record_send(request.compute_work());
        }
        self.table
            .add_holder(sequence, Holder { link, sent_at: now });
        self.table
            .schedule_lookup(sequence, Some(now + lookup_delay));
        self.pool.send_request(link, request, is_resend, now);
    }

    /// Returns true if `node` was a holder of the request. One that fails it late is avoided.
    pub(crate) fn remove_holder(&mut self, sequence: u64, node: NodeId, now: Duration) -> bool {
        let Some(holder) = self.table.remove_holder(sequence, node) else {
            return false;
        };
        self.pool.release_request(holder.link);
        let is_late = now > holder.sent_at + self.config.resend_delay / 2;
        if let Some(pending) = self.table.get_mut(sequence) {
            pending.late_failure_count += u32::from(is_late);
            pending.failed_holders.insert(node);
            if pending.failed_holders.count() >= self.pool.weak_quorum {
                pending.failed_holders = Default::default();
            }
        }
        if is_late {
            self.failover.record_late_failure(node, now);
        }
        true
    }

    /// Stops waiting for `node` on every request that it holds.
    pub(crate) fn release_requests(&mut self, node: NodeId, now: Duration) {
        if self.pool.health(node).outstanding_count > 0 {
            for sequence in self.table.requests().keys().copied().collect::<Vec<_>>() {
                self.remove_holder(sequence, node, now);
            }
        }
    }

    pub(crate) fn distrust_node(&mut self, node: NodeId, reason: &str, now: Duration) {
        self.failover.distrust_node(node, reason, now);
        self.update_ranking(now);
    }

    pub(crate) fn update_ranking(&mut self, now: Duration) {
        (self.failover).update_ranking(self.pool.list_unavailable_nodes(now), now);
    }

    pub(crate) fn complete(
        &mut self,
        pending: PendingRequest,
        result: Result<Receipt, ClientError>,
    ) {
        for holder in pending.holders() {
            self.pool.release_request(holder.link);
        }
        let results = std::iter::repeat_n(result, pending.callbacks.len());
        let completions = pending.callbacks.into_iter().zip(results);
        (self.pool.effects)
            .extend(completions.map(|(call, result)| Effect::Complete(call, result)));
    }

    pub(crate) fn fail_request(&mut self, sequence: u64, error: ClientError) {
        if let Some(pending) = self.table.remove(sequence) {
            self.complete(pending, Err(error));
        }
    }

    /// Fails everything that is pending, and closes every connection.
    pub fn shut_down(&mut self) {
        while let Some((&sequence, _)) = self.table.requests().first_key_value() {
            self.fail_request(sequence, ClientError::Closed);
        }
        for &node in self.failover.ranking() {
            self.pool.close(node);
        }
    }
}
