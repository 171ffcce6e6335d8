//! The client's state machine: which node gets which request, and when. It performs no I/O and
//! takes the time as an argument.
//!
//! Every submission completes exactly once, with a verified receipt or an error. A pending request
//! either has a holder, which is a node that it was sent to, or is in `parked`.

mod entry;
mod health;
mod inputs;
mod moves;
mod probe;
mod queries;
mod resend;
mod router;
mod scheduling_delay;
#[cfg(test)]
mod tests;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Answer, ClientMessage, Committee, Digest, NodeId, Receipt, Refusal, SignedRequest,
};

use self::entry::EntryMonitor;
use self::moves::OrderCheck;
pub(crate) use self::queries::MAX_QUERY_COUNT;
use self::queries::PendingQuery;
use self::router::{NodeSet, Router};
use self::uploads::{LARGE_REQUEST_BYTES, Upload};
use crate::config::ClientConfig;
use crate::error::{ClientError, NodeFailure};
use crate::statistics::ClientStatistics;

/// The timer period while a request is overdue or parked.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) type ReceiptCallback = Box<dyn FnOnce(Result<Receipt, ClientError>) + Send>;
pub(crate) type AnswerCallback = Box<dyn FnOnce(Result<Answer, NodeFailure>) + Send>;

pub(crate) enum Effect {
    Connect(NodeId),
    Send(NodeId, ClientMessage),
    Close(NodeId),
    Complete(ReceiptCallback, Result<Receipt, ClientError>),
    Answer(AnswerCallback, Result<Answer, NodeFailure>),
    /// Sign a read, and pass it to [`Dispatcher::submit_probe`].
    SignProbe,
}

#[derive(Clone, Copy)]
struct Holder {
    node: NodeId,
    sent_at: Duration,
}

struct PendingRequest {
    request: Arc<SignedRequest>,
    submitted_at: Duration,
    /// When the resend delay started, plus the time without a holder, for which no node is to blame.
    held_since: Duration,
    /// The number of nodes that were shown to hold the request.
    move_count: usize,
    /// When the request last had no holder left.
    parked_at: Duration,
    /// In the order of sending.
    holders: Vec<Holder>,
    /// Every node that the request was ever sent to.
    recipients: NodeSet,
    /// Up to f nodes that have failed the request in a row. The request avoids those that have ended
    /// their own back-off, and so reaches a correct node within f+1 attempts.
    failed_holders: NodeSet,
    /// The nodes that call the request invalid.
    refusers: NodeSet,
    refusals: Vec<Refusal>,
    /// More than one if the same request was submitted again while it was pending.
    callbacks: Vec<ReceiptCallback>,
}

pub(crate) struct Dispatcher {
    config: ClientConfig,
    router: Router,
    monitor: EntryMonitor,
    /// By sequence number, so the oldest is first.
    pending: BTreeMap<u64, PendingRequest>,
    sequences: foldhash::HashMap<Digest, u64>,
    parked: BTreeSet<u64>,
    /// The overdue requests that are being resent.
    resent: Vec<u64>,
    is_next_sample_newest: bool,
    order_checks: Vec<OrderCheck>,
    queries: BTreeMap<u64, PendingQuery>,
    next_sequence: u64,
    /// The requests before this one would probably time out before their receipt, if they were sent now.
    first_timely_sequence: u64,
    /// The time from the submission to the receipt of the last request that got one.
    last_latency: Duration,
    /// The age at which a request is first resent, which follows the recent latency.
    first_resend_delay: Duration,
    last_receipt_at: Duration,
    last_tick_at: Duration,
    /// Until this time, large requests wait for the uplink instead of being resent.
    slow_uplink_until: Duration,
    statistics: ClientStatistics,
}

