//! Behaviours of nodes that hold each other's keys. Only the simulator runs them.

mod archive;
mod assembler;
mod false_evidence;
mod false_history;
mod inflate;

use std::sync::Arc;

use dimora_types::{Ack, NodeId, Signable, Signed, VoteVector, Votes};

use self::assembler::Assembler;
use self::false_evidence::FalseEvidence;
use self::false_history::FalseHistory;
use self::inflate::Inflate;
use super::behavior::{Behavior, Context, Identity};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collusion {
    /// Builds certificates and new-view messages from every signature that it has seen, and forks.
    Assembler,
    /// Submits validly signed evidence for future views, resignations, and stored complaints.
    FalseEvidence,
    /// Once a key has been revoked, sends `target` a certified fork whenever it is behind.
    FalseHistory { target: NodeId },
    /// Sends `messages_per_s` distinct valid messages, each of which asks for an entry in a table.
    Inflate { messages_per_s: u64 },
}

impl Collusion {
    /// `signers` are the keys that the behaviour holds, at most one for each node.
    pub(crate) fn build_behavior(self, signers: Vec<Identity>) -> Box<dyn Behavior> {
        let signers = Signers(signers);
        match self {
            Self::Assembler => Box::new(Assembler::new(signers)),
            Self::FalseEvidence => Box::new(FalseEvidence::new(signers)),
            Self::FalseHistory { target } => Box::new(FalseHistory::new(signers, target)),
            Self::Inflate { messages_per_s } => Box::new(Inflate::new(signers, messages_per_s)),
        }
    }
}

struct Signers(Vec<Identity>);

impl Signers {
    fn find_identity(&self, node: NodeId) -> Option<&Identity> {
        self.0.iter().find(|identity| identity.node == node)
    }

    fn sign_with_each<T: Signable + Clone>(&self, content: &T) -> Vec<Arc<Signed<T>>> {
        self.0.iter().map(|it| it.sign(content.clone())).collect()
    }
}

/// Returns a vote vector that is empty apart from what `edit` sets.
fn build_vote_vector(context: &Context, edit: impl FnOnce(&mut VoteVector)) -> VoteVector {
    let committee = &context.identity.committee;
    let mut vote_vector = VoteVector {
        sequence: 1,
        acks: vec![Ack::default(); committee.node_count()],
        votes: vec![Votes::default(); committee.instance_count()],
    };
    edit(&mut vote_vector);
    vote_vector
}
