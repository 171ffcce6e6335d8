//! Matches executed blocks with their certificates. It visits no outcome, so it can run on the
//! core's thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::ExecutedBlock;
use dimora_types::{BlockCertificate, Height};

use crate::limit::Limit;
use crate::limits::ServiceLimits;
use crate::pending::PENDING_TIMEOUT;
use crate::receipts::CertifiedBlock;

/// Replies can be lost. After this long, the banks of an executed block are told to resend, if a later
/// block is certified. Otherwise the replies are late, and those for a resend would be too.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(2);

/// A block whose requests are answered now.
#[derive(Clone)]
pub enum FinishedBlock {
    Certified(Arc<CertifiedBlock>),
    /// The node has stopped waiting for the certificate, so the banks must resend.
    Uncertified(Arc<ExecutedBlock>),
}

impl FinishedBlock {
    pub(crate) fn get_executed(&self) -> &ExecutedBlock {
        match self {
            Self::Certified(block) => &block.executed,
            Self::Uncertified(block) => block,
        }
    }
}

pub struct BlockMatcher {
    uncertified_blocks: BTreeMap<Height, (ExecutedBlock, Instant)>,
    uncertified_outcomes: Limit,
    /// The greatest height with a certificate.
    certified_height: Height,
    finished_blocks: VecDeque<FinishedBlock>,
}

impl BlockMatcher {
    pub fn new(limits: &ServiceLimits) -> Self {
        Self {
            uncertified_blocks: BTreeMap::new(),
            uncertified_outcomes: limits.uncertified_outcomes.clone(),
            certified_height: 0,
            finished_blocks: VecDeque::new(),
        }
    }

    /// Must precede the block's certificate. It also drops the blocks that have waited too long.
    pub fn handle_execution(&mut self, block: ExecutedBlock, now: Instant) {
        while let Some((&height, (_, executed_at))) = self.uncertified_blocks.first_key_value() {
            let timeout = if height < self.certified_height {
                CERTIFICATE_TIMEOUT
            } else {
                PENDING_TIMEOUT
            };
            if self.uncertified_outcomes.usage() > self.uncertified_outcomes.capacity() {
                self.uncertified_outcomes.record_hit();
            } else if now - *executed_at < timeout {
                break;
            }
            let dropped = self.take_block(height).map(Arc::new);
            (self.finished_blocks).extend(dropped.map(FinishedBlock::Uncertified));
        }
        (self.uncertified_outcomes).add_usage(block.outcomes.len().max(1));
        self.uncertified_blocks
            .insert(block.header.height, (block, now));
    }

    pub fn handle_certificate(&mut self, certificate: Arc<BlockCertificate>) {
        self.certified_height = self.certified_height.max(certificate.header.height);
        if let Some(executed) = self.take_block(certificate.header.height)
            && !executed.outcomes.is_empty()
        {
            let block = Arc::new(CertifiedBlock {
                executed,
                certificate,
            });
            self.finished_blocks
                .push_back(FinishedBlock::Certified(block));
        }
    }

    /// Returns the next block to pass to every shard.
    pub fn poll_block(&mut self) -> Option<FinishedBlock> {
        self.finished_blocks.pop_front()
    }

    fn take_block(&mut self, height: Height) -> Option<ExecutedBlock> {
        let (block, _) = self.uncertified_blocks.remove(&height)?;
        (self.uncertified_outcomes).subtract_usage(block.outcomes.len().max(1));
        Some(block)
    }
}
