//! Keeps large requests in the client until its uplink has room for them.
//!
//! A queued request is not pending yet: its timeout and its resend delay start when it leaves the queue. It
//! fails in the queue once the uploads before it have made no progress for the timeout, and is then never sent.
//! If no caller waits for it, its timeout counts from its submission, so retries cannot grow the queue.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Digest, NodeId, SignedRequest};
use smallvec::SmallVec;

use crate::byte_window::{ByteWindow, MIN_LINK_BYTES_PER_S, WindowShare};
use crate::dispatcher::Dispatcher;
use crate::effect::CallId;
use crate::error::DispatchError;
use crate::pings::Upload;

/// A request's timeout is renewed for as long as this many uploads of the window take on the slowest link.
const RENEWED_UPLOAD_COUNT: f64 = 2.0;

/// The queue that the window leaves on the uplink. A request behind it gets its receipt before it is resent.
const QUEUE_DELAY: Duration = Duration::from_millis(80);

/// A large request that has left the queue and is pending.
pub(crate) struct StartedUpload {
    pub queued_at: Duration,
    /// When it left the queue. An upload on a slow uplink advances it, up to `renewable_until`.
    pub timeout_started_at: Duration,
    renewable_until: Duration,
    /// Present until a node has read the request.
    share: Option<WindowShare>,
}

impl StartedUpload {
    pub fn is_read(&self) -> bool {
        self.share.is_none()
    }
}

/// The submissions of one queued request.
#[derive(Default)]
struct QueuedCalls {
    ids: SmallVec<[CallId; 1]>,
    abandoned_count: usize,
}

#[derive(Default)]
pub(crate) struct UploadQueue {
    window: ByteWindow,
    /// By sequence number.
    pub started: BTreeMap<u64, StartedUpload>,
    /// The last time at which a large request got its receipt, or had its timeout renewed.
    pub progress_at: Duration,
    /// The last time at which the copy of a large request was ordered instead of the original.
    pub overtaken_at: Option<Duration>,
    /// Oldest first, each with the time of its submission.
    requests: VecDeque<(Arc<SignedRequest>, Duration)>,
    calls: foldhash::HashMap<Digest, QueuedCalls>,
}

impl UploadQueue {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn push(&mut self, call: CallId, request: Arc<SignedRequest>, now: Duration) {
        let calls = &mut self.calls.entry(request.digest()).or_default().ids;
        calls.push(call);
        if calls.len() == 1 {
            self.requests.push_back((request, now));
        }
    }

    fn pop(&mut self) -> Option<(Arc<SignedRequest>, SmallVec<[CallId; 1]>)> {
        let (request, _) = self.requests.pop_front()?;
        let calls = self.calls.remove(&request.digest())?;
        Some((request, calls.ids))
    }

    /// Removes the requests that have been queued for `timeout` and have only abandoned calls, and returns those.
    pub fn remove_abandoned(&mut self, timeout: Duration, now: Duration) -> SmallVec<[CallId; 1]> {
        let mut removed_calls = SmallVec::new();
        self.requests.retain(|(request, queued_at)| {
            if now.saturating_sub(*queued_at) >= timeout
                && let Entry::Occupied(calls) = self.calls.entry(request.digest())
                && calls.get().abandoned_count >= calls.get().ids.len()
            {
                removed_calls.extend(calls.remove().ids);
                return false;
            }
            true
        });
        removed_calls
    }

    pub fn renew_timeout(&mut self, sequence: u64, now: Duration) {
        if let Some(upload) = self.started.get_mut(&sequence) {
            upload.timeout_started_at = now.min(upload.renewable_until);
            self.progress_at = self.progress_at.max(upload.timeout_started_at);
        }
    }

    pub fn remove_started(&mut self, sequence: u64) {
        if let Some(share) = self.started.remove(&sequence).and_then(|it| it.share) {
            self.window.release(share);
        }
    }
}

impl Dispatcher {
    /// The caller of one submission of the request `digest` no longer waits for its result. This concerns
    /// only a request of over [`LARGE_REQUEST_BYTES`](crate::LARGE_REQUEST_BYTES) that is still queued.
    pub fn handle_abandoned_call(&mut self, digest: &Digest) {
        if let Some(calls) = self.upload_queue.calls.get_mut(digest) {
            calls.abandoned_count += 1;
        }
    }

    pub(crate) fn start_queued_uploads(&mut self, now: Duration) {
        while self.upload_queue.window.has_room()
            && let Some(&(_, queued_at)) = self.upload_queue.requests.front()
            && let Some((request, calls)) = self.upload_queue.pop()
        {
            let share = self.upload_queue.window.acquire(request.encoded_len());
            let upload_time_s = share.concurrent_bytes as f64 / MIN_LINK_BYTES_PER_S;
            let upload = StartedUpload {
                queued_at,
                timeout_started_at: now,
                renewable_until: now
                    + Duration::from_secs_f64(RENEWED_UPLOAD_COUNT * upload_time_s),
                share: Some(share),
            };
            let sequence = self.start_request(request, calls, now);
            self.upload_queue.started.insert(sequence, upload);
        }
    }

    /// `node` has answered the ping that follows `upload`, or the one that precedes it.
    pub(crate) fn confirm_upload(&mut self, node: NodeId, upload: Upload, now: Duration) {
        let delay = now.saturating_sub(upload.sent_at);
        let send_window = &mut self.router.health_mut(node).send_window;
        send_window.record_round_trip(delay);
        // With one round trip, the uplink would idle for that long after each of the largest requests.
        let target_delay = 2 * send_window.get_round_trip() + QUEUE_DELAY;
        let queue = &mut self.upload_queue;
        if let Some(byte_count) = upload.byte_count
            && let Some(share) =
                (queue.started.get_mut(&upload.sequence)).and_then(|it| it.share.take())
        {
            queue.window.record_delivery(&share, delay, target_delay);
            queue.window.release(share);
            self.compare_upload_rates(node, byte_count, now);
            self.start_queued_uploads(now);
        }
    }

    /// Fails the oldest queued requests, while `find_error` returns an error for the time of their submission.
    pub(crate) fn fail_queued_uploads(
        &mut self,
        find_error: impl Fn(&Self, Duration) -> Option<DispatchError>,
    ) {
        while let Some(&(_, queued_at)) = self.upload_queue.requests.front()
            && let Some(error) = find_error(self, queued_at)
            && let Some((_, calls)) = self.upload_queue.pop()
        {
            self.complete(calls, Err(error));
        }
    }
}
