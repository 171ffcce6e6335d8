//! The promises count a rollback that no peer can show as one of the f faults, so such a node is
//! excused for contradicting its lost messages. A node that has been shown its loss is not.

use dimora_consensus::JournalRecord;
use dimora_types::{Committee, NodeId, PeerMessage, RecoveredState, decode};

use crate::violation::{CheckResult, require};

#[derive(Default)]
pub struct UnnoticedLoss {
    nonce: u128,
    stored_sequence: u64,
    is_visible: bool,
}

impl UnnoticedLoss {
    /// `node` starts from `recovered`, and probes its peers with `nonce`.
    pub fn new(node: NodeId, nonce: u128, recovered: &RecoveredState) -> Self {
        let records = (recovered.journal_records.iter()).chain(&recovered.orphan_records);
        let sequences = records.filter_map(|bytes| {
            let record: JournalRecord = decode(bytes).ok()?;
            Some(record.get_own_vote_vector(node)?.sequence)
        });
        Self {
            nonce,
            stored_sequence: sequences.max().unwrap_or(0),
            is_visible: recovered.is_damaged,
        }
    }

    /// `message` comes from a correct node. A vote vector under a key that `committee` has revoked
    /// shows nothing.
    pub fn observe_message(&mut self, message: &PeerMessage, committee: &Committee) {
        if let PeerMessage::ProbeResponse(response) = message
            && let Some(vote_vector) = &response.newest_vote_vector
            && vote_vector.verify(committee)
        {
            self.is_visible |=
                response.nonce == self.nonce && vote_vector.sequence > self.stored_sequence;
        }
    }

    pub fn check_invisible(&self, node: NodeId) -> CheckResult {
        require!(
            Durability,
            !self.is_visible,
            "node {node} votes although it was shown to have lost data"
        );
        Ok(())
    }
}
