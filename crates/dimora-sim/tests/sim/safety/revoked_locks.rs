//! Locks and commit certificates that need a revoked key prove nothing and stop no view change (T2).

mod missed_replacement;

use std::sync::{Arc, Mutex};

use dimora_consensus::Input;
use dimora_sim::adversary::{Behavior, Context, Identity, Verdict};
use dimora_sim::{CrashKind, Simulation};
use dimora_types::*;

use crate::safety::revoked_keys::{replace_key, revoke_key};
use crate::support::*;

/// Stops the master's primary, which then counts as hostile, and returns it with its last proposal.
pub fn stop_primary(simulation: &mut Simulation) -> (Identity, Arc<SignedProposal>) {
    let primary = simulation.get_master_primary();
    simulation.crash_node(primary, CrashKind::Kill);
    simulation.mark_faulty(primary);
    simulation.run_for(from_ms(150)).unwrap();
    let last = simulation.history().blocks().last().unwrap();
    (simulation.get_identity(primary), last.proposal.clone())
}

/// Returns three proposals above `parent` that add no batch, in ascending order.
pub fn build_branch(
    primary: &Identity,
    parent: &SignedProposal,
    time: Timestamp,
) -> [Arc<SignedProposal>; 3] {
    let mut tip = parent.tip();
    [(); 3].map(|()| {
        let proposal = primary.sign(Proposal {
            rule_version: RuleVersion::CURRENT,
            parent: tip,
            time: Some(time),
            ..parent.content().clone()
        });
        tip = proposal.tip();
        proposal
    })
}

fn build_lock(proposal: &Arc<SignedProposal>, signers: &[Identity]) -> PeerMessage {
    PeerMessage::PrepareCertificate(build_certificate(proposal, signers))
}

/// Returns a certificate of both phases.
pub fn build_certificate(
    proposal: &Arc<SignedProposal>,
    signers: &[Identity],
) -> Arc<ProposalCertificate> {
    let committee = &signers[0].committee;
    let votes = Votes {
        view: proposal.view,
        voted_view: proposal.view,
        prepare: proposal.tip(),
        commit: proposal.tip(),
    };
    let vote_vector = VoteVector {
        sequence: 1,
        acks: vec![Ack::default(); committee.node_count()],
        votes: vec![votes; committee.instance_count()],
    };
    let vote_vectors = signers.iter().map(|it| it.sign(vote_vector.clone()));
    Arc::new(ProposalCertificate {
        proposal: proposal.clone(),
        vote_vectors: vote_vectors.collect(),
        links: Vec::new(),
    })
}

pub fn build_inputs(from: NodeId, messages: impl IntoIterator<Item = PeerMessage>) -> Vec<Input> {
    let messages = messages.into_iter();
    (messages.map(|message| Input::Message { from, message })).collect()
}

/// Loses the first view changes that the node receives, and delivers the inputs in their place.
struct ReplaceViewChanges(Vec<Input>);

impl Behavior for ReplaceViewChanges {
    fn filter_input(&mut self, input: Input, _: &mut Context) -> Option<Input> {
        match input {
            Input::Message {
                message: PeerMessage::ViewChange { .. },
                ..
            } => self.0.pop().or(Some(input)),
            _ => Some(input),
        }
    }
}

/// The hostile primary holds another node's revoked key. It has its successor prepare a branch, and
/// certifies that branch with the revoked key. The run without that certificate is the control.
#[test]
fn lock_that_a_revoked_key_has_forged_does_not_stop_the_view_changes() -> TestResult {
    for certificate_count in [0, 4] {
        let (mut simulation, _) = start_cluster(build_small_config(11, 4))?;
        let stolen = simulation.get_identity(NodeId(0));
        simulation.replace_node_key(stolen.node, from_s(30))?;
        simulation.check_progress(from_s(10))?;
        let successor = (simulation.committee()).get_master_primary(simulation.get_view().next());
        let (primary, last) = stop_primary(&mut simulation);
        assert!(![primary.node, successor].contains(&stolen.node));
        let time = simulation.wall_time();
        let branch = build_branch(&primary, &last, time);
        let [rival, ..] = build_branch(&primary, &last, time.saturating_add(from_ms(1)));
        for node in simulation.get_correct_nodes() {
            let proposals = match node == successor {
                true => branch.to_vec(),
                false => vec![rival.clone()],
            };
            let messages = proposals.into_iter().map(PeerMessage::Proposal);
            let inputs = build_inputs(primary.node, messages);
            add_behavior(&simulation, node, InjectInputs(inputs));
        }
        let signers = [primary, stolen, simulation.get_identity(successor)];
        let locks = vec![build_lock(&branch[2], &signers); certificate_count];
        let inputs = build_inputs(signers[0].node, locks);
        add_behavior(&simulation, successor, ReplaceViewChanges(inputs));
        simulation.check_progress(from_s(30))?;
    }
    Ok(())
}

