//! Entries and evidence from peers that have pruned the blocks.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::backup::creation::copy_disk;
use crate::backup::restore::restore_with_votes;
use crate::faults::damage::prune_store;
use crate::faults::device_errors::count_lost_entries;
use crate::script::{
    Script, ScriptSource, certify_header, create_options, flip_bit, list_files, read_file,
};
use crate::snapshot::fixture::{
    FIRST_PEER, LAST_PEER, NODE, Peers, check_installation, create_script, open_store,
    pass_response,
};

/// Returns the store of a node that has joined by a snapshot at block 40, after all peers had pruned
/// their first blocks, and has then executed up to `height` and fetched the older blocks.
pub fn join_pruned_peers(peers: &mut Peers, disk: &SimulatedDisk, height: Height) -> Store {
    prune_store(&peers.store.reader, 3);
    assert!(peers.fetch_snapshot(disk, &pass_response).unwrap());
    let (script, oldest_height) = (peers.script, peers.store.reader.get_first_height());
    let mut store = open_store(script, disk).unwrap();
    script.advance_store(&mut store, height);
    peers.advance(height + 1);
    store.reader.set_oldest_peer_height(Some(oldest_height));
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    while store.reader.get_first_height() > oldest_height + 1 {
        if let ScrubStep::Damaged(heights) = maintenance.scrub_next_segment().unwrap() {
            let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(script));
            (maintenance.repair_blocks(heights, committee, &mut source)).unwrap();
        }
    }
    assert!(store.reader.get_first_height() < 38 && store.reader.is_history_incomplete());
    store
}

/// The node's keys are confirmed, and f+1 peers claim the first block of `peers`.
pub fn create_history_fetcher(peers: &Peers, reader: &Reader) -> SnapshotFetcher {
    let mut fetcher = SnapshotFetcher::new(reader.clone(), NODE, u64::MAX);
    fetcher.set_peer_first_height(Some(peers.store.reader.get_first_height()));
    fetcher
}

/// Counts the entries that a store at `height` lacks of its own blocks, and requires that it has no wrong one.
fn count_absent_entries(script: &Script, reader: &Reader, height: Height) -> usize {
    let accounts = script.model.entries.iter();
    let entries = accounts.flat_map(|((bank, _), it)| it.iter().map(move |entry| (*bank, entry)));
    let is_absent = |(bank, entry): &(BankId, &AccountEntry)| {
        let range = HistoryRange {
            bank: *bank,
            currency: entry.currency,
            first_sequence: entry.sequence,
            entry_count: 1,
        };
        let HistoryPage::Entries(entries) = reader.read_history(&range).unwrap() else {
            return (reader.get_first_height()..=height).contains(&entry.height);
        };
        assert_eq!(entries, [(*entry).clone()]);
        false
    };
    entries.filter(is_absent).count()
}

fn forge_history(mut response: StateResponse) -> Option<StateResponse> {
    match &mut response {
        StateResponse::Chunks { list, .. } => {
            (list.chunks.iter_mut()).for_each(|chunk| *chunk.last_mut().unwrap() ^= 1);
            list.max_omitted_height = 0;
        }
        StateResponse::Evidence {
            evidence: Some(evidence),
            ..
        } => evidence.view = View(9),
        StateResponse::Outcomes { parts, .. } => {
            (parts.iter_mut()).for_each(|part| *part.last_mut().unwrap() ^= 1);
        }
        _ => {}
    }
    Some(response)
}

fn deny_history(mut response: StateResponse) -> Option<StateResponse> {
    if let StateResponse::Chunks { list, .. } = &mut response {
        list.chunks.clear();
        list.max_omitted_height = 0;
    } else if let StateResponse::Outcomes {
        parts,
        next_stored_height,
        ..
    } = &mut response
    {
        parts.clear();
        *next_stored_height = Height::MAX;
    }
    Some(response)
}

