//! The boundary between the service and its driver.
//!
//! The driver passes in [`ServiceInput`]s, applies the effects until there are none, and polls again
//! no later than the service's deadline.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Admission, Core, Effect, Input, LaneNews, Now};
use dimora_storage::ExecutedBlock;
use dimora_types::{
    Block, BlockCertificate, ClientMessage, Digest, Directory, LaneHeight, NodeId, NodeMessage,
    PublicKey, Refusal, ReplicaStatus, Role, SignedBatch, SignedRequest,
};

/// The driver never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// A query that reads the disk. Each new one has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum QueryKind {
    Read,
    /// It reads once and then waits for a block, so it counts only against its connection.
    Poll,
}

#[derive(Clone, Copy, Debug)]
pub enum QueryEvent {
    /// The query waits for [`ServiceEffect::StartRead`]. `work` is in history entries.
    ReadRequested {
        work: u64,
    },
    ReadFinished,
    /// The query has ended, and no read of it is running.
    Closed,
}

pub enum ServiceInput {
    /// The handshake has proved `key`.
    Connected(ConnectionId, PublicKey),
    Disconnected(ConnectionId),
    Message(ConnectionId, ClientMessage),
    /// A submission that the node refuses on arrival. The client has spent credit on it all the same.
    RefusedOnArrival(ConnectionId, Arc<SignedRequest>, Refusal),
    QueryOpened(ConnectionId, QueryId, QueryKind),
    Query(QueryId, QueryEvent),
    /// [`Submission::submit_to_core`] has failed for this request.
    Refused(Digest, Refusal),
    /// The core's status, every 100 ms and whenever its role or its quorum changes.
    Status(Arc<ReplicaStatus>),
    /// The members after the last executed block.
    Directory(Arc<Directory>),
    /// See [`LaneNews::Baselines`].
    Baselines(Vec<(LaneHeight, Duration)>),
    BatchesCertified(Vec<Arc<SignedBatch>>),
    BatchesAbandonable(NodeId, RangeInclusive<LaneHeight>),
    FencePassed(u64),
    /// The core has handed a block to the executor.
    Executing(Arc<Block>),
    /// The result of the oldest block that is executing. It must precede that block's certificate.
    Executed(ExecutedBlock),
    Certified(Arc<BlockCertificate>),
}

impl ServiceInput {
    /// Returns what the service must learn of an effect of the core.
    pub fn from_core_effect(effect: &Effect) -> Option<Self> {
        match effect {
            Effect::Lanes(LaneNews::Certified(batches)) => {
                Some(Self::BatchesCertified(batches.clone()))
            }
            Effect::Lanes(LaneNews::Abandonable(lane, heights)) => {
                Some(Self::BatchesAbandonable(*lane, heights.clone()))
            }
            Effect::Lanes(LaneNews::Baselines(baselines)) => {
                Some(Self::Baselines(baselines.clone()))
            }
            Effect::Lanes(LaneNews::FencePassed(id)) => Some(Self::FencePassed(*id)),
            Effect::Execute(block) => Some(Self::Executing(block.clone())),
            Effect::Certified(certificate) => Some(Self::Certified(certificate.clone())),
            _ => None,
        }
    }
}

pub enum ServiceEffect {
    Send(ConnectionId, NodeMessage),
    /// Check the signature, and call [`Submission::submit_to_core`].
    Verify(Submission),
    Core(Input),
    /// Run the read that the query has requested, and answer [`QueryEvent::ReadFinished`].
    StartRead(QueryId),
    /// Answer the query with [`Refusal::Overloaded`], and close it.
    RefuseQuery(QueryId),
    /// A request has got its receipt after this time.
    Answered(Duration),
}

/// A request whose signature has not been checked yet.
pub struct Submission {
    pub request: Arc<SignedRequest>,
    /// Set if the member has recently sent an invalid signature.
    pub is_suspect: bool,
}

impl Submission {
    /// `is_valid` is the result of the signature check. Returns the input for the service, if any.
    pub fn submit_to_core(
        self,
        core: &mut dyn Core,
        is_valid: bool,
        now: Now,
    ) -> Option<ServiceInput> {
        let digest = self.request.digest();
        if !is_valid {
            return Some(ServiceInput::Refused(digest, Refusal::InvalidSignature));
        }
        let refusal = match core.submit_request(self.request, now) {
            Admission::Accepted => return None,
            Admission::Overloaded => Refusal::Overloaded,
            Admission::Unavailable { .. } => {
                let status = core.get_status(now);
                let availability =
                    check_availability(status.role, status.voting_node_count, status.quorum);
                availability.err().unwrap_or(Refusal::NotReady)
            }
        };
        Some(ServiceInput::Refused(digest, refusal))
    }
}

/// A node without a quorum says so whatever its role, since that is what the bank can act on.
pub fn check_availability(role: Role, voting_node_count: u32, quorum: u32) -> Result<(), Refusal> {
    if voting_node_count < quorum {
        Err(Refusal::NoQuorum {
            voting_node_count,
            quorum,
        })
    } else if role != Role::Voting {
        Err(Refusal::NotReady)
    } else {
        Ok(())
    }
}
