//! Counts the peers' statements.
//!
//! Whatever follows from a statement leaves with the next group commit. So statements wait until
//! just before it, when only each peer's newest one is checked, and all of them in one batch. They
//! are checked earlier if they claim to let the master advance.

use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, Phase, Signed, SignedStatement};

use super::Replica;
use crate::environment::MessageResult;

impl Replica {
    pub(super) fn handle_statement(
        &mut self,
        from: NodeId,
        statement: Arc<SignedStatement>,
    ) -> MessageResult {
        if statement.signer() == self.env.node {
            return self.pass_lost_statement(&statement);
        }
        if statement.signer() != from {
            return Err("statement signed by another node");
        }
        let newest = self
            .unchecked_statements
            .get(&from)
            .or(self.peers[from].statement());
        // The thief of a former key may have signed any sequence number. A node that was hostile may have
        // signed the greatest one, which all its later statements then have.
        let is_newer = |newest: &Arc<SignedStatement>| {
            newest.sequence < statement.sequence
                || statement.sequence == u64::MAX
                || !newest.verify_under_current_key(&self.env.committee)
        };
        match newest {
            Some(newest) if *newest == statement => {}
            Some(newest) if !is_newer(newest) => {
                // The signer may have lost that statement, and would then be ignored from now on.
                self.serve_messages(from, [PeerMessage::Statement(newest.clone())]);
            }
            _ => drop(self.unchecked_statements.insert(from, statement)),
        }
        Ok(())
    }

    /// Continues above a statement of this node that a peer has returned, unless it is an earlier one.
    fn pass_lost_statement(&mut self, statement: &Arc<SignedStatement>) -> MessageResult {
        if !self.may_sign_statements()
            || statement.sequence < self.commits.sequence
            || self.peers[self.env.node].statement() == Some(statement)
        {
            return Ok(());
        }
        if !statement.verify_under_current_key(&self.env.committee) {
            return self
                .env
                .check_revoked_signers("invalid statement", |keys| statement.verify(keys));
        }
        self.commits.sequence = statement.sequence;
        self.resume_statements();
        Ok(())
    }

    /// Returns true if the unchecked statements may complete a certificate that the master awaits.
    pub(super) fn is_master_awaiting_statements(&self) -> bool {
        if self.unchecked_statements.is_empty() {
            return false;
        }
        let progress = self.master().get_progress();
        let has_quorum_above = |phase, height| {
            let statements = self.peers.iter().filter_map(|(node, peer)| {
                self.unchecked_statements.get(&node).or(peer.statement())
            });
            let votes = statements.filter_map(|statement| statement.votes.first());
            votes
                .filter(|votes| votes.view == progress.view && votes.get_tip(phase).height > height)
                .count()
                >= self.env.committee.quorum()
        };
        self.master().has_unaccepted_proposal()
            || has_quorum_above(Phase::Prepare, progress.prepared_height)
            || has_quorum_above(Phase::Commit, progress.committed_height)
    }

    /// A retiring key adds no vote, since its revocation would overtake the lock (`revoked_locks.rs`).
    pub(super) fn check_statements(&mut self) {
        let statements = std::mem::take(&mut self.unchecked_statements);
        Signed::verify_together(statements.values().map(Arc::as_ref), &self.env.committee);
        for (peer, statement) in statements {
            if !statement.is_authentic(&self.env.committee) {
                let verify = |keys: &_| statement.is_authentic(keys);
                if let Err(cause) = self.env.check_revoked_signers("invalid statement", verify) {
                    self.peers
                        .report_invalid_message(peer, cause, &mut self.outbox);
                }
            } else if !statement.is_under_retiring_key(&self.env.committee)
                && self
                    .peers
                    .key_lease()
                    .admits_statement(&statement, &self.env.committee)
            {
                self.record_statement(statement);
            }
        }
    }

    /// Counts every ack and vote of a node's newest statement.
    pub(super) fn record_statement(&mut self, statement: Arc<SignedStatement>) {
        self.lanes.record_acks(&statement);
        self.agreement.record_votes(&statement);
        self.peers.record_statement(statement);
        self.needs_advance = true;
    }
}
