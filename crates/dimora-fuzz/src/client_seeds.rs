//! One valid message of each kind between a client and a node.

use dimora_consensus::Core;
use dimora_ledger::testing::derive_test_key;
use dimora_types::*;

use crate::consensus::{read_clocks, start_replica};
use crate::request_samples::build_requests;
use crate::resumption::build_resumed_cluster;
use crate::samples::*;
use crate::stored_ledger::STORE;

const DIGEST: Digest = Digest([7; 32]);

pub fn build_client_messages() -> Vec<ClientMessage> {
    let submissions = build_requests()
        .into_iter()
        .map(|request| ClientMessage::Submit {
            request,
            is_resend: false,
        });
    let queries = build_queries()
        .into_iter()
        .map(|query| ClientMessage::Query { id: 1, query });
    let others = [
        ClientMessage::Ping,
        ClientMessage::FollowUpdates { after_sequence: 1 },
        ClientMessage::Barrier { offset: 1 },
    ];
    submissions.chain(queries).chain(others).collect()
}

fn build_founding() -> Founding {
    let founders = (0..3).map(NodeId).map(|node| Founder {
        node,
        nonce: DIGEST,
    });
    let mut founding = Founding::new(founders.collect());
    for operator in [0, 1].map(Submitter::Operator) {
        founding.add_signature(CLUSTER.file.cluster_id(), &derive_test_key(operator));
    }
    founding
}

fn build_queries() -> Vec<NodeQuery> {
    let (bank, currency, height, view) = (BankId(1), Currency::EUR, 1, View(0));
    let history_range = HistoryRange {
        bank,
        currency,
        first_sequence: 1,
        entry_count: 9,
    };
    let range = BlockRange {
        first_height: 1,
        block_count: 2,
    };
    let positions = vec![TransferPosition {
        height,
        request_index: 1,
        transfer_index: 2,
    }];
    vec![
        NodeQuery::Status,
        NodeQuery::History(history_range),
        NodeQuery::Evidence { first_view: view },
        NodeQuery::Updates {
            after_sequence: 1,
            includes_pending: true,
        },
        NodeQuery::Reply { height },
        NodeQuery::EntryTime {
            bank,
            currency,
            sequence: 1,
        },
        NodeQuery::OfferUpdates(build_resumed_cluster().spec().updates.clone()),
        NodeQuery::Attestation { view },
        NodeQuery::FirstOperations {
            bank,
            height,
            request_digest: DIGEST,
        },
        NodeQuery::Found(build_founding()),
        NodeQuery::TakeoverTime { view },
        NodeQuery::BusinessDays {
            first_height: 1,
            last_height: 2,
        },
        NodeQuery::Ledger(LedgerQuery::Extract {
            day: Some(Day(1)),
            min_height: 1,
            page_index: 0,
        }),
        NodeQuery::Ledger(LedgerQuery::Command {
            height,
            digest: DIGEST,
        }),
        NodeQuery::Ledger(LedgerQuery::Payers {
            id: 1.into(),
            first_payer: bank,
            min_height: 1,
        }),
        NodeQuery::Ledger(LedgerQuery::Debits(history_range)),
        NodeQuery::Details(DetailsRequest { bank, positions }),
        NodeQuery::NewEntries(EntryPoll {
            bank,
            known_counts: vec![(currency, 1)],
            max_wait_ms: 100,
        }),
        NodeQuery::Stream(StreamQuery::Summaries(range)),
        NodeQuery::Stream(StreamQuery::Content {
            range,
            page_index: 0,
        }),
    ]
}

pub fn build_node_messages() -> Vec<NodeMessage> {
    let history = build_history();
    let results = (build_answers(&history).into_iter().map(Ok))
        .chain([Err(Refusal::Malformed("cause".to_owned()))]);
    let receipts = history
        .receipts
        .into_iter()
        .map(|Receipt { certificate, proof }| NodeMessage::Receipts {
            certificate,
            proofs: vec![proof],
        });
    let others = [
        NodeMessage::Refusal {
            request_digest: DIGEST,
            refusal: Refusal::Overloaded,
        },
        NodeMessage::Pong {
            refusal: Some(Refusal::NotReady),
        },
        NodeMessage::Updates(build_resumed_cluster().spec().updates.clone()),
        NodeMessage::Barrier { offset: 1 },
    ];
    let answers = results.map(|result| NodeMessage::Answer { id: 1, result });
    receipts.chain(answers).chain(others).collect()
}

fn build_answers(history: &History) -> Vec<Answer> {
    let replica = start_replica(Vec::new()).expect("an empty journal is valid");
    let entries: Vec<_> = history.store.entries.values().flatten().cloned().collect();
    let transfers = history
        .block
        .requests()
        .flat_map(|request| request.transfers());
    let records = STORE.reader.read_outcomes(1..3).expect("the store works");
    let summaries = records.iter().flatten().map(|record| record.summary);
    let mut answers = vec![
        Answer::Status(Box::new(replica.get_status(read_clocks(1)))),
        Answer::History(entries.clone()),
        Answer::FirstOperations(vec![true, false]),
        Answer::FoundingState(FoundingState::Waiting { nonce: DIGEST }),
        Answer::Ledger(LedgerAnswer::ExtractPage(vec![1; 8])),
        Answer::Ledger(LedgerAnswer::Payers(vec![BankId(1)])),
        Answer::Ledger(LedgerAnswer::Summaries(summaries.collect())),
        Answer::Ledger(LedgerAnswer::ContentPage(vec![1; 8])),
        Answer::Details(transfers.map(|transfer| transfer.details).collect()),
        Answer::NewEntries(vec![AccountTail {
            currency: Currency::EUR,
            entry_count: 9,
            entries,
        }]),
        Answer::Links(vec![LinkStatus {
            peer: NodeId(1),
            round_trip_us: 40_000,
            loss_ppm: 1,
            congestion_control: "bbr".parse().expect("the label is valid"),
        }]),
        Answer::BarredNodes(vec![NodeId(1)]),
    ];
    let evidence = build_evidence();
    answers.extend(
        evidence
            .chunks(MAX_PAGE_EVIDENCE_COUNT)
            .map(|page| Answer::Evidence(page.to_vec())),
    );
    answers
}
