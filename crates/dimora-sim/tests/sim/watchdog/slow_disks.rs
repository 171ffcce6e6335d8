//! P3 and P4 in clusters whose links, disks or clocks are far from the reference.

use std::sync::Arc;
use std::time::Duration;

use dimora_sim::adversary::coalition::{Strategy, Tactic};
use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Targets, Verdict};
use dimora_sim::{CrashKind, Fault, LinkConditions, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{BankId, InstanceId, NodeId, PeerMessage, Progress, Rule, View, Votes};

use crate::support::*;

pub const P3_TIMEOUT: Duration = from_s(20);

pub fn start_steady_load(node_count: usize) -> Result<Simulation, Violation> {
    let config = SimulationConfig::new(1, node_count).with_interval(from_ms(20));
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(30.0));
    simulation.run_for(from_s(1))?;
    Ok(simulation)
}

/// The master is in view 1.
pub fn start_cluster_in_cooldown(node_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_steady_load(node_count)?;
    start_cooldown(&mut simulation)?;
    simulation.run_for(from_s(3))?;
    assert_eq!(simulation.get_view(), View(1));
    Ok(simulation)
}

/// The `members` vote only in the backups, and complain about every correct primary.
pub fn hide_master_votes(simulation: &mut Simulation, members: Vec<NodeId>) {
    let strategy = Strategy {
        tactics: vec![Tactic::Accuse, Tactic::HideMasterVotes],
        terms: Vec::new(),
    };
    simulation.start_fault(Fault::Coalition { members, strategy });
}

pub fn list_nodes(simulation: &Simulation) -> Vec<NodeId> {
    simulation.committee().nodes().collect()
}

fn slow_all_disks(simulation: &mut Simulation, delay_ms: u64) {
    for node in list_nodes(simulation) {
        let delay = from_ms(delay_ms);
        simulation.start_fault(Fault::SlowDisk { node, delay });
    }
}

fn censor_one_bank(simulation: &mut Simulation) {
    let targets = Targets {
        payers: vec![BankId(5)],
        payees: Vec::new(),
    };
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Censor {
            targets,
            delay_ms: None,
        },
    });
    let filter = DropInputs(|it| matches!(it, PeerMessage::Complaint { .. }));
    add_behavior(simulation, simulation.get_master_primary(), filter);
}

pub fn kill_master_primary(simulation: &mut Simulation) {
    simulation.crash_node(simulation.get_master_primary(), CrashKind::Kill);
}

#[test]
fn faulty_primary_is_replaced_once_although_the_quorum_needs_a_distant_node() -> TestResult {
    for start_fault in [kill_master_primary, censor_one_bank] {
        for (outgoing_ms, incoming_ms) in [(1000, 0), (0, 1000), (1500, 1500)] {
            let mut simulation = start_steady_load(4)?;
            let (distant, nodes) = ([NodeId(3)], list_nodes(&simulation));
            simulation.start_fault(build_link_delay(&distant, &nodes, outgoing_ms));
            simulation.start_fault(build_link_delay(&nodes, &distant, incoming_ms));
            simulation.run_for(from_s(5))?;
            start_fault(&mut simulation);
            let case = format!("outgoing_ms {outgoing_ms}, incoming_ms {incoming_ms}");
            let is_replaced = simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(0))?;
            assert!(is_replaced, "{case}");
            simulation.check_progress(from_s(40))?;
            assert_eq!(list_rules(&simulation).len(), 1, "{case}");
        }
    }
    Ok(())
}

#[test]
fn slow_disks_replace_no_primary_and_no_successor() -> TestResult {
    for delay_ms in [450, 900, 1200] {
        let mut simulation = start_steady_load(7)?;
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(30))?;
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_s(30))?;
        simulation.check_progress(from_s(30))?;
        let rules = list_rules(&simulation);
        assert_eq!(rules, [Some(Rule::Handover)], "delay_ms {delay_ms}");
    }
    Ok(())
}

#[test]
fn censoring_primary_on_slow_disks_is_replaced_once() -> TestResult {
    let mut simulation = start_steady_load(7)?;
    slow_all_disks(&mut simulation, 900);
    simulation.run_for(from_s(10))?;
    censor_one_bank(&mut simulation);
    assert!(simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(0))?);
    simulation.check_progress(from_s(40))?;
    assert_eq!(list_rules(&simulation).len(), 1);
    Ok(())
}

