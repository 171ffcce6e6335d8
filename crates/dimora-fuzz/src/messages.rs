//! The messages of peers and clients, and the consensus journal.

use std::sync::Arc;
use std::time::Duration;

use dimora_consensus::{Config, Core, Effect, Input, JournalRecord, Now, Replica, ReplicaOptions};
use dimora_ledger::testing::derive_test_key;
use dimora_types::*;

use crate::Target;
use crate::samples::*;

pub const PEER_MESSAGE: Target = Target {
    name: "peer_message",
    check_input: check_peer_message,
    build_seeds: || build_peer_messages().iter().map(encode).collect(),
};

pub const CLIENT_MESSAGE: Target = Target {
    name: "client_message",
    check_input: check_client_message,
    build_seeds: || build_client_messages().iter().map(encode).collect(),
};

pub const NODE_MESSAGE: Target = Target {
    name: "node_message",
    check_input: check_node_message,
    build_seeds: || build_node_messages().iter().map(encode).collect(),
};

pub const JOURNAL: Target = Target {
    name: "journal",
    check_input: check_journal,
    build_seeds: || vec![encode(&build_journal())],
};

const MAX_EFFECT_COUNT: usize = 1000;

fn read_clocks(uptime_ms: u64) -> Now {
    Now {
        uptime: Duration::from_millis(uptime_ms),
        wall: Timestamp(TIME.0 + uptime_ms),
    }
}

fn start_replica(journal_records: Vec<Vec<u8>>) -> Option<Replica> {
    let node = NodeId(3);
    let options = ReplicaOptions {
        config: Config::default(),
        committee: Arc::new(CLUSTER.file.committee().clone()),
        node,
        key: derive_test_key(Submitter::Node(node)),
        nonce: 1,
        cut_policy: None,
    };
    let recovered = RecoveredState {
        journal_records,
        ..RecoveredState::default()
    };
    let mut replica = Replica::new(options, recovered, read_clocks(0)).ok()?;
    for peer in (0..3).map(NodeId) {
        replica.handle_input(
            Input::Link {
                peer,
                is_connected: true,
            },
            read_clocks(0),
        );
    }
    Some(replica)
}

/// Lets the replica handle two ticks.
fn drain_effects(replica: &mut Replica) {
    for now in [100, 2000].map(read_clocks) {
        let mut effect_count = 0;
        while let Some(effect) = replica.poll_effect(now) {
            if let Effect::Persist { .. } = effect {
                replica.handle_input(Input::Durable, now);
            }
            effect_count += 1;
            assert!(
                effect_count < MAX_EFFECT_COUNT,
                "the replica emits effects without end"
            );
        }
        replica.get_status(now);
    }
}

/// The simulator's `Mutate` behaviour covers messages that are signed again, in a running cluster.
fn check_peer_message(input: &[u8]) -> bool {
    let Some(message) = decode_canonical::<PeerMessage>(input) else {
        return false;
    };
    let mut replica = start_replica(Vec::new()).expect("an empty journal is valid");
    replica.handle_input(
        Input::Message {
            from: NodeId(0),
            message,
        },
        read_clocks(1),
    );
    drain_effects(&mut replica);
    true
}

fn check_journal(input: &[u8]) -> bool {
    let Some(records) = decode_canonical::<Vec<JournalRecord>>(input) else {
        return false;
    };
    start_replica(records.iter().map(encode).collect())
        .as_mut()
        .map(drain_effects)
        .is_some()
}

fn check_client_message(input: &[u8]) -> bool {
    let Some(message) = decode_canonical::<ClientMessage>(input) else {
        return false;
    };
    if let ClientMessage::Submit { request, .. } = message {
        let unsigned = UnsignedRequest::new(
            request.submitter(),
            request.public_key(),
            &request.decode_operation(),
        );
        assert_eq!(
            unsigned
                .expect("a decoded operation is valid")
                .with_signature(request.signature()),
            *request
        );
        assert_eq!(request.encoded_len(), encode(&request).len());
        assert_eq!(request.transfers().count(), request.transfer_count());
    }
    true
}

