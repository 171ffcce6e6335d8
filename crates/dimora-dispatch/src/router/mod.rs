//! Chooses the node for each message, and opens, checks and closes connections.
//!
//! Nodes are ranked, and the first one that can take a request is the entry node. Requests open
//! connections from a token bucket, so no pattern of failures causes a reconnect storm.
//!
//! A client in use keeps standby connections, so that it reaches f+2 nodes without a handshake. A
//! stall or an overload makes all banks resend at once, and their handshakes would prolong it.

mod demotion;
mod outage;
mod timeouts;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use dimora_types::{ClientMessage, Committee, NodeId, Refusal};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub(crate) use self::demotion::Demotion;
use crate::effect::Effect;
use crate::error::NodeFailure;
use crate::health::{ConnectionState, NodeHealth};
use crate::node_set::NodeSet;
use crate::pings::{Pings, Upload};
use crate::request_class::RequestClass;
use crate::scheduling_delay::SchedulingDelay;

/// The bucket gains one connection per interval, and holds one per node.
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// In a confirmed outage, the time after which an unreachable node is dialled again.
const REDIAL_INTERVAL: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);

pub(crate) struct Router {
    /// Every node once, best first.
    ranking: Vec<NodeId>,
    initial_ranking: Vec<NodeId>,
    committee: Committee,
    nodes: Vec<NodeHealth>,
    pub weak_quorum: usize,
    /// The connections to keep: f more than the entry nodes, since each of f can need a successor at once.
    /// It is at least f+2, which is how many nodes a bank uses and asks in an overload.
    pub standby_count: usize,
    /// The time at which the token bucket is full again.
    bucket_full_at: Duration,
    last_sent_at: Duration,
    redial_interval: Duration,
    pub scheduling_delay: SchedulingDelay,
    pub rng: StdRng,
    pub effects: VecDeque<Effect>,
}

