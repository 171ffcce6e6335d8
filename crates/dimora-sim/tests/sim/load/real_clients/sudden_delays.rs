//! Certificates that are suddenly late, although the nodes can carry the load.

use dimora_sim::{Fault, LinkConditions, RealBanks, Simulation, SimulationConfig, Violation};
use dimora_types::NodeId;

use super::fixture::{SMALL_BANKS, start_banks, start_zipf_load};
use crate::support::*;

const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];

/// Each lane carries several times its initial window per round trip of 500 ms.
fn start_steady_load() -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, NODES.len()).with_interval(from_ms(10));
    config.bank_count = *SMALL_BANKS.end();
    config.consensus.lane_budget_bytes /= 10;
    config.real_banks = Some(RealBanks::default());
    let mut simulation = start_banks(config)?;
    start_zipf_load(&mut simulation, 2000, 1);
    simulation.run_for(from_s(3))?;
    Ok(simulation)
}

/// Returns the number of the banks' attempts that fail, and that of the nodes' refusals.
fn count_refusals_under(faults: Vec<Fault>) -> Result<(usize, u64), Violation> {
    let mut simulation = start_steady_load()?;
    let refusal_count = simulation.record().refusal_count;
    for fault in faults {
        simulation.start_fault(fault);
    }
    simulation.run_for(from_s(6))?;
    let record = simulation.record();
    Ok((
        record.failed_attempts.len(),
        record.refusal_count - refusal_count,
    ))
}

#[test]
fn longer_route_refuses_nothing() -> TestResult {
    for round_trip_ms in [200, 420, 700, 1000] {
        let fault = Fault::Link {
            sources: NODES.into(),
            targets: NODES.into(),
            conditions: LinkConditions {
                delay: from_ms(round_trip_ms / 2),
                ..LinkConditions::default()
            },
        };
        assert_eq!(
            count_refusals_under(vec![fault])?,
            (0, 0),
            "{round_trip_ms} ms"
        );
    }
    Ok(())
}

#[test]
fn slower_syncs_refuse_nothing() -> TestResult {
    for delay in [40, 80, 200].map(from_ms) {
        let faults = NODES.map(|node| Fault::SlowDisk { node, delay });
        assert_eq!(count_refusals_under(faults.into())?, (0, 0), "{delay:?}");
    }
    Ok(())
}

#[test]
fn pause_of_half_of_the_nodes_fails_no_request() -> TestResult {
    for duration in [500, 1000, 1800].map(from_ms) {
        let mut simulation = start_steady_load()?;
        let pauses = [NODES[2], NODES[3]].map(|node| simulation.start_fault(Fault::Pause { node }));
        simulation.run_for(duration)?;
        pauses.into_iter().for_each(|id| simulation.stop_fault(id));
        simulation.run_for(from_s(3))?;
        assert!(
            simulation.record().failed_attempts.is_empty(),
            "{duration:?}"
        );
        let wait = simulation.get_longest_wait();
        assert!(wait < duration + from_s(1), "{duration:?}: {wait:?}");
    }
    Ok(())
}
