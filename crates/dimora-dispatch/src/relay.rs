//! Gives an entry node the time to send a large request to its peers, before the request is resent or moved.
//!
//! No node can recognize a copy of a request that it has not received yet. So an early copy is ordered too, and
//! occupies another uplink for as long, which makes further requests late.

use std::time::Duration;

use crate::dispatcher::Dispatcher;
use crate::pending::PendingRequest;
use crate::resend::RESEND_WINDOW;
use crate::upload_queue::StartedUpload;

/// A node relays at least this multiple of `entry_node_bytes_per_s`, by default three quarters of 400 Mbit/s to 12 peers.
const LINK_RATE_FACTOR: f64 = 1.5;

impl Dispatcher {
    /// Returns what is added to the resend delay of `pending`, which is zero until a node has read it. A censor
    /// gets it too, so it leaves the time for one round of copies, and for a move if there are more than samples.
    pub(crate) fn get_relay_delay(&self, sequence: u64, pending: &PendingRequest) -> Duration {
        if !(self.upload_queue.started.get(&sequence)).is_some_and(StartedUpload::is_read) {
            return Duration::ZERO;
        }
        let bytes_per_s = LINK_RATE_FACTOR * self.config.entry_node_bytes_per_s.get() as f64;
        let relay_time =
            Duration::from_secs_f64(pending.request.encoded_len() as f64 / bytes_per_s);
        let limit = self.config.resend_delay;
        if self.upload_queue.started.len() > RESEND_WINDOW {
            relay_time.min(limit / 2)
        } else if self.upload_queue.progress_at > pending.held_since {
            // It has probably waited in the lane for the request that was answered meanwhile.
            (2 * relay_time).min(limit * 3 / 2)
        } else {
            relay_time.min(limit)
        }
    }

    /// Returns the age beyond which the relay delay does not defer `pending`. The copies of concurrent large
    /// requests share a lane, so they need half of the three resend delays that a censor may cause.
    /// A correct node has normally answered the first of them by then. A receipt that moves `pending` counts too.
    pub(crate) fn get_max_relay_age(&self, pending: &PendingRequest) -> Duration {
        let queue = &self.upload_queue;
        if queue.started.len() > 1 && queue.progress_at < pending.held_since {
            self.config.resend_delay * 3 / 2
        } else {
            Duration::MAX
        }
    }

    /// Copies of large requests are costly, so one is resent at a time, and the others move after its receipt.
    /// Returns false if the relay delay has used up the time for that.
    pub(crate) fn is_resent_alone(&self, sequence: u64, pending: &PendingRequest) -> bool {
        self.upload_queue.started.contains_key(&sequence)
            && self.get_relay_delay(sequence, pending) <= self.config.resend_delay / 2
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
        now < pending.held_since + relay_delay + relay_delay.min(self.config.resend_delay)
            && overtaken_at.is_none_or(|time| now >= time + self.config.resend_delay)
    }
}