/// Requires that the store lacks nothing of its blocks up to `height`, and has the outcomes of `peers`.
pub fn check_history(peers: &Peers, reader: &Reader, height: Height) {
    let first_height = reader.get_first_height();
    assert_eq!(count_absent_entries(peers.script, reader, height), 0);
    let [actual, expected] =
        [reader, &peers.store.reader].map(|it| it.read_outcomes(first_height..height + 1).unwrap());
    assert!(
        actual.is_some() && actual == expected,
        "outcomes are missing or wrong"
    );
    assert_eq!(
        reader.get_coverage().get_first_complete_height(),
        first_height
    );
    assert!(!reader.is_refilling());
}

#[test]
fn node_regains_entries_and_evidence_after_all_peers_have_pruned_block_1() {
    check_history_fetch(&Script::generate_undated(60, 24), 0);
    // An upgrade drops the script's evidence from the ledger, since its view has not ended.
    check_history_fetch(&Script::generate_with_upgrade(60, 24, 3600, 61), 1);
}

fn check_history_fetch(script: &Script, evidence_count: usize) {
    let alterations: [fn(StateResponse) -> Option<StateResponse>; 4] =
        [Some, |_| None, forge_history, deny_history];
    // At the first height the holes are in the accounts' last chunks, and at the second in complete ones.
    for (alter, height) in alterations.into_iter().flat_map(|it| [(it, 40), (it, 55)]) {
        let (mut peers, disk) = (Peers::start(script, 40), SimulatedDisk::default());
        let store = join_pruned_peers(&mut peers, &disk, height);
        assert!(count_absent_entries(script, &store.reader, height) > 0);
        assert!(store.reader.is_refilling());
        let mut fetcher = create_history_fetcher(&peers, &store.reader);
        let filter = |peer, response| match peer {
            FIRST_PEER => alter(response),
            _ => Some(response),
        };
        peers.serve_fetcher(&mut fetcher, 30, &filter).unwrap();
        check_history(&peers, &store.reader, height);
        assert!(!store.reader.is_history_incomplete());
        let expected = (peers.store.reader.read_evidence(View(0), evidence_count)).unwrap();
        assert_eq!(expected.len(), evidence_count);
        assert_eq!(store.reader.read_evidence(View(0), 4).unwrap(), expected);

        drop((fetcher, store));
        disk.lose_power(&mut Random::new(height));
        let mut store = open_store(script, &disk).unwrap();
        script.advance_store(&mut store, 60);
        assert_eq!(count_lost_entries(script, &store.reader), 0);
        store.executor.write_checkpoint().unwrap();
        script.verify_disk(&disk).unwrap();
    }
}

/// T2: the thief of a replaced key and one hostile node send the same forgery.
#[test]
fn history_is_not_taken_while_the_keys_are_unconfirmed() {
    let script = Script::generate_undated(60, 24);
    // The lease ends before the first request, or between it and the responses.
    for step_count in [0, 1] {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
        let absent_count = count_absent_entries(&script, &reader, 45);
        let mut fetcher = create_history_fetcher(&peers, &reader);
        let requests = (0..step_count).flat_map(|_| fetcher.poll_requests(peers.now).unwrap());
        let requests: Vec<_> = requests.collect();
        assert_eq!(requests.len(), 3 * step_count);
        fetcher.set_peer_first_height(None);
        for (peer, request) in requests {
            let response = peers.serve_request(request).unwrap();
            (fetcher.handle_response(peer, &forge_history(response).unwrap(), peers.now)).unwrap();
        }
        (peers.serve_fetcher(&mut fetcher, 30, &|_, it| forge_history(it))).unwrap();
        assert_eq!(count_absent_entries(&script, &reader, 45), absent_count);

        fetcher.set_peer_first_height(Some(peers.store.reader.get_first_height()));
        (peers.serve_fetcher(&mut fetcher, 30, &pass_response)).unwrap();
        assert_eq!(count_absent_entries(&script, &reader, 45), 0);
    }
}

