//! What every component may use besides its own state: the node's identity, the time and the outputs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Block, Committee, Evidence, InstanceId, InstanceProgress, LaneHeight, NodeId, Operation,
    PeerMessage, Role, SecretKey, Signable, Signed, SignedBatch, SignedProposal, SignedRequest,
    Submitter, View,
};

use crate::api::Now;
use crate::committed::CommitProof;
use crate::config::Config;
use crate::outbox::Outbox;
use crate::pace::Pace;
use crate::timers::RebroadcastTable;

/// `Err` names what is wrong with a peer's message.
pub type MessageResult = Result<(), &'static str>;

/// What one component tells the others. The replica delivers each notice in order, before its next step.
#[derive(Debug)]
pub enum Notice {
    BatchStored(Arc<SignedBatch>),
    LanesCertified,
    /// This node can vote for a master proposal with these heights (W1).
    CutAccepted(Vec<LaneHeight>),
    /// A quorum has committed this proposal of the master.
    ProposalCommitted(Arc<SignedProposal>, CommitProof),
    CutCommitted(InstanceId, Vec<LaneHeight>),
    /// The master has committed these heights in a view that this node has left.
    OldViewCutCommitted(Vec<LaneHeight>),
    /// The block is on its way to the log, and no later one can order the `abandoned` batches.
    BlockDelivered {
        block: Arc<Block>,
        abandoned: Vec<Arc<SignedBatch>>,
    },
    ViewEntered {
        instance: InstanceId,
        previous: View,
        view: View,
    },
    /// This node has joined f+1 votes to end the master's view.
    ViewVoteFollowed,
    MisbehaviorFound(Evidence),
    /// This node has signed a request for its own lane.
    RequestSigned(Arc<SignedRequest>),
    /// A message for a peer, to be sent only within that peer's budget.
    Serve(NodeId, PeerMessage),
    /// The peer lacks what this node holds of the master beyond this progress.
    PeerIsBehind(NodeId, InstanceProgress),
}

pub struct Context {
    pub config: Config,
    pub committee: Arc<Committee>,
    pub node: NodeId,
    key: SecretKey,
    /// Ties the peers' answers to this start.
    pub nonce: u128,
    pub now: Now,
    pub role: Role,
    /// Set if 2f+1 nodes, this one included, were responsive and voting at the last tick.
    pub has_quorum: bool,
    /// Set while a recovering peer needs this node's lane to advance.
    pub are_heartbeats_requested: bool,
    pub pace: Pace,
    pub outbox: Outbox,
    pub rebroadcasts: RebroadcastTable,
    pub notices: VecDeque<Notice>,
}

impl Context {
    pub fn new(
        config: Config,
        committee: Arc<Committee>,
        node: NodeId,
        key: SecretKey,
        nonce: u128,
        now: Now,
    ) -> Self {
        Self {
            config,
            committee,
            node,
            key,
            nonce,
            now,
            role: Role::Starting,
            has_quorum: false,
            are_heartbeats_requested: false,
            pace: Pace::default(),
            outbox: Outbox::default(),
            rebroadcasts: RebroadcastTable::default(),
            notices: VecDeque::new(),
        }
    }

    pub fn get_process_id(&self) -> u64 {
        self.nonce as u64
    }

    /// Returns `interval` at the current load. A recovering peer waits for a number of batches and
    /// proposals, so its request ends any slowdown.
    pub fn scale_interval(&self, interval: Duration) -> Duration {
        if self.are_heartbeats_requested {
            interval
        } else {
            self.pace.scale_interval(interval)
        }
    }

    /// Returns false for a message that `verify` accepts only with the revoked keys. A correct peer can
    /// relay such a message until it learns of the revocation, so only any other failure is an error.
    pub fn check_signatures(
        &self,
        cause: &'static str,
        verify: impl Fn(&Committee) -> bool,
    ) -> Result<bool, &'static str> {
        let is_valid = verify(&self.committee);
        let is_signed = is_valid || verify(&self.committee.with_all_keys());
        is_signed.then_some(is_valid).ok_or(cause)
    }

    pub fn post_notice(&mut self, notice: Notice) {
        self.notices.push_back(notice);
    }

    pub fn sign<T: Signable>(&self, content: T) -> Arc<Signed<T>> {
        Arc::new(Signed::sign(
            content,
            self.node,
            &self.key,
            self.committee.era_id(),
        ))
    }

    /// Returns true if this node knows that it has forgotten no vote in the master.
    pub fn may_sign_view_changes(&self) -> bool {
        matches!(self.role, Role::Voting | Role::CatchingUp)
    }

    pub fn sign_request(&self, operation: &Operation) -> Arc<SignedRequest> {
        let submitter = Submitter::Node(self.node);
        let request = SignedRequest::sign(self.committee.era_id(), submitter, &self.key, operation);
        Arc::new(request.expect("the limits on evidence keep it within a request"))
    }
}