/// The hostile primary shows its last proposals and their lock to f+1 nodes, its key is revoked, and the
/// view ends before the other node has fetched them. The run without the revocation is the control.
#[test]
fn voter_that_lacks_the_ancestors_of_a_base_with_a_revoked_key_obtains_them() -> TestResult {
    for is_revoked in [false, true] {
        let (mut simulation, _) = start_cluster(build_small_config(12, 4))?;
        let (primary, last) = stop_primary(&mut simulation);
        let branch = build_branch(&primary, &last, simulation.wall_time());
        let signers = [0, 1, 2].map(|index| simulation.get_identity(NodeId(index)));
        let committee = revoke_key(simulation.committee(), primary.node, 0);
        add_behavior(&simulation, NodeId(3), DropInputs(is_of_first_view));
        for node in simulation.get_correct_nodes() {
            let proposals = branch.iter().cloned().map(PeerMessage::Proposal);
            let messages = proposals.chain([build_lock(&branch[2], &signers)]);
            let mut inputs = build_inputs(primary.node, messages.filter(|_| node != NodeId(3)));
            inputs.extend(is_revoked.then(|| Input::KeysChanged(committee.clone())));
            add_behavior(&simulation, node, InjectInputs(inputs));
        }
        simulation.check_progress(from_s(30))?;
    }
    Ok(())
}

/// After a key change, the hostile primaries of views 0 and 1 each complete a lock on their own branch,
/// and show it to a part of the correct nodes. The second needs the retiring key, which is then revoked.
/// The last `lagging_count` correct nodes have not executed the key change when they receive that lock.
pub fn hide_locks_in_two_views(
    is_revoked: bool,
    sends_vote_vectors: bool,
    lagging_count: usize,
) -> TestResult {
    let (mut simulation, _) = start_cluster(build_small_config(14, 7))?;
    let committee = simulation.committee().clone();
    // No view ends before the revocation.
    let is_complaint = |message: &PeerMessage| matches!(message, PeerMessage::Complaint { .. });
    let filters: Vec<_> = (committee.nodes())
        .map(|node| {
            (
                node,
                simulation
                    .get_adversary(node)
                    .start_custom(Box::new(DropInputs(is_complaint))),
            )
        })
        .collect();
    let successor = simulation.get_identity(committee.get_master_primary(View(1)));
    simulation.crash_node(successor.node, CrashKind::Kill);
    simulation.mark_faulty(successor.node);
    let (primary, last) = stop_primary(&mut simulation);
    let (correct_nodes, time) = (simulation.get_correct_nodes(), simulation.wall_time());
    let [first, ..] = build_branch(&primary, &last, time);
    let view = InstanceView::from(View(1));
    let second = successor.sign(Proposal {
        view,
        ..first.content().clone()
    });
    let identities: Vec<_> =
        (correct_nodes.iter().map(|it| simulation.get_identity(*it))).collect();
    let hostile = [primary.clone(), successor.clone()];
    let first_lock = build_lock(&first, &[&identities[..3], &hostile].concat());
    let second_lock = build_certificate(&second, &[&identities[2..], &hostile].concat());
    let view_change = ViewChange {
        instance: InstanceId::MASTER,
        view,
        lock_rank: Rank::default(),
        certified_heights: vec![0; 7],
    };
    let new_view = successor.sign(NewView {
        instance: InstanceId::MASTER,
        view,
        view_changes: (identities.iter().map(|it| it.sign(view_change.clone()))).collect(),
        base: Some(build_certificate(&last, &identities)),
    });
    for node in &correct_nodes[..3] {
        let inputs = build_inputs(primary.node, [PeerMessage::Proposal(first.clone())]);
        add_behavior(&simulation, *node, InjectInputs(inputs));
    }
    for node in &correct_nodes[3..] {
        add_behavior(&simulation, *node, DropInputs(is_of_first_view));
    }
    simulation.run_for(from_ms(60))?;
    for (index, node) in correct_nodes.iter().enumerate() {
        let mut inputs = build_inputs(primary.node, (index < 2).then(|| first_lock.clone()));
        if index + lagging_count < correct_nodes.len() {
            let replaced = replace_key(&committee, primary.node, None);
            inputs.push(Input::KeysChanged(replaced));
        }
        if index >= 2 {
            let start = [
                PeerMessage::NewView(new_view.clone()),
                PeerMessage::Proposal(second.clone()),
            ];
            inputs.extend(build_inputs(successor.node, start));
            if sends_vote_vectors {
                for signer in &hostile {
                    let mut vote_vector = second_lock.vote_vectors[0].content().clone();
                    vote_vector.sequence = u64::MAX / 2;
                    vote_vector.votes[0].commit = Tip::GENESIS;
                    let message = PeerMessage::VoteVector(signer.sign(vote_vector));
                    inputs.extend(build_inputs(signer.node, [message]));
                }
            } else {
                let message = PeerMessage::PrepareCertificate(second_lock.clone());
                inputs.extend(build_inputs(successor.node, [message]));
            }
        }
        add_behavior(&simulation, *node, InjectInputs(inputs));
    }
    // The nodes with the first lock get no chain in view 1, so its lock is not formed again.
    for node in &correct_nodes[..2] {
        add_behavior(&simulation, *node, DropInputs(is_of_second_view));
    }
    simulation.run_for(from_ms(200))?;
    for node in correct_nodes.iter().filter(|_| is_revoked) {
        let input = Input::KeysChanged(revoke_key(&committee, primary.node, 0));
        add_behavior(&simulation, *node, InjectInputs(vec![input]));
    }
    simulation.run_for(from_ms(50))?;
    assert_eq!(simulation.get_view(), View(1));
    for (node, filter) in filters {
        simulation.get_adversary(node).stop(filter);
    }
    simulation.check_progress(from_s(30))
}

