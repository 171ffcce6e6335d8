//! Divides the banks among the generators, so that no generator's thread limits the load.
//!
//! A generator's load is counted in units that keep its event loop about half busy. A bank whose
//! load exceeds one generator's is split evenly over several, each with a client of its own, as if
//! the bank ran several servers with one key.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::BankId;

use crate::scenario::{Action, Scenario, Traffic};

/// Either of these rates is one unit of load.
const UNIT_REQUESTS_PER_S: f64 = 20_000.0;
const UNIT_TRANSFERS_PER_S: f64 = 250_000.0;
/// For a generator without a thread that signs and without links to relay. Small banks set this rate.
const UNIT_PRESIGNED_REQUESTS_PER_S: f64 = 25_000.0;
/// The payer's generator also sends the decision on a two-phase transfer, and signs it on its event loop.
const UNIT_DECISIONS_PER_S: f64 = 12_000.0;
/// After a fault or a stall of the host, the banks resend and collect a backlog of receipts, which
/// takes a multiple of the steady load.
const HEADROOM: f64 = 4.0;
/// Each generator adds wake-ups, so beside nodes the generators for `HEADROOM` get only a part of the cores.
const CORES_PER_HEADROOM_GENERATOR: usize = 4;
/// Without nodes each gets one core for its event loop, and one for signing.
const CORES_PER_REMOTE_GENERATOR: usize = 2;
/// A node keeps 32 connections per bank, and closes the oldest beyond that.
const MAX_SHARDS_PER_BANK: u32 = 8;

/// The part of the load that one generator sends.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub index: u32,
    /// The indexes of the shards that send a bank's load, by the bank's rank minus 1.
    indexes_by_bank: Arc<[Range<u32>]>,
}

impl Shard {
    /// Returns the fraction of the load of the bank of `rank` that this shard sends.
    pub fn get_share(&self, rank: u32) -> f64 {
        self.sum_shares(rank, self.index..self.index + 1)
    }

    /// Returns the fraction of the load of the bank of `rank` that the shards in `indexes` send.
    pub fn sum_shares(&self, rank: u32, indexes: Range<u32>) -> f64 {
        let own = &self.indexes_by_bank[rank as usize - 1];
        let overlap = own.start.max(indexes.start)..own.end.min(indexes.end);
        overlap.len() as f64 / own.len() as f64
    }

    pub fn list_ranks(&self) -> impl Iterator<Item = u32> {
        (1..=self.indexes_by_bank.len() as u32).filter(|rank| self.get_share(*rank) > 0.0)
    }
}

/// Returns each bank's peak load in units, by rank minus 1, as if all events were simultaneous.
fn estimate_bank_loads(scenario: &Scenario) -> Vec<f64> {
    let banks = &scenario.banks;
    let phase_rates = scenario.phases.iter().map(|it| it.transfers_per_s);
    let busiest_phase = Traffic {
        transfers_per_s: phase_rates.max_by(|left, right| left.peak().total_cmp(&right.peak())),
        ..Traffic::default()
    };
    let unit_requests_per_s = match scenario.is_presigned && !scenario.needs_link_shaping() {
        true => UNIT_PRESIGNED_REQUESTS_PER_S,
        false => UNIT_REQUESTS_PER_S,
    };
    let mut loads = vec![0.0; banks.count as usize];
    for traffic in list_event_traffic(scenario).chain([&busiest_phase]) {
        let peak_per_s = traffic.transfers_per_s.unwrap_or_default().peak() * scenario.load_factor;
        for (rank, share) in banks.list_payer_shares(traffic.payers) {
            let request_size = traffic.get_request_size(banks, rank).mean();
            let unit_per_s = UNIT_TRANSFERS_PER_S.min(unit_requests_per_s * request_size);
            let decision_load = banks.two_phase_ratio.0 / UNIT_DECISIONS_PER_S;
            loads[rank as usize - 1] += peak_per_s * share * (1.0 / unit_per_s + decision_load);
        }
    }
    loads
}

fn list_event_traffic(scenario: &Scenario) -> impl Iterator<Item = &Traffic> {
    (scenario.events.iter()).filter_map(|event| match &event.action {
        Action::Traffic(traffic) => Some(traffic),
        _ => None,
    })
}

/// Returns the first bank, other than the busiest, that has a `traffic` event to itself. Its flood
/// would delay the other banks of its generator, which would be taken for an effect on the cluster.
fn find_isolated_rank(scenario: &Scenario) -> Option<u32> {
    let payers = list_event_traffic(scenario).filter_map(|traffic| traffic.payers);
    let mut single_ranks = payers.filter(|it| it.first == it.last).map(|it| it.first);
    single_ranks.find(|rank| *rank > 1)
}

#[derive(Clone, Default)]
struct SharedShard {
    load: f64,
    bank_count: usize,
}

/// Returns each bank's index with that of one of `shard_count` shards. The busiest bank is assigned first,
/// and each goes to the shard with the least load so far.
fn divide_banks(
    mut bank_indexes: Vec<usize>,
    loads: &[f64],
    shard_count: usize,
    max_bank_count: usize,
) -> Vec<(usize, u32)> {
    let mut shards = vec![SharedShard::default(); shard_count];
    bank_indexes.sort_by(|left, right| loads[*right].total_cmp(&loads[*left]));
    let assign_bank = |bank_index: usize| {
        let (index, shard) = (0..)
            .zip(&mut shards)
            .filter(|(_, shard)| shard.bank_count < max_bank_count)
            .min_by(|(_, left), (_, right)| {
                (left.load.total_cmp(&right.load)).then(left.bank_count.cmp(&right.bank_count))
            })
            .expect("shard_count shards hold all banks");
        shard.load += loads[bank_index];
        shard.bank_count += 1;
        (bank_index, index)
    };
    bank_indexes.into_iter().map(assign_bank).collect()
}

