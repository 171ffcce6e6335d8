//! The unanswered pings of one connection, which show how far the node has read.

use std::collections::VecDeque;
use std::time::Duration;

use crate::byte_window::MIN_LINK_BYTES_PER_S;

/// A ping also precedes an upload, and counts as this size, or 200 ms. A silent node gets no more time.
const LEADING_PING_BYTES: usize = 22_000;
/// The age from which an unconfirmed upload is late. The last copy is that old 1.5 s after the request.
const LATE_UPLOAD_AGE: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Upload {
    pub sequence: u64,
    pub is_copy: bool,
    pub sent_at: Duration,
    /// `None` for the ping that precedes the request.
    pub byte_count: Option<usize>,
}

/// The unanswered pings of one connection, oldest first, each with the request that it follows.
#[derive(Debug, Default)]
pub(crate) struct Pings {
    pub uploads: VecDeque<Option<Upload>>,
    /// Since when the oldest has been the oldest.
    pub started_at: Duration,
    /// Set while one of them checks for congestion.
    pub is_check_outstanding: bool,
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

    pub fn find_late_upload(&self, now: Duration) -> Option<&Upload> {
        let oldest = self.uploads.iter().flatten().next();
        oldest.filter(|upload| now >= upload.sent_at + LATE_UPLOAD_AGE)
    }

    /// Returns the unconfirmed uploads, unless the oldest has had its time on the slowest link. That bounds
    /// what a node gains by withholding a pong.
    pub fn list_uploads(&self, now: Duration) -> impl Iterator<Item = &Upload> {
        let uploads = self.uploads.iter().flatten();
        let is_in_time = uploads.clone().next().is_some_and(|oldest| {
            let byte_count = oldest.byte_count.unwrap_or(LEADING_PING_BYTES);
            let duration = Duration::from_secs_f64(byte_count as f64 / MIN_LINK_BYTES_PER_S);
            now < self.started_at + duration
        });
        uploads.take_while(move |_| is_in_time)
    }
}
