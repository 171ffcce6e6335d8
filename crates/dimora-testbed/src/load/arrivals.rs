//! The open-loop schedule of one generator: when each of its banks sends what.
//!
//! Each phase and each `traffic` event is a Poisson process. A Poisson process splits into
//! independent ones, so generators that own disjoint banks add up to the scenario's load without
//! any coordination. The schedule depends on the seed alone, never on the cluster's answers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::BankId;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{Action, Banks, Interval, Rate, Scenario, Traffic};

/// Shard 0 is the busiest bank alone, and the other banks go to the other shards in turn.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
    /// A bank with extra traffic of its own, which has the last shard alone. Its flood would otherwise
    /// delay the banks in its process, and that would be taken for an effect on the cluster.
    pub isolated_rank: Option<u32>,
}

impl Shard {
    pub fn list_ranks(self, ranks: Interval) -> impl Iterator<Item = u32> {
        ranks
            .to_range()
            .filter(move |rank| self.find_index(*rank) == self.index)
    }

    /// Returns the index of the shard that has the bank of `rank`.
    fn find_index(self, rank: u32) -> u32 {
        let shared_count = self.count - 1 - u32::from(self.isolated_rank.is_some());
        if self.isolated_rank == Some(rank) {
            return self.count - 1;
        }
        let index = rank
            .checked_sub(2)
            .and_then(|offset| offset.checked_rem(shared_count));
        index.map_or(0, |index| index + 1)
    }
}

/// Draws banks by weight.
pub struct BankSampler {
    ranks: Vec<u32>,
    weights: WeightedIndex<f64>,
}

impl BankSampler {
    /// Returns `None` if there is no bank to draw.
    fn build(ranks: impl Iterator<Item = u32>, get_weight: impl Fn(u32) -> f64) -> Option<Self> {
        let ranks: Vec<_> = ranks.collect();
        let weights = WeightedIndex::new(ranks.iter().map(|rank| get_weight(*rank))).ok()?;
        Some(Self { ranks, weights })
    }

    fn draw_bank(&self, rng: &mut impl Rng) -> BankId {
        BankId(self.ranks[rng.sample(&self.weights)])
    }

    /// Returns a bank other than `payer`; a neighbour if the sampler offers no other.
    pub fn draw_payee(&self, payer: BankId, rng: &mut impl Rng) -> BankId {
        let other = (0..32)
            .map(|_| self.draw_bank(rng))
            .find(|payee| *payee != payer);
        other.unwrap_or(BankId(if payer.0 == 1 { 2 } else { payer.0 - 1 }))
    }
}

pub struct Arrival {
    pub time: Duration,
    pub bank: BankId,
    /// 0 for a read.
    pub transfer_count: u32,
    pub payees: Arc<BankSampler>,
    /// Determines the content of the request.
    pub seed: u64,
}

enum Pattern {
    Poisson { requests_per_s: Rate, is_read: bool },
    Burst { remaining_transfer_count: u32 },
}

struct Source {
    window: Range<Duration>,
    pattern: Pattern,
    payers: BankSampler,
    payees: Arc<BankSampler>,
    size: Option<Interval>,
}

impl Source {
    /// Draws the arrival after `time`, by thinning a process of the peak rate.
    fn draw_next_time(&self, time: Duration, rng: &mut impl Rng) -> Option<Duration> {
        let rate = match self.pattern {
            Pattern::Burst {
                remaining_transfer_count: count,
            } => return (count > 0).then_some(time),
            Pattern::Poisson { requests_per_s, .. } => requests_per_s,
        };
        let [start_s, end_s] = [self.window.start, self.window.end].map(|it| it.as_secs_f64());
        let mut time_s = time.as_secs_f64();
        while rate.peak() > 0.0 {
            time_s -= (1.0 - rng.random::<f64>()).ln() / rate.peak();
            if time_s >= end_s {
                break;
            }
            let current =
                rate.from + (rate.to - rate.from) * (time_s - start_s) / (end_s - start_s);
            if rng.random::<f64>() * rate.peak() < current {
                return Some(Duration::from_secs_f64(time_s));
            }
        }
        None
    }
}

/// Yields arrivals by ascending time.
pub struct Arrivals {
    banks: Banks,
    shard: Shard,
    load_factor: f64,
    rng: ChaCha8Rng,
    sources: Vec<Source>,
    next_times: BinaryHeap<Reverse<(Duration, usize)>>,
}

