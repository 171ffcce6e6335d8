//! Divides a busy bank's new requests among up to f+1 entry nodes.
//!
//! An entry node sends each request to all of its peers, so one node's link limits a bank. The bank gets
//! one entry node per `entry_node_bytes_per_s` of its sustained rate, from the top of its ranking. Nodes
//! in the region of the first add no latency, so the bank uses them sooner, which keeps their lanes even.
//!
//! A request goes to the entry node that holds the fewest. A node that is slow or that censors therefore
//! stops getting new requests before anything is proved, and the rules of `entry` judge it like any
//! holder. The requests that leave a node are divided too, since they can fill another's link, but only
//! among nodes that are ordering the bank's requests or hold none.
//!
//! Large requests are neither counted nor divided. They are usually the parts of a file, and on several
//! lanes a later part could use up the cover of an earlier one.

use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;
use crate::health::ConnectionState;
use crate::node_set::NodeSet;
use crate::pending::{LARGE_REQUEST_BYTES, PendingRequest};

/// A rate counts once it has lasted for two windows. One burst is better sent in order.
const WINDOW: Duration = Duration::from_millis(200);
/// For how long a rate counts after its end.
const PEAK_LIFETIME: Duration = Duration::from_secs(5);
/// Within one region, the bank gets this many entry nodes per `entry_node_bytes_per_s`.
const REGIONAL_NODE_FACTOR: usize = 4;

/// Measures the bytes of the small requests that the bank submits.
#[derive(Default)]
pub(crate) struct RateMeter {
    window_index: u128,
    window_bytes: usize,
    previous_window_bytes: usize,
    /// The most bytes that two windows in a row have each had, until `peak_expires_at`.
    peak_bytes: usize,
    peak_expires_at: Duration,
}

impl RateMeter {
    pub fn record_request(&mut self, byte_count: usize, now: Duration) {
        if byte_count > LARGE_REQUEST_BYTES {
            return;
        }
        let window_index = now.as_millis() / WINDOW.as_millis();
        if window_index != self.window_index {
            let sustained_bytes = self.window_bytes.min(self.previous_window_bytes);
            let is_next_window = window_index == self.window_index + 1;
            if is_next_window && (sustained_bytes >= self.peak_bytes || now >= self.peak_expires_at)
            {
                self.peak_bytes = sustained_bytes;
                self.peak_expires_at = now + PEAK_LIFETIME;
            }
            self.previous_window_bytes = if is_next_window { self.window_bytes } else { 0 };
            self.window_index = window_index;
            self.window_bytes = 0;
        }
        self.window_bytes += byte_count;
    }

    fn get_bytes_per_s(&self, now: Duration) -> usize {
        match now < self.peak_expires_at {
            true => self.peak_bytes * 1000 / WINDOW.as_millis() as usize,
            false => 0,
        }
    }
}

impl Dispatcher {
    /// A configured entry node is the only one. A slow uplink gains nothing from more.
    pub(crate) fn count_entry_nodes(&self, now: Duration) -> usize {
        if self.config.entry_node.is_some() || now < self.slow_uplink_until {
            return 1;
        }
        let bytes_per_s = self.rate_meter.get_bytes_per_s(now);
        let node_bytes_per_s = self.config.entry_node_bytes_per_s.get();
        let ranking = self.router.ranking();
        let regional_count = (ranking.iter())
            .take((REGIONAL_NODE_FACTOR * bytes_per_s).div_ceil(node_bytes_per_s))
            .take_while(|node| self.router.is_same_region(**node, ranking[0]))
            .count();
        let count = bytes_per_s.div_ceil(node_bytes_per_s).max(regional_count);
        count.clamp(1, self.router.weak_quorum)
    }

    /// Returns the connected entry nodes of a busy bank, and none for any other bank.
    pub(crate) fn list_shared_entry_nodes(&self, now: Duration) -> impl Iterator<Item = NodeId> {
        let count = self.count_entry_nodes(now);
        (self.router.ranking().iter().copied())
            .filter(move |node| !self.router.health(*node).is_unavailable(now))
            .take(if count > 1 { count } else { 0 })
            .filter(|node| self.router.health(*node).connection == ConnectionState::Open)
    }

    /// Returns the next holder of `pending`, or `None` if the ranking decides.
    pub(crate) fn select_shared_entry_node(
        &self,
        pending: &PendingRequest,
        now: Duration,
    ) -> Option<NodeId> {
        if !pending.holders.is_empty() || pending.request.encoded_len() > LARGE_REQUEST_BYTES {
            return None;
        }
        let is_suitable = |node: &NodeId| {
            let health = self.router.health(*node);
            let is_ordering = health.outstanding_count == 0
                || now < health.ordered_at + self.config.resend_delay / 2;
            health.has_capacity(now)
                && health.get_send_window(pending.get_class()).has_room(now)
                && !pending.recipients.contains(*node)
                && (is_ordering || pending.recipients.count() == 0)
        };
        self.list_shared_entry_nodes(now)
            .filter(is_suitable)
            .min_by_key(|node| self.router.health(*node).outstanding_count)
    }

    /// Returns the entry node of a busy bank that has recently been the slowest, with its latency.
    pub(crate) fn find_slowest_entry_node(&self, now: Duration) -> Option<(NodeId, Duration)> {
        self.list_shared_entry_nodes(now)
            .map(|node| (node, self.router.health(node).smoothed_latency))
            .max_by_key(|(_, latency)| *latency)
    }

    pub(crate) fn collect_entry_nodes(&self, now: Duration) -> NodeSet {
        let mut nodes = NodeSet::default();
        nodes.insert(self.router.get_entry_node());
        (self.list_shared_entry_nodes(now)).for_each(|node| nodes.insert(node));
        nodes
    }
}
