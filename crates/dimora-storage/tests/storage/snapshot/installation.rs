//! A node fetches a snapshot from three peers, of which one may be hostile, and a start installs it.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::backup::restore::restore_disk;
use crate::faults::damage::prune_store;
use crate::faults::device_errors::count_lost_entries;
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, ScriptSource, create_options, flip_bit, list_files, read_file};

const NODE: NodeId = NodeId(3);
/// The first peer that the node asks for pages.
const FIRST_PEER: NodeId = NodeId(0);
/// Of equal offers the node takes this peer's.
const LAST_PEER: NodeId = NodeId(2);
const STEP_DURATION: Duration = Duration::from_millis(100);

type Filter<'a> = &'a dyn Fn(NodeId, StateResponse) -> Option<StateResponse>;

fn pass_response(_: NodeId, response: StateResponse) -> Option<StateResponse> {
    Some(response)
}

/// Its memtable holds all ids, so that a start does not write every shard of an index.
fn open_store(script: &Script, disk: &SimulatedDisk) -> Result<Store, StorageError> {
    let options = StoreOptions {
        id_memtable_record_count: 10_000,
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options)
}

/// Three peers with equal stores.
struct Peers<'a> {
    script: &'a Script,
    store: Store,
    server: StateServer,
    report: LagReport,
    now: Duration,
    served_page_count: usize,
    /// The peers' last block that a commit certificate covers.
    agreed_height: Height,
}

impl<'a> Peers<'a> {
    fn start(script: &'a Script, height: Height) -> Self {
        let store = script.open_store(&SimulatedDisk::default()).unwrap();
        let mut peers = Self {
            script,
            server: StateServer::new(store.reader.clone()),
            store,
            report: LagReport {
                target_height: 0,
                is_next_block_unavailable: false,
                confirmed_keys: Some(Arc::new(script.cluster.file.committee().clone())),
            },
            now: Duration::ZERO,
            served_page_count: 0,
            agreed_height: Height::MAX,
        };
        peers.advance(height);
        peers
    }

    fn advance(&mut self, height: Height) {
        self.script.advance_store(&mut self.store, height);
        let group = GroupCommit {
            certificates: vec![self.script.get_step(height).certificate.clone()],
            ..GroupCommit::default()
        };
        self.store.writer.commit(&group).unwrap();
        self.store.executor.write_checkpoint().unwrap();
        self.report.target_height = height;
    }

    fn serve_request(&mut self, request: StateRequest) -> Option<StateResponse> {
        let response = self.server.serve_request(NODE, request, self.now).unwrap();
        response.or_else(|| Some(self.server.take_agreed_response(self.agreed_height)?.1))
    }

    /// Returns true if the snapshot is complete within `duration_s`.
    fn serve_fetcher(
        &mut self,
        fetcher: &mut SnapshotFetcher,
        duration_s: u64,
        filter: Filter,
    ) -> Result<bool, StorageError> {
        let deadline = self.now + Duration::from_secs(duration_s);
        while self.now < deadline && !fetcher.is_complete() {
            self.now += STEP_DURATION;
            fetcher.record_lag(self.report.clone(), self.now);
            for (peer, request) in fetcher.poll_requests(self.now)? {
                let response = self.serve_request(request);
                if let Some(StateResponse::Pages { pages, .. }) = &response {
                    self.served_page_count += pages.0.len();
                }
                if let Some(response) = response.and_then(|it| filter(peer, it)) {
                    fetcher.handle_response(peer, &response, self.now)?;
                }
            }
        }
        Ok(fetcher.is_complete())
    }

    fn fetch_snapshot(
        &mut self,
        disk: &SimulatedDisk,
        filter: Filter,
    ) -> Result<bool, StorageError> {
        let store = open_store(self.script, disk)?;
        self.serve_fetcher(&mut SnapshotFetcher::new(store.reader, NODE, 0), 15, filter)
    }
}

/// Each transfer has a permanent marker, and later blocks repeat earlier ids.
fn create_script() -> Script {
    Script::generate_undated(60, 8)
}

/// Requires the state at `height`, the right results of the later blocks, and then the whole history.
fn check_installation(script: &Script, disk: &SimulatedDisk, height: Height) {
    let mut store = open_store(script, disk).unwrap();
    assert_eq!(store.executor.ledger().height(), height);
    assert_eq!(store.reader.get_last_height(), height);
    assert!(store.reader.is_history_incomplete() || store.reader.get_first_height() > height);
    assert!(!(list_files(disk, "").iter()).any(|name| name.starts_with("snapshot-")));
    script.advance_store(&mut store, script.last_height());
    script.repair_store(&store.reader);
    script.check_reads(&store.reader);
    assert!(!store.reader.lacks_history());
    store.writer.close().unwrap();
    drop(store.executor);
    assert_eq!(script.verify_disk(disk).unwrap().first_height, 1);
}

