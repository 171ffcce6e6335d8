//! Errors of the nodes' clocks end no view (P4).

use dimora_sim::Fault;
use dimora_types::NodeId;

use super::fixture::start_steady_load;
use crate::support::*;

#[test]
fn fast_clocks_that_come_and_go_end_no_view() -> TestResult {
    for offset_ms in [4500, 5000] {
        let mut simulation = start_steady_load(7)?;
        // One step of 5 s would outdate the proposals that are on their way.
        for _ in 0..offset_ms / 250 {
            for node in [1, 3, 5].map(NodeId) {
                simulation.start_fault(Fault::ClockStep { node, step_ms: 250 });
            }
            simulation.run_for(from_ms(200))?;
        }
        for _ in 0..4 {
            simulation.run_for(from_s(6))?;
            let pause = simulation.start_fault(Fault::Pause { node: NodeId(5) });
            simulation.run_for(from_s(2))?;
            simulation.stop_fault(pause);
        }
        simulation.check_progress(from_s(10))?;
        assert_eq!(list_rules(&simulation), [], "offset_ms {offset_ms}");
    }
    Ok(())
}
