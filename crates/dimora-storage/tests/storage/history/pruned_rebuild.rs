//! A node that prunes derives what it has lost from the older blocks of a peer, and stores none of them.

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{BankId, Currency, HistoryRange, View};

use crate::faults::damage::prune_store;
use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, ScriptSource, flip_bit, list_files};

const RETENTION: Retention = Retention::Prune {
    local_segment_count: 2,
};

struct PruningNode<'a> {
    script: &'a Script,
    store: Store,
    maintenance: Maintenance,
}

/// Returns the disk of a node that has pruned most of the first 20 blocks.
fn write_pruned_disk(script: &Script) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, 20);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    disk
}

impl<'a> PruningNode<'a> {
    /// Runs one scrub pass. A peer claims to hold every block.
    fn start(script: &'a Script, disk: &SimulatedDisk) -> Self {
        let store = script.open_store(disk).unwrap();
        store.reader.set_oldest_peer_height(Some(1));
        let mut maintenance = Maintenance::new(store.reader.clone(), RETENTION).unwrap();
        let (committee, mut source) = (script.cluster.file.committee(), ScriptSource(script));
        loop {
            match maintenance.scrub_next_segment().unwrap() {
                ScrubStep::Damaged(heights) => {
                    (maintenance.repair_blocks(heights, committee, &mut source)).unwrap()
                }
                ScrubStep::PassComplete => break,
                _ => {}
            }
        }
        Self {
            script,
            store,
            maintenance,
        }
    }

    /// Executes up to `max_count` pruned blocks of `peer`, and returns their number.
    fn fetch_blocks(&mut self, peer: &Script, max_count: usize) -> Result<usize, RepairError> {
        self.maintenance.rebuild_history()?;
        let count = (self.maintenance.list_pruned_blocks()?.count()).min(max_count);
        for _ in 0..count {
            let committee = self.script.cluster.file.committee();
            (self.maintenance).execute_pruned_block(committee, &mut ScriptSource(peer))?;
        }
        Ok(count)
    }

    fn run_rebuild(&mut self, peer: &Script) {
        self.fetch_blocks(peer, usize::MAX).unwrap();
        while self.maintenance.rebuild_history().unwrap() {}
    }

    fn count_evidence(&self) -> usize {
        self.store.reader.read_evidence(View(0), 1).unwrap().len()
    }

    fn advance_and_prune(&mut self, height: u64) {
        self.script.advance_store(&mut self.store, height);
        while self.maintenance.process_sealed_segments().unwrap() {}
    }
}

#[test]
fn a_pruning_node_regains_damaged_evidence() {
    // The upgrade would drop the evidence from the ledger, since its view has not ended.
    let script = Script::generate_with_upgrade(40, 4, 3600, 41);
    let disk = write_pruned_disk(&script);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    // It stops only after it has pruned every block that it held at the loss.
    PruningNode::start(&script, &disk).advance_and_prune(40);
    let (mut node, names) = (
        PruningNode::start(&script, &disk),
        list_files(&disk, ".log"),
    );
    assert!(!node.store.reader.is_history_incomplete() && node.store.reader.lacks_history());
    node.run_rebuild(&script);
    assert!(!node.store.reader.lacks_history());
    assert_eq!(node.count_evidence(), 1, "the evidence stays lost");
    assert_eq!(list_files(&disk, ".log"), names);
    assert_eq!(node.fetch_blocks(&script, 1).unwrap(), 0);
    drop(node);
    let mut node = PruningNode::start(&script, &disk);
    assert_eq!(node.fetch_blocks(&script, 1).unwrap(), 0);
}

#[test]
fn evidence_that_a_query_finds_damaged_is_still_rebuilt_once_the_node_has_pruned_past_it() {
    let script = Script::generate_with_upgrade(40, 4, 3600, 41);
    let disk = write_pruned_disk(&script);
    let mut node = PruningNode::start(&script, &disk);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    assert_eq!(node.count_evidence(), 0);
    node.advance_and_prune(40);
    node.run_rebuild(&script);
    assert_eq!(node.count_evidence(), 1, "the evidence stays lost");
}