/// T1: an unagreed block may be an abandoned proposal, whose entries f hostile nodes would confirm.
#[test]
fn history_is_served_only_once_agreement_covers_the_log() {
    let script = Script::generate_with_upgrade(60, 24, 3600, 61);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
    let absent_count = count_absent_entries(&script, &reader, 45);
    let mut fetcher = create_history_fetcher(&peers, &reader);
    for (agreed_height, expected_counts) in [(45, (absent_count, 0)), (46, (0, 1))] {
        peers.agreed_height = agreed_height;
        (peers.serve_fetcher(&mut fetcher, 90, &pass_response)).unwrap();
        let evidence_count = reader.read_evidence(View(0), 4).unwrap().len();
        let absent_count = count_absent_entries(&script, &reader, 45);
        assert_eq!((absent_count, evidence_count), expected_counts);
    }
}

/// The false claim also keeps the node from the last of the older blocks that the correct peers have.
#[test]
fn false_claim_of_block_1_does_not_keep_the_history_from_a_node() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
    reader.set_oldest_peer_height(Some(1));
    let mut fetcher = SnapshotFetcher::new(reader.clone(), NODE, u64::MAX);
    for (peer_first_height, is_incomplete) in [(1, true), (2, false)] {
        fetcher.set_peer_first_height(Some(peer_first_height));
        (peers.serve_fetcher(&mut fetcher, 30, &pass_response)).unwrap();
        assert_eq!(reader.is_history_incomplete(), is_incomplete);
    }
    assert_eq!(count_absent_entries(&script, &reader, 45), 0);
}

/// A known issue: the claim looks like that of a correct peer that is slow.
#[test]
#[should_panic(expected = "the node waits for blocks that no peer has")]
fn false_claim_of_block_1_does_not_keep_a_node_waiting_for_it() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
    let mut fetcher = create_history_fetcher(&peers, &reader);
    (peers.serve_fetcher(&mut fetcher, 30, &pass_response)).unwrap();
    assert!(reader.has_pruned() && !reader.is_history_incomplete());
    reader.set_oldest_peer_height(Some(1));
    (peers.serve_fetcher(&mut fetcher, 600, &pass_response)).unwrap();
    assert!(
        reader.has_pruned(),
        "the node waits for blocks that no peer has"
    );
}

/// A known issue: peers that prune their log within one such build make the node fetch one snapshot after the other.
#[test]
#[should_panic(expected = "the snapshot has built the whole index again")]
fn second_snapshot_keeps_the_index_of_the_first() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    peers.report.is_next_block_unavailable = true;
    let runs = [40, 45].map(|height| {
        peers.advance(height);
        peers.now += Duration::from_secs(60);
        peers.server.expire_offers(peers.now);
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        // With another seed, no new file equals an old one.
        let options = StoreOptions {
            seed: height.into(),
            ..create_options()
        };
        let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
        assert_eq!(store.executor.ledger().height(), height);
        store.executor.write_checkpoint().unwrap();
        let mut names = list_files(&disk, ".run");
        names.retain(|name| name.starts_with("permanent-"));
        assert!(!names.is_empty());
        Vec::from_iter(names.iter().map(|name| read_file(&disk, name)))
    });
    assert!(
        runs[0].iter().any(|run| runs[1].contains(run)),
        "the snapshot has built the whole index again"
    );
}

