//! The dispatcher's state, and the start and end of a submission.
//!
//! Every submission completes exactly once, with a verified receipt or an error. A pending request
//! either has a holder, which is a node that it was sent to, or waits in `parked` or `limited`. A large
//! request passes `upload_queue` before it is pending.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, Digest, NodeId, Receipt, SignedRequest};
use smallvec::{SmallVec, smallvec};

use crate::backlog::BacklogTrend;
use crate::config::DispatchConfig;
use crate::effect::{CallId, Effect};
use crate::error::DispatchError;
use crate::monitor::{EntryMonitor, OrderCheck};
use crate::node_set::NodeSet;
use crate::parked::ParkedRequests;
use crate::pending::{LARGE_REQUEST_BYTES, PendingQuery, PendingRequest};
use crate::rate_limits::{LimitedRequests, RateLimitState};
use crate::retries::{EarlierAttempt, FailedRequests};
use crate::router::Router;
use crate::spread::RateMeter;
use crate::statistics::ClientStatistics;
use crate::upload_queue::UploadQueue;
use crate::upload_rates::UploadRates;

/// The timer period while a request is overdue or parked.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The queue of effects returns the memory of a burst down to this many items.
const RETAINED_EFFECT_CAPACITY: usize = 16;

/// The crate's documentation says how to drive it.
pub struct Dispatcher {
    pub(crate) config: DispatchConfig,
    pub(crate) router: Router,
    pub(crate) monitor: EntryMonitor,
    pub(crate) rate_meter: RateMeter,
    /// By sequence number, so the oldest is first.
    pub(crate) pending: BTreeMap<u64, PendingRequest>,
    pub(crate) sequences: foldhash::HashMap<Digest, u64>,
    pub(crate) parked: ParkedRequests,
    /// Reads, and writes.
    pub(crate) limited: [LimitedRequests; 2],
    pub(crate) upload_queue: UploadQueue,
    pub(crate) upload_rates: UploadRates,
    pub(crate) backlog_trend: BacklogTrend,
    pub(crate) failed_requests: FailedRequests,
    /// The overdue requests that are being resent.
    pub(crate) resent: Vec<u64>,
    pub(crate) is_next_sample_newest: bool,
    pub(crate) order_checks: Vec<OrderCheck>,
    pub(crate) queries: BTreeMap<u64, PendingQuery>,
    pub(crate) downloaded_bytes: usize,
    pub(crate) next_sequence: u64,
    /// The time from the submission to the receipt of the last request that got one.
    pub(crate) last_latency: Duration,
    /// The age at which a request is first resent, which follows the recent latency.
    pub(crate) first_resend_delay: Duration,
    /// The same without the nodes' reports. The client asks for those once a request has this age.
    pub(crate) check_delay: Duration,
    pub(crate) last_receipt_at: Duration,
    pub(crate) last_tick_at: Duration,
    /// Until this time, large requests wait for the uplink instead of being resent.
    pub(crate) slow_uplink_until: Duration,
    pub(crate) statistics: ClientStatistics,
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
            first_resend_delay: config.resend_delay,
            check_delay: config.resend_delay,
            config,
            router: Router::new(committee, ranking, seed),
            monitor: EntryMonitor::default(),
            rate_meter: RateMeter::default(),
            pending: BTreeMap::new(),
            sequences: foldhash::HashMap::default(),
            parked: ParkedRequests::default(),
            limited: Default::default(),
            upload_queue: UploadQueue::default(),
            upload_rates: UploadRates::default(),
            backlog_trend: BacklogTrend::default(),
            failed_requests: FailedRequests::default(),
            resent: Vec::new(),
            is_next_sample_newest: false,
            order_checks: Vec::new(),
            queries: BTreeMap::new(),
            downloaded_bytes: 0,
            next_sequence: 0,
            last_latency: Duration::ZERO,
            last_receipt_at: Duration::ZERO,
            last_tick_at: Duration::ZERO,
            slow_uplink_until: Duration::ZERO,
            statistics: ClientStatistics::default(),
        }
    }

    /// Returns the oldest effect that the driver has yet to carry out.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        let effect = self.router.effects.pop_front();
        if effect.is_none() {
            self.router.effects.shrink_to(RETAINED_EFFECT_CAPACITY);
        }
        effect
    }

    /// Starts to connect to the entry node ahead of the first request.
    pub fn handle_connect_request(&mut self, now: Duration) {
        self.router.connect(self.router.get_entry_node(), now);
    }

    /// Returns the time from the submission to the receipt of the last request that got one.
    pub fn get_last_latency(&self) -> Duration {
        self.last_latency
    }

    pub fn get_statistics(&self) -> ClientStatistics {
        ClientStatistics {
            has_standby_connections: (self.router)
                .has_connections_to(self.router.standby_count, self.last_tick_at),
            entry_node: self.router.get_entry_node(),
            entry_node_count: self
                .list_shared_entry_nodes(self.last_tick_at)
                .count()
                .max(1),
            pending_count: self.pending.len() + self.upload_queue.len(),
            ..self.statistics.clone()
        }
    }

    /// Returns the time at which [`Self::handle_tick`] is due, or `None` if the client is idle.
    pub fn poll_deadline(&self) -> Option<Duration> {
        let soon = self.last_tick_at + RETRY_INTERVAL;
        let later = self.last_tick_at + self.config.resend_delay;
        if self.count_waiting_requests() + self.upload_queue.len() > 0 {
            return Some(soon);
        }
        let handshake_deadline = (self.router).find_handshake_deadline(self.config.connect_timeout);
        let later = handshake_deadline.map_or(later, |deadline| deadline.max(soon).min(later));
        match self.pending.first_key_value() {
            Some((_, oldest)) => {
                let allowance =
                    (self.first_resend_delay.min(self.check_delay)).min(self.config.timeout);
                Some((oldest.submitted_at + allowance).min(later).max(soon))
            }
            None => self.router.has_connections().then_some(later),
        }
    }

    /// Starts a submission, which ends with one [`Effect::Complete`] for `call`.
    pub fn handle_submit(&mut self, call: CallId, request: Arc<SignedRequest>, now: Duration) {
        let duplicate = self.sequences.get(&request.digest());
        if let Some(pending) = duplicate.and_then(|sequence| self.pending.get_mut(sequence)) {
            return pending.calls.push(call);
        }
        let limit = self.config.max_pending_count;
        if self.pending.len() + self.upload_queue.len() >= limit {
            let error = DispatchError::TooManyPending { limit };
            return self
                .router
                .effects
                .push_back(Effect::Complete(call, Err(error)));
        }
        if request.encoded_len() > LARGE_REQUEST_BYTES {
            self.upload_queue.push(call, request, now);
            self.start_queued_uploads(now);
        } else {
            self.start_request(request, smallvec![call], now);
        }
    }

    /// Makes `request` pending, and returns its sequence number.
    pub(crate) fn start_request(
        &mut self,
        request: Arc<SignedRequest>,
        calls: SmallVec<[CallId; 1]>,
        now: Duration,
    ) -> u64 {
        let sequence = self.allocate_sequence();
        self.sequences.insert(request.digest(), sequence);
        let earlier_attempt = self.failed_requests.take_attempt(&request);
        let mut pending = PendingRequest {
            earlier_attempt,
            request,
            submitted_at: now,
            held_since: now,
            move_count: 0,
            possible_lanes: earlier_attempt
                .map(|it| it.possible_lanes)
                .unwrap_or_default(),
            parked_at: now,
            holders: SmallVec::new(),
            recipients: NodeSet::default(),
            failed_holders: NodeSet::default(),
            refusers: NodeSet::default(),
            refusals: Vec::new(),
            rate_limit: RateLimitState::new(earlier_attempt.is_some_and(|it| it.is_rate_limited)),
            calls,
        };
        if earlier_attempt.is_none() {
            (self.rate_meter).record_request(pending.request.encoded_len(), now);
            self.record_demand(&mut pending, now);
        }
        self.pending.insert(sequence, pending);
        if !self.parked.is_empty() || !self.route_request(sequence, now) {
            self.parked.insert(sequence, &self.pending[&sequence]);
            self.send_parked(now);
        }
        sequence
    }

    /// Returns the number of pending requests without a holder.
    pub(crate) fn count_waiting_requests(&self) -> usize {
        self.parked.len() + self.count_limited_requests()
    }

    /// Returns the age of the oldest pending request, or zero without one.
    pub(crate) fn get_longest_wait(&self, now: Duration) -> Duration {
        let oldest = self.pending.first_key_value();
        oldest.map_or(Duration::ZERO, |(_, it)| {
            now.saturating_sub(it.submitted_at)
        })
    }

    pub(crate) fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence
    }

    pub(crate) fn remove_request(&mut self, sequence: u64) -> Option<PendingRequest> {
        let pending = self.pending.remove(&sequence)?;
        self.upload_queue.remove_started(sequence);
        self.sequences.remove(&pending.request.digest());
        self.parked.remove(sequence, &pending);
        self.remove_limited_request(sequence, &pending);
        self.resent.retain(|other| *other != sequence);
        pending
            .holders
            .iter()
            .for_each(|holder| self.router.release(holder.node));
        Some(pending)
    }

    pub(crate) fn complete(
        &mut self,
        calls: SmallVec<[CallId; 1]>,
        result: Result<Receipt, DispatchError>,
    ) {
        let results = std::iter::repeat_n(result, calls.len());
        let completions = calls.into_iter().zip(results);
        self.router
            .effects
            .extend(completions.map(|(call, result)| Effect::Complete(call, result)));
    }

    pub(crate) fn fail_request(&mut self, sequence: u64, error: DispatchError) {
        if let Some(pending) = self.remove_request(sequence) {
            self.complete(pending.calls, Err(error));
        }
    }

    /// Fails a request that its caller may submit again.
    pub(crate) fn fail_attempt(&mut self, sequence: u64, error: DispatchError, now: Duration) {
        let pending = &self.pending[&sequence];
        let attempt = EarlierAttempt {
            digest: pending.request.digest(),
            is_rate_limited: pending.rate_limit.is_confirmed,
            first_sequence: (pending.earlier_attempt).map_or(sequence, |it| it.first_sequence),
            possible_lanes: pending.possible_lanes,
        };
        (self.failed_requests).record_failure(&pending.request, attempt, now);
        self.fail_request(sequence, error);
    }

    /// Fails everything that is pending, and closes every connection.
    pub fn handle_shutdown(&mut self) {
        while let Some((&sequence, _)) = self.pending.first_key_value() {
            self.fail_request(sequence, DispatchError::Closed);
        }
        self.fail_queued_uploads(|_, _| Some(DispatchError::Closed));
        for node in self.router.ranking().to_vec() {
            self.router.close(node);
        }
    }
}
