//! Ways in which hostile nodes could get a correct primary replaced, or make it resign.

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{NodeId, PeerMessage, Progress, Rule, Timestamp, View};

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

/// R1: the hostile nodes accuse the primary and send it nothing, and its link to one correct node is
/// down. It then hears only 2f nodes, itself included.
#[test]
fn silent_accusers_and_one_dead_link_do_not_replace_the_primary() -> TestResult {
    for node_count in [4, 13] {
        let (mut simulation, _) = start_cluster(SimulationConfig::new(1, node_count))?;
        let primary = simulation.get_master_primary();
        let first_index = node_count - node_count / 3 - 1;
        let silent_nodes: Vec<_> = (first_index as u8..node_count as u8).map(NodeId).collect();
        simulation.start_fault(Fault::Coalition {
            members: silent_nodes[1..].to_vec(),
            strategy: Strategy {
                tactics: vec![Tactic::Accuse],
                terms: Vec::new(),
            },
        });
        simulation.start_fault(Fault::Partition {
            sides: vec![vec![primary], silent_nodes],
        });
        let started_at = simulation.now();
        simulation.run_for(from_s(12))?;
        assert_eq!(list_rules(&simulation), [], "{node_count} nodes");
        let longest_wait = simulation.get_longest_wait_since(started_at);
        assert!(longest_wait < from_s(2), "{longest_wait:?}");
    }
    Ok(())
}

/// P4: all disks became slow so recently that no backup has committed since. The hostile nodes withhold
/// their view changes from the successors, which then wait for a relay and its sync.
#[test]
fn disks_that_have_just_become_slow_do_not_replace_the_successors() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 13));
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(100.0));
    let committee = simulation.committee().clone();
    simulation.start_fault(Fault::Coalition {
        members: [12, 11, 10, 9]
            .map(|view| committee.get_master_primary(View(view)))
            .into(),
        strategy: Strategy {
            tactics: vec![
                Tactic::Accuse,
                Tactic::HideMasterVotes,
                Tactic::Starve { node_count: 3 },
            ],
            terms: Vec::new(),
        },
    });
    for node in committee.nodes() {
        let delay = from_ms(250);
        simulation.start_fault(Fault::SlowSync { node, delay });
    }
    simulation.run_for(from_s(1))?;
    let primary = simulation.get_master_primary();
    add_behavior(&simulation, primary, InjectInputs(vec![Input::Resign]));
    simulation.run_for(from_s(5))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
    Ok(())
}

/// Claims to have held each announcement so long that its peers measure a ping of zero.
struct UnderstatePings;

impl Behavior for UnderstatePings {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::Progress(progress) = message else {
            return Verdict::Pass;
        };
        Verdict::Replace(PeerMessage::Progress(Arc::new(Progress {
            echo_ages_ms: vec![u16::MAX; progress.echo_ages_ms.len()],
            ..Progress::clone(progress)
        })))
    }
}

/// P4: the links between regions become slow while the ledger is idle, so no backup measures them.
#[test]
fn links_that_have_just_become_slow_do_not_replace_the_successors() -> TestResult {
    for delay in [0, 300].map(from_ms) {
        let config = SimulationConfig::new(1, 13);
        let regions = config.topology.node_regions.clone();
        let mut simulation = Simulation::new(config);
        simulation.check_progress(from_s(5))?;
        let committee = simulation.committee().clone();
        for node in [9, 10, 11, 12].map(|view| committee.get_master_primary(View(view))) {
            let behavior = BehaviorSpec::Accuse;
            simulation.start_fault(Fault::Hostile { node, behavior });
            add_behavior(&simulation, node, UnderstatePings);
        }
        for node in committee.nodes() {
            let is_remote = |peer: &NodeId| regions[peer.index()] != regions[node.index()];
            simulation.start_fault(Fault::Link {
                sources: vec![node],
                targets: committee.nodes().filter(is_remote).collect(),
                conditions: LinkConditions {
                    delay,
                    ..LinkConditions::default()
                },
            });
        }
        let primary = simulation.get_master_primary();
        add_behavior(&simulation, primary, InjectInputs(vec![Input::Resign]));
        simulation.run_for(from_s(5))?;
        assert_eq!(
            list_rules(&simulation),
            [Some(Rule::Handover)],
            "delay: {delay:?}"
        );
    }
    Ok(())
}