/// The delay ends at once, while the batches that it has delayed are still uncommitted.
#[test]
fn slow_links_replace_no_primary_when_they_start_or_end() -> TestResult {
    let mut simulation = start_steady_load(7)?;
    let nodes = list_nodes(&simulation);
    for delay_ms in [900, 300, 900] {
        let fault = simulation.start_fault(build_link_delay(&nodes, &nodes, delay_ms));
        simulation.run_for(from_s(5))?;
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_s(10))?;
        simulation.stop_fault(fault);
        simulation.run_for(from_s(20))?;
    }
    assert_eq!(list_rules(&simulation), [Some(Rule::Handover); 3]);
    Ok(())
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

/// Runs 300 requests/s of `size` transfers over downlinks of 3 Mbit/s.
fn check_full_links(size: u64, min_requests_per_s: u64) -> TestResult {
    const DURATION_S: u64 = 30;
    let mut simulation = Simulation::new(SimulationConfig::new(1, 7));
    simulation.check_progress(from_s(5))?;
    for node in list_nodes(&simulation) {
        let bytes_per_s = 3e6 / 8.0;
        simulation.start_fault(Fault::SlowDownlink { node, bytes_per_s });
    }
    simulation.start_load(Load {
        size: size..=size,
        ..Load::new(300.0)
    });
    simulation.run_for(from_s(DURATION_S))?;
    let requests_per_s = simulation.record().completions.len() as u64 / DURATION_S;
    assert!(
        requests_per_s >= min_requests_per_s,
        "full links settle {requests_per_s} requests/s"
    );
    simulation.heal_benign_faults();
    simulation.check_progress(from_s(10))?;
    let rules = list_rules(&simulation);
    assert!(rules.len() <= 1, "{rules:?}");
    Ok(())
}

/// The links carry the requests, but not the votes at their usual rate.
#[test]
fn full_links_replace_at_most_one_primary_and_stay_useful() -> TestResult {
    check_full_links(1, 270)
}

/// The links carry about two thirds of the requests.
#[test]
fn load_beyond_the_links_is_shed() -> TestResult {
    check_full_links(30, 150)
}

/// A node shrinks its banks' shares while `certification_delay_ms` is above 100.
#[test]
fn slow_node_that_the_quorum_needs_is_no_overload() -> TestResult {
    let (slow_node, delay) = (NodeId(2), from_ms(400));
    let nodes = [0, 1, 2, 3].map(NodeId);
    for fault in [
        build_link_delay(&[slow_node], &nodes, 400),
        Fault::SlowDisk {
            node: slow_node,
            delay,
        },
    ] {
        let mut simulation = start_steady_load(4)?;
        simulation.crash_node(NodeId(3), CrashKind::Kill);
        simulation.start_fault(fault.clone());
        simulation.run_for(from_s(22))?;
        let mut overloaded_count = 0;
        for _ in 0..100 {
            simulation.submit_probe(NodeId(1));
            simulation.run_for(from_ms(100))?;
            let status = simulation.get_status(NodeId(1)).expect("the node runs");
            overloaded_count += usize::from(status.certification_delay_ms > 100);
        }
        assert!(
            overloaded_count <= 25,
            "{fault:?}: {overloaded_count} of 100 samples"
        );
    }
    Ok(())
}

/// The link carries about two thirds of the load.
#[test]
fn narrow_link_of_a_node_that_the_quorum_needs_stays_useful() {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.check_progress(from_s(5)).unwrap();
    simulation.crash_node(NodeId(3), CrashKind::Kill);
    simulation.start_fault(Fault::SlowDownlink {
        node: NodeId(2),
        bytes_per_s: 2e6 / 8.0,
    });
    simulation.start_load(Load {
        size: 30..=30,
        ..Load::new(300.0)
    });
    simulation.run_for(from_s(20)).unwrap();
    let requests_per_s = simulation.record().completions.len() / 20;
    assert!(
        requests_per_s >= 100,
        "a narrow link stalls the ledger: {requests_per_s} requests/s"
    );
    assert_eq!(list_rules(&simulation), []);
}

struct OverstateLatency;

impl Behavior for OverstateLatency {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        let PeerMessage::Progress(progress) = message else {
            return Verdict::Pass;
        };
        let echoes = progress.echoed_uptimes_ms.iter();
        Verdict::Replace(PeerMessage::Progress(Arc::new(Progress {
            echoed_uptimes_ms: echoes.map(|uptime_ms| uptime_ms / 2).collect(),
            sync_ms: u64::MAX,
            ..Progress::clone(progress)
        })))
    }
}