fn is_of_first_view(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Proposal(proposal) => proposal.view.master == View(0),
        PeerMessage::PrepareCertificate(lock) => lock.proposal.view.master == View(0),
        _ => false,
    }
}

fn is_of_second_view(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::NewView(new_view) => new_view.view.master == View(1),
        PeerMessage::PrepareCertificate(lock) => lock.proposal.view.master == View(1),
        _ => false,
    }
}

/// The run without the revocation is the control.
#[test]
fn hidden_lock_under_a_retiring_key_does_not_split_the_nodes_at_its_revocation() -> TestResult {
    hide_locks_in_two_views(false, false, 0)?;
    hide_locks_in_two_views(true, false, 0)
}

#[test]
fn hidden_vote_under_a_retiring_key_does_not_split_the_nodes_at_its_revocation() -> TestResult {
    hide_locks_in_two_views(false, true, 0)?;
    hide_locks_in_two_views(true, true, 0)
}

pub struct RecordReplies(Arc<Mutex<Vec<Arc<Reply>>>>);

impl Behavior for RecordReplies {
    fn filter_send(&mut self, _: NodeId, message: &PeerMessage, _: &mut Context) -> Verdict {
        if let PeerMessage::Reply(reply) = message {
            self.0.lock().unwrap().push(reply.clone());
        }
        Verdict::Pass
    }
}

/// A node that is behind checks a commit certificate first, and then executes the revocation of a key in
/// it. Only f correct nodes may be locked on that proposal. The run without the revocation is the control.
#[test]
fn commit_certificate_stops_counting_when_one_of_its_keys_is_revoked() -> TestResult {
    for is_revoked in [false, true] {
        let (mut simulation, _) = start_cluster(build_small_config(13, 4))?;
        let (primary, last) = stop_primary(&mut simulation);
        // The test signs for more than f nodes, so the checks of the whole cluster do not apply.
        (0..4).for_each(|index| simulation.mark_faulty(NodeId(index)));
        (1..3).for_each(|index| simulation.crash_node(NodeId(index), CrashKind::Kill));
        let (node, replies) = (NodeId(3), Arc::new(Mutex::new(Vec::new())));
        add_behavior(&simulation, node, RecordReplies(replies.clone()));
        let [first, second, _] = build_branch(&primary, &last, simulation.wall_time());
        let build_commit = |proposal, signers: [u8; 3]| {
            let signers = signers.map(|index| simulation.get_identity(NodeId(index)));
            let certificate = build_certificate(proposal, &signers);
            build_inputs(primary.node, [PeerMessage::CommitCertificate(certificate)])
        };
        let mut inputs = build_commit(&first, [0, 1, 2]);
        let later_inputs = build_commit(&second, [0, 2, 3]);
        let committee = revoke_key(simulation.committee(), NodeId(1), last.height());
        inputs.extend(is_revoked.then_some(Input::KeysChanged(committee)));
        for (inputs, is_reply_expected) in [(inputs, !is_revoked), (later_inputs, true)] {
            add_behavior(&simulation, node, InjectInputs(inputs));
            simulation.run_for(from_ms(200))?;
            let has_replied =
                (replies.lock().unwrap().iter()).any(|it| it.height == first.height());
            assert_eq!(has_replied, is_reply_expected, "is_revoked: {is_revoked}");
        }
    }
    Ok(())
}
