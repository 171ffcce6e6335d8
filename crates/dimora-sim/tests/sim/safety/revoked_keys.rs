//! A revoked key proves nothing, and the certificates that hold it stop nothing (T2).

use std::sync::Arc;

use dimora_consensus::Input;
use dimora_sim::adversary::Identity;
use dimora_sim::{CrashKind, DiskDamage, Fault, Simulation};
use dimora_types::*;

use crate::support::*;

/// Returns the block of `proposal`, with replies of `signers` to a header that no node has computed.
pub fn forge_certified_block(
    simulation: &Simulation,
    proposal: Arc<SignedProposal>,
    signers: &[Identity],
) -> PeerMessage {
    let header = BlockHeader {
        height: proposal.height(),
        time: simulation.wall_time(),
        chain_hash: proposal.digest(),
        state_hash: Digest::default(),
        outcome_root: Digest::default(),
    };
    let replies = signers.iter().map(|signer| ReplySignature {
        node: signer.node,
        signature: *signer.sign(header).signature(),
    });
    let replies = replies.collect();
    PeerMessage::Block {
        proposal,
        certificate: Some(Arc::new(BlockCertificate { header, replies })),
    }
}

/// Returns the committee after `node` has got a new key and its first one has been revoked.
pub fn revoke_key(committee: &Committee, node: NodeId, last_height: Height) -> Arc<Committee> {
    let last_view = View(0);
    replace_key(
        committee,
        node,
        Some(Revocation {
            last_height,
            last_view,
        }),
    )
}

/// Returns the committee after `node` has got a new key. Without a revocation its first one is retiring.
pub fn replace_key(
    committee: &Committee,
    node: NodeId,
    revocation: Option<Revocation>,
) -> Arc<Committee> {
    let keys = committee.nodes().map(|it| *committee.get_key(it).unwrap());
    let mut entries = NodeTable::new(keys).entries().to_vec();
    let new_key = SecretKey::from_seed([99; 32]).public_key();
    let former = FormerKey {
        node,
        key: std::mem::replace(&mut entries[node.index()].key, new_key),
        revocation,
    };
    let table = decode(&encode(&(2_u64, entries, vec![former]))).unwrap();
    Arc::new(committee.with_keys(&table))
}

#[test]
fn node_catches_up_across_a_revocation_and_takes_no_block_from_the_revoked_key() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(3, 7))?;
    let (revoked, node) = (NodeId(1), NodeId(6));
    simulation.crash_node(node, CrashKind::Kill);
    simulation.run_for(from_s(15))?;
    simulation.crash_node(revoked, CrashKind::Kill);
    simulation.mark_faulty(revoked);
    simulation.run_for(from_s(1))?;

    // Two hostile nodes and the revoked key certify a fork at every height that the node may need next.
    let signers = [revoked, NodeId(4), NodeId(5)].map(|signer| simulation.get_identity(signer));
    let committee = revoke_key(
        simulation.committee(),
        revoked,
        simulation.history().height(),
    );
    let forgeries = simulation.history().blocks().take(100).map(|block| {
        let time = block
            .proposal
            .time
            .map(|time| time.saturating_add(from_ms(1)));
        let primary = simulation.get_identity(block.proposal.signer());
        let proposal = primary.sign(Proposal {
            time,
            ..block.proposal.content().clone()
        });
        Input::Message {
            from: revoked,
            message: forge_certified_block(&simulation, proposal, &signers),
        }
    });
    let inputs = [Input::KeysChanged(committee)].into_iter().chain(forgeries);
    add_behavior(&simulation, node, InjectInputs(inputs.collect()));
    simulation.start_node(node);
    simulation.check_progress(from_s(15))
}

/// Stops the master's primary, whose key is in every lock, and revokes that key on the other nodes.
fn stop_and_revoke_primary(simulation: &mut Simulation) {
    let primary = simulation.get_master_primary();
    simulation.crash_node(primary, CrashKind::Kill);
    simulation.mark_faulty(primary);
    let committee = revoke_key(simulation.committee(), primary, 0);
    for node in simulation.get_correct_nodes() {
        add_behavior(
            simulation,
            node,
            InjectInputs(vec![Input::KeysChanged(committee.clone())]),
        );
    }
}

#[test]
fn view_changes_when_every_lock_holds_a_revoked_key() -> TestResult {
    for seed in 0..8 {
        let (mut simulation, _) =
            start_cluster(build_small_config(seed, 4 + 3 * (seed as usize % 2)))?;
        simulation.start_fault(Fault::Pause { node: NodeId(0) });
        simulation.run_for(from_ms(300))?;
        stop_and_revoke_primary(&mut simulation);
        simulation.check_progress(from_s(10))?;
    }
    Ok(())
}

