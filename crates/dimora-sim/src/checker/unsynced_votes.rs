//! A correct node's vote vector leaves it in no message before the journal holds it.

use std::sync::Arc;

use dimora_consensus::JournalRecord;
use dimora_types::{NodeId, PeerMessage, SignedVoteVector, decode, encode};

use crate::violation::{CheckResult, require};

/// Follows the journal of one process.
pub struct UnsyncedVotes {
    node: NodeId,
    /// A checkpoint repeats the vote vector with this sequence number, which is durable already.
    durable_sequence: u64,
    unsynced: Option<Arc<SignedVoteVector>>,
}

impl UnsyncedVotes {
    pub fn new(node: NodeId, recovered_records: &[Vec<u8>]) -> Self {
        let mut votes = Self {
            node,
            durable_sequence: 0,
            unsynced: None,
        };
        votes.start_commit(recovered_records);
        votes.finish_commit();
        votes
    }

    pub fn start_commit(&mut self, records: &[Vec<u8>]) {
        self.unsynced = records.iter().rev().find_map(|bytes| match decode(bytes) {
            Ok(JournalRecord::VoteVector(it)) if it.signer() == self.node => Some(it),
            _ => None,
        });
        (self.unsynced).take_if(|it| it.sequence <= self.durable_sequence);
    }

    pub fn finish_commit(&mut self) {
        if let Some(vote_vector) = self.unsynced.take() {
            self.durable_sequence = vote_vector.sequence;
        }
    }

    /// It searches the encoding for the signature, so it covers any field of any message. Bulk
    /// messages are skipped for their size: they hold batches, or data that was read from the disk.
    pub fn check_message(&self, message: &PeerMessage) -> CheckResult {
        if let Some(vote_vector) = self.unsynced.as_ref().filter(|_| !message.is_bulk()) {
            let signature = encode(vote_vector.signature());
            require!(
                Durability,
                !(encode(message).windows(signature.len())).any(|bytes| bytes == signature),
                "node {} sends vote vector {} before its sync",
                self.node,
                vote_vector.sequence
            );
        }
        Ok(())
    }
}
