//! Pauses the signature checks, the sessions and the handshakes while the core thread lacks a processor.
//!
//! Their nice value does not suffice. Together they outweigh the core thread, and under a quota, as in
//! a container, every thread runs until the whole process is stopped. A core thread that has a processor
//! pauses nothing however busy it is, so a peer cannot cause a pause by flooding it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

/// The core is behind while this many events wait after each of its rounds.
const MIN_BACKLOG_EVENT_COUNT: usize = 16;
/// A shorter wait for a processor is ordinary scheduling.
const MIN_STARVED_DURATION: Duration = Duration::from_millis(20);
/// A paused thread still runs for `MIN_RUN_DURATION` after each `MAX_PAUSE`, so its connections stay open.
const MAX_PAUSE: Duration = Duration::from_millis(100);
const MIN_RUN_DURATION: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct CorePriority {
    is_starved: Mutex<bool>,
    starvation_started: Notify,
    starvation_ended: Condvar,
}

impl CorePriority {
    pub fn set_starved(&self, is_starved: bool) {
        if std::mem::replace(&mut *self.is_starved.lock(), is_starved) == is_starved {
            return;
        }
        if is_starved {
            self.starvation_started.notify_waiters();
        } else {
            self.starvation_ended.notify_all();
        }
    }

    /// Blocks the thread while the core is starved, for at most `MAX_PAUSE`.
    pub fn yield_to_core(&self) {
        let mut is_starved = self.is_starved.lock();
        (self.starvation_ended).wait_while_for(&mut is_starved, |it| *it, MAX_PAUSE);
    }

    /// Runs on a single-threaded runtime, and pauses all of its tasks.
    pub async fn pause_runtime(self: Arc<Self>) {
        loop {
            let started = self.starvation_started.notified();
            if !*self.is_starved.lock() {
                started.await;
            }
            self.yield_to_core();
            tokio::time::sleep(MIN_RUN_DURATION).await;
        }
    }
}

#[derive(Default)]
pub struct StarvationMeter {
    /// The uptime and the thread's CPU time at which the current backlog began.
    backlog_start: Option<(Duration, Duration)>,
}

impl StarvationMeter {
    /// Returns true if the core has had a processor for less than half of the time since it fell behind.
    pub fn record_round(
        &mut self,
        waiting_event_count: usize,
        uptime: Duration,
        read_cpu_time: impl FnOnce() -> Duration,
    ) -> bool {
        if waiting_event_count < MIN_BACKLOG_EVENT_COUNT {
            self.backlog_start = None;
            return false;
        }
        let cpu_time = read_cpu_time();
        let (started_at, start_cpu_time) = *self.backlog_start.get_or_insert((uptime, cpu_time));
        let used_time = cpu_time - start_cpu_time;
        (uptime - started_at).saturating_sub(used_time) > used_time.max(MIN_STARVED_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each round has its waiting events, its uptime and its CPU time.
    fn record_rounds<const COUNT: usize>(rounds: [(usize, u64, u64); COUNT]) -> [bool; COUNT] {
        let (mut meter, at) = (StarvationMeter::default(), Duration::from_millis);
        rounds.map(|(count, uptime_ms, cpu_ms)| {
            meter.record_round(count, at(uptime_ms), || at(cpu_ms))
        })
    }

    #[test]
    fn backlog_without_a_processor_is_starvation_until_it_ends() {
        let rounds = [
            (500, 0, 0),
            (500, 15, 1),
            (500, 60, 5),
            (0, 120, 9),
            (500, 180, 9),
        ];
        assert_eq!(record_rounds(rounds), [false, false, true, false, false]);
    }

    #[test]
    fn backlog_of_a_core_thread_that_runs_is_no_starvation() {
        assert_eq!(record_rounds([(500, 0, 0), (500, 1000, 600)]), [false; 2]);
    }
}
