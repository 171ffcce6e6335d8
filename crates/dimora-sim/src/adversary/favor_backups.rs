//! Votes in the backups only, so that the master needs the vote of every correct node.

use std::sync::Arc;

use dimora_types::{InstanceId, NodeId, PeerMessage, SignedVoteVector, Tip};

use super::behavior::{Behavior, Context, Verdict};

#[derive(Default)]
pub struct FavorBackups {
    /// The last vote vector without its master votes, so that a broadcast is signed once.
    last_vote_vector: Option<Arc<SignedVoteVector>>,
}

impl Behavior for FavorBackups {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector)
                if vote_vector.signer() == context.identity.node =>
            {
                self.last_vote_vector
                    .take_if(|last| last.sequence != vote_vector.sequence);
                let replacement = self.last_vote_vector.get_or_insert_with(|| {
                    let mut content = vote_vector.content().clone();
                    if let Some(votes) = content.votes.get_mut(InstanceId::MASTER.index()) {
                        (votes.prepare, votes.commit) = (Tip::GENESIS, Tip::GENESIS);
                    }
                    context.identity.sign(content)
                });
                Verdict::Replace(PeerMessage::VoteVector(replacement.clone()))
            }
            // These would carry the votes that the vote vectors omit.
            PeerMessage::PrepareCertificate(certificate)
            | PeerMessage::CommitCertificate(certificate)
                if certificate.proposal.instance.is_master() =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        }
    }
}
