//! A hostile peer can only delay the fetch.

use std::cell::RefCell;
use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::snapshot::fixture::{
    FIRST_PEER, Filter, LAST_PEER, NODE, Peers, check_installation, create_script, pass_response,
};

#[test]
fn hostile_peer_only_delays_the_fetch() {
    let script = create_script();
    let alterations: [fn(StateResponse) -> Option<StateResponse>; 8] = [
        |_| None,
        |response| (!matches!(response, StateResponse::Ledger { .. })).then_some(response),
        |response| (!matches!(response, StateResponse::Pages { .. })).then_some(response),
        |mut response| {
            if let StateResponse::Ledger { bytes, .. } = &mut response {
                *bytes.last_mut().unwrap() ^= 1;
            }
            Some(response)
        },
        |mut response| {
            if let StateResponse::Pages { pages, .. } = &mut response {
                pages.0[0][20] ^= 1;
            }
            Some(response)
        },
        |mut response| {
            if let StateResponse::Pages { pages, .. } = &mut response {
                pages.0.pop();
            }
            Some(response)
        },
        |mut response| {
            if let StateResponse::Offer(offer) = &mut response {
                offer.ledger_bytes = u64::MAX;
            }
            Some(response)
        },
        |mut response| {
            if let StateResponse::Offer(offer) = &mut response {
                Arc::make_mut(&mut offer.certificate).header.state_hash = Digest::default();
            }
            Some(response)
        },
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        for hostile_peer in [FIRST_PEER, LAST_PEER] {
            let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
            let filter = |peer, response| {
                if peer == hostile_peer {
                    alter(response)
                } else {
                    Some(response)
                }
            };
            let is_complete = peers.fetch_snapshot(&disk, &filter).unwrap();
            assert!(is_complete, "alteration {index} by {hostile_peer}");
            check_installation(&script, &disk, 40);
        }
    }
}

/// All peers lie here, so only the checks stand between the forgery and the node.
#[test]
fn forged_state_is_never_installed() {
    let script = create_script();
    let other_ledger = {
        let mut store = script.open_store(&SimulatedDisk::default()).unwrap();
        script.advance_store(&mut store, 39);
        store.executor.ledger().clone()
    };
    let other_bytes = other_ledger.encode_snapshot();
    let replace_ledger = |has_false_header, mut response| {
        match &mut response {
            StateResponse::Offer(offer) => {
                offer.ledger_bytes = other_bytes.len() as u64;
                if has_false_header {
                    let header = &mut Arc::make_mut(&mut offer.certificate).header;
                    header.state_hash = other_ledger.state_hash();
                }
            }
            StateResponse::Ledger { bytes, .. } => bytes.clone_from(&other_bytes),
            _ => {}
        }
        Some(response)
    };
    let forge_markers = |_, mut response| {
        if let StateResponse::Pages { range, pages } = &mut response
            && range.log == IdLogKind::Permanent
        {
            pages.0[0][20] ^= 1;
        }
        Some(response)
    };
    let filters: [Filter; 3] = [
        &|_, response| replace_ledger(false, response),
        &|_, response| replace_ledger(true, response),
        &forge_markers,
    ];
    for filter in filters {
        let disk = SimulatedDisk::default();
        assert!(
            !Peers::start(&script, 40)
                .fetch_snapshot(&disk, filter)
                .unwrap()
        );
        assert_eq!(
            script.open_store(&disk).unwrap().executor.ledger().height(),
            0
        );
    }
}

/// T2
#[test]
fn certificate_counts_only_under_confirmed_and_unrevoked_keys() {
    let script = create_script();
    let public_key = derive_test_key(Submitter::Node(NodeId(9))).public_key();
    let node = NodeId(0);
    let revocation = Revocation {
        last_height: script.last_height(),
        last_view: View(0),
    };
    let updated = script.create_updated_cluster([
        AdminAction::SetNodeKey { node, public_key },
        AdminAction::RevokeNodeKey { node, revocation },
    ]);
    for confirmed_keys in [None, Some(Arc::new(updated.committee().clone()))] {
        let mut peers = Peers::start(&script, 40);
        peers.report.confirmed_keys = confirmed_keys;
        let disk = SimulatedDisk::default();
        assert!(!peers.fetch_snapshot(&disk, &pass_response).unwrap());
        assert_eq!(peers.served_page_count, 0);
    }
}

#[test]
fn one_peer_can_neither_cause_a_snapshot_nor_pause_the_catch_up() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    let reader = script.open_store(&disk).unwrap().reader;
    let mut fetcher = SnapshotFetcher::new(reader, NODE, 4 << 30);
    let inflate_estimate = |peer, mut response| {
        if let (FIRST_PEER, StateResponse::Estimate(estimate)) = (peer, &mut response) {
            estimate.missing_log_bytes = u64::MAX;
        }
        Some(response)
    };
    assert!(fetcher.should_pause_catch_up(peers.now));
    assert!(
        !peers
            .serve_fetcher(&mut fetcher, 1, &inflate_estimate)
            .unwrap()
    );
    assert!(!fetcher.should_pause_catch_up(peers.now));
    assert!(
        !peers
            .serve_fetcher(&mut fetcher, 30, &inflate_estimate)
            .unwrap()
    );

    peers.report.is_next_block_unavailable = true;
    assert!(
        peers
            .serve_fetcher(&mut fetcher, 15, &pass_response)
            .unwrap()
    );
}

/// Each of two peers holds its chunk just too briefly to count as slow, withdraws its offer, and makes another.
#[test]
fn peers_that_break_off_in_turns_do_not_keep_the_node_from_a_correct_one() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    let mut fetcher = SnapshotFetcher::new(script.open_store(&disk).unwrap().reader, NODE, 0);
    let held_responses = RefCell::new(Vec::new());
    let hold_ledger = |peer, mut response| match &mut response {
        StateResponse::Ledger { bytes, .. } if peer != FIRST_PEER => {
            bytes.clear();
            held_responses.borrow_mut().push((peer, response));
            None
        }
        _ => Some(response),
    };
    let is_complete = (0..15).any(|_| {
        for (peer, response) in held_responses.take() {
            fetcher.handle_response(peer, &response, peers.now).unwrap();
        }
        peers.serve_fetcher(&mut fetcher, 1, &hold_ledger).unwrap()
    });
    assert!(is_complete);
}
