//! Opens, checks and closes the connections.
//!
//! Requests open connections from a token bucket, so no pattern of failures causes a reconnect storm.
//! A client in use keeps standby connections, so that it reaches f+1 other nodes without a handshake. A
//! stall makes all banks ask at once, and their handshakes would prolong it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{ClientMessage, Committee, NodeId, SignedRequest, TokenBucket};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::api::{Effect, Link};
use crate::config::DispatchConfig;
use crate::error::{NodeFailure, NodeFailures};
use crate::health::{ConnectionState, NodeHealth};
use crate::node_set::NodeSet;
use crate::scheduling_delay::SchedulingDelay;

/// The bucket gains one connection per interval, and holds one per node.
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// The idle timeout of every connection that is not to a standby node.
const SECONDARY_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The silence after which a node that holds requests is pinged.
const PING_DELAY: Duration = Duration::from_secs(1);
/// The silence after which the connection counts as lost.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(3500);
/// In a confirmed outage, the time after which an unreachable node is dialled again.
const REDIAL_INTERVAL: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(40);

pub(crate) struct ConnectionPool {
    nodes: Vec<NodeHealth>,
    pub weak_quorum: usize,
    pub quorum: usize,
    pub connection_count: u64,
    connect_bucket: TokenBucket<Duration>,
    last_sent_at: Duration,
    redial_interval: Duration,
    pub scheduling_delay: SchedulingDelay,
    rng: StdRng,
    pub effects: Vec<Effect>,
}