/// T3: the pass has already visited the account, so the hole would count as pruned.
#[test]
fn loss_during_a_fetch_of_the_history_stays_recorded() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let store = join_pruned_peers(&mut peers, &disk, 40);
    let reader = &store.reader;
    // The first pass ends beside silent peers, and writes what they have sent of the first account.
    let mut fetcher = create_history_fetcher(&peers, reader);
    let first_bank = Cell::new(None);
    let pass_first_bank = |_, response: StateResponse| {
        let StateResponse::Chunks { range, .. } = &response else {
            return Some(response);
        };
        first_bank.set(first_bank.get().or(Some(range.bank)));
        (first_bank.get() == Some(range.bank)).then_some(response)
    };
    (peers.serve_fetcher(&mut fetcher, 60, &pass_first_bank)).unwrap();
    let is_history_run = |name: &String| name.starts_with("history-");
    let run_name = list_files(&disk, ".run").into_iter().find(is_history_run);

    let mut fetcher = create_history_fetcher(&peers, reader);
    let poll_requests = |_| fetcher.poll_requests(peers.now).unwrap();
    let requests = (0..100)
        .map(poll_requests)
        .find(|it| !it.is_empty())
        .unwrap();
    flip_bit(&disk, &run_name.unwrap(), 100);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    assert!(reader.get_damage_count() > 0);
    for (peer, request) in requests {
        let response = peers.serve_request(request).unwrap();
        fetcher.handle_response(peer, &response, peers.now).unwrap();
    }
    (peers.serve_fetcher(&mut fetcher, 60, &pass_response)).unwrap();
    assert!(!reader.is_history_incomplete());
    assert_eq!(count_absent_entries(&script, reader, 40), 0);
}

/// T1
#[test]
fn history_that_only_one_peer_sends_is_stored_only_as_far_as_a_hash_proves_it() {
    let script = Script::generate_undated(60, 100);
    // At the first height the checkpoint has the hash after the newest hole, and at the second a later chunk.
    for (alter, height) in [forge_history, deny_history]
        .into_iter()
        .flat_map(|it| [(it, 40), (it, 45)])
    {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        let store = join_pruned_peers(&mut peers, &disk, height);
        let reader = &store.reader;
        let absent_count = count_absent_entries(&script, reader, height);
        let mut fetcher = create_history_fetcher(&peers, reader);
        for has_holder in [false, true] {
            let filter = |peer, response| match peer {
                FIRST_PEER => alter(response),
                LAST_PEER if has_holder => Some(response),
                _ => None,
            };
            peers.serve_fetcher(&mut fetcher, 300, &filter).unwrap();
            let expected_count = match has_holder {
                true => count_unprovable_entries(&script, reader.get_first_height()),
                false => absent_count,
            };
            assert_eq!(
                count_absent_entries(&script, reader, height),
                expected_count
            );
            assert!(!has_holder || (1..absent_count).contains(&expected_count));
            assert!(reader.is_history_incomplete());
            assert_eq!(reader.read_outcomes(39..40).unwrap(), None);
            // The silent peer may be the second witness.
            assert!(reader.is_refilling() && !reader.has_lost_outcomes(39..40));
        }
    }
}

/// Counts the entries from `first_height` to the snapshot that share a running hash with an earlier one.
fn count_unprovable_entries(script: &Script, first_height: Height) -> usize {
    let chunks = script.model.entries.values().flat_map(|it| it.chunks(64));
    let entries = chunks
        .filter(|chunk| chunk[0].height < first_height)
        .flatten();
    entries
        .filter(|it| (first_height..=40).contains(&it.height))
        .count()
}

#[test]
fn no_changed_bit_in_the_chunks_of_a_sole_holder_gives_a_wrong_entry() {
    let script = Script::generate_undated(60, 100);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let store = join_pruned_peers(&mut peers, &disk, 45);
    let random = RefCell::new(Random::new(1));
    let flip_chunk_bits = |peer, mut response| match (peer, &mut response) {
        (FIRST_PEER, StateResponse::Chunks { list, .. }) => {
            for chunk in &mut list.chunks {
                let bit_index = random.borrow_mut().draw_index(8 * chunk.len());
                chunk[bit_index / 8] ^= 1 << (bit_index % 8);
            }
            Some(response)
        }
        _ => deny_history(response),
    };
    for _ in 0..100 {
        let mut fetcher = create_history_fetcher(&peers, &store.reader);
        (peers.serve_fetcher(&mut fetcher, 5, &flip_chunk_bits)).unwrap();
    }
    assert!(count_absent_entries(&script, &store.reader, 45) > 0);
    assert_eq!(store.reader.get_damage_count(), 0);
}

