//! Each lane's share and rate limit: they slow hostile lanes, and spare a busy correct one.

use std::time::Duration;

use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig};

use crate::held_lanes::DropResends;
use crate::support::*;

/// Sizes and rates are divided by this, and the costs of a byte and of a transfer are multiplied by it.
const SCALE: u32 = 50;
const TRANSFERS_PER_REQUEST: u64 = 10;

fn build_config(node_count: usize) -> SimulationConfig {
    let mut config = SimulationConfig::new(1, node_count);
    config.consensus.lane_budget_bytes /= SCALE as usize;
    config
}

fn build_load(transfers_per_s: u32) -> Load {
    Load {
        size: TRANSFERS_PER_REQUEST..=TRANSFERS_PER_REQUEST,
        ..Load::new(f64::from(transfers_per_s / SCALE) / TRANSFERS_PER_REQUEST as f64)
    }
}

fn start_coalition(simulation: &mut Simulation, tactic: Tactic) {
    let committee = simulation.committee();
    let members = committee.nodes().skip(committee.quorum()).collect();
    simulation.start_fault(Fault::Coalition {
        members,
        strategy: Strategy {
            tactics: vec![tactic],
            terms: Vec::new(),
        },
    });
    let filter = DropResends::default();
    for node in simulation.get_correct_nodes() {
        add_behavior(simulation, node, filter.clone());
    }
}

fn check_full_lanes(config: SimulationConfig, duration: Duration) -> TestResult {
    let mut simulation = Simulation::new(config);
    simulation.start_load(build_load(40_000));
    simulation.run_for(from_s(2))?;
    start_coalition(&mut simulation, Tactic::FillLane);
    simulation.start_attack_checks(from_ms(4200));
    simulation.run_for(duration)?;
    let blocks = simulation.history().blocks();
    let transfer_count: u64 = blocks.map(|block| block.transfer_count() as u64).sum();
    let record = simulation.record();
    assert!(transfer_count > 2 * TRANSFERS_PER_REQUEST * record.completions.len() as u64);
    assert!(record.replacements.is_empty());
    Ok(())
}

/// The disks write 5 MB/s, of which the banks need about half. The executor has no queue.
#[test]
fn hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound() -> TestResult {
    let mut config = build_config(7);
    config.disk_time_per_byte = from_s(1) * SCALE / 5_000_000;
    check_full_lanes(config, from_s(20))
}

/// The executor does 125,000 transfers/s, so four of the greatest shares would occupy it for over 3 s.
#[test]
fn four_hostile_lanes_that_fill_the_executor_delay_no_bank_beyond_the_bound() -> TestResult {
    let mut config = build_config(13);
    config.execution_time_per_transfer = Duration::from_micros(8) * SCALE;
    check_full_lanes(config, from_s(10))
}

/// One bank offers 160,000 transfers/s to an executor that does 125,000.
#[test]
fn bulk_load_of_one_bank_keeps_the_executor_busy() -> TestResult {
    let mut config = build_config(7);
    config.execution_time_per_transfer = Duration::from_micros(8) * SCALE;
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        payers: Some(1..=1),
        ..build_load(160_000)
    });
    simulation.run_for(from_s(10))?;
    let request_count = simulation.record().completions.len() as u64;
    let transfers_per_s = request_count * TRANSFERS_PER_REQUEST * u64::from(SCALE) / 10;
    assert!(
        transfers_per_s > 100_000,
        "transfers_per_s={transfers_per_s}"
    );
    Ok(())
}

/// One bank sends 100,000 transfers/s, six times the least limit, to an executor that does 125,000.
#[test]
fn withheld_acks_do_not_throttle_a_correct_lane_that_has_most_of_the_capacity() -> TestResult {
    let mut config = build_config(7);
    config.execution_time_per_transfer = Duration::from_micros(8) * SCALE;
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load {
        payers: Some(1..=1),
        ..build_load(100_000)
    });
    simulation.run_for(from_s(2))?;
    start_coalition(&mut simulation, Tactic::HideAcks);
    simulation.start_attack_checks(from_s(1));
    simulation.run_for(from_s(15))?;
    // A bank whose lane is throttled moves from one entry node to the next.
    let completions = &simulation.record().completions;
    let last_lane = completions.last().unwrap().lane;
    let lane_request_count = completions.iter().filter(|it| it.lane == last_lane).count();
    assert!(lane_request_count > completions.len() * 9 / 10);
    Ok(())
}
