//! Hostile nodes vote for a view and withhold their view changes, so that its correct primary
//! needs the view change of a slow node (W3, P4).

use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Committee, InstanceId, NodeId, PeerMessage, View};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
enum Withholding {
    Never,
    Always,
    /// The other nodes then have 2f+1 view changes before the successor does.
    FromSuccessor,
}

struct WithholdViewChanges(Withholding, Committee);

impl Behavior for WithholdViewChanges {
    fn filter_send(&mut self, peer: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::ViewChange { view_change, .. } = message else {
            return Verdict::Pass;
        };
        let successor = self.1.get_primary(view_change.instance, view_change.view);
        match self.0 {
            Withholding::Always => Verdict::Drop,
            Withholding::FromSuccessor if peer == successor => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// Makes the first primary of 7 nodes resign, and returns the view 6 s later.
fn run_resignation(withholding: Withholding, delay_ms: u64) -> Result<View, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 7));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(30.0));
    let committee = simulation.committee().clone();
    let get_primary = |view| committee.get_primary(InstanceId::MASTER, View(view).into());
    for node in [get_primary(5), get_primary(6)] {
        simulation.mark_faulty(node);
        let behavior = WithholdViewChanges(withholding, committee.clone());
        add_behavior(&simulation, node, behavior);
    }
    simulation.start_fault(Fault::Link {
        sources: vec![get_primary(4)],
        targets: committee.nodes().collect(),
        conditions: LinkConditions {
            delay: from_ms(delay_ms),
            ..LinkConditions::default()
        },
    });
    simulation.run_for(from_s(2))?;
    simulation.resign_primary(get_primary(0));
    simulation.run_for(from_s(6))?;
    Ok(simulation.get_view())
}

#[test]
fn correct_successor_stays_while_it_waits_for_a_slow_view_change() -> TestResult {
    let mut views = Vec::new();
    for (withholding, delay_ms) in [
        (Withholding::Never, 500),
        (Withholding::Always, 500),
        (Withholding::Always, 700),
        (Withholding::FromSuccessor, 500),
        (Withholding::FromSuccessor, 700),
    ] {
        let view = run_resignation(withholding, delay_ms)?;
        views.push((withholding, delay_ms, view));
    }
    assert!(views.iter().all(|run| run.2 == View(1)), "{views:?}");
    Ok(())
}
