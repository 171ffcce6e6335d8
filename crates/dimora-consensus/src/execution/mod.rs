//! The end of a transfer's path: from a committed master proposal to a block with a certificate.
//!
//! `commits.rs` learns which proposals are committed, [`Delivery`] turns them into blocks, the driver
//! executes those, and `signing.rs` exchanges the replies.

mod commits;
mod committed;
mod delivery;
mod replies;
mod signing;
#[cfg(test)]
mod tests;

use std::time::Duration;

use dimora_types::{Height, RuleVersion, SignedProposal, Timestamp};

use crate::environment::Environment;
use crate::lanes::{Lane, Lanes};
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;
pub use delivery::{BlockSize, Delivery};
pub use replies::ReplyCollector;

/// Half a window of blocks, and at least this many, may be on their way to the disk or in the
/// executor's queue. With fewer, a node with slow syncs logs less than a quorum may commit (W8).
const MIN_UNEXECUTED_BLOCK_LIMIT: Height = 64;

#[derive(Debug)]
pub struct Execution {
    delivery: Delivery,
    replies: ReplyCollector,
    /// The agreed height as of the last time at which every key was confirmed.
    confirmed_height: Height,
    /// The uptime at which the last block was delivered.
    delivered_at: Duration,
    /// The time of the last executed block.
    ledger_time: Timestamp,
}

impl Execution {
    /// `last_proposal` is that of the last block in the log, which the driver has executed.
    pub fn new(env: &Environment, last_proposal: Option<&SignedProposal>) -> Self {
        let delivery = Delivery::new(last_proposal, &env.config);
        Self {
            replies: ReplyCollector::new(delivery.height()),
            delivery,
            confirmed_height: 0,
            delivered_at: Duration::ZERO,
            ledger_time: Timestamp::default(),
        }
    }

    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    pub fn replies(&self) -> &ReplyCollector {
        &self.replies
    }

    pub fn delivered_at(&self) -> Duration {
        self.delivered_at
    }

    pub fn ledger_time(&self) -> Timestamp {
        self.ledger_time
    }

    /// Returns true if no further block may be delivered. Acks bound the unexecuted bytes of a voting
    /// node (L5). A node that catches up acks nothing, so it needs the same bound here.
    pub fn is_busy(&self, env: &Environment, lanes: &[Lane]) -> bool {
        let block_limit = MIN_UNEXECUTED_BLOCK_LIMIT.max(env.config.proposal_window / 2);
        let lane_bytes = lanes.iter().map(Lane::count_unexecuted_bytes);
        self.delivery.height() >= self.replies.executed_height() + block_limit
            || lane_bytes.sum::<usize>() >= lanes.len() * env.config.lane_budget_bytes
    }

    /// Adds every block whose proposal and batches are in memory to the next group commit, and sends
    /// the replies that have become signable.
    pub fn deliver_blocks(
        &mut self,
        env: &Environment,
        lanes: &mut Lanes,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> Notices {
        let mut notices = Notices::none();
        while !outbox.is_halted() && !self.is_busy(env, lanes) {
            match self.delivery.deliver_block(env, lanes, outbox) {
                Ok(Some(block)) => {
                    self.delivered_at = env.uptime();
                    if block.rule_version() == RuleVersion::V4 {
                        let header = self.replies.get_supplied_header(block.height());
                        outbox.writes_mut().supplied_headers.extend(header);
                    }
                    notices.push(Notice::BlockDelivered(block));
                    for batch in lanes.take_abandoned_batches() {
                        notices.push(Notice::BatchAbandoned(batch));
                    }
                }
                Ok(None) => break,
                Err(reason) => outbox.halt(reason),
            }
        }
        self.send_replies(env, peers, outbox);
        notices
    }
}
