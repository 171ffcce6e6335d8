//! Paces the requests for the consecutive chunks of one item from one peer, and tells if that is slow.

use std::ops::Range;
use std::time::Duration;

/// The chunks in flight, of up to 1 MiB each: what a peer serves in about 120 ms.
const WINDOW_CHUNK_COUNT: u64 = 12;

/// The missing chunks are requested again after this long without one. It doubles each time.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(64);

/// The rate is measured over this period. A stream is slow if it would end over `SLOW_DURATION` after its start.
const RATE_PERIOD: Duration = Duration::from_secs(1);
const SLOW_DURATION: Duration = Duration::from_secs(6);

pub(super) struct ChunkStream {
    chunk_count: u64,
    received_count: u64,
    requested_count: u64,
    started_at: Duration,
    timeout: Duration,
    waiting_since: Duration,
    /// The start of the current period of measurement, and `received_count` then.
    period_start: (Duration, u64),
    is_slow: bool,
}

impl ChunkStream {
    pub fn new(chunk_count: u64, now: Duration) -> Self {
        Self {
            chunk_count,
            received_count: 0,
            requested_count: 0,
            started_at: now,
            timeout: FIRST_TIMEOUT,
            waiting_since: now,
            period_start: (now, 0),
            is_slow: false,
        }
    }

    /// The index of the only chunk that is accepted next.
    pub fn next_index(&self) -> u64 {
        self.received_count
    }

    pub fn record_chunk(&mut self, now: Duration) {
        self.received_count += 1;
        self.requested_count = self.requested_count.max(self.received_count);
        self.waiting_since = now;
    }

    pub fn is_complete(&self) -> bool {
        self.received_count == self.chunk_count
    }

    /// Returns true if another peer should fetch the same item too.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Returns the indexes of the chunks to request now.
    pub fn poll_indexes(&mut self, now: Duration) -> Range<u64> {
        self.measure_rate(now);
        if now >= self.waiting_since + self.timeout {
            self.requested_count = self.received_count;
            self.timeout = MAX_TIMEOUT.min(2 * self.timeout);
            self.waiting_since = now;
        }
        let start = self.requested_count;
        self.requested_count = (self.chunk_count).min(self.received_count + WINDOW_CHUNK_COUNT);
        start..self.requested_count
    }

    fn measure_rate(&mut self, now: Duration) {
        let (started_at, start_count) = self.period_start;
        if now >= started_at + RATE_PERIOD {
            let chunk_count = (self.received_count - start_count) as f64;
            let chunks_per_s = chunk_count / (now - started_at).as_secs_f64();
            let remaining_count = (self.chunk_count - self.received_count) as f64;
            let allowed_duration = (self.started_at + SLOW_DURATION).saturating_sub(now);
            self.is_slow = remaining_count > chunks_per_s * allowed_duration.as_secs_f64();
            self.period_start = (now, self.received_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from_ms(duration_ms: u64) -> Duration {
        Duration::from_millis(duration_ms)
    }

    #[test]
    fn window_slides_and_is_requested_again_after_doubling_timeouts() {
        let mut stream = ChunkStream::new(14, from_ms(0));
        assert_eq!(stream.poll_indexes(from_ms(0)), 0..12);
        (0..3).for_each(|_| stream.record_chunk(from_ms(100)));
        assert_eq!(stream.poll_indexes(from_ms(100)), 12..14);
        assert!(stream.poll_indexes(from_ms(2099)).is_empty());
        assert_eq!(stream.poll_indexes(from_ms(2100)), 3..14);
        assert!(stream.poll_indexes(from_ms(6099)).is_empty());
        assert_eq!(stream.poll_indexes(from_ms(6100)), 3..14);
    }

    #[test]
    fn stream_that_stalls_after_a_fast_start_is_slow() {
        let mut stream = ChunkStream::new(256, from_ms(0));
        (0..255).for_each(|_| stream.record_chunk(from_ms(500)));
        stream.poll_indexes(from_ms(1000));
        assert!(!stream.is_slow());
        stream.poll_indexes(from_ms(2000));
        assert!(stream.is_slow());
    }
}
