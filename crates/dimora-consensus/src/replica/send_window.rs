//! Bounds the bytes of this node's lane that are on their way to a certificate while its links are
//! congested. The excess waits in the admission queue, where it delays no vote and prompts no fetch.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

use crate::link_queues::BATCH_QUEUE_DELAY;

/// Requests are refused once some have been waiting for this long, if theirs would wait as long.
const MAX_WAIT: Duration = Duration::from_secs(1);
const MIN_WINDOW_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct SendWindow {
    /// The height and size of each uncertified batch. The lane's window bounds them.
    uncertified: VecDeque<(Height, usize)>,
    uncertified_bytes: usize,
    /// The time and size of each batch that was certified within `period`.
    certified: VecDeque<(Duration, usize)>,
    certified_bytes: usize,
    period: Duration,
    is_active: bool,
    /// Since when requests have been waiting for the window.
    blocked_since: Option<Duration>,
    is_shedding: bool,
}

impl SendWindow {
    pub fn record_batch(&mut self, height: Height, byte_count: usize) {
        self.uncertified.push_back((height, byte_count));
        self.uncertified_bytes += byte_count;
    }

    pub fn record_certified(&mut self, certified_height: Height, uptime: Duration) {
        while let Some((_, byte_count)) =
            (self.uncertified).pop_front_if(|it| it.0 <= certified_height)
        {
            self.uncertified_bytes -= byte_count;
            self.certified.push_back((uptime, byte_count));
            self.certified_bytes += byte_count;
        }
    }

    /// `baseline` is the time to a certificate without a queue. Call it at every tick.
    pub fn update_limit(
        &mut self,
        is_congested: bool,
        baseline: Duration,
        queued_bytes: usize,
        uptime: Duration,
    ) {
        (self.is_active, self.period) = (is_congested, baseline + BATCH_QUEUE_DELAY);
        while let Some((_, byte_count)) =
            (self.certified).pop_front_if(|it| it.0 + self.period < uptime)
        {
            self.certified_bytes -= byte_count;
        }
        let is_blocked = queued_bytes > self.count_free_bytes();
        self.blocked_since = self.blocked_since.or(Some(uptime)).filter(|_| is_blocked);
        self.is_shedding |= self
            .blocked_since
            .is_some_and(|since| uptime >= since + MAX_WAIT);
        self.is_shedding &= is_congested;
    }

    /// What was certified in one period may be uncertified, so a certificate takes at most that long.
    /// If it takes less, the window grows in each round trip.
    fn get_limit_bytes(&self) -> usize {
        self.certified_bytes.max(MIN_WINDOW_BYTES)
    }

    /// Returns true if the window holds requests back and could still shrink.
    pub fn is_in_control(&self) -> bool {
        self.blocked_since.is_some() && self.certified_bytes > MIN_WINDOW_BYTES
    }

    pub fn count_free_bytes(&self) -> usize {
        match self.is_active {
            true => self
                .get_limit_bytes()
                .saturating_sub(self.uncertified_bytes),
            false => usize::MAX,
        }
    }

    /// Returns true if a member that has `member_bytes` of the `queued_bytes` must not add more. It may
    /// have as much as is still free, so the busiest are refused first, and one without any never is.
    pub fn is_overloaded(&self, queued_bytes: usize, member_bytes: usize) -> bool {
        self.is_shedding
            && member_bytes > 0
            && self.estimate_wait(queued_bytes + member_bytes) > MAX_WAIT
    }

    /// Returns how long the window makes the last of `queued_bytes` wait.
    pub fn estimate_wait(&self, queued_bytes: usize) -> Duration {
        let excess_bytes = queued_bytes.saturating_sub(self.count_free_bytes());
        (self.period).mul_f64(excess_bytes as f64 / self.get_limit_bytes() as f64)
    }
}