#[test]
fn history_that_no_peer_holds_is_missing_but_not_awaited() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let mut store = join_pruned_peers(&mut peers, &disk, 45);
    let reader = store.reader.clone();
    let mut fetcher = create_history_fetcher(&peers, &reader);
    let omit_history = |_, mut response| {
        if let StateResponse::Chunks { list, .. } = &mut response {
            list.chunks.clear();
            list.max_omitted_height = 40;
            return Some(response);
        }
        deny_history(response)
    };
    (peers.serve_fetcher(&mut fetcher, 600, &omit_history)).unwrap();
    assert!(reader.lacks_history() && !reader.is_refilling());
    assert!(reader.has_lost_outcomes(40..42) && !reader.has_lost_outcomes(41..47));
    assert_eq!(reader.get_coverage().get_first_complete_height(), 41);

    // A node that prunes needs no unobtainable history that the rule releases.
    let retention = Retention::Prune {
        local_segment_count: 60,
    };
    let mut pruning = Maintenance::new(reader.clone(), retention).unwrap();
    for (height, expected) in [(41, false), (40, true)] {
        let rule = RetentionRule {
            prune_below_height: Some(height),
            ..RetentionRule::default()
        };
        pruning.set_pruning_permission(rule.get_permission(NODE));
        assert_eq!(reader.lacks_history(), expected);
    }

    // A later loss is awaited again, and fetched without the delay of those passes.
    store.executor.write_checkpoint().unwrap();
    flip_bit(&disk, "outcomes-000000000041.dat", 100);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    assert!(reader.is_refilling());
    (peers.serve_fetcher(&mut fetcher, 20, &pass_response)).unwrap();
    check_history(&peers, &reader, 45);
}

#[test]
fn history_of_blocks_that_arrive_after_a_pass_is_awaited() {
    let script = Script::generate_undated(60, 24);
    for first_filter in [Some, deny_history] {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        let store = join_pruned_peers(&mut peers, &disk, 45);
        let (reader, first_height) = (&store.reader, store.reader.get_first_height());
        let mut fetcher = create_history_fetcher(&peers, reader);
        (peers.serve_fetcher(&mut fetcher, 100, &|_, it| first_filter(it))).unwrap();
        assert!(!reader.is_refilling());

        reader.set_oldest_peer_height(Some(5));
        let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
        let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(&script));
        (maintenance.repair_blocks(5..first_height, committee, &mut source)).unwrap();
        (peers.serve_fetcher(&mut fetcher, 1, &|_, _| None)).unwrap();
        assert!(reader.is_refilling() && !reader.has_lost_outcomes(5..first_height));
    }
}

#[test]
fn history_is_awaited_only_if_the_silent_peers_could_complete_its_witnesses() {
    let script = Script::generate_undated(60, 24);
    for has_holder in [false, true] {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        let store = join_pruned_peers(&mut peers, &disk, 45);
        let mut fetcher = create_history_fetcher(&peers, &store.reader);
        let filter = |peer, response| match peer {
            FIRST_PEER => None,
            LAST_PEER if has_holder => Some(response),
            _ => deny_history(response),
        };
        peers.serve_fetcher(&mut fetcher, 3000, &filter).unwrap();
        assert!(store.reader.lacks_history());
        assert_eq!(store.reader.is_refilling(), has_holder);
    }
}

