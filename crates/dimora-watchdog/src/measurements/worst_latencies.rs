//! The worst latencies since the oldest batch began to wait. The limits follow them, so a batch of a slow
//! period is judged by that period's limits, and the next batch is not (P4).

use std::collections::VecDeque;
use std::time::Duration;

use crate::conditions::Latencies;
use crate::limits::MAX_LATENCY;

const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Default)]
pub struct WorstLatencies {
    sampled_at: Duration,
    round: SlidingMaximum,
    round_trip: SlidingMaximum,
    own_sync: SlidingMaximum,
    common_sync: SlidingMaximum,
}

impl WorstLatencies {
    /// Forgets the samples that were taken before `horizon`.
    pub fn record_sample(&mut self, latencies: Latencies, horizon: Duration, time: Duration) {
        // The echoes are stale after an outage or a pause of this node, and its last sync spans the pause.
        // A true round trip cannot grow faster than time passes, so such samples hardly count. A sync may
        // have grown while the clock was stopped, and gets twice the time to show.
        let elapsed = time - self.sampled_at;
        self.sampled_at = time;
        let limit_rise = |maximum: &SlidingMaximum, value: Duration, rise: Duration| {
            value.min(maximum.get_newest() + rise).min(MAX_LATENCY)
        };
        let round_trip = limit_rise(&self.round_trip, latencies.round_trip, elapsed);
        let own_sync = limit_rise(&self.own_sync, latencies.own_sync, elapsed * 2);
        let common_sync = limit_rise(&self.common_sync, latencies.common_sync, elapsed * 2);
        let round = (latencies
            .round
            .saturating_sub(latencies.round_trip - round_trip))
        .min(self.round.get_newest() + elapsed * 2)
        .min(MAX_LATENCY + own_sync * 2);
        self.round.record_sample(round, horizon, time);
        self.round_trip.record_sample(round_trip, horizon, time);
        self.own_sync.record_sample(own_sync, horizon, time);
        self.common_sync.record_sample(common_sync, horizon, time);
    }

    pub fn get_latencies(&self) -> Latencies {
        Latencies {
            round: self.round.get_maximum(),
            round_trip: self.round_trip.get_maximum(),
            own_sync: self.own_sync.get_maximum(),
            common_sync: self.common_sync.get_maximum(),
        }
    }
}

struct Sample {
    time: Duration,
    value: Duration,
}

/// The times of the samples rise, and their values fall.
#[derive(Default)]
struct SlidingMaximum(VecDeque<Sample>);

impl SlidingMaximum {
    /// When the queue is full, the newest sample lasts longer, which favours the primary.
    fn record_sample(&mut self, mut value: Duration, horizon: Duration, time: Duration) {
        while self.0.pop_front_if(|it| it.time < horizon).is_some() {}
        if self.0.len() == MAX_SAMPLE_COUNT {
            value = value.max(self.get_newest());
        }
        while self.0.pop_back_if(|it| it.value <= value).is_some() {}
        self.0.push_back(Sample { time, value });
    }

    fn get_newest(&self) -> Duration {
        self.0.back().map_or(Duration::ZERO, |it| it.value)
    }

    fn get_maximum(&self) -> Duration {
        self.0.front().map_or(Duration::ZERO, |it| it.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one round trip per second, and returns the longest round of the last three seconds after each.
    fn list_rounds_s<const COUNT: usize>(round_trips_s: [u64; COUNT]) -> [u64; COUNT] {
        let mut worst_latencies = WorstLatencies::default();
        let mut time = Duration::ZERO;
        round_trips_s.map(Duration::from_secs).map(|round_trip| {
            time += Duration::from_secs(1);
            let latencies = Latencies {
                round: round_trip,
                round_trip,
                ..Latencies::ZERO
            };
            let horizon = time.saturating_sub(Duration::from_secs(2));
            worst_latencies.record_sample(latencies, horizon, time);
            worst_latencies.get_latencies().round.as_secs()
        })
    }

    #[test]
    fn sample_counts_until_the_horizon_passes_it() {
        assert_eq!(
            list_rounds_s([1, 2, 3, 1, 2, 0, 0, 0]),
            [1, 2, 3, 3, 3, 2, 2, 0]
        );
    }

    #[test]
    fn stale_echo_counts_only_for_the_time_that_it_lasts() {
        assert_eq!(list_rounds_s([0, 60, 60, 0]), [0, 1, 2, 2]);
    }
}
