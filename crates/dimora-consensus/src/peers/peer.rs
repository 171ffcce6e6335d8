//! What this node knows about one node: its newest vote vector, its progress, its clock and its delays.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{NodeId, Progress, Role, SignedVoteVector, Timestamp};
use dimora_watchdog::limits::COOLDOWN;

use super::clocks::MAX_SKEW;
use super::link_queues::{LongMinimum, ShortMinimum};
use super::processes::PeerProcesses;
use crate::api::Now;
use crate::budget::Budget;

/// A peer is responsive for this long after it has announced its progress.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The greatest age of an echo that explains a difference between two clocks.
const MAX_ECHO_AGE: Duration = Duration::from_secs(10);

/// A peer gets frequent empty batches for this long, and then for one part in `HEARTBEAT_DIVISOR`
/// of the time. A recovery needs about 15 s of them.
const HEARTBEAT_BURST: Duration = Duration::from_secs(120);
const HEARTBEAT_DIVISOR: u32 = 50;

#[derive(Debug, Default)]
pub struct Peer {
    pub(super) is_connected: bool,
    pub(super) vote_vector: Option<Arc<SignedVoteVector>>,
    /// The newest announcement, and the uptime at which it arrived.
    progress: Option<(Arc<Progress>, Duration)>,
    /// Set if the peer has declined this node's new batches since that announcement.
    pub(super) has_declined_batches: bool,
    pub(super) invalid_message_count: u64,

    processes: PeerProcesses,
    /// The age of the echo in each announcement.
    pub(super) round_trip: ShortMinimum,
    pub(super) long_term_round_trip: LongMinimum,
    /// The duration of the node's group commits.
    pub(super) sync: ShortMinimum,

    heartbeat_budget: Budget,
}

impl Peer {
    pub fn is_connected(&self) -> bool {
        self.is_connected
    }

    /// The newest vote vector that has been counted.
    pub fn vote_vector(&self) -> Option<&Arc<SignedVoteVector>> {
        self.vote_vector.as_ref()
    }

    /// Returns the shortest of the node's recent group commits.
    pub fn get_sync_baseline(&self) -> Duration {
        self.sync.get_baseline()
    }

    pub fn invalid_message_count(&self) -> u64 {
        self.invalid_message_count
    }

    pub(super) fn record_progress(
        &mut self,
        progress: Arc<Progress>,
        own_node: NodeId,
        uptime: Duration,
    ) {
        self.processes
            .record_announcement(progress.process_id, uptime);
        let sync_duration = Duration::from_millis(progress.sync_ms);
        self.sync.record_sample(sync_duration, uptime);
        self.progress = Some((progress, uptime));
        self.has_declined_batches = false;
        if let Some(age) = self.measure_echo_age(own_node, uptime) {
            self.round_trip.record_sample(age, uptime);
            self.long_term_round_trip.record_sample(age, uptime);
        }
    }

    pub(super) fn has_second_process(&self, uptime: Duration) -> bool {
        self.processes.has_second_process(uptime)
    }

    /// Charges the past `duration` if the peer asks for empty batches in `lane`, and returns true if it
    /// has budget left for more.
    pub(super) fn grant_heartbeats(
        &mut self,
        lane: NodeId,
        duration: Duration,
        uptime: Duration,
    ) -> bool {
        let cost = duration * HEARTBEAT_DIVISOR;
        let burst = HEARTBEAT_BURST * HEARTBEAT_DIVISOR;
        (self.get_progress(uptime)).is_some_and(|progress| progress.heartbeat_lanes.contains(&lane))
            && self.heartbeat_budget.try_charge_cost(cost, burst, uptime)
            && self.heartbeat_budget.has_room(burst, uptime)
    }

    pub fn last_progress(&self) -> Option<&Progress> {
        self.progress
            .as_ref()
            .map(|(progress, _)| progress.as_ref())
    }

    /// Returns the newest announcement if the peer is responsive.
    pub fn get_progress(&self, uptime: Duration) -> Option<&Progress> {
        let (progress, received_at) = self.progress.as_ref()?;
        (self.is_connected && uptime < *received_at + RESPONSE_TIMEOUT).then_some(progress)
    }

    pub fn is_voting(&self, uptime: Duration) -> bool {
        self.get_progress(uptime)
            .is_some_and(|progress| progress.role == Role::Voting)
    }

    /// Returns the clock of a responsive peer. Its announcement may be as old as the echo in it, so that
    /// age explains a reading behind this node's clock, except for `MAX_SKEW`.
    pub fn estimate_clock(&self, own_node: NodeId, now: Now) -> Option<Timestamp> {
        let progress = self.get_progress(now.uptime)?;
        // A peer that has just started echoes 0.
        let echo_age = (self.measure_echo_age(own_node, now.uptime))
            .filter(|_| progress.echoed_uptimes_ms[own_node.index()] > 0)
            .map_or(Duration::ZERO, |age| age.min(MAX_ECHO_AGE));
        let latest = (progress.clock).saturating_add(echo_age.saturating_sub(MAX_SKEW));
        Some(
            self.extrapolate_clock(now.uptime)?
                .max(latest.min(now.wall)),
        )
    }

    /// Returns the peer's last announced clock plus the time since. It is `None` after a silence of
    /// `COOLDOWN`, so that a peer that returns with another clock can end a view at most that often.
    pub(super) fn extrapolate_clock(&self, uptime: Duration) -> Option<Timestamp> {
        let (progress, received_at) = self.progress.as_ref()?;
        let silence = uptime.saturating_sub(*received_at);
        (silence < COOLDOWN).then(|| progress.clock.saturating_add(silence))
    }

    /// Returns the age of the newest announcement of `own_node` that the peer is known to have
    /// received, if the peer is responsive.
    pub fn measure_echo_age(&self, own_node: NodeId, uptime: Duration) -> Option<Duration> {
        let echoed_ms = self
            .get_progress(uptime)?
            .echoed_uptimes_ms
            .get(own_node.index())?;
        uptime.checked_sub(Duration::from_millis(*echoed_ms))
    }
}
