//! The peers that claim to hold one subject, and the order in which they are asked.
//!
//! A source moves to the end of the order if it fails, or if its answer leaves a claim open that was
//! due when it was asked. Nothing moves it forward again while any claim is open, so a truthful peer is
//! asked after at most f others.

use std::time::Duration;

use dimora_types::{InstanceId, InstanceView, NodeId};

/// What one fetch at a time is outstanding for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Instance(InstanceId),
    /// Each source has its own subject, so that all are asked at once (W7).
    Tips(InstanceId, NodeId),
    Certified,
    Batches(NodeId),
    /// The digests of a lane's committed batches.
    Links(NodeId),
    Ancestors,
    /// The proposals of the blocks in the span with this index.
    Proposals(u64),
    /// The batches of the blocks in the span with this index.
    BlockBatches(u64),
    /// A lane's committed batches in the span of heights with this index. They get a peer's window after
    /// the blocks, since the peer may no longer have them in memory.
    CommittedBatches(u64, NodeId),
    Segment,
}

/// The order in which gaps get the room in a peer's window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The only one whose responses are not bulk traffic.
    #[default]
    Agreement,
    Ancestors,
    CertifiedBatches,
    Proposals,
    BlockBatches,
    /// They may be on a fork, where a fetch never completes.
    UncertifiedBatches,
    Segment,
}

/// How far a node has come in each of a subject's dimensions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position(pub Vec<(InstanceView, u64)>);

impl Position {
    pub fn from_heights(heights: impl IntoIterator<Item = u64>) -> Self {
        Self(
            heights
                .into_iter()
                .map(|height| (InstanceView::default(), height))
                .collect(),
        )
    }

    fn has_reached(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(own, other)| own >= other)
    }
}

/// Something that peers may hold and this node lacks.
#[derive(Clone, Debug)]
pub struct Gap {
    pub subject: Subject,
    pub priority: Priority,
    /// How long a peer must have been ahead before it is asked.
    pub wait: Duration,
    pub position: Position,
    pub claims: Vec<(NodeId, Position)>,
}

impl Gap {
    /// Returns a gap that each of `peers` can fill for as long as it exists.
    pub fn with_sources(
        subject: Subject,
        priority: Priority,
        wait: Duration,
        peers: impl IntoIterator<Item = NodeId>,
    ) -> Self {
        let claims = peers
            .into_iter()
            .map(|peer| (peer, Position::from_heights([1])));
        Self {
            subject,
            priority,
            wait,
            position: Position::from_heights([0]),
            claims: claims.collect(),
        }
    }

    pub fn is_open(&self) -> bool {
        (self.claims.iter()).any(|(_, claim)| !self.position.has_reached(claim))
    }
}

/// When a source last moved to the end of the order. Lower is better.
pub type Rank = Option<Duration>;

#[derive(Clone, Debug, Default)]
struct Source {
    /// The oldest claim that this node has not reached, and when it was first seen.
    claim: Option<(Position, Duration)>,
    rank: Rank,
    has_failed: bool,
    /// Until this uptime the source gets no fetch of this priority.
    pause: (Duration, Priority),
}

#[derive(Debug)]
pub struct Sources {
    priority: Priority,
    wait: Duration,
    by_node: Vec<Source>,
}

impl Sources {
    pub fn new(node_count: usize) -> Self {
        Self {
            priority: Priority::default(),
            wait: Duration::ZERO,
            by_node: vec![Source::default(); node_count],
        }
    }

    pub fn priority(&self) -> Priority {
        self.priority
    }

    pub fn update_claims(&mut self, gap: &Gap, uptime: Duration) {
        (self.priority, self.wait) = (gap.priority, gap.wait);
        let is_open = |claim: &Position| !gap.position.has_reached(claim);
        for (index, source) in self.by_node.iter_mut().enumerate() {
            let newest =
                (gap.claims.iter()).find(|(node, claim)| node.index() == index && is_open(claim));
            let oldest = source.claim.take().filter(|(claim, _)| is_open(claim));
            source.claim =
                newest.map(|(_, claim)| oldest.unwrap_or_else(|| (claim.clone(), uptime)));
        }
    }

    fn is_due(&self, source: &Source, uptime: Duration) -> bool {
        (source.claim.as_ref()).is_some_and(|(_, seen_at)| uptime >= *seen_at + self.wait)
    }

    /// Returns true if a claim of `peer` that was due at `uptime` is still open.
    pub fn has_due_claim(&self, peer: NodeId, uptime: Duration) -> bool {
        self.is_due(&self.by_node[peer.index()], uptime)
    }

    /// Returns the rank of `peer` if it may be asked now.
    pub fn get_rank(&self, peer: NodeId, uptime: Duration) -> Option<Rank> {
        let source = &self.by_node[peer.index()];
        let is_paused = uptime < source.pause.0 && self.priority == source.pause.1;
        (self.is_due(source, uptime) && !is_paused).then_some(source.rank)
    }

    /// Returns the rank from which sources must wait for a fetch to `peer`. A peer that has failed
    /// holds up none that is ahead of it, or an idle hostile peer could starve the busy correct ones.
    pub fn get_blocked_rank(&self, peer: NodeId) -> Rank {
        let source = &self.by_node[peer.index()];
        source.rank.filter(|_| source.has_failed)
    }

    pub fn record_failure(&mut self, peer: NodeId, uptime: Duration) {
        let source = &mut self.by_node[peer.index()];
        (source.rank, source.has_failed) = (Some(uptime), true);
    }

    pub fn pause_source(&mut self, peer: NodeId, priority: Priority, until: Duration) {
        self.by_node[peer.index()].pause = (until, priority);
    }

    /// A source could claim only the next element and serve it, so that every fetch succeeds.
    pub fn record_success(&mut self, peer: NodeId, sent_at: Duration, uptime: Duration) {
        let has_open_claim = self
            .by_node
            .iter()
            .any(|source| self.is_due(source, sent_at));
        let source = &mut self.by_node[peer.index()];
        source.has_failed = false;
        if has_open_claim {
            source.rank = Some(uptime);
        }
    }
}
