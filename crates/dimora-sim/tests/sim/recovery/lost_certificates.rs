//! A restart loses certificates: those of the lanes, which a forked lane cannot form again, and the master's.

use dimora_consensus::CutContext;
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Load, Simulation, SimulationConfig, Violation};
use dimora_types::{Batch, InstanceId, NodeId, PeerMessage, Rule};

use crate::recovery::lane_epochs::EndFirstEpoch;
use crate::support::*;

/// Sends `victim` another batch than the others, and nothing that could correct it.
struct ForkLane {
    victim: NodeId,
}

impl Behavior for ForkLane {
    fn filter_send(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> Verdict {
        match message {
            PeerMessage::Batch(batch) if peer == self.victim => {
                let fork = Batch::new(batch.lane(), batch.parent(), batch.timestamp(), Vec::new());
                Verdict::Replace(PeerMessage::Batch(context.identity.sign(fork)))
            }
            _ => Verdict::Pass,
        }
    }
}

struct ForkedCluster {
    simulation: Simulation,
    master: NodeId,
    backup: NodeId,
    owner: NodeId,
    victim: NodeId,
}

impl ForkedCluster {
    fn start(seed: u64) -> Result<Self, Violation> {
        // A checkpoint would save the owner's ack.
        let mut config = build_small_config(seed, 4);
        config.consensus.checkpoint_bytes = usize::MAX;
        let mut simulation = Simulation::new(config);
        simulation.check_progress(from_s(5))?;
        let [master, backup] = [0, 1].map(|index| simulation.get_primary(InstanceId(index)));
        let mut others =
            (simulation.committee().nodes()).filter(|node| ![master, backup].contains(node));
        let (owner, victim) = others.next().zip(others.next()).expect("4 nodes run");
        simulation.mark_faulty(owner);
        let behavior = Box::new(ForkLane { victim });
        simulation.get_adversary(owner).start_custom(behavior);
        Ok(Self {
            simulation,
            master,
            backup,
            owner,
            victim,
        })
    }

    /// Certifies one branch of the fork while `nodes` drop messages, and then cuts the power. The
    /// owner stays down, so that its ack is missing.
    fn cut_power(&mut self, nodes: &[NodeId], is_dropped: fn(&PeerMessage) -> bool) -> TestResult {
        let simulation = &mut self.simulation;
        let start_filter = |node: &NodeId| {
            let handle = simulation.get_adversary(*node).clone();
            (
                handle.start_custom(Box::new(DropInputs(is_dropped))),
                handle,
            )
        };
        let filters: Vec<_> = nodes.iter().map(start_filter).collect();
        let request = simulation.submit_probe(self.owner);
        simulation.run_for(from_ms(450))?;
        assert!(simulation.is_pending(&request));
        simulation.crash_node(self.owner, CrashKind::PowerLoss);
        for node in [self.master, self.backup, self.victim] {
            simulation.restart_node(node, CrashKind::PowerLoss, from_ms(500));
        }
        filters.iter().for_each(|(id, handle)| handle.stop(*id));
        Ok(())
    }

    fn check_replacements(&mut self, expected_rules: &[Option<Rule>]) -> TestResult {
        let simulation = &mut self.simulation;
        simulation.run_for(from_s(2))?;
        let request = simulation.submit_probe(self.master);
        let is_answered = simulation.run_until(from_s(1), |s| !s.is_pending(&request))?;
        simulation.run_for(from_s(15))?;
        let replacements = &simulation.record().replacements;
        let rules: Vec<_> = replacements.iter().map(|it| it.rule).collect();
        assert!(is_answered, "{replacements:?}");
        assert_eq!(rules, expected_rules);
        Ok(())
    }
}

fn is_proposal_or_certificate(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Proposal(_) | PeerMessage::CutCertificate(_)
    )
}

