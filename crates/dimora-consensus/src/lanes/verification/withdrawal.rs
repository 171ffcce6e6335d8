//! Suspends this node's checks of a lane that is certified without them.
//!
//! A slow machine gets substitutes, and its own checks then only take processor time from the work
//! that no other node can do for it. Its peers see it lag meanwhile, so the substitutes stay.

use std::time::Duration;

use dimora_types::Height;

/// This node withdraws if it has not acked a height as verified this long after its certification.
const LATE_ACK_TIMEOUT: Duration = Duration::from_millis(50);

/// After this time the node verifies again, which shows whether it is still late.
const WITHDRAWAL_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Withdrawal {
    /// A height that was certified at that time, while this node was verifying the lane.
    sample: Option<(Height, Duration)>,
    ends_at: Duration,
}

impl Withdrawal {
    pub fn cancel(&mut self) {
        *self = Self::default();
    }

    /// Returns true while the node is withdrawn. `verified_height` is that of its last vote vector.
    pub fn update_state(
        &mut self,
        certified_height: Height,
        verified_height: Height,
        uptime: Duration,
    ) -> bool {
        let is_due = |(_, since): &mut (Height, Duration)| uptime - *since >= LATE_ACK_TIMEOUT;
        let sample = self.sample.take_if(is_due);
        if sample.is_some_and(|(height, _)| verified_height < height) {
            self.ends_at = uptime + WITHDRAWAL_DURATION;
        }
        let is_withdrawn = uptime < self.ends_at;
        if !is_withdrawn {
            self.sample.get_or_insert((certified_height, uptime));
        }
        is_withdrawn
    }
}
