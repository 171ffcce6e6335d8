//! A node that has missed a change of keys helps no thief of the former key ("A missed revocation" in
//! `docs/threat-model.md`).

use std::sync::{Arc, Mutex};
use std::time::Duration;

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context, Identity, Verdict};
use dimora_sim::{CrashKind, Fault, Simulation, Violation};
use dimora_types::*;

use super::{
    RecordReplies, build_branch, build_certificate, build_inputs, hide_locks_in_two_views,
    stop_primary,
};
use crate::safety::revoked_keys::{replace_key, revoke_key};
use crate::support::*;

/// Node 6 stops before a key's revocation. After its restart it receives a commit
/// certificate for a proposal outside the ledger, from f hostile nodes, the revoked key and f correct
/// nodes, whose votes are scripted. The first `confirming_count` of those five also confirm its keys.
/// Returns true if its reply completes a false block certificate.
fn certify_abandoned_proposal(
    has_executed_replacement: bool,
    is_file_updated: bool,
    confirming_count: u8,
) -> Result<bool, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(15, 7))?;
    let signers = [0, 1, 2, 3, 4].map(|index| simulation.get_identity(NodeId(index)));
    let (revoked, node) = (signers[2].node, NodeId(6));
    if has_executed_replacement {
        simulation.submit_key_change(revoked);
        assert!(simulation.run_until(from_s(10), |it| !it.has_queued_command())?);
        simulation.check_progress(from_s(10))?;
    }
    simulation.crash_node(node, CrashKind::Kill);
    simulation.mark_faulty(node);
    simulation.replace_node_key(revoked, from_s(30))?;
    if is_file_updated {
        simulation.update_cluster_file(node);
    }
    let sides = vec![(0..6).map(NodeId).collect(), vec![node]];
    simulation.start_fault(Fault::Partition { sides });
    let confirming_nodes = (0..confirming_count).map(NodeId).collect();
    add_behavior(&simulation, node, MirrorAnnouncements(confirming_nodes));
    simulation.start_node(node);
    simulation.run_for(from_s(1))?;
    offer_abandoned_proposal(&mut simulation, node, &signers)
}

/// Node 6 keeps running, and is cut off from before a key's replacement until `delay` after its revocation.
fn certify_abandoned_proposal_in_a_partition(delay: Duration) -> Result<bool, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(15, 7))?;
    let signers = [0, 1, 2, 3, 4].map(|index| simulation.get_identity(NodeId(index)));
    let node = NodeId(6);
    simulation.mark_faulty(node);
    let sides = vec![(0..6).map(NodeId).collect(), vec![node]];
    simulation.start_fault(Fault::Partition { sides });
    simulation.replace_node_key(signers[2].node, from_s(8))?;
    let confirming_nodes = (0..3).map(NodeId).collect();
    add_behavior(&simulation, node, MirrorAnnouncements(confirming_nodes));
    simulation.run_for(delay)?;
    offer_abandoned_proposal(&mut simulation, node, &signers)
}

/// The first two of `signers` are hostile. Returns true if `node` completes a false block certificate.
fn offer_abandoned_proposal(
    simulation: &mut Simulation,
    node: NodeId,
    signers: &[Identity; 5],
) -> Result<bool, Violation> {
    let hostile = &signers[..2];
    let height = get_block_height(simulation, node);
    let get_proposal = |height| {
        let mut blocks = simulation.history().blocks();
        let block = blocks.find(|it| it.proposal.height() == height);
        block.unwrap().proposal.clone()
    };
    let (parent, committed) = (get_proposal(height), get_proposal(height + 1));
    let [abandoned, ..] = build_branch(&hostile[0], &parent, parent.time.unwrap());
    assert_ne!(abandoned.tip(), committed.tip());
    let replies = Arc::new(Mutex::new(Vec::new()));
    add_behavior(simulation, node, RecordReplies(replies.clone()));
    let message = PeerMessage::CommitCertificate(build_certificate(&abandoned, signers));
    let inputs = build_inputs(hostile[0].node, [message]);
    add_behavior(simulation, node, InjectInputs(inputs));
    simulation.run_for(from_ms(500))?;

    let replies = replies.lock().unwrap();
    let Some(reply) = (replies.iter()).find(|it| it.chain_hash == abandoned.digest()) else {
        return Ok(false);
    };
    let header = *reply.content();
    let signed = (hostile.iter().map(|it| it.sign(header))).chain([reply.clone()]);
    let signatures = signed.map(|it| ReplySignature {
        node: it.signer(),
        signature: *it.signature(),
    });
    let replies = signatures.collect();
    let committee = simulation.history().cluster().committee();
    Ok(BlockCertificate { header, replies }
        .verify(committee)
        .is_ok())
}

