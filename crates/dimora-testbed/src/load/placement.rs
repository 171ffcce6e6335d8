//! Which machine and process plays each bank, and how the bank reaches the nodes.

use std::thread::available_parallelism;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_node::get_open_file_limit;
use dimora_types::BankId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::arrivals::Shard;
use crate::scenario::{Action, Interval, Rate, Scenario};

const RESERVED_DESCRIPTOR_COUNT: u64 = 128;
/// The load that keeps one generator about half busy.
const GENERATOR_REQUESTS_PER_S: f64 = 20_000.0;
const GENERATOR_TRANSFERS_PER_S: f64 = 250_000.0;
/// After a fault or a stall of the host, the banks resend and collect a backlog of receipts, which
/// takes a multiple of the steady load.
const HEADROOM: f64 = 4.0;
/// A bank that needs more than this multiple of that load is divided among generators.
const MAX_GENERATOR_LOAD: f64 = 1.5;
/// Each machine numbers its shards from a multiple of this.
const MAX_SHARD_COUNT: u32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BankRoute {
    /// Banks connect directly. They prefer the nodes of `region`, or of their own.
    Direct { region: Option<usize> },
    /// Each generator relays its banks' connections across their region's links.
    Relayed,
    /// Banks connect through the packet network.
    Packets,
}

/// Each bank is in a region drawn from the seed, and in one of that region's groups. Group `g` is
/// in region `g` modulo the number of regions, and on machine `g` modulo `machine_count`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BankPlacement {
    pub route: BankRoute,
    pub machine_count: usize,
    /// Among the machines that play banks. `None` on any other machine.
    pub machine_index: Option<usize>,
}

impl BankPlacement {
    pub fn place_on_this_host(route: BankRoute) -> Self {
        Self {
            route,
            machine_count: 1,
            machine_index: Some(0),
        }
    }

    pub fn count_groups(self, scenario: &Scenario) -> usize {
        (scenario.get_network().region_count()).max(self.machine_count)
    }

    pub fn is_local_group(self, group: usize) -> bool {
        self.machine_index == Some(group % self.machine_count)
    }

    /// Returns each bank's group, by rank minus 1.
    pub fn list_groups(self, scenario: &Scenario) -> Vec<usize> {
        let region_count = scenario.get_network().region_count();
        let group_count = self.count_groups(scenario);
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let draw_group = |index: usize| {
            let region = rng.random_range(0..region_count);
            let choice_count = (group_count - region).div_ceil(region_count);
            region + index % choice_count * region_count
        };
        (0..scenario.banks.count as usize).map(draw_group).collect()
    }

    pub fn list_local_banks(self, scenario: &Scenario) -> Vec<BankId> {
        let banks = (1..).map(BankId).zip(self.list_groups(scenario));
        let local_banks = banks.filter(|(_, group)| self.is_local_group(*group));
        local_banks.map(|(bank, _)| bank).collect()
    }

    /// Divides this machine's banks among generators. The busiest has the first to itself, and the
    /// others go to the rest in turn. A bank with extra traffic of its own has the last to itself:
    /// its flood would otherwise delay the banks in its process, which would be taken for an effect
    /// on the cluster.
    pub(super) fn list_shards(self, scenario: &Scenario) -> Result<Vec<Shard>> {
        let Some(machine_index) = self.machine_index else {
            return Ok(Vec::new());
        };
        let mut banks = self.list_local_banks(scenario);
        let isolated_rank = find_isolated_rank(scenario);
        let isolated = banks
            .extract_if(.., |it| Some(it.0) == isolated_rank)
            .last();
        let descriptor_count = (get_open_file_limit() as u64)
            .saturating_sub(RESERVED_DESCRIPTOR_COUNT)
            .max(1);
        let connection_count = (banks.len() * scenario.node_count()) as u64;
        let min_count = 1 + connection_count.div_ceil(descriptor_count).max(1) as u32;
        // On one host the nodes need most of the cores.
        let cores_per_generator = if self.machine_count > 1 { 1 } else { 4 };
        let max_count = (available_parallelism()?.get() / cores_per_generator) as u32;
        let estimate = estimate_generator_count(scenario).div_ceil(self.machine_count as u32);
        let count = min_count.max(estimate.min(max_count));

        let first_index = machine_index as u32 * MAX_SHARD_COUNT;
        let get_first_index = |group: usize| (group % self.machine_count) as u32 * MAX_SHARD_COUNT;
        let groups = self.list_groups(scenario).into_iter();
        let mut indices: Vec<_> = groups.map(get_first_index).collect();
        for (bank, offset) in banks.iter().skip(1).zip((1..count).cycle()) {
            indices[bank.0 as usize - 1] += offset;
        }
        if let Some(bank) = isolated {
            indices[bank.0 as usize - 1] += count;
        }
        let busiest_share = banks
            .first()
            .map_or(0.0, |it| scenario.banks.get_payer_share(it.0));
        let busiest_load = f64::from(estimate_generator_count(scenario)) / HEADROOM * busiest_share;
        let busiest_part_count =
            ((busiest_load / MAX_GENERATOR_LOAD).ceil() as u32).clamp(1, count);
        let mut shards = Vec::new();
        for offset in 0..count + u32::from(isolated.is_some()) {
            let part_count = if offset == 0 { busiest_part_count } else { 1 };
            shards.extend((0..part_count).map(|part_index| Shard {
                index: first_index + offset,
                indices: indices.clone(),
                part_index,
                part_count,
            }));
        }
        Ok(shards)
    }
}

/// Each generator adds wake-ups, so there are only as many as the peak load needs.
fn estimate_generator_count(scenario: &Scenario) -> u32 {
    let default_size = scenario.banks.get_request_size(1);
    let estimate = |rate: Rate, size: Interval| {
        rate.peak()
            * (1.0 / GENERATOR_TRANSFERS_PER_S).max(1.0 / size.mean() / GENERATOR_REQUESTS_PER_S)
    };
    let phases = scenario
        .phases
        .iter()
        .map(|it| estimate(it.transfers_per_s, default_size));
    let events = scenario
        .events
        .iter()
        .filter_map(|event| match &event.action {
            Action::Traffic(it) => Some(estimate(
                it.transfers_per_s?,
                it.size.unwrap_or(default_size),
            )),
            _ => None,
        });
    ((phases.fold(0.0, f64::max) + events.sum::<f64>()) * scenario.load_factor * HEADROOM).ceil()
        as u32
}

/// Returns the first bank, other than the busiest, that has a `traffic` event to itself.
fn find_isolated_rank(scenario: &Scenario) -> Option<u32> {
    scenario.events.iter().find_map(|event| {
        let Action::Traffic(traffic) = &event.action else {
            return None;
        };
        let (first, last) = traffic.payers?.to_range().into_inner();
        (first == last && first > 1).then_some(first)
    })
}
