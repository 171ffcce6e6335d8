use std::sync::Arc;

use dimora_types::{
    Cut, CutCertificate, InstanceId, InstanceProgress, LaneHeight, NewView, NodeId, PeerMessage,
    Phase, Proposal, ProposalCertificate, ProposalHeight, ProposalTip, SignedProposal, Timestamp,
    Tip, View, ViewCertificate, ViewChange, Votes, get_rank,
};

use crate::context::{Context, Notice};
use crate::testing::*;

/// Returns the master's proposal at height 1. Each `time` gives another digest.
fn sign_first_proposal(time: Timestamp, context: &Context) -> Arc<SignedProposal> {
    let (instance, view) = (InstanceId::MASTER, View(0).into());
    let proposal = Proposal {
        instance,
        view,
        parent: Tip::GENESIS,
        cut: Cut::genesis(4),
        time: Some(time),
    };
    sign_as(context.committee.get_primary(instance, view), proposal)
}

/// Each of `votes` is a signer and the tip for which it votes in both phases.
fn build_certificate(
    proposal: &Arc<SignedProposal>,
    votes: [(u8, ProposalTip); 3],
) -> Arc<ProposalCertificate> {
    let vote_vectors = votes.map(|(signer, tip)| {
        let votes = Votes {
            prepare: tip,
            commit: tip,
            ..Votes::default()
        };
        sign_vote_vector(NodeId(signer), 1, votes)
    });
    Arc::new(ProposalCertificate {
        proposal: proposal.clone(),
        vote_vectors: vote_vectors.to_vec(),
        links: Vec::new(),
    })
}

/// A recovery waits for a number of proposals, and must not wait for as many batches.
#[test]
fn primary_proposes_an_unchanged_cut_only_while_heartbeats_are_requested() {
    let primary = create_components(NodeId(0)).1.master().primary();
    for are_requested in [false, true] {
        let (lanes, mut agreement, peers, mut context) = create_components(primary);
        context.are_heartbeats_requested = are_requested;
        agreement.propose_cuts(&lanes, &peers, &mut context);
        assert_eq!(
            context.outbox.after_commit.len(),
            usize::from(are_requested)
        );
    }
}

#[test]
fn node_follows_f_plus_1_view_votes_and_enters_the_view_on_a_quorum() {
    let (lanes, mut agreement, mut peers, mut context) = create_components(NodeId(3));
    let votes = Votes {
        voted_view: View(1).into(),
        ..Votes::default()
    };
    let views = [0, 1, 2].map(|voter| {
        let vote_vector = sign_vote_vector(NodeId(voter), 1, votes);
        agreement.record_votes(&vote_vector);
        peers.set_vote_vector(vote_vector);
        agreement.advance_views(&lanes, &peers, &mut context);
        let own = agreement.master().votes();
        (own.voted_view.master.0, own.view.master.0)
    });
    assert_eq!(views, [(0, 0), (1, 0), (1, 1)]);
}

#[test]
fn certificate_with_a_repeated_signer_or_a_vote_on_another_branch_is_rejected() {
    for (last_signer, last_time, is_valid) in [(2, 0, true), (1, 0, false), (2, 1, false)] {
        let (lanes, mut agreement, peers, mut context) = create_components(NodeId(3));
        let proposal = sign_first_proposal(Timestamp(0), &context);
        let last_tip = sign_first_proposal(Timestamp(last_time), &context).tip();
        let tip = proposal.tip();
        let certificate =
            build_certificate(&proposal, [(0, tip), (1, tip), (last_signer, last_tip)]);
        let result =
            agreement.handle_certificate(Phase::Prepare, certificate, &lanes, &peers, &mut context);
        assert_eq!(result.is_ok(), is_valid);
        assert_eq!(agreement.master().lock().is_some(), is_valid);
    }
}

