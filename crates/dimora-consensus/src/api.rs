//! The boundary between the core and its driver, which is the node or the simulator.
//!
//! The driver passes in [`Input`]s, then calls [`Core::poll_effect`] until it returns `None`, and
//! polls again no later than [`Core::get_deadline`].

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Block, BlockCertificate, BlockHeader, Committee, Cut, Fetch, Finding, GroupCommit, Height,
    InstanceId, InstanceView, LaneHeight, Need, NodeId, PeerMessage, Problem, ProposalTip,
    ReplicaStatus, Role, Rule, SignedBatch, SignedRequest, Timestamp, UnsupportedRuleVersion, View,
};

/// The driver's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Monotonic time since the process started. Every timeout uses it.
    pub uptime: Duration,
    /// The wall clock, which may step. It only feeds ledger time.
    pub wall: Timestamp,
}

pub trait Core: Send {
    fn handle_input(&mut self, input: Input, now: Now);

    /// Queues a request for this node's lane. The caller must have verified its signature, since
    /// an invalid one stops the lane for good.
    fn submit_request(&mut self, request: Arc<SignedRequest>, now: Now) -> Admission;

    fn poll_effect(&mut self, now: Now) -> Option<Effect>;

    /// The uptime at which the core next has work, if no input arrives before.
    fn get_deadline(&self) -> Duration;

    fn get_status(&self, now: Now) -> ReplicaStatus;
}

#[derive(Clone, Debug)]
pub enum Input {
    /// `from` is authenticated by the transport. The content is not yet checked.
    Message { from: NodeId, message: PeerMessage },
    /// The connection to `peer` has opened or closed. Peers start out disconnected.
    Link { peer: NodeId, is_connected: bool },
    /// The group commit of the last [`Effect::Persist`] is on disk. It ended `input_delay` ago, which
    /// is a queue in front of the core and no time of the disk.
    Durable { input_delay: Duration },
    BatchVerified {
        batch: Arc<SignedBatch>,
        is_valid: bool,
    },
    /// The result of the oldest unanswered [`Effect::Execute`].
    Executed(BlockHeader),
    /// The owner asks this node to give up its role as the master's primary, if it has it.
    Resign,
    /// Seal a batch, an empty one if need be, and answer [`LaneNews::FencePassed`]. Ids must increase.
    Fence(u64),
    /// The ledger has changed a node's keys. It must precede that block's [`Input::Executed`].
    KeysChanged(Arc<Committee>),
    /// The nodes that the executed ledger bars from leading the master. None is barred until this arrives.
    BarredNodes(Vec<NodeId>),
    /// The disk holds no block below this height.
    FirstBlockHeight(Height),
    /// The stored block at this height differs from the tip in an [`Effect::CompareBlock`].
    BlockMismatch(Height),
    /// Replaces the request of a log segment's repair, or withdraws it. It is fetched when nothing else
    /// needs a link, and has no deadline.
    FetchForSegment(Option<SegmentRequest>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// Every other node.
    All,
    /// Every other node that is not in the set.
    AllExcept(NodeSet),
    Node(NodeId),
}

impl Recipient {
    pub fn includes(self, peer: NodeId) -> bool {
        match self {
            Self::All => true,
            Self::AllExcept(excluded) => !excluded.contains(peer),
            Self::Node(node) => node == peer,
        }
    }
}

/// One bit for each node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeSet(u64);

impl NodeSet {
    pub fn contains(self, node: NodeId) -> bool {
        self.0 & (1 << node.index()) != 0
    }

