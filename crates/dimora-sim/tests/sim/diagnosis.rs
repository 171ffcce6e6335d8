//! A node names the conditions that only an operator can end, and no f nodes can make it.

use dimora_consensus::{Effect, Event, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, DiskDamage, Fault, Property, Simulation};
use dimora_types::{Height, NodeId, Problem};

use crate::support::*;

fn list_problems(simulation: &Simulation, node: u8) -> Vec<Problem> {
    simulation.get_status(NodeId(node)).unwrap().problems
}

fn count_logged_problems(simulation: &Simulation) -> usize {
    let events = simulation.record().events.iter();
    (events.filter(|(_, _, event)| matches!(event, Event::ProblemFound(_)))).count()
}

#[test]
fn second_process_is_named_while_it_runs_and_restarts_are_not() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(1, 4))?;
    let node = NodeId(3);
    for _ in 0..8 {
        simulation.restart_node(node, CrashKind::Kill, from_ms(10));
        simulation.run_for(from_ms(700))?;
    }
    assert_eq!(count_logged_problems(&simulation), 0);

    let side = vec![NodeId(1)];
    let twin = simulation.start_fault(Fault::Twin { node, side });
    simulation.run_for(from_s(8))?;
    for observer in 0..4 {
        assert_eq!(
            list_problems(&simulation, observer),
            [Problem::DuplicateProcess { node }]
        );
    }
    assert_eq!(count_logged_problems(&simulation), 3);
    simulation.stop_fault(twin);
    simulation.run_for(from_s(11))?;
    assert_eq!(list_problems(&simulation, 0), []);
    Ok(())
}

/// Serves no block below a height, and says so.
struct PruneBlocks(Height);

impl Behavior for PruneBlocks {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        let is_pruned =
            matches!(effect, Effect::ServeBlocks { first_height, .. } if first_height < self.0);
        (!is_pruned).then_some(effect)
    }

    fn handle_tick(&mut self, context: &mut Context) {
        context.inject_input(Input::FirstBlockHeight(self.0));
    }
}

#[test]
fn node_names_the_block_that_all_peers_have_pruned_and_uses_the_one_peer_that_has_not() -> TestResult
{
    for pruning_count in [3, 2] {
        let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
        simulation.run_for(from_s(20))?;
        for peer in (0..pruning_count).map(NodeId) {
            add_behavior(&simulation, peer, PruneBlocks(50));
        }
        simulation.damage_disk(NodeId(3), DiskDamage::Wipe);
        simulation.start_node(NodeId(3));
        simulation.run_for(from_s(6))?;
        if pruning_count == 3 {
            assert_eq!(
                list_problems(&simulation, 3),
                [Problem::BlockUnavailable { height: 1 }]
            );
        } else {
            simulation.check_progress(from_s(20))?;
            assert_eq!(count_logged_problems(&simulation), 0);
        }
    }
    Ok(())
}

#[test]
fn node_halts_by_name_once_f_plus_1_peers_have_committed_a_later_rule_version() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    let announce_version_4 = || AlterProgress(|progress| progress.rule_version = 4);
    add_behavior(&simulation, NodeId(1), announce_version_4());
    simulation.check_progress(from_s(3))?;
    add_behavior(&simulation, NodeId(2), announce_version_4());
    let violation = simulation.run_for(from_s(1)).unwrap_err();
    assert!(matches!(violation.property, Property::NoHalt));
    assert!(
        violation.detail.contains("rule version 4 is not supported"),
        "{violation}"
    );
    Ok(())
}