#[test]
fn false_latencies_of_f_nodes_neither_slow_the_cluster_nor_keep_a_primary() -> TestResult {
    let mut simulation = start_steady_load(7)?;
    for node in [simulation.get_master_primary(), NodeId(5)] {
        simulation.mark_faulty(node);
        add_behavior(&simulation, node, OverstateLatency);
    }
    let started_at = simulation.now();
    simulation.run_for(from_s(10))?;
    let wait = simulation.get_longest_wait_since(started_at);
    assert!(wait < from_ms(500), "{wait:?}");
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Throttle { ratio: 0.0 },
    });
    assert!(simulation.run_until(from_ms(1800), |it| it.get_view() > View(0))?);
    Ok(())
}

/// Returns a cluster for runs of minutes, whose proposal window holds 5 s as in production.
pub fn start_coarse_cluster(
    node_count: usize,
    requests_per_s: f64,
) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1, node_count).with_interval(from_ms(40));
    config.consensus.proposal_window = 128;
    config.checkpoint_sync_count = 3;
    let mut simulation = Simulation::new(config);
    simulation.check_progress(from_s(5))?;
    simulation.start_load(Load::new(requests_per_s));
    simulation.run_for(from_s(1))?;
    Ok(simulation)
}

/// A proposal is sent after one sync and prepared after up to two more, and its time expires after 5 s.
#[test]
fn disks_with_syncs_of_six_seconds_end_at_most_one_view() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    slow_all_disks(&mut simulation, 6000);
    simulation.run_for(from_s(180))?;
    let rules = list_rules(&simulation);
    assert!(rules.len() <= 1, "views end on very slow disks: {rules:?}");
    let settled_count = simulation.record().completions.len();
    assert!(settled_count >= 30 * 60, "{settled_count}");
    Ok(())
}

#[test]
fn successor_on_very_slow_disks_stays_also_when_they_recover() -> TestResult {
    for delay_ms in [2500, 4000, 9000] {
        let mut simulation = start_coarse_cluster(4, 2.0)?;
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(60))?;
        let (earlier_count, started_at) = (list_rules(&simulation).len(), simulation.now());
        simulation.resign_primary(simulation.get_master_primary());
        simulation.run_for(from_ms(40 * delay_ms))?;
        let last_completion = simulation.record().completions.last();
        let is_settling = last_completion.is_some_and(|it| it.submitted_at > started_at);
        assert!(is_settling, "delay_ms {delay_ms}");
        simulation.heal_benign_faults();
        simulation.check_progress(from_s(40))?;
        simulation.run_for(from_s(10))?;
        let rules = list_rules(&simulation);
        assert!(earlier_count <= 1, "delay_ms {delay_ms}: {rules:?}");
        assert_eq!(
            rules[earlier_count..],
            [Some(Rule::Handover)],
            "delay_ms {delay_ms}"
        );
    }
    Ok(())
}

/// Hides the hostile node's master votes, and delays a correct node's messages by `delay_s`.
pub fn check_late_voter(delay_s: u64, tactic: Tactic) -> Result<Simulation, Violation> {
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

/// The distant follower has no fast rule in effect, and the primary does not complain.
#[test]
fn slow_primary_is_replaced_in_the_cooldown_beside_a_distant_follower() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4));
    simulation.start_load(Load::new(200.0));
    simulation.run_for(from_s(2))?;
    start_cooldown(&mut simulation)?;
    let (distant, nodes) = ([NodeId(3)], list_nodes(&simulation));
    simulation.start_fault(build_link_delay(&distant, &nodes, 1500));
    simulation.start_fault(build_link_delay(&nodes, &distant, 1500));
    simulation.run_for(from_s(10))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Lag)]);
    simulation.start_fault(Fault::Hostile {
        node: simulation.get_master_primary(),
        behavior: BehaviorSpec::Throttle { ratio: 0.78 },
    });
    let started_at = simulation.now();
    let get_backup_height = |simulation: &Simulation| {
        let status = simulation.get_status(NodeId(0)).expect("the node runs");
        status.instances[1].committed_height
    };
    simulation.run_for(from_s(5))?;
    let height = get_backup_height(&simulation);
    simulation.run_for(from_s(2))?;
    let commit_count = get_backup_height(&simulation) - height;
    assert!(commit_count >= 50, "the backup made {commit_count} commits");
    simulation.run_until(from_s(60), |it| it.get_view() > View(1))?;
    let duration = simulation.now() - started_at;
    assert!(duration <= from_s(10) + P3_TIMEOUT, "{duration:?}");
    Ok(())
}