#[test]
fn empty_node_starts_its_log_after_the_snapshot_and_fetches_the_rest_later() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
    assert!(
        !list_files(&disk, ".pages")
            .iter()
            .all(|it| it.contains("ids-"))
    );
    let store = script.open_store(&disk).unwrap();
    assert_eq!(store.reader.get_first_height(), 41);
    assert_eq!(store.reader.get_damage_count(), 0);
    drop(store);
    check_installation(&script, &disk, 40);
}

#[test]
fn node_that_is_behind_keeps_its_journal_and_its_blocks() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 12);
    let journal_records = script.open_store(&disk).unwrap().recovered.journal_records;
    assert!(
        Peers::start(&script, 40)
            .fetch_snapshot(&disk, &pass_response)
            .unwrap()
    );
    let store = script.open_store(&disk).unwrap();
    assert_eq!(store.recovered.journal_records, journal_records);
    assert!(!journal_records.is_empty() && !store.recovered.is_damaged);
    for height in 1..=12 {
        assert!(store.reader.read_block(height).unwrap().is_some());
    }
    drop(store);
    check_installation(&script, &disk, 40);
}

/// Returns a disk with blocks 1 to 12, a snapshot at block 40, and blocks 41 to 50.
fn create_disk_with_gap(script: &Script) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, 12);
    let mut peers = Peers::start(script, 40);
    assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
    script.write_certified_blocks(&disk, 50);
    disk
}

#[test]
fn blocks_before_a_gap_are_announced_only_once_it_is_filled() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    let copy = SurvivingCopy::open(Arc::new(disk.clone()), &script.cluster.file).unwrap();
    assert_eq!(copy.list_block_ranges().unwrap(), [1..=12, 41..=50]);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(reader.get_contiguous_first_height(), 41);
    assert_eq!(reader.list_block_ranges().unwrap(), [1..=12, 41..=50]);

    script.repair_store(&reader);
    assert_eq!(reader.get_contiguous_first_height(), 1);
    drop(reader);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(reader.get_contiguous_first_height(), 1);
    assert_eq!(reader.list_block_ranges().unwrap(), [1..=50]);
}

#[test]
fn gap_is_no_damage_and_is_not_requested_from_peers_that_have_pruned_it() {
    let script = create_script();
    let reader = script
        .open_store(&create_disk_with_gap(&script))
        .unwrap()
        .reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    for (oldest_peer_height, expected) in [(1, Some(13..41)), (30, Some(31..41)), (40, None)] {
        reader.set_oldest_peer_height(Some(oldest_peer_height));
        let mut requested = None;
        loop {
            match maintenance.scrub_next_segment().unwrap() {
                ScrubStep::Damaged(heights) => requested = Some(heights),
                ScrubStep::PassComplete => break,
                _ => {}
            }
        }
        assert_eq!(requested, expected);
        assert_eq!(
            (reader.get_damaged_height(), reader.get_damage_count()),
            (None, 0)
        );
        assert!(reader.lacks_history());
    }
}

#[test]
fn log_with_a_gap_is_verified_and_its_later_blocks_are_backed_up() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    let report = script.verify_disk(&disk).unwrap();
    assert_eq!((report.first_height, report.last_height), (41, 50));
    assert_eq!(report.earlier_ranges, [1..=12]);

    let backup = SimulatedDisk::default();
    let (source, target) = (Arc::new(disk.clone()), Arc::new(backup.clone()));
    let options = BackupOptions::default();
    let report = create_backup(source, target, &script.cluster.file, &options).unwrap();
    assert_eq!((report.first_height, report.omitted_height), (41, Some(12)));
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    check_installation(&script, &restored, 50);

    flip_bit(&disk, &list_files(&disk, ".log")[0], 200);
    assert!(script.verify_disk(&disk).is_err());
}

#[test]
fn lost_segment_is_no_gap_from_a_snapshot() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    script.repair_store(&script.open_store(&disk).unwrap().reader);
    disk.remove_file("segment-000000000013.log").unwrap();
    assert!(script.verify_disk(&disk).is_err());
}

/// Returns the store of a node that has joined by a snapshot at block 40, after all peers had pruned
/// their first blocks, and has then executed up to `height` and fetched the older blocks.
fn join_pruned_peers(peers: &mut Peers, disk: &SimulatedDisk, height: Height) -> Store {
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
fn create_history_fetcher(peers: &Peers, reader: &Reader) -> SnapshotFetcher {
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
        _ => {}
    }
    Some(response)
}

