//! What this node knows about each node: its newest statement, its progress and its clock.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, NodeId, Progress, Role, SignedStatement, Timestamp};
use dimora_watchdog::limits::COOLDOWN;

use crate::api::Now;
use crate::budget::Budget;
use crate::clocks::{Clocks, MAX_SKEW};
use crate::flow_control::FlowControl;
use crate::link_queues::{LinkQueues, LongMinimum, ShortMinimum};
use crate::processes::PeerProcesses;

/// A peer is responsive for this long after it has announced its progress.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The greatest age of an echo that explains a difference between two clocks.
const MAX_ECHO_AGE: Duration = Duration::from_secs(10);

/// The rate and the burst at which one peer's fetches are answered from memory.
const FETCH_BYTES_PER_S: f64 = 16e6;
const FETCH_BURST_BYTES: f64 = 8e6;

/// The least mean time between two ends of answers to one peer, and the burst. A correct peer asks less often.
const END_OF_ANSWER_INTERVAL: Duration = Duration::from_millis(2);
const END_OF_ANSWER_BURST: Duration = Duration::from_millis(200);

/// A peer gets frequent empty batches for this long, and then for one part in `HEARTBEAT_DIVISOR`
/// of the time. A recovery needs about 15 s of them.
const HEARTBEAT_BURST: Duration = Duration::from_secs(120);
const HEARTBEAT_DIVISOR: u32 = 50;

#[derive(Debug, Default)]
pub struct Peer {
    pub is_connected: bool,
    pub statement: Option<Arc<SignedStatement>>,
    /// The newest announcement, and the uptime at which it arrived.
    progress: Option<(Arc<Progress>, Duration)>,
    pub invalid_message_count: u64,
    pub flow_control: FlowControl,
    pub processes: PeerProcesses,
    /// The age of the echo in each announcement.
    pub round_trip: ShortMinimum,
    pub long_term_round_trip: LongMinimum,
    /// The duration of the node's group commits.
    pub sync: ShortMinimum,
    fetch_budget: Budget,
    end_of_answer_budget: Budget,
    heartbeat_budget: Budget,
}

impl Peer {
    pub fn record_progress(&mut self, progress: Arc<Progress>, uptime: Duration) {
        self.processes
            .record_announcement(progress.process_id, uptime);
        (self.sync).record_sample(Duration::from_millis(progress.sync_ms), uptime);
        self.progress = Some((progress, uptime));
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

    /// Returns `None` after a silence of `COOLDOWN`, so that a return can end a view only that often.
    fn extrapolate_clock(&self, uptime: Duration) -> Option<Timestamp> {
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

    pub fn has_fetch_budget(&self, uptime: Duration) -> bool {
        let burst = Duration::from_secs_f64(FETCH_BURST_BYTES / FETCH_BYTES_PER_S);
        self.fetch_budget.has_room(burst, uptime)
    }

    /// Returns true, and charges the budget, if the peer may be sent the end of an answer.
    pub fn grant_end_of_answer(&mut self, uptime: Duration) -> bool {
        (self.end_of_answer_budget).try_charge_cost(
            END_OF_ANSWER_INTERVAL,
            END_OF_ANSWER_BURST,
            uptime,
        )
    }

    pub fn charge_fetch_budget(&mut self, byte_count: usize, uptime: Duration) {
        let cost = Duration::from_secs_f64(byte_count as f64 / FETCH_BYTES_PER_S);
        self.fetch_budget.charge_cost(cost, uptime);
    }
}

/// One entry per node. This node's own entry holds only its statement and its syncs.
#[derive(Debug)]
pub struct Peers {
    peers: Vec<Peer>,
    pub queues: LinkQueues,
}

impl Peers {
    pub fn new(committee: &Committee) -> Self {
        let peers = committee.nodes().map(|_| Peer::default()).collect();
        Self {
            peers,
            queues: LinkQueues::default(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Peer)> + Clone {
        self.peers
            .iter()
            .enumerate()
            .map(|(index, peer)| (NodeId(index as u8), peer))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.iter_mut()
    }

    pub fn get_statements(&self) -> impl Iterator<Item = &Arc<SignedStatement>> {
        self.peers.iter().filter_map(|peer| peer.statement.as_ref())
    }

    /// Returns the responsive peers, each with its newest announcement.
    pub fn get_responsive(&self, uptime: Duration) -> impl Iterator<Item = (NodeId, &Progress)> {
        self.iter()
            .filter_map(move |(node, peer)| Some((node, peer.get_progress(uptime)?)))
    }

    /// Charges the past `duration` to each peer that asks for empty batches in `lane` and has the budget.
    /// Returns true if one of them has budget left.
    pub fn grant_heartbeats(&mut self, lane: NodeId, duration: Duration, uptime: Duration) -> bool {
        let [cost, burst] = [duration, HEARTBEAT_BURST].map(|it| it * HEARTBEAT_DIVISOR);
        let mut is_granted = false;
        for peer in &mut self.peers {
            is_granted |= (peer.get_progress(uptime))
                .is_some_and(|progress| progress.heartbeat_lanes.contains(&lane))
                && peer.heartbeat_budget.try_charge_cost(cost, burst, uptime)
                && peer.heartbeat_budget.has_room(burst, uptime);
        }
        is_granted
    }

    pub fn read_clocks(&self, committee: &Committee, own_node: NodeId, now: Now) -> Clocks {
        let estimates = (self.peers.iter()).filter_map(|peer| peer.estimate_clock(own_node, now));
        let absent_clocks = (self.peers.iter())
            .filter(|peer| peer.get_progress(now.uptime).is_none())
            .filter_map(|peer| peer.extrapolate_clock(now.uptime));
        Clocks::new(now.wall, estimates, committee).with_absent_clocks(absent_clocks)
    }
}

impl Index<NodeId> for Peers {
    type Output = Peer;

    fn index(&self, node: NodeId) -> &Peer {
        &self.peers[node.index()]
    }
}

impl IndexMut<NodeId> for Peers {
    fn index_mut(&mut self, node: NodeId) -> &mut Peer {
        &mut self.peers[node.index()]
    }
}
