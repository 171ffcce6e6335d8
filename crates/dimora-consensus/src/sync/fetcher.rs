//! Sends each gap's fetch to its best source, and follows the fetch until its response or its loss.
//!
//! A timeout passes the gap to the next source, but frees nothing at the late peer: a further fetch
//! would lengthen the queue that makes it late. That peer gets only empty fetches, until a response
//! shows that the earlier ones have arrived or are lost. A late response is still used.
//!
//! Invariant: a peer has at most `MAX_BULK_FETCH_COUNT` bulk fetches that are not known to be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Committee, Fetch, FetchId, MAX_TARGET_BYTES, Need, NodeId, Progress};

use super::TRANSIT_ALLOWANCE;
use super::peer::{MAX_BULK_FETCH_COUNT, PeerLink};
use super::sources::{Gap, Priority, Rank, Sources, Subject};
use crate::tally::find_nth_highest;
use crate::timers::{FAULT_MEMORY, ROUND_TRIP};

/// A timeout is at least one round trip, and at most this many.
const MAX_TIMEOUT_FACTOR: u32 = 50;

/// The lost fetches of one peer whose responses are still accepted.
const MAX_LOST_FETCH_COUNT: usize = 8;

/// The rate at which one source is asked for data that this node discards. A hostile owner can leave
/// correct peers with uncertified batches that this node discards every time (L3).
const DISCARDED_BYTES_PER_S: f64 = 16e3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FetchState {
    Awaited { deadline: Duration },
    Overdue,
    Lost,
}

#[derive(Debug)]
pub struct SentFetch {
    pub need: Need,
    pub priority: Priority,
    pub target_bytes: u32,
    id: FetchId,
    peer: NodeId,
    subject: Subject,
    blocked_rank: Rank,
    sent_at: Duration,
    state: FetchState,
}

impl SentFetch {
    fn is_awaited(&self) -> bool {
        matches!(self.state, FetchState::Awaited { .. })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    pub is_empty: bool,
    /// Set if the node now has all that it asked for, or has gained half of what a response can hold.
    pub is_sufficient: bool,
    /// The size of the items that the node did not keep, if it could not know in advance that it would.
    pub discarded_bytes: usize,
}

/// The empty fetch for one peer and class. It is repeated under one id, since it may be lost too.
#[derive(Clone, Copy, Debug)]
struct LossCheck {
    id: FetchId,
    repeat_at: Duration,
}

#[derive(Debug)]
pub struct Fetcher {
    /// The own region first. Each node starts with its successor, which spreads the work.
    peer_order: Vec<NodeId>,
    weak_quorum: usize,
    links: Vec<PeerLink>,
    /// A link's window shrinks under a longer queue.
    max_queue_delay: Duration,
    subjects: BTreeMap<Subject, Sources>,
    /// When each lane last asked each peer. Of the lanes that prefer one peer, the earliest goes first.
    lane_turns: BTreeMap<(Subject, NodeId), Duration>,
    /// In the order of sending.
    fetches: Vec<SentFetch>,
    /// By peer and by [`Need::is_bulk`].
    loss_checks: BTreeMap<(NodeId, bool), LossCheck>,
    last_id: FetchId,
}

impl Fetcher {
    pub fn new(committee: &Committee, node: NodeId, last_id: FetchId) -> Self {
        let mut peer_order: Vec<_> = committee.nodes().filter(|peer| *peer != node).collect();
        peer_order.sort_by_key(|peer| (!committee.is_same_region(*peer, node), *peer < node));
        Self {
            peer_order,
            weak_quorum: committee.weak_quorum(),
            links: vec![PeerLink::default(); committee.node_count()],
            max_queue_delay: TRANSIT_ALLOWANCE,
            subjects: BTreeMap::new(),
            lane_turns: BTreeMap::new(),
            fetches: Vec::new(),
            loss_checks: BTreeMap::new(),
            last_id,
        }
    }

    pub fn record_progress(&mut self, peer: NodeId, progress: &Progress, uptime: Duration) {
        self.links[peer.index()].record_progress(progress, uptime);
    }

    /// A passive node accepts twice the queue. It casts no vote, and its own busy thread adds to the delay.
    pub fn set_passive(&mut self, is_passive: bool) {
        self.max_queue_delay = TRANSIT_ALLOWANCE * if is_passive { 2 } else { 1 };
    }

    /// Notes that the connection to `peer` has opened or closed.
    pub fn abandon_fetches(&mut self, peer: NodeId) {
        self.mark_lost(peer, |_| true);
    }

    fn mark_lost(&mut self, peer: NodeId, is_lost: impl Fn(&SentFetch) -> bool) {
        for fetch in self
            .fetches
            .iter_mut()
            .filter(|it| it.peer == peer && is_lost(it))
        {
            fetch.state = FetchState::Lost;
        }
        let is_kept = |fetch: &SentFetch| fetch.peer == peer && fetch.state == FetchState::Lost;
        let kept_count = self.fetches.iter().filter(|it| is_kept(it)).count();
        let excess_count = kept_count.saturating_sub(MAX_LOST_FETCH_COUNT);
        self.fetches
            .extract_if(.., |it| is_kept(it))
            .take(excess_count)
            .for_each(drop);
    }

