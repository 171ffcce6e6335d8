//! Finds the node that has written a journal, for a data directory that does not name it.

use dimora_consensus::JournalRecord;
use dimora_types::{NodeId, decode};

/// A journal starts with a checkpoint, which holds one statement of each node in ascending order and
/// in one run. Any further statement is the writer's. Without one, each of those nodes is possible.
pub fn list_journal_writers(records: &[Vec<u8>]) -> Vec<NodeId> {
    let signers = records.iter().map(|bytes| match decode(bytes) {
        Ok(JournalRecord::Statement(statement)) => Some(statement.signer()),
        _ => None,
    });
    let mut signers = signers.skip_while(Option::is_none).peekable();
    let mut checkpoint_signers: Vec<NodeId> = Vec::new();
    while let Some(signer) = signers.next_if(|signer| *signer > checkpoint_signers.last().copied())
    {
        checkpoint_signers.extend(signer);
    }
    let writer = signers.flatten().last();
    writer.map_or(checkpoint_signers, |writer| vec![writer])
}
