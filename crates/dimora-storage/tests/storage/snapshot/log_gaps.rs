//! The gap that a snapshot leaves in the log.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::{BankId, Refusal, TransferPosition};

use crate::backup::restore::restore_disk;
use crate::script::{Script, flip_bit, list_files};
use crate::snapshot::fixture::{NODE, Peers, check_installation, create_script, pass_response};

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
    for coverage in [copy.read_coverage().unwrap(), reader.get_coverage()] {
        assert_eq!(coverage.blocks.as_slice(), [1..13, 41..51]);
        assert_eq!(coverage.get_first_complete_height(), 41);
    }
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
    for (oldest_peer_height, expected) in [(1, Some(13..41)), (30, Some(30..41)), (40, None)] {
        reader.set_oldest_peer_height(Some(oldest_peer_height));
        let mut requested = None;
        loop {
            match maintenance.scrub_next_segment().unwrap() {
                ScrubStep::Damaged(heights) => requested = Some(heights),
                ScrubStep::PassComplete => break,
                _ => {}
            }
        }
        assert_eq!(&requested, &expected);
        assert_eq!(
            (reader.get_damaged_height(), reader.get_damage_count()),
            (None, 0)
        );
        assert!(reader.lacks_history());
        assert_eq!(reader.is_refilling(), expected.is_some());
    }
}

#[test]
fn log_with_a_gap_is_verified_and_all_its_blocks_are_backed_up() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    let report = script.verify_disk(&disk).unwrap();
    assert_eq!((report.first_height, report.last_height), (41, 50));
    assert_eq!(report.earlier_ranges, [1..=12]);

    let backup = SimulatedDisk::default();
    for _ in 0..2 {
        let report = back_up_disk(&script, &disk, &backup);
        assert_eq!(
            (
                report.first_height,
                report.earlier_block_count,
                report.omitted_height
            ),
            (41, 12, None)
        );
        assert_eq!(
            script.verify_disk(&backup).unwrap().earlier_ranges,
            [1..=12]
        );
    }
    for source in [&backup, &disk] {
        let (restored, report) = restore_disk(&script, source, true).unwrap();
        assert_eq!(
            (report.earlier_block_count, report.omitted_block_count),
            (12, 0)
        );
        assert_eq!(
            script.verify_disk(&restored).unwrap().earlier_ranges,
            [1..=12]
        );
        check_installation(&script, &restored, 50);
    }

    // No peer may be able to repair this segment, so it must stop no backup.
    flip_bit(&disk, &list_files(&disk, ".log")[0], 200);
    assert!(script.verify_disk(&disk).is_err());
    let report = back_up_disk(&script, &disk, &SimulatedDisk::default());
    assert_eq!(
        (report.earlier_block_count, report.omitted_height),
        (0, Some(12))
    );
    let report = back_up_disk(&script, &disk, &backup);
    assert_eq!(
        (report.earlier_block_count, report.omitted_height),
        (12, None)
    );
    assert_eq!(
        restore_disk(&script, &disk, true)
            .unwrap()
            .1
            .omitted_block_count,
        12
    );
}

fn back_up_disk(script: &Script, disk: &SimulatedDisk, backup: &SimulatedDisk) -> BackupReport {
    let (source, target) = (Arc::new(disk.clone()), Arc::new(backup.clone()));
    create_backup(
        source,
        target,
        &script.cluster.file,
        &BackupOptions::default(),
    )
    .unwrap()
}

#[test]
fn repeated_backup_follows_a_node_into_a_gap_and_out_of_it() {
    let script = create_script();
    let (disk, backup) = (SimulatedDisk::default(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 8);
    back_up_disk(&script, &disk, &backup);
    script.write_certified_blocks(&disk, 12);
    assert!(
        Peers::start(&script, 40)
            .fetch_snapshot(&disk, &pass_response)
            .unwrap()
    );
    script.write_certified_blocks(&disk, 50);
    assert_eq!(
        back_up_disk(&script, &disk, &backup).earlier_block_count,
        12
    );
    assert_eq!(
        script.verify_disk(&backup).unwrap().earlier_ranges,
        [1..=12]
    );

    script.repair_store(&script.open_store(&disk).unwrap().reader);
    let report = back_up_disk(&script, &disk, &backup);
    assert_eq!((report.first_height, report.earlier_block_count), (1, 0));
    assert_eq!(
        restore_disk(&script, &backup, true).unwrap().1.first_height,
        1
    );
}

#[test]
fn lost_segment_is_no_gap_from_a_snapshot() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    script.repair_store(&script.open_store(&disk).unwrap().reader);
    disk.remove_file("segment-000000000013.log").unwrap();
    assert!(script.verify_disk(&disk).is_err());
}