/// Throttles the master in the cooldown beside a follower that is `delay_ms` away, and requires the
/// replacement that P3 promises. The primary does not vote in `hidden_instance`.
pub fn check_throttling_beside_distant_follower(
    delay_ms: u64,
    hidden_instance: InstanceId,
) -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(1, 4).with_interval(from_ms(20)));
    simulation.start_load(Load::new(100.0));
    simulation.run_for(from_s(2))?;
    start_cooldown(&mut simulation)?;
    let (distant, nodes) = ([NodeId(3)], list_nodes(&simulation));
    simulation.start_fault(build_link_delay(&distant, &nodes, delay_ms));
    simulation.start_fault(build_link_delay(&nodes, &distant, delay_ms));
    simulation.run_for(from_s(10))?;
    let (node, behavior) = (
        simulation.get_master_primary(),
        BehaviorSpec::Throttle { ratio: 0.78 },
    );
    simulation.start_fault(Fault::Hostile { node, behavior });
    add_behavior(&simulation, node, OverstateLatency);
    add_behavior(&simulation, node, HideVotes(hidden_instance));
    // Backups that need the distant follower resume after two of its round trips.
    let backup_delay = from_ms(4 * delay_ms) * u32::from(!hidden_instance.is_master());
    let timeout = backup_delay + from_s(10) + P3_TIMEOUT;
    let is_replaced = simulation.run_until(timeout, |it| it.get_view() > View(1))?;
    assert!(is_replaced, "a slow primary stays for {timeout:?}");
    Ok(())
}

/// Neither votes in the instance nor complains.
struct HideVotes(InstanceId);

impl Behavior for HideVotes {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        match message {
            PeerMessage::VoteVector(vote_vector)
                if vote_vector.signer() == context.identity.node =>
            {
                let mut content = vote_vector.content().clone();
                content.votes[self.0.index()] = Votes::default();
                Verdict::Replace(PeerMessage::VoteVector(context.identity.sign(content)))
            }
            PeerMessage::PrepareCertificate(certificate)
            | PeerMessage::CommitCertificate(certificate)
                if certificate.proposal.instance == self.0 =>
            {
                Verdict::Drop
            }
            PeerMessage::Complaint { .. } => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// Each commit waits for the distant follower, so the backups' votes are suspended most of the time.
#[test]
fn slow_primary_that_always_has_a_proposal_in_flight_is_replaced() -> TestResult {
    [500, 1100, 4000].into_iter().try_for_each(|delay_ms| {
        check_throttling_beside_distant_follower(delay_ms, InstanceId::MASTER)
    })
}

#[test]
fn slow_primary_that_delays_the_backups_is_replaced() -> TestResult {
    check_throttling_beside_distant_follower(1100, InstanceId(1))
}

/// Slows all disks for 15 s, `onset_count` times. The primary's messages take `distance_ms` longer.
fn list_rules_after_onsets(
    delay_ms: u64,
    onset_count: usize,
    distance_ms: u64,
) -> Result<Vec<Option<Rule>>, Violation> {
    let mut simulation = start_steady_load(4)?;
    let nodes = list_nodes(&simulation);
    for _ in 0..onset_count {
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(15))?;
        simulation.heal_benign_faults();
        let primary = [simulation.get_master_primary()];
        simulation.start_fault(build_link_delay(&primary, &nodes, distance_ms));
        simulation.run_for(from_s(7))?;
    }
    Ok(list_rules(&simulation))
}

/// A proposal that was dated before the disks turned slow is over 5 s old when it leaves.
#[test]
fn syncs_that_suddenly_take_six_seconds_end_at_most_one_view() -> TestResult {
    let rules = list_rules_after_onsets(6000, 10, 0)?;
    assert!(rules.len() <= 1, "each onset ends a view: {rules:?}");
    Ok(())
}

/// The backup has committed batches for which the master still needs two rounds of slow votes.
#[test]
fn syncs_that_turn_slow_while_a_backup_is_ahead_end_no_view() -> TestResult {
    assert_eq!(list_rules_after_onsets(2400, 4, 150)?, []);
    Ok(())
}

/// Slows all disks by `delay_ms` five times in the cooldown. The primary receives its messages 150 ms
/// late, so at each onset a backup can have committed a batch that the primary has yet to propose.
fn check_onsets_before_a_proposal(delay_ms: u64) -> TestResult {
    let mut simulation = start_steady_load(4)?;
    start_cooldown(&mut simulation)?;
    let nodes = list_nodes(&simulation);
    for _ in 0..5 {
        let primary = [simulation.get_master_primary()];
        simulation.start_fault(build_link_delay(&nodes, &primary, 150));
        simulation.run_for(from_s(15))?;
        slow_all_disks(&mut simulation, delay_ms);
        simulation.run_for(from_s(20))?;
        simulation.heal_benign_faults();
    }
    let rules = &list_rules(&simulation)[1..];
    assert!(
        rules.is_empty(),
        "onsets of slow syncs end views: delay_ms {delay_ms}, {rules:?}"
    );
    Ok(())
}

/// The group commit after the one in flight must carry the proposal, and not only blocks.
#[test]
fn syncs_that_turn_slow_before_a_proposal_end_no_view() -> TestResult {
    check_onsets_before_a_proposal(1800)
}

/// The first slow sync exceeds `DISK_TIMEOUT`, and the primary must vote again before the second.
#[test]
fn disks_that_stall_before_a_proposal_end_no_view() -> TestResult {
    check_onsets_before_a_proposal(2800)
}

/// The proposal leaves after two syncs, which exceed 5 s.
#[test]
fn syncs_that_suddenly_take_four_seconds_before_a_proposal_end_no_view() -> TestResult {
    check_onsets_before_a_proposal(4000)
}

#[test]
fn silent_primary_is_replaced_in_time_although_the_disks_turn_slow() -> TestResult {
    for delay_ms in [2400, 4000] {
        let mut simulation = start_steady_load(4)?;
        start_cooldown(&mut simulation)?;
        simulation.run_for(from_s(1))?;
        simulation.start_fault(Fault::Hostile {
            node: simulation.get_master_primary(),
            behavior: BehaviorSpec::Throttle { ratio: 0.0 },
        });
        simulation.run_for(from_ms(500))?;
        slow_all_disks(&mut simulation, delay_ms);
        let is_replaced = simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(1))?;
        assert!(is_replaced, "delay_ms {delay_ms}");
    }
    Ok(())
}

