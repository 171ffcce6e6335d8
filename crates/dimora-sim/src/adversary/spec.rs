//! The catalogue of behaviours, as data that can be sent to another process.

use dimora_types::NodeId;
use serde::{Deserialize, Serialize};

use super::Behavior;
use super::equivocate::Equivocate;
use super::flood::Flood;
use super::forge::Forge;
use super::invalid_requests::InvalidRequests;
use super::mutate::Mutate;
use super::withhold::Withhold;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum BehaviorSpec {
    /// Sends no batches, acks, proposals or votes to the nodes in `to`.
    Withhold { to: Vec<NodeId> },
    /// Sends conflicting batches, proposals and votes to different nodes.
    Equivocate,
    /// Sends false replies, receipts, progress claims and catch-up data.
    Forge,
    /// Sends each peer `messages_per_s` replayed, expensive and malformed messages.
    Flood { messages_per_s: u64 },
    /// Alters each message with `probability`, and signs it again.
    Mutate { probability: f64 },
    /// Adds replayed requests to its lane, and then one with an invalid signature.
    InvalidRequests,
}

impl BehaviorSpec {
    pub(super) fn build_behavior(self) -> Box<dyn Behavior> {
        match self {
            Self::Withhold { to } => Box::new(Withhold { targets: to }),
            Self::Equivocate => Box::<Equivocate>::default(),
            Self::Forge => Box::<Forge>::default(),
            Self::Flood { messages_per_s } => Box::new(Flood::new(messages_per_s)),
            Self::Mutate { probability } => Box::new(Mutate { probability }),
            Self::InvalidRequests => Box::<InvalidRequests>::default(),
        }
    }
}
