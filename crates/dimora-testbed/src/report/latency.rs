//! Exact percentiles, overall and per second. An unanswered or refused request counts with the
//! time for which its bank waited.

use std::collections::BTreeMap;

use dimora_types::BankId;
use serde::Serialize;

use super::{ClusterSample, Second};
use crate::history::{Exchange, History, Purpose, Response, convert_to_ms};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Latency {
    /// Uses the nearest-rank definition. All values are 0 if there is no sample.
    pub fn measure(samples_us: impl IntoIterator<Item = u64>) -> Self {
        let mut samples_us: Vec<_> = samples_us.into_iter().collect();
        let count = samples_us.len();
        let [p50, p99, max] = [50, 99, 100].map(|percent| match (count * percent).div_ceil(100) {
            0 => 0.0,
            rank => convert_to_ms(*samples_us.select_nth_unstable(rank - 1).1),
        });
        Self { p50, p99, max }
    }
}

/// Returns the number of samples by their whole milliseconds. Unlike percentiles, the counts of several
/// machines can be added.
pub(super) fn build_histogram(samples_us: impl IntoIterator<Item = u64>) -> BTreeMap<u64, u64> {
    let mut counts = BTreeMap::new();
    for sample_us in samples_us {
        *counts.entry(sample_us / 1000).or_default() += 1;
    }
    counts
}

pub(super) fn build_timeline(
    history: &History,
    measured: &[(BankId, &Exchange)],
    samples: &[ClusterSample],
) -> Vec<Second> {
    let get_second = |exchange: &Exchange| (exchange.ended_us / 1_000_000) as usize;
    let ends = history
        .list_exchanges()
        .map(|(_, exchange)| get_second(exchange) + 1);
    let second_count = ends.fold(samples.len(), usize::max);
    let mut latencies_us = vec![Vec::new(); second_count];
    for (_, exchange) in measured {
        latencies_us[get_second(exchange)].push(exchange.latency_us());
    }
    let build_second = |(second, latencies_us)| {
        let Latency { p99, max, .. } = Latency::measure(latencies_us);
        let cluster = samples.get(second).cloned().unwrap_or_default();
        Second {
            second,
            saved: 0,
            refused: 0,
            p99_ms: p99,
            max_ms: max,
            cluster,
        }
    };
    let mut timeline: Vec<_> = latencies_us
        .into_iter()
        .enumerate()
        .map(build_second)
        .collect();
    let calls = history.transfers.iter();
    for call in calls.filter(|call| call.purpose == Purpose::Payment) {
        let second = &mut timeline[get_second(&call.exchange)];
        second.saved += u64::from(call.result.is_some());
        second.refused += u64::from(call.exchange.response == Response::Refused);
    }
    timeline
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let latency = Latency::measure((1..=200).rev().map(|value_ms| value_ms * 1000));
        assert_eq!(
            latency,
            Latency {
                p50: 100.0,
                p99: 198.0,
                max: 200.0
            }
        );
        assert_eq!(Latency::measure([]), Latency::default());
    }

    #[test]
    fn histogram_counts_the_samples_of_each_whole_millisecond() {
        let histogram = build_histogram([999, 250_000, 250_999, 1000]);
        assert_eq!(histogram, [(0, 1), (1, 1), (250, 2)].into());
    }
}
