//! Answers a peer's probe.
//!
//! A response holds two statements and one lock per instance, so no signer can make it too large to send.

use std::cmp::Reverse;
use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, ProbeResponse, SignedStatement};

use super::Recovery;
use crate::agreement::Instance;
use crate::lanes::build_cut_certificate;
use crate::local_state::LocalState;
use crate::statements::StatementSigner;

impl Recovery {
    /// This node's own statement bounds the peer's floors, so it is left out if it may lack votes.
    pub fn answer_probe(
        &self,
        local: LocalState,
        from: NodeId,
        nonce: u128,
        signer: &StatementSigner,
    ) -> PeerMessage {
        let own_statement = signer.find_current_statement(local.env, local.peers);
        let locks = local
            .agreement
            .instances()
            .iter()
            .filter_map(Instance::lock);
        PeerMessage::ProbeResponse(Arc::new(ProbeResponse {
            nonce,
            newest_statement: find_newest_statement(local, from),
            own_statement: own_statement.filter(|_| !self.has_lost_data).cloned(),
            locks: locks.cloned().collect(),
        }))
    }
}

/// A node journals its locks at once, but its peers' statements only at a checkpoint, so after a restart
/// its certificates may show more. A statement under the current key is preferred, since the thief of a
/// former key may have signed any number.
fn find_newest_statement(local: LocalState, signer: NodeId) -> Option<Arc<SignedStatement>> {
    let certified = build_cut_certificate(local.lanes, &vec![0; local.lanes.len()]);
    let locks = local
        .agreement
        .instances()
        .iter()
        .filter_map(Instance::lock);
    let mut statements: Vec<_> = (local.peers[signer].statement().into_iter())
        .chain(&certified.statements)
        .chain(locks.flat_map(|lock| &lock.statements))
        .filter(|statement| statement.signer() == signer)
        .collect();
    statements.sort_by_key(|statement| Reverse(statement.sequence));
    let current = (statements.iter()).find(|it| it.verify_under_current_key(&local.env.committee));
    current.or(statements.first()).copied().cloned()
}
