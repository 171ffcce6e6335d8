//! Snapshots whose pages expire during the fetch.

use std::cell::Cell;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::script::Script;
use crate::snapshot::fixture::{
    FIRST_PEER, LAST_PEER, NODE, Peers, check_installation, create_script, pass_response,
};

#[test]
fn snapshot_whose_pages_have_expired_is_replaced_by_a_later_one() {
    let (script, disk) = (Script::generate_undated(90, 8), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    let reader = script.open_store(&disk).unwrap().reader;
    let mut fetcher = SnapshotFetcher::new(reader, NODE, 0);
    let drop_pages = |_, it| (!matches!(it, StateResponse::Pages { .. })).then_some(it);
    assert!(!peers.serve_fetcher(&mut fetcher, 8, &drop_pages).unwrap());
    assert!(fetcher.count_missing_bytes() > 0);
    peers.advance(80);
    assert!(
        peers
            .serve_fetcher(&mut fetcher, 60, &pass_response)
            .unwrap()
    );
    drop(fetcher);
    check_installation(&script, &disk, 80);
}

#[test]
fn expired_snapshot_is_replaced_once_every_peer_lacks_a_page_or_is_silent() {
    let script = Script::generate_undated(90, 8);
    for silent_peer in [None, Some(FIRST_PEER), Some(LAST_PEER)] {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        script.write_certified_blocks(&disk, 2);
        let mut fetcher = SnapshotFetcher::new(script.open_store(&disk).unwrap().reader, NODE, 0);
        let drop_pages = |_, it| (!matches!(it, StateResponse::Pages { .. })).then_some(it);
        assert!(!peers.serve_fetcher(&mut fetcher, 1, &drop_pages).unwrap());
        assert!(fetcher.should_pause_catch_up(peers.now));
        peers.advance(80);
        let has_new_offer = Cell::new(false);
        let filter = |peer, response| {
            has_new_offer.set(has_new_offer.get() || matches!(response, StateResponse::Offer(_)));
            (Some(peer) != silent_peer).then_some(response)
        };
        // Each generation takes this test one step, and the timeout for an expiry is 20 s.
        peers.serve_fetcher(&mut fetcher, 8, &filter).unwrap();
        assert!(has_new_offer.get(), "beside {silent_peer:?}");
        assert!(peers.serve_fetcher(&mut fetcher, 30, &filter).unwrap());
    }
}

#[test]
fn empty_node_fetches_blocks_if_one_snapshot_after_the_other_expires() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    let mut fetcher = SnapshotFetcher::new(script.open_store(&disk).unwrap().reader, NODE, 0);
    let drop_pages = |_, mut response| {
        if let StateResponse::Pages { pages, .. } = &mut response {
            pages.0.clear();
        }
        Some(response)
    };
    let is_catching_up = (0..15).any(|_| {
        peers.serve_fetcher(&mut fetcher, 1, &drop_pages).unwrap();
        !fetcher.should_pause_catch_up(peers.now)
    });
    assert!(is_catching_up);
}
