//! Load beyond the links is shed, and a slow node that the quorum needs is no overload.

use dimora_sim::{CrashKind, Fault, Load, Simulation, SimulationConfig};
use dimora_types::NodeId;

use crate::support::*;
use crate::watchdog::fixture::start_steady_load;
use crate::watchdog::slow_links::check_full_links;

/// The links carry about two thirds of the requests.
#[test]
fn load_beyond_the_links_is_shed() -> TestResult {
    check_full_links(30, 150)
}

/// A node shrinks its banks' shares while `certification_delay_ms` is above 100.
#[test]
fn slow_node_that_the_quorum_needs_is_no_overload() -> TestResult {
    let (slow_node, delay) = (NodeId(2), from_ms(400));
    let nodes = [0, 1, 2, 3].map(NodeId);
    for fault in [
        build_link_delay(&[slow_node], &nodes, 400),
        Fault::SlowDisk {
            node: slow_node,
            delay,
        },
    ] {
        let mut simulation = start_steady_load(4)?;
        simulation.crash_node(NodeId(3), CrashKind::Kill);
        simulation.start_fault(fault.clone());
        simulation.run_for(from_s(22))?;
        let mut overloaded_count = 0;
        for _ in 0..100 {
            simulation.submit_probe(NodeId(1));
            simulation.run_for(from_ms(100))?;
            let status = simulation.get_status(NodeId(1)).expect("the node runs");
            overloaded_count += usize::from(status.certification_delay_ms > 100);
        }
        assert!(
            overloaded_count <= 25,
            "{fault:?}: {overloaded_count} of 100 samples"
        );
    }
    Ok(())
}

/// The link carries about two thirds of the load.
#[test]
fn narrow_link_of_a_node_that_the_quorum_needs_stays_useful() {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5)).unwrap();
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    simulation.start_fault(Fault::SlowDownlink {
        node: NodeId(2),
        bytes_per_s: 2e6 / 8.0,
    });
    simulation.start_load(Load {
        size: 30..=30,
        ..Load::new(300.0)
    });
    simulation.run_for(from_s(20)).unwrap();
    let requests_per_s = simulation.record().completions.len() / 20;
    assert!(
        requests_per_s >= 100,
        "a narrow link stalls the ledger: {requests_per_s} requests/s"
    );
    assert_eq!(list_rules(&simulation), []);
}
