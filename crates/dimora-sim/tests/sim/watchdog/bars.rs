//! Nodes that the operators have barred from leading the master.

use dimora_consensus::Input;
use dimora_sim::SimulationConfig;
use dimora_sim::adversary::{Behavior, Context};
use dimora_types::{NodeId, Rule, View};

use crate::support::{TestResult, add_behavior, from_s, list_rules, start_cluster};

#[test]
fn at_most_f_barred_nodes_are_skipped_until_their_bars_are_lifted() -> TestResult {
    let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 4))?;
    // The second bar exceeds f, so the ledger rejects it.
    for node in [NodeId(0), NodeId(1)] {
        simulation.submit_bar(node, true);
        simulation.run_for(from_s(2))?;
        assert_eq!(simulation.get_view(), View(1));
    }
    for expected_view in [View(5), View(8)] {
        for _ in 0..3 {
            simulation.resign_primary(simulation.get_master_primary());
            simulation.run_for(from_s(1))?;
        }
        assert_eq!(simulation.get_view(), expected_view);
        simulation.submit_bar(NodeId(0), false);
        simulation.run_for(from_s(2))?;
    }
    let mut completions = simulation.record().completions.iter();
    assert!(completions.all(|completion| completion.view != View(4)));
    Ok(())
}

struct IgnoreBars;

impl Behavior for IgnoreBars {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        (!matches!(input, Input::BarredNodes(_))).then_some(input)
    }
}

#[test]
fn barred_primary_is_replaced_without_its_handover() -> TestResult {
    let (mut simulation, _) = start_cluster(SimulationConfig::new(1, 4))?;
    add_behavior(&simulation, NodeId(0), IgnoreBars);
    simulation.submit_bar(NodeId(0), true);
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.get_view(), View(1));
    assert!(!list_rules(&simulation).contains(&Some(Rule::Handover)));
    Ok(())
}
