//! Valid peer messages and journal records, from which the consensus targets start.

use std::sync::Arc;

use dimora_consensus::{Core, Effect, Input, JournalRecord};
use dimora_types::*;

use crate::consensus::{read_clocks, start_replica};
use crate::samples::*;
use crate::state_transfer::{build_state_requests, build_state_responses};

struct Certificates {
    proposal: Arc<ProposalCertificate>,
    cut: Arc<CutCertificate>,
    view: Arc<ViewCertificate>,
    new_view: Arc<Signed<NewView>>,
}

fn build_certificates(proposal: &Arc<SignedProposal>) -> Certificates {
    let vote_vectors: Vec<_> = (0..3)
        .map(|node| build_vote_vector(node, proposal))
        .collect();
    let (instance, view, links) = (
        InstanceId::MASTER,
        View(1).into(),
        vec![proposal.compute_link()],
    );
    let lane = LaneProof {
        lane: NodeId(0),
        tip: proposal.cut.0[0],
        vote_vector_indices: vec![0, 1, 2],
        links: links.clone(),
    };
    let lock = Arc::new(ProposalCertificate {
        proposal: proposal.clone(),
        vote_vectors: vote_vectors.clone(),
        links,
    });
    let view_change = ViewChange {
        instance,
        view,
        lock_rank: get_rank(Some(&lock)),
        certified_heights: proposal.cut.heights(),
    };
    let view_changes = (0..3)
        .map(|node| sign_as_node(node, view_change.clone()))
        .collect();
    Certificates {
        cut: Arc::new(CutCertificate {
            vote_vectors: vote_vectors.clone(),
            lanes: vec![lane],
        }),
        view: Arc::new(ViewCertificate {
            instance,
            view: proposal.view,
            vote_vectors,
        }),
        new_view: sign_as_node(
            1,
            NewView {
                instance,
                view,
                view_changes,
                base: Some(lock.clone()),
            },
        ),
        proposal: lock,
    }
}

pub fn build_peer_messages() -> Vec<PeerMessage> {
    let History {
        block, receipts, ..
    } = build_history();
    let Certificates {
        proposal: lock,
        cut,
        view,
        new_view,
    } = build_certificates(&block.proposal);
    let (certificate, vote_vector) = (
        receipts[0].certificate.clone(),
        lock.vote_vectors[0].clone(),
    );
    let (tip, instance, progress) = (
        block.proposal.tip(),
        InstanceId::MASTER,
        InstanceProgress::default(),
    );
    let mut replica = start_replica(Vec::new()).expect("an empty journal is valid");
    replica.handle_input(
        Input::Message {
            from: NodeId(0),
            message: PeerMessage::Probe { nonce: 1 },
        },
        read_clocks(1),
    );
    // A starting replica sends a probe, a probe response and its progress.
    let sent =
        std::iter::from_fn(|| replica.poll_effect(read_clocks(100))).flat_map(
            |effect| match effect {
                Effect::Send(envelope) => vec![envelope],
                Effect::Persist { then_send, .. } => then_send,
                _ => Vec::new(),
            },
        );
    let key = TransferKey {
        payer: BankId(1),
        id: 1.into(),
    };
    let mut messages: Vec<_> = sent.map(|envelope| envelope.message).collect();
    messages.extend([
        PeerMessage::Batch(block.batches[0].clone()),
        PeerMessage::VoteVector(vote_vector),
        PeerMessage::Proposal(block.proposal.clone()),
        PeerMessage::Reply(sign_as_node(0, certificate.header)),
        PeerMessage::CutCertificate(cut.clone()),
        PeerMessage::PrepareCertificate(lock.clone()),
        PeerMessage::CommitCertificate(lock.clone()),
        PeerMessage::ViewCertificate(view),
        PeerMessage::ViewChange {
            view_change: new_view.view_changes[0].clone(),
            lock: Some(lock),
            certified: cut,
        },
        PeerMessage::NewView(new_view),
        PeerMessage::Complaint {
            complaint: build_complaint(0),
            receiver_uptime_ms: 0,
        },
        PeerMessage::Block {
            proposal: block.proposal,
            certificate: Some(certificate),
        },
        PeerMessage::Fetch(Fetch::Batches {
            id: FetchId::default(),
            lane: NodeId(0),
            tip,
            above_height: 0,
        }),
        PeerMessage::EndOfAnswer(FetchId(1)),
        PeerMessage::DeclineBatches,
        PeerMessage::Fetch(Fetch::Certified {
            above_heights: vec![0; 4],
        }),
        PeerMessage::Fetch(Fetch::Instance { instance, progress }),
        PeerMessage::Fetch(Fetch::Ancestors {
            id: FetchId::default(),
            tip,
            above_height: 0,
        }),
        PeerMessage::Fetch(Fetch::Blocks {
            id: FetchId::default(),
            first_height: 1,
            count: 8,
            filter: BatchFilter::default(),
        }),
        PeerMessage::Fetch(Fetch::Tips(vec![(NodeId(0), 1)])),
        PeerMessage::Service {
            is_refilling: true,
            status: Arc::new(ServiceStatus {
                version: "0.3.0".parse().expect("the label is valid"),
                rates: Some(TransferRates::default()),
                refused_per_s: 1,
                max_wait_ms: 2,
                last_block_age_ms: 3,
                oldest_block_height: 1,
                backup_age_s: Some(4),
            }),
        },
        PeerMessage::Prefetch(Arc::new(RequestKeys {
            request_digest: tip.digest,
            window_keys: vec![key],
            permanent_keys: vec![key],
        })),
        PeerMessage::Prefetched(tip.digest),
    ]);
    let state_responses = build_state_responses().into_iter().map(Arc::new);
    messages.extend(state_responses.map(PeerMessage::StateResponse));
    messages.extend(
        build_state_requests()
            .into_iter()
            .map(PeerMessage::StateRequest),
    );
    messages.extend(
        build_evidence()
            .into_iter()
            .map(Arc::new)
            .map(PeerMessage::Evidence),
    );
    messages
}

pub fn build_journal() -> Vec<JournalRecord> {
    let proposal = build_history().block.proposal;
    let Certificates {
        proposal: lock,
        view,
        new_view,
        ..
    } = build_certificates(&proposal);
    vec![
        JournalRecord::Cooldown {
            remaining_ms: 1000,
            is_pending: true,
        },
        JournalRecord::DataLost,
        JournalRecord::Floors {
            lanes: vec![1; 4],
            instances: vec![Some(Rank::default()), None],
        },
        JournalRecord::VoteVector(build_vote_vector(3, &proposal)),
        JournalRecord::WithheldVoteVector(build_vote_vector(3, &proposal).content().clone()),
        JournalRecord::UnconfirmedStart { lane_height: 1 },
        JournalRecord::Proof(Arc::new(build_evidence().remove(0))),
        JournalRecord::Proposal(proposal),
        JournalRecord::Lock(lock),
        JournalRecord::ViewCertificate(view),
        JournalRecord::NewView(new_view),
    ]
}