#[test]
fn damaged_page_deletes_no_state_that_a_log_with_a_gap_cannot_replace() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    (script
        .open_store(&disk)
        .unwrap()
        .executor
        .write_checkpoint())
    .unwrap();
    let names = list_files(&disk, ".pages");
    flip_bit(&disk, names.last().unwrap(), 100);
    let store = script.open_store(&disk).unwrap();
    assert_eq!(list_files(&disk, ".pages"), names);
    assert!(store.reader.is_awaiting_pages());
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    assert!(maintenance.find_damaged_pages().unwrap().is_some());
}

/// The peers have no later block than the node, and no page can repair a checkpoint.
#[test]
fn node_with_a_gap_and_no_checkpoint_fetches_a_snapshot_at_once() {
    let script = create_script();
    let disk = create_disk_with_gap(&script);
    for name in ["checkpoint", "checkpoint.copy"] {
        flip_bit(&disk, name, 100);
    }
    let mut peers = Peers::start(&script, 50);
    let reader = script.open_store(&disk).unwrap().reader;
    reader.set_oldest_peer_height(Some(41));
    let mut fetcher = SnapshotFetcher::new(reader, NODE, u64::MAX);
    assert!(
        peers
            .serve_fetcher(&mut fetcher, 5, &pass_response)
            .unwrap()
    );
    drop(fetcher);
    check_installation(&script, &disk, 50);
}

/// A bank waits for every node that may still answer, so "not ready" must not last.
#[test]
fn every_read_from_a_gap_is_refused_as_pruned_once_no_peer_can_fill_it() {
    let script = create_script();
    let reader = script
        .open_store(&create_disk_with_gap(&script))
        .unwrap()
        .reader;
    let entries = script.model.entries.iter();
    let mut entries =
        entries.flat_map(|((bank, _), it)| it.iter().map(move |entry| (*bank, entry)));
    let (bank, entry) = entries
        .find(|(_, it)| (13..41).contains(&it.height))
        .unwrap();
    for (oldest_peer_height, is_pruned) in [(1, false), (20, false), (41, true)] {
        reader.set_oldest_peer_height(Some(oldest_peer_height));
        let position = TransferPosition {
            height: 30,
            request_index: 0,
            transfer_index: 0,
        };
        let refusal = reader
            .read_details(BankId(1), &[position], || false)
            .unwrap()
            .unwrap_err();
        assert_eq!(refusal == Refusal::Pruned, is_pruned);
        assert_eq!(reader.is_header_pruned(30), is_pruned);
        assert_eq!(
            reader
                .is_page_pruned(bank, entry.currency, entry.sequence)
                .unwrap(),
            is_pruned
        );
        assert_eq!(
            [12, 13, 40, 41].map(|it| reader.is_block_pruned(it)),
            [false, is_pruned, is_pruned, false]
        );
    }
    let bound = reader
        .bound_pruned_entry(bank, entry.currency, entry.sequence)
        .unwrap();
    assert_eq!(bound, Some(41));
}

#[test]
fn node_that_can_derive_its_history_from_its_own_log_depends_on_no_other_disk() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 20);
    for name in list_files(&disk, ".dat")
        .iter()
        .filter(|it| it.starts_with("outcomes-"))
    {
        disk.remove_file(name).unwrap();
    }
    let reader = script.open_store(&disk).unwrap().reader;
    assert!(reader.lacks_history() && !reader.is_refilling());
    script.repair_store(&reader);
    assert!(!reader.lacks_history());
}
