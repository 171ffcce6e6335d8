//! Keeps the copies of large requests from filling a slow uplink.
//!
//! A ping follows each large request, and its pong shows that the node has read that far. One node can
//! withhold it, so large requests are resent like any other until f+1 nodes are late with theirs. That
//! shows a slow uplink, and cancels the copies. For a while a request is then not late until its node
//! has read it, and copies are uploaded one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::NodeId;

use super::{Dispatcher, PendingRequest};
use crate::error::NodeFailure;

/// A smaller request takes at most an eighth of a second at `MIN_BYTES_PER_S`.
pub(super) const LARGE_REQUEST_BYTES: usize = 16 << 10;
/// A ping also precedes an upload, and counts as this size, or 200 ms. A silent node gets no more time.
const LEADING_PING_BYTES: usize = 25_000;
/// 1 Mbit/s. It bounds the time that a node gains by withholding a pong.
const MIN_BYTES_PER_S: f64 = 125_000.0;
/// The age from which an unconfirmed upload is late. The last copy is that old 1.5 s after the request.
const LATE_UPLOAD_AGE: Duration = Duration::from_millis(700);
/// For how long f+1 late uploads show a slow uplink.
const SLOW_UPLINK_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct Upload {
    pub sequence: u64,
    pub is_copy: bool,
    pub sent_at: Duration,
    /// `None` for the ping that precedes the request.
    pub byte_count: Option<usize>,
}

/// The unanswered pings of one connection, oldest first, each with the request that it follows.
#[derive(Debug, Default)]
pub(super) struct Pings {
    uploads: VecDeque<Option<Upload>>,
    /// Since when the oldest has been the oldest.
    started_at: Duration,
}

impl Pings {
    pub fn is_empty(&self) -> bool {
        self.uploads.is_empty()
    }

    pub fn record_ping(&mut self, upload: Option<Upload>, now: Duration) {
        if self.uploads.is_empty() {
            self.started_at = now;
        }
        self.uploads.push_back(upload);
    }

    /// Returns the upload that the pong confirms, if it answers such a ping.
    pub fn record_pong(&mut self, now: Duration) -> Option<Upload> {
        self.started_at = now;
        self.uploads.pop_front().flatten()
    }

    /// Returns the requests that the node has not confirmed.
    pub fn list_sequences(&self) -> impl Iterator<Item = u64> {
        self.uploads.iter().flatten().map(|upload| upload.sequence)
    }

    fn find_late_upload(&self, now: Duration) -> Option<&Upload> {
        let oldest = self.uploads.iter().flatten().next();
        oldest.filter(|upload| now >= upload.sent_at + LATE_UPLOAD_AGE)
    }

    /// Returns the unconfirmed uploads, unless the oldest has had its time or `max_duration`.
    fn list_uploads(&self, max_duration: Duration, now: Duration) -> impl Iterator<Item = &Upload> {
        let uploads = self.uploads.iter().flatten();
        let is_in_time = uploads.clone().next().is_some_and(|oldest| {
            let byte_count = oldest.byte_count.unwrap_or(LEADING_PING_BYTES);
            let duration = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_S);
            now < self.started_at + duration.min(max_duration)
        });
        uploads.take_while(move |_| is_in_time)
    }
}

impl Dispatcher {
    /// One upload gets at most half of the timeout, which leaves the other half to a second node.
    fn list_uploads(&self, node: NodeId, now: Duration) -> impl Iterator<Item = &Upload> {
        (self.router.health(node).pings).list_uploads(self.config.timeout / 2, now)
    }

    /// A request near its timeout is resent anyway, or nodes could hold it by reading slowly.
    pub(super) fn waits_for_uplink(&self, pending: &PendingRequest, now: Duration) -> bool {
        now < self.slow_uplink_until
            && pending.request.encoded_len() > LARGE_REQUEST_BYTES
            && now.saturating_sub(pending.submitted_at) < self.config.timeout / 4 * 3
    }

    /// Returns true if a further copy of `pending` would share a slow uplink with another copy.
    pub(super) fn is_copy_deferred(&self, pending: &PendingRequest, now: Duration) -> bool {
        let nodes = self.router.ranking().iter();
        let mut uploads = nodes.flat_map(|node| self.list_uploads(*node, now));
        self.waits_for_uplink(pending, now) && uploads.any(|upload| upload.is_copy)
    }

    pub(super) fn monitor_uploads(&mut self, now: Duration) {
        if now >= self.slow_uplink_until && self.is_uplink_slow(now) {
            self.slow_uplink_until = now + SLOW_UPLINK_DURATION;
            self.cancel_copies(now);
        }
        for node in self.router.ranking().to_vec() {
            for upload in self.list_uploads(node, now).copied().collect::<Vec<_>>() {
                self.router.health_mut(node).silent_since = now;
                self.restart_timers(node, upload, now);
            }
        }
    }

    /// Without a node that has answered its leading ping, the cause may be an outage. It need not be
    /// the first holder, whose ping a full uplink can drop.
    fn is_uplink_slow(&self, now: Duration) -> bool {
        let nodes = self.router.ranking().iter();
        let mut late_uploads =
            nodes.filter_map(|node| self.router.health(*node).pings.find_late_upload(now));
        late_uploads.clone().count() >= self.router.weak_quorum
            && late_uploads.any(|upload| upload.byte_count.is_some())
    }

    /// Closes the connections that upload only copies, and restarts the time of the other uploads.
    fn cancel_copies(&mut self, now: Duration) {
        self.resent.clear();
        for node in self.router.ranking().to_vec() {
            let pings = &mut self.router.health_mut(node).pings;
            let uploads = || pings.uploads.iter().flatten();
            if uploads().any(|upload| !upload.is_copy) {
                pings.started_at = now;
            } else if uploads().next().is_some() {
                let cause = "its connection was closed to free the uplink".to_owned();
                self.close_connection(node, &NodeFailure::Unreachable(cause), now);
            }
        }
    }

    pub(super) fn restart_timers(&mut self, node: NodeId, upload: Upload, now: Duration) {
        if (self.pending.get(&upload.sequence)).is_some_and(|it| self.waits_for_uplink(it, now))
            && let Some(pending) = self.pending.get_mut(&upload.sequence)
            && let Some(index) = pending.holders.iter().position(|it| it.node == node)
        {
            pending.holders[index].sent_at = now;
            if pending.holders.len() == 1 {
                pending.held_since = now;
            }
        }
    }
}
