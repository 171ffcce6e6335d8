//! Keeps the copies of large requests from filling a slow uplink.
//!
//! A ping follows each large request, and its pong shows that the node has read that far. One node can
//! withhold it, so large requests are resent like any other until f+1 nodes are late with theirs. That
//! shows a slow uplink, and cancels the copies. For a while a request is then not late until its node
//! has read it, its timeout starts then, and copies are uploaded one at a time.

use std::time::Duration;

use dimora_types::NodeId;

use crate::dispatcher::Dispatcher;
use crate::error::NodeFailure;
use crate::pending::PendingRequest;
use crate::pings::Upload;

/// For how long f+1 late uploads show a slow uplink.
const SLOW_UPLINK_DURATION: Duration = Duration::from_secs(60);

impl Dispatcher {
    fn list_uploads(&self, node: NodeId, now: Duration) -> impl Iterator<Item = &Upload> {
        self.router.health(node).pings.list_uploads(now)
    }

    /// A request near its timeout is resent anyway, or nodes could hold it by reading slowly.
    pub(crate) fn waits_for_uplink(&self, pending: &PendingRequest, now: Duration) -> bool {
        now < self.slow_uplink_until
            && (self.sequences.get(&pending.request.digest()))
                .and_then(|sequence| self.upload_queue.started.get(sequence))
                .is_some_and(|it| now < it.timeout_started_at + self.config.timeout / 4 * 3)
    }

    /// Returns true if a further copy of `pending` would share a slow uplink with another copy.
    pub(crate) fn is_copy_deferred(&self, pending: &PendingRequest, now: Duration) -> bool {
        let nodes = self.router.ranking().iter();
        let mut uploads = nodes.flat_map(|node| self.list_uploads(*node, now));
        self.waits_for_uplink(pending, now) && uploads.any(|upload| upload.is_copy)
    }

    pub(crate) fn monitor_uploads(&mut self, now: Duration) {
        if now >= self.slow_uplink_until && self.is_uplink_slow(now) {
            self.slow_uplink_until = now + SLOW_UPLINK_DURATION;
            self.cancel_copies(now);
        }
        for node in self.router.ranking().to_vec() {
            if now < self.slow_uplink_until && self.uploads_only_ended_requests(node) {
                self.cancel_uploads(node, now);
            }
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
                self.cancel_uploads(node, now);
            }
        }
    }

    fn uploads_only_ended_requests(&self, node: NodeId) -> bool {
        let mut sequences = self.router.health(node).pings.list_sequences().peekable();
        sequences.peek().is_some() && sequences.all(|it| !self.pending.contains_key(&it))
    }

    fn cancel_uploads(&mut self, node: NodeId, now: Duration) {
        let cause = "its connection was closed to free the uplink".to_owned();
        self.close_connection(node, &NodeFailure::Unreachable(cause), now);
    }

    pub(crate) fn restart_timers(&mut self, node: NodeId, upload: Upload, now: Duration) {
        if (self.pending.get(&upload.sequence)).is_some_and(|it| self.waits_for_uplink(it, now))
            && let Some(pending) = self.pending.get_mut(&upload.sequence)
            && let Some(index) = pending.holders.iter().position(|it| it.node == node)
        {
            pending.holders[index].sent_at = now;
            self.upload_queue.renew_timeout(upload.sequence, now);
            if pending.holders.len() == 1 {
                pending.held_since = now;
            }
        }
    }
}
