//! P3 and P4 beside distant nodes, and on links that are slow or full.

use std::sync::Arc;

use dimora_sim::adversary::{Behavior, BehaviorSpec, Context, Verdict};
use dimora_sim::{Fault, Load, Simulation, SimulationConfig};
use dimora_types::{InstanceId, NodeId, PeerMessage, Progress, Rule, View, Votes};

use super::fixture::{
    P3_TIMEOUT, censor_one_bank, kill_master_primary, list_nodes, start_coarse_cluster,
    start_steady_load,
};
use crate::support::*;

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

/// Runs 300 requests/s of `size` transfers over downlinks of 3 Mbit/s.
pub fn check_full_links(size: u64, min_requests_per_s: u64) -> TestResult {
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
fn check_throttling_beside_distant_follower(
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

/// The master is ahead of the backups until it has lost their 16 s.
#[test]
#[should_panic(expected = "a slow primary stays")]
fn slow_primary_that_delays_the_backups_by_sixteen_seconds_is_replaced() {
    check_throttling_beside_distant_follower(4000, InstanceId(1)).unwrap();
}

/// The view ends in time, but each step of the takeover then waits for the distant node.
#[test]
#[should_panic(expected = "the first receipt follows the kill")]
fn receipts_resume_within_25_s_of_a_kill_beside_a_round_trip_of_six_seconds() {
    let mut simulation = start_coarse_cluster(4, 30.0).unwrap();
    let nodes = list_nodes(&simulation);
    for _ in 0..12 {
        simulation.start_fault(build_link_delay(&[NodeId(3)], &nodes, 500));
        simulation.run_for(from_s(1)).unwrap();
    }
    simulation.run_for(from_s(10)).unwrap();
    let killed_at = simulation.now();
    kill_master_primary(&mut simulation);
    simulation.run_for(from_s(60)).unwrap();
    let deadline = killed_at + from_s(5) + P3_TIMEOUT;
    assert!(simulation.record().replacements[0].at <= deadline);
    let mut completions = simulation.record().completions.iter();
    let first = completions.find(|it| it.view > View(0)).unwrap();
    assert!(
        first.completed_at <= deadline,
        "the first receipt follows the kill after {:?}",
        first.completed_at - killed_at
    );
}