/// Returns one shard per generator. None has more than `max_bank_count` banks, which is at least 1.
pub fn plan_shards(
    scenario: &Scenario,
    core_count: usize,
    has_local_nodes: bool,
    max_bank_count: usize,
) -> Vec<Shard> {
    let loads = estimate_bank_loads(scenario);
    let total_load: f64 = loads.iter().sum();
    let steady_count = core_count.min(total_load.ceil() as usize);
    let cores_per_generator = match has_local_nodes {
        true => CORES_PER_HEADROOM_GENERATOR,
        false => CORES_PER_REMOTE_GENERATOR,
    };
    let headroom_count =
        (core_count / cores_per_generator).min((total_load * HEADROOM).ceil() as usize);
    let max_shard_load = (total_load / core_count as f64).max(1.0);

    let isolated_rank = find_isolated_rank(scenario);
    let mut indexes_by_bank = vec![0..0; loads.len()];
    let mut dedicated_count = 0;
    let mut other_banks = Vec::new();
    for (bank_index, &load) in loads.iter().enumerate() {
        let rank = bank_index as u32 + 1;
        if rank == 1 || isolated_rank == Some(rank) || load > max_shard_load {
            let count = ((load / max_shard_load).ceil() as u32).clamp(1, MAX_SHARDS_PER_BANK);
            indexes_by_bank[bank_index] = dedicated_count..dedicated_count + count;
            dedicated_count += count;
        } else {
            other_banks.push(bank_index);
        }
    }

    let planned_count = steady_count.max(headroom_count) + usize::from(isolated_rank.is_some());
    // The backlog of an ignored bank must not delay a measured one inside their generator.
    let is_ignored = |index: &usize| scenario.expect.is_ignored(BankId(*index as u32 + 1));
    let (ignored_banks, measured_banks): (Vec<_>, Vec<_>) =
        other_banks.into_iter().partition(is_ignored);
    let mut shard_count = dedicated_count;
    for (banks, min_total_count) in [(ignored_banks, 0), (measured_banks, planned_count)] {
        let load: f64 = banks.iter().map(|index| loads[*index]).sum();
        let shared_count = (min_total_count.saturating_sub(shard_count as usize))
            .max((load / max_shard_load).round() as usize)
            .max(banks.len().div_ceil(max_bank_count))
            .min(banks.len());
        for (bank_index, offset) in divide_banks(banks, &loads, shared_count, max_bank_count) {
            let index = shard_count + offset;
            indexes_by_bank[bank_index] = index..index + 1;
        }
        shard_count += shared_count as u32;
    }

    let indexes_by_bank: Arc<[_]> = indexes_by_bank.into();
    let build_shard = |index| Shard {
        index,
        indexes_by_bank: indexes_by_bank.clone(),
    };
    (0..shard_count).map(build_shard).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_scenario(transfers_per_s: u32, other_keys: &str) -> Scenario {
        let phase = format!("phase = [{{ duration_s = 1, transfers_per_s = {transfers_per_s} }}]");
        Scenario::parse(&format!("{phase}\n{other_keys}")).unwrap()
    }

    #[test]
    fn no_shard_is_much_over_one_unit_even_if_one_bank_sends_half_of_the_load() {
        for other_keys in ["", "banks = { payer_zipf = 1.7 }"] {
            let scenario = parse_scenario(250_000, other_keys);
            let loads = estimate_bank_loads(&scenario);
            let shard_loads: Vec<f64> = (plan_shards(&scenario, 32, true, 5000).iter())
                .map(|shard| {
                    let get_load = |rank| loads[rank as usize - 1] * shard.get_share(rank);
                    shard.list_ranks().map(get_load).sum()
                })
                .collect();
            assert!(shard_loads.iter().all(|it| *it < 1.2), "{shard_loads:?}");
            assert!((shard_loads.iter().sum::<f64>() - 12.5).abs() < 1e-6);
        }
    }

    #[test]
    fn host_without_nodes_has_a_generator_per_two_cores() {
        let scenario = parse_scenario(31_000, "");
        assert_eq!(plan_shards(&scenario, 8, true, 5000).len(), 2);
        assert_eq!(plan_shards(&scenario, 8, false, 5000).len(), 4);
    }

    #[test]
    fn busiest_and_flooding_bank_have_a_shard_each_and_the_others_fit_the_descriptors() {
        let flood = "event = [{ at_s = 0, kind = 'traffic', payers = 9, transfers_per_s = 5 }]";
        let shards = plan_shards(&parse_scenario(100, flood), 2, true, 1000);
        let ranks: Vec<Vec<_>> = shards.iter().map(|it| it.list_ranks().collect()).collect();
        assert_eq!(ranks[..2], [[1], [9]]);
        assert_eq!(ranks.len(), 5);
        assert!(ranks.iter().all(|it| it.len() <= 1000));
        assert_eq!(ranks.concat().len(), 2400);
    }
}
