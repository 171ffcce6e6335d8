//! Tracks the bulk answers that are still on their way from one peer, which is then asked for no more.
//!
//! Answers share a connection with the peer's own large batches. On a slow link they would delay
//! those, which prompts more fetches, until the link carries nothing but stale copies.

use std::time::Duration;

use dimora_types::{BulkFetch, Height};

/// After this long the fetch or the end of its answer counts as lost.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// A peer whose last answer came within this time may get the fetches of several lanes at once.
const FAST_ANSWER_TIME: Duration = Duration::from_millis(75);

/// A peer is reserved for a timer that has waited for it this much longer than the others have.
/// Otherwise hostile lanes could occupy the correct peers whenever a correct lane selects a source.
const RESERVATION_DELAY: Duration = Duration::from_millis(800);

/// The two kinds of fetch are independent, so that neither can starve the other.
#[derive(Debug, Default)]
pub struct FlowControl {
    /// The number of unanswered chain fetches, which were all sent at `chain_sent_at`.
    chain_fetch_count: usize,
    chain_sent_at: Duration,
    is_fast: bool,
    blocks_deadline: Duration,
    /// The first height of the last range requested. Ranges are answered in order.
    last_range_height: Height,
    /// The uptime since which the longest-waiting timer has had to skip the peer, as of this tick.
    pub first_skipped_at: Duration,
}

impl FlowControl {
    pub fn record_fetch(&mut self, fetch: BulkFetch, uptime: Duration) {
        match fetch {
            BulkFetch::Chain => {
                if uptime != self.chain_sent_at {
                    self.is_fast &= self.chain_fetch_count == 0;
                    (self.chain_fetch_count, self.chain_sent_at) = (0, uptime);
                }
                self.chain_fetch_count += 1;
            }
            BulkFetch::Blocks { first_height } => {
                self.blocks_deadline = uptime + ANSWER_TIMEOUT;
                self.last_range_height = first_height;
            }
        }
    }

    pub fn record_answer(&mut self, fetch: BulkFetch, uptime: Duration) {
        match fetch {
            BulkFetch::Chain => {
                self.chain_fetch_count = self.chain_fetch_count.saturating_sub(1);
                self.is_fast = uptime < self.chain_sent_at + FAST_ANSWER_TIME;
            }
            BulkFetch::Blocks { first_height } if first_height == self.last_range_height => {
                self.blocks_deadline = Duration::ZERO;
            }
            BulkFetch::Blocks { .. } => {}
        }
    }

    /// Returns true if a timer that has waited for the peer since `skipped_at` may ask it now.
    pub fn permits_chain_fetch(&self, skipped_at: Duration, uptime: Duration) -> bool {
        let has_room = self.chain_fetch_count == 0
            || uptime >= self.chain_sent_at + ANSWER_TIMEOUT
            || (self.is_fast && uptime == self.chain_sent_at);
        has_room && skipped_at < self.first_skipped_at + RESERVATION_DELAY
    }

    pub fn is_awaiting_blocks(&self, uptime: Duration) -> bool {
        uptime < self.blocks_deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_peer_gets_several_fetches_and_only_at_once() {
        for (answer_ms, is_fast) in [(5, true), (200, false)] {
            let (mut flow_control, uptime) = (FlowControl::default(), Duration::from_secs(1));
            flow_control.record_fetch(BulkFetch::Chain, Duration::ZERO);
            flow_control.record_answer(BulkFetch::Chain, Duration::from_millis(answer_ms));
            flow_control.record_fetch(BulkFetch::Chain, uptime);
            assert_eq!(
                flow_control.permits_chain_fetch(Duration::ZERO, uptime),
                is_fast
            );
            assert!(
                !flow_control
                    .permits_chain_fetch(Duration::ZERO, uptime + Duration::from_millis(25))
            );
            assert!(flow_control.permits_chain_fetch(Duration::ZERO, uptime + ANSWER_TIMEOUT));
        }
    }
}