    pub fn insert(&mut self, node: NodeId) {
        self.0 |= 1 << node.index();
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        Self((nodes.into_iter()).fold(0, |bits, node| bits | (1 << node.index())))
    }
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub recipient: Recipient,
    pub message: PeerMessage,
}

#[derive(Clone, Debug)]
pub enum Effect {
    /// Send a message that depends on no pending write.
    Send(Envelope),
    /// Make `writes` durable, only then send `then_send` in order, and answer [`Input::Durable`].
    /// At most one is in flight. If the write fails, the driver must stop the core.
    Persist {
        writes: GroupCommit,
        then_send: Vec<Envelope>,
    },
    /// Check the banks' signatures and answer [`Input::BatchVerified`], in any order.
    VerifyBatch(Arc<SignedBatch>),
    /// Execute this block, which is durable, and answer [`Input::Executed`].
    Execute(Arc<Block>),
    /// An executed block has f+1 matching replies, so its receipts can be handed out. Heights may
    /// come out of order, and are skipped when replies were lost.
    Certified(Arc<BlockCertificate>),
    /// Send `peer` the result of [`crate::read_stored_response`]. One peer's fetches are answered in
    /// order. The driver may refuse one to limit its rate.
    ServeBlocks {
        peer: NodeId,
        fetch: Fetch,
    },
    /// Ends an [`Input::FetchForSegment`], without a response if no peer can serve it.
    SegmentItems {
        request: SegmentRequest,
        response: Option<SegmentItems>,
    },
    /// Read the block at the height of this committed tip, and pass [`Input::BlockMismatch`] if it is
    /// another one. The core repeats this while it matters, so a failed read needs no answer.
    CompareBlock(ProposalTip),
    Lanes(LaneNews),
    Event(Event),
    /// A local invariant is broken. The core emits nothing more, and the node must stop.
    Halt(HaltReason),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentRequest {
    /// [`Need::Proposals`] or [`Need::BlockBatches`].
    pub need: Need,
    pub excluded_peers: NodeSet,
}

/// The core has checked only the kind and the size of the items.
#[derive(Clone, Debug)]
pub struct SegmentItems {
    pub peer: NodeId,
    /// A correct peer's response has reached this size, unless it holds all that was asked for.
    pub target_bytes: u32,
    pub items: Vec<PeerMessage>,
}

/// What the bank service needs to know about the lanes.
#[derive(Clone, Debug)]
pub enum LaneNews {
    /// For newly certified batches of this node, the time that the newest request of each would have taken
    /// to its certificate without a queue. It precedes the report of those batches.
    Baselines(Vec<(LaneHeight, Duration)>),
    /// A batch that this node receives only with its block is left out.
    Certified(Vec<Arc<SignedBatch>>),
    /// These certified batches of the lane may never be ordered, because their epoch is ending.
    Abandonable(NodeId, RangeInclusive<LaneHeight>),
    /// A batch that was sealed after this [`Input::Fence`] and all earlier ones is certified, and the
    /// certified batches of all but f lanes have been reported.
    FencePassed(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// The lane is full.
    Overloaded,
    /// This node does not vote at present, or fewer than 2f+1 nodes do.
    Unavailable {
        role: Role,
        voting_node_count: usize,
    },
}

/// Something worth a log line or a metric.
#[derive(Clone, Debug)]
pub enum Event {
    RoleChanged(Role),
    /// The number of responsive voting nodes has crossed 2f+1.
    QuorumChanged {
        has_quorum: bool,
        voting_node_count: usize,
    },
    /// The disk is damaged, or a peer holds a newer vote vector of this node than the disk does.
    DiskOutdated {
        is_damaged: bool,
        stored_sequence: u64,
        peer_sequence: u64,
    },
    /// The watchdog has begun to complain, or has changed its rule.
    Complained {
        view: View,
        finding: Finding,
    },
    /// This node has voted to end `view`. `rule` is `None` if it followed f+1 other votes.
    ReplacementVoted {
        view: View,
        rule: Option<Rule>,
    },
    ViewEntered {
        instance: InstanceId,
        view: InstanceView,
        primary: NodeId,
    },
    /// A condition that needs an operator has begun.
    ProblemFound(Problem),
    InvalidMessage {
        peer: NodeId,
        cause: &'static str,
    },
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum HaltReason {
    #[error("block {} has the local result {own:?}, but f+1 nodes signed {certified:?}", own.height)]
    Diverged {
        own: Box<BlockHeader>,
        certified: Box<BlockHeader>,
    },
    #[error(
        "committed block {height} does not extend the local ledger: this node has stored a block \
         that a revoked key certified, or over f nodes are faulty"
    )]
    Forked { height: Height },
    #[error("f+1 nodes have committed blocks of a later release, so upgrade this node: {0}")]
    RuleVersion(UnsupportedRuleVersion),
}

/// Decides how far a primary's next cut reaches. A correct primary proposes all that is certified;
/// the simulator and the testbed substitute policies that hold batches back.
pub trait CutPolicy: Send {
    /// `heights` starts at the certified heights, and may be lowered. The core keeps each at or
    /// above `context.parent`, and proposes nothing if no lane advances.
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [LaneHeight]);
}

pub struct CutContext<'a> {
    pub instance: InstanceId,
    pub view: InstanceView,
    pub parent: &'a Cut,
    /// The heights that voters require the first two cuts of a view to cover (I3), until one does.
    pub required_heights: Option<&'a [LaneHeight]>,
    pub get_batch: &'a dyn Fn(NodeId, LaneHeight) -> Option<Arc<SignedBatch>>,
    pub now: Now,
}
