//! The least time between two writes of submissions to one connection.
//!
//! A write costs the client and the node more processor time than everything else that they do for a
//! request except its signature. So more submissions share one where processor time may be short: while
//! the blocks are large, or receipts take much longer than they can (journal/capacity-cost.md).

use std::time::Duration;

const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(16);

/// A latency up to this multiple of the connection's least is no sign of congestion.
const CALM_LATENCY_FACTOR: f64 = 1.5;

/// A connection that was opened during an overload has seen no calm latency, so this one counts at most.
const MAX_CALM_LATENCY: Duration = Duration::from_millis(250);

/// The interval is this fraction of the latency beyond that, so it cannot sustain itself.
const EXCESS_LATENCY_DIVISOR: u32 = 6;

/// A write of this many messages costs little per message, so a busy bank waits for no more.
const FULL_WRITE_MESSAGE_COUNT: u32 = 64;

/// Without congestion, the interval is this long per request of the last block, and ends with this many messages.
const INTERVAL_PER_BLOCK_REQUEST: Duration = Duration::from_micros(1);
const CALM_WRITE_MESSAGE_COUNT: u32 = 16;

#[derive(Default)]
pub(crate) struct WriteInterval {
    min_latency: Option<Duration>,
    excess_latency: Duration,
    /// Rounded up to a power of two.
    block_request_count: u32,
}

impl WriteInterval {
    /// `path_length` is that of a verified receipt, and so the depth of its block's tree.
    pub fn record_block(&mut self, path_length: usize) {
        self.block_request_count = 2u32.saturating_pow(path_length as u32);
    }

    /// `latency` is the time from a submission to its receipt, or zero if there has been none.
    pub fn record_latency(&mut self, latency: Duration) {
        if latency.is_zero() {
            return;
        }
        let min_latency = self.min_latency.unwrap_or(MAX_CALM_LATENCY).min(latency);
        self.min_latency = Some(min_latency);
        self.excess_latency = latency.saturating_sub(min_latency.mul_f64(CALM_LATENCY_FACTOR));
    }

    /// Returns the interval after a write of `message_count` messages that has followed the previous one
    /// by `elapsed`.
    pub fn compute_interval(&self, message_count: usize, elapsed: Duration) -> Duration {
        let message_count = u32::try_from(message_count).unwrap_or(u32::MAX).max(1);
        let compute_fill_time = |full_count| elapsed * full_count / message_count;
        let calm_delay = (INTERVAL_PER_BLOCK_REQUEST * self.block_request_count)
            .min(compute_fill_time(CALM_WRITE_MESSAGE_COUNT));
        let congestion_delay = (self.excess_latency / EXCESS_LATENCY_DIVISOR)
            .min(compute_fill_time(FULL_WRITE_MESSAGE_COUNT));
        (calm_delay.max(congestion_delay)).clamp(MIN_INTERVAL, MAX_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_only_with_the_latency_beyond_the_usual_one() {
        let mut interval = WriteInterval::default();
        for (latency_ms, expected_ms) in [
            (375, 1),
            (900, 16),
            (200, 1),
            (300, 1),
            (348, 8),
            (900, 16),
            (210, 1),
        ] {
            interval.record_latency(Duration::from_millis(latency_ms));
            let actual = interval.compute_interval(1, Duration::from_millis(1));
            assert_eq!(actual.as_millis(), expected_ms, "at {latency_ms} ms");
        }
    }

    #[test]
    fn busy_connection_waits_only_for_a_full_write() {
        let mut interval = WriteInterval::default();
        interval.record_latency(Duration::from_millis(20));
        interval.record_latency(Duration::from_secs(1));
        let elapsed = Duration::from_millis(8);
        let intervals_ms =
            [8, 128, 10_000].map(|it| interval.compute_interval(it, elapsed).as_millis());
        assert_eq!(intervals_ms, [16, 4, 1]);
    }

    #[test]
    fn large_blocks_lengthen_the_interval_until_a_smaller_write_is_full() {
        let mut interval = WriteInterval::default();
        let elapsed = Duration::from_millis(8);
        for (path_length, expected_ms) in
            [(0, [1; 3]), (10, [1; 3]), (13, [8, 4, 1]), (32, [16, 4, 1])]
        {
            interval.record_block(path_length);
            let intervals_ms =
                [1, 32, 128].map(|it| interval.compute_interval(it, elapsed).as_millis());
            assert_eq!(intervals_ms, expected_ms, "with {path_length} siblings");
        }
    }
}
