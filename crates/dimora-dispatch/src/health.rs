//! What a client knows about one node: its connection, its last failure and its request window.
//!
//! A failure blocks the node for a back-off and shrinks its window to the requests that it holds,
//! or to one. So a failing node gets one request per back-off, however many are waiting.

use std::ops::Range;
use std::time::Duration;

use dimora_types::Refusal;

use crate::error::NodeFailure;
use crate::pings::Pings;
use crate::request_class::RequestClass;
use crate::router::Demotion;
use crate::send_window::SendWindow;

const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_millis(1500);
const MAX_TIMEOUT_FACTOR: u32 = 3;
const LATENCY_SAMPLE_COUNT: u32 = 256;
/// The age after which a failure no longer describes the node.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);
/// The age after which a refusal no longer shows an outage or an overload. In one, it recurs after each back-off.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(2500);

/// For this long after a refusal, the window grows by one per this many receipts.
const SLOW_GROWTH_DURATION: Duration = Duration::from_secs(1);
const SLOW_GROWTH_DIVISOR: u64 = 4;

/// Late failures count separately if they are this far apart.
const LATE_FAILURE_SPACING: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConnectionState {
    Closed,
    Connecting,
    Open,
}

#[derive(Debug)]
pub(crate) struct NodeHealth {
    pub connection: ConnectionState,
    /// The requests and queries that the node holds.
    pub outstanding_count: usize,
    pub last_used_at: Duration,
    /// The start of the handshake's current round trip. After the handshake, the later of the node's
    /// last message and the time when it was last without work.
    pub silent_since: Duration,
    /// Unset once the attempt to connect has needed another handshake, as for a new key.
    pub is_first_handshake: bool,
    /// Set once the node has proved its key in the current attempt to connect.
    pub is_key_proved: bool,
    pub is_ping_outstanding: bool,
    /// The time of the first ping that another node has answered while this one sent nothing. See `silence.rs`.
    pub suspected_at: Option<Duration>,
    pub is_silent: bool,
    pub pings: Pings,
    pub send_window: SendWindow,
    pub resolution_window: SendWindow,
    /// The back-off after the refusal of a resolution.
    resolutions_blocked_until: Duration,
    /// Set while the node holds a barrier that it will return once it can order requests again.
    pub is_awaiting_availability: bool,
    /// See `congestion.rs`.
    pub checked_at: Duration,
    pub congested_until: Duration,
    pub demotion: Demotion,
    /// A node that answered a query late is asked last before this time.
    pub slow_query_until: Duration,
    /// See [`Dispatcher::get_download_time`](crate::Dispatcher::get_download_time).
    pub download_time: Duration,
    /// The later of the last progress of a large message and the time when the node was last without work.
    pub download_progress_at: Duration,
    /// Of the small requests that went to this node first. Zero until the first receipt.
    pub smoothed_latency: Duration,
    /// The later of the last receipt from the node's lane and the time when it was last without work.
    pub ordered_at: Duration,
    window: usize,
    receipt_count: u64,
    /// Until this time the window outlasts other failures and their end.
    overloaded_until: Duration,
    failure: Option<(NodeFailure, Duration)>,
    /// Set if the client lacked CPU at the time of `failure`.
    pub was_client_late: bool,
    failure_count: u32,
    blocked_until: Duration,
    pub late_failure_count: u32,
    late_failure_at: Duration,
}

impl NodeHealth {
    pub fn new() -> Self {
        Self {
            connection: ConnectionState::Closed,
            outstanding_count: 0,
            last_used_at: Duration::ZERO,
            silent_since: Duration::ZERO,
            is_first_handshake: true,
            is_key_proved: false,
            is_ping_outstanding: false,
            suspected_at: None,
            is_silent: false,
            pings: Pings::default(),
            send_window: SendWindow::default(),
            resolution_window: SendWindow::default(),
            resolutions_blocked_until: Duration::ZERO,
            is_awaiting_availability: false,
            checked_at: Duration::ZERO,
            congested_until: Duration::ZERO,
            demotion: Demotion::default(),
            slow_query_until: Duration::ZERO,
            download_time: Duration::ZERO,
            download_progress_at: Duration::ZERO,
            smoothed_latency: Duration::ZERO,
            ordered_at: Duration::ZERO,
            window: usize::MAX,
            receipt_count: 0,
            overloaded_until: Duration::ZERO,
            failure: None,
            was_client_late: false,
            failure_count: 0,
            blocked_until: Duration::ZERO,
            late_failure_count: 0,
            late_failure_at: Duration::ZERO,
        }
    }

    pub fn is_blocked(&self, now: Duration) -> bool {
        now < self.blocked_until
    }

