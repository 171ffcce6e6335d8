//! What this node has measured of one peer as a source: its latency, and the bytes that its link takes.

use std::time::Duration;

use dimora_types::{Progress, convert_to_ms};

use crate::timers::{CONTROL_PERIOD, RESPONSE_TIMEOUT};

const MIN_WINDOW_BYTES: u32 = 16 << 10;
const INITIAL_WINDOW_BYTES: u32 = 64 << 10;
const MAX_WINDOW_BYTES: u32 = 2 << 20;

/// The window is shared by up to this many fetches, each of at least `INITIAL_WINDOW_BYTES`.
pub const MAX_BULK_FETCH_COUNT: usize = 4;

/// The least transit time rises by one part in this many of the elapsed time, to follow clock drift.
const BASELINE_DRIFT_DIVISOR: i64 = 1000;

/// The greatest recent value of a delay. It halves after a second, or after twice itself if that is longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeakDelay {
    value: Duration,
    measured_at: Duration,
}

impl PeakDelay {
    pub fn get_value(&self, uptime: Duration) -> Duration {
        let half_life = RESPONSE_TIMEOUT.max(2 * self.value);
        let halving_count =
            uptime.saturating_sub(self.measured_at).as_millis() / half_life.as_millis();
        self.value / (1 << halving_count.min(31))
    }

    pub fn record_sample(&mut self, value: Duration, uptime: Duration) {
        if value >= self.get_value(uptime) {
            *self = Self {
                value,
                measured_at: uptime,
            };
        }
    }
}

/// Measures the queue on the link from a peer by the transit time of its announcements, which travel
/// with the votes. The two uptimes have different origins, so only the excess over the least counts.
#[derive(Clone, Copy, Debug)]
struct QueueMeter {
    process_id: u64,
    /// The least difference of the uptimes in ms, less the drift allowance at that time.
    baseline_ms: i64,
    delay: Duration,
    /// The least delay since the window was last resized.
    least_delay: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct PeerLink {
    /// For control and for bulk responses.
    latencies: [PeakDelay; 2],
    window_bytes: u32,
    resized_at: Duration,
    queue: Option<QueueMeter>,
    /// When a fetch last timed out or got a useless response.
    failed_at: Option<Duration>,
}

impl Default for PeerLink {
    fn default() -> Self {
        Self {
            latencies: Default::default(),
            window_bytes: INITIAL_WINDOW_BYTES,
            resized_at: Duration::ZERO,
            queue: None,
            failed_at: None,
        }
    }
}

impl PeerLink {
    pub fn failed_at(&self) -> Option<Duration> {
        self.failed_at
    }

    pub fn get_latency(&self, is_bulk: bool, uptime: Duration) -> Duration {
        self.latencies[usize::from(is_bulk)].get_value(uptime)
    }

    /// Returns how many bulk fetches may be outstanding, and the size of each response.
    pub fn divide_window(&self) -> (usize, u32) {
        let count =
            (self.window_bytes / INITIAL_WINDOW_BYTES).clamp(1, MAX_BULK_FETCH_COUNT as u32);
        (count as usize, self.window_bytes / count)
    }

    pub fn record_progress(&mut self, progress: &Progress, uptime: Duration) {
        let uptime_ms = convert_to_ms(uptime) as i64;
        let transit_ms = uptime_ms.saturating_sub_unsigned(progress.uptime_ms);
        let sample_ms = transit_ms.saturating_sub(uptime_ms / BASELINE_DRIFT_DIVISOR);
        let meter = self.queue.filter(|it| it.process_id == progress.process_id);
        let baseline_ms = meter.map_or(sample_ms, |it| it.baseline_ms.min(sample_ms));
        let delay = Duration::from_millis(sample_ms.abs_diff(baseline_ms));
        let least_delay = meter
            .and_then(|it| it.least_delay)
            .unwrap_or(delay)
            .min(delay);
        self.queue = Some(QueueMeter {
            process_id: progress.process_id,
            baseline_ms,
            delay,
            least_delay: Some(least_delay),
        });
    }

    pub fn record_failure(&mut self, uptime: Duration) {
        self.failed_at = Some(uptime);
    }

    /// Takes each response that carried what was asked for, however late.
    pub fn record_response(
        &mut self,
        is_bulk: bool,
        sent_at: Duration,
        max_queue_delay: Duration,
        uptime: Duration,
    ) {
        let latency = uptime - sent_at;
        let value = latency.max(self.get_latency(is_bulk, uptime) / 2);
        self.latencies[usize::from(is_bulk)] = PeakDelay {
            value,
            measured_at: uptime,
        };
        // A fetch from before the last change says nothing about the present window.
        if is_bulk && sent_at >= self.resized_at {
            // A queue delays every announcement. A lost packet, or this node's own work, delays only some.
            let delay = (self.queue.as_mut()).map(|it| it.least_delay.take().unwrap_or(it.delay));
            let has_queue = delay > Some(max_queue_delay);
            // An urgent response would wait behind a slow one.
            let window_bytes = if has_queue || latency > CONTROL_PERIOD {
                self.window_bytes / 2
            } else {
                self.window_bytes + self.window_bytes / 2
            };
            self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            self.resized_at = uptime;
        }
    }
}
