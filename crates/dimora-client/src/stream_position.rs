//! A position in the outcome stream, which identifies the block before it.
//!
//! A rollback reuses heights. A block's chain hash covers all earlier blocks, so a reader that finds its last
//! block again, in the same answer as the next ones, has read one history without a gap.

use dimora_types::{BlockSummary, ClusterFile, Height};

use crate::block_position::BlockPosition;
use crate::error::ClientError;

/// The next block that [`crate::Client::stream_outcomes`] returns.
#[derive(Clone, Copy, Debug)]
pub struct StreamPosition {
    height: Height,
    previous_block: Option<BlockIdentity>,
}

#[derive(Clone, Copy, Debug)]
struct BlockIdentity {
    chain_tag: [u8; 8],
    position: BlockPosition,
}

impl StreamPosition {
    /// Returns the position of block `height` in any history. The first block is 1.
    pub fn at_height(height: Height) -> Self {
        Self {
            height: height.max(1),
            previous_block: None,
        }
    }

    pub(crate) fn after_block(summary: &BlockSummary, cluster: &ClusterFile) -> Self {
        Self {
            height: summary.height + 1,
            previous_block: Some(BlockIdentity {
                chain_tag: summary.chain_tag,
                position: BlockPosition::new(cluster, summary.height),
            }),
        }
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub(crate) fn has_previous_block(&self) -> bool {
        self.previous_block.is_some()
    }

    /// Returns the first height to fetch, which is that of the previous block if there is one.
    pub(crate) fn get_overlap_height(&self) -> Height {
        self.height - Height::from(self.has_previous_block())
    }

    /// Checks `summaries`, which start at [`Self::get_overlap_height`], and returns those from this position on.
    pub(crate) fn strip_overlap<'a>(
        &self,
        summaries: &'a [BlockSummary],
    ) -> Result<&'a [BlockSummary], ClientError> {
        match self.previous_block {
            None => Ok(summaries),
            Some(block) if block.chain_tag == summaries[0].chain_tag => Ok(&summaries[1..]),
            Some(_) => Err(self.build_rollback_error()),
        }
    }

    /// Fails if `cluster` has a later era whose base is below the previous block.
    pub(crate) fn check_era(&self, cluster: &ClusterFile) -> Result<(), ClientError> {
        match self.previous_block {
            Some(block) if block.position.is_rolled_back(cluster) => {
                Err(self.build_rollback_error())
            }
            _ => Ok(()),
        }
    }

    fn build_rollback_error(&self) -> ClientError {
        ClientError::BlockRolledBack {
            height: self.height - 1,
        }
    }
}
