//! Recent executions, refusals and waits.
//!
//! Invariant: every figure is computed for the moment at which it is read, so one that no thread
//! updates any more decays instead of keeping its last value.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use dimora_storage::PackedOutcome;
use dimora_types::{Timestamp, TransferRates, TransferStatus};

const RATE_WINDOW_S: u64 = 2;
const RATE_WINDOW: Duration = Duration::from_secs(RATE_WINDOW_S);

/// Refusals and waits are kept longer than rates, so that an operator does not miss them.
const BANK_WINDOW_S: u64 = 5;
const BANK_WINDOW: Duration = Duration::from_secs(BANK_WINDOW_S);
const BANK_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The transfers of one block, by result.
#[derive(Clone, Copy, Default)]
pub struct TransferCounts {
    settled: u64,
    reserved: u64,
    rejected: u64,
    repeated: u64,
}

struct BlockSample {
    executed_at: Instant,
    ledger_time: Timestamp,
    counts: TransferCounts,
}

struct BankSample {
    started_at: Instant,
    refusal_count: u64,
    max_wait: Duration,
}

pub struct Activity {
    last_block_at: Instant,
    blocks: VecDeque<BlockSample>,
    banks: VecDeque<BankSample>,
}

impl TransferCounts {
    pub fn from_outcomes<'a>(
        outcomes: impl Iterator<Item = &'a PackedOutcome>,
        expired_count: u64,
    ) -> Self {
        let mut counts = Self {
            rejected: expired_count,
            ..Self::default()
        };
        for outcome in outcomes {
            let Some(results) = outcome.get_results() else {
                continue;
            };
            for result in results {
                match result.status {
                    _ if result.is_duplicate => counts.repeated += 1,
                    TransferStatus::Settled => counts.settled += 1,
                    TransferStatus::Pending => counts.reserved += 1,
                    _ => counts.rejected += 1,
                }
            }
        }
        counts
    }
}

impl Activity {
    pub fn new(now: Instant) -> Self {
        Self {
            last_block_at: now,
            blocks: VecDeque::new(),
            banks: VecDeque::new(),
        }
    }

    /// A block leaves the window by ledger time too. A node that executes an hour of blocks in a
    /// second therefore reports the ledger's rate, and not its own speed.
    pub fn record_block(&mut self, ledger_time: Timestamp, counts: TransferCounts, now: Instant) {
        let is_old = |block: &mut BlockSample| {
            now - block.executed_at >= RATE_WINDOW
                || ledger_time.duration_since(block.ledger_time) >= RATE_WINDOW
        };
        while self.blocks.pop_front_if(is_old).is_some() {}
        self.blocks.push_back(BlockSample {
            executed_at: now,
            ledger_time,
            counts,
        });
        self.last_block_at = now;
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.get_bank_sample(now).refusal_count += 1;
    }

    pub fn record_wait(&mut self, wait: Duration, now: Instant) {
        let sample = self.get_bank_sample(now);
        sample.max_wait = sample.max_wait.max(wait);
    }

    fn get_bank_sample(&mut self, now: Instant) -> &mut BankSample {
        let is_old = |sample: &mut BankSample| now - sample.started_at >= BANK_WINDOW;
        while self.banks.pop_front_if(is_old).is_some() {}
        let is_open = |sample: &mut BankSample| now - sample.started_at < BANK_SAMPLE_INTERVAL;
        let sample = self.banks.pop_back_if(is_open).unwrap_or(BankSample {
            started_at: now,
            refusal_count: 0,
            max_wait: Duration::ZERO,
        });
        self.banks.push_back_mut(sample)
    }

    pub fn get_last_block_age(&self, now: Instant) -> Duration {
        now - self.last_block_at
    }

    pub fn compute_rates(&self, now: Instant) -> TransferRates {
        let compute_rate = |get_count: fn(&TransferCounts) -> u64| {
            let blocks = self.blocks.iter();
            let recent_blocks = blocks.filter(|block| now - block.executed_at < RATE_WINDOW);
            let count: u64 = recent_blocks.map(|block| get_count(&block.counts)).sum();
            count.div_ceil(RATE_WINDOW_S)
        };
        TransferRates {
            settled_per_s: compute_rate(|counts| counts.settled),
            reserved_per_s: compute_rate(|counts| counts.reserved),
            rejected_per_s: compute_rate(|counts| counts.rejected),
            repeated_per_s: compute_rate(|counts| counts.repeated),
        }
    }

    pub fn compute_refusal_rate(&self, now: Instant) -> u64 {
        let samples = self.list_bank_samples(now);
        let count: u64 = samples.map(|sample| sample.refusal_count).sum();
        count.div_ceil(BANK_WINDOW_S)
    }

    pub fn find_max_wait(&self, now: Instant) -> Duration {
        let waits = self.list_bank_samples(now).map(|sample| sample.max_wait);
        waits.max().unwrap_or_default()
    }

    fn list_bank_samples(&self, now: Instant) -> impl Iterator<Item = &BankSample> {
        let samples = self.banks.iter();
        samples.filter(move |sample| now - sample.started_at < BANK_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::Outcome;
    use dimora_types::TransferResult;

    use super::*;

    fn count_settled(transfer_count: usize, is_duplicate: bool) -> TransferCounts {
        let result = TransferResult {
            status: TransferStatus::Settled,
            height: 1,
            is_duplicate,
            is_replay: false,
        };
        let outcome = Outcome::Transfers(vec![result; transfer_count]);
        TransferCounts::from_outcomes([outcome.into()].iter(), 0)
    }

    #[test]
    fn repeats_are_not_counted_as_settled() {
        let now = Instant::now();
        let mut activity = Activity::new(now);
        activity.record_block(Timestamp(10), count_settled(6, false), now);
        activity.record_block(Timestamp(20), count_settled(80, true), now);
        let rates = activity.compute_rates(now);
        assert_eq!((rates.settled_per_s, rates.repeated_per_s), (3, 40));
    }

    #[test]
    fn catching_up_reports_the_rate_of_the_ledger() {
        let now = Instant::now();
        let mut activity = Activity::new(now);
        for time_ms in (0..600_000).step_by(100) {
            activity.record_block(Timestamp(time_ms), count_settled(50, false), now);
        }
        assert_eq!(activity.compute_rates(now).settled_per_s, 500);
    }

    #[test]
    fn figures_decay_without_an_update() {
        let start = Instant::now();
        let mut activity = Activity::new(start);
        activity.record_block(Timestamp(10), count_settled(6, false), start);
        activity.record_refusal(start);
        activity.record_wait(Duration::from_secs(7), start);
        activity.record_wait(Duration::from_secs(1), start);

        let now = start + RATE_WINDOW;
        assert_eq!(activity.compute_rates(now), TransferRates::default());
        assert_eq!(activity.get_last_block_age(now), RATE_WINDOW);
        assert_eq!(activity.compute_refusal_rate(now), 1);
        assert_eq!(activity.find_max_wait(now), Duration::from_secs(7));

        let now = start + BANK_WINDOW;
        assert_eq!(activity.compute_refusal_rate(now), 0);
        assert_eq!(activity.find_max_wait(now), Duration::ZERO);
    }
}
