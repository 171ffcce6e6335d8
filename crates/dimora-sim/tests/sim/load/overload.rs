//! Load beyond the links or the processors is shed, and a cluster that is merely slow sheds nothing.
//!
//! The simulated bank resends every overdue request and never gives up, so it is harsher than the client.

use std::time::Duration;

use dimora_sim::{CrashKind, Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::NodeId;

use crate::support::*;

const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];
const TRANSFERS_PER_REQUEST: u64 = 30;
/// The size of a request of `TRANSFERS_PER_REQUEST` transfers.
const REQUEST_BYTES: u32 = 1400;
const OVERLOAD_DURATION: Duration = from_s(20);

fn build_config(node_count: usize) -> SimulationConfig {
    SimulationConfig::new(1, node_count).with_interval(from_ms(20))
}

fn start_simulation(config: SimulationConfig) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    Ok(simulation)
}

fn build_load(requests_per_s: u32) -> Load {
    Load {
        size: TRANSFERS_PER_REQUEST..=TRANSFERS_PER_REQUEST,
        ..Load::new(f64::from(requests_per_s))
    }
}

fn build_link_fault(sources: &[NodeId], conditions: LinkConditions) -> Fault {
    Fault::Link {
        sources: sources.to_vec(),
        targets: NODES.to_vec(),
        conditions,
    }
}

/// Offers twice `capacity_per_s`. Half of the capacity must settle, in the second half of the run too.
/// The backlog must then settle at that rate, with at most one replacement in all.
fn check_overload(mut simulation: Simulation, capacity_per_s: u32) -> TestResult {
    let load = simulation.start_load(build_load(2 * capacity_per_s));
    let min_count = (OVERLOAD_DURATION * capacity_per_s / 4).as_secs() as usize;
    let mut counts = [0; 2];
    for count in &mut counts {
        let start_count = simulation.record().completions.len();
        simulation.run_for(OVERLOAD_DURATION / 2)?;
        *count = simulation.record().completions.len() - start_count;
    }
    assert!(
        counts.iter().all(|count| *count >= min_count),
        "the halves settle {counts:?} requests, expected {min_count} each"
    );
    simulation.stop_load(load);
    let backlog = simulation.pending_request_count() as u32;
    simulation.check_progress(from_s(2) * backlog / capacity_per_s)?;
    let rules = list_rules(&simulation);
    assert!(rules.len() <= 1, "{rules:?}");
    Ok(())
}

#[test]
fn load_beyond_the_link_of_a_node_that_the_quorum_needs_is_shed() -> TestResult {
    let mut simulation = start_simulation(build_config(4))?;
    simulation.crash_node(NODES[3], CrashKind::Kill);
    simulation.start_fault(Fault::SlowDownlink {
        node: NODES[2],
        bytes_per_s: f64::from(80 * REQUEST_BYTES),
    });
    let conditions = LinkConditions {
        bulk_time_per_byte: from_s(1) / (30 * REQUEST_BYTES),
        ..LinkConditions::default()
    };
    simulation.start_fault(build_link_fault(&NODES[2..3], conditions));
    check_overload(simulation, 100)
}

/// Packet loss limits each TCP connection by itself, and its retransmissions delay the votes.
#[test]
fn load_beyond_lossy_connections_is_shed() -> TestResult {
    let mut simulation = start_simulation(build_config(4))?;
    let conditions = LinkConditions {
        bulk_time_per_byte: from_s(1) / (30 * REQUEST_BYTES),
        delay: from_ms(100),
        ..LinkConditions::default()
    };
    simulation.start_fault(build_link_fault(&NODES, conditions));
    check_overload(simulation, 4 * 30)
}

/// The bytes of a lane are scaled down with the executor's 100 requests/s.
#[test]
fn load_beyond_the_executors_is_shed() -> TestResult {
    let mut config = build_config(4);
    config.consensus.lane_budget_bytes /= 100;
    config.execution_time_per_transfer = from_ms(10) / TRANSFERS_PER_REQUEST as u32;
    check_overload(start_simulation(config)?, 100)
}