impl Arrivals {
    pub fn new(scenario: &Scenario, shard: Shard) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(u64::from(shard.index) + 1);
        let (banks, next_times) = (scenario.banks.clone(), BinaryHeap::new());
        let mut arrivals = Self {
            banks,
            shard,
            load_factor: scenario.load_factor,
            rng,
            sources: Vec::new(),
            next_times,
        };
        let mut start = Duration::ZERO;
        for phase in &scenario.phases {
            let end = start + phase.duration_s.as_seconds();
            let (transfers_per_s, reads_per_s) =
                (Some(phase.transfers_per_s), Some(phase.reads_per_s));
            arrivals.add_traffic(
                &Traffic {
                    transfers_per_s,
                    reads_per_s,
                    ..Traffic::default()
                },
                start..end,
            );
            start = end;
        }
        for occurrence in scenario.list_occurrences() {
            if let Action::Traffic(traffic) = &occurrence.event.action {
                let end = occurrence.end.unwrap_or(scenario.load_duration());
                arrivals.add_traffic(traffic, occurrence.start..end);
            }
        }
        arrivals
    }

    fn add_traffic(&mut self, traffic: &Traffic, window: Range<Duration>) {
        let (banks, shard) = (self.banks.clone(), self.shard);
        let payers = traffic.payers.unwrap_or(banks.all_ranks());
        let payee_ranks = traffic.payees.unwrap_or(banks.all_ranks()).to_range();
        let payees = BankSampler::build(payee_ranks, |rank| {
            f64::from(rank).powf(-banks.payee_zipf.0)
        });
        let Some(payees) = payees.map(Arc::new) else {
            return;
        };
        let get_weight = |rank: u32| f64::from(rank).powf(-banks.payer_zipf.0);
        let total_weight: f64 = payers.to_range().map(get_weight).sum();
        // A bank's weight is its share of the transfers, so batching lowers its share of requests.
        let get_request_weight =
            |rank| get_weight(rank) / traffic.size.unwrap_or(banks.get_request_size(rank)).mean();
        let build_poisson = |rate: Rate, is_read, get_weight: &dyn Fn(u32) -> f64| {
            let share = shard.list_ranks(payers).map(get_weight).sum::<f64>() / total_weight;
            let pattern = Pattern::Poisson {
                requests_per_s: rate.scale(share * self.load_factor),
                is_read,
            };
            Some((
                pattern,
                BankSampler::build(shard.list_ranks(payers), get_weight)?,
            ))
        };
        let build_burst = |count: u32| {
            // The differences of rounded cumulative shares add up to exactly `count`.
            let count_before = |index: u32| {
                let earlier = payers
                    .to_range()
                    .filter(|rank| shard.find_index(*rank) < index);
                (f64::from(count) * earlier.map(get_weight).sum::<f64>() / total_weight).round()
                    as u32
            };
            let remaining_transfer_count =
                count_before(shard.index + 1) - count_before(shard.index);
            let payers = BankSampler::build(shard.list_ranks(payers), get_request_weight)?;
            Some((
                Pattern::Burst {
                    remaining_transfer_count,
                },
                payers,
            ))
        };
        let patterns = [
            traffic
                .transfers_per_s
                .and_then(|rate| build_poisson(rate, false, &get_request_weight)),
            traffic
                .reads_per_s
                .and_then(|rate| build_poisson(rate, true, &get_weight)),
            traffic.transfer_count.and_then(build_burst),
        ];
        for (pattern, payers) in patterns.into_iter().flatten() {
            let (payees, size) = (payees.clone(), traffic.size);
            self.sources.push(Source {
                window: window.clone(),
                pattern,
                payers,
                payees,
                size,
            });
            self.schedule_source(self.sources.len() - 1, window.start);
        }
    }

    fn schedule_source(&mut self, index: usize, after: Duration) {
        let time = self.sources[index].draw_next_time(after, &mut self.rng);
        self.next_times
            .extend(time.map(|time| Reverse((time, index))));
    }
}

impl Iterator for Arrivals {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let Reverse((time, index)) = self.next_times.pop()?;
        let source = &mut self.sources[index];
        let bank = source.payers.draw_bank(&mut self.rng);
        let size = source.size.unwrap_or(self.banks.get_request_size(bank.0));
        let mut transfer_count = self.rng.random_range(size.to_range());
        match &mut source.pattern {
            Pattern::Poisson { is_read, .. } => transfer_count *= u32::from(!*is_read),
            Pattern::Burst {
                remaining_transfer_count,
            } => {
                transfer_count = transfer_count.min(*remaining_transfer_count);
                *remaining_transfer_count -= transfer_count;
            }
        }
        let (payees, seed) = (source.payees.clone(), self.rng.random());
        self.schedule_source(index, time);
        Some(Arrival {
            time,
            bank,
            transfer_count,
            payees,
            seed,
        })
    }
}
