//! What the outcome log keeps of one block.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    Block, BlockResults, BlockSummary, LedgerEvent, Outcome, StoredOutcome, TransferResult,
    TransferStatus, compute_content_digest, encode, hash_outcome,
};

use crate::executed_block::ExecutedBlock;

/// The two lengths that precede a block's requests in its content.
const CONTENT_HEADER_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub summary: BlockSummary,
    /// The encoded [`BlockResults`].
    pub results: Vec<u8>,
}

impl BlockRecord {
    pub(crate) fn new(
        block: &Block,
        executed: &ExecutedBlock,
        events: Vec<(u32, LedgerEvent)>,
    ) -> Self {
        let header = &executed.header;
        let settled = TransferResult::new(TransferStatus::Settled, header.height);
        let outcomes = (0..).zip(&executed.outcomes).filter_map(|(index, item)| {
            let stored = match item.outcome.get_results() {
                Some(results) if results.iter().all(|it| *it == settled) => return None,
                Some(results) => StoredOutcome::Transfers(Outcome::Transfers(results.to_vec())),
                None => {
                    let outcome = item.outcome.to_outcome();
                    StoredOutcome::Leaf(hash_outcome(&item.request_digest, item.lane, &outcome))
                }
            };
            Some((index, stored))
        });
        let is_empty = executed.outcomes.is_empty() && events.is_empty();
        let results = encode(&BlockResults {
            outcomes: outcomes.collect(),
            events,
        });
        let request_bytes: usize = block.batches.iter().map(|it| it.payload_bytes()).sum();
        let max_content_bytes = CONTENT_HEADER_BYTES + results.len() + request_bytes;
        let summary = BlockSummary {
            height: header.height,
            time: header.time,
            chain_tag: header.chain_hash.truncate(),
            content_digest: compute_content_digest(&header.outcome_root, &results),
            max_content_bytes: if is_empty {
                0
            } else {
                max_content_bytes as u64
            },
        };
        Self { summary, results }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        size_of::<BlockSummary>() + self.results.len()
    }
}