/// Every 8 s one sync takes 3 s. The backups must not follow the master in between.
#[test]
fn slow_primary_is_replaced_in_time_between_single_slow_syncs() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    for index in 0..4 {
        if index == 1 {
            simulation.start_fault(Fault::Hostile {
                node: simulation.get_master_primary(),
                behavior: BehaviorSpec::Throttle { ratio: 0.7 },
            });
        }
        slow_all_disks(&mut simulation, 3000);
        simulation.run_for(from_ms(300))?;
        simulation.heal_benign_faults();
        simulation.run_for(from_ms(7700))?;
    }
    assert_eq!(simulation.get_view(), View(1));
    Ok(())
}

/// In each `period_ms` two syncs in a row take 3 s each. P3 allows 10 s of measurement and 20 s more.
fn check_slow_primary_between_pairs(period_ms: u64) -> TestResult {
    for start_s in [2, 4, 7, 10] {
        let mut simulation = start_steady_load(4)?;
        let start_ms = period_ms + start_s * 1000;
        for time_ms in (0..start_ms + 30_000).step_by(200) {
            match time_ms % period_ms {
                0 => slow_all_disks(&mut simulation, 3000),
                3400 => simulation.heal_benign_faults(),
                _ => {}
            }
            if time_ms == start_ms {
                assert_eq!(simulation.get_view(), View(0));
                simulation.start_fault(Fault::Hostile {
                    node: simulation.get_master_primary(),
                    behavior: BehaviorSpec::Throttle { ratio: 0.75 },
                });
            }
            simulation.run_for(from_ms(200))?;
        }
        let view = simulation.get_view();
        assert!(view > View(0), "the primary stays with start_s {start_s}");
        assert_eq!(view, View(1));
    }
    Ok(())
}

#[test]
fn slow_primary_is_replaced_in_time_between_pairs_of_slow_syncs() -> TestResult {
    check_slow_primary_between_pairs(12_000)
}

#[test]
fn slow_primary_is_replaced_in_time_between_frequent_pairs_of_slow_syncs() -> TestResult {
    check_slow_primary_between_pairs(7000)
}

