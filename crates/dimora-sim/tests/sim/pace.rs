//! At a low load, a cluster with the production configuration slows down only on a wide-area network.

use dimora_consensus::Config;
use dimora_sim::{Load, Simulation, SimulationConfig, Violation};

use crate::support::*;

/// Returns the blocks of one second at 1,000 requests/s, with every round trip capped.
fn count_blocks(max_round_trip_ms: u64) -> Result<u64, Violation> {
    let mut config = SimulationConfig::new(1, 4);
    config.consensus = Config::default();
    for round_trip_ms in config.topology.rtt_ms.iter_mut().flatten() {
        *round_trip_ms = max_round_trip_ms.min(*round_trip_ms);
    }
    let mut simulation = Simulation::new(config);
    simulation.start_load(Load::new(1000.0));
    simulation.run_for(from_s(2))?;
    let first_height = simulation.history().height();
    simulation.run_for(from_s(1))?;
    Ok(simulation.history().height() - first_height)
}

#[test]
fn low_load_slows_proposals_only_over_long_round_trips() -> TestResult {
    let (wide_area_count, local_count) = (count_blocks(80)?, count_blocks(2)?);
    assert!((20..=30).contains(&wide_area_count), "{wide_area_count}");
    assert!(local_count >= 75, "{local_count}");
    Ok(())
}