#[test]
fn evidence_is_served_after_its_read_error_although_all_nodes_prune() {
    let script = Script::generate_with_upgrade(20, 4, 3600, 41);
    for fails_at_start in [true, false] {
        let disk = FaultyDisk::new(write_pruned_disk(&script));
        let fail_reads = |count| disk.fail_reads("evidence-000000000000.dat", count);
        fail_reads(if fails_at_start { usize::MAX } else { 0 });
        let reader = open_store(&script, &disk).unwrap().reader;
        reader.set_oldest_peer_height(Some(10));
        let maintenance = Maintenance::new(reader.clone(), RETENTION).unwrap();
        for (failing_read_count, expected_count) in [(usize::MAX, 0), (0, 1)] {
            fail_reads(failing_read_count);
            maintenance.reread_evidence();
            let evidence = reader.read_evidence(View(0), 1).unwrap();
            assert_eq!(evidence.len(), expected_count, "{fails_at_start}");
            assert_eq!(reader.lacks_history(), expected_count == 0);
        }
    }
}

#[test]
fn a_checkpoint_restores_a_deleted_file_of_the_id_log_although_all_nodes_prune() {
    let script = Script::generate(30, 40, 3600);
    let disk = write_pruned_disk(&script);
    let mut node = PruningNode::start(&script, &disk);
    for name in list_files(&disk, ".pages") {
        disk.remove_file(&name).unwrap();
    }
    node.advance_and_prune(30);
    drop(node);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(reader.get_awaited_height(), None, "the state is lost");
    script.verify_disk(&disk).unwrap();
}

#[test]
fn a_checkpoint_restores_a_file_of_the_id_log_that_a_copy_has_replaced() {
    let script = Script::generate(30, 40, 3600);
    let disk = write_pruned_disk(&script);
    let mut node = PruningNode::start(&script, &disk);
    for name in list_files(&disk, ".pages") {
        let bytes = crate::script::read_file(&disk, &name);
        disk.remove_file(&name).unwrap();
        let copy = disk.create_file(&name).unwrap();
        copy.write_at(0, &bytes).unwrap();
    }
    node.advance_and_prune(30);
    drop(node);
    script.verify_disk(&disk).unwrap();
}

#[test]
fn a_damaged_file_of_the_id_log_is_repaired_although_it_is_deleted() {
    let script = Script::generate(30, 40, 3600);
    let disk = write_pruned_disk(&script);
    let mut node = PruningNode::start(&script, &disk);
    let name = list_files(&disk, ".pages").remove(0);
    flip_bit(&disk, &name, 70);
    disk.remove_file(&name).unwrap();
    while node.maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    assert!(node.store.reader.is_id_log_damaged());
    node.run_rebuild(&script);
    assert!(!node.store.reader.is_id_log_damaged(), "no repair has run");
    assert_eq!(node.fetch_blocks(&script, 1).unwrap(), 0);
    node.store.executor.write_checkpoint().unwrap();
    script.verify_disk(&disk).unwrap();
}

#[test]
fn a_pruning_node_renews_the_receipts_of_a_repaired_block() {
    let script = Script::new(20);
    let disk = write_pruned_disk(&script);
    flip_bit(&disk, &list_files(&disk, ".log")[0], 20);
    let mut node = PruningNode::start(&script, &disk);
    let reader = node.store.reader.clone();
    let height = reader.get_first_height();
    assert_eq!(reader.read_header(height).unwrap(), None);
    assert!(!reader.is_header_pruned(height) && reader.is_header_pruned(height - 1));
    reader.set_oldest_peer_height(Some(2));
    assert!(reader.is_header_pruned(height));
    reader.set_oldest_peer_height(Some(1));
    node.run_rebuild(&script);
    let expected = script.get_step(height).certificate.header;
    assert_eq!(reader.read_header(height).unwrap(), Some(expected));
}

#[test]
fn a_pruning_node_regains_its_history_and_its_id_log_while_it_prunes() {
    let script = Script::generate(30, 40, 3600);
    let disk = write_pruned_disk(&script);
    for name in ["history", "history.copy"] {
        flip_bit(&disk, name, 100);
    }
    let mut node = PruningNode::start(&script, &disk);
    assert_eq!(node.fetch_blocks(&script, 5).unwrap(), 5);
    node.advance_and_prune(30);
    flip_bit(&disk, &list_files(&disk, ".pages")[0], 70);
    while node.maintenance.scrub_next_segment().unwrap() != ScrubStep::PassComplete {}
    let reader = node.store.reader.clone();
    assert!(reader.is_id_log_damaged());
    node.run_rebuild(&script);
    assert!(!reader.is_id_log_damaged() && !reader.is_history_incomplete());
    let (bank, currency) = (BankId(1), Currency::EUR);
    let mut entries = script.model.entries[&(bank, currency)].clone();
    entries.retain(|entry| entry.height >= reader.get_first_height());
    let range = HistoryRange {
        bank,
        currency,
        first_sequence: entries[0].sequence,
        entry_count: entries.len() as u32,
    };
    let page = reader.read_history(&range).unwrap();
    assert_eq!(page, HistoryPage::Entries(entries));
    script.verify_disk(&disk).unwrap();
}

