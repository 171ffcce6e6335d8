//! Gives pending requests to nodes, and takes them back.

use std::time::Duration;

use dimora_types::{ClientMessage, NodeId};

use crate::dispatcher::Dispatcher;
use crate::node_set::NodeSet;
use crate::parked::ParkedCursor;
use crate::pending::{Holder, LARGE_REQUEST_BYTES};
use crate::pings::Upload;
use crate::request_class::RequestClass;

/// How long a request waits for a send window to open, before it goes to further nodes. A hostile node
/// can keep its window full without being late.
const MAX_OPENING_WAIT: Duration = Duration::from_millis(100);

impl Dispatcher {
    /// Sends a request to one more node. Returns false if no node can take it now.
    pub(crate) fn add_holder(&mut self, sequence: u64, now: Duration) -> bool {
        let Some(pending) = self.pending.get(&sequence) else {
            return false;
        };
        let mut excluded = pending
            .refusers
            .union(self.list_limiting_nodes(pending, now));
        let shared_node =
            (self.select_shared_entry_node(pending, now)).filter(|node| !excluded.contains(*node));
        let Some(pending) = self.pending.get_mut(&sequence) else {
            return false;
        };
        pending
            .holders
            .iter()
            .for_each(|holder| excluded.insert(holder.node));
        let mut avoided = excluded;
        for &node in self.router.ranking() {
            if pending.failed_holders.contains(node)
                && self.router.health(node).failed_at().is_none()
            {
                avoided.insert(node);
            }
        }
        let class = pending.get_class();
        let needs_window = pending.needs_send_window();
        if needs_window && now >= pending.parked_at + MAX_OPENING_WAIT {
            self.router.mark_full_windows(class, now);
        }
        if needs_window && class == RequestClass::Resolutions {
            self.router.reduce_resolution_windows(now);
        }
        let node = shared_node
            .or_else(|| self.router.select_node(avoided, class, needs_window, now))
            .or_else(|| self.router.select_node(excluded, class, needs_window, now));
        let Some(node) = node else {
            return false;
        };
        let is_resend = pending.possible_lanes.count() > 0;
        let is_repeat = pending.possible_lanes.contains(node);
        self.statistics.resend_count += u64::from(is_resend || pending.recipients.count() > 0);
        pending.possible_lanes.insert(node);
        pending.recipients.insert(node);
        if pending.holders.is_empty() {
            pending.held_since += now.saturating_sub(pending.parked_at);
        }
        let (request, byte_count) = (pending.request.clone(), pending.request.encoded_len());
        let is_large = byte_count > LARGE_REQUEST_BYTES;
        let send_window = self.router.health_mut(node).get_send_window_mut(class);
        pending.holders.push(Holder {
            node,
            sent_at: now,
            is_repeat,
            end_offset: send_window.record_request(if is_large { 0 } else { byte_count }),
        });
        let mut upload = Upload {
            sequence,
            is_copy: pending.holders.len() > 1,
            sent_at: now,
            byte_count: None,
        };
        if is_large && self.router.health(node).pings.is_empty() {
            self.router.connect(node, now);
            self.router.send_ping(node, Some(upload), now);
        }
        self.router
            .send(node, ClientMessage::Submit { request, is_resend }, now);
        if is_large {
            upload.byte_count = Some(byte_count);
            self.router.send_ping(node, Some(upload), now);
        }
        self.router.send_due_barrier(node, now);
        true
    }

    /// Returns true if `node` was a holder of the request.
    pub(crate) fn remove_holder(&mut self, sequence: u64, node: NodeId, now: Duration) -> bool {
        let Some(pending) = self.pending.get_mut(&sequence) else {
            return false;
        };
        let Some(index) = pending
            .holders
            .iter()
            .position(|holder| holder.node == node)
        else {
            return false;
        };
        pending.holders.remove(index);
        pending.failed_holders.insert(node);
        if pending.failed_holders.count() >= self.router.weak_quorum {
            pending.failed_holders = NodeSet::default();
        }
        self.router.release(node);
        if pending.holders.is_empty() {
            pending.parked_at = now;
            self.parked.insert(sequence, pending);
        }
        true
    }

    /// Stops waiting for `node` on every request that it holds.
    pub(crate) fn release_requests(&mut self, node: NodeId, now: Duration) {
        if self.router.health(node).outstanding_count > 0 {
            for sequence in self.pending.keys().copied().collect::<Vec<_>>() {
                self.remove_holder(sequence, node, now);
            }
        }
    }

    /// Sends parked requests until no node can take more.
    pub(crate) fn send_parked(&mut self, now: Duration) {
        self.resume_limited_requests(now);
        for class in RequestClass::ALL {
            self.send_parked_class(class, now);
        }
    }

    fn send_parked_class(&mut self, class: RequestClass, now: Duration) {
        let mut cursor = ParkedCursor::Start;
        while let Some(sequence) = self.parked.find_next(class, &mut cursor) {
            let is_routed = self.route_request(sequence, now);
            let pending = &self.pending[&sequence];
            if is_routed {
                self.parked.remove(sequence, pending);
                self.spread_repeatedly_held_request(sequence, now);
            } else if pending.refusers.union(pending.rate_limit.refusers).count() == 0 {
                // No node is excluded for this request alone, so none can take a later one.
                return;
            }
        }
    }
}
