//! Decides when to fetch something that peers claim to hold, and from whom.
//!
//! Each peer's claim has a timer of its own. Peers can influence who is most likely to answer, so a
//! gap that persists is also fetched from the peer that has been due longest. A truthful peer is
//! thus asked after at most f others, whatever they claim or serve.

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
        let get_due_time = |node: &NodeId| self.claims[node.index()].map(|claim| claim.due_at);
        due_peers.sort_by_key(get_due_time);
        let preferred = (due_peers.iter().copied())
            .min_by_key(|node| (peers[*node].unanswered_fetch_count, *node));
        let longest_due = due_peers.into_iter().find(|node| Some(*node) != preferred);
        let second = longest_due.filter(|node| {
            unanswered_since.is_some()
                || get_due_time(node).is_some_and(|due_at| uptime >= due_at + RETRY_INTERVAL)
        });
        let sources: Vec<_> = preferred.into_iter().chain(second).collect();
        for node in &sources {
            let fetch_count = &mut peers[*node].unanswered_fetch_count;
            *fetch_count = fetch_count.saturating_add(1);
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_types::{Committee, Digest, Progress, Role, SecretKey, Timestamp};

    use super::*;

    const TICK_INTERVAL: Duration = Duration::from_millis(25);
    const TRUTHFUL_PEER: NodeId = NodeId(5);

    fn record_claim(peer: &mut Peer, block_height: u64, uptime: Duration) {
        let progress = Progress {
            uptime_ms: 0,
            clock: Timestamp::default(),
            role: Role::Voting,
            heartbeat_lanes: Vec::new(),
            certified_heights: Vec::new(),
            instances: Vec::new(),
            block_height,
        };
        peer.is_connected = true;
        peer.record_progress(Arc::new(progress), uptime);
    }

    /// Four peers withdraw and renew their claims in turn, which clears their back-off, and relay
    /// other data, which clears their count of unanswered fetches. Each fetch from them yields
    /// `served_count` elements.
    fn measure_time_to_truthful_fetch(served_count: u64) -> Option<Duration> {
        let keys = (0..13).map(|seed| (SecretKey::from_seed([seed; 32]).public_key(), "region"));
        let committee = Committee::new(Digest::default(), &keys.collect::<Vec<_>>()).unwrap();
        let mut peers = Peers::new(&committee);
        let mut timer = RepairTimer::new(13, 2 * TICK_INTERVAL);
        let (mut own_height, mut sources) = (0, Vec::new());
        (0..400).map(|tick| tick * TICK_INTERVAL).find(|&uptime| {
            record_claim(&mut peers[TRUTHFUL_PEER], 1000, uptime);
            for node in (0..4).map(NodeId) {
                let claim = if sources.contains(&node) { 0 } else { 1000 };
                record_claim(&mut peers[node], claim, uptime);
                peers[node].unanswered_fetch_count = 0;
            }
            let get_claim = |peer: &Peer| Some(peer.last_progress()?.block_height);
            sources = timer.poll_sources(own_height, get_claim, &mut peers, uptime);
            own_height += served_count * sources.len() as u64;
            sources.contains(&TRUTHFUL_PEER)
        })
    }

    #[test]
    fn hostile_peers_cannot_attract_every_fetch() {
        for served_count in [0, 1] {
            let time = measure_time_to_truthful_fetch(served_count);
            assert!(
                time.is_some_and(|time| time <= 6 * RETRY_INTERVAL),
                "served_count {served_count}: {time:?}"
            );
        }
    }
}