    pub fn has_capacity(&self, now: Duration) -> bool {
        !self.is_blocked(now)
            && !self.is_silent
            && (self.outstanding_count < self.window
                || (self.get_failure(now).is_none() && now >= self.overloaded_until))
    }

    /// Returns true if the node can take a request that needs its send window, given room in that. A full
    /// request window admits one such request at a time, whose barrier lifts it unless the node refuses again.
    pub fn has_capacity_for_small_request(&self, now: Duration) -> bool {
        self.has_capacity(now) || (!self.is_blocked(now) && self.send_window.is_drained())
    }

    /// Returns true if the node has refused only other requests than resolutions, and those as overloaded.
    pub fn is_open_to_resolutions(&self, now: Duration) -> bool {
        self.is_overloaded(now)
            && now >= self.resolutions_blocked_until
            && !self.is_silent
            && !self.resolution_window.is_disabled
    }

    pub fn get_send_window(&self, class: RequestClass) -> &SendWindow {
        match class {
            RequestClass::Resolutions => &self.resolution_window,
            RequestClass::Others => &self.send_window,
        }
    }

    pub fn get_send_window_mut(&mut self, class: RequestClass) -> &mut SendWindow {
        match class {
            RequestClass::Resolutions => &mut self.resolution_window,
            RequestClass::Others => &mut self.send_window,
        }
    }

    pub fn list_send_windows_mut(&mut self) -> [&mut SendWindow; 2] {
        [&mut self.resolution_window, &mut self.send_window]
    }

    /// Call it after [`Self::record_failure`], for a small request that the node has refused as overloaded.
    pub fn record_refusal(&mut self, class: RequestClass, byte_count: usize, now: Duration) {
        (self.get_send_window_mut(class)).record_refusal(byte_count, now);
        if class == RequestClass::Resolutions {
            self.resolutions_blocked_until = self.blocked_until;
        }
    }

    /// Returns the offset of a barrier that the caller must send now, if one is due.
    pub fn poll_barrier(&mut self, class: RequestClass, now: Duration) -> Option<u64> {
        let is_limited = now < self.overloaded_until && self.outstanding_count >= self.window;
        let offset = (self.get_send_window_mut(class)).poll_barrier(is_limited, now)?;
        Some(offset | class.get_barrier_flag())
    }

