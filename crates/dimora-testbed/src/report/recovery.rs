//! The time from the scenario's last change until newly scheduled requests have normal latency.
//!
//! A period is normal if the p99 of the requests that were scheduled in it is at most 1.5 times the
//! p99 before the first event. A request without a receipt is never normal.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::histogram::CoarseHistogram;
use crate::history::{Exchange, convert_to_ms};
use crate::scenario::Scenario;

const PERIOD_US: u64 = 250_000;
const MAX_PERIOD_COUNT: u64 = 1200;
/// Latency has recovered once this many periods in a row are normal.
const STABLE_PERIOD_COUNT: u64 = 8;
const NORMAL_LATENCY_RATIO: f64 = 1.5;
const UNANSWERED_LATENCY_US: u64 = 1 << 50;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RecoverySamples {
    /// The first and the last start or end of an event during the load. Events that are in force
    /// from the start belong to the baseline.
    changes_us: Option<(u64, u64)>,
    baseline: CoarseHistogram,
    /// By the number of periods since the last change.
    periods: BTreeMap<u64, CoarseHistogram>,
}

impl RecoverySamples {
    pub fn new(scenario: &Scenario) -> Self {
        let mut steps = scenario.list_steps();
        steps.retain(|step| !step.time.is_zero() && step.time < scenario.load_duration());
        let changes = steps.first().zip(steps.last());
        Self {
            changes_us: changes
                .map(|(first, last)| (first.time.as_micros() as u64, last.time.as_micros() as u64)),
            ..Self::default()
        }
    }

    pub fn add_exchange(&mut self, exchange: &Exchange) {
        let Some((first_us, last_us)) = self.changes_us else {
            return;
        };
        let has_receipt = exchange.height().is_some();
        if has_receipt && exchange.ended_us < first_us {
            self.baseline.record(exchange.latency_us());
        }
        let since_us = exchange.scheduled_us.checked_sub(last_us);
        if let Some(index) = (since_us.map(|it| it / PERIOD_US)).filter(|it| *it < MAX_PERIOD_COUNT)
        {
            let latency_us = match has_receipt {
                true => exchange.latency_us(),
                false => UNANSWERED_LATENCY_US,
            };
            self.periods.entry(index).or_default().record(latency_us);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.baseline.merge(&other.baseline);
        for (index, period) in &other.periods {
            self.periods.entry(*index).or_default().merge(period);
        }
    }

    /// Returns `None` if there is no event, or if the load ends before latency has recovered.
    pub fn find_recovery_ms(&self) -> Option<f64> {
        let limit_us = self.baseline.get_percentile_us(99) as f64 * NORMAL_LATENCY_RATIO;
        let mut first_normal_index = 0;
        for (index, period) in &self.periods {
            if period.get_percentile_us(99) as f64 > limit_us {
                first_normal_index = index + 1;
            } else if index + 1 >= first_normal_index + STABLE_PERIOD_COUNT {
                return Some(convert_to_ms(first_normal_index * PERIOD_US));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Response;

    /// A pause ends at 4 s, and `alter` changes the requests that are scheduled in `slow_ms`.
    fn find_recovery_ms(slow_ms: std::ops::Range<u64>, alter: fn(&mut Exchange)) -> Option<f64> {
        let text = "phase = [{ duration_s = 10 }]\n\
                    event = [{ at_s = 2, until_s = 4, kind = 'pause', nodes = 0 }]";
        let mut samples = RecoverySamples::new(&Scenario::parse(text).unwrap());
        for time_ms in 0..10_000 {
            let mut exchange = Exchange {
                scheduled_us: time_ms * 1000,
                sent_us: time_ms * 1000,
                ended_us: (time_ms + 200) * 1000,
                response: Response::Receipt {
                    height: Default::default(),
                    index: 0,
                },
            };
            if slow_ms.contains(&time_ms) {
                alter(&mut exchange);
            }
            samples.add_exchange(&exchange);
        }
        samples.find_recovery_ms()
    }

    #[test]
    fn recovery_follows_the_last_slow_or_refused_period() {
        let delay = |it: &mut Exchange| it.ended_us += 150_000;
        assert_eq!(find_recovery_ms(2000..4000, delay), Some(0.0));
        assert_eq!(find_recovery_ms(2000..5400, delay), Some(1500.0));
        assert_eq!(find_recovery_ms(5000..5100, delay), Some(1250.0));
        assert_eq!(find_recovery_ms(2000..9000, delay), None);
        let refuse = |it: &mut Exchange| it.response = Response::Refused;
        assert_eq!(find_recovery_ms(2000..7000, refuse), Some(3000.0));
    }
}