#[test]
fn new_view_whose_base_is_below_a_claimed_lock_is_rejected() {
    for (lock_height, is_valid) in [(0, true), (1, false)] {
        let (lanes, mut agreement, peers, mut context) = create_components(NodeId(3));
        let (instance, view) = (InstanceId::MASTER, View(1).into());
        let view_changes = [(0, 0), (1, 0), (2, lock_height)].map(|(signer, height)| {
            let view_change = ViewChange {
                instance,
                view,
                lock_rank: (View(0).into(), ProposalHeight(height)),
                certified_heights: vec![LaneHeight(0); 4],
            };
            sign_as(NodeId(signer), view_change)
        });
        let new_view = NewView {
            instance,
            view,
            view_changes: view_changes.to_vec(),
            base: None,
        };
        let new_view = sign_as(context.committee.get_primary(instance, view), new_view);
        let result = agreement.handle_new_view(new_view, &lanes, &peers, &mut context);
        assert_eq!(result.is_ok(), is_valid);
        assert_eq!(agreement.master().new_view().is_some(), is_valid);
    }
}

#[test]
fn peer_that_announces_another_digest_at_the_same_height_gets_the_own_proposal() {
    for (announced_time, is_fork) in [(Timestamp(0), false), (Timestamp(1), true)] {
        let (_, mut agreement, _, mut context) = create_components(NodeId(3));
        let own = sign_first_proposal(Timestamp(0), &context);
        agreement
            .handle_proposal(own.clone(), &mut context)
            .unwrap();
        let announced = InstanceProgress {
            proposed_digest: sign_first_proposal(announced_time, &context).digest(),
            ..agreement.master().get_progress()
        };
        agreement.refute_master_progress(NodeId(2), &announced, &mut context);
        let is_refuted = matches!(
            context.notices.pop_front(),
            Some(Notice::Serve(NodeId(2), PeerMessage::Proposal(sent))) if sent.tip() == own.tip()
        );
        assert_eq!(is_refuted, is_fork);
    }
}

#[test]
fn only_a_commit_certificate_commits_a_proposal() {
    for phase in [Phase::Prepare, Phase::Commit] {
        let (lanes, mut agreement, peers, mut context) = create_components(NodeId(3));
        let proposal = sign_first_proposal(Timestamp(0), &context);
        let certificate = build_certificate(&proposal, [0, 1, 2].map(|it| (it, proposal.tip())));
        let result = agreement.handle_certificate(phase, certificate, &lanes, &peers, &mut context);
        let is_committed =
            (context.notices.iter()).any(|it| matches!(it, Notice::ProposalCommitted(..)));
        assert_eq!((result, is_committed), (Ok(()), phase == Phase::Commit));
    }
}

#[test]
fn successor_starts_its_view_on_a_lock_that_only_one_peer_holds() {
    let (instance, view) = (InstanceId::MASTER, View(1).into());
    let committee = create_components(NodeId(0)).3.committee;
    let successor = committee.get_primary(instance, view);
    let (mut lanes, mut agreement, peers, mut context) = create_components(successor);
    let others: Vec<_> = committee.nodes().filter(|it| *it != successor).collect();
    let votes = Votes {
        voted_view: view,
        ..Votes::default()
    };
    let vote_vectors = others.iter().map(|node| sign_vote_vector(*node, 1, votes));
    let certificate = Arc::new(ViewCertificate {
        instance,
        view,
        vote_vectors: vote_vectors.collect(),
    });
    agreement
        .handle_view_certificate(certificate, &lanes, &peers, &mut context)
        .unwrap();
    let proposal = sign_first_proposal(Timestamp(0), &context);
    let lock = build_certificate(&proposal, [0, 1, 2].map(|it| (it, proposal.tip())));
    for (peer, lock) in [(others[0], None), (others[1], Some(lock))] {
        let view_change = ViewChange {
            instance,
            view,
            lock_rank: get_rank(lock.as_ref()),
            certified_heights: vec![LaneHeight(0); 4],
        };
        agreement
            .handle_view_change(
                peer,
                sign_as(peer, view_change),
                lock,
                &CutCertificate::default(),
                &mut lanes,
                &peers,
                &mut context,
            )
            .unwrap();
    }
    agreement.advance_views(&lanes, &peers, &mut context);
    let new_view = agreement.master().new_view().unwrap();
    assert_eq!(new_view.base_tip(), proposal.tip());
}