/// The certificates from `first_wrong_height` on have a state that no replay gives, as after a block without a variant.
#[test]
fn rebuild_that_differs_from_the_certificates_stores_nothing_and_the_peers_supply_the_history() {
    let script = Script::generate_undated(80, 24);
    for (first_wrong_height, first_missing_height) in [(1, 1), (30, 1), (70, 65), (79, 65)] {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        for height in 1..=80 {
            let mut group = script.build_group(height);
            for certificate in &mut group.certificates {
                let mut header = certificate.header;
                header.state_hash.0[0] ^= u8::from(header.height >= first_wrong_height);
                *certificate = certify_header(&script.cluster, header);
            }
            store.writer.commit(&group).unwrap();
            script.execute_block(&mut store, height).unwrap();
        }
        store.executor.write_checkpoint().unwrap();
        drop(store);
        let mut names = list_files(&disk, "");
        names.retain(|name| name.starts_with("history-") || name.starts_with("outcomes-"));
        (names.iter()).for_each(|name| disk.remove_file(name).unwrap());

        let store = script.open_store(&disk).unwrap();
        let reader = &store.reader;
        let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
        while maintenance.rebuild_history().unwrap() {}
        let is_stored = |height| reader.read_outcomes(height..height + 1).unwrap().is_some();
        assert!((1..80).all(|height| is_stored(height) == (height < first_missing_height)));
        assert!(reader.is_history_incomplete() && reader.is_refilling());
        assert!(!maintenance.rebuild_history().unwrap());

        let mut peers = Peers::start(&script, 80);
        let mut fetcher = create_history_fetcher(&peers, reader);
        (peers.serve_fetcher(&mut fetcher, 100, &pass_response)).unwrap();
        check_history(&peers, reader, 80);
        assert!(!reader.lacks_history());
    }
}

/// Each file that holds history is damaged or deleted on a node whose peers have pruned block 1.
#[test]
fn every_loss_of_history_is_reported_until_the_peers_have_replaced_it() {
    let script = Script::generate_undated(60, 24);
    let create_disk = || {
        let disk = SimulatedDisk::default();
        script.write_certified_blocks(&disk, 60);
        let mut store = script.open_store(&disk).unwrap();
        prune_store(&store.reader, 4);
        store.executor.write_checkpoint().unwrap();
        disk
    };
    let mut names = list_files(&create_disk(), "");
    names.retain(|name| name.starts_with("history-") || name.starts_with("outcomes-"));
    assert!(names.len() > 1, "{names:?}");
    let mut peers = Peers::start(&script, 60);
    prune_store(&peers.store.reader, 5);
    for (name, is_deleted) in names.iter().flat_map(|name| [(name, false), (name, true)]) {
        let disk = create_disk();
        match is_deleted {
            true => disk.remove_file(name).unwrap(),
            false => flip_bit(&disk, name, read_file(&disk, name).len() / 2),
        }
        let store = script.open_store(&disk).unwrap();
        let reader = store.reader.clone();
        reader.set_oldest_peer_height(Some(peers.store.reader.get_first_height()));
        let retention = Retention::Prune {
            local_segment_count: 60,
        };
        let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
        let mut fetcher = create_history_fetcher(&peers, &reader);
        while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
        assert!(reader.lacks_history() && reader.is_refilling(), "{name}");
        (peers.serve_fetcher(&mut fetcher, 100, &pass_response)).unwrap();
        while maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
        assert!(!reader.lacks_history(), "{name}");
        check_history(&peers, &reader, 60);
        script.verify_disk(&disk).unwrap();
    }
}

/// The peers' checkpoint is at their last block, whose certificate a power loss has taken.
#[test]
fn offer_without_replies_needs_the_same_header_from_f_plus_1_peers() {
    let script = create_script();
    let forge_header = |mut response| {
        if let StateResponse::Header(header) = &mut response {
            header.outcome_root = Digest::default();
        }
        Some(response)
    };
    for (forger_count, has_confirmed_keys, is_expected) in
        [(1, true, true), (2, true, false), (0, false, false)]
    {
        let (mut peers, disk) = (Peers::start(&script, 39), SimulatedDisk::default());
        script.advance_store(&mut peers.store, 40);
        peers.store.executor.write_checkpoint().unwrap();
        assert!(peers.store.reader.read_certificate(40).unwrap().is_none());
        peers.report.confirmed_keys.take_if(|_| !has_confirmed_keys);
        let filter = |peer: NodeId, response| match peer.index() < forger_count {
            true => forge_header(response),
            false => Some(response),
        };
        assert_eq!(peers.fetch_snapshot(&disk, &filter).unwrap(), is_expected);
        if is_expected {
            check_installation(&script, &disk, 40);
        }
    }
}

