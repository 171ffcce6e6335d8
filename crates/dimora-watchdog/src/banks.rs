//! Statistics of every bank, and the `bank_latency` rule.
//!
//! A bank's requests are grouped into episodes that start at least `EPISODE_LENGTH` apart, so that
//! one incident counts once however much the bank sends, and a quiet bank is judged on its own
//! requests however far apart they are.

use std::cmp::Reverse;
use std::time::Duration;

use dimora_types::{BankDelay, BankId, convert_to_ms};

use crate::limits::{EPISODE_COUNT, EPISODE_LENGTH, LATE_EPISODE_COUNT};

/// Frequencies are halved after this many batches, so that they follow the traffic.
const FREQUENCY_HALF_LIFE: u32 = 1 << 16;
/// A bank's greatest delay is reported for this long.
const DELAY_RETENTION: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
struct BankStatistics {
    batch_count: u32,
    /// One bit per episode, the current one lowest, set if the episode was late.
    late_episodes: u8,
    episode_end_ms: u64,
    delay_ms: u64,
    delay_expiry_ms: u64,
}

impl BankStatistics {
    fn advance_episode(&mut self, time: Duration) {
        if convert_to_ms(time) >= self.episode_end_ms {
            self.late_episodes <<= 1;
            self.episode_end_ms = convert_to_ms(time + EPISODE_LENGTH);
        }
    }
}

pub struct BankTable {
    /// Indexed by bank id, and grown on demand up to `max_bank_id`.
    banks: Vec<BankStatistics>,
    max_bank_id: u32,
    batch_count: u32,
}

impl BankTable {
    pub fn new(max_bank_id: u32) -> Self {
        Self {
            banks: Vec::new(),
            max_bank_id,
            batch_count: 0,
        }
    }

    /// Records that the master proposed a batch `delay` after its clock started.
    pub fn record_proposed(&mut self, banks: &[BankId], delay: Duration, time: Duration) {
        self.batch_count += u32::from(!banks.is_empty());
        self.update_banks(banks, delay, time, |statistics| {
            statistics.advance_episode(time);
            statistics.batch_count += 1;
        });
        if self.batch_count >= 2 * FREQUENCY_HALF_LIFE {
            self.batch_count /= 2;
            self.banks
                .iter_mut()
                .for_each(|statistics| statistics.batch_count /= 2);
        }
    }

    /// Records that a batch is overtaken. Returns true if `bank_latency` fires for one of `banks`.
    pub fn record_overtaken(&mut self, banks: &[BankId], delay: Duration, time: Duration) -> bool {
        let mut has_fired = false;
        self.update_banks(banks, delay, time, |statistics| {
            statistics.advance_episode(time);
            statistics.late_episodes |= 1;
            let recent_episodes = statistics.late_episodes & ((1 << EPISODE_COUNT) - 1);
            has_fired |= recent_episodes.count_ones() >= LATE_EPISODE_COUNT;
        });
        has_fired
    }

    /// Records that a batch is still held after `delay`.
    pub fn record_held(&mut self, banks: &[BankId], delay: Duration, time: Duration) {
        self.update_banks(banks, delay, time, |_| {});
    }

    /// Forgets the episodes and delays, which describe the previous primary.
    pub fn reset_view(&mut self) {
        for statistics in &mut self.banks {
            (statistics.late_episodes, statistics.delay_ms) = (0, 0);
        }
    }

    /// Returns the estimated share of batches that contain `bank`, above 0 and below 1.
    pub fn get_frequency(&self, bank: BankId) -> f64 {
        let count = self
            .banks
            .get(bank.0 as usize)
            .map_or(0, |statistics| statistics.batch_count);
        f64::from(count + 1) / f64::from(self.batch_count + 2)
    }

    /// Returns up to `count` banks with the greatest recent delays, worst first. Of the banks of
    /// one held batch, the quietest is the least likely to be there by chance and comes first.
    pub fn list_worst_banks(&self, count: usize, time: Duration) -> Vec<BankDelay> {
        let time_ms = convert_to_ms(time);
        let mut delays: Vec<_> = (0..)
            .zip(&self.banks)
            .filter(|(_, statistics)| {
                statistics.delay_ms > 0 && statistics.delay_expiry_ms > time_ms
            })
            .map(|(id, statistics)| BankDelay {
                bank: BankId(id),
                delay_ms: statistics.delay_ms,
            })
            .collect();
        delays.sort_by_key(|delay| {
            (
                Reverse(delay.delay_ms),
                self.banks[delay.bank.0 as usize].batch_count,
            )
        });
        delays.truncate(count);
        delays
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.banks.capacity() * size_of::<BankStatistics>()
    }

    fn update_banks(
        &mut self,
        banks: &[BankId],
        delay: Duration,
        time: Duration,
        mut update: impl FnMut(&mut BankStatistics),
    ) {
        let delay_ms = convert_to_ms(delay);
        let time_ms = convert_to_ms(time);
        for &bank in banks.iter().filter(|bank| bank.0 <= self.max_bank_id) {
            let index = bank.0 as usize;
            if index >= self.banks.len() {
                self.banks
                    .resize((index + 1).next_power_of_two(), BankStatistics::default());
            }
            let statistics = &mut self.banks[index];
            if delay_ms >= statistics.delay_ms || time_ms >= statistics.delay_expiry_ms {
                statistics.delay_ms = delay_ms;
                statistics.delay_expiry_ms = time_ms + convert_to_ms(DELAY_RETENTION);
            }
            update(statistics);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_primary_is_not_shown_with_the_delays_of_the_previous_one() {
        let mut table = BankTable::new(10);
        let time = Duration::from_secs(2);
        table.record_held(&[BankId(3)], Duration::from_secs(1), time);
        assert_eq!(table.list_worst_banks(5, time).len(), 1);
        table.reset_view();
        assert!(table.list_worst_banks(5, time).is_empty());
    }
}