/// The hostile primary of view 1 offers a base on a fork, which one correct node has prepared.
#[test]
fn base_with_a_revoked_key_counts_only_on_the_chain_of_the_own_lock() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(9, 4))?;
    let (node, view) = (NodeId(3), InstanceView::from(View(1)));
    // The test signs for more than f nodes, so the checks of the whole cluster do not apply.
    (0..4).for_each(|index| simulation.mark_faulty(NodeId(index)));
    (0..3).for_each(|index| simulation.crash_node(NodeId(index), CrashKind::Kill));
    simulation.run_for(from_ms(300))?;
    let first = simulation
        .history()
        .blocks()
        .next()
        .unwrap()
        .proposal
        .clone();
    let mut fork = first.content().clone();
    fork.parent.height = simulation.history().height() + 20;
    let proposal = simulation.get_identity(NodeId(0)).sign(fork);
    let votes = Votes {
        prepare: proposal.tip(),
        ..Votes::default()
    };
    let vote_vector = VoteVector {
        sequence: 1,
        acks: vec![Ack::default(); 4],
        votes: vec![votes; 2],
    };
    let sign_vote_vector = |index| {
        simulation
            .get_identity(NodeId(index))
            .sign(vote_vector.clone())
    };
    let base = ProposalCertificate {
        proposal,
        vote_vectors: (0..3).map(sign_vote_vector).collect(),
        links: Vec::new(),
    };
    let view_change = ViewChange {
        instance: InstanceId::MASTER,
        view,
        lock_rank: Rank::default(),
        certified_heights: vec![0; 4],
    };
    let sign_view_change = |index| {
        simulation
            .get_identity(NodeId(index))
            .sign(view_change.clone())
    };
    let from = simulation.committee().get_master_primary(View(1));
    let message = PeerMessage::NewView(simulation.get_identity(from).sign(NewView {
        instance: InstanceId::MASTER,
        view,
        view_changes: (1..4).map(sign_view_change).collect(),
        base: Some(Arc::new(base)),
    }));
    // The second committee, which has revoked nothing, shows that the message is otherwise valid.
    let revoked = revoke_key(simulation.committee(), NodeId(0), 0);
    for (committee, expected_view) in [
        (revoked, View(0)),
        (Arc::new(simulation.committee().clone()), View(1)),
    ] {
        let inputs = vec![
            Input::KeysChanged(committee),
            Input::Message {
                from,
                message: message.clone(),
            },
        ];
        add_behavior(&simulation, node, InjectInputs(inputs));
        simulation.run_for(from_ms(100))?;
        assert_eq!(simulation.get_status(node).unwrap().view, expected_view);
    }
    Ok(())
}

/// The peers' locks of the idle backup and their certificates of the idle lane hold the revoked key.
#[test]
fn node_starts_when_the_probe_responses_hold_a_revoked_key() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(10, 7))?;
    let (revoked, node) = (simulation.get_primary(InstanceId(1)), NodeId(6));
    simulation.crash_node(node, CrashKind::Kill);
    simulation.run_for(from_s(1))?;
    simulation.crash_node(revoked, CrashKind::Kill);
    simulation.mark_faulty(revoked);
    let is_backup_proposal = |message: &PeerMessage| matches!(message, PeerMessage::Proposal(it) if it.instance == InstanceId(1));
    for peer in simulation.committee().nodes() {
        add_behavior(&simulation, peer, DropInputs(is_backup_proposal));
    }
    simulation.run_for(from_ms(400))?;
    let committee = revoke_key(simulation.committee(), revoked, 0);
    add_behavior(
        &simulation,
        node,
        InjectInputs(vec![Input::KeysChanged(committee)]),
    );
    simulation.start_node(node);
    simulation.check_progress(from_s(5))
}

/// The peers' last locks hold the retiring key, and only an empty batch leads to another. The run without
/// the key change is the control.
#[test]
fn node_with_a_new_key_and_an_empty_disk_recovers_in_an_idle_cluster() -> TestResult {
    for is_replaced in [false, true] {
        for node in (0..4).map(NodeId) {
            let (mut simulation, load_id) = start_cluster(build_small_config(16, 4))?;
            simulation.stop_load(load_id);
            simulation.run_for(from_s(1))?;
            if is_replaced {
                simulation.submit_key_change(node);
                assert!(simulation.run_until(from_s(10), |it| !it.has_queued_command())?);
            }
            simulation.run_for(from_ms(100))?;
            simulation.crash_node(node, CrashKind::Kill);
            simulation.damage_disk(node, DiskDamage::Wipe);
            simulation.start_node(node);
            simulation.await_role(node, Role::Voting, from_s(20))?;
        }
    }
    Ok(())
}