#[test]
fn node_that_has_executed_the_key_replacement_signs_no_abandoned_proposal() -> TestResult {
    assert!(!certify_abandoned_proposal(true, false, 5)?);
    Ok(())
}

#[test]
fn node_with_an_updated_cluster_file_signs_no_abandoned_proposal() -> TestResult {
    assert!(!certify_abandoned_proposal(false, true, 5)?);
    Ok(())
}

/// The node hears nobody, or the f hostile nodes and the thief.
#[test]
fn node_that_has_missed_the_key_replacement_signs_no_abandoned_proposal() -> TestResult {
    for confirming_count in [0, 3] {
        assert!(!certify_abandoned_proposal(false, false, confirming_count)?);
    }
    Ok(())
}

#[test]
fn node_that_is_cut_off_signs_no_abandoned_proposal_after_its_lease() -> TestResult {
    assert!(!certify_abandoned_proposal_in_a_partition(
        KEY_LEASE_DURATION
    )?);
    Ok(())
}

/// The run without the revocation is the control. `revoked_locks` has the run without a lagging node.
#[test]
fn hidden_locks_do_not_stall_the_ledger_if_one_node_has_missed_the_key_replacement() -> TestResult {
    for sends_vote_vectors in [false, true] {
        hide_locks_in_two_views(false, sends_vote_vectors, 1)?;
        hide_locks_in_two_views(true, sends_vote_vectors, 1)?;
    }
    Ok(())
}

/// Records the master proposals that the node prepares.
struct RecordPrepares(Arc<Mutex<Vec<Tip>>>);

impl Behavior for RecordPrepares {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, context: &mut Context) -> Verdict {
        if let PeerMessage::VoteVector(vote_vector) = message
            && vote_vector.signer() == context.identity.node
        {
            self.0.lock().unwrap().push(vote_vector.votes[0].prepare);
        }
        Verdict::Pass
    }
}

/// Records the last master proposal that the node receives.
struct RecordProposal(Arc<Mutex<Option<Arc<SignedProposal>>>>);

impl Behavior for RecordProposal {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        if let Input::Message {
            message: PeerMessage::Proposal(proposal),
            ..
        } = &input
            && proposal.instance.is_master()
        {
            *self.0.lock().unwrap() = Some(proposal.clone());
        }
        Some(input)
    }
}

/// How f hostile nodes and a stolen key vouch for a batch whose banks' signatures no correct node has checked.
#[derive(Clone, Copy, Debug)]
enum Forgery {
    LaneCertificate,
    Prepares,
}

