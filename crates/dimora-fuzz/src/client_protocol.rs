//! The messages between a bank and a node, in both directions.

use dimora_consensus::Core;
use dimora_types::*;

use crate::Target;
use crate::consensus::{read_clocks, start_replica};
use crate::samples::*;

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

fn check_client_message(input: &[u8]) -> bool {
    let Some(message) = decode_canonical::<ClientMessage>(input) else {
        return false;
    };
    if let ClientMessage::Submit { request, .. } = message {
        let (submitter, public_key) = (request.submitter(), request.public_key());
        let operation = request.decode_operation();
        // A nonce follows its tag.
        let unsigned = match request.split_body().1[1..].first_chunk() {
            Some(nonce) if request.has_nonce() => {
                UnsignedRequest::with_nonce(submitter, public_key, *nonce, &operation)
            }
            _ => UnsignedRequest::new(submitter, public_key, &operation),
        };
        let unsigned = unsigned.expect("a decoded operation is valid");
        let rebuilt = unsigned.with_signature(request.signature());
        if request.has_nonce() && !request.reads_replays() {
            // `with_nonce` writes the other of the two tags.
            assert_eq!(rebuilt.split_body().1[1..], request.split_body().1[1..]);
        } else {
            assert_eq!(rebuilt, *request);
        }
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
            mut proofs,
        } => {
            dimora_types::OutcomeProof::complete_paths(&mut proofs);
            proofs
                .iter()
                .all(|proof| proof.verify(&certificate.header).is_ok())
                && certificate.verify(CLUSTER.file.committee()).is_ok()
        }
        _ => true,
    }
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
        Err(Refusal::Malformed("cause".to_owned())),
    ];
    let evidence = build_evidence();
    let evidence_pages = evidence
        .chunks(MAX_PAGE_EVIDENCE_COUNT)
        .map(|page| Ok(Answer::Evidence(page.to_vec())));
    let results = results.into_iter().chain(evidence_pages);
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
