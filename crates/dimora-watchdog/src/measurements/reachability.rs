//! For how long the primary has been disconnected, and whether it may still be starting.

use std::time::Duration;

use crate::clock::{ClockTime, convert_to_round_time};
use crate::conditions::Conditions;
use crate::limits::{RECONNECTION_GRACE, RESTART_GRACE};

#[derive(Default)]
pub struct Reachability {
    /// The real time since a quorum was last unresponsive.
    quorum_age: Duration,
    /// The current primary has been a responsive voter since then.
    has_primary_joined: bool,
    disconnected_time: ClockTime,
}

impl Reachability {
    pub fn record_view(&mut self) {
        self.has_primary_joined = false;
        self.disconnected_time = ClockTime::default();
    }

    /// `elapsed` is the real time since the last sample.
    pub fn record_sample(&mut self, conditions: &Conditions, elapsed: Duration) {
        if conditions.is_quorum_responsive {
            self.quorum_age += elapsed;
            self.has_primary_joined |= conditions.is_primary_responsive;
        } else {
            self.quorum_age = Duration::ZERO;
            self.has_primary_joined = false;
        }
        if conditions.is_primary_connected {
            self.disconnected_time = ClockTime::default();
        } else {
            // A reconnection waits for no disk.
            self.disconnected_time.real += elapsed;
            self.disconnected_time.round += convert_to_round_time(elapsed, conditions.round_trip);
        }
    }

    /// After a restart of all nodes, the first 2f+1 can be voting seconds before a correct primary is.
    pub fn may_primary_be_starting(&self) -> bool {
        !self.has_primary_joined && self.quorum_age < RESTART_GRACE
    }

    /// Returns true while the nodes may still be redialling each other.
    pub fn is_reconnecting(&self) -> bool {
        self.quorum_age < RECONNECTION_GRACE
    }

    pub fn disconnected_time(&self) -> ClockTime {
        self.disconnected_time
    }
}
