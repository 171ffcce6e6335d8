//! The time in the master's proposals, under wrong clocks, hostile primaries and outages.

use std::time::Duration;

use dimora_consensus::Event;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Fault, Simulation};
use dimora_types::{NodeId, PeerMessage, Problem, Proposal, RuleVersion, View};

use crate::support::*;

fn get_ledger_time_error(simulation: &Simulation) -> Duration {
    let ledger_time = simulation.history().reference().0.time();
    Duration::from_millis(ledger_time.0.abs_diff(simulation.wall_time().0))
}

fn count_complaints(simulation: &Simulation) -> usize {
    let events = simulation.record().events.iter();
    events
        .filter(|(_, _, event)| matches!(event, Event::Complained { .. }))
        .count()
}

#[test]
fn four_hostile_low_clocks_beside_three_slow_ones_neither_stop_nor_delay_ledger_time() -> TestResult
{
    // The master's primary is node 0, and has a right clock in the first case only.
    for slow_nodes in [[1, 2, 3], [0, 1, 2]] {
        let (mut simulation, _) = start_cluster(build_small_config(1, 13))?;
        for node in slow_nodes.map(NodeId) {
            let step_ms = -60_000;
            simulation.start_fault(Fault::ClockStep { node, step_ms });
        }
        for node in (9..13).map(NodeId) {
            simulation.mark_faulty(node);
            let step_ms = -60_000;
            simulation.start_fault(Fault::ClockStep { node, step_ms });
        }
        simulation.run_for(from_s(7))?;
        simulation.check_progress(from_s(3))?;
        assert!(get_ledger_time_error(&simulation) < from_s(1));
        assert!(simulation.get_view() <= View(u64::from(slow_nodes[0] == 0)));
    }
    Ok(())
}

#[test]
fn six_outages_of_six_seconds_cause_no_complaint() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(2, 4))?;
    for _ in 0..6 {
        let sides = (0..4).map(|index| vec![NodeId(index)]).collect();
        let partition = simulation.start_fault(Fault::Partition { sides });
        simulation.run_for(from_s(6))?;
        simulation.stop_fault(partition);
        simulation.run_for(from_s(1))?;
        simulation.check_progress(from_s(3))?;
    }
    assert_eq!(count_complaints(&simulation), 0);
    Ok(())
}

#[test]
fn request_that_waits_through_a_pause_of_two_nodes_gets_the_time_after_it() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 4))?;
    let pauses = [2, 3].map(|index| {
        simulation.start_fault(Fault::Pause {
            node: NodeId(index),
        })
    });
    simulation.run_for(from_ms(300))?;
    let probe = simulation.submit_probe(NodeId(0));
    simulation.run_for(from_s(30))?;
    pauses.into_iter().for_each(|id| simulation.stop_fault(id));
    assert!(simulation.run_until(from_s(5), |simulation| !simulation.is_pending(&probe))?);
    let mut blocks = simulation.history().blocks();
    let block = blocks.find(|block| block.requests().any(|request| request.digest() == probe));
    let time = block.unwrap().proposal.time.unwrap();
    assert!(simulation.wall_time().duration_since(time) < from_s(1));
    Ok(())
}

#[test]
fn one_wrong_clock_is_reported_and_does_not_move_ledger_time() -> TestResult {
    for step_ms in [-3_600_000, 3_600_000] {
        let (mut simulation, _) = start_cluster(build_small_config(4, 4))?;
        let node = simulation.get_master_primary();
        simulation.start_fault(Fault::ClockStep { node, step_ms });
        simulation.run_for(from_s(3))?;
        assert!(get_ledger_time_error(&simulation) < from_s(1));
        assert_eq!(simulation.get_view(), View(0));
        for observer in [node, NodeId(2)] {
            let status = simulation.get_status(observer).unwrap();
            let [
                Problem::WrongClock {
                    node: reported,
                    offset_ms,
                },
            ] = status.problems[..]
            else {
                panic!("node {observer} reports {:?}", status.problems);
            };
            assert!(reported == node && offset_ms.abs_diff(step_ms) < 200);
        }
    }
    Ok(())
}

/// These are f+1 faults, and look like f+1 right clocks beside 2f slow ones.
#[test]
fn fast_clock_beside_f_hostile_claims_is_named_and_stalls_the_ledger_until_it_is_set() -> TestResult
{
    let (mut simulation, _) = start_cluster(build_small_config(6, 7))?;
    let (fast_node, step_ms) = (NodeId(4), 60_000);
    for node in [5, 6].map(NodeId) {
        simulation.mark_faulty(node);
        add_behavior(&simulation, node, SendOnlyProgress);
        simulation.start_fault(Fault::ClockStep { node, step_ms });
    }
    simulation.run_for(from_s(1))?;
    simulation.check_progress(from_s(5))?;
    let node = fast_node;
    let clock_error = simulation.start_fault(Fault::ClockStep { node, step_ms });
    simulation.run_for(from_s(1))?;
    let height = simulation.history().height();
    simulation.run_for(from_s(10))?;
    assert_eq!(simulation.history().height(), height);
    let names_fast_node = |problem: &Problem| matches!(problem, Problem::WrongClock { node, .. } if *node == fast_node);
    for observer in simulation.get_correct_nodes() {
        let problems = simulation.get_status(observer).unwrap().problems;
        assert!(problems.iter().any(names_fast_node), "{problems:?}");
    }
    simulation.stop_fault(clock_error);
    simulation.check_progress(from_s(30))?;
    assert!(get_ledger_time_error(&simulation) < from_s(1));
    Ok(())
}

struct SendOnlyProgress;

impl Behavior for SendOnlyProgress {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Progress(_) => Verdict::Pass,
            _ => Verdict::Drop,
        }
    }
}

/// Replaces the time in each of the node's master proposals.
struct AlterProposal(fn(&mut Proposal));

impl Behavior for AlterProposal {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => {
                let mut content = proposal.content().clone();
                self.0(&mut content);
                Verdict::Replace(PeerMessage::Proposal(context.identity.sign(content)))
            }
            _ => Verdict::Pass,
        }
    }
}

#[test]
fn proposal_of_an_earlier_version_or_with_a_wrong_time_is_not_prepared() -> TestResult {
    let alterations: [fn(&mut Proposal); 4] = [
        |it| (it.rule_version, it.time) = (RuleVersion::V1, None),
        |it| it.rule_version = RuleVersion::V2,
        |it| it.time = it.time.map(|time| time.saturating_add(from_s(60))),
        |it| it.time = it.time.map(|time| time.saturating_sub(from_s(6))),
    ];
    for alter_proposal in alterations {
        let mut simulation = Simulation::new(build_small_config(5, 4));
        simulation.mark_faulty(NodeId(0));
        add_behavior(&simulation, NodeId(0), AlterProposal(alter_proposal));
        simulation.run_for(from_s(1))?;
        simulation.check_progress(from_s(10))?;
        let first_block = simulation.history().blocks().next().unwrap();
        assert_eq!(first_block.proposal.view.master, View(1));
        assert_eq!(first_block.rule_version(), RuleVersion::CURRENT);
    }
    Ok(())
}
