//! A node names the conditions that only an operator can end, and no f nodes can make it.

use dimora_consensus::{Effect, Event, Input};
use dimora_sim::adversary::{Behavior, Context};
use dimora_sim::{CrashKind, DiskDamage, Fault, Property, Simulation};
use dimora_types::{Fetch, Height, NodeId, PeerMessage, Problem};

use crate::safety::unproven_blocks::StripCertificates;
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
    let announce_version_6 = || AlterProgress(|progress| progress.rule_version = 6);
    add_behavior(&simulation, NodeId(1), announce_version_6());
    simulation.check_progress(from_s(3))?;
    add_behavior(&simulation, NodeId(2), announce_version_6());
    let violation = simulation.run_for(from_s(1)).unwrap_err();
    assert!(matches!(violation.property, Property::NoHalt));
    assert!(
        violation.detail.contains("rule version 6 is not supported"),
        "{violation}"
    );
    Ok(())
}

/// Delays each fetch of a walk by 250 ms.
#[derive(Default)]
struct PaceRanges {
    queue: std::collections::VecDeque<Input>,
    next_at: std::time::Duration,
}

impl Behavior for PaceRanges {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        let Input::Message {
            message: PeerMessage::Fetch(Fetch::Blocks { count: 33.., .. }),
            ..
        } = input
        else {
            return Some(input);
        };
        self.queue.push_back(input);
        None
    }

    fn handle_tick(&mut self, context: &mut Context) {
        if self.queue.is_empty() {
            self.next_at = context.now.uptime + from_ms(250);
        } else if context.now.uptime >= self.next_at {
            self.next_at = context.now.uptime + from_ms(250);
            self.queue
                .pop_front()
                .into_iter()
                .for_each(|input| context.inject_input(input));
        }
    }
}

/// No certificate is valid, so the node walks the proposals of its one source for over 4 s.
#[test]
fn node_names_no_block_while_its_walk_advances() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(4, 4))?;
    let node = NodeId(3);
    simulation.crash_node(node, CrashKind::Kill);
    simulation.start_load(dimora_sim::Load::new(50.0));
    assert!(simulation.run_until(from_s(200), |it| it.history().height() > 4000)?);
    let first_height = simulation.history().height();
    for peer in [NodeId(0), NodeId(1)] {
        add_behavior(&simulation, peer, PruneBlocks(first_height));
    }
    add_behavior(&simulation, NodeId(2), PaceRanges::default());
    add_behavior(&simulation, node, StripCertificates);
    simulation.start_node(node);
    assert!(simulation.run_until(from_s(30), |it| get_block_height(it, node) > 100)?);
    assert_eq!(count_logged_problems(&simulation), 0);
    Ok(())
}