    /// A node that is too busy to finish handshakes in time only gets busier if they are restarted,
    /// so the connect timeout grows with its failures. A later handshake counts as a retry, since a
    /// request would give up before a second attempt had repeated the earlier ones.
    pub fn get_connect_timeout(&self, initial_timeout: Duration) -> Duration {
        let retry_count = self.failure_count.max(u32::from(!self.is_first_handshake));
        initial_timeout.saturating_mul(retry_count.saturating_add(1).min(MAX_TIMEOUT_FACTOR))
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

    pub fn is_overloaded(&self, now: Duration) -> bool {
        let overloaded = NodeFailure::Refused(Refusal::Overloaded);
        (self.failure.as_ref())
            .is_some_and(|(failure, time)| *failure == overloaded && now < *time + REFUSAL_LIFETIME)
    }

    /// Returns true if the node refuses or queues the bank's requests, or an earlier refusal limits them.
    pub fn is_limiting(&self, now: Duration) -> bool {
        let is_limited = now < self.overloaded_until && self.outstanding_count >= self.window;
        !self.is_silent
            && (self.is_overloaded(now)
                || self.send_window.is_queueing(now)
                || self.resolution_window.is_queueing(now)
                || is_limited)
    }

    pub fn reports_no_quorum(&self, now: Duration) -> bool {
        self.is_pushing_back() && self.is_unavailable(now)
    }

    pub fn is_unreachable(&self) -> bool {
        matches!(self.failure, Some((NodeFailure::Unreachable(_), _)))
    }

    /// Returns true if the node's last refusal may describe the whole cluster.
    pub fn is_pushing_back(&self) -> bool {
        use Refusal::{NoQuorum, Overloaded};
        matches!(
            self.failure,
            Some((NodeFailure::Refused(Overloaded | NoQuorum { .. }), _))
        )
    }

    /// Returns true if the node holds requests, and has not failed since it got the last one.
    pub fn has_admitted_requests(&self) -> bool {
        self.connection == ConnectionState::Open
            && self.outstanding_count > 0
            && self.failed_at() < Some(self.last_used_at)
    }

    /// Returns true if requests wait for the last round trip of a handshake, so the node is running.
    pub fn is_about_to_admit(&self) -> bool {
        self.connection == ConnectionState::Connecting
            && self.is_key_proved
            && self.outstanding_count > 0
    }

    pub fn record_send(&mut self, now: Duration) {
        if self.connection == ConnectionState::Open
            && self.outstanding_count == 0
            && !self.is_ping_outstanding
        {
            self.silent_since = now;
        }
        if self.outstanding_count == 0 {
            self.ordered_at = now;
            self.download_progress_at = now;
        }
        self.outstanding_count += 1;
        self.last_used_at = now;
    }

    pub fn record_message(&mut self, now: Duration) {
        self.silent_since = now;
        self.forget_silence();
    }

    pub fn forget_silence(&mut self) {
        self.is_ping_outstanding = false;
        self.suspected_at = None;
        self.is_silent = false;
    }

    pub fn record_barrier(&mut self, offset: u64, now: Duration) {
        self.record_message(now);
        let class = RequestClass::from_barrier(offset);
        let window = self.get_send_window_mut(class);
        // The node admits requests again, and the send window measures how many.
        if window.record_barrier(offset ^ class.get_barrier_flag(), now) && !self.is_blocked(now) {
            self.window = usize::MAX;
            self.failure_count = 0;
        }
        if std::mem::take(&mut self.is_awaiting_availability) {
            self.send_window.record_recovery(now);
            self.record_progress(now);
        }
    }

    /// `jitter` scales the back-off, so that clients that failed together do not retry together.
    pub fn record_failure(&mut self, failure: NodeFailure, jitter: f64, now: Duration) {
        // A node that has returned from an outage with little room is not at fault again.
        if failure == NodeFailure::Refused(Refusal::Overloaded) && self.failure.is_none() {
            self.failure_count = 0;
        }
        // The refusals of requests that were in flight together count as one failure.
        if !self.is_blocked(now) {
            let backoff = INITIAL_BACKOFF.saturating_mul(1 << self.failure_count.min(8));
            self.blocked_until = now + backoff.min(MAX_BACKOFF).mul_f64(jitter);
            self.failure_count = self.failure_count.saturating_add(1);
        }
        self.window = self.outstanding_count.max(1);
        match failure {
            NodeFailure::Refused(Refusal::Overloaded) => {
                self.overloaded_until = now + FAILURE_LIFETIME;
            }
            // The node has no pending requests left, and the window of 1 that an outage leaves says
            // nothing about its capacity afterwards.
            NodeFailure::Refused(Refusal::NoQuorum { .. }) => self.overloaded_until = now,
            _ => {}
        }
        self.failure = Some((failure, now));
    }

    /// After an overload the window grows by one per receipt, which doubles it per round trip. Just after a
    /// refusal it grows more slowly, or the node would refuse as many requests as it serves.
    pub fn record_receipt(&mut self, now: Duration) {
        self.failure_count = 0;
        self.receipt_count += 1;
        let is_cautious =
            self.is_overloaded(now) && self.failed_at() > now.checked_sub(SLOW_GROWTH_DURATION);
        if !is_cautious || self.receipt_count.is_multiple_of(SLOW_GROWTH_DIVISOR) {
            self.window = self.window.saturating_add(1);
        }
        self.record_progress(now);
    }

    /// A busy bank gets many receipts with each block, and the average spans several blocks.
    pub fn record_latency(&mut self, latency: Duration) {
        self.smoothed_latency = match self.smoothed_latency {
            Duration::ZERO => latency,
            last => (last * (LATENCY_SAMPLE_COUNT - 1) + latency) / LATENCY_SAMPLE_COUNT,
        };
    }

    /// Notes that the node has ordered a request or delivered a receipt, even a redundant one.
    /// That ends any failure but an overload, since the others say nothing about capacity.
    pub fn record_progress(&mut self, now: Duration) {
        if self.get_failure(now) != Some(&NodeFailure::Refused(Refusal::Overloaded)) {
            self.clear_failure();
        }
    }

    pub fn record_connection(&mut self, now: Duration) {
        self.connection = ConnectionState::Open;
        // The last step of the handshake has just taken one round trip.
        let round_trip = now.saturating_sub(self.silent_since);
        for window in self.list_send_windows_mut() {
            window.record_connection(round_trip);
        }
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

    /// Notes that the node failed a request only after holding it, and returns how often it has
    /// done so in a row.
    pub fn record_late_failure(&mut self, now: Duration) -> u32 {
        let spacing = now.saturating_sub(self.late_failure_at);
        if spacing >= LATE_FAILURE_SPACING.end {
            self.late_failure_count = 0;
        }
        if spacing >= LATE_FAILURE_SPACING.start {
            self.late_failure_count = self.late_failure_count.saturating_add(1);
            self.late_failure_at = now;
        }
        self.late_failure_count
    }

    pub fn clear_failure(&mut self) {
        self.failure = None;
        self.blocked_until = Duration::ZERO;
    }
}
