//! Holds the peers' statements until they are worth a signature check.
//!
//! Whatever follows from a statement leaves with the next group commit. So statements wait until
//! just before it, when only each peer's newest one is checked, and all of them in one batch. They
//! are checked earlier if they claim to let the master advance.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, Phase, Signed, SignedStatement};

use crate::agreement::Instance;
use crate::environment::{Environment, MessageResult};
use crate::outbox::Outbox;
use crate::peers::Peers;

#[derive(Debug, Default)]
pub struct StatementInbox {
    /// The newest statement of each peer that has sent one since the last check.
    unchecked: BTreeMap<NodeId, Arc<SignedStatement>>,
}

impl StatementInbox {
    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    fn find_newest<'a>(
        &'a self,
        node: NodeId,
        peers: &'a Peers,
    ) -> Option<&'a Arc<SignedStatement>> {
        self.unchecked.get(&node).or(peers[node].statement())
    }

    /// If `statement` is older than its signer's newest one, returns that one for the signer. The signer
    /// may have lost it, and would be ignored until its sequence numbers have passed it.
    pub fn handle_statement(
        &mut self,
        env: &Environment,
        from: NodeId,
        statement: Arc<SignedStatement>,
        peers: &Peers,
    ) -> MessageResult<Option<PeerMessage>> {
        if statement.signer() != from {
            return Err("statement signed by another node");
        }
        if let Some(newest) = self.find_newest(from, peers) {
            if *newest == statement {
                return Ok(None);
            }
            // The thief of a former key may have signed any sequence number. A node that was hostile may
            // have signed the greatest one, which all its later statements then have.
            let is_newer = newest.sequence < statement.sequence
                || statement.sequence == u64::MAX
                || !newest.verify_under_current_key(&env.committee);
            if !is_newer {
                return Ok(Some(PeerMessage::Statement(newest.clone())));
            }
        }
        self.unchecked.insert(from, statement);
        Ok(None)
    }

    /// Returns true if the unchecked statements may complete a certificate that `master` awaits.
    pub fn may_advance_master(&self, env: &Environment, master: &Instance, peers: &Peers) -> bool {
        if !self.has_unchecked() {
            return false;
        }
        let progress = master.get_progress();
        let has_quorum_above = |phase, height| {
            let statements = env
                .committee
                .nodes()
                .filter_map(|node| self.find_newest(node, peers));
            let master_votes = statements.filter_map(|statement| statement.votes.first());
            let higher_votes = master_votes.filter(|votes| {
                votes.view == progress.view && votes.get_tip(phase).height > height
            });
            higher_votes.count() >= env.committee.quorum()
        };
        master.has_unaccepted_proposal()
            || has_quorum_above(Phase::Prepare, progress.prepared_height)
            || has_quorum_above(Phase::Commit, progress.committed_height)
    }

    /// Checks all waiting statements, and returns those that count. One under a retiring key does not,
    /// since the key's revocation would invalidate any lock that holds it (`revoked_locks.rs`).
    pub fn check_statements(
        &mut self,
        env: &Environment,
        peers: &mut Peers,
        outbox: &mut Outbox,
    ) -> impl Iterator<Item = Arc<SignedStatement>> + use<> {
        let mut statements = std::mem::take(&mut self.unchecked);
        Signed::verify_together(statements.values().map(Arc::as_ref), &env.committee);
        statements.retain(|peer, statement| {
            if statement.is_authentic(&env.committee) {
                return !statement.is_under_retiring_key(&env.committee)
                    && peers
                        .key_lease()
                        .admits_statement(statement, &env.committee);
            }
            let verify = |keys: &_| statement.is_authentic(keys);
            if let Err(cause) = env.check_revoked_signers("invalid statement", verify) {
                peers.report_invalid_message(*peer, cause, outbox);
            }
            false
        });
        statements.into_values()
    }
}
