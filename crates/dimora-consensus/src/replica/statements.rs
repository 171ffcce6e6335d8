//! Counts the peers' statements.
//!
//! Whatever follows from a statement leaves with the next group commit. So statements wait until
//! just before it, when only each peer's newest one is checked, and all of them in one batch.

use std::sync::Arc;

use dimora_types::{NodeId, Signed, SignedStatement};

use super::{MessageResult, Replica};

impl Replica {
    pub(super) fn handle_statement(
        &mut self,
        from: NodeId,
        statement: Arc<SignedStatement>,
    ) -> MessageResult {
        if statement.signer() != from {
            return Err("statement signed by another node");
        }
        let newest = self
            .unchecked_statements
            .get(&from)
            .or(self.peers[from].statement.as_ref());
        // The thief of a former key may have signed the greatest sequence number.
        if newest.is_none_or(|newest| {
            newest.sequence < statement.sequence
                || (newest.sequence > statement.sequence
                    && !newest.verify_under_current_key(&self.committee))
        }) {
            self.unchecked_statements.insert(from, statement);
        }
        Ok(())
    }

    pub(super) fn check_statements(&mut self) {
        let statements = std::mem::take(&mut self.unchecked_statements);
        Signed::verify_together(statements.values().map(Arc::as_ref), &self.committee);
        for (peer, statement) in statements {
            if statement.is_authentic(&self.committee) {
                self.record_statement(statement);
            } else {
                self.report_invalid_message(peer, "invalid statement");
            }
        }
    }

    /// Counts every ack and vote of a node's newest statement.
    pub(super) fn record_statement(&mut self, statement: Arc<SignedStatement>) {
        for lane in &mut self.lanes {
            lane.record_ack(&statement);
        }
        for (instance, votes) in self.instances.iter_mut().zip(&statement.votes) {
            instance.record_votes(&statement);
            self.view_changes.has_new_votes |= votes.voted_view > instance.view();
        }
        let signer = statement.signer();
        self.peers[signer].statement = Some(statement);
        self.needs_advance = true;
    }
}
