//! Gives an entry node the time to send a large request to its peers, before the request is resent or moved.
//!
//! No node can recognize a copy of a request that it has not received yet. So an early copy is ordered too, and
//! occupies another uplink for as long, which makes further requests late.

use std::time::Duration;

use crate::dispatcher::Dispatcher;
use crate::pending::PendingRequest;

impl Dispatcher {
    /// Returns the time that a node gets for one request. It is bounded, since a censor gets it too.
    pub(crate) fn compute_relay_time(&self, byte_count: usize) -> Duration {
        let bytes_per_s = self.config.entry_node_bytes_per_s.get() as f64;
        Duration::from_secs_f64(byte_count as f64 / bytes_per_s).min(self.config.resend_delay)
    }

    /// Returns what is added to the resend delay of `pending`, which is zero until a node has read it. The
    /// time of the bank's earlier large requests counts too, for as long as those get receipts.
    pub(crate) fn get_relay_delay(&self, sequence: u64, pending: &PendingRequest) -> Duration {
        let upload = self.upload_queue.started.get(&sequence);
        upload
            .filter(|it| it.is_read())
            .map_or(Duration::ZERO, |upload| {
                let queueing_time =
                    (self.upload_queue.progress_at).saturating_sub(pending.held_since);
                upload.relay_time + queueing_time.min(upload.earlier_relay_time)
            })
    }

    /// Returns true if `pending` stays with a late node. Small requests wait behind large ones in any lane, so
    /// only a large request's copy can show that the node does not relay them.
    pub(crate) fn is_being_relayed(
        &self,
        sequence: u64,
        pending: &PendingRequest,
        now: Duration,
    ) -> bool {
        let relay_delay = self.get_relay_delay(sequence, pending);
        let overtaken_at = self.upload_queue.overtaken_at;
        now < pending.held_since + 2 * relay_delay
            && overtaken_at.is_none_or(|time| now >= time + self.config.resend_delay)
    }
}
