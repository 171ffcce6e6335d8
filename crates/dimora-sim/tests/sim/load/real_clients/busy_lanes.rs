//! The limits on acks leave correct lanes the target loads, also after an outage.

use std::num::NonZeroUsize;

use dimora_sim::{Fault, LinkConditions, Load, RealBanks, Simulation, SimulationConfig, Violation};

use super::fixture::{SMALL_BANKS, count_receipts, start_banks, start_zipf_load};
use super::outages::build_partition;
use crate::support::*;

/// Sizes and rates are divided by this, and the cost of a transfer is multiplied by it.
const SCALE: u32 = 25;
const TRANSFERS_PER_REQUEST: u64 = 20;

/// The nodes have the budgets of large machines.
fn start_cluster(node_count: usize, capacity_per_s: u32) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, node_count).with_interval(from_ms(10));
    config.bank_count = SMALL_BANKS.end() + 1;
    let consensus = &mut config.consensus;
    consensus.lane_budget_multiple = 13 / node_count;
    consensus.lane_budget_bytes *= consensus.lane_budget_multiple;
    consensus.lane_budget_bytes /= SCALE as usize;
    config.execution_time_per_transfer = from_s(1) * SCALE / capacity_per_s;
    let mut banks = RealBanks::default();
    let bytes_per_s = banks.client.entry_node_bytes_per_s.get() / SCALE as usize;
    banks.client.entry_node_bytes_per_s = NonZeroUsize::new(bytes_per_s).unwrap();
    config.real_banks = Some(banks);
    start_banks(config)
}

/// The load starts in one step, and one bank sends 45% of it.
fn check_load_settles(node_count: usize, transfers_per_s: u32) -> TestResult {
    let mut simulation = start_cluster(node_count, transfers_per_s * 4 / 3)?;
    let requests_per_s = f64::from(transfers_per_s / SCALE) / TRANSFERS_PER_REQUEST as f64;
    let other_transfers_per_s = transfers_per_s / SCALE * 55 / 100;
    start_zipf_load(
        &mut simulation,
        other_transfers_per_s,
        TRANSFERS_PER_REQUEST,
    );
    let busy_bank = SMALL_BANKS.end() + 1;
    simulation.start_load(Load {
        payers: Some(busy_bank..=busy_bank),
        size: TRANSFERS_PER_REQUEST..=TRANSFERS_PER_REQUEST,
        ..Load::new(requests_per_s * 0.45)
    });
    simulation.run_for(from_s(3))?;
    let start = simulation.now();
    simulation.run_for(from_s(2))?;
    let receipt_count = count_receipts(&simulation, start..simulation.now());
    assert!(
        receipt_count as f64 > requests_per_s * 2.0 * 0.95,
        "{receipt_count}"
    );
    let wait = simulation.get_longest_wait_since(start);
    assert!(wait < from_ms(500), "{wait:?}");
    let wait = simulation.get_longest_wait();
    assert!(wait < from_ms(1500), "{wait:?}");
    Ok(())
}

#[test]
fn thirteen_nodes_carry_450_000_transfers_per_s() -> TestResult {
    check_load_settles(13, 450_000)
}

#[test]
fn four_nodes_carry_1_500_000_transfers_per_s() -> TestResult {
    check_load_settles(4, 1_500_000)
}

/// Four lanes have 1.5 times the mean of 900,000 single transfers/s, and a receipt takes 0.8 s.
/// The budgets and the rates are 1/200 of the real ones, and no bank uses more than its home node.
#[test]
fn no_fixed_limit_binds_at_900_000_requests_per_s_in_uneven_lanes() -> TestResult {
    const LOAD_SCALE: u32 = 200;
    const STEP_COUNT: u32 = 5;
    let mut config = SimulationConfig::new(1, 13).with_interval(from_ms(10));
    config.bank_count = 13;
    config.consensus.lane_budget_bytes /= LOAD_SCALE as usize;
    config.real_banks = Some(RealBanks::default());
    let mut simulation = Simulation::new(config);
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    simulation.start_fault(Fault::Link {
        sources: nodes.clone(),
        targets: nodes,
        conditions: LinkConditions {
            delay: from_ms(95),
            ..LinkConditions::default()
        },
    });
    simulation.check_progress(from_s(10))?;
    // A step would make the clients change their entry nodes, and so the lanes' shares.
    for _ in 0..STEP_COUNT {
        for (payers, transfers_per_s) in [(1..=4, 415_000), (5..=13, 485_000)] {
            simulation.start_load(Load {
                payers: Some(payers),
                ..Load::new(f64::from(transfers_per_s / STEP_COUNT) / f64::from(LOAD_SCALE))
            });
        }
        simulation.run_for(from_ms(1500))?;
    }
    let (start, refusal_count) = (simulation.now(), simulation.record().refusal_count);
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.record().refusal_count, refusal_count);
    let wait = simulation.get_longest_wait_since(start);
    assert!((from_ms(750)..from_s(1)).contains(&wait), "{wait:?}");
    Ok(())
}

/// No quorum for 3 s in every 6, at a third of the capacity.
#[test]
fn outage_does_not_lower_the_limit_on_busy_lanes() -> TestResult {
    let mut simulation = start_cluster(4, 1_500_000)?;
    start_zipf_load(&mut simulation, 500_000 / SCALE, TRANSFERS_PER_REQUEST);
    simulation.run_for(from_s(3))?;
    for _ in 0..2 {
        let partition = simulation.start_fault(build_partition());
        simulation.run_for(from_s(3))?;
        simulation.stop_fault(partition);
        simulation.run_for(from_s(3))?;
    }
    let wait = simulation.get_longest_wait();
    assert!(wait < from_s(6), "{wait:?}");
    Ok(())
}
