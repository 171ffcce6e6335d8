//! Certificates that are suddenly late, although the nodes can carry the load.

use std::time::Duration;

use dimora_sim::{
    CrashKind, Fault, LinkConditions, Load, RealBanks, Simulation, SimulationConfig, Violation,
};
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

/// Three nodes are 10 ms apart, and one of them crashes, so certificates need the node at `far_rtt_ms`.
/// Returns the longest wait of a busy bank from 3 s after the crash on. The lanes' budget, which sets their least
/// rate, and the bank's requests are 1/10 of the real ones.
fn measure_wait_after_follower_crash(far_rtt_ms: u64) -> Result<Duration, Violation> {
    let mut config = SimulationConfig::new(1, NODES.len()).with_interval(from_ms(10));
    config.topology.rtt_ms = vec![
        vec![2, 10, 10, far_rtt_ms],
        vec![10, 2, 10, far_rtt_ms],
        vec![10, 10, 2, far_rtt_ms],
        vec![far_rtt_ms, far_rtt_ms, far_rtt_ms, 2],
    ];
    config.consensus.lane_budget_bytes /= 10;
    config.real_banks = Some(RealBanks::default());
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(100.0));
    simulation.run_for(from_s(3))?;
    simulation.start_load(Load {
        payers: Some(1..=1),
        size: 100..=100,
        ..Load::new(100.0)
    });
    simulation.run_for(from_s(1))?;
    simulation.crash_node(NODES[2], CrashKind::Kill);
    let start = simulation.now() + from_s(3);
    simulation.run_for(from_s(10))?;
    assert_eq!(list_rules(&simulation), []);
    Ok(simulation.get_longest_wait_since(start))
}

#[test]
fn follower_crash_beside_a_route_of_270_ms_limits_no_busy_bank() -> TestResult {
    for far_rtt_ms in [190, 270, 330] {
        let wait = measure_wait_after_follower_crash(far_rtt_ms)?;
        assert!(wait < from_ms(1300), "{far_rtt_ms} ms: {wait:?}");
    }
    Ok(())
}