#[test]
fn primary_resigns_if_its_last_proposal_has_lost_its_certificate() -> TestResult {
    let mut cluster = ForkedCluster::start(1)?;
    let nodes: Vec<_> = cluster.simulation.committee().nodes().collect();
    cluster.cut_power(&nodes, is_proposal_or_certificate)?;
    cluster.check_replacements(&[Some(Rule::Resignation)])
}

/// The origin of the next epoch is higher than the proposed tip, but does not prove it.
#[test]
fn primary_resigns_although_the_lane_of_its_unproven_proposal_starts_a_new_epoch() -> TestResult {
    let mut cluster = ForkedCluster::start(1)?;
    let nodes: Vec<_> = cluster.simulation.committee().nodes().collect();
    cluster.cut_power(&nodes, is_proposal_or_certificate)?;
    let (simulation, owner) = (&mut cluster.simulation, cluster.owner);
    add_behavior(simulation, owner, EndFirstEpoch);
    // Without its peers' acks the owner cannot form the certificate again.
    let is_ack = |message: &PeerMessage| matches!(message, PeerMessage::VoteVector(_));
    add_behavior(simulation, owner, DropInputs(is_ack));
    simulation.run_for(from_ms(500))?;
    simulation.start_node(owner);
    cluster.check_replacements(&[Some(Rule::Resignation)])
}

/// Proposes nothing, like a primary that has not yet seen the certificate.
struct ProposeNothing;

impl Behavior for ProposeNothing {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [u64]) {
        heights.copy_from_slice(&context.parent.heights());
    }
}

#[test]
fn master_stays_although_a_backup_has_committed_a_batch_that_has_lost_its_certificate() -> TestResult
{
    let mut cluster = ForkedCluster::start(2)?;
    let handle = cluster.simulation.get_adversary(cluster.master).clone();
    let behavior = handle.start_custom(Box::new(ProposeNothing));
    cluster.cut_power(&[cluster.victim], |message| {
        matches!(message, PeerMessage::CutCertificate(_))
    })?;
    handle.stop(behavior);
    cluster.check_replacements(&[])
}

/// The blocks that the node lacks have no replies, so only a new commit can prove them.
#[test]
fn rejoining_node_votes_if_its_missing_blocks_have_no_proof() -> TestResult {
    for node_count in [4, 7] {
        let config = SimulationConfig::new(1, node_count).with_interval(from_ms(20));
        let mut simulation = Simulation::new(config);
        let nodes: Vec<_> = simulation.committee().nodes().collect();
        let (restarted, stopped) = nodes.split_at(simulation.committee().quorum());
        let lagging = restarted[restarted.len() - 1];
        let load = simulation.start_load(Load::new(100.0));
        simulation.run_for(from_s(1))?;
        simulation.crash_node(lagging, CrashKind::Kill);
        let start_filter = |node: &NodeId| {
            let handle = simulation.get_adversary(*node).clone();
            let filter = DropInputs(|message| matches!(message, PeerMessage::Reply(_)));
            (handle.start_custom(Box::new(filter)), handle)
        };
        let filters: Vec<_> = nodes.iter().map(start_filter).collect();
        let end_height = simulation.history().height() + 150;
        assert!(simulation.run_until(from_s(10), |it| it.history().height() >= end_height)?);
        simulation.stop_load(load);
        for node in restarted.iter().chain(stopped).filter(|it| **it != lagging) {
            simulation.crash_node(*node, CrashKind::Kill);
        }
        filters.iter().for_each(|(id, handle)| handle.stop(*id));
        // The votes that are still in transit would form a commit certificate.
        simulation.run_for(from_s(1))?;
        restarted.iter().for_each(|it| simulation.start_node(*it));
        let has_caught_up = |it: &Simulation| get_block_height(it, lagging) > end_height;
        assert!(simulation.run_until(from_s(10), has_caught_up)?);
        simulation.check_progress(from_s(10))?;
    }
    Ok(())
}
