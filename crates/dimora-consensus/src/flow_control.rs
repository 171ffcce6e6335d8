//! Tracks the bulk answers that are still on their way from one peer, which is then asked for no more.
//!
//! Answers share a connection with the peer's own large batches. On a slow link they would delay
//! those, which prompts more fetches, until the link carries nothing but stale copies.

use std::time::Duration;

use dimora_types::{BulkFetch, Height};

/// After this long the fetch or the end of its answer counts as lost.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// A peer is reserved for a timer that has skipped it this many times more than the others have.
/// Otherwise hostile lanes could occupy the correct peers whenever a correct lane selects a source.
const SKIP_COUNT_MARGIN: u64 = 8;

/// The two kinds of fetch are independent, so that neither can starve the other.
#[derive(Debug, Default)]
pub struct FlowControl {
    chain_deadline: Duration,
    blocks_deadline: Duration,
    /// The first height of the last range requested. Ranges are answered in order.
    last_range_height: Height,
    /// The most times that one timer has skipped the peer for another source, as of this tick.
    pub max_skip_count: u64,
}

impl FlowControl {
    pub fn record_fetch(&mut self, fetch: BulkFetch, uptime: Duration) {
        match fetch {
            BulkFetch::Chain => self.chain_deadline = uptime + ANSWER_TIMEOUT,
            BulkFetch::Blocks { first_height } => {
                self.blocks_deadline = uptime + ANSWER_TIMEOUT;
                self.last_range_height = first_height;
            }
        }
    }

    pub fn record_answer(&mut self, fetch: BulkFetch) {
        match fetch {
            BulkFetch::Chain => self.chain_deadline = Duration::ZERO,
            BulkFetch::Blocks { first_height } if first_height == self.last_range_height => {
                self.blocks_deadline = Duration::ZERO;
            }
            BulkFetch::Blocks { .. } => {}
        }
    }

    /// Returns true if a timer that has skipped the peer `skip_count` times may ask it now.
    pub fn permits_chain_fetch(&self, skip_count: u64, uptime: Duration) -> bool {
        uptime >= self.chain_deadline && skip_count + SKIP_COUNT_MARGIN > self.max_skip_count
    }

    pub fn is_awaiting_blocks(&self, uptime: Duration) -> bool {
        uptime < self.blocks_deadline
    }
}
