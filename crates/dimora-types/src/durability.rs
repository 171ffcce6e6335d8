//! What the core asks storage to make durable, and what storage returns after a restart.

use std::sync::Arc;

use crate::batch::SignedBatch;
use crate::block::{Block, BlockCertificate, BlockHeader};
use crate::proposal::SignedProposal;

/// The writes of one group commit. After a crash, `journal_records` are present only if the
/// batches and blocks of the same group commit are.
#[derive(Clone, Debug, Default)]
pub struct GroupCommit {
    /// Batches that the node is about to ack, or that a block needs. Each precedes its block.
    pub batches: Vec<Arc<SignedBatch>>,
    /// Blocks at consecutive heights. Their batches are in this group commit or an earlier one.
    pub blocks: Vec<Arc<Block>>,
    /// Certificates of blocks that are in earlier group commits. Losing one loses no data, so they
    /// alone require no sync.
    pub certificates: Vec<Arc<BlockCertificate>>,
    /// The certified results of those `blocks` of rule version 4 that a peer has supplied with a certificate.
    /// They select among the results that such a block can have, and are not stored.
    pub supplied_headers: Vec<BlockHeader>,
    /// Consensus records, opaque to storage. They are appended atomically.
    pub journal_records: Vec<Vec<u8>>,
    /// If set, `journal_records` atomically replace the whole journal. This is the checkpoint.
    pub replaces_journal: bool,
}

#[derive(Clone, Debug, Default)]
pub struct RecoveredState {
    /// The proposal of the last block in the log. The executor has executed it.
    pub last_proposal: Option<Arc<SignedProposal>>,
    /// The stored batches above the cut of `last_proposal`, in the order of writing.
    pub pending_batches: Vec<Arc<SignedBatch>>,
    pub journal_records: Vec<Vec<u8>>,
    /// The journal records of a last group commit that the log lacks. It was torn and nothing of it was
    /// sent, or it was damaged afterwards. They stay on the disk until the next group commit.
    pub orphan_records: Vec<Vec<u8>>,
    /// Set if journal records that had been synced were lost. The node then recovers as from an empty
    /// disk. Storage keeps reporting it until a group commit has replaced the journal.
    pub is_damaged: bool,
    /// Set if blocks or batches that had been synced were lost, but no journal record. The node
    /// fetches them again and keeps its votes. It is reported for as long as `is_damaged` is.
    pub is_log_damaged: bool,
}
