//! Decides when to fetch something that peers claim to hold, and from whom.
//!
//! One fetch is outstanding at a time. What a late node lacks is usually on its way, and further
//! copies would make the node later still.
//!
//! A source moves to the end of the order if it is late, or if its answer leaves another claim overdue.
//! Nothing that it sends moves it back, so a truthful peer is asked after at most f others.

use std::time::Duration;

use dimora_types::{Committee, Height, NodeId};

use super::flow_control::FlowControls;
use crate::peers::{Peer, Peers};

/// How long something that a peer holds may be in transit before it is fetched.
pub const TRANSIT_ALLOWANCE: Duration = Duration::from_millis(50);

/// After this long a source is late, and another is asked if this node has not advanced meanwhile.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// After this long another source is asked even if this node keeps advancing.
const FETCH_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug)]
struct Source<Position> {
    node: NodeId,
    /// The oldest claim that this node has not reached.
    claim: Option<Claim<Position>>,
}

#[derive(Clone, Copy, Debug)]
struct Claim<Position> {
    position: Position,
    first_seen_at: Duration,
    /// When flow control first refused the source, since its last fetch.
    skipped_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct PendingFetch<Position> {
    source: NodeId,
    target: Position,
    sent_at: Duration,
    /// This node's position, and the uptime at which it last changed.
    last_advance: (Position, Duration),
}

#[derive(Clone, Debug)]
pub struct RepairTimer<Position> {
    /// How long a peer must have been ahead before it is asked.
    delay: Duration,
    is_bulk: bool,
    /// In order of preference.
    sources: Vec<Source<Position>>,
    pending: Option<PendingFetch<Position>>,
}

impl<Position: Ord + Copy> RepairTimer<Position> {
    /// Prefers the region of `own_node`. Each node starts with its successor, which spreads the work.
    pub fn new(committee: &Committee, own_node: NodeId, delay: Duration) -> Self {
        let peers = committee.nodes().filter(|node| *node != own_node);
        let mut sources: Vec<_> = peers.map(|node| Source { node, claim: None }).collect();
        sources.sort_by_key(|source| {
            let is_remote = !committee.is_same_region(source.node, own_node);
            (is_remote, source.node < own_node)
        });
        Self {
            delay,
            is_bulk: false,
            sources,
            pending: None,
        }
    }

    /// Makes the timer pass over the peers whose last answer is on its way. They keep their rank.
    pub fn with_flow_control(self) -> Self {
        Self {
            is_bulk: true,
            ..self
        }
    }

    pub fn set_delay(&mut self, delay: Duration) {
        self.delay = delay;
    }

    /// Returns the peer to ask now: a responsive one that has stayed ahead of `own_position`.
    /// `get_claim` gives a peer's position. The fetch is complete once this node has reached it.
    pub fn poll_source(
        &mut self,
        own_position: Position,
        get_claim: impl Fn(&Peer) -> Option<Position>,
        peers: &Peers,
        flow_controls: &FlowControls,
        uptime: Duration,
    ) -> Option<NodeId> {
        let allowance = peers.queues().get_allowance()
            + peers.queues().get_batch_delay() * 2 * u32::from(self.is_bulk);
        self.update_pending_fetch(own_position, allowance, uptime);
        let mut selected = None;
        for Source { node, claim } in &mut self.sources {
            let peer = &peers[*node];
            let claimed = peer.get_progress(uptime).and_then(|_| get_claim(peer));
            let Some(target) = claimed.filter(|position| *position > own_position) else {
                *claim = None;
                continue;
            };
            claim.take_if(|claim| claim.position <= own_position);
            let claim = claim.get_or_insert(Claim {
                position: target,
                first_seen_at: uptime,
                skipped_at: None,
            });
            if self.pending.is_none() && uptime >= claim.first_seen_at + self.delay + allowance {
                let since = claim.skipped_at.take().unwrap_or(uptime);
                if self.is_bulk && !flow_controls[*node].permits_chain_fetch(since, uptime) {
                    claim.skipped_at = Some(since);
                    continue;
                }
                selected = Some(*node);
                self.pending = Some(PendingFetch {
                    source: *node,
                    target,
                    sent_at: uptime,
                    last_advance: (own_position, uptime),
                });
            }
        }
        selected
    }

    /// Notes that the pending fetch asks for nothing beyond `position`.
    pub fn limit_target(&mut self, position: Position) {
        if let Some(fetch) = &mut self.pending {
            fetch.target = fetch.target.min(position);
        }
    }

    /// Forgets the pending fetch and the claims, and so reserves no peer.
    pub fn reset(&mut self) {
        self.cancel_fetch();
        self.sources
            .iter_mut()
            .for_each(|source| source.claim = None);
    }

    pub fn cancel_fetch(&mut self) {
        self.pending = None;
    }

    fn update_pending_fetch(
        &mut self,
        own_position: Position,
        allowance: Duration,
        uptime: Duration,
    ) {
        let Some(mut fetch) = self.pending.take() else {
            return;
        };
        if own_position != fetch.last_advance.0 {
            fetch.last_advance = (own_position, uptime);
        }
        let deadline = (fetch.last_advance.1 + RETRY_INTERVAL).min(fetch.sent_at + FETCH_TIMEOUT);
        let mut is_late = uptime >= fetch.sent_at + RETRY_INTERVAL;
        if own_position >= fetch.target {
            is_late = self.has_overdue_claim(own_position, uptime);
        } else if uptime < deadline + allowance {
            self.pending = Some(fetch);
        }
        if is_late {
            self.sources
                .sort_by_key(|source| source.node == fetch.source);
        }
    }

    fn has_overdue_claim(&self, own_position: Position, uptime: Duration) -> bool {
        let mut claims = self.sources.iter().filter_map(|source| source.claim);
        claims.any(|claim| {
            claim.position > own_position
                && uptime >= claim.first_seen_at + self.delay + RETRY_INTERVAL
        })
    }
}

/// Tells each peer's flow control how long `timers` have waited for it. Call it before polling them.
pub fn update_reservations<'a>(
    timers: impl Iterator<Item = &'a RepairTimer<Height>>,
    flow_controls: &mut FlowControls,
    uptime: Duration,
) {
    flow_controls.clear_skips(uptime);
    for source in timers.flat_map(|timer| &timer.sources) {
        if let Some(skipped_at) = source.claim.and_then(|claim| claim.skipped_at) {
            flow_controls[source.node].record_skip(skipped_at);
        }
    }
}

#[cfg(test)]
mod tests;
