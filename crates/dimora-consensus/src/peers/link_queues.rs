//! Tells the time that messages wait on the links, or for a processor, from the links' length.
//!
//! Votes, fetches and repeats are sent by the clock. Their intervals grow with that wait, or a queue
//! would attract the traffic that keeps it full. Only announcements that arrive are samples, so an
//! outage is no queue.

use std::time::Duration;

/// The least delay of the last one to two periods. A longer route counts as a queue for that long.
pub type ShortMinimum = RecentMinimum<2>;
/// The same where mistaking a longer route for a queue costs less than overlooking a standing queue.
pub type LongMinimum = RecentMinimum<300>;

/// A queue counts once it has lasted this many ticks. The stale announcements that follow an outage or
/// a pause last for one round trip.
const SAMPLE_COUNT: usize = 10;

/// Links count as congested from this delay on, and for `CONGESTION_DURATION` afterwards.
const CONGESTION_DELAY: Duration = Duration::from_millis(100);
const CONGESTION_DURATION: Duration = Duration::from_secs(10);

/// The further delay that is granted to a batch on congested links. Announcements do not see the queues
/// of its connections.
const BATCH_QUEUE_DELAY: Duration = Duration::from_millis(400);

/// The intervals of group commits grow by this fraction of the delay, up to a limit.
const PACING_DIVISOR: u32 = 4;
const MAX_PACING_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct RecentMinimum<const PERIOD_S: u64> {
    last: Duration,
    /// The least sample of the previous period and of the current one.
    minima: [Option<Duration>; 2],
    period_end: Duration,
}

impl<const PERIOD_S: u64> RecentMinimum<PERIOD_S> {
    pub fn record_sample(&mut self, sample: Duration, uptime: Duration) {
        if uptime >= self.period_end {
            self.minima = [self.minima[1], None];
            self.period_end = uptime + Duration::from_secs(PERIOD_S);
        }
        self.minima[1] = Some(self.minima[1].map_or(sample, |it| it.min(sample)));
        self.last = sample;
    }

    pub fn get_baseline(&self) -> Duration {
        self.minima.into_iter().flatten().min().unwrap_or_default()
    }

    pub fn get_excess(&self) -> Duration {
        self.last - self.get_baseline()
    }
}

/// The queue on the round trips to more peers than f nodes and one slow link account for.
#[derive(Debug, Default)]
pub struct LinkQueues {
    samples: [Duration; SAMPLE_COUNT],
    delay: Duration,
    congested_for: Duration,
}

impl LinkQueues {
    /// The estimate falls by a thirty-second per tick, and then to zero.
    pub fn record_sample(&mut self, delay: Duration, tick_interval: Duration) {
        let lowest = (self.delay).saturating_sub((self.delay / 32).max(tick_interval / 2));
        self.samples.rotate_left(1);
        self.samples[0] = delay;
        self.delay = lowest.max(self.samples.into_iter().min().unwrap_or_default());
        self.congested_for = if self.delay > CONGESTION_DELAY {
            CONGESTION_DURATION
        } else {
            self.congested_for.saturating_sub(tick_interval)
        };
    }

    pub fn is_congested(&self) -> bool {
        !self.congested_for.is_zero()
    }

    pub fn has_shared_queue(&self) -> bool {
        self.is_congested() || !self.delay.is_zero()
    }

    /// Returns how much longer a message or an answer may take before it is fetched or repeated.
    pub fn get_allowance(&self) -> Duration {
        self.delay * 2
    }

    /// Returns by how much a batch may be later than an announcement.
    pub fn get_batch_delay(&self) -> Duration {
        BATCH_QUEUE_DELAY * u32::from(self.is_congested())
    }

    /// Returns the least time between two vote vectors on a link whose own queue is `link_delay`.
    pub fn get_vote_interval(&self, link_delay: Duration) -> Duration {
        (link_delay / PACING_DIVISOR).min(MAX_PACING_DELAY) * u32::from(self.has_shared_queue())
    }

    /// Returns how much longer group commits wait, so that fewer vote vectors, proposals and batches
    /// carry the same requests.
    pub fn get_pacing_delay(&self) -> Duration {
        (self.delay / PACING_DIVISOR).min(MAX_PACING_DELAY)
    }
}
