//! Decides when to fetch something that peers claim to hold, and from whom.
//!
//! One fetch is outstanding at a time. What a late node lacks is usually on its way, and further
//! copies would make the node later still.
//!
//! A source moves to the end of the order if it is late, or if its answer leaves another claim overdue.
//! Nothing that it sends moves it back, so a truthful peer is asked after at most f others.

use std::time::Duration;

use dimora_types::{Committee, Height, NodeId};

use crate::peers::{Peer, Peers};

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

    /// Returns the peer to ask now: a responsive one that has stayed ahead of `own_position`.
    /// `get_claim` gives a peer's position. The fetch is complete once this node has reached it.
    pub fn poll_source(
        &mut self,
        own_position: Position,
        get_claim: impl Fn(&Peer) -> Option<Position>,
        peers: &Peers,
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
                if self.is_bulk && !peer.flow_control.permits_chain_fetch(since, uptime) {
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
    peers: &mut Peers,
    uptime: Duration,
) {
    for peer in peers.iter_mut() {
        peer.flow_control.first_skipped_at = uptime;
    }
    for source in timers.flat_map(|timer| &timer.sources) {
        let first = &mut peers[source.node].flow_control.first_skipped_at;
        let skipped_at = source.claim.and_then(|claim| claim.skipped_at);
        *first = skipped_at.unwrap_or(uptime).min(*first);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_types::{Progress, Role, Timestamp};

    use super::*;
    use crate::environment::Environment;
    use crate::testing::create_environment;

    const TICK_INTERVAL: Duration = Duration::from_millis(25);
    const TRUTHFUL_PEER: NodeId = NodeId(5);

    fn record_claim(env: &Environment, peers: &mut Peers, node: NodeId, block_height: u64) {
        let progress = Progress {
            uptime_ms: 0,
            clock: Timestamp::default(),
            role: Role::Voting,
            heartbeat_lanes: Vec::new(),
            certified_heights: Vec::new(),
            instances: Vec::new(),
            block_height,
            first_block_height: 0,
            rule_version: 0,
            process_id: 0,
            duplicated_nodes: Vec::new(),
            key_changes: Default::default(),
            echoed_uptimes_ms: Vec::new(),
            sync_ms: 0,
        };
        peers.set_connected(node, true);
        peers.record_progress(env, node, Arc::new(progress));
    }

    /// Four peers withdraw and renew their claims in turn. Each fetch from them yields
    /// `served_count` elements. After the first fetch they claim only `claimed_count` more.
    fn measure_time_to_truthful_fetch(claimed_count: u64, served_count: u64) -> Option<Duration> {
        let mut env = create_environment(NodeId(12), 13);
        let mut peers = Peers::new(&env.committee);
        let mut timer = RepairTimer::new(&env.committee, env.node, 2 * TICK_INTERVAL);
        let (mut own_height, mut source) = (0, None);
        (0..400).map(|tick| tick * TICK_INTERVAL).find(|&uptime| {
            env.now.uptime = uptime;
            record_claim(&env, &mut peers, TRUTHFUL_PEER, 1000);
            for node in (0..4).map(NodeId) {
                let claim = match own_height {
                    _ if source == Some(node) && served_count < claimed_count => 0,
                    0 => 1000,
                    _ => (own_height + claimed_count).min(1000),
                };
                record_claim(&env, &mut peers, node, claim);
            }
            let get_claim = |peer: &Peer| Some(peer.last_progress()?.block_height);
            source = timer.poll_source(own_height, get_claim, &peers, uptime);
            own_height += served_count * u64::from(source.is_some());
            source == Some(TRUTHFUL_PEER)
        })
    }

    /// Four forked lanes fetch for ever from any peer. Only the correct peers claim the fifth lane.
    fn measure_longest_pause_of_correct_lane(answer_time: Duration) -> Duration {
        let mut env = create_environment(NodeId(12), 13);
        let mut peers = Peers::new(&env.committee);
        let timer = RepairTimer::new(&env.committee, env.node, TICK_INTERVAL).with_flow_control();
        let (mut timers, mut answers) = (vec![timer; 5], Vec::new());
        let (mut fetched_at, mut longest_pause) = (Duration::from_secs(10), Duration::ZERO);
        for uptime in (0..2400).map(|tick| tick * TICK_INTERVAL) {
            env.now.uptime = uptime;
            for node in (0..12).map(NodeId) {
                record_claim(
                    &env,
                    &mut peers,
                    node,
                    u64::from(node.0 >= 4 && uptime >= fetched_at),
                );
            }
            for (node, id, _) in answers.extract_if(.., |(_, _, due_at)| *due_at <= uptime) {
                peers[node].flow_control.close_fetch(id, uptime);
            }
            update_reservations(timers.iter(), &mut peers, uptime);
            for (lane, timer) in timers.iter_mut().enumerate() {
                let get_claim =
                    |peer: &Peer| Some(peer.last_progress()?.block_height + u64::from(lane < 4));
                if let Some(node) = timer.poll_source(0, get_claim, &peers, uptime) {
                    let id = peers[node].flow_control.open_chain_fetch(uptime);
                    answers.push((node, id, uptime + answer_time * u32::from(node.0 >= 4)));
                    if lane == 4 {
                        fetched_at = uptime;
                    }
                }
            }
            longest_pause = longest_pause.max(uptime.saturating_sub(fetched_at));
        }
        longest_pause
    }

    #[test]
    fn forked_lanes_cannot_reserve_every_correct_peer() {
        for answer_time in (50..=5000).step_by(50).map(Duration::from_millis) {
            let pause = measure_longest_pause_of_correct_lane(answer_time);
            // After the reservation delay, one answer is in transit and each forked lane may be ahead once.
            assert!(
                pause <= Duration::from_secs(1) + 5 * answer_time,
                "answer_time {answer_time:?}: {pause:?}"
            );
        }
    }

    #[test]
    fn hostile_peers_cannot_attract_every_fetch() {
        for (claimed_count, served_count) in [(1000, 0), (1000, 1), (1, 1)] {
            let time = measure_time_to_truthful_fetch(claimed_count, served_count);
            assert!(
                time.is_some_and(|time| time <= 6 * RETRY_INTERVAL),
                "claimed_count {claimed_count}, served_count {served_count}: {time:?}"
            );
        }
    }
}
