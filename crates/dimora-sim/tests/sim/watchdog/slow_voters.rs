//! P3 and P4 in the cooldown, while hostile nodes make the master depend on one slow node (W3).

use std::time::Duration;

use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{Fault, LinkConditions, Simulation, Violation};
use dimora_types::{NodeId, PeerMessage, Rule};

use super::fixture::{
    P3_TIMEOUT, hide_master_votes, list_nodes, start_cluster_in_cooldown, start_coarse_cluster,
    start_steady_load,
};
use crate::support::*;

/// The master needs three slow syncs for the proposals that are in flight, and nothing announces the first.
#[test]
fn hidden_votes_and_a_voter_whose_disk_turns_slow_replace_no_primary_in_the_cooldown() {
    for delay in [from_ms(1750), from_ms(1950)] {
        let mut simulation = start_cluster_in_cooldown(4).unwrap();
        hide_master_votes(&mut simulation, vec![NodeId(0)]);
        for _ in 0..4 {
            let node = NodeId(3);
            let fault = simulation.start_fault(Fault::SlowDisk { node, delay });
            simulation.run_for(from_s(12)).unwrap();
            simulation.stop_fault(fault);
            simulation.run_for(from_ms(5130)).unwrap();
        }
        let rules = &list_rules(&simulation)[1..];
        assert!(
            rules.is_empty(),
            "a voter whose disk turns slow ends views: {rules:?}"
        );
    }
}

/// Neither proposes in the master, nor complains, nor resigns.
struct StaySilent {
    withholds_view_change: bool,
}

impl Behavior for StaySilent {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => Verdict::Drop,
            PeerMessage::Complaint { .. } | PeerMessage::Evidence(_) => Verdict::Drop,
            PeerMessage::ViewChange { .. } | PeerMessage::NewView(_)
                if self.withholds_view_change =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        }
    }
}

/// Hands the master over to a silent successor beside a node with a round trip of `round_trip_s`. The successor's
/// false sync time makes that node's round the quorum's, while the backups await the takeover.
fn check_silent_successor(
    mut simulation: Simulation,
    round_trip_s: u64,
    withholds_view_change: bool,
) -> TestResult {
    let (successor, distant, nodes) = (NodeId(2), [NodeId(3)], list_nodes(&simulation));
    for _ in 0..2 * round_trip_s {
        simulation.start_fault(build_link_delay(&distant, &nodes, 250));
        simulation.start_fault(build_link_delay(&nodes, &distant, 250));
        simulation.run_for(from_s(1))?;
    }
    simulation.mark_faulty(successor);
    let false_sync_time = AlterProgress(|progress| progress.sync_ms = 100_000);
    add_behavior(&simulation, successor, false_sync_time);
    let behavior = StaySilent {
        withholds_view_change,
    };
    add_behavior(&simulation, successor, behavior);
    simulation.run_for(from_s(20))?;
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_s(60))?;
    let replacements = &simulation.record().replacements;
    assert_eq!(replacements[2].old_primary, successor);
    let duration = replacements[2].at - replacements[1].at;
    assert!(
        duration <= from_s(5) + P3_TIMEOUT,
        "a silent successor stays for {duration:?}, round_trip_s {round_trip_s}"
    );
    Ok(())
}

#[test]
fn silent_successor_beside_a_round_trip_of_six_seconds_is_replaced_within_25_s() -> TestResult {
    check_silent_successor(start_cluster_in_cooldown(4)?, 6, false)
}

/// The paused primary has not complained, so it is the one node that is not in the cooldown.
fn start_coarse_cluster_in_cooldown(requests_per_s: f64) -> Result<Simulation, Violation> {
    let mut simulation = start_coarse_cluster(4, requests_per_s)?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(3))?;
    Ok(simulation)
}

#[test]
fn silent_successor_is_replaced_within_25_s_despite_a_longer_round_trip_or_a_withheld_view_change()
-> TestResult {
    check_silent_successor(start_coarse_cluster_in_cooldown(10.0)?, 9, false)?;
    check_silent_successor(start_coarse_cluster_in_cooldown(10.0)?, 6, true)
}

/// Each follower sees the backups' commits, but gets the master's late and cannot fetch them.
#[test]
fn followers_that_fall_behind_in_turn_replace_no_primary() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    let (primary, nodes) = ([simulation.get_master_primary()], list_nodes(&simulation));
    for follower in [1, 2, 3].map(|index| [NodeId(index)]) {
        let faults = [(&follower, &nodes[..]), (&primary, &follower[..])].map(|(from, to)| {
            simulation.start_fault(Fault::Link {
                sources: from.to_vec(),
                targets: to.to_vec(),
                conditions: LinkConditions {
                    loss_probability: 1.0,
                    ..LinkConditions::default()
                },
            })
        });
        // The banks have left the earlier followers, and this one gets no batch from the primary.
        for node in &nodes {
            simulation.submit_probe(*node);
        }
        simulation.run_for(from_s(9))?;
        faults.into_iter().for_each(|id| simulation.stop_fault(id));
        simulation.run_for(from_s(2))?;
    }
    assert_eq!(list_rules(&simulation), []);
    Ok(())
}

