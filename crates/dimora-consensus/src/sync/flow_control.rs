//! Tracks the bulk answers that are still on their way from one peer, which is then asked for no more.
//!
//! Answers share a connection with the peer's own large batches. On a slow link they would delay
//! those, which prompts more fetches, until the link carries nothing but stale copies.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use dimora_types::{BatchFilter, Fetch, FetchId, Height, NodeId, PeerMessage, Tip};

use crate::api::Recipient;
use crate::outbox::Outbox;

/// After this long the end of an answer is requested again. A late answer cannot be told from a lost
/// one, and a new fetch would lengthen the queue that makes it late.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// A peer whose last answer came within this time may get the fetches of several lanes at once.
const FAST_ANSWER_TIME: Duration = Duration::from_millis(75);

/// A peer is reserved for a timer that has waited for it this much longer than the others have.
/// Otherwise hostile lanes could occupy the correct peers whenever a correct lane selects a source.
const RESERVATION_DELAY: Duration = Duration::from_millis(800);

/// The last fetch of one kind. Those of one kind end in order, unless the peer refuses one.
#[derive(Clone, Copy, Debug)]
struct OpenFetch {
    id: FetchId,
    sent_at: Duration,
    repeat_at: Duration,
}

/// Fetches of chains (batches or ancestors) and of blocks are independent, so that neither kind can
/// starve the other.
#[derive(Debug, Default)]
pub struct FlowControl {
    last_id: FetchId,
    chain_fetch: Option<OpenFetch>,
    block_fetch: Option<OpenFetch>,
    is_fast: bool,
    /// The uptime since which the longest-waiting timer has had to skip the peer, as of this tick.
    first_skipped_at: Duration,
}

impl FlowControl {
    pub fn open_chain_fetch(&mut self, uptime: Duration) -> FetchId {
        self.chain_fetch = Some(self.create_fetch(uptime));
        self.last_id
    }

    pub fn open_block_fetch(&mut self, uptime: Duration) -> FetchId {
        self.block_fetch = Some(self.create_fetch(uptime));
        self.last_id
    }

    fn create_fetch(&mut self, uptime: Duration) -> OpenFetch {
        self.last_id.0 += 1;
        OpenFetch {
            id: self.last_id,
            sent_at: uptime,
            repeat_at: uptime + REPEAT_INTERVAL,
        }
    }

    pub fn close_fetch(&mut self, id: FetchId, uptime: Duration) {
        self.block_fetch.take_if(|fetch| fetch.id == id);
        if let Some(fetch) = self.chain_fetch.take_if(|fetch| fetch.id == id) {
            self.is_fast = uptime < fetch.sent_at + FAST_ANSWER_TIME;
        }
    }

    /// Returns an empty fetch that requests an overdue end again. It is of the same kind as the original,
    /// since the end would otherwise overtake the ranges that the peer has yet to read from disk.
    pub fn poll_overdue_fetch(&mut self, uptime: Duration) -> Option<Fetch> {
        let poll_id = |fetch: &mut Option<OpenFetch>| {
            let fetch = fetch.as_mut().filter(|it| uptime >= it.repeat_at)?;
            fetch.repeat_at = uptime + REPEAT_INTERVAL;
            Some(fetch.id)
        };
        Some(match poll_id(&mut self.chain_fetch) {
            Some(id) => Fetch::Ancestors {
                id,
                tip: Tip::default(),
                above_height: Height::MAX,
            },
            None => Fetch::Blocks {
                id: poll_id(&mut self.block_fetch)?,
                first_height: 1,
                count: 0,
                filter: BatchFilter::default(),
            },
        })
    }

    /// Notes that a timer has had to skip the peer since `skipped_at`.
    pub fn record_skip(&mut self, skipped_at: Duration) {
        self.first_skipped_at = self.first_skipped_at.min(skipped_at);
    }

    /// Returns true if a timer that has waited for the peer since `skipped_at` may ask it now.
    pub fn permits_chain_fetch(&self, skipped_at: Duration, uptime: Duration) -> bool {
        let has_room = (self.chain_fetch).is_none_or(|it| self.is_fast && it.sent_at == uptime);
        has_room && skipped_at < self.first_skipped_at + RESERVATION_DELAY
    }

    pub fn is_awaiting_blocks(&self) -> bool {
        self.block_fetch.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fast_peer_gets_several_fetches_and_only_at_once() {
        for (answer_ms, is_fast) in [(5, true), (200, false)] {
            let mut flow_control = FlowControl::default();
            let uptime = Duration::from_secs(1);
            let id = flow_control.open_chain_fetch(Duration::ZERO);
            flow_control.close_fetch(id, Duration::from_millis(answer_ms));
            flow_control.open_chain_fetch(uptime);
            assert_eq!(
                flow_control.permits_chain_fetch(Duration::ZERO, uptime),
                is_fast
            );
            assert!(
                !flow_control
                    .permits_chain_fetch(Duration::ZERO, uptime + Duration::from_millis(25))
            );
        }
    }

    #[test]
    fn repeated_end_of_a_late_answer_closes_no_later_fetch() {
        let mut flow_control = FlowControl::default();
        let uptime = Duration::from_secs(60);
        let id = flow_control.open_chain_fetch(Duration::ZERO);
        assert!(flow_control.poll_overdue_fetch(uptime).is_some());
        assert!(flow_control.poll_overdue_fetch(uptime).is_none());
        assert!(!flow_control.permits_chain_fetch(Duration::ZERO, uptime));
        flow_control.close_fetch(id, uptime);
        assert!(flow_control.permits_chain_fetch(Duration::ZERO, uptime));

        flow_control.open_chain_fetch(uptime);
        flow_control.open_block_fetch(uptime);
        flow_control.close_fetch(id, uptime);
        assert!(!flow_control.permits_chain_fetch(Duration::ZERO, uptime));
        assert!(flow_control.is_awaiting_blocks());
    }
}

/// One [`FlowControl`] per node.
#[derive(Debug)]
pub struct FlowControls(Vec<FlowControl>);

impl FlowControls {
    pub fn new(node_count: usize) -> Self {
        Self((0..node_count).map(|_| FlowControl::default()).collect())
    }

    /// Forgets the skips of earlier ticks.
    pub fn clear_skips(&mut self, uptime: Duration) {
        for flow_control in &mut self.0 {
            flow_control.first_skipped_at = uptime;
        }
    }
}

impl Index<NodeId> for FlowControls {
    type Output = FlowControl;

    fn index(&self, node: NodeId) -> &FlowControl {
        &self.0[node.index()]
    }
}

impl IndexMut<NodeId> for FlowControls {
    fn index_mut(&mut self, node: NodeId) -> &mut FlowControl {
        &mut self.0[node.index()]
    }
}

pub fn send_fetch(peer: NodeId, fetch: Fetch, outbox: &mut Outbox) {
    outbox.send_now(Recipient::Node(peer), PeerMessage::Fetch(fetch));
}
