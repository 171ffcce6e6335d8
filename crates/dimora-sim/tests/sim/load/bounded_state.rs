//! What hostile nodes can make a correct one keep or send while nothing commits (T4).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dimora_consensus::{Effect, Input, JournalRecord, Recipient};
use dimora_sim::adversary::{Behavior, Context, Verdict};
use dimora_sim::{CrashKind, Fault, Simulation, SimulationConfig};
use dimora_types::*;

use crate::support::*;

const BACKUP: InstanceId = InstanceId(1);

/// As the backup's primary, sends a full window of proposals on each of two branches.
struct SplitBackup {
    window: Height,
    last_view: Option<InstanceView>,
}

impl Behavior for SplitBackup {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        let Input::Message {
            message: PeerMessage::Proposal(proposal),
            ..
        } = &input
        else {
            return Some(input);
        };
        (proposal.instance != BACKUP).then_some(input)
    }

    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        let first = match message {
            PeerMessage::Proposal(proposal) if proposal.instance == BACKUP => proposal,
            _ => return Verdict::Pass,
        };
        if self.last_view.replace(first.view) != Some(first.view) {
            for peer in context.identity.peers() {
                let mut content = first.content().clone();
                content.time = Some(Timestamp(u64::from(peer.0 % 2)));
                for _ in 0..self.window {
                    let proposal = context.identity.sign(content.clone());
                    content.parent = proposal.tip();
                    context.send_message(Recipient::Node(peer), PeerMessage::Proposal(proposal));
                }
            }
        }
        Verdict::Drop
    }
}

/// Records the most proposals of the backup that one checkpoint holds.
struct MeasureCheckpoints(Arc<AtomicUsize>);

impl Behavior for MeasureCheckpoints {
    fn filter_effect(&mut self, effect: Effect, _: &mut Context) -> Option<Effect> {
        if let Effect::Persist { writes, .. } = &effect {
            let is_proposal = |bytes: &&Vec<u8>| matches!(decode(bytes), Ok(JournalRecord::Proposal(it)) if it.instance == BACKUP);
            let count = writes.journal_records.iter().filter(is_proposal).count();
            self.0.fetch_max(count, Ordering::Relaxed);
        }
        Some(effect)
    }
}

#[test]
fn backup_that_never_commits_keeps_one_window_of_proposals() -> TestResult {
    let config = build_small_config(1, 10);
    let window = config.consensus.proposal_window;
    let mut simulation = Simulation::new(config);
    let get_primary = |rotation| {
        let view = InstanceView {
            master: View(0),
            rotation,
        };
        simulation.committee().get_primary(BACKUP, view)
    };
    for node in [0, 1, 2].map(get_primary) {
        simulation.mark_faulty(node);
        add_behavior(
            &simulation,
            node,
            SplitBackup {
                window,
                last_view: None,
            },
        );
    }
    let max_count = Arc::<AtomicUsize>::default();
    add_behavior(
        &simulation,
        NodeId(0),
        MeasureCheckpoints(max_count.clone()),
    );
    simulation.start_load(dimora_sim::Load::new(30.0));
    simulation.run_for(from_s(12))?;
    let backup = simulation
        .get_status(NodeId(0))
        .unwrap()
        .instances
        .remove(BACKUP.index());
    assert!(
        backup.view.rotation >= 4 && backup.committed_height == 0,
        "{backup:?}"
    );
    assert_eq!(max_count.load(Ordering::Relaxed), window as usize);
    Ok(())
}

/// Records the size of the largest message that the node sends.
struct MeasureMessages(Arc<AtomicUsize>);

impl Behavior for MeasureMessages {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        self.0.fetch_max(encode(message).len(), Ordering::Relaxed);
        Verdict::Pass
    }
}

fn build_chain(mut tip: Tip, length: usize) -> Vec<Link> {
    let build_link = |_| {
        let link = Link {
            parent: tip,
            content: Digest::default(),
        };
        tip = link.compute_tip();
        link
    };
    (0..length).map(build_link).collect()
}

/// Returns a certificate of `lane` with a vote vector of every node and the most links that a node
/// accepts.
fn build_longest_certificate(simulation: &Simulation, lane: NodeId) -> Arc<CutCertificate> {
    let (committee, links) = (
        simulation.committee(),
        build_chain(Tip::GENESIS, MAX_LINK_COUNT),
    );
    let (tip, last_tip) = (
        links[MAX_LINK_COUNT / 3].parent,
        links[MAX_LINK_COUNT - 1].compute_tip(),
    );
    let sign_vote_vector = |signer: NodeId| {
        let stored = if signer == NodeId(1) { last_tip } else { tip };
        simulation.get_identity(signer).sign(VoteVector {
            sequence: lane.0.into(),
            acks: vec![
                Ack {
                    stored,
                    verified_height: stored.height
                };
                committee.node_count()
            ],
            votes: vec![Votes::default(); committee.instance_count()],
        })
    };
    let vote_vector_indices = (0..committee.node_count() as u16).collect();
    Arc::new(CutCertificate {
        vote_vectors: committee.nodes().map(sign_vote_vector).collect(),
        lanes: vec![LaneProof {
            lane,
            tip,
            vote_vector_indices,
            links,
        }],
    })
}