fn check_node_message(input: &[u8]) -> bool {
    let Some(message) = decode_canonical::<NodeMessage>(input) else {
        return false;
    };
    std::hint::black_box(format!("{message:?}"));
    match message {
        NodeMessage::Receipts {
            certificate,
            proofs,
        } => {
            proofs
                .iter()
                .all(|proof| proof.verify(&certificate.header).is_ok())
                && certificate.verify(CLUSTER.file.committee()).is_ok()
        }
        _ => true,
    }
}

struct Certificates {
    proposal: Arc<ProposalCertificate>,
    cut: Arc<CutCertificate>,
    view: Arc<ViewCertificate>,
    new_view: Arc<Signed<NewView>>,
}

fn build_certificates(proposal: &Arc<SignedProposal>) -> Certificates {
    let statements: Vec<_> = (0..3).map(|node| build_statement(node, proposal)).collect();
    let (instance, view, links) = (
        InstanceId::MASTER,
        View(1).into(),
        vec![proposal.compute_link()],
    );
    let lane = LaneProof {
        lane: NodeId(0),
        tip: proposal.cut.0[0],
        statement_indices: vec![0, 1, 2],
        links: links.clone(),
    };
    let lock = Arc::new(ProposalCertificate {
        proposal: proposal.clone(),
        statements: statements.clone(),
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
            statements: statements.clone(),
            lanes: vec![lane],
        }),
        view: Arc::new(ViewCertificate {
            instance,
            view: proposal.view,
            statements,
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

fn build_peer_messages() -> Vec<PeerMessage> {
    let History {
        block, receipts, ..
    } = build_history();
    let Certificates {
        proposal: lock,
        cut,
        view,
        new_view,
    } = build_certificates(&block.proposal);
    let (certificate, statement) = (receipts[0].certificate.clone(), lock.statements[0].clone());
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
    let mut messages: Vec<_> = sent.map(|envelope| envelope.message).collect();
    messages.extend([
        PeerMessage::Batch(block.batches[0].clone()),
        PeerMessage::Statement(statement),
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
            lane: NodeId(0),
            tip,
            above_height: 0,
        }),
        PeerMessage::Fetch(Fetch::Certified {
            above_heights: vec![0; 4],
        }),
        PeerMessage::Fetch(Fetch::Instance { instance, progress }),
        PeerMessage::Fetch(Fetch::Ancestors {
            tip,
            above_height: 0,
        }),
        PeerMessage::Fetch(Fetch::Blocks {
            first_height: 1,
            count: 8,
        }),
    ]);
    messages.extend(
        build_evidence()
            .into_iter()
            .map(Arc::new)
            .map(PeerMessage::Evidence),
    );
    messages
}

fn build_journal() -> Vec<JournalRecord> {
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
        JournalRecord::Statement(build_statement(3, &proposal)),
        JournalRecord::Proposal(proposal),
        JournalRecord::Lock(lock),
        JournalRecord::ViewCertificate(view),
        JournalRecord::NewView(new_view),
    ]
}

fn build_client_messages() -> Vec<ClientMessage> {
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 1,
        entry_count: 9,
    };
    let queries = [
        NodeQuery::Status,
        NodeQuery::History(range),
        NodeQuery::Evidence {
            first_view: View(0),
        },
    ];
    let submissions = build_requests()
        .into_iter()
        .map(|request| ClientMessage::Submit {
            request,
            is_resend: false,
        });
    submissions
        .chain(queries.map(|query| ClientMessage::Query { id: 1, query }))
        .collect()
}

fn build_node_messages() -> Vec<NodeMessage> {
    let History {
        store, receipts, ..
    } = build_history();
    let status = start_replica(Vec::new())
        .expect("an empty journal is valid")
        .get_status(read_clocks(1));
    let results = [
        Ok(Answer::Status(Box::new(status))),
        Ok(Answer::History(
            store.entries.into_values().flatten().collect(),
        )),
        Ok(Answer::Evidence(build_evidence())),
        Err(Refusal::Malformed("cause".to_owned())),
    ];
    let receipts =
        receipts
            .into_iter()
            .map(|Receipt { certificate, proof }| NodeMessage::Receipts {
                certificate,
                proofs: vec![proof],
            });
    receipts
        .chain(results.map(|result| NodeMessage::Answer { id: 1, result }))
        .collect()
}