fn deny_history(mut response: StateResponse) -> Option<StateResponse> {
    if let StateResponse::Chunks { list, .. } = &mut response {
        list.chunks.clear();
        list.max_omitted_height = 0;
    }
    Some(response)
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
        let mut fetcher = create_history_fetcher(&peers, &store.reader);
        let filter = |peer, response| match peer {
            FIRST_PEER => alter(response),
            _ => Some(response),
        };
        peers.serve_fetcher(&mut fetcher, 30, &filter).unwrap();
        assert_eq!(count_absent_entries(script, &store.reader, height), 0);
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
fn history_that_only_one_peer_sends_is_neither_stored_nor_taken_for_pruned() {
    let script = Script::generate_undated(60, 24);
    for alter in [forge_history, deny_history] {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        let reader = join_pruned_peers(&mut peers, &disk, 45).reader;
        let absent_count = count_absent_entries(&script, &reader, 45);
        let mut fetcher = create_history_fetcher(&peers, &reader);
        let filter = |peer, response| match peer {
            FIRST_PEER => alter(response),
            LAST_PEER => Some(response),
            _ => None,
        };
        peers.serve_fetcher(&mut fetcher, 120, &filter).unwrap();
        assert_eq!(count_absent_entries(&script, &reader, 45), absent_count);
        assert!(reader.is_history_incomplete());
    }
}

#[test]
fn generations_that_the_node_holds_are_not_fetched() {
    let script = Script::generate(60, 4, 80);
    let served_counts = [1, 35].map(|height| {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        script.write_certified_blocks(&disk, height);
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        check_installation(&script, &disk, 40);
        peers.served_page_count
    });
    assert!(served_counts[1] < served_counts[0], "{served_counts:?}");
}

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

#[test]
fn power_loss_at_any_step_of_the_fetch_or_the_installation_loses_nothing() {
    let script = create_script();
    let mut peers = Peers::start(&script, 40);
    for height in [0, 12] {
        for operation_count in 0.. {
            let disk = SimulatedDisk::default();
            if height > 0 {
                script.write_certified_blocks(&disk, height);
            }
            let journal_records = open_store(&script, &disk)
                .unwrap()
                .recovered
                .journal_records;
            disk.schedule_failure(operation_count);
            let result = peers.fetch_snapshot(&disk, &pass_response);
            let has_failed = result.and_then(|_| open_store(&script, &disk)).is_err();
            disk.clear_failure();
            disk.lose_power(&mut Random::new(operation_count));

            let store = open_store(&script, &disk).unwrap();
            assert_eq!(store.recovered.journal_records, journal_records);
            assert!(!store.recovered.is_damaged);
            let recovered_height = store.reader.get_last_height();
            drop(store);
            if recovered_height != 40 {
                assert_eq!(recovered_height, height);
                assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
            }
            check_installation(&script, &disk, 40);
            if !has_failed {
                assert!(operation_count > 50);
                break;
            }
        }
    }
}

#[test]
fn damage_between_the_fetch_and_the_start_costs_only_the_damaged_file() {
    let script = create_script();
    let mut peers = Peers::start(&script, 40);
    for suffix in ["snapshot-checkpoint", ".pages"] {
        let disk = SimulatedDisk::default();
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        flip_bit(&disk, &list_files(&disk, suffix)[0], 100);
        assert_eq!(
            script.open_store(&disk).unwrap().executor.ledger().height(),
            0
        );
        peers.served_page_count = 0;
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        assert_eq!(peers.served_page_count == 0, suffix != ".pages");
        check_installation(&script, &disk, 40);
    }
}

#[test]
fn snapshot_that_does_not_fit_is_not_fetched_and_the_catch_up_goes_on() {
    let script = create_script();
    let mut peers = Peers::start(&script, 40);
    let disk = Arc::new(FaultyDisk::new(SimulatedDisk::default()));
    let store = Store::open(disk.clone(), &script.cluster.file, create_options()).unwrap();
    disk.set_available_percent(0);
    let mut fetcher = SnapshotFetcher::new(store.reader, NODE, 0);
    let result = peers.serve_fetcher(&mut fetcher, 15, &pass_response);
    assert!(
        matches!(result, Err(StorageError::NoSpace { .. })),
        "{result:?}"
    );
    assert_eq!(peers.served_page_count, 0);
    assert!(!fetcher.should_pause_catch_up(peers.now));
}

/// T1
#[test]
fn snapshot_that_comes_with_a_copied_directory_is_not_installed() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 12);
    let fetched_disk = SimulatedDisk::default();
    assert!(
        Peers::start(&script, 40)
            .fetch_snapshot(&fetched_disk, &pass_response)
            .unwrap()
    );
    let copy = SimulatedDisk::default();
    copy.set_creation_id(Some(1));
    let options = BackupOptions::default();
    create_backup(
        Arc::new(disk),
        Arc::new(copy.clone()),
        &script.cluster.file,
        &options,
    )
    .unwrap();
    copy.set_creation_id(Some(7));
    for name in list_files(&fetched_disk, "") {
        if name.starts_with("snapshot-") {
            let file = copy.create_file(&name).unwrap();
            file.write_at(0, &read_file(&fetched_disk, &name)).unwrap();
        }
    }
    assert_eq!(
        script.open_store(&copy).unwrap().executor.ledger().height(),
        12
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
