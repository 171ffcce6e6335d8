//! A cluster of 4 nodes on the reference network, with a tenth of a real one's capacity and budgets.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use dimora_sim::{
    Completion, Load, LoadId, RealBanks, Simulation, SimulationConfig, Violation, WorkCosts,
};
use dimora_types::{BankId, Operation, Query};

use crate::support::*;

/// The requests that the nodes can verify or execute per second.
pub const CAPACITY_PER_S: u32 = 3000;
const SCALE: u32 = 10;
/// Bank `n` sends about `1 / n` of what bank 1 sends.
const ZIPF_BANK_COUNT: u32 = 127;
/// These send 2 requests/s each throughout, which is far below a fair share.
pub const SMALL_BANKS: RangeInclusive<u32> = 128..=143;

#[derive(Clone, Copy, Debug)]
pub enum Bottleneck {
    Signatures,
    Execution,
}

pub fn build_config(seed: u64, bottleneck: Bottleneck) -> SimulationConfig {
    build_sized_config(seed, 4, bottleneck)
}

pub fn build_sized_config(
    seed: u64,
    node_count: usize,
    bottleneck: Bottleneck,
) -> SimulationConfig {
    let mut config = SimulationConfig::new(seed, node_count).with_interval(from_ms(10));
    config.bank_count = *SMALL_BANKS.end();
    config.consensus.lane_budget_bytes /= SCALE as usize;
    let request_time = from_s(1) / CAPACITY_PER_S;
    // The nodes share the signatures unevenly, so the verifiers' capacity is a measured figure.
    let (signature_time, execution_time) = match bottleneck {
        Bottleneck::Signatures => (request_time * 3 / 2, request_time / 4),
        Bottleneck::Execution => (request_time / 4, request_time),
    };
    config.execution_time_per_transfer = execution_time;
    let costs = WorkCosts {
        handshake_time: Duration::from_micros(150) * SCALE,
        message_time: Duration::from_micros(8) * SCALE,
        signature_time,
    };
    config.real_banks = Some(RealBanks {
        costs,
        ..RealBanks::default()
    });
    config
}

/// Returns a cluster in which every bank has its standby connections, and the small ones are sending.
pub fn start_banks(config: SimulationConfig) -> Result<Simulation, Violation> {
    let bank_count = config.bank_count;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    let read = Operation::Query {
        nonce: Default::default(),
        query: Query::Accounts,
    };
    for bank in 1..=bank_count {
        simulation.submit_operation(BankId(bank), &read);
    }
    simulation.run_for(from_s(2))?;
    simulation.start_load(Load {
        payers: Some(SMALL_BANKS),
        ..Load::new(2.0 * SMALL_BANKS.count() as f64)
    });
    Ok(simulation)
}

/// Starts an equal load from each of the groups 1, 2 to 3, 4 to 7 and so on.
pub fn start_zipf_load(
    simulation: &mut Simulation,
    transfers_per_s: u32,
    size: u64,
) -> Vec<LoadId> {
    let group_count = (ZIPF_BANK_COUNT + 1).ilog2();
    let requests_per_s = f64::from(transfers_per_s) / f64::from(group_count) / size as f64;
    let build_load = |group| Load {
        payers: Some(2u32.pow(group)..=2u32.pow(group + 1) - 1),
        size: size..=size,
        ..Load::new(requests_per_s)
    };
    let loads = (0..group_count).map(build_load);
    loads.map(|load| simulation.start_load(load)).collect()
}

/// Counts the answered requests only, so the caller must have checked progress.
pub fn find_longest_small_wait(simulation: &Simulation) -> Duration {
    let is_small = |it: &&Completion| it.bank.is_some_and(|bank| SMALL_BANKS.contains(&bank.0));
    let completions = simulation.record().completions.iter().filter(is_small);
    completions.map(Completion::wait).max().unwrap()
}

pub fn count_receipts(simulation: &Simulation, period: Range<Duration>) -> usize {
    let completions = simulation.record().completions.iter();
    (completions.filter(|it| period.contains(&it.completed_at))).count()
}

/// Returns the percentage of the ordered requests that repeat an earlier one.
pub fn compute_duplicate_percent(simulation: &Simulation) -> f64 {
    let requests = simulation.history().blocks().flat_map(|it| it.requests());
    let mut digests: Vec<_> = requests.map(|request| request.digest()).collect();
    let ordered_count = digests.len();
    digests.sort_unstable();
    digests.dedup();
    100.0 * (1.0 - digests.len() as f64 / ordered_count as f64)
}

/// Requires that at most 2% of the ordered requests repeat an earlier one.
pub fn check_duplicates(simulation: &Simulation) {
    let percent = compute_duplicate_percent(simulation);
    assert!(
        percent <= 2.0,
        "{percent:.1}% of the ordered requests are duplicates"
    );
}
