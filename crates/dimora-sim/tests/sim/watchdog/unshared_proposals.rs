//! W7 in the cooldown: one node counts a master proposal that the others have not accepted.

use std::time::Duration;

use dimora_consensus::Event;
use dimora_sim::adversary::coalition::{
    Lie, Ordering, Receivers, Step, Strategy, Tactic, Term, Voting,
};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Fault, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{NodeId, PeerMessage, Rule, View};

use crate::support::*;

/// The second hostile primary ends its stall with proposals for one node, which it neither votes for
/// nor serves. They are dated near each limit of a current time, or exhaust the rate.
#[test]
fn fresh_proposals_for_one_node_prolong_no_stall() -> TestResult {
    for (time_offset_ms, padding_percent) in [(-1400, 0), (950, 0), (1900, 0), (0, 60)] {
        let mut simulation =
            Simulation::new(SimulationConfig::new(1, 7).with_interval(from_ms(20)));
        simulation.start_load(Load::new(30.0));
        simulation.run_for(from_s(1))?;
        let opening = vec![
            Step::Order(Ordering {
                duration_ms: 1000,
                ..Ordering::default()
            }),
            Step::Wait { duration_ms: 3000 },
            Step::Order(Ordering {
                duration_ms: 60_000,
                padding_percent,
                time_offset_ms,
                receivers: Receivers::Victim,
                voting: Voting::Never,
                ..Ordering::default()
            }),
        ];
        let members = [0, 1].map(|view| simulation.committee().get_master_primary(View(view)));
        simulation.start_fault(Fault::Coalition {
            members: members.into(),
            strategy: Strategy {
                tactics: vec![
                    Tactic::HideBackupVotes,
                    Tactic::Lie(Lie::HighInstanceHeights),
                ],
                terms: vec![
                    Term::default(),
                    Term {
                        opening,
                        ..Term::default()
                    },
                ],
            },
        });
        simulation.run_for(from_s(12))?;
        let wait = simulation.get_longest_wait();
        assert!(
            (from_s(3)..from_ms(4200)).contains(&wait),
            "time_offset_ms {time_offset_ms}, padding_percent {padding_percent}: {wait:?}"
        );
    }
    Ok(())
}

struct KeepView;

impl Behavior for KeepView {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Complaint { .. } | PeerMessage::Evidence(_) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// Replaces the key of the master's primary. One node executes that late, and has accepted further
/// proposals under the former key. Returns the longest wait, and the rule under which the view ends.
fn replace_key_of_primary(
    seed: u64,
    is_hostile: bool,
    is_slow_from_start: bool,
) -> Result<(Duration, Option<Rule>), Violation> {
    let mut simulation = Simulation::new(SimulationConfig::new(seed, 4).with_interval(from_ms(20)));
    let primary = simulation.committee().get_master_primary(View(1));
    let slow_down_nodes = |simulation: &mut Simulation| {
        for (node, delay) in [(primary, from_ms(100)), (NodeId(3), from_ms(150))] {
            simulation.start_fault(Fault::SlowCpu { node, delay });
        }
    };
    if is_slow_from_start {
        slow_down_nodes(&mut simulation);
    }
    simulation.start_load(Load::new(50.0));
    simulation.run_for(from_s(2))?;
    start_cooldown(&mut simulation)?;
    if !is_slow_from_start {
        slow_down_nodes(&mut simulation);
    }
    simulation.run_for(from_s(2))?;
    assert_eq!(simulation.get_master_primary(), primary);
    if is_hostile {
        simulation.mark_faulty(primary);
        add_behavior(&simulation, primary, KeepView);
    }
    let started_at = simulation.now();
    simulation.submit_key_change(primary);
    simulation.run_for(from_s(20))?;
    let rules = list_rules(&simulation);
    assert_eq!(rules.len(), 2, "{rules:?}");
    // A node that counted the void proposals would wait for their commit, and stop the backups.
    for (.., event) in &simulation.record().events {
        if let Event::Complained { view, finding } = event {
            assert!(finding.transfers_per_s[1] > 0, "view {view}: {finding:?}");
        }
    }
    Ok((simulation.get_longest_wait_since(started_at), rules[1]))
}

#[test]
fn primary_resigns_if_its_new_key_voids_its_proposals() -> TestResult {
    for is_slow_from_start in [false, true] {
        let (wait, rule) = replace_key_of_primary(1, false, is_slow_from_start)?;
        assert_eq!(rule, Some(Rule::Resignation));
        assert!(wait < from_ms(2500), "{wait:?}");
    }
    Ok(())
}

/// A node that slowed down later would take that for a queue on its links, and lengthen its limits.
#[test]
fn node_that_has_accepted_proposals_under_a_replaced_key_is_no_veto() -> TestResult {
    for seed in 1..=4 {
        let (wait, _) = replace_key_of_primary(seed, true, true)?;
        assert!(wait < from_s(5), "seed {seed}: {wait:?}");
    }
    Ok(())
}

/// The hostile successor sends its new-view message and no proposal, and every correct node must complain.
#[test]
fn node_that_restarts_during_a_takeover_grants_the_successor_no_lag_budget() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.start_load(Load::new(50.0));
    simulation.run_for(from_s(2))?;
    let successor = simulation.committee().get_master_primary(View(1));
    simulation.mark_faulty(successor);
    add_behavior(&simulation, successor, WithholdProposals);
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    assert!(simulation.run_until(from_s(3), |it| it.get_view() == View(1))?);
    simulation.stop_fault(pause);
    let entered_at = simulation.now();
    simulation.run_for(from_ms(300))?;
    simulation.restart_node(NodeId(3), CrashKind::Kill, Duration::ZERO);
    simulation.run_until(from_s(20), |it| it.get_view() > View(1))?;
    let duration = simulation.now() - entered_at;
    assert!(duration < from_ms(1200), "{duration:?}");
    Ok(())
}

/// Sends no proposal in the master, and no complaint about its own view.
struct WithholdProposals;

impl Behavior for WithholdProposals {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => Verdict::Drop,
            PeerMessage::Complaint { complaint, .. } if complaint.view == View(1) => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// The slow node takes its delay for a queue on its links, and lengthens its limits.
#[test]
#[should_panic(expected = "the primary's new key delays a bank by")]
fn key_change_of_a_hostile_primary_after_a_slowdown_delays_no_bank_by_5_s() {
    for seed in 1..=4 {
        let (wait, _) = replace_key_of_primary(seed, true, false).unwrap();
        assert!(
            wait < from_s(5),
            "seed {seed}: the primary's new key delays a bank by {wait:?}"
        );
    }
}