/// Each node runs for 100 ms of every 600, as under a quota, and no two at the same time.
#[test]
fn starved_processors_on_all_nodes_replace_at_most_one_primary() -> TestResult {
    let mut simulation = start_simulation(build_config(4))?;
    simulation.start_load(Load::new(30.0));
    let mut pauses = NODES.map(|node| simulation.start_fault(Fault::Pause { node }));
    for _ in 0..100 {
        for (node, pause) in NODES.into_iter().zip(&mut pauses).rev() {
            simulation.stop_fault(*pause);
            simulation.run_for(from_ms(100))?;
            *pause = simulation.start_fault(Fault::Pause { node });
            simulation.run_for(from_ms(50))?;
        }
    }
    let wait = simulation.get_longest_wait();
    assert!(wait < from_s(10), "{wait:?}");
    simulation.heal_benign_faults();
    simulation.check_progress(from_s(3))?;
    let rules = list_rules(&simulation);
    assert!(rules.len() <= 1, "{rules:?}");
    Ok(())
}

/// Each node comes to read its messages `delay_s` late, so its peers' clocks seem as far behind.
fn check_late_processors(delay_s: u64) {
    let mut simulation = start_simulation(build_config(4)).unwrap();
    simulation.start_load(Load::new(5.0));
    let delay = from_ms(500);
    for _ in 0..2 * delay_s {
        for node in NODES {
            simulation.start_fault(Fault::SlowCpu { node, delay });
        }
        simulation.run_for(from_s(1)).unwrap();
    }
    simulation.run_for(from_s(120)).unwrap();
    let rules = list_rules(&simulation);
    assert!(
        rules.len() <= 1,
        "views end without processor time: {rules:?}"
    );
    let settled_count = simulation.record().completions.len();
    assert!(
        settled_count >= 5 * 80,
        "late processors settle only {settled_count} requests"
    );
}

#[test]
fn processors_that_fall_seconds_behind_end_at_most_one_view() {
    check_late_processors(4);
}

/// The pause makes every bank resend to 11 nodes, which must not order those copies.
#[test]
fn cluster_of_31_nodes_recovers_from_a_pause_of_its_primary() -> TestResult {
    let mut config = SimulationConfig::new(1, 31).with_interval(from_ms(40));
    config.has_tick_checks = false;
    let mut simulation = start_simulation(config)?;
    simulation.start_load(Load::new(100.0));
    simulation.run_for(from_s(1))?;
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_ms(700))?;
    simulation.stop_fault(pause);
    simulation.run_for(from_s(1))?;
    let recovered_at = simulation.now();
    simulation.run_for(from_s(1))?;
    let wait = simulation.get_longest_wait_since(recovered_at);
    let blocks = simulation.history().blocks();
    let ordered_count: usize = blocks.map(|it| it.requests().count()).sum();
    let settled_count = simulation.record().completions.len();
    assert!(
        2 * ordered_count < 3 * settled_count,
        "{ordered_count} for {settled_count}"
    );
    assert!(wait < from_ms(500), "{wait:?}");
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

/// A longer route and slower syncs look like a queue, but no limit on the load shortens them.
#[test]
fn longer_routes_and_slower_syncs_limit_no_load() -> TestResult {
    for (delay_ms, sync_ms) in [(250, 300), (650, 0), (700, 0), (1000, 0), (1500, 100)] {
        let mut simulation = start_simulation(build_config(4))?;
        simulation.crash_node(NODES[3], CrashKind::Kill);
        simulation.start_load(build_load(100));
        simulation.run_for(from_s(2))?;
        let conditions = LinkConditions {
            delay: from_ms(delay_ms),
            ..LinkConditions::default()
        };
        simulation.start_fault(build_link_fault(&NODES[2..3], conditions));
        simulation.run_for(from_s(5))?;
        let (node, delay) = (NODES[2], from_ms(sync_ms));
        simulation.start_fault(Fault::SlowDisk { node, delay });
        let refusal_count = simulation.record().refusal_count;
        simulation.run_for(from_s(10))?;
        let case = format!("delay_ms {delay_ms}, sync_ms {sync_ms}");
        assert_eq!(simulation.record().refusal_count, refusal_count, "{case}");
    }
    Ok(())
}

/// A proposal's time has expired when it is read, and the round trip outlasts the lease on the keys.
#[test]
#[should_panic(expected = "late processors settle only")]
fn processors_that_fall_six_seconds_behind_settle_requests() {
    check_late_processors(6);
}
