//! The boundary between the core and its driver, which is the node or the simulator.
//!
//! The driver passes in [`Input`]s, then calls [`Core::poll_effect`] until it returns `None`, and
//! polls again no later than [`Core::get_deadline`].

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    BatchFilter, Block, BlockCertificate, BlockHeader, Committee, Cut, FetchId, Finding,
    GroupCommit, Height, InstanceId, InstanceView, LagReport, NodeId, PeerMessage, Problem,
    ReplicaStatus, Role, Rule, SignedBatch, SignedRequest, Timestamp, Tip, UnsupportedRuleVersion,
    View,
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
    /// an invalid one stops the lane for good. `is_resend` is the bank's word that it has sent the
    /// request to another node before.
    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission;

    /// The driver should submit no request while the window is full.
    fn get_window_usage(&self) -> WindowUsage;

    fn poll_effect(&mut self, now: Now) -> Option<Effect>;

    /// The uptime at which the core next has work, if no input arrives before.
    fn get_deadline(&self) -> Duration;

    fn get_status(&self, now: Now) -> ReplicaStatus;

    /// Returns true while this node has never voted and nothing shows that the ledger exists. The
    /// wait ends with [`Input::FoundingAuthorized`], or once f+1 peers show that they have voted.
    fn is_awaiting_founding(&self) -> bool;
}

#[derive(Clone, Debug)]
pub enum Input {
    /// `from` is authenticated by the transport. The content is not yet checked.
    Message { from: NodeId, message: PeerMessage },
    /// The connection to `peer` has opened or closed. Peers start out disconnected.
    Link { peer: NodeId, is_connected: bool },
    /// The group commit of the last [`Effect::Persist`] is on disk.
    Durable,
    BatchVerified {
        batch: Arc<SignedBatch>,
        is_valid: bool,
    },
    /// The result of the oldest unanswered [`Effect::Execute`].
    Executed(BlockHeader),
    /// The owner asks this node to give up its role as the master's primary, if it has it.
    Resign,
    /// The ledger has changed a node's keys. It must precede that block's [`Input::Executed`].
    KeysChanged(Arc<Committee>),
    /// The nodes that the executed ledger bars from being the master's primary. At a start there are none.
    BarredNodes(Vec<NodeId>),
    /// The disk holds no block below this height.
    FirstBlockHeight(Height),
    /// While set, a node that needs ranges of blocks fetches none, because the driver fetches a snapshot.
    PauseCatchUp(bool),
    /// The stored block at this height differs from the tip in an [`Effect::CompareBlock`].
    BlockMismatch(Height),
    /// The operators have authorized this process to vote from genesis. The driver must have checked
    /// that the authorization was made for this start, since a replayed one founds a second ledger.
    FoundingAuthorized,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// Every other node.
    All,
    Node(NodeId),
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
    /// Read those of the blocks that are on disk, and send [`build_block_messages`] of each to
    /// `peer`, **highest block first**, and then [`PeerMessage::EndOfAnswer`]. The driver may drop
    /// this to limit its rate.
    ServeBlocks {
        peer: NodeId,
        id: FetchId,
        first_height: Height,
        count: u16,
        filter: BatchFilter,
    },
    /// Read the block at the height of this committed tip, and pass [`Input::BlockMismatch`] if it is
    /// another one. The core repeats this while it matters, so a failed read needs no answer.
    CompareBlock(Tip),
    /// Repeated every second while the node needs ranges of blocks, or its next block is unavailable. The driver may
    /// fetch a snapshot instead.
    ReportLag(LagReport),
    Event(Event),
    /// A local invariant is broken. The core emits nothing more, and the node must stop.
    Halt(HaltReason),
}

/// Returns the messages that carry a block, in the order in which each vouches for the next.
pub fn build_block_messages(
    block: &Block,
    certificate: Option<Arc<BlockCertificate>>,
    filter: &BatchFilter,
) -> impl Iterator<Item = PeerMessage> {
    let needed = block.batches.iter().filter(|batch| filter.contains(batch));
    let batches = needed.rev().cloned().map(PeerMessage::Batch);
    [PeerMessage::Block {
        proposal: block.proposal.clone(),
        certificate,
    }]
    .into_iter()
    .chain(batches)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// A certified batch holds the request already. Its outcome will come without a second copy.
    AlreadyCertified,
    /// The lane is full.
    Overloaded,
    /// This node does not vote at present, or fewer than 2f+1 nodes do.
    Unavailable {
        role: Role,
        voting_node_count: usize,
    },
}

/// Returns the bytes that `operation_count` operations of `byte_count` bytes take in the admission window.
/// An operation counts as most of a request with one transfer, since it takes as long to execute.
pub fn compute_window_bytes(byte_count: usize, operation_count: usize) -> usize {
    const MIN_OPERATION_BYTES: usize = 128;
    byte_count.max(operation_count * MIN_OPERATION_BYTES)
}

/// The submitted requests that are not certified yet, and their limit, by [`compute_window_bytes`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WindowUsage {
    pub limit_bytes: usize,
    pub used_bytes: usize,
    /// By how many encoded bytes the lane may exceed its budget because the master lags.
    pub allowance_bytes: usize,
    /// Set while this node executes so late that its banks are better served by the others.
    pub is_lagging: bool,
    /// Set while a gap between two certificates explains their delay, so that it is no growing queue.
    pub is_delay_sudden: bool,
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
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]);
}

pub struct CutContext<'a> {
    pub instance: InstanceId,
    pub view: InstanceView,
    pub parent: &'a Cut,
    /// For the opening of a view, the heights that voters require it to cover (I3).
    pub required_heights: Option<&'a [Height]>,
    pub get_batch: &'a dyn Fn(NodeId, Height) -> Option<Arc<SignedBatch>>,
    pub now: Now,
}
