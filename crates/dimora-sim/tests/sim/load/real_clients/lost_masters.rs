//! The master silently loses power, alone or with its site. The loads have the share of the executors'
//! speed that 450,000 and 250,000 transfers/s have on real machines.

use std::time::Duration;

use dimora_sim::{CrashKind, SimulationConfig, Topology, Violation};
use dimora_types::{NodeId, Rule};

use super::fixture::*;
use crate::support::*;

/// Returns the longest wait when the first `lost_count` nodes lose power.
fn measure_power_loss(
    config: SimulationConfig,
    transfers_per_s: u32,
    lost_count: u8,
) -> Result<Duration, Violation> {
    let mut simulation = start_banks(config)?;
    start_zipf_load(&mut simulation, transfers_per_s, 1);
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.get_master_primary(), NodeId(0));
    for index in 0..lost_count {
        simulation.crash_node(NodeId(index), CrashKind::PowerLoss);
    }
    simulation.run_for(from_s(5))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Lag)]);
    Ok(simulation.get_longest_wait())
}

#[test]
fn power_loss_of_the_master_delays_no_bank_by_2500_ms() -> TestResult {
    let config = build_config(1, Bottleneck::Execution);
    let wait = measure_power_loss(config, CAPACITY_PER_S * 45 / 100, 1)?;
    assert!(wait < from_ms(2500), "a bank waits {wait:?}");
    Ok(())
}

#[test]
fn power_loss_of_the_masters_site_delays_no_bank_by_3_s() -> TestResult {
    let mut config = build_config(1, Bottleneck::Execution);
    config.topology = Topology::build_reference(13);
    let wait = measure_power_loss(config, CAPACITY_PER_S / 4, 4)?;
    assert!(wait < from_s(3), "a bank waits {wait:?}");
    Ok(())
}