impl ConnectionPool {
    pub fn new(committee: &Committee, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            nodes: committee.nodes().map(|_| NodeHealth::new()).collect(),
            quorum: committee.quorum(),
            connection_count: 0,
            weak_quorum: committee.weak_quorum(),
            connect_bucket: TokenBucket::new(
                CONNECT_INTERVAL.as_secs_f64().recip(),
                committee.node_count() as f64,
                Duration::ZERO,
            ),
            last_sent_at: Duration::ZERO,
            redial_interval: rng.random_range(REDIAL_INTERVAL),
            scheduling_delay: SchedulingDelay::default(),
            rng,
            effects: Vec::new(),
        }
    }

    pub fn health(&self, node: NodeId) -> &NodeHealth {
        &self.nodes[node.index()]
    }

    pub fn health_mut(&mut self, node: NodeId) -> &mut NodeHealth {
        &mut self.nodes[node.index()]
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeHealth)> {
        (0..).map(NodeId).zip(&self.nodes)
    }

    pub fn list_unavailable_nodes(&self, now: Duration) -> NodeSet {
        let unavailable = self.list_nodes().filter(|(_, it)| it.is_unavailable(now));
        unavailable.map(|(node, _)| node).collect()
    }

    pub fn is_open(&self, node: NodeId) -> bool {
        self.health(node).connection == ConnectionState::Open
    }

    pub fn has_connections(&self) -> bool {
        self.nodes
            .iter()
            .any(|health| health.connection != ConnectionState::Closed)
    }

    pub fn needs_more_links(&self) -> bool {
        self.nodes.iter().any(|it| it.links.needs_more_links())
    }

    /// An outage is confirmed while f+2 nodes report no quorum. They will report its end too, so
    /// unreachable nodes are rarely dialled. Otherwise all banks' handshakes start as a partition heals.
    pub fn is_redial_deferred(&self, health: &NodeHealth, now: Duration) -> bool {
        let reporters = self.nodes.iter().filter(|it| it.reports_no_quorum(now));
        health.is_unreachable()
            && health.failed_at() > now.checked_sub(self.redial_interval)
            && reporters.count() > self.weak_quorum
    }

    pub fn count_tokens(&self, now: Duration) -> usize {
        self.connect_bucket.get_balance(now) as usize
    }

    pub fn connect(&mut self, node: NodeId, now: Duration) {
        if self.health(node).connection == ConnectionState::Closed {
            self.connect_bucket.drain(1.0, now);
            let health = self.health_mut(node);
            health.connection = ConnectionState::Connecting;
            (health.last_used_at, health.silent_since) = (now, now);
            let index = health.links.add_link();
            self.effects.push(Effect::Connect(Link { node, index }));
        }
    }

    pub fn record_connection(&mut self, link: Link, now: Duration) {
        self.connection_count += 1;
        let health = self.health_mut(link.node);
        health.links.record_connection(link.index);
        health.record_connection(now);
    }

    /// Sends a request that the node holds until [`Self::release_request`]. `link` is open.
    pub fn send_request(
        &mut self,
        link: Link,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Duration,
    ) {
        let health = self.health_mut(link.node);
        health
            .links
            .record_request(link.index, request.compute_work(), now);
        health.record_send(now);
        self.last_sent_at = now;
        self.effects.push(Effect::Send(
            link,
            ClientMessage::Submit { request, is_resend },
        ));
    }

    pub fn release_request(&mut self, link: Link) {
        self.health_mut(link.node).links.release_request(link.index);
        self.release(link.node);
    }

    /// Sends a message that `node` holds until [`Self::release`].
    pub fn send(&mut self, node: NodeId, message: ClientMessage, now: Duration) {
        self.connect(node, now);
        self.health_mut(node).record_send(now);
        self.last_sent_at = now;
        self.effects.push(Effect::Send(node.into(), message));
    }

    pub fn release(&mut self, node: NodeId) {
        self.health_mut(node).outstanding_count -= 1;
    }

    pub fn close(&mut self, node: NodeId) {
        let health = self.health_mut(node);
        health.connection = ConnectionState::Closed;
        health.is_ping_outstanding = false;
        let links =
            (0..std::mem::take(&mut health.links).count()).map(|index| Link { node, index });
        self.effects.extend(links.map(Effect::Close));
    }

    pub fn record_failure(&mut self, node: NodeId, failure: NodeFailure, now: Duration) {
        let jitter = self.rng.random_range(0.7..1.3);
        self.health_mut(node).record_failure(failure, jitter, now);
        self.health_mut(node).was_client_late = self.scheduling_delay.is_excessive();
    }

    /// Opens one missing standby connection, if that leaves tokens for the requests.
    pub fn connect_standby_node(&mut self, standby_nodes: &[NodeId], now: Duration) {
        let is_closed = |node: &NodeId| self.health(*node).connection == ConnectionState::Closed;
        let node = standby_nodes.iter().copied().find(is_closed);
        if let Some(node) = node.filter(|_| self.count_tokens(now) > self.weak_quorum) {
            self.connect(node, now);
        }
    }

    /// Returns the time at which the first handshake times out, or the first silence needs an action.
    pub fn find_silence_deadline(&self, connect_timeout: Duration) -> Option<Duration> {
        let deadlines = self.nodes.iter().filter_map(|health| {
            let limit = match health.connection {
                ConnectionState::Connecting => health.get_connect_timeout(connect_timeout),
                _ if health.outstanding_count == 0 => return None,
                _ if health.is_ping_outstanding => SILENCE_TIMEOUT,
                _ => PING_DELAY,
            };
            Some(health.silent_since.saturating_add(limit))
        });
        deadlines.min()
    }

    /// Pings silent nodes and closes idle connections. Returns the connections that have timed out.
    pub fn check_connections(
        &mut self,
        config: &DispatchConfig,
        entry_node: NodeId,
        standby_nodes: &[NodeId],
        now: Duration,
    ) -> Vec<(NodeId, String)> {
        let own_delay = self.scheduling_delay.estimate_round_trip_delay();
        let mut timeouts = Vec::new();
        let is_in_use = now < self.last_sent_at + config.idle_timeout;
        for node in (0..self.nodes.len() as u8).map(NodeId) {
            let health = self.health_mut(node);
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
                let will_be_retried = health.get_failure(now).is_some();
                let limit = if node == entry_node || will_be_retried {
                    config.idle_timeout
                } else {
                    SECONDARY_IDLE_TIMEOUT
                };
                if now >= health.last_used_at + limit
                    && !(is_in_use && standby_nodes.contains(&node))
                {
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
                self.effects
                    .push(Effect::Send(node.into(), ClientMessage::Ping));
            }
        }
        timeouts
    }

    pub fn adjust_links(&mut self, may_grow: bool, now: Duration) {
        let nodes = (0..).map(NodeId).zip(&mut self.nodes);
        for (node, health) in nodes.filter(|(_, it)| it.connection == ConnectionState::Open) {
            let links = &mut health.links;
            let to_link = |index| Link { node, index };
            if may_grow {
                self.effects
                    .extend(links.grow().map(to_link).map(Effect::Connect));
            }
            self.effects
                .extend(links.shrink(now).map(to_link).map(Effect::Close));
        }
    }

    pub fn get_failures(&self, now: Duration) -> NodeFailures {
        let failures =
            self.nodes.iter().zip(0..).filter_map(|(health, index)| {
                Some((NodeId(index), health.get_failure(now)?.clone()))
            });
        NodeFailures(failures.collect())
    }
}