/// No certificate near the last block of node 6 holds without a revoked key, and the power loss leaves
/// no node a commit certificate. The run without the revocations is the control.
#[test]
fn node_that_has_missed_a_rotation_of_keys_completes_a_quorum_after_a_power_loss() -> TestResult {
    for revoked_count in [0, 4] {
        let mut config = build_small_config(17, 7);
        // The vote vectors in a recent checkpoint could complete a commit certificate.
        config.consensus.checkpoint_bytes = usize::MAX;
        let (mut simulation, _) = start_cluster(config)?;
        let node = NodeId(6);
        simulation.crash_node(node, CrashKind::Kill);
        assert!(simulation.run_until(from_s(120), |it| it.history().height() > 1200)?);
        for index in 0..revoked_count {
            simulation.replace_node_key(NodeId(index), from_s(30))?;
        }
        simulation.check_progress(from_s(10))?;
        simulation.update_cluster_file(node);
        for peer in (0..6).map(NodeId) {
            simulation.crash_node(peer, CrashKind::PowerLoss);
        }
        simulation.run_for(from_s(2))?;
        (2..7).for_each(|index| simulation.start_node(NodeId(index)));
        simulation.check_progress(from_s(30))?;
    }
    Ok(())
}

/// Nodes execute a revocation at different times, so a correct peer can still relay what the key has signed.
#[test]
fn peer_is_not_blamed_for_relaying_messages_under_a_revoked_key() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(18, 4))?;
    let signers = [0, 1, 2].map(|index| simulation.get_identity(NodeId(index)));
    let proposal = (simulation.history().blocks().last().unwrap().proposal).clone();
    simulation.replace_node_key(NodeId(0), from_s(30))?;
    simulation.check_progress(from_s(10))?;
    let (node, from, instance) = (NodeId(3), NodeId(1), InstanceId::MASTER);
    let mut later_views = (simulation.get_view().0 + 1..).map(View);
    let view = later_views.find(|view| simulation.committee().get_master_primary(*view) == node);
    let view = InstanceView::from(view.unwrap());
    let votes = Votes {
        voted_view: view,
        ..Votes::default()
    };
    let vote_vector = VoteVector {
        sequence: u64::MAX / 2,
        acks: vec![Ack::default(); 4],
        votes: vec![votes; 2],
    };
    let certificate = ViewCertificate {
        instance,
        view,
        vote_vectors: (signers.iter().map(|it| it.sign(vote_vector.clone()))).collect(),
    };
    let view_change = signers[0].sign(ViewChange {
        instance,
        view,
        lock_rank: Rank::default(),
        certified_heights: vec![0; 4],
    });
    let messages = [
        (from, PeerMessage::Proposal(proposal)),
        (from, PeerMessage::ViewCertificate(Arc::new(certificate))),
        (
            from,
            PeerMessage::ViewChange {
                view_change,
                lock: None,
                certified: Arc::default(),
            },
        ),
        // It was read from the old connection, and is checked only at the next group commit.
        (
            NodeId(0),
            PeerMessage::VoteVector(signers[0].sign(vote_vector)),
        ),
    ];
    let inputs = messages.map(|(from, message)| Input::Message { from, message });
    let previous_view = simulation.get_view();
    add_behavior(&simulation, node, InjectInputs(inputs.to_vec()));
    simulation.check_progress(from_s(10))?;
    assert_eq!(simulation.record().invalid_message_count, 0);
    assert_eq!(simulation.get_view(), previous_view);
    Ok(())
}

/// The peers' certificates hold a key that node 6 does not know yet, and their announcements tell it so.
#[test]
fn node_that_has_missed_a_key_replacement_blames_no_peer() -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(19, 7))?;
    let node = NodeId(6);
    simulation.crash_node(node, CrashKind::Kill);
    simulation.replace_node_key(NodeId(0), from_s(30))?;
    simulation.run_for(from_s(5))?;
    simulation.start_node(node);
    simulation.check_progress(from_s(20))?;
    assert_eq!(simulation.record().invalid_message_count, 0);
    Ok(())
}

/// With node 1's vote and its own, node 3 would enter the view on a certificate that no peer accepts.
/// The run without the revocation is the control.
#[test]
fn stored_vote_for_a_view_stops_counting_when_its_key_is_revoked() -> TestResult {
    for (is_revoked, expected_view) in [(false, View(1)), (true, View(0))] {
        let (mut simulation, _) = start_cluster(build_small_config(20, 4))?;
        let node = NodeId(3);
        (0..3).for_each(|index| simulation.crash_node(NodeId(index), CrashKind::Kill));
        simulation.run_for(from_ms(200))?;
        let votes = Votes {
            voted_view: View(1).into(),
            ..Votes::default()
        };
        let [first_vote, second_vote] = [NodeId(0), NodeId(1)].map(|from| {
            let message = PeerMessage::VoteVector(simulation.get_identity(from).sign(VoteVector {
                sequence: u64::MAX / 2,
                acks: vec![Ack::default(); 4],
                votes: vec![votes; 2],
            }));
            Some(Input::Message { from, message })
        });
        let committee = revoke_key(simulation.committee(), NodeId(0), 0);
        for input in [
            first_vote,
            is_revoked.then_some(Input::KeysChanged(committee)),
            second_vote,
        ] {
            add_behavior(&simulation, node, InjectInputs(Vec::from_iter(input)));
            simulation.run_for(from_ms(100))?;
        }
        assert_eq!(simulation.get_status(node).unwrap().view, expected_view);
    }
    Ok(())
}