/// The other nodes know the revocation, and node 6 has missed `missed_count` of the two changes. Returns
/// true if it prepares the batch. With the f hostile prepares that would make every node accept it.
fn prepare_unchecked_batch(
    forgery: Forgery,
    missed_count: Option<usize>,
) -> Result<bool, Violation> {
    let (mut simulation, _) = start_cluster(build_small_config(16, 7))?;
    let (committee, node) = (simulation.committee().clone(), NodeId(6));
    let signers = [0, 1, 2, 3, 4].map(|index| simulation.get_identity(NodeId(index)));
    let (forgers, stolen) = (&signers[..3], signers[2].node);
    for peer in committee.nodes() {
        let is_complaint = |it: &PeerMessage| matches!(it, PeerMessage::Complaint { .. });
        add_behavior(&simulation, peer, DropInputs(is_complaint));
    }
    let last_proposal = Arc::<Mutex<Option<Arc<SignedProposal>>>>::default();
    add_behavior(&simulation, node, RecordProposal(last_proposal.clone()));
    simulation.run_for(from_ms(500))?;
    let (primary, _) = stop_primary(&mut simulation);
    // The test signs for more than f nodes, so the checks of the whole cluster do not apply.
    committee
        .nodes()
        .for_each(|peer| simulation.mark_faulty(peer));
    let revoked = revoke_key(&committee, stolen, 0);
    let known = [
        Some(revoked.clone()),
        Some(replace_key(&committee, stolen, None)),
        None,
    ];
    if let Some(missed_count) = missed_count {
        let informed = (3..6).map(|index| (NodeId(index), revoked.clone()));
        for (peer, keys) in informed.chain(known[missed_count].clone().map(|it| (node, it))) {
            add_behavior(
                &simulation,
                peer,
                InjectInputs(vec![Input::KeysChanged(keys)]),
            );
        }
    }
    // The hostile primary is down, so its confirmation is scripted.
    add_behavior(&simulation, node, MirrorAnnouncements(vec![primary.node]));
    let prepares = Arc::<Mutex<Vec<Tip>>>::default();
    add_behavior(&simulation, node, RecordPrepares(prepares.clone()));
    simulation.run_for(from_ms(500))?;

    let parent = last_proposal.lock().unwrap().clone().unwrap();
    let mut cut = parent.cut.clone();
    let tip = &mut cut.0[primary.node.index()];
    tip.height += 10;
    let (tip, time) = (*tip, Some(simulation.wall_time()));
    let proposal = primary.sign(Proposal {
        cut,
        time,
        parent: parent.tip(),
        ..parent.content().clone()
    });
    let sign_vote_vector = |signer: &Identity| {
        let mut vote_vector = VoteVector {
            sequence: u64::MAX / 2,
            acks: vec![Ack::default(); 7],
            votes: vec![Votes::default(); 3],
        };
        vote_vector.votes[0].prepare = proposal.tip();
        vote_vector.acks[primary.node.index()] = Ack {
            stored: tip,
            verified_height: if signer.node <= stolen { tip.height } else { 0 },
        };
        signer.sign(vote_vector)
    };
    let mut inputs = build_inputs(primary.node, [PeerMessage::Proposal(proposal.clone())]);
    match forgery {
        Forgery::LaneCertificate => {
            let certificate = Arc::new(CutCertificate {
                vote_vectors: signers.iter().map(sign_vote_vector).collect(),
                lanes: vec![LaneProof {
                    lane: primary.node,
                    tip,
                    vote_vector_indices: (0..5).collect(),
                    links: Vec::new(),
                }],
            });
            inputs.extend(build_inputs(
                primary.node,
                [PeerMessage::CutCertificate(certificate)],
            ));
        }
        Forgery::Prepares => {
            for forger in forgers {
                let message = PeerMessage::VoteVector(sign_vote_vector(forger));
                inputs.extend(build_inputs(forger.node, [message]));
            }
        }
    }
    add_behavior(&simulation, node, InjectInputs(inputs));
    simulation.run_for(from_ms(500))?;
    let has_prepared = prepares.lock().unwrap().contains(&proposal.tip());
    Ok(has_prepared)
}

/// The run without a change of keys is the control.
#[test]
fn node_that_has_missed_a_change_of_keys_prepares_no_batch_on_the_word_of_the_thief() {
    for forgery in [Forgery::LaneCertificate, Forgery::Prepares] {
        let results = [None, Some(0), Some(1), Some(2)]
            .map(|it| prepare_unchecked_batch(forgery, it).unwrap());
        assert_eq!(results, [true, false, false, false], "{forgery:?}");
    }
}

/// Known issue: with the f hostile nodes and the thief they are a quorum, which they cannot tell from a true one.
#[test]
#[should_panic(expected = "f nodes that have missed the replacement complete a false receipt")]
fn f_nodes_that_have_missed_the_key_replacement_sign_no_abandoned_proposal() {
    assert!(
        !certify_abandoned_proposal(false, false, 4).unwrap(),
        "f nodes that have missed the replacement complete a false receipt"
    );
}

/// Known issue: only `admin submit` lets the lease end before it sends a revocation.
#[test]
#[should_panic(expected = "a node within its lease completes a false receipt")]
fn node_that_is_cut_off_signs_no_abandoned_proposal_within_its_lease() {
    assert!(
        !certify_abandoned_proposal_in_a_partition(Duration::ZERO).unwrap(),
        "a node within its lease completes a false receipt"
    );
}