/// A proposal takes 3 to 6 s, and the primary falls behind by no more than that in 30 s.
#[test]
fn slow_primary_is_replaced_in_time_although_every_sync_takes_three_seconds() -> TestResult {
    for (ratio, is_in_cooldown) in [(0.6, false), (0.79, false), (0.6, true), (0.79, true)] {
        let mut simulation = start_steady_load(4)?;
        if is_in_cooldown {
            start_cooldown(&mut simulation)?;
        }
        let view = simulation.get_view();
        slow_all_disks(&mut simulation, 3000);
        simulation.run_for(from_s(30))?;
        assert_eq!(simulation.get_view(), view);
        let node = simulation.get_master_primary();
        let behavior = BehaviorSpec::Throttle { ratio };
        simulation.start_fault(Fault::Hostile { node, behavior });
        let filter = DropInputs(|it| matches!(it, PeerMessage::Complaint { .. }));
        add_behavior(&simulation, node, filter);
        let is_replaced =
            simulation.run_until(from_s(10) + P3_TIMEOUT, |it| it.get_view() > view)?;
        assert!(
            is_replaced,
            "ratio {ratio}, is_in_cooldown {is_in_cooldown}"
        );
    }
    Ok(())
}

#[test]
fn killed_primary_on_very_slow_disks_is_replaced_in_time() -> TestResult {
    let mut simulation = start_coarse_cluster(4, 2.0)?;
    slow_all_disks(&mut simulation, 6000);
    simulation.run_for(from_s(60))?;
    let view = simulation.get_view();
    kill_master_primary(&mut simulation);
    assert!(simulation.run_until(P3_TIMEOUT, |it| it.get_view() > view)?);
    Ok(())
}

/// Any 2f+1 complaints include one of a correct node that has complained in the earlier view.
#[test]
fn node_that_missed_a_replacement_and_an_accuser_do_not_end_the_cooldown() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    simulation.restart_node(NodeId(0), CrashKind::Kill, from_s(2));
    simulation.run_for(from_s(6))?;
    simulation.start_fault(Fault::Coalition {
        members: vec![NodeId(2)],
        strategy: Strategy {
            tactics: vec![Tactic::Accuse],
            terms: Vec::new(),
        },
    });
    let node = simulation.get_master_primary();
    let pause = simulation.start_fault(Fault::Pause { node });
    simulation.run_for(from_s(3))?;
    simulation.stop_fault(pause);
    simulation.check_progress(from_s(5))?;
    assert_eq!(list_rules(&simulation), [Some(Rule::Unreachable)]);
    Ok(())
}

/// Announces its master proposals at once, and never sends them.
struct WithholdProposals;

impl Behavior for WithholdProposals {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        match message {
            PeerMessage::Proposal(proposal) if proposal.instance.is_master() => Verdict::Drop,
            _ => Verdict::Pass,
        }
    }
}

/// An announced digest keeps the time of a proposal valid, but the watchdog does not count it.
#[test]
fn primary_that_only_announces_its_proposals_on_slow_disks_is_replaced() -> TestResult {
    let mut simulation = start_steady_load(4)?;
    slow_all_disks(&mut simulation, 1500);
    simulation.run_for(from_s(20))?;
    let node = simulation.get_master_primary();
    simulation.mark_faulty(node);
    add_behavior(&simulation, node, WithholdProposals);
    assert!(simulation.run_until(P3_TIMEOUT, |it| it.get_view() > View(0))?);
    Ok(())
}

/// The restarted voters have no excess latency, and refuse the proposals that the slow syncs have delayed.
#[test]
fn voters_that_restart_after_slow_syncs_replace_no_primary() -> TestResult {
    for (delay_ms, restart_ms) in [(2100, 8400), (2600, 9400), (3000, 8400)] {
        let mut simulation = start_steady_load(4)?;
        let (nodes, delay) = (list_nodes(&simulation), from_ms(delay_ms));
        let faults: Vec<_> = (nodes.iter())
            .map(|&node| simulation.start_fault(Fault::SlowDisk { node, delay }))
            .collect();
        simulation.run_for(from_ms(restart_ms))?;
        let primary = simulation.get_master_primary();
        for node in nodes.into_iter().filter(|node| *node != primary) {
            simulation.restart_node(node, CrashKind::Kill, from_ms(400));
        }
        simulation.run_for(from_ms(300))?;
        for fault in faults {
            simulation.stop_fault(fault);
        }
        simulation.check_progress(from_s(20))?;
        let rules = list_rules(&simulation);
        let is_resignation = |rule: &Option<Rule>| *rule == Some(Rule::Resignation);
        assert!(
            rules.len() <= 1 && rules.iter().all(is_resignation),
            "delay_ms {delay_ms}: {rules:?}"
        );
    }
    Ok(())
}
