//! Ways in which hostile nodes could get a correct primary replaced, or make it resign.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{NodeId, PeerMessage, Progress, Rule, Timestamp};

use crate::support::*;

const HOSTILE_NODE: NodeId = NodeId(2);
const SLOW_NODE: NodeId = NodeId(3);

fn start_loaded_cluster() -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(30.0));
    simulation.run_for(from_ms(500))?;
    Ok(simulation)
}

/// Delays what `SLOW_NODE` sends by each of `delays_ms` in turn, and returns the rules of the replacements.
fn run_with_slow_voter(
    tactics: &[Tactic],
    delays_ms: &[u64],
) -> Result<Vec<Option<Rule>>, Violation> {
    let mut simulation = start_loaded_cluster()?;
    simulation.start_fault(Fault::Coalition {
        members: vec![HOSTILE_NODE],
        strategy: Strategy {
            tactics: tactics.to_vec(),
            terms: Vec::new(),
        },
    });
    for delay_ms in delays_ms {
        let fault = simulation.start_fault(Fault::Link {
            sources: vec![SLOW_NODE],
            targets: simulation.committee().nodes().collect(),
            conditions: LinkConditions {
                delay: from_ms(*delay_ms),
                ..LinkConditions::default()
            },
        });
        simulation.run_for(from_s(12))?;
        simulation.stop_fault(fault);
    }
    Ok(list_rules(&simulation))
}

#[test]
fn primary_stays_while_hidden_votes_make_it_wait_for_a_slow_node() -> TestResult {
    let control = run_with_slow_voter(&[Tactic::Accuse], &[3500])?;
    let attack = run_with_slow_voter(&[Tactic::Accuse, Tactic::HideMasterVotes], &[3500])?;
    assert_eq!((control, attack), (vec![], vec![]));
    Ok(())
}

/// A commit that takes over 5 s ends a view on complaints, which start the cooldown.
#[test]
fn hidden_votes_and_a_slow_node_make_no_primary_resign() -> TestResult {
    let delays_ms = [2500, 4500, 5500];
    let control = run_with_slow_voter(&[], &delays_ms)?;
    let tactics = [Tactic::HideMasterVotes, Tactic::HideBackupVotes];
    let attack = run_with_slow_voter(&tactics, &delays_ms)?;
    assert_eq!((control, attack[0]), (vec![], Some(Rule::Deadline)));
    assert!(!attack.contains(&Some(Rule::Resignation)), "{attack:?}");
    Ok(())
}

const CLOCK_OFFSET_MS: u64 = 995;

/// Announces the primary's clock and its own in turn.
struct AlternateClock;

impl Behavior for AlternateClock {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::Progress(progress) if context.now.uptime.subsec_millis() % 200 < 100 => {
                Verdict::Replace(PeerMessage::Progress(Arc::new(Progress {
                    clock: Timestamp(progress.clock.0 + CLOCK_OFFSET_MS),
                    ..Progress::clone(progress)
                })))
            }
            _ => Verdict::Pass,
        }
    }
}

/// The peers' clocks are within 1 s of the primary's, but their announcements take time to arrive.
#[test]
fn false_clock_makes_no_primary_resign() -> TestResult {
    for is_attacked in [false, true] {
        let mut simulation = start_loaded_cluster()?;
        simulation.mark_faulty(HOSTILE_NODE);
        if is_attacked {
            add_behavior(&simulation, HOSTILE_NODE, AlternateClock);
        }
        simulation.start_fault(Fault::ClockStep {
            node: simulation.get_master_primary(),
            step_ms: CLOCK_OFFSET_MS as i64,
        });
        simulation.run_for(from_s(8))?;
        assert_eq!(list_rules(&simulation), [], "is_attacked: {is_attacked}");
    }
    Ok(())
}

/// The master needs the vote of a node that gets its proposals 1.5 s late, or from the others. The
/// hostile nodes are as late, as when their invalid messages get their connections throttled.
#[test]
fn banks_do_not_wait_for_a_slow_link_beside_late_nodes_that_withhold_votes() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 7).with_interval(from_ms(10)));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(100.0));
    let (primary, hostile_nodes) = ([simulation.get_master_primary()], [2, 6].map(NodeId));
    let withhold = BehaviorSpec::Withhold { to: primary.into() };
    for behavior in [BehaviorSpec::Accuse, BehaviorSpec::FavorBackups, withhold] {
        for node in hostile_nodes {
            let behavior = behavior.clone();
            simulation.start_fault(Fault::Hostile { node, behavior });
        }
    }
    let nodes: Vec<_> = simulation.committee().nodes().collect();
    simulation.start_fault(build_link_delay(&hostile_nodes, &nodes, 2000));
    simulation.run_for(from_s(3))?;
    simulation.start_fault(build_link_delay(&primary, &[NodeId(5)], 1500));
    simulation.run_for(from_s(3))?;
    let started_at = simulation.now();
    simulation.run_for(from_s(8))?;
    let wait = simulation.get_longest_wait_since(started_at);
    assert!(wait < from_ms(1000), "{wait:?}");
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

/// The primary hears 2f nodes with itself for `duration`, and so has no median of the clocks.
fn check_silent_accusers_and_dead_link(duration: Duration) -> TestResult {
    let mut simulation = start_loaded_cluster()?;
    simulation.start_fault(Fault::Hostile {
        node: HOSTILE_NODE,
        behavior: BehaviorSpec::Accuse,
    });
    let sides = vec![
        vec![simulation.get_master_primary()],
        vec![HOSTILE_NODE, SLOW_NODE],
    ];
    simulation.start_fault(Fault::Partition { sides });
    let started_at = simulation.now();
    simulation.run_for(duration)?;
    let rules = list_rules(&simulation);
    assert!(
        rules.is_empty(),
        "a dead link replaces the primary: {rules:?}"
    );
    let wait = simulation.get_longest_wait_since(started_at);
    assert!(wait < from_s(2), "{wait:?}");
    Ok(())
}

#[test]
fn silent_accusers_and_a_link_that_is_dead_for_seconds_replace_no_primary() -> TestResult {
    check_silent_accusers_and_dead_link(from_s(9))
}

/// After 10 s too few peers confirm the primary's keys, and it accepts no certificate of a lane.
#[test]
#[should_panic(expected = "a dead link replaces the primary")]
fn silent_accusers_and_a_link_that_stays_dead_replace_no_primary() {
    check_silent_accusers_and_dead_link(from_s(20)).unwrap();
}