impl Router {
    pub fn new(committee: &Committee, ranking: Vec<NodeId>, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            nodes: committee.nodes().map(|_| NodeHealth::new()).collect(),
            committee: committee.clone(),
            initial_ranking: ranking.clone(),
            ranking,
            weak_quorum: committee.weak_quorum(),
            standby_count: committee.weak_quorum() + 1,
            bucket_full_at: Duration::ZERO,
            last_sent_at: Duration::ZERO,
            redial_interval: rng.random_range(REDIAL_INTERVAL),
            scheduling_delay: SchedulingDelay::default(),
            rng,
            effects: VecDeque::new(),
        }
    }

    pub fn ranking(&self) -> &[NodeId] {
        &self.ranking
    }

    pub fn health(&self, node: NodeId) -> &NodeHealth {
        &self.nodes[node.index()]
    }

    pub fn health_mut(&mut self, node: NodeId) -> &mut NodeHealth {
        &mut self.nodes[node.index()]
    }

    /// Returns the best node with an open connection, or else the best node.
    pub fn get_entry_node(&self) -> NodeId {
        let is_open = |node: &&NodeId| self.health(**node).connection == ConnectionState::Open;
        *self
            .ranking
            .iter()
            .find(is_open)
            .unwrap_or(&self.ranking[0])
    }

    pub fn has_connections(&self) -> bool {
        self.nodes
            .iter()
            .any(|health| health.connection != ConnectionState::Closed)
    }

    /// Returns the node for a request, or `None` if the request has to wait.
    ///
    /// An open connection is preferred, while one to a better node is opened in the background.
    /// The search ends one node after f+1 have pushed back: f hostile nodes and one overloaded
    /// correct node must not exclude a bank. If `needs_window`, a full send window counts as that,
    /// unless it is still opening: then the request waits for it, so that a burst stays on one lane.
    /// Resolutions go on past any number of full windows.
    pub fn select_node(
        &mut self,
        excluded: NodeSet,
        class: RequestClass,
        needs_window: bool,
        now: Duration,
    ) -> Option<NodeId> {
        let token_count = self.count_tokens(now);
        let (mut open, mut unopened) = (None, None::<NodeId>);
        let mut push_back_count = 0;
        let is_outage = self.count_no_quorum_reports(now) >= self.weak_quorum;
        for &node in &self.ranking {
            let health = self.health(node);
            let window = health.get_send_window(class);
            let is_full = needs_window && !window.has_room(now);
            let is_queueing = is_full && window.is_queueing(now);
            let is_exempt =
                class == RequestClass::Resolutions && health.is_open_to_resolutions(now);
            let has_capacity = is_exempt
                || match needs_window {
                    true => health.has_capacity_for_small_request(now),
                    false => health.has_capacity(now),
                };
            if health.is_silent {
                continue;
            } else if excluded.contains(node) || !has_capacity || is_queueing {
                push_back_count += usize::from(match class {
                    RequestClass::Resolutions => !is_exempt && health.is_pushing_back(),
                    RequestClass::Others => is_queueing || health.is_pushing_back(),
                });
                if push_back_count > self.weak_quorum {
                    break;
                }
            } else if health.is_awaiting_availability
                && health.get_failure(now).is_none()
                && is_outage
            {
                continue;
            } else if is_full {
                if health.connection == ConnectionState::Open {
                    return None;
                }
            } else if health.connection == ConnectionState::Open {
                open = Some(node);
                break;
            } else if (health.connection == ConnectionState::Connecting || token_count > 0)
                && !self.is_redial_deferred(health, now)
                // The oldest failure goes first, or dead nodes could use up every token.
                && unopened.is_none_or(|best| health.failed_at() < self.health(best).failed_at())
            {
                unopened = Some(node);
            }
        }
        if let Some(node) = unopened
            && (open.is_none() || token_count > self.weak_quorum)
        {
            self.connect(node, now);
        }
        // A request that waits for a handshake across a partition would arrive just as its resend does.
        open.or(unopened.filter(|_| !is_outage))
    }

    /// An outage is confirmed while f+2 nodes report no quorum. They will report its end too, so
    /// unreachable nodes are rarely dialled. Otherwise all banks' handshakes start as a partition heals.
    fn is_redial_deferred(&self, health: &NodeHealth, now: Duration) -> bool {
        health.is_unreachable()
            && health.failed_at() > now.checked_sub(self.redial_interval)
            && self.count_no_quorum_reports(now) > self.weak_quorum
    }

    fn count_tokens(&self, now: Duration) -> usize {
        let debt = self.bucket_full_at.saturating_sub(now);
        let spent_count = debt.as_millis().div_ceil(CONNECT_INTERVAL.as_millis());
        self.nodes.len().saturating_sub(spent_count as usize)
    }

    pub fn connect(&mut self, node: NodeId, now: Duration) {
        if self.health(node).connection == ConnectionState::Closed {
            let max_debt = CONNECT_INTERVAL * self.nodes.len() as u32;
            let full_at = self.bucket_full_at.max(now) + CONNECT_INTERVAL;
            self.bucket_full_at = full_at.min(now + max_debt);
            let health = self.health_mut(node);
            health.connection = ConnectionState::Connecting;
            (health.last_used_at, health.silent_since) = (now, now);
            (health.is_first_handshake, health.is_key_proved) = (true, false);
            self.effects.push_back(Effect::Connect(node));
        }
    }

    /// Sends a message that `node` holds until [`Self::release`].
    pub fn send(&mut self, node: NodeId, message: ClientMessage, now: Duration) {
        self.connect(node, now);
        self.health_mut(node).record_send(now);
        self.last_sent_at = now;
        self.effects.push_back(Effect::Send(node, message));
    }

    pub fn send_ping(&mut self, node: NodeId, upload: Option<Upload>, now: Duration) {
        self.health_mut(node).pings.record_ping(upload, now);
        self.effects
            .push_back(Effect::Send(node, ClientMessage::Ping));
    }

    /// Makes every full send window count as queueing.
    pub fn mark_full_windows(&mut self, class: RequestClass, now: Duration) {
        let windows = self
            .nodes
            .iter_mut()
            .map(|health| health.get_send_window_mut(class));
        for window in windows.filter(|window| !window.has_room(now)) {
            window.record_queue(now);
        }
    }

    /// While one node queues the bank's resolutions, the others' windows start small. So they overflow to as many
    /// nodes as they need at once, instead of filling one after the other.
    pub fn reduce_resolution_windows(&mut self, now: Duration) {
        let mut windows = self.nodes.iter().map(|health| &health.resolution_window);
        if windows.any(|window| !window.has_room(now) && window.is_queueing(now)) {
            for health in &mut self.nodes {
                health.resolution_window.record_overload(now);
            }
        }
    }

    pub fn send_due_barrier(&mut self, node: NodeId, now: Duration) {
        for class in RequestClass::ALL {
            let health = self.health_mut(node);
            if health.connection == ConnectionState::Open
                && let Some(offset) = health.poll_barrier(class, now)
            {
                let barrier = ClientMessage::Barrier { offset };
                self.effects.push_back(Effect::Send(node, barrier));
            }
        }
    }

    pub fn release(&mut self, node: NodeId) {
        self.health_mut(node).outstanding_count -= 1;
    }

    pub fn close(&mut self, node: NodeId) {
        let health = self.health_mut(node);
        health.connection = ConnectionState::Closed;
        health.forget_silence();
        health.pings = Pings::default();
        health.is_awaiting_availability = false;
        for window in health.list_send_windows_mut() {
            window.is_disabled = false;
            window.forget_requests();
        }
        self.effects.push_back(Effect::Close(node));
    }

    pub fn record_failure(&mut self, node: NodeId, failure: NodeFailure, now: Duration) {
        let is_unavailable = matches!(
            failure,
            NodeFailure::Refused(Refusal::NoQuorum { .. } | Refusal::NotReady)
        );
        let report_count = self.count_no_quorum_reports(now);
        let jitter = self.rng.random_range(0.7..1.3);
        self.health_mut(node).record_failure(failure, jitter, now);
        self.health_mut(node).was_client_late = self.scheduling_delay.is_excessive();
        if is_unavailable {
            for window in self.health_mut(node).list_send_windows_mut() {
                window.forget_requests();
            }
            self.await_availability(node);
        }
        if report_count < self.weak_quorum && self.count_no_quorum_reports(now) == self.weak_quorum
        {
            (self.ranking.clone().into_iter()).for_each(|other| self.await_availability(other));
        }
    }

    /// Returns true if `node` was ranked before `other` at first.
    pub fn is_preferred(&self, node: NodeId, other: NodeId) -> bool {
        self.initial_ranking
            .iter()
            .find(|it| [node, other].contains(it))
            == Some(&node)
    }

    pub fn is_same_region(&self, node: NodeId, other: NodeId) -> bool {
        self.committee.is_same_region(node, other)
    }

    pub fn promote(&mut self, node: NodeId) {
        self.ranking.retain(|other| *other != node);
        self.ranking.insert(0, node);
    }

    /// Ranks the entry node behind the standby nodes of its region that directly follow it.
    pub fn rotate_entry_node(&mut self) {
        let entry_node = self.get_entry_node();
        let standby_nodes = &mut self.ranking[..self.weak_quorum];
        if let Some(index) = standby_nodes.iter().position(|node| *node == entry_node) {
            let is_near = |node: &&NodeId| self.committee.is_same_region(**node, entry_node);
            let near_count = standby_nodes[index..].iter().take_while(is_near).count();
            standby_nodes[index..index + near_count].rotate_left(1);
        }
    }

    /// Returns the `standby_count` best nodes that have not failed recently.
    fn list_standby_nodes(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let has_not_failed = move |node: &NodeId| self.health(*node).get_failure(now).is_none();
        self.ranking
            .iter()
            .copied()
            .filter(has_not_failed)
            .take(self.standby_count)
    }

    /// Opens one missing standby connection, if that leaves tokens for the requests.
    pub fn connect_standby_node(&mut self, now: Duration) {
        let is_closed = |node: &NodeId| self.health(*node).connection == ConnectionState::Closed;
        let node = self.list_standby_nodes(now).find(is_closed);
        if let Some(node) = node.filter(|_| self.count_tokens(now) > self.weak_quorum) {
            self.connect(node, now);
        }
    }

    /// Returns true if a resend to f+1 nodes needs no handshake.
    pub fn has_standby_connections(&self, now: Duration) -> bool {
        self.has_connections_to(self.weak_quorum, now)
    }

    /// Returns true if the connections to the best `node_count` standby nodes are open.
    pub fn has_connections_to(&self, node_count: usize, now: Duration) -> bool {
        self.list_standby_nodes(now)
            .take(node_count)
            .all(|node| self.health(node).connection == ConnectionState::Open)
    }
}
