//! A cluster that has a quorum never reports its loss. The node tests cannot assert this, because
//! a pause of their process is a true loss.

use dimora_sim::{CrashKind, Simulation};
use dimora_types::{NodeId, Role};

use crate::support::*;

/// Runs for 5 s, and requires of each of `nodes` every 5 ms what a node requires to admit a request.
fn check_availability(simulation: &mut Simulation, nodes: &[NodeId]) -> TestResult {
    for _ in 0..1000 {
        simulation.run_for(from_ms(5))?;
        for &node in nodes {
            let status = simulation.get_status(node).unwrap();
            assert!(
                status.role == Role::Voting && status.voting_node_count >= status.quorum,
                "node {node} is {:?} and counts {} voting nodes at {:?}",
                status.role,
                status.voting_node_count,
                simulation.now()
            );
        }
    }
    Ok(())
}

#[test]
fn quorum_is_reported_throughout_load_idleness_a_handover_and_f_restarts() -> TestResult {
    for node_count in [4, 7] {
        let (mut simulation, load) = start_cluster(build_small_config(1, node_count))?;
        // The load begins before the nodes have heard each other.
        let refusal_count = simulation.record().refusal_count;
        let nodes: Vec<_> = simulation.committee().nodes().collect();
        check_availability(&mut simulation, &nodes)?;
        simulation.resign_primary(simulation.get_master_primary());
        check_availability(&mut simulation, &nodes)?;
        assert_eq!(simulation.record().refusal_count, refusal_count);

        simulation.stop_load(load);
        check_availability(&mut simulation, &nodes)?;

        let (running_nodes, stopped_nodes) = nodes.split_at(simulation.committee().quorum());
        for &node in stopped_nodes {
            simulation.crash_node(node, CrashKind::Kill);
        }
        check_availability(&mut simulation, running_nodes)?;
        for &node in stopped_nodes {
            simulation.start_node(node);
        }
        check_availability(&mut simulation, running_nodes)?;
    }
    Ok(())
}