#[test]
fn long_certificates_take_no_answer_of_31_nodes_past_the_message_limit() -> TestResult {
    let mut simulation = Simulation::new(SimulationConfig::new(2, MAX_NODE_COUNT));
    for node in simulation.committee().nodes().skip(1) {
        simulation.crash_node(node, CrashKind::Kill);
        simulation.mark_faulty(node);
    }
    let peers = simulation.committee().nodes().skip(1).collect();
    add_behavior(&simulation, NodeId(0), MirrorAnnouncements(peers));
    simulation.run_for(from_ms(50))?;
    let certificates = (simulation.committee().nodes()).map(|lane| {
        (
            1,
            PeerMessage::CutCertificate(build_longest_certificate(&simulation, lane)),
        )
    });
    let above_heights = vec![0; MAX_NODE_COUNT];
    let requests = [
        (2, PeerMessage::Probe { nonce: 1 }),
        (3, PeerMessage::Fetch(Fetch::Certified { above_heights })),
    ];
    let inputs = (certificates.chain(requests)).map(|(from, message)| Input::Message {
        from: NodeId(from),
        message,
    });
    let max_bytes = Arc::<AtomicUsize>::default();
    add_behavior(&simulation, NodeId(0), InjectInputs(inputs.collect()));
    add_behavior(&simulation, NodeId(0), MeasureMessages(max_bytes.clone()));
    simulation.run_for(from_ms(200))?;
    let expected_bytes = MAX_PEER_MESSAGE_BYTES / 2..MAX_PEER_MESSAGE_BYTES;
    assert!(
        expected_bytes.contains(&max_bytes.load(Ordering::Relaxed)),
        "{max_bytes:?}"
    );
    Ok(())
}

/// Node 2 lacks the batches of lane 0, so it logs no block, and acks the other lanes all the same.
#[test]
fn restart_with_a_log_far_behind_the_acks_keeps_the_limit_on_links() -> TestResult {
    for restarted_nodes in [&[2][..], &[0, 1, 2]] {
        let mut config = build_small_config(3, 4);
        (
            config.consensus.lane_window,
            config.consensus.proposal_window,
        ) = (4, 256);
        // A checkpoint would hold the peers' acks, which certify the batches again.
        config.consensus.checkpoint_bytes = usize::MAX;
        let (mut simulation, _) = start_cluster(config)?;
        let adversary = simulation.get_adversary(NodeId(2)).clone();
        let filter = adversary.start_custom(Box::new(DropInputs(
            |message| matches!(message, PeerMessage::Batch(it) if it.lane() == NodeId(0)),
        )));
        simulation.submit_probe(NodeId(0));
        simulation.run_for(from_ms(500))?;
        // Every certificate now needs the ack of node 2.
        simulation.crash_node(NodeId(3), CrashKind::Kill);
        for _ in 0..40 {
            simulation.submit_probe(NodeId(1));
            simulation.run_for(from_ms(50))?;
        }
        // A peer's next certificate would shorten the chain before it is checked.
        let sides = (0..4).map(|index| vec![NodeId(index)]).collect();
        let partition = simulation.start_fault(Fault::Partition { sides });
        for index in restarted_nodes {
            simulation.restart_node(NodeId(*index), CrashKind::Kill, from_ms(10));
        }
        simulation.run_for(from_ms(200))?;
        adversary.stop(filter);
        simulation.stop_fault(partition);
        simulation.check_progress(from_s(10))?;
    }
    Ok(())
}

/// Each view that ends adds a node's evidence to its lane. The run with commits is the control.
#[test]
fn evidence_of_views_without_a_commit_stays_within_the_lane_budget() -> TestResult {
    for has_commits in [true, false] {
        let mut config = SimulationConfig::new(5, 4).with_interval(from_ms(20));
        config.consensus.lane_budget_bytes = 2 << 10;
        let mut simulation = Simulation::new(config);
        simulation.run_for(from_s(1))?;
        let is_master_proposal = |message: &PeerMessage| matches!(message, PeerMessage::Proposal(it) if it.instance.is_master());
        let nodes = simulation.committee().nodes().filter(|_| !has_commits);
        let filters: Vec<_> = nodes
            .map(|node| {
                (
                    node,
                    simulation
                        .get_adversary(node)
                        .start_custom(Box::new(DropInputs(is_master_proposal))),
                )
            })
            .collect();
        for _ in 0..30 {
            simulation.resign_primary(simulation.get_master_primary());
            simulation.run_for(from_ms(200))?;
        }
        let view = simulation.get_view();
        assert!(view >= View(30));
        for (node, filter) in filters {
            simulation.get_adversary(node).stop(filter);
        }
        // Every node's evidence of every view is ordered in the end.
        let expected_count = 4 * view.0 as usize;
        assert!(simulation.run_until(from_s(20), |it| {
            let requests = it.history().blocks().flat_map(|block| block.requests());
            let is_evidence = |it: &&SignedRequest| matches!(it.submitter(), Submitter::Node(_));
            requests.filter(is_evidence).count() >= expected_count
        })?);
    }
    Ok(())
}