#[test]
fn forged_blocks_give_a_pruning_node_nothing_and_a_later_peer_heals_it() {
    let (script, fork) = (Script::new(20), Script::generate(20, 3, 3600));
    let disk = write_pruned_disk(&script);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let mut node = PruningNode::start(&script, &disk);
    node.run_rebuild(&fork);
    assert_eq!(node.count_evidence(), 0);
    let reader = node.store.reader.clone();
    for height in 1..=20 {
        let expected = script.get_step(height).certificate.header;
        assert!((reader.read_header(height).unwrap()).is_none_or(|it| it == expected));
    }
    // The forger may also stop halfway.
    assert_eq!(node.fetch_blocks(&fork, 5).unwrap(), 5);
    assert!(node.fetch_blocks(&script, 1).is_err());
    node.run_rebuild(&script);
    assert_eq!(node.count_evidence(), 1);
}

/// A known issue: the blocks are executed before their hash chain has reached the log.
#[test]
#[should_panic(expected = "a hostile peer restarts the rebuild")]
fn a_forged_block_costs_the_rebuild_none_of_its_earlier_blocks() {
    let script = Script::new(20);
    // Its first three blocks are genuine.
    let fork = Script::generate_with_upgrade(20, 4, 3600, 21);
    let disk = write_pruned_disk(&script);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let mut node = PruningNode::start(&script, &disk);
    assert_eq!(node.fetch_blocks(&script, 3).unwrap(), 3);
    drop(node.fetch_blocks(&fork, 1));
    drop(node.fetch_blocks(&script, 1));
    node.maintenance.rebuild_history().unwrap();
    let next_height = node.maintenance.list_pruned_blocks().unwrap().start;
    assert!(next_height > 3, "a hostile peer restarts the rebuild");
}

#[test]
fn damage_in_the_first_block_of_the_log_is_repaired_next_if_the_rebuild_waits_for_it() {
    let script = Script::new(20);
    let disk = write_pruned_disk(&script);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let mut node = PruningNode::start(&script, &disk);
    let file = disk.open_file(&list_files(&disk, ".log")[0]).unwrap();
    file.set_size(400).unwrap();
    node.run_rebuild(&script);
    assert!(node.maintenance.prioritize_awaited_block());
}

#[test]
fn a_rebuild_ends_once_no_peer_holds_its_next_block() {
    let script = Script::new(20);
    let disk = write_pruned_disk(&script);
    flip_bit(&disk, "evidence-000000000000.dat", 20);
    let mut node = PruningNode::start(&script, &disk);
    let has_rebuild_files = || (list_files(&disk, "").iter()).any(|it| it.starts_with("rebuild-"));
    assert_eq!(node.fetch_blocks(&script, 8).unwrap(), 8);
    assert!(has_rebuild_files());
    node.store.reader.set_oldest_peer_height(Some(10));
    assert_eq!(node.fetch_blocks(&script, 8).unwrap(), 0);
    assert!(!has_rebuild_files());
}

#[test]
fn lost_history_counts_as_pruned_only_if_no_peer_holds_block_1() {
    let script = Script::generate(20, 40, 3600);
    let disk = write_pruned_disk(&script);
    for name in ["history", "history.copy"] {
        flip_bit(&disk, name, 100);
    }
    let reader = PruningNode::start(&script, &disk).store.reader;
    let (bank, currency) = (BankId(1), Currency::EUR);
    let sequence = script.model.entries[&(bank, currency)].len() as u64;
    for (height, is_pruned) in [(None, false), (Some(1), false), (Some(2), true)] {
        reader.set_oldest_peer_height(height);
        let result = reader.is_page_pruned(bank, currency, sequence);
        assert_eq!(result.unwrap(), is_pruned, "{height:?}");
    }
}
