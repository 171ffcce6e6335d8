//! What a client knows about one node: its connection, its last failure and its request window.
//!
//! A failure blocks the node for a back-off and shrinks its window to the requests that it holds,
//! or to one. So a failing node gets one request per back-off, however many are waiting.

use std::time::Duration;

use dimora_types::Refusal;

use crate::error::NodeFailure;
use crate::links::Links;

const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_millis(1500);
const MAX_TIMEOUT_FACTOR: u32 = 3;
/// The age after which a failure no longer describes the node.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);
/// The age after which a refusal no longer shows an outage. In one, it recurs after each back-off.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(2500);
/// An overloaded node refuses again after each back-off.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConnectionState {
    Closed,
    Connecting,
    Open,
}

#[derive(Debug)]
pub(crate) struct NodeHealth {
    /// Of the first link.
    pub connection: ConnectionState,
    pub links: Links,
    /// The requests, lookups and queries that the node holds.
    pub outstanding_count: usize,
    pub last_used_at: Duration,
    /// The start of the handshake. After it, the later of the node's last message and the time when it
    /// was last without work.
    pub silent_since: Duration,
    pub is_ping_outstanding: bool,
    /// A node that answered a query late is asked last before this time.
    pub slow_query_until: Duration,
    /// Of its answers to queries other than long polls.
    pub min_query_latency: Option<Duration>,
    window: usize,
    failure: Option<(NodeFailure, Duration)>,
    /// Set if the client lacked CPU at the time of `failure`.
    pub was_client_late: bool,
    failure_count: u32,
    /// When the node last showed that it has a quorum, unless it has failed since.
    confirmed_at: Option<Duration>,
    blocked_until: Duration,
}

impl NodeHealth {
    pub fn new() -> Self {
        Self {
            connection: ConnectionState::Closed,
            links: Links::default(),
            outstanding_count: 0,
            last_used_at: Duration::ZERO,
            silent_since: Duration::ZERO,
            is_ping_outstanding: false,
            slow_query_until: Duration::ZERO,
            min_query_latency: None,
            window: usize::MAX,
            failure: None,
            was_client_late: false,
            failure_count: 0,
            confirmed_at: None,
            blocked_until: Duration::ZERO,
        }
    }

    pub fn is_blocked(&self, now: Duration) -> bool {
        now < self.blocked_until
    }

    pub fn has_capacity(&self, now: Duration) -> bool {
        !self.is_blocked(now)
            && (self.outstanding_count < self.window || self.get_failure(now).is_none())
    }

    /// A node that is too busy to finish handshakes in time only gets busier if they are restarted,
    /// so the connect timeout grows with its failures.
    pub fn get_connect_timeout(&self, initial_timeout: Duration) -> Duration {
        initial_timeout.saturating_mul(self.failure_count.saturating_add(1).min(MAX_TIMEOUT_FACTOR))
    }

    pub fn failed_at(&self) -> Option<Duration> {
        self.failure.as_ref().map(|(_, time)| *time)
    }

    pub fn get_failure(&self, now: Duration) -> Option<&NodeFailure> {
        let (failure, time) = self.failure.as_ref()?;
        (now < *time + FAILURE_LIFETIME).then_some(failure)
    }

    /// Returns true if the node is down, not ready or without a quorum.
    pub fn is_unavailable(&self, now: Duration) -> bool {
        match &self.failure {
            Some((NodeFailure::Refused(Refusal::Overloaded), _)) => false,
            Some((NodeFailure::Refused(_), time)) => now < *time + REFUSAL_LIFETIME,
            _ => self.get_failure(now).is_some(),
        }
    }

    pub fn reports_no_quorum(&self, now: Duration) -> bool {
        let is_report = matches!(
            self.failure,
            Some((NodeFailure::Refused(Refusal::NoQuorum { .. }), _))
        );
        is_report && self.is_unavailable(now)
    }

    pub fn is_unreachable(&self) -> bool {
        matches!(self.failure, Some((NodeFailure::Unreachable(_), _)))
    }

    /// Returns true if the node would take a request if it had less to do.
    pub fn is_full(&self, now: Duration) -> bool {
        if self.has_capacity(now) {
            self.connection == ConnectionState::Open && self.links.select_link().is_none()
        } else {
            self.get_failure(now) == Some(&NodeFailure::Refused(Refusal::Overloaded))
        }
    }

    /// Returns true if the node holds a message and has not failed since it got the last one, or has just
    /// shown that it has a quorum. Only a node with a quorum refuses a request as overloaded.
    pub fn is_working(&self, now: Duration) -> bool {
        let is_holding = self.outstanding_count > 0 && self.failed_at() < Some(self.last_used_at);
        let is_confirmed = self
            .confirmed_at
            .is_some_and(|time| now < time + CONFIRMATION_LIFETIME);
        self.connection == ConnectionState::Open && (is_holding || is_confirmed)
    }

    /// Returns true if the node refuses as overloaded, or is connected and has yet to say.
    pub fn may_be_overloaded(&self, now: Duration) -> bool {
        match self.get_failure(now) {
            Some(failure) => *failure == NodeFailure::Refused(Refusal::Overloaded),
            None => match self.connection {
                ConnectionState::Closed => false,
                ConnectionState::Connecting => true,
                ConnectionState::Open => self.confirmed_at.is_none() && self.outstanding_count > 0,
            },
        }
    }

    pub fn record_send(&mut self, now: Duration) {
        if self.connection == ConnectionState::Open
            && self.outstanding_count == 0
            && !self.is_ping_outstanding
        {
            self.silent_since = now;
        }
        self.outstanding_count += 1;
        self.last_used_at = now;
    }

    pub fn record_message(&mut self, now: Duration) {
        self.silent_since = now;
        self.is_ping_outstanding = false;
    }

    /// `jitter` scales the back-off, so that clients that failed together do not retry together.
    pub fn record_failure(&mut self, failure: NodeFailure, jitter: f64, now: Duration) {
        // The refusals of requests that were in flight together count as one failure.
        if !self.is_blocked(now) {
            let backoff = INITIAL_BACKOFF.saturating_mul(1 << self.failure_count.min(8));
            self.blocked_until = now + backoff.min(MAX_BACKOFF).mul_f64(jitter);
            self.failure_count = self.failure_count.saturating_add(1);
        }
        self.confirmed_at =
            Some(now).filter(|_| failure == NodeFailure::Refused(Refusal::Overloaded));
        self.window = self.outstanding_count.max(1);
        self.failure = Some((failure, now));
    }

    /// After an overload the window grows by one per receipt, which doubles it per round trip.
    pub fn record_receipt(&mut self, now: Duration) {
        self.failure_count = 0;
        self.window = self.window.saturating_add(1);
        self.record_progress(now);
    }

    /// Notes that the node has a quorum, as any receipt and any pong without a refusal show.
    /// That ends any failure but an overload, since the others say nothing about capacity.
    pub fn record_progress(&mut self, now: Duration) {
        self.confirmed_at = Some(now);
        if self.get_failure(now) != Some(&NodeFailure::Refused(Refusal::Overloaded)) {
            self.clear_failure();
        }
    }

    pub fn record_connection(&mut self, now: Duration) {
        self.connection = ConnectionState::Open;
        self.record_message(now);
        if matches!(
            self.failure,
            Some((
                NodeFailure::Unreachable(_) | NodeFailure::Incompatible(_),
                _
            ))
        ) {
            self.clear_failure();
        }
    }

    fn clear_failure(&mut self) {
        self.failure = None;
        self.window = usize::MAX;
        self.blocked_until = Duration::ZERO;
    }
}
