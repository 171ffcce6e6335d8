//! The longest round trip and syncs since a given time. All times are real ones.

use std::collections::VecDeque;
use std::time::Duration;

use crate::conditions::Conditions;
use crate::observation::Delay;

const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Default)]
pub struct WorstConditions {
    round_trip: SlidingMaximum,
    own_sync: SlidingMaximum,
    common_sync: SlidingMaximum,
}

impl WorstConditions {
    /// No later query may reach back before `horizon`.
    pub fn record_sample(&mut self, conditions: &Conditions, horizon: Duration, time: Duration) {
        (self.round_trip).record_sample(conditions.round_trip, horizon, time);
        (self.own_sync).record_sample(conditions.own_sync, horizon, time);
        (self.common_sync).record_sample(conditions.common_sync, horizon, time);
    }

    /// Describes a delay of `duration` that began at `started_at`.
    pub fn build_delay(&self, started_at: Duration, duration: Duration) -> Delay {
        Delay {
            duration,
            longest_round_trip: self.round_trip.get_maximum_since(started_at),
            longest_own_sync: self.own_sync.get_maximum_since(started_at),
            longest_common_sync: self.common_sync.get_maximum_since(started_at),
        }
    }
}

/// Pairs of a time and a value, in which the times rise and the values fall.
#[derive(Default)]
struct SlidingMaximum(VecDeque<(Duration, Duration)>);

impl SlidingMaximum {
    /// When the queue is full, the newest sample lasts longer, which favours the primary.
    fn record_sample(&mut self, mut value: Duration, horizon: Duration, time: Duration) {
        while self.0.pop_front_if(|sample| sample.0 < horizon).is_some() {}
        while self.0.pop_back_if(|sample| sample.1 <= value).is_some() {}
        if self.0.len() == MAX_SAMPLE_COUNT
            && let Some(newest) = self.0.pop_back()
        {
            value = newest.1;
        }
        self.0.push_back((time, value));
    }

    fn get_maximum_since(&self, time: Duration) -> Duration {
        let index = self.0.partition_point(|sample| sample.0 < time);
        self.0.get(index).map_or(Duration::ZERO, |sample| sample.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maximum_covers_exactly_the_samples_since_the_given_time() {
        let mut maximum = SlidingMaximum::default();
        for (time, value) in (0..).zip([1, 9, 2, 5, 3]) {
            let value = Duration::from_secs(value);
            maximum.record_sample(value, Duration::ZERO, Duration::from_secs(time));
        }
        let values = [0, 1, 2, 3, 4].map(|it| maximum.get_maximum_since(Duration::from_secs(it)));
        assert_eq!(values.map(|it| it.as_secs()), [9, 9, 5, 5, 3]);
    }
}
