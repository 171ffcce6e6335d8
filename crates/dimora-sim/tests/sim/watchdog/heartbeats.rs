//! The empty batches with which an idle cluster exposes a dead primary (I5).

use dimora_sim::{CrashKind, Simulation, Violation};
use dimora_types::NodeId;

use crate::support::*;

#[test]
fn idle_cluster_orders_as_often_with_its_first_f_nodes_down() -> TestResult {
    let block_counts = [0..0, 0..4].map(|stopped_nodes| {
        let mut simulation = Simulation::new(build_small_config(8, 13));
        stopped_nodes.for_each(|index| simulation.crash_node(NodeId(index), CrashKind::Kill));
        simulation.check_progress(from_s(20))?;
        let height = simulation.history().height();
        simulation.run_for(from_s(12))?;
        Ok::<_, Violation>(simulation.history().height() - height)
    });
    let [control_count, block_count] = block_counts.map(Result::unwrap);
    assert!(
        block_count + 1 >= control_count,
        "{block_count} against {control_count}"
    );
    Ok(())
}
