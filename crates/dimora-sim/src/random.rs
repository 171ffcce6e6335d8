//! The only source of randomness in a simulation. ChaCha8 gives the same stream on every platform.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Debug)]
pub struct Random(ChaCha8Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Returns an independent stream, so that one component's draws do not shift another's.
    pub fn fork_stream(&mut self) -> Self {
        Self::new(self.draw_u64())
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn draw_bytes<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.0.fill_bytes(&mut bytes);
        bytes
    }

    /// Returns true with `probability`. A probability of 0 consumes no randomness.
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability.min(1.0))
    }

    pub fn draw_range(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// Returns an index below `length`, which must not be 0.
    pub fn draw_index(&mut self, length: usize) -> usize {
        self.draw_range(0..=length as u64 - 1) as usize
    }

    /// Returns a uniform duration in `range_ms`, with microsecond resolution.
    pub fn draw_duration(&mut self, range_ms: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.draw_range(range_ms.start() * 1000..=range_ms.end() * 1000))
    }

    /// Returns a uniform duration from zero to `limit`.
    pub fn draw_up_to(&mut self, limit: Duration) -> Duration {
        Duration::from_micros(self.draw_range(0..=limit.as_micros() as u64))
    }

    /// Returns the interval between two arrivals of a Poisson process.
    pub fn draw_interval(&mut self, rate_per_s: f64) -> Duration {
        let seconds = -(1.0 - self.0.random::<f64>()).ln() / rate_per_s;
        Duration::from_micros((seconds * 1e6) as u64)
    }

    /// Returns one element of `values`, which must not be empty.
    pub fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.draw_index(values.len())].clone()
    }

    /// Returns at most `count` of `values`, in random order.
    pub fn choose_subset<T>(
        &mut self,
        values: impl IntoIterator<Item = T>,
        count: usize,
    ) -> Vec<T> {
        let mut values: Vec<T> = values.into_iter().collect();
        values.shuffle(&mut self.0);
        values.truncate(count);
        values
    }
}