#[test]
fn pruning_node_that_has_lost_its_checkpoint_fetches_a_snapshot_once_no_peer_has_the_blocks() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&disk, name, 100);
    }
    let mut peers = Peers::start(&script, 40);
    let reader = script.open_store(&disk).unwrap().reader;
    let mut fetcher = SnapshotFetcher::new(reader.clone(), NODE, 4 << 30);
    for (oldest_peer_height, is_expected) in [(1, false), (20, true)] {
        reader.set_oldest_peer_height(Some(oldest_peer_height));
        let is_complete = peers
            .serve_fetcher(&mut fetcher, 80, &pass_response)
            .unwrap();
        assert_eq!(is_complete, is_expected);
    }
    drop((reader, fetcher));
    check_installation(&script, &disk, 40);
}

/// A larger response would take the budget for seconds, and every other fetch would time out meanwhile.
#[test]
fn peers_with_a_low_budget_supply_the_history_in_small_responses() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
    peers.server.set_max_cost_bytes(1);
    let mut fetcher = create_history_fetcher(&peers, &reader);
    let check_size = |_, response| {
        assert!(!matches!(&response, StateResponse::Chunks { list, .. } if list.chunks.len() > 1));
        Some(response)
    };
    (peers.serve_fetcher(&mut fetcher, 60, &check_size)).unwrap();
    check_history(&peers, &reader, 45);
}

/// A known issue: the word of f+1 peers may include a stolen key, and the node would sign it again after the
/// revocation (T2).
#[test]
#[should_panic(expected = "the node cannot renew a receipt of a block that it holds")]
fn node_regains_the_headers_of_its_older_blocks_after_all_peers_have_pruned_block_1() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
    let mut fetcher = create_history_fetcher(&peers, &reader);
    (peers.serve_fetcher(&mut fetcher, 600, &pass_response)).unwrap();
    check_history(&peers, &reader, 45);
    assert!(peers.store.reader.read_header(39).unwrap().is_some());
    assert!(
        reader.read_header(39).unwrap().is_some(),
        "the node cannot renew a receipt of a block that it holds"
    );
}

/// A known issue: an absent chunk has no height, so the node cannot tell it from a pruned one.
#[test]
#[should_panic(expected = "a lost entry is refused as pruned")]
fn lost_entries_of_retained_blocks_are_not_refused_as_pruned() {
    let script = Script::generate_undated(60, 24);
    let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
    let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
    for ((bank, currency), entries) in &script.model.entries {
        for entry in entries.iter().filter(|entry| entry.height == 40) {
            let is_pruned = reader
                .is_page_pruned(*bank, *currency, entry.sequence)
                .unwrap();
            assert!(!is_pruned, "a lost entry is refused as pruned");
        }
    }
}

/// More than f nodes may be restored at once in this way, so no peer may have them.
#[test]
fn restore_with_the_previous_directory_keeps_the_outcomes_of_a_pruned_log() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 60);
    let reader = script.open_store(&disk).unwrap().reader;
    prune_store(&reader, 3);
    let heights = reader.get_first_height()..61;
    let expected = reader.read_outcomes(heights.clone()).unwrap();
    drop(reader);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let restored = restore_with_votes(&script, &backup, &disk).unwrap();
    let reader = script.open_store(&restored).unwrap().reader;
    assert!(expected.is_some() && reader.read_outcomes(heights).unwrap() == expected);
}
