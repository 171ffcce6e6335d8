//! A node fetches the blocks before its log.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{NodeId, RetentionRule};

use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, ScriptSource, create_options, list_files};

const PRUNING: Retention = Retention::Prune {
    local_segment_count: 0,
};

fn write_pruned_store(script: &Script, disk: Arc<dyn Disk>, options: StoreOptions) -> Store {
    let mut store = Store::open(disk, &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, script.last_height());
    store.executor.write_checkpoint().unwrap();
    let mut maintenance = Maintenance::new(store.reader.clone(), PRUNING).unwrap();
    while maintenance.process_sealed_segments().unwrap() {}
    store.reader.set_oldest_peer_height(Some(1));
    store
}

/// Returns the lengths of the ranges that the pass has reported.
fn run_pass(script: &Script, maintenance: &mut Maintenance) -> Vec<u64> {
    let mut block_counts = Vec::new();
    loop {
        match maintenance.scrub_next_segment().unwrap() {
            ScrubStep::Damaged(heights) => {
                block_counts.push(heights.end - heights.start);
                let committee = script.cluster.file.committee();
                (maintenance.repair_blocks(heights, committee, &mut ScriptSource(script))).unwrap();
            }
            ScrubStep::PassComplete => return block_counts,
            _ => {}
        }
    }
}

#[test]
fn node_that_may_not_prune_fetches_its_deleted_blocks_while_half_of_its_disk_is_free() {
    let script = Script::new(40);
    let disk = Arc::new(FaultyDisk::new(SimulatedDisk::default()));
    let store = write_pruned_store(&script, disk.clone(), create_options());
    let mut maintenance = Maintenance::new(store.reader.clone(), PRUNING).unwrap();
    maintenance.set_pruning_permission(RetentionRule::default().get_permission(NodeId(0)));
    disk.set_available_percent(49);
    assert_eq!(run_pass(&script, &mut maintenance), []);
    assert!(store.reader.lacks_history());
    // It counts as failed only while fewer than f+1 peers hold the blocks.
    maintenance.set_pruning_permission(RetentionRule::default().get_permission(NodeId(0)));
    store.reader.set_oldest_peer_height(Some(1));
    let mut fetcher = SnapshotFetcher::new(store.reader.clone(), NodeId(0), u64::MAX);
    for (peer_first_height, expected) in [(20, true), (1, false)] {
        fetcher.set_peer_first_height(Some(peer_first_height));
        assert_eq!(store.reader.is_refilling(), expected);
    }
    disk.set_available_percent(51);
    maintenance.set_pruning_permission(RetentionRule::default().get_permission(NodeId(0)));
    assert!(store.reader.is_refilling());
    run_pass(&script, &mut maintenance);
    assert_eq!(store.reader.get_first_height(), 1);
}

/// The newest blocks are small, so the scrub expects over 1,024 of the older ones to fit in a segment.
#[test]
fn blocks_that_are_larger_than_expected_do_not_make_one_large_segment() {
    const SEGMENT_BYTES: u64 = 1100 << 10;
    let count_transfers = |height| if height <= 420 { 100 } else { 1 };
    let (script, disk) = (
        Script::generate_with_sizes(1600, count_transfers),
        SimulatedDisk::default(),
    );
    let options = |segment_bytes| StoreOptions {
        segment_bytes,
        uses_threads: false,
        ..StoreOptions::default()
    };
    drop(write_pruned_store(
        &script,
        Arc::new(disk.clone()),
        options(SEGMENT_BYTES / 2),
    ));
    let store = Store::open(
        Arc::new(disk.clone()),
        &script.cluster.file,
        options(SEGMENT_BYTES),
    )
    .unwrap();
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    let first_height = store.reader.get_first_height();
    let block_counts = run_pass(&script, &mut maintenance);
    assert!(block_counts[0] > 1024, "{block_counts:?}");
    let expected_name = format!("segment-{:012}.log", first_height - 1024);
    assert!(list_files(&disk, ".log").contains(&expected_name));
    assert_eq!(store.reader.get_first_height(), 1);
}

#[test]
fn older_blocks_go_to_the_archive_without_the_archiver_and_never_fill_the_data_disk() {
    let script = Script::new(40);
    for has_archive in [false, true] {
        let (disk, archive) = (FaultyDisk::default(), SimulatedDisk::default());
        let options = StoreOptions {
            archive: has_archive.then(|| Arc::new(archive.clone()) as _),
            ..create_options()
        };
        let reader = write_pruned_store(&script, Arc::new(disk.clone()), options).reader;
        let local_names = list_files(&disk.inner, ".log");
        let retention = match has_archive {
            true => Retention::Archive {
                local_segment_count: 0,
            },
            false => Retention::KeepAll,
        };
        let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
        disk.set_available_percent(3);
        let heights = loop {
            if let ScrubStep::Damaged(heights) = maintenance.scrub_next_segment().unwrap() {
                break heights;
            }
        };
        let committee = script.cluster.file.committee();
        let result = maintenance.repair_blocks(heights, committee, &mut ScriptSource(&script));
        assert_eq!(result.is_ok(), has_archive);
        assert_eq!(reader.read_block(1).unwrap().is_some(), has_archive);
        assert_eq!(list_files(&disk.inner, ".log"), local_names);
    }
}
