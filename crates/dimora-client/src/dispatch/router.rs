//! Chooses the node for each message, and opens, checks and closes connections.
//!
//! Nodes are ranked, and the first one that can take a request is the entry node. Requests open
//! connections from a token bucket, so no pattern of failures causes a reconnect storm.
//!
//! A client in use keeps standby connections, so that it reaches f+1 nodes without a handshake. A
//! stall makes all banks resend at once, and their handshakes would prolong it.

use std::ops::Range;
use std::time::Duration;

use dimora_types::{ClientMessage, Committee, NodeId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::Effect;
use super::health::{ConnectionState, NodeHealth};
use super::scheduling_delay::SchedulingDelay;
use super::uploads::{Pings, Upload};
use crate::config::ClientConfig;
use crate::error::{NodeFailure, NodeFailures};

/// The bucket gains one connection per interval, and holds one per node.
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// The idle timeout of every connection that is not to one of the best f+1 working nodes.
const SECONDARY_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The silence after which a node that holds requests is pinged.
const PING_DELAY: Duration = Duration::from_secs(1);
/// The silence after which the connection counts as lost.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(3500);
/// The silence after which a node confirms another node's report of no quorum.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(1500);
/// In a confirmed outage, the time after which an unreachable node is dialled again.
const REDIAL_INTERVAL: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);
const DEMOTION_DURATION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct NodeSet(u32);

impl NodeSet {
    pub fn insert(&mut self, node: NodeId) {
        self.0 |= 1 << node.0;
    }