impl Dispatcher {
    /// `ranking` lists every node once, best first. `seed` must be secret from the nodes.
    pub fn new(
        committee: &Committee,
        ranking: Vec<NodeId>,
        config: ClientConfig,
        seed: u64,
    ) -> Self {
        Self {
            first_resend_delay: config.resend_delay,
            config,
            router: Router::new(committee, ranking, seed),
            monitor: EntryMonitor::default(),
            pending: BTreeMap::new(),
            sequences: foldhash::HashMap::default(),
            parked: BTreeSet::new(),
            resent: Vec::new(),
            is_next_sample_newest: false,
            order_checks: Vec::new(),
            queries: BTreeMap::new(),
            next_sequence: 0,
            first_timely_sequence: 0,
            last_latency: Duration::ZERO,
            last_receipt_at: Duration::ZERO,
            last_tick_at: Duration::ZERO,
            slow_uplink_until: Duration::ZERO,
            statistics: ClientStatistics::default(),
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.router.effects)
    }

    pub fn connect_entry_node(&mut self, now: Duration) {
        self.router.connect(self.router.get_entry_node(), now);
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        ClientStatistics {
            has_standby_connections: self.router.has_standby_connections(self.last_tick_at),
            entry_node: self.router.get_entry_node(),
            pending_count: self.pending.len(),
            ..self.statistics.clone()
        }
    }

    /// Returns the time at which [`Self::handle_tick`] is due, or `None` if the client is idle.
    pub fn get_deadline(&self) -> Option<Duration> {
        let soon = self.last_tick_at + RETRY_INTERVAL;
        let later = self.last_tick_at + self.config.resend_delay;
        if !self.parked.is_empty() {
            return Some(soon);
        }
        let handshake_deadline = (self.router).find_handshake_deadline(self.config.connect_timeout);
        let later = handshake_deadline.map_or(later, |deadline| deadline.max(soon).min(later));
        match self.pending.first_key_value() {
            Some((_, oldest)) => {
                let allowance = self.first_resend_delay.min(self.config.timeout);
                Some((oldest.submitted_at + allowance).min(later).max(soon))
            }
            None => self.router.has_connections().then_some(later),
        }
    }

    pub fn submit(
        &mut self,
        request: Arc<SignedRequest>,
        callback: ReceiptCallback,
        now: Duration,
    ) {
        let duplicate = self.sequences.get(&request.digest());
        if let Some(pending) = duplicate.and_then(|sequence| self.pending.get_mut(sequence)) {
            return pending.callbacks.push(callback);
        }
        let limit = self.config.max_pending_count;
        if self.pending.len() >= limit {
            let error = ClientError::TooManyPending { limit };
            return self
                .router
                .effects
                .push(Effect::Complete(callback, Err(error)));
        }
        let sequence = self.allocate_sequence();
        self.sequences.insert(request.digest(), sequence);
        let pending = PendingRequest {
            request,
            submitted_at: now,
            held_since: now,
            move_count: 0,
            parked_at: now,
            holders: Vec::new(),
            recipients: NodeSet::default(),
            failed_holders: NodeSet::default(),
            refusers: NodeSet::default(),
            refusals: Vec::new(),
            callbacks: vec![callback],
        };
        self.pending.insert(sequence, pending);
        if !self.parked.is_empty() || !self.add_holder(sequence, now) {
            self.parked.insert(sequence);
            self.send_parked(now);
        }
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence
    }

    /// Sends a request to one more node. Returns false if no node can take it now.
    fn add_holder(&mut self, sequence: u64, now: Duration) -> bool {
        let Some(pending) = self.pending.get_mut(&sequence) else {
            return false;
        };
        let mut excluded = pending.refusers;
        pending
            .holders
            .iter()
            .for_each(|holder| excluded.insert(holder.node));
        let mut avoided = excluded;
        for &node in self.router.ranking() {
            if pending.failed_holders.contains(node)
                && self.router.health(node).failed_at().is_none()
            {
                avoided.insert(node);
            }
        }
        let preferred = self.router.select_node(avoided, now);
        let Some(node) = preferred.or_else(|| self.router.select_node(excluded, now)) else {
            return false;
        };
        let is_resend = pending.recipients.count() > 0;
        pending.recipients.insert(node);
        if pending.holders.is_empty() {
            pending.held_since += now.saturating_sub(pending.parked_at);
        }
        pending.holders.push(Holder { node, sent_at: now });
        self.statistics.resend_count += u64::from(is_resend);
        let (request, byte_count) = (pending.request.clone(), pending.request.encoded_len());
        let mut upload = Upload {
            sequence,
            is_copy: pending.holders.len() > 1,
            sent_at: now,
            byte_count: None,
        };
        let is_large = byte_count > LARGE_REQUEST_BYTES;
        if is_large && self.router.health(node).pings.is_empty() {
            self.router.connect(node, now);
            self.router.send_ping(node, Some(upload), now);
        }
        self.router
            .send(node, ClientMessage::Submit { request, is_resend }, now);
        if is_large {
            upload.byte_count = Some(byte_count);
            self.router.send_ping(node, Some(upload), now);
        }
        true
    }

