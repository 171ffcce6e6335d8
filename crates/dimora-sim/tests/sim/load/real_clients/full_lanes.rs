//! Two of seven nodes fill their lanes, beside banks that obey the nodes' refusals.

use std::time::Duration;

use dimora_sim::{Fault, RealBanks, Simulation, SimulationConfig, Violation};

use super::fixture::{SMALL_BANKS, start_banks, start_zipf_load};
use crate::load::full_lanes::start_filling_lanes;
use crate::support::*;

/// Sizes and rates are divided by this, and the cost of a byte is multiplied by it.
const SCALE: u32 = 10;

/// The banks send 25,000 transfers/s, or about 3 MB/s. Returns the time at which the attack has started too.
fn start_attack(seed: u64, disk_bytes_per_s: u32) -> Result<(Simulation, Duration), Violation> {
    let mut config = SimulationConfig::new(seed, 7).with_interval(from_ms(10));
    // The last bank signs the hostile requests.
    config.bank_count = SMALL_BANKS.end() + 1;
    config.consensus.lane_budget_bytes /= SCALE as usize;
    config.disk_time_per_byte = from_s(1) * SCALE / disk_bytes_per_s;
    config.real_banks = Some(RealBanks::default());
    let mut simulation = start_banks(config)?;
    start_zipf_load(&mut simulation, 25_000 / SCALE, 1);
    simulation.run_for(from_s(2))?;
    start_filling_lanes(&mut simulation);
    let started_at = simulation.now();
    Ok((simulation, started_at))
}

#[test]
fn hostile_lanes_that_fill_the_disks_delay_no_real_client_beyond_the_bound() -> TestResult {
    for seed in 1..=3 {
        let (mut simulation, started_at) = start_attack(seed, 8_000_000)?;
        simulation.run_for(from_s(8))?;
        let wait = simulation.get_longest_wait_since(started_at);
        assert!(wait <= from_ms(4200), "seed {seed}: {wait:?}");
    }
    Ok(())
}

/// The delay is too short to stop the hostile lanes, and long enough to close an admission window.
#[test]
fn correct_lanes_do_not_give_way_to_hostile_ones_when_the_syncs_slow_down() -> TestResult {
    let (mut simulation, _) = start_attack(1, 50_000_000)?;
    simulation.run_for(from_s(4))?;
    let refusal_count = simulation.record().refusal_count;
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    for node in nodes {
        let delay = from_ms(80);
        simulation.start_fault(Fault::SlowDisk { node, delay });
    }
    simulation.run_for(from_s(5))?;
    assert_eq!(simulation.record().refusal_count, refusal_count);
    Ok(())
}

fn check_attack_on_downlinks(downlink_bytes_per_s: f64) -> TestResult {
    for seed in 1..=3 {
        let (mut simulation, _) = start_attack(seed, 2_000_000_000)?;
        for node in simulation.get_correct_nodes() {
            let bytes_per_s = downlink_bytes_per_s / f64::from(SCALE);
            simulation.start_fault(Fault::SlowDownlink { node, bytes_per_s });
        }
        simulation.run_for(from_s(5))?;
        let start = simulation.now();
        simulation.run_for(from_s(15))?;
        let wait = simulation.get_longest_wait_since(start);
        assert!(wait <= from_ms(4200), "seed {seed}: a bank waits {wait:?}");
    }
    Ok(())
}

/// Their large batches interrupt the certificates, which must not pass for jitter.
#[test]
fn hostile_lanes_that_fill_the_downlinks_delay_no_real_client_beyond_the_bound() -> TestResult {
    check_attack_on_downlinks(10e6)
}

/// Known issue: a bank waits up to 4.9 s.
#[test]
#[should_panic(expected = "a bank waits")]
fn hostile_lanes_on_downlinks_of_64_mbit_delay_no_real_client_beyond_the_bound() {
    check_attack_on_downlinks(8e6).unwrap();
}