    /// Returns the fetch that a response answers, once.
    pub fn take_fetch(&mut self, peer: NodeId, id: FetchId) -> Option<SentFetch> {
        for is_bulk in [false, true] {
            if (self.loss_checks.get(&(peer, is_bulk))).is_some_and(|check| check.id == id) {
                self.loss_checks.remove(&(peer, is_bulk));
                self.mark_lost(peer, |it| {
                    it.state == FetchState::Overdue && it.need.is_bulk() == is_bulk && it.id < id
                });
            }
        }
        let index = (self.fetches.iter()).position(|it| (it.peer, it.id) == (peer, id))?;
        Some(self.fetches.remove(index))
    }

    pub fn update_gaps(&mut self, gaps: &[Gap], uptime: Duration) {
        let mut previous = std::mem::take(&mut self.subjects);
        for gap in gaps.iter().filter(|gap| gap.is_open()) {
            let mut sources = previous
                .remove(&gap.subject)
                .unwrap_or_else(|| Sources::new(self.links.len()));
            sources.update_claims(gap, uptime);
            self.subjects.insert(gap.subject, sources);
        }
    }

    /// Call it after [`Self::update_gaps`]. A useless response counts as a timeout.
    pub fn record_outcome(&mut self, fetch: &SentFetch, outcome: Outcome, uptime: Duration) {
        let (peer, is_bulk) = (fetch.peer, fetch.need.is_bulk());
        let timeout = self.compute_timeout(peer, is_bulk, uptime);
        let sources = self.subjects.get_mut(&fetch.subject);
        // A fetch of block batches can cover later spans, so its claim outlasts the gap of its subject.
        let has_open_claim = fetch.priority == Priority::BlockBatches
            || (sources.as_ref()).is_some_and(|it| it.has_due_claim(peer, fetch.sent_at));
        let is_useful = outcome.is_sufficient || !has_open_claim;
        if !is_useful {
            self.links[peer.index()].record_failure(uptime);
        } else if !outcome.is_empty {
            self.links[peer.index()].record_response(
                is_bulk,
                fetch.sent_at,
                self.max_queue_delay,
                uptime,
            );
        }
        let Some(sources) = sources else {
            return;
        };
        if !is_useful {
            let discard_time =
                Duration::from_secs_f64(outcome.discarded_bytes as f64 / DISCARDED_BYTES_PER_S);
            sources.pause_source(peer, fetch.priority, fetch.sent_at + timeout + discard_time);
            sources.record_failure(peer, uptime);
        } else if fetch.is_awaited() {
            sources.record_success(peer, fetch.sent_at, uptime);
        }
    }

    /// A peer's own latency counts only up to the (f+1)-th highest, which f hostile peers cannot raise.
    fn compute_timeout(&self, peer: NodeId, is_bulk: bool, uptime: Duration) -> Duration {
        let latencies = self
            .links
            .iter()
            .map(|link| link.get_latency(is_bulk, uptime));
        let limit = find_nth_highest(latencies, self.weak_quorum).unwrap_or_default();
        let latency = self.links[peer.index()]
            .get_latency(is_bulk, uptime)
            .min(limit);
        (2 * latency).clamp(ROUND_TRIP, MAX_TIMEOUT_FACTOR * ROUND_TRIP)
    }

    /// Returns the fetches to send. `build_need` gets a subject, its source and the awaited needs, and
    /// returns `None` if there is nothing to ask that source for.
    pub fn poll_fetches(
        &mut self,
        is_responsive: impl Fn(NodeId) -> bool,
        mut build_need: impl FnMut(Subject, NodeId, &[&Need]) -> Option<Need>,
        uptime: Duration,
    ) -> Vec<(NodeId, Fetch)> {
        self.expire_fetches(uptime);
        let mut outgoing = self.poll_loss_checks(&is_responsive, uptime);
        let rank_subject = |(&subject, sources): (&Subject, &Sources)| {
            let peer = *self.list_candidates(subject, uptime).first()?;
            Some((
                sources.priority(),
                self.lane_turns.get(&(subject, peer)).copied(),
                subject,
            ))
        };
        let mut subjects: Vec<_> = self.subjects.iter().filter_map(rank_subject).collect();
        subjects.sort_unstable();
        for (priority, _, subject) in subjects {
            let mut candidates = self.list_candidates(subject, uptime);
            candidates.retain(|peer| is_responsive(*peer));
            let awaited = self.fetches.iter().filter(|it| it.is_awaited());
            let awaited: Vec<_> = awaited.map(|it| &it.need).collect();
            let selected = (candidates.into_iter())
                .find_map(|peer| Some((peer, build_need(subject, peer, &awaited)?)));
            if let Some((peer, need)) = selected {
                outgoing.push((peer, self.open_fetch(subject, priority, peer, need, uptime)));
            }
        }
        outgoing
    }

