//! Finds the node that has written a journal, for a data directory that does not name it.

use dimora_types::{MAX_NODE_COUNT, NodeId, decode};

use crate::journal::JournalRecord;

/// A journal starts with a checkpoint, which holds one statement of each node in ascending order and
/// in one run. Any further statement is the writer's. Without one, any node is possible,
/// since a recovering node's checkpoint lacks its own statement.
pub fn list_journal_writers(records: &[Vec<u8>]) -> Vec<NodeId> {
    let signers = records.iter().map(|bytes| match decode(bytes) {
        Ok(JournalRecord::Statement(statement)) => Some(statement.signer()),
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

    use dimora_types::{Signature, Signed, Statement, encode};

    use super::*;

    fn list_writers(signer_indexes: &[u8]) -> Vec<NodeId> {
        let encode_statement = |index: &u8| {
            let content = Statement {
                sequence: 1,
                acks: Vec::new(),
                votes: Vec::new(),
            };
            let statement = Signed::from_parts(NodeId(*index), content, Signature([0; 64]));
            encode(&JournalRecord::Statement(Arc::new(statement)))
        };
        let mut records = vec![encode(&JournalRecord::DataLost)];
        records.extend(signer_indexes.iter().map(encode_statement));
        list_journal_writers(&records)
    }

    #[test]
    fn only_a_statement_after_the_checkpoint_excludes_other_nodes() {
        assert_eq!(list_writers(&[0, 1, 2, 3, 1]), [NodeId(1)]);
        assert!(list_writers(&[0, 1]).contains(&NodeId(3)));
        assert_eq!(list_writers(&[]), []);
    }
}