    pub fn contains(self, node: NodeId) -> bool {
        1u32.checked_shl(node.0.into())
            .is_some_and(|bit| self.0 & bit != 0)
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

pub(super) struct Router {
    /// Every node once, best first.
    ranking: Vec<NodeId>,
    initial_ranking: Vec<NodeId>,
    committee: Committee,
    nodes: Vec<NodeHealth>,
    pub weak_quorum: usize,
    /// The time at which the token bucket is full again.
    bucket_full_at: Duration,
    last_sent_at: Duration,
    redial_interval: Duration,
    pub scheduling_delay: SchedulingDelay,
    pub rng: StdRng,
    pub effects: Vec<Effect>,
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
            bucket_full_at: Duration::ZERO,
            last_sent_at: Duration::ZERO,
            redial_interval: rng.random_range(REDIAL_INTERVAL),
            scheduling_delay: SchedulingDelay::default(),
            rng,
            effects: Vec::new(),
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
    /// correct node must not exclude a bank.
    pub fn select_node(&mut self, excluded: NodeSet, now: Duration) -> Option<NodeId> {
        let token_count = self.count_tokens(now);
        let (mut open, mut unopened) = (None, None::<NodeId>);
        let mut push_back_count = 0;
        for &node in &self.ranking {
            let health = self.health(node);
            if excluded.contains(node) || !health.has_capacity(now) {
                push_back_count += usize::from(health.is_pushing_back());
                if push_back_count > self.weak_quorum {
                    break;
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
        open.or(unopened)
    }

    /// An outage is confirmed while f+2 nodes report no quorum. They will report its end too, so
    /// unreachable nodes are rarely dialled. Otherwise all banks' handshakes start as a partition heals.
    fn is_redial_deferred(&self, health: &NodeHealth, now: Duration) -> bool {
        let reporters = self.nodes.iter().filter(|it| it.reports_no_quorum(now));
        health.is_unreachable()
            && health.failed_at() > now.checked_sub(self.redial_interval)
            && reporters.count() > self.weak_quorum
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
            self.effects.push(Effect::Connect(node));
        }
    }

    /// Sends a message that `node` holds until [`Self::release`].
    pub fn send(&mut self, node: NodeId, message: ClientMessage, now: Duration) {
        self.connect(node, now);
        self.health_mut(node).record_send(now);
        self.last_sent_at = now;
        self.effects.push(Effect::Send(node, message));
    }

    pub fn send_ping(&mut self, node: NodeId, upload: Option<Upload>, now: Duration) {
        self.health_mut(node).pings.record_ping(upload, now);
        self.effects.push(Effect::Send(node, ClientMessage::Ping));
    }

    pub fn release(&mut self, node: NodeId) {
        self.health_mut(node).outstanding_count -= 1;
    }

    pub fn close(&mut self, node: NodeId) {
        let health = self.health_mut(node);
        health.connection = ConnectionState::Closed;
        health.is_ping_outstanding = false;
        health.pings = Pings::default();
        self.effects.push(Effect::Close(node));
    }

    pub fn record_failure(&mut self, node: NodeId, failure: NodeFailure, now: Duration) {
        let jitter = self.rng.random_range(0.7..1.3);
        self.health_mut(node).record_failure(failure, jitter, now);
        self.health_mut(node).was_client_late = self.scheduling_delay.is_excessive();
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

    pub fn demote(&mut self, node: NodeId, now: Duration) {
        self.ranking.retain(|other| *other != node);
        self.ranking.push(node);
        let health = self.health_mut(node);
        (health.demoted_until, health.last_used_at) = (now + DEMOTION_DURATION, now);
        health.late_failure_count = 0;
    }

    /// Returns the f+1 best nodes that have not failed recently.
    fn list_standby_nodes(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let has_not_failed = move |node: &NodeId| self.health(*node).get_failure(now).is_none();
        self.ranking
            .iter()
            .copied()
            .filter(has_not_failed)
            .take(self.weak_quorum)
    }

    /// Opens one missing standby connection, if that leaves tokens for the requests.
    pub fn connect_standby_node(&mut self, now: Duration) {
        let is_closed = |node: &NodeId| self.health(*node).connection == ConnectionState::Closed;
        let node = self.list_standby_nodes(now).find(is_closed);
        if let Some(node) = node.filter(|_| self.count_tokens(now) > self.weak_quorum) {
            self.connect(node, now);
        }
    }

    pub fn has_standby_connections(&self, now: Duration) -> bool {
        self.list_standby_nodes(now)
            .all(|node| self.health(node).connection == ConnectionState::Open)
    }

    /// Returns the time at which the first handshake in progress times out.
    pub fn find_handshake_deadline(&self, connect_timeout: Duration) -> Option<Duration> {
        (self.nodes.iter())
            .filter(|it| it.connection == ConnectionState::Connecting)
            .map(|it| (it.silent_since).saturating_add(it.get_connect_timeout(connect_timeout)))
            .min()
    }

    /// Pings silent nodes and closes idle connections. Returns the connections that have timed out.
    pub fn check_connections(
        &mut self,
        config: &ClientConfig,
        now: Duration,
    ) -> Vec<(NodeId, String)> {
        let own_delay = self.scheduling_delay.estimate_round_trip_delay();
        let (entry_node, idle_timeout) = (self.get_entry_node(), config.idle_timeout);
        let mut standby_nodes = NodeSet::default();
        if now < self.last_sent_at + idle_timeout {
            self.list_standby_nodes(now)
                .for_each(|node| standby_nodes.insert(node));
        }
        let mut timeouts = Vec::new();
        let mut push_back_count = 0;
        for index in 0..self.ranking.len() {
            let node = self.ranking[index];
            let is_searched = push_back_count <= self.weak_quorum;
            let health = self.health_mut(node);
            push_back_count += usize::from(health.is_pushing_back());
            let silence = now.saturating_sub(health.silent_since);
            let excess_silence = silence.saturating_sub(own_delay);
            if health.connection == ConnectionState::Closed {
                continue;
            } else if health.connection == ConnectionState::Connecting {
                let timeout = health.get_connect_timeout(config.connect_timeout);
                if excess_silence >= timeout {
                    timeouts.push((node, format!("no handshake within {timeout:?}")));
                }
            } else if health.outstanding_count == 0 {
                // A node that has refused will be asked again, and a handshake costs it far more.
                let will_be_retried = is_searched && health.get_failure(now).is_some();
                let limit = if node == entry_node || will_be_retried {
                    idle_timeout
                } else {
                    SECONDARY_IDLE_TIMEOUT
                };
                if now >= health.last_used_at + limit && !standby_nodes.contains(node) {
                    self.close(node);
                }
            } else if health.is_ping_outstanding {
                if excess_silence >= SILENCE_TIMEOUT {
                    timeouts.push((node, format!("no message for {SILENCE_TIMEOUT:?}")));
                }
            } else if silence >= PING_DELAY {
                // The node gets its full time to answer even if this process was paused.
                health.silent_since = now - PING_DELAY;
                health.is_ping_outstanding = true;
                self.send_ping(node, None, now);
            }
        }
        timeouts
    }

    pub fn get_failures(&self, now: Duration) -> NodeFailures {
        let failures =
            self.nodes.iter().zip(0..).filter_map(|(health, index)| {
                Some((NodeId(index), health.get_failure(now)?.clone()))
            });
        NodeFailures(failures.collect())
    }

    /// Returns true if f+1 nodes have been found down, not ready or without a quorum since
    /// `last_receipt_at`, unless f+1 nodes hold requests. One of those is correct, and would have
    /// refused them. The first receipts after an outage can take seconds.
    ///
    /// The cluster may reach a node that this client cannot, so such a node counts only if no
    /// working node holds a request or is about to, and the client was not late itself. The holder may
    /// be hostile, so one report of no quorum overrules both exceptions. It also makes a silent node count before its
    /// timeout, or nodes that fall silent in turn would each postpone the answer.
    pub fn is_quorum_lost(&self, last_receipt_at: Duration, now: Duration) -> bool {
        let has_report = (self.nodes.iter())
            .any(|it| it.reports_no_quorum(now) && it.failed_at() >= Some(last_receipt_at));
        let is_silent = |it: &NodeHealth| {
            let is_awaited = it.is_ping_outstanding || it.connection == ConnectionState::Connecting;
            has_report && is_awaited && now >= it.silent_since + SUSPICIOUS_SILENCE
        };
        let holders = (self.nodes.iter()).filter(|it| it.has_admitted_requests() && !is_silent(it));
        let failed_nodes = (self.nodes.iter()).filter(|it| {
            is_silent(it) || (it.is_unavailable(now) && it.failed_at() >= Some(last_receipt_at))
        });
        let has_working_holder = holders.clone().any(|it| it.get_failure(now).is_none())
            || self.nodes.iter().any(NodeHealth::is_about_to_admit);
        let is_inconclusive =
            |it: &NodeHealth| it.is_unreachable() && (has_working_holder || it.was_client_late);
        let failed_nodes = failed_nodes.filter(|it| has_report || !is_inconclusive(it));
        failed_nodes.count() >= self.weak_quorum && holders.count() < self.weak_quorum
    }
}
