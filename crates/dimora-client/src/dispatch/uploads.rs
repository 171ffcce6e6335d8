//! Keeps a large request from being resent while it is still on the bank's own link.
//!
//! A ping follows each large request, and its pong shows that the node has read that far. Until then
//! the request is not late and the node is not silent, for as long as a slow link may need. Copies
//! would share that link, so they are uploaded one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::NodeId;

use super::Dispatcher;

/// A smaller request takes at most an eighth of a second at `MIN_BYTES_PER_S`.
pub(super) const LARGE_REQUEST_BYTES: usize = 16 << 10;
/// A ping also precedes an upload, and counts as this size, or 200 ms. A silent node gets no more time.
pub(super) const LEADING_PING_BYTES: usize = 25_000;
/// 1 Mbit/s. It bounds the time that a node gains by withholding a pong.
const MIN_BYTES_PER_S: f64 = 125_000.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Upload {
    pub sequence: u64,
    pub byte_count: usize,
    pub is_copy: bool,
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

    /// Returns the unconfirmed uploads, unless the oldest has had its time or `max_duration`.
    fn list_uploads(&self, max_duration: Duration, now: Duration) -> impl Iterator<Item = &Upload> {
        let uploads = self.uploads.iter().flatten();
        let is_in_time = uploads.clone().next().is_some_and(|oldest| {
            let duration = Duration::from_secs_f64(oldest.byte_count as f64 / MIN_BYTES_PER_S);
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

    pub(super) fn is_uploading_copy(&self, now: Duration) -> bool {
        let nodes = self.router.ranking().iter();
        nodes
            .flat_map(|node| self.list_uploads(*node, now))
            .any(|upload| upload.is_copy)
    }

    pub(super) fn restart_upload_timers(&mut self, now: Duration) {
        for node in self.router.ranking().to_vec() {
            for upload in self.list_uploads(node, now).copied().collect::<Vec<_>>() {
                self.router.health_mut(node).silent_since = now;
                self.restart_timers(node, upload, now);
            }
        }
    }

    /// A request near its timeout is resent anyway, or a node could hold it by reading slowly.
    pub(super) fn restart_timers(&mut self, node: NodeId, upload: Upload, now: Duration) {
        if upload.sequence >= self.first_timely_sequence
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
