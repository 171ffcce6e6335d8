//! A distribution of durations that is small enough to store, and that can be added to another.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

/// Each sample is rounded up to `BIT_COUNT` significant bits, so a percentile is never too low, and
/// at most 2^(1 - `BIT_COUNT`) of its value too high. The maximum is exact.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Histogram<const BIT_COUNT: u32 = 11> {
    counts: BTreeMap<u64, u64>,
    max_us: u64,
}

/// For the many distributions of short periods.
pub type CoarseHistogram = Histogram<8>;

impl<const BIT_COUNT: u32> Histogram<BIT_COUNT> {
    pub fn record(&mut self, value_us: u64) {
        let step = 1 << (u64::BITS - value_us.leading_zeros()).saturating_sub(BIT_COUNT);
        *self
            .counts
            .entry(value_us.next_multiple_of(step))
            .or_default() += 1;
        self.max_us = self.max_us.max(value_us);
    }

    pub fn merge(&mut self, other: &Self) {
        for (value_us, count) in &other.counts {
            *self.counts.entry(*value_us).or_default() += count;
        }
        self.max_us = self.max_us.max(other.max_us);
    }

    pub fn count_samples(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Uses the nearest-rank definition. Returns 0 if there is no sample.
    pub fn get_percentile_us(&self, percent: u64) -> u64 {
        let mut remaining_count = (self.count_samples() * percent).div_ceil(100);
        let bucket = self.counts.iter().find(|(_, count)| {
            remaining_count = remaining_count.saturating_sub(**count);
            remaining_count == 0
        });
        bucket.map_or(0, |(value_us, _)| self.max_us.min(*value_us))
    }
}

impl FromIterator<u64> for Histogram {
    fn from_iter<T: IntoIterator<Item = u64>>(values_us: T) -> Self {
        let mut histogram = Self::default();
        values_us.into_iter().for_each(|it| histogram.record(it));
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_use_the_nearest_rank_and_are_never_too_low() {
        let mut histogram: Histogram = (1..=150).map(|value_ms| value_ms * 1000).collect();
        histogram.merge(&(151..=200).map(|value_ms| value_ms * 1000).collect());
        assert!((100_000..100_100).contains(&histogram.get_percentile_us(50)));
        assert!((198_000..198_200).contains(&histogram.get_percentile_us(99)));
        assert_eq!(histogram.get_percentile_us(100), 200_000);
        assert_eq!(CoarseHistogram::default().get_percentile_us(99), 0);
    }
}
