//! The probe with which a starting node learns what its peers have seen of it (see `recovery.rs`).
//!
//! A response holds two statements and one lock per instance, so no signer can make it too large to send.

use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, Phase, ProbeResponse, SignedStatement};

use super::Replica;
use crate::environment::MessageResult;
use crate::lanes::build_cut_certificate;

impl Replica {
    pub(super) fn handle_probe(&mut self, from: NodeId, nonce: u128) -> MessageResult {
        if !self.server.has_budget(&self.env, from) {
            return Ok(());
        }
        let own_statement = self
            .signer
            .find_current_statement(&self.env, &self.peers)
            .cloned();
        let locks = self
            .agreement
            .instances()
            .iter()
            .filter_map(|instance| instance.lock());
        let response = ProbeResponse {
            nonce,
            newest_statement: self.find_newest_statement(from),
            own_statement: own_statement.filter(|_| !self.recovery.has_lost_data),
            locks: locks.cloned().collect(),
        };
        self.serve_messages(from, [PeerMessage::ProbeResponse(Arc::new(response))]);
        Ok(())
    }

    /// A node journals its locks at once, but its peers' statements only at a checkpoint, so after a
    /// restart its certificates may show more. The thief of a former key may have signed any number.
    fn find_newest_statement(&self, signer: NodeId) -> Option<Arc<SignedStatement>> {
        let certified = build_cut_certificate(&self.lanes, &vec![0; self.lanes.len()]);
        let locks = self
            .agreement
            .instances()
            .iter()
            .filter_map(|instance| instance.lock());
        let mut statements: Vec<_> = (self.peers[signer].statement().into_iter())
            .chain(&certified.statements)
            .chain(locks.flat_map(|lock| &lock.statements))
            .filter(|statement| statement.signer() == signer)
            .collect();
        statements.sort_by_key(|statement| std::cmp::Reverse(statement.sequence));
        let current = statements
            .iter()
            .find(|it| it.verify_under_current_key(&self.env.committee));
        current.or(statements.first()).copied().cloned()
    }

    pub(super) fn handle_probe_response(
        &mut self,
        from: NodeId,
        response: &ProbeResponse,
    ) -> MessageResult {
        if response.nonce != self.recovery.nonce || !self.recovery.is_probing() {
            return Ok(());
        }
        let all_keys = self.env.committee.with_all_keys();
        let is_forged = |statement: &Option<Arc<SignedStatement>>, signer| {
            (statement.iter()).any(|it| it.signer() != signer || !it.is_authentic(&all_keys))
        };
        if is_forged(&response.newest_statement, self.env.node)
            || is_forged(&response.own_statement, from)
        {
            return Err("probe response with an invalid statement");
        }
        // A correct peer's lock can hold a revoked or unconfirmed key. The response still shows whether the
        // disk is current, but without its master lock it bounds no floor, and is requested again.
        let mut has_master_lock = true;
        for lock in &response.locks {
            let _ = self.handle_certificate(Phase::Prepare, lock.clone());
            has_master_lock &= !lock.proposal.instance.is_master()
                || !self
                    .master()
                    .is_new_certificate(Phase::Prepare, &lock.proposal);
        }
        if let Some(statement) = &response.newest_statement {
            self.record_own_statement(statement);
        }
        if let Some(statement) = &response.own_statement {
            let height = statement.acks[self.env.node.index()].stored.height;
            self.recovery.acked_heights.entry(from).or_insert(height);
        }
        let statement = self.recovery.responses.entry(from).or_default();
        *statement =
            (statement.take()).or(response.own_statement.clone().filter(|_| has_master_lock));
        Ok(())
    }

    fn record_own_statement(&mut self, statement: &SignedStatement) {
        let (recovery, sequence) = (&mut self.recovery, statement.sequence);
        if !statement.verify(&self.env.committee) {
            return;
        }
        recovery.peer_sequence = recovery.peer_sequence.max(sequence);
        if statement.verify_under_current_key(&self.env.committee) {
            recovery.current_key_sequence = recovery.current_key_sequence.max(sequence);
        }
        // The peer may have forgotten that statement by the next start.
        if recovery.peer_sequence > self.signer.sequence() && !recovery.has_lost_data {
            recovery.has_lost_data = true;
            self.committer.request_checkpoint();
        }
    }
}
