//! The open-loop schedule of one generator: when each of its banks sends what.
//!
//! Each phase and each `traffic` event is a Poisson process. A Poisson process splits into
//! independent ones, so generators that own disjoint shares of the banks add up to the scenario's
//! load without any coordination. The schedule never depends on the cluster's answers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::BankId;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::shards::Shard;
use crate::scenario::{Banks, Interval, Rate, Scenario, Traffic};

/// Draws banks by weight.
pub struct BankSampler {
    ranks: Vec<u32>,
    weights: WeightedIndex<f64>,
}

impl BankSampler {
    /// Takes ranks with their weights. Returns `None` if no weight is above 0.
    fn build(weights: impl Iterator<Item = (u32, f64)>) -> Option<Self> {
        let (ranks, weights): (Vec<_>, Vec<_>) = weights.filter(|(_, it)| *it > 0.0).unzip();
        let weights = WeightedIndex::new(weights).ok()?;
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

#[derive(Clone)]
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
    rng: ChaCha8Rng,
    sources: Vec<Source>,
    next_times: BinaryHeap<Reverse<(Duration, usize)>>,
}

impl Arrivals {
    pub fn new(scenario: &Scenario, shard: &Shard) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(u64::from(shard.index) + 1);
        let mut arrivals = Self {
            banks: scenario.banks.clone(),
            rng,
            sources: Vec::new(),
            next_times: BinaryHeap::new(),
        };
        for (traffic, window) in scenario.list_traffic() {
            arrivals.add_traffic(&traffic, window, shard, scenario.load_factor);
        }
        arrivals
    }

    fn add_traffic(
        &mut self,
        traffic: &Traffic,
        window: Range<Duration>,
        shard: &Shard,
        load_factor: f64,
    ) {
        let banks = &self.banks;
        let payee_ranks = traffic.payees.unwrap_or(banks.all_ranks()).to_range();
        let payees = payee_ranks.map(|rank| (rank, f64::from(rank).powf(-banks.payee_zipf.0)));
        let Some(payees) = BankSampler::build(payees).map(Arc::new) else {
            return;
        };
        let payer_shares = banks.list_payer_shares(traffic.payers);
        let own_shares: Vec<_> = (payer_shares.iter())
            .map(|&(rank, share)| (rank, share * shard.get_share(rank)))
            .collect();
        // A bank's share is that of the transfers, so batching lowers its share of the requests.
        let request_shares: Vec<_> = (own_shares.iter())
            .map(|&(rank, share)| (rank, share / traffic.get_request_size(banks, rank).mean()))
            .collect();
        let build_poisson = |rate: Rate, is_read, shares: &[(u32, f64)]| {
            let total_share: f64 = shares.iter().map(|(_, share)| share).sum();
            let pattern = Pattern::Poisson {
                requests_per_s: rate.scale(total_share * load_factor),
                is_read,
            };
            Some((pattern, BankSampler::build(shares.iter().copied())?))
        };
        let build_burst = |count: u32| {
            // A burst of one transfer survives any load factor.
            let scaled_count = (f64::from(count) * load_factor).round();
            let scaled_count = scaled_count.max(f64::from(count.min(1)));
            // The differences of rounded cumulative shares add up to exactly `scaled_count`.
            let count_before = |index: u32| {
                let shares = (payer_shares.iter())
                    .map(|&(rank, share)| share * shard.sum_shares(rank, 0..index));
                (scaled_count * shares.sum::<f64>()).round() as u32
            };
            let pattern = Pattern::Burst {
                remaining_transfer_count: count_before(shard.index + 1) - count_before(shard.index),
            };
            Some((pattern, BankSampler::build(request_shares.iter().copied())?))
        };
        let patterns = [
            (traffic.transfers_per_s).and_then(|rate| build_poisson(rate, false, &request_shares)),
            (traffic.reads_per_s).and_then(|rate| build_poisson(rate, true, &own_shares)),
            traffic.transfer_count.and_then(build_burst),
        ];
        for (pattern, payers) in patterns.into_iter().flatten() {
            self.sources.push(Source {
                window: window.clone(),
                pattern,
                payers,
                payees: payees.clone(),
                size: traffic.size,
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
