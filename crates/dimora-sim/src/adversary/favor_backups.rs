//! Votes in the backups only, so that the master needs the vote of every correct node.

use std::sync::Arc;

use dimora_types::{InstanceId, NodeId, PeerMessage, SignedStatement, Tip};

use super::behavior::{Behavior, Context, Verdict};

#[derive(Default)]
pub struct FavorBackups {
    /// The last statement without its master votes, so that a broadcast is signed once.
    last_statement: Option<Arc<SignedStatement>>,
}

impl Behavior for FavorBackups {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::Statement(statement) if statement.signer() == context.identity.node => {
                self.last_statement
                    .take_if(|last| last.sequence != statement.sequence);
                let replacement = self.last_statement.get_or_insert_with(|| {
                    let mut content = statement.content().clone();
                    if let Some(votes) = content.votes.get_mut(InstanceId::MASTER.index()) {
                        (votes.prepare, votes.commit) = (Tip::GENESIS, Tip::GENESIS);
                    }
                    context.identity.sign(content)
                });
                Verdict::Replace(PeerMessage::Statement(replacement.clone()))
            }
            // These would carry the votes that the statements omit.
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