    fn expire_fetches(&mut self, uptime: Duration) {
        for fetch in &mut self.fetches {
            if matches!(fetch.state, FetchState::Awaited { deadline } if uptime >= deadline) {
                fetch.state = FetchState::Overdue;
                self.links[fetch.peer.index()].record_failure(uptime);
                if let Some(sources) = self.subjects.get_mut(&fetch.subject) {
                    sources.record_failure(fetch.peer, uptime);
                }
            }
        }
    }

    fn poll_loss_checks(
        &mut self,
        is_responsive: impl Fn(NodeId) -> bool,
        uptime: Duration,
    ) -> Vec<(NodeId, Fetch)> {
        let mut previous = std::mem::take(&mut self.loss_checks);
        for fetch in self
            .fetches
            .iter()
            .filter(|it| it.state == FetchState::Overdue)
        {
            let key = (fetch.peer, fetch.need.is_bulk());
            self.loss_checks.entry(key).or_insert_with(|| {
                let current = previous.remove(&key).filter(|check| check.id > fetch.id);
                current.unwrap_or_else(|| {
                    self.last_id.0 += 1;
                    LossCheck {
                        id: self.last_id,
                        repeat_at: uptime,
                    }
                })
            });
        }
        let mut outgoing = Vec::new();
        for (&(peer, is_bulk), check) in &mut self.loss_checks {
            if uptime >= check.repeat_at && is_responsive(peer) {
                check.repeat_at = uptime + ROUND_TRIP;
                outgoing.push((
                    peer,
                    Fetch {
                        id: check.id,
                        target_bytes: 0,
                        need: Need::Nothing { is_bulk },
                    },
                ));
            }
        }
        outgoing
    }

    fn list_bulk_fetches(&self, peer: NodeId) -> impl Iterator<Item = &SentFetch> {
        (self.fetches.iter())
            .filter(move |it| it.peer == peer && it.need.is_bulk() && it.state != FetchState::Lost)
    }

    /// Returns the sources that may be asked for `subject` now, best first.
    fn list_candidates(&self, subject: Subject, uptime: Duration) -> Vec<NodeId> {
        let sources = &self.subjects[&subject];
        let (priority, is_bulk) = (
            sources.priority(),
            sources.priority() != Priority::Agreement,
        );
        let blocked_rank = (self.fetches.iter())
            .filter(|it| it.subject == subject && it.is_awaited() && it.priority <= priority)
            .map(|it| it.blocked_rank)
            .min();
        let rank_peer = |(order, &peer): (usize, &NodeId)| {
            let rank = sources.get_rank(peer, uptime)?;
            let link = &self.links[peer.index()];
            let is_full = is_bulk && self.list_bulk_fetches(peer).count() >= link.divide_window().0;
            if is_full
                || self.loss_checks.contains_key(&(peer, is_bulk))
                || blocked_rank.is_some_and(|it| rank >= it)
            {
                return None;
            }
            let recent_failure = (link.failed_at()).filter(|at| uptime < *at + FAULT_MEMORY);
            let span_count = self
                .list_bulk_fetches(peer)
                .filter(|it| it.priority == Priority::BlockBatches)
                .count();
            Some((
                (rank, recent_failure, span_count, link.failed_at(), order),
                peer,
            ))
        };
        let mut candidates: Vec<_> = self
            .peer_order
            .iter()
            .enumerate()
            .filter_map(rank_peer)
            .collect();
        candidates.sort_unstable();
        candidates.into_iter().map(|(_, peer)| peer).collect()
    }

    fn open_fetch(
        &mut self,
        subject: Subject,
        priority: Priority,
        peer: NodeId,
        need: Need,
        uptime: Duration,
    ) -> Fetch {
        let target_bytes = match need {
            Need::Batches { .. } | Need::BlockBatches { .. } => {
                self.links[peer.index()].divide_window().1
            }
            _ => MAX_TARGET_BYTES,
        };
        if let Subject::Batches(_) = subject {
            self.lane_turns.insert((subject, peer), uptime);
        }
        self.last_id.0 += 1;
        let deadline = uptime + self.compute_timeout(peer, need.is_bulk(), uptime);
        self.fetches.push(SentFetch {
            need: need.clone(),
            priority,
            target_bytes,
            id: self.last_id,
            peer,
            subject,
            blocked_rank: self.subjects[&subject].get_blocked_rank(peer),
            sent_at: uptime,
            state: FetchState::Awaited { deadline },
        });
        let bulk_count = self.list_bulk_fetches(peer).count();
        assert!(
            bulk_count <= MAX_BULK_FETCH_COUNT,
            "node {peer} has {bulk_count} bulk fetches"
        );
        Fetch {
            id: self.last_id,
            target_bytes,
            need,
        }
    }
}
