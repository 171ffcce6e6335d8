//! The time from the scenario's last change until newly scheduled requests have normal latency.
//!
//! A period is normal if the p99 of the requests that were scheduled in it is at most 1.5 times the
//! p99 before the first event. A request without a receipt counts with an infinite latency.

use std::collections::BTreeMap;

use super::Latency;
use crate::history::{Exchange, convert_to_ms};
use crate::scenario::Scenario;

const PERIOD_US: u64 = 250_000;
/// Latency has recovered once this many periods in a row are normal.
const STABLE_PERIOD_COUNT: u64 = 8;
const NORMAL_LATENCY_RATIO: f64 = 1.5;

/// Returns `None` if no event starts or ends during the load, or if the load ends before latency
/// has recovered. An event that is in force from the start belongs to the baseline.
pub(super) fn find_recovery_ms<'a>(
    scenario: &Scenario,
    exchanges: impl Iterator<Item = &'a Exchange>,
) -> Option<f64> {
    let mut steps = scenario.list_steps();
    steps.retain(|step| !step.time.is_zero() && step.time < scenario.load_duration());
    let first_change_us = steps.first()?.time.as_micros() as u64;
    let last_change_us = steps.last()?.time.as_micros() as u64;

    let mut baseline_us = Vec::new();
    let mut latencies_by_period = BTreeMap::<u64, Vec<u64>>::new();
    for exchange in exchanges {
        let latency_us = exchange.height().map(|_| exchange.latency_us());
        if exchange.ended_us < first_change_us {
            baseline_us.extend(latency_us);
        }
        if let Some(since_us) = exchange.scheduled_us.checked_sub(last_change_us) {
            let period = latencies_by_period.entry(since_us / PERIOD_US);
            period.or_default().push(latency_us.unwrap_or(u64::MAX));
        }
    }

    let limit_ms = Latency::measure(baseline_us).p99 * NORMAL_LATENCY_RATIO;
    let mut first_normal_index = 0;
    for (index, latencies_us) in latencies_by_period {
        if Latency::measure(latencies_us).p99 > limit_ms {
            first_normal_index = index + 1;
        } else if index + 1 >= first_normal_index + STABLE_PERIOD_COUNT {
            return Some(convert_to_ms(first_normal_index * PERIOD_US));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::history::Response;

    /// A pause ends at 4 s, and `alter` changes the requests that are scheduled in `slow_ms`.
    fn measure_recovery_ms(slow_ms: Range<u64>, alter: fn(&mut Exchange)) -> Option<f64> {
        let text = "phase = [{ duration_s = 10 }]\n\
                    event = [{ at_s = 2, until_s = 4, kind = 'pause', nodes = 0 }]";
        let build_exchange = |time_ms: u64| {
            let mut exchange = Exchange {
                scheduled_us: time_ms * 1000,
                sent_us: time_ms * 1000,
                ended_us: (time_ms + 200) * 1000,
                response: Response::Receipt {
                    height: 0,
                    index: 0,
                },
            };
            if slow_ms.contains(&time_ms) {
                alter(&mut exchange);
            }
            exchange
        };
        let exchanges: Vec<_> = (0..10_000).map(build_exchange).collect();
        find_recovery_ms(&Scenario::parse(text).unwrap(), exchanges.iter())
    }

    #[test]
    fn recovery_follows_the_last_slow_or_refused_period() {
        let delay = |it: &mut Exchange| it.ended_us += 150_000;
        assert_eq!(measure_recovery_ms(2000..4000, delay), Some(0.0));
        assert_eq!(measure_recovery_ms(2000..5400, delay), Some(1500.0));
        assert_eq!(measure_recovery_ms(5000..5100, delay), Some(1250.0));
        assert_eq!(measure_recovery_ms(2000..9000, delay), None);
        let refuse = |it: &mut Exchange| it.response = Response::Refused;
        assert_eq!(measure_recovery_ms(2000..7000, refuse), Some(3000.0));
    }
}