    /// Returns true if `node` was a holder of the request.
    fn remove_holder(&mut self, sequence: u64, node: NodeId, now: Duration) -> bool {
        let Some(pending) = self.pending.get_mut(&sequence) else {
            return false;
        };
        let Some(index) = pending
            .holders
            .iter()
            .position(|holder| holder.node == node)
        else {
            return false;
        };
        pending.holders.remove(index);
        pending.failed_holders.insert(node);
        if pending.failed_holders.count() >= self.router.weak_quorum {
            pending.failed_holders = NodeSet::default();
        }
        self.router.release(node);
        if pending.holders.is_empty() {
            pending.parked_at = now;
            self.parked.insert(sequence);
        }
        true
    }

    /// Stops waiting for `node` on every request that it holds.
    fn release_requests(&mut self, node: NodeId, now: Duration) {
        if self.router.health(node).outstanding_count > 0 {
            for sequence in self.pending.keys().copied().collect::<Vec<_>>() {
                self.remove_holder(sequence, node, now);
            }
        }
    }

    /// Sends parked requests, oldest first, until no node can take more. Those about to time out go
    /// last and newest first: under overload, every request would otherwise be sent too late.
    fn send_parked(&mut self, now: Duration) {
        let mut start = self.first_timely_sequence;
        while let Some(&sequence) = self.parked.range(start..).next() {
            if !self.try_send_parked(sequence, now) {
                return;
            }
            start = sequence + 1;
        }
        let mut end = self.first_timely_sequence;
        while let Some(&sequence) = self.parked.range(..end).next_back()
            && self.try_send_parked(sequence, now)
        {
            end = sequence;
        }
    }

    /// Returns false if no node can take any request now.
    fn try_send_parked(&mut self, sequence: u64, now: Duration) -> bool {
        if self.add_holder(sequence, now) {
            return self.parked.remove(&sequence);
        }
        self.pending[&sequence].refusers.count() > 0
    }

    fn remove_request(&mut self, sequence: u64) -> Option<PendingRequest> {
        let pending = self.pending.remove(&sequence)?;
        self.sequences.remove(&pending.request.digest());
        self.parked.remove(&sequence);
        self.resent.retain(|other| *other != sequence);
        pending
            .holders
            .iter()
            .for_each(|holder| self.router.release(holder.node));
        Some(pending)
    }

    fn complete(&mut self, pending: PendingRequest, result: Result<Receipt, ClientError>) {
        let results = std::iter::repeat_n(result, pending.callbacks.len());
        let completions = pending.callbacks.into_iter().zip(results);
        self.router
            .effects
            .extend(completions.map(|(call, result)| Effect::Complete(call, result)));
    }

    fn fail_request(&mut self, sequence: u64, error: ClientError) {
        if let Some(pending) = self.remove_request(sequence) {
            self.complete(pending, Err(error));
        }
    }

    /// Fails everything that is pending, and closes every connection.
    pub fn shut_down(&mut self) {
        while let Some((&sequence, _)) = self.pending.first_key_value() {
            self.fail_request(sequence, ClientError::Closed);
        }
        for node in self.router.ranking().to_vec() {
            self.router.close(node);
        }
    }
}
