//! The core's one table of timers, from which its one next deadline follows.
//!
//! Only the tick and the group commit wake the driver. The other timers are checked when the core
//! runs anyway, so they expire up to a tick late and cost no wakeup. A timeout that belongs to one
//! subject, such as a height or a fetch, is stored with that subject and checked at each tick.

use std::time::Duration;

use crate::config::Config;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// Samples the conditions that no single input changes, such as the age of a batch.
    Tick,
    /// Starts the next group commit. Its deadline depends on what is waiting, so it has no period.
    GroupCommit,
    /// Counts again which keys the peers confirm.
    KeyLease,
    /// Announces this node's progress.
    Progress,
    /// Sends the last vote vector again, in case it was lost.
    VoteVectorRepeat,
    /// Repeats the probes that lack an answer.
    Probe,
    /// Sends the master's primary the certificates that it lacks.
    Forwarding,
    /// Allows the next report that this node is behind.
    LagReport,
    /// Allows the next comparison of the log with a commit certificate.
    LogCheck,
}

const TIMER_COUNT: usize = Timer::LogCheck as usize + 1;

impl Timer {
    fn get_period(self, config: &Config) -> Duration {
        match self {
            Self::Tick | Self::KeyLease => config.tick_interval,
            Self::GroupCommit => Duration::MAX,
            Self::Progress => config.progress_interval,
            Self::VoteVectorRepeat => Duration::from_millis(200),
            Self::Probe => Duration::from_millis(200),
            Self::Forwarding => Duration::from_millis(50),
            Self::LagReport | Self::LogCheck => Duration::from_secs(1),
        }
    }
}

/// The uptime at which each timer expires. A timer stays expired until it gets a new deadline.
#[derive(Debug)]
pub struct TimerTable([Duration; TIMER_COUNT]);

impl TimerTable {
    /// The timers that have work at the start are expired.
    pub fn new(config: &Config) -> Self {
        let mut timers = Self([Duration::ZERO; TIMER_COUNT]);
        for timer in [
            Timer::GroupCommit,
            Timer::VoteVectorRepeat,
            Timer::Forwarding,
        ] {
            timers.restart(timer, config, Duration::ZERO);
        }
        timers
    }

    /// `None` stops the timer.
    pub fn set_deadline(&mut self, timer: Timer, deadline: Option<Duration>) {
        self.0[timer as usize] = deadline.unwrap_or(Duration::MAX);
    }

    pub fn expire(&mut self, timer: Timer) {
        self.set_deadline(timer, Some(Duration::ZERO));
    }

    /// Makes `timer` expire one period after `uptime`.
    pub fn restart(&mut self, timer: Timer, config: &Config, uptime: Duration) {
        self.set_deadline(timer, uptime.checked_add(timer.get_period(config)));
    }

    pub fn is_expired(&self, timer: Timer, uptime: Duration) -> bool {
        self.0[timer as usize] <= uptime
    }

    /// Restarts `timer` and returns true if it has expired.
    pub fn poll_expiry(&mut self, timer: Timer, config: &Config, uptime: Duration) -> bool {
        let is_expired = self.is_expired(timer, uptime);
        if is_expired {
            self.restart(timer, config, uptime);
        }
        is_expired
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.0[Timer::Tick as usize].min(self.0[Timer::GroupCommit as usize])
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

    pub fn reset(&mut self) {
        self.0 = None;
    }

    /// Returns for how long the subject has been pending, or 0 without one.
    pub fn get_elapsed(&self, uptime: Duration) -> Duration {
        (self.0.as_ref()).map_or(Duration::ZERO, |(_, since)| uptime - *since)
    }

    /// Returns the subject if it has been pending for `timeout`.
    pub fn find_overdue(&self, timeout: Duration, uptime: Duration) -> Option<&T> {
        let (subject, since) = self.0.as_ref()?;
        (uptime >= *since + timeout).then_some(subject)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::from_ms;

    #[test]
    fn only_the_tick_and_the_group_commit_wake_the_driver() {
        let config = Config::default();
        let mut timers = TimerTable::new(&config);
        assert!(timers.poll_expiry(Timer::Tick, &config, from_ms(100)));
        assert!(!timers.poll_expiry(Timer::Tick, &config, from_ms(124)));
        assert!(timers.is_expired(Timer::Progress, from_ms(100)));
        assert_eq!(timers.get_next_deadline(), from_ms(125));
        timers.set_deadline(Timer::GroupCommit, Some(from_ms(105)));
        assert_eq!(timers.get_next_deadline(), from_ms(105));
        timers.set_deadline(Timer::GroupCommit, None);
        assert_eq!(timers.get_next_deadline(), from_ms(125));
    }

    #[test]
    fn later_candidates_do_not_restart_the_timer_of_a_pending_subject() {
        let mut timer = ConditionTimer::default();
        timer.update_subject(5, |height| *height > 0, from_ms(0));
        timer.update_subject(9, |height| *height > 4, from_ms(80));
        assert_eq!(timer.find_overdue(from_ms(100), from_ms(100)), Some(&5));
        timer.update_subject(9, |height| *height > 5, from_ms(120));
        assert_eq!(timer.get_elapsed(from_ms(150)), from_ms(30));
    }
}
