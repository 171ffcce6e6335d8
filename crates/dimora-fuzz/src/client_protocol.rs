//! The messages between a bank and a node, in both directions.

use dimora_types::*;

use crate::Target;
use crate::client_seeds::{build_client_messages, build_node_messages};
use crate::samples::*;
use crate::stored_ledger::STORE;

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
    match message {
        ClientMessage::Submit { request, .. } => check_request(&request),
        ClientMessage::Query { query, .. } => check_query(query),
        _ => {}
    }
    true
}

fn check_query(query: NodeQuery) {
    let reader = &STORE.reader;
    let is_read = match query {
        NodeQuery::Found(founding) => return drop(founding.verify(&CLUSTER.file)),
        NodeQuery::OfferUpdates(updates) => return drop(CLUSTER.file.extend(&updates)),
        NodeQuery::History(range) => reader.read_history(&range).is_ok(),
        NodeQuery::Details(request) => {
            let page = reader.read_details(request.bank, &request.positions, || false);
            page.is_ok()
        }
        NodeQuery::Evidence { first_view } => {
            (reader.read_evidence(first_view, MAX_PAGE_EVIDENCE_COUNT)).is_ok()
        }
        NodeQuery::Reply { height } => reader.read_header(height).is_ok(),
        NodeQuery::EntryTime {
            bank,
            currency,
            sequence,
        } => {
            reader.bound_pruned_entry(bank, currency, sequence).is_ok()
                && reader.bound_lost_entry(bank, currency, sequence).is_ok()
        }
        NodeQuery::Ledger(LedgerQuery::Command { height, digest }) => {
            reader.read_command(height, &digest).is_ok()
        }
        _ => true,
    };
    assert!(is_read, "a query causes a storage error");
    assert_eq!(
        reader.get_damage_count(),
        0,
        "a query is reported as damage"
    );
}

fn check_request(request: &SignedRequest) {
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
    assert_eq!(request.encoded_len(), encode(request).len());
    assert_eq!(request.transfers().count(), request.transfer_count());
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
        NodeMessage::Updates(updates) => CLUSTER.file.extend(&updates).is_ok(),
        _ => true,
    }
}
