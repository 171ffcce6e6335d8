//! Decides when to fetch something that peers claim to hold, and from whom.
//!
//! Each peer's claim has a timer of its own, so a false claim costs a few requests to the peer that
//! made it and never postpones a fetch from a truthful one.

use std::time::Duration;

use dimora_types::NodeId;

use crate::peers::{Peer, Peers};

/// The least time between two fetches of one subject while no answer has helped.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The interval at which one peer is asked for one claim doubles at most this often.
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Claim<Position> {
    position: Position,
    due_at: Duration,
    attempt_count: u32,
}

#[derive(Clone, Debug)]
pub struct RepairTimer<Position> {
    /// How long a peer must have been ahead before it is asked.
    delay: Duration,
    claims: Vec<Option<Claim<Position>>>,
    /// This node's position when it last fetched, and the uptime then.
    last_fetch: Option<(Position, Duration)>,
}

impl<Position: Ord + Copy> RepairTimer<Position> {
    pub fn new(node_count: usize, delay: Duration) -> Self {
        Self {
            delay,
            claims: vec![None; node_count],
            last_fetch: None,
        }
    }

    /// Returns the peers to ask now: some of the responsive ones that have stayed ahead of
    /// `own_position`. `get_claim` gives a peer's position.
    pub fn poll_sources(
        &mut self,
        own_position: Position,
        get_claim: impl Fn(&Peer) -> Option<Position>,
        peers: &mut Peers,
        uptime: Duration,
    ) -> Vec<NodeId> {
        let mut due_peers = Vec::new();
        for (index, slot) in self.claims.iter_mut().enumerate() {
            let node = NodeId(index as u8);
            let claimed = peers[node]
                .get_progress(uptime)
                .and_then(|_| get_claim(&peers[node]));
            let Some(position) = claimed.filter(|position| *position > own_position) else {
                *slot = None;
                continue;
            };
            slot.take_if(|claim| claim.position <= own_position);
            let claim = slot.get_or_insert(Claim {
                position,
                due_at: uptime + self.delay,
                attempt_count: 0,
            });
            if claim.due_at <= uptime {
                due_peers.push(node);
            }
        }
        let unanswered_since = self
            .last_fetch
            .filter(|(position, _)| *position == own_position)
            .map(|(_, at)| at);
        if due_peers.is_empty() || unanswered_since.is_some_and(|at| uptime < at + RETRY_INTERVAL) {
            return Vec::new();
        }
        let sources =
            peers.select_sources(due_peers, if unanswered_since.is_some() { 2 } else { 1 });
        for node in &sources {
            let claim = self.claims[node.index()]
                .as_mut()
                .expect("a due peer has a claim");
            if unanswered_since.is_none() {
                claim.attempt_count = 0;
            }
            claim.due_at = uptime + RETRY_INTERVAL * (1 << claim.attempt_count);
            claim.attempt_count = (claim.attempt_count + 1).min(MAX_BACKOFF_EXPONENT);
        }
        self.last_fetch = Some((own_position, uptime));
        sources
    }
}
