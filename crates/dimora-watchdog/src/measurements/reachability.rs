//! For how long the primary has been disconnected, and how recently a quorum has returned. It has a clock
//! of its own, since that of the other measurements stops while the primary may be starting.

use std::time::Duration;

use crate::clock::ObservationClock;
use crate::conditions::Conditions;
use crate::limits::{DISCONNECTED_RESTART_GRACE, RECONNECTION_GRACE, RESTART_GRACE};

pub struct Reachability {
    clock: ObservationClock,
    quorum_lost_at: Duration,
    primary_connected_at: Duration,
    sampled_at: Duration,
    /// The part of `RESTART_GRACE` that is used up. Otherwise a flapping quorum would keep a dead primary.
    used_grace: Duration,
}

impl Reachability {
    pub fn new(now: Duration) -> Self {
        Self {
            clock: ObservationClock::new(now),
            quorum_lost_at: Duration::ZERO,
            primary_connected_at: Duration::ZERO,
            sampled_at: Duration::ZERO,
            used_grace: Duration::ZERO,
        }
    }

    pub fn record_view(&mut self) {
        self.primary_connected_at = self.sampled_at;
    }

    pub fn record_sample(&mut self, conditions: &Conditions, now: Duration) {
        let time = self.clock.advance_to(now);
        let elapsed = time - std::mem::replace(&mut self.sampled_at, time);
        self.clock.set_running(conditions.is_quorum_responsive);
        self.used_grace = match conditions.has_primary_joined {
            true => self.used_grace.saturating_sub(elapsed),
            false => (self.used_grace + elapsed).min(RESTART_GRACE),
        };

        if conditions.is_primary_connected {
            self.primary_connected_at = self.sampled_at;
        }
        if !conditions.is_quorum_responsive {
            self.quorum_lost_at = self.sampled_at;
        }
    }

    /// After a restart of all nodes, the first 2f+1 can be voting seconds before a correct primary is.
    pub fn is_primary_starting(&self, conditions: &Conditions) -> bool {
        let grace = match conditions.is_primary_connected {
            true => RESTART_GRACE,
            false => DISCONNECTED_RESTART_GRACE,
        };
        !conditions.has_primary_joined
            && !conditions.is_primary_recovering
            && self.sampled_at < self.quorum_lost_at + grace
            && self.used_grace < grace
    }

    /// Returns true while the nodes may still be redialling each other.
    pub fn is_reconnecting(&self) -> bool {
        self.sampled_at < self.quorum_lost_at + RECONNECTION_GRACE
    }

    pub fn get_disconnected_time(&self) -> Duration {
        self.sampled_at - self.primary_connected_at
    }
}