#[test]
fn hidden_votes_and_a_voter_over_five_seconds_late_replace_at_most_one_primary() -> TestResult {
    for tactics in [
        vec![Tactic::Accuse, Tactic::HideMasterVotes],
        vec![Tactic::HideMasterVotes, Tactic::HideBackupVotes],
    ] {
        let mut simulation = start_steady_load(4)?;
        let nodes = list_nodes(&simulation);
        simulation.start_fault(Fault::Coalition {
            members: vec![NodeId(2)],
            strategy: Strategy {
                tactics: tactics.clone(),
                terms: Vec::new(),
            },
        });
        for delay_ms in [900; 7] {
            simulation.start_fault(build_link_delay(&[NodeId(3)], &nodes, delay_ms));
            simulation.run_for(from_s(1))?;
        }
        simulation.run_for(from_s(90))?;
        let rules = list_rules(&simulation);
        assert!(rules.len() <= 1, "{tactics:?}: {rules:?}");
    }
    Ok(())
}

/// Hides the hostile node's master votes, and delays a correct node's messages by `delay_s`.
fn check_late_voter(delay_s: u64, tactic: Tactic) -> Result<Simulation, Violation> {
    let mut simulation = start_coarse_cluster(4, 30.0)?;
    let nodes = list_nodes(&simulation);
    simulation.start_fault(Fault::Coalition {
        members: vec![NodeId(2)],
        strategy: Strategy {
            tactics: vec![Tactic::Accuse, Tactic::HideMasterVotes, tactic],
            terms: Vec::new(),
        },
    });
    for _ in 0..2 * delay_s {
        simulation.start_fault(build_link_delay(&[NodeId(3)], &nodes, 500));
        simulation.run_for(from_s(1))?;
    }
    simulation.run_for(from_s(100))?;
    let rules = list_rules(&simulation);
    assert!(
        rules.len() <= 1,
        "a late voter ends views: {tactic:?}, {rules:?}"
    );
    Ok(simulation)
}

/// A commit takes up to 18 s. With `Starve`, each successor also needs the slow node's view change.
#[test]
fn hidden_votes_and_a_voter_nine_seconds_late_replace_at_most_one_primary() -> TestResult {
    for tactic in [Tactic::HideBackupVotes, Tactic::Starve { node_count: 3 }] {
        let wait = check_late_voter(9, tactic)?.get_longest_wait();
        assert!(
            (from_s(9)..from_s(45)).contains(&wait),
            "{tactic:?}: {wait:?}"
        );
    }
    Ok(())
}

/// The late node loses its lease on the keys, so the master has no quorum without the hostile node.
#[test]
#[should_panic(expected = "a late voter ends views")]
fn hidden_votes_and_a_voter_twelve_seconds_late_replace_at_most_one_primary() {
    check_late_voter(12, Tactic::HideBackupVotes).unwrap();
}

/// Known issue: the wait for the distant node's view change and its vote take two round trips.
#[test]
#[should_panic(expected = "a silent successor stays")]
fn silent_successor_that_withholds_its_view_change_beside_a_round_trip_of_9_s_is_replaced_in_time()
{
    check_silent_successor(start_coarse_cluster_in_cooldown(10.0).unwrap(), 9, true).unwrap();
}

/// Outside the cooldown only 5 s of the wait for view changes are left out of the new-view timeout.
#[test]
fn correct_successor_stays_although_every_round_trip_takes_nine_seconds() -> TestResult {
    let mut simulation = start_coarse_cluster(4, 10.0)?;
    let nodes = list_nodes(&simulation);
    for _ in 0..18 {
        simulation.start_fault(build_link_delay(&nodes, &nodes, 250));
        simulation.run_for(from_s(2))?;
    }
    hide_master_votes(&mut simulation, vec![NodeId(3)]);
    simulation.run_for(from_s(30))?;
    simulation.resign_primary(simulation.get_master_primary());
    simulation.run_for(from_s(90))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover)]);
    Ok(())
}

/// Known issue: a backup commits a request that the late primary has yet to propose. The master's commit then
/// takes three slow syncs, so `request_age` fires.
#[test]
#[should_panic(expected = "a disk that turns slow before a late proposal ends a view")]
fn voter_whose_disk_turns_slow_before_a_late_proposal_replaces_no_primary() {
    // It depends on the phase of the other requests and of the heartbeats.
    for delay_ms in [300, 450, 600] {
        for onset_ms in (0..1000).step_by(80) {
            let rules = list_rules_after_onset(delay_ms, from_ms(onset_ms)).unwrap();
            assert!(
                rules.is_empty(),
                "a disk that turns slow before a late proposal ends a view: {rules:?}"
            );
        }
    }
}

/// The primary's messages take `delay_ms` longer, and a voter's disk turns slow `onset` after a request.
fn list_rules_after_onset(delay_ms: u64, onset: Duration) -> Result<Vec<Option<Rule>>, Violation> {
    let mut simulation = start_coarse_cluster_in_cooldown(1.0)?;
    hide_master_votes(&mut simulation, vec![NodeId(0)]);
    let (primary, nodes) = ([simulation.get_master_primary()], list_nodes(&simulation));
    simulation.start_fault(build_link_delay(&primary, &nodes, delay_ms));
    simulation.run_for(from_s(3))?;
    simulation.submit_probe(NodeId(2));
    simulation.run_for(onset)?;
    let (node, delay) = (NodeId(3), from_ms(1950));
    simulation.start_fault(Fault::SlowDisk { node, delay });
    simulation.run_for(from_s(10))?;
    Ok(list_rules(&simulation).split_off(1))
}
