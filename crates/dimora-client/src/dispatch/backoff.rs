//! Delays resends while the whole cluster is slow. The samples of thousands of banks would otherwise
//! keep the latency above the resend delay.
//!
//! Only a wait for f+1 nodes at once counts, so hostile nodes cannot start or prolong a back-off.

use std::time::Duration;

use dimora_types::NodeId;

use super::{Dispatcher, PendingRequest};

/// The longest back-off, in resend delays.
const MAX_BACKOFF_FACTOR: u32 = 4;
const BACKOFF_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct ResendBackoff {
    delay: Duration,
    expires_at: Duration,
}

impl Dispatcher {
    /// `lane` has carried `pending`, whose receipt has just arrived.
    pub(super) fn update_backoff(&mut self, pending: &PendingRequest, lane: NodeId, now: Duration) {
        if self.is_prompt(pending.submitted_at, now) {
            self.backoff = None;
        } else if let Some(last) = pending.holders.get(self.router.weak_quorum - 1) {
            let was_needless = lane == pending.holders[0].node;
            let latency = now.saturating_sub(last.sent_at);
            let backoff = ResendBackoff {
                delay: (2 * latency + self.config.resend_delay)
                    .min(MAX_BACKOFF_FACTOR * self.config.resend_delay),
                expires_at: now + BACKOFF_LIFETIME,
            };
            self.backoff = (was_needless && !self.is_prompt(last.sent_at, now)).then_some(backoff);
        }
    }

    /// Returns the least age at which a request is resent.
    pub(super) fn get_backoff_delay(&self, now: Duration) -> Duration {
        let backoff = self.backoff.filter(|backoff| now < backoff.expires_at);
        backoff.map_or(Duration::ZERO, |backoff| backoff.delay)
    }
}
