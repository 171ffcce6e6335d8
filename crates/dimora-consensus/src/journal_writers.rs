//! Finds the node that has written a journal, for a data directory that does not name it.

use dimora_types::{MAX_NODE_COUNT, NodeId, decode};

use crate::journal::JournalRecord;

/// A journal starts with a checkpoint, which holds one vote vector of each node in ascending order and
/// in one run. Any further vote vector is the writer's. Without one, any node is possible,
/// since a recovering node's checkpoint lacks its own vote vector.
pub fn list_journal_writers(records: &[Vec<u8>]) -> Vec<NodeId> {
    let signers = records.iter().map(|bytes| match decode(bytes) {
        Ok(JournalRecord::VoteVector(vote_vector)) => Some(vote_vector.signer()),
        _ => None,
    });
    let mut signers = signers.skip_while(Option::is_none).peekable();
    let mut previous_signer = None;
    while let Some(signer) = signers.next_if(|signer| *signer > previous_signer) {
        previous_signer = signer;
    }
    match (signers.flatten().last(), previous_signer) {
        (Some(writer), _) => vec![writer],
        (None, Some(_)) => (0..MAX_NODE_COUNT as u8).map(NodeId).collect(),
        (None, None) => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dimora_types::{Signature, Signed, VoteVector, encode};

    use super::*;

    fn list_writers(signer_indexes: &[u8]) -> Vec<NodeId> {
        let encode_vote_vector = |index: &u8| {
            let content = VoteVector {
                sequence: 1,
                acks: Vec::new(),
                votes: Vec::new(),
            };
            let vote_vector = Signed::from_parts(NodeId(*index), content, Signature([0; 64]));
            encode(&JournalRecord::VoteVector(Arc::new(vote_vector)))
        };
        let mut records = vec![encode(&JournalRecord::DataLost)];
        records.extend(signer_indexes.iter().map(encode_vote_vector));
        list_journal_writers(&records)
    }

    #[test]
    fn only_a_vote_vector_after_the_checkpoint_excludes_other_nodes() {
        assert_eq!(list_writers(&[0, 1, 2, 3, 1]), [NodeId(1)]);
        assert!(list_writers(&[0, 1]).contains(&NodeId(3)));
        assert_eq!(list_writers(&[]), []);
    }
}
