//! The core's fixed durations, its one table of timers, and its one table of rebroadcasts.
//!
//! A rule that needs a timeout takes the duration whose meaning it shares, or a multiple of it.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::InstanceId;

/// The round trip to the farthest correct node, without a queue.
pub const ROUND_TRIP: Duration = Duration::from_millis(100);

/// The time after which a message that still matters is sent again, in case it was lost.
pub const REBROADCAST_INTERVAL: Duration = Duration::from_millis(200);

/// The time within which a correct and connected node reacts, also under load.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A condition that lasts this long is a fault, and not the effect of a pause or a queue.
pub const FAULT_TIMEOUT: Duration = Duration::from_secs(2);

/// For how long a fault that was seen is assumed to persist.
pub const FAULT_MEMORY: Duration = Duration::from_secs(10);

/// The time over which a load is measured before a limit follows it.
pub const CONTROL_PERIOD: Duration = Duration::from_millis(500);

/// The queueing delay that a limit on load aims at. At twice this delay nodes begin to refuse banks, and
/// what those then give up would go to the lanes that ignore the delay.
pub const TARGET_DELAY: Duration = Duration::from_millis(50);

/// Timers that expire together are handled in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// Samples the conditions that no single input changes, such as the age of a batch.
    Tick,
    Progress,
    LogCheck,
    Forwarding,
}

impl Timer {
    const ALL: [Self; 4] = [Self::Tick, Self::Progress, Self::LogCheck, Self::Forwarding];
}

/// The uptime at which each timer expires. All are periodic, and start out expired.
#[derive(Debug, Default)]
pub struct TimerTable([Duration; Timer::ALL.len()]);

impl TimerTable {
    pub fn set_deadline(&mut self, timer: Timer, uptime: Duration) {
        self.0[timer as usize] = uptime;
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.0.into_iter().fold(Duration::MAX, Duration::min)
    }

    /// Returns the first timer that has expired. It stays expired until it gets a new deadline.
    pub fn find_expired(&self, uptime: Duration) -> Option<Timer> {
        (Timer::ALL.into_iter()).find(|timer| self.0[*timer as usize] <= uptime)
    }
}

/// Times one subject, such as a height, for as long as a sampled condition holds for it.
#[derive(Clone, Debug, Default)]
pub struct ConditionTimer<T>(Option<(T, Duration)>);

impl<T> ConditionTimer<T> {
    /// Keeps the subject while `is_pending` holds for it, and otherwise starts to time `candidate`.
    pub fn update_subject(
        &mut self,
        candidate: T,
        is_pending: impl Fn(&T) -> bool,
        uptime: Duration,
    ) {
        let mut entries = self.0.take().into_iter().chain([(candidate, uptime)]);
        self.0 = entries.find(|(subject, _)| is_pending(subject));
    }

    /// Returns the subject if it has been pending for `timeout`.
    pub fn find_overdue(&self, timeout: Duration, uptime: Duration) -> Option<&T> {
        let (subject, since) = self.0.as_ref()?;
        (uptime >= *since + timeout).then_some(subject)
    }
}

/// The messages that a node repeats for as long as they matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rebroadcast {
    VoteVector,
    ViewChange(InstanceId),
    /// The quorum of view changes that is relayed to the master's successor.
    ViewChangeQuorum,
    Complaint,
    Proof,
    RecoveryRequest,
}

impl Rebroadcast {
    fn get_interval(self) -> Duration {
        match self {
            // A complaint also carries the newest measurements.
            Self::Complaint => REBROADCAST_INTERVAL / 2,

            _ => REBROADCAST_INTERVAL,
        }
    }
}

/// The uptime at which each message was last sent.
#[derive(Debug, Default)]
pub struct RebroadcastTable(BTreeMap<Rebroadcast, Duration>);

impl RebroadcastTable {
    pub fn is_due(&self, message: Rebroadcast, uptime: Duration) -> bool {
        (self.0.get(&message)).is_none_or(|sent_at| uptime >= *sent_at + message.get_interval())
    }

    pub fn record_send(&mut self, message: Rebroadcast, uptime: Duration) {
        self.0.insert(message, uptime);
    }

    /// Records a send and returns true if one is due.
    pub fn try_send(&mut self, message: Rebroadcast, uptime: Duration) -> bool {
        let is_due = self.is_due(message, uptime);
        if is_due {
            self.record_send(message, uptime);
        }
        is_due
    }

    /// Makes `message` due at once, because its content has changed.
    pub fn reset_interval(&mut self, message: Rebroadcast) {
        self.0.remove(&message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_expire_in_their_order_and_the_earliest_is_the_deadline() {
        let (mut timers, at) = (TimerTable::default(), Duration::from_millis);
        for (timer, deadline_ms) in Timer::ALL.into_iter().zip([25, 20, 1000, 50]) {
            timers.set_deadline(timer, at(deadline_ms));
        }
        assert_eq!(timers.get_next_deadline(), at(20));
        let expired = [19, 20, 25].map(|ms| timers.find_expired(at(ms)));
        assert_eq!(expired, [None, Some(Timer::Progress), Some(Timer::Tick)]);
    }

    #[test]
    fn message_is_repeated_once_per_interval_unless_it_changes() {
        let (mut table, at) = (RebroadcastTable::default(), Duration::from_millis);
        let sends = [0, 199, 200, 201].map(|ms| table.try_send(Rebroadcast::Proof, at(ms)));
        assert_eq!(sends, [true, false, true, false]);
        assert!(table.is_due(Rebroadcast::VoteVector, at(201)));
        table.reset_interval(Rebroadcast::Proof);
        assert!(table.is_due(Rebroadcast::Proof, at(201)));
    }
}
