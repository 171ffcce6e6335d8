//! Repair, archiving and pruning.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, ScriptSource, create_options, flip_bit, list_files, read_file};

fn apply_retention(reader: &Reader, retention: Retention) -> Result<(), StorageError> {
    let mut maintenance = Maintenance::new(reader.clone(), retention)?;
    while maintenance.process_sealed_segments()? {}
    Ok(())
}

#[test]
fn a_peer_with_another_chain_cannot_replace_a_segment() {
    let (script, fork) = (Script::new(16), Script::generate(16, 3, 3600));
    let (disk, name) = (script.write_disk(), "segment-000000000001.log");
    flip_bit(&disk, name, 0);
    let (damaged_bytes, reader) = (
        read_file(&disk, name),
        script.open_store(&disk).unwrap().reader,
    );
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let heights = loop {
        if let ScrubStep::Damaged(heights) = maintenance.scrub_next_segment().unwrap() {
            break heights;
        }
    };
    let committee = script.cluster.file.committee();
    let result = maintenance.repair_blocks(heights, committee, &mut ScriptSource(&fork));
    assert!(matches!(
        result,
        Err(RepairError::Chain {
            cause: ChainError::WrongParent,
            ..
        })
    ));
    assert_eq!(read_file(&disk, name), damaged_bytes);
    assert_eq!(
        (script.repair_store(&reader), script.repair_store(&reader)),
        (1, 0)
    );
    assert_eq!(script.verify_disk(&disk).unwrap().last_height, 16);
}

#[test]
fn archiving_keeps_every_block_readable_through_any_crash() {
    let script = Script::new(20);
    let image = script.write_disk().copy_image();
    let retention = Retention::Archive {
        local_segment_count: 1,
    };
    for (operation_count, fails_archive) in
        (0..40).flat_map(|count| [(count, false), (count, true)])
    {
        let (disk, archive) = (SimulatedDisk::default(), SimulatedDisk::default());
        disk.restore_image(image.clone());
        let archive_disk = Some(Arc::new(archive.clone()) as Arc<dyn Disk>);
        let options = StoreOptions {
            archive: archive_disk.clone(),
            ..create_options()
        };
        let open = || {
            Store::open(
                Arc::new(disk.clone()),
                &script.cluster.file,
                options.clone(),
            )
        };
        let reader = open().unwrap().reader;
        let failing_disk = if fails_archive { &archive } else { &disk };
        failing_disk.schedule_failure(operation_count);
        assert_eq!(
            apply_retention(&reader, retention).is_err(),
            failing_disk.has_failed()
        );
        for disk in [&disk, &archive] {
            disk.clear_failure();
            disk.lose_power(&mut Random::new(operation_count));
        }
        let reader = open().unwrap().reader;
        apply_retention(&reader, retention).unwrap();
        assert_eq!(list_files(&disk, ".log").len(), 2);
        script.check_reads(&reader);
        let options = VerifyOptions {
            archive: archive_disk,
            checks_signatures: false,
            ..Default::default()
        };
        let report =
            verify_ledger(Arc::new(disk), &script.cluster.file, options, |_, _| {}).unwrap();
        assert_eq!((report.first_height, report.last_height), (1, 20));
    }
}

#[test]
fn a_pruned_store_restarts_and_still_knows_its_ids() {
    let (script, disk) = (Script::new(60), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 40);
    apply_retention(
        &store.reader,
        Retention::Prune {
            local_segment_count: 0,
        },
    )
    .unwrap();
    assert!(store.reader.get_first_height() > 30);
    let range = HistoryRange {
        bank: BankId(1),
        currency: Currency::EUR,
        first_sequence: 1,
        entry_count: 9,
    };
    assert_eq!(
        store.reader.read_history(&range).unwrap(),
        HistoryPage::Unavailable
    );
    drop(store);
    let mut store = script.open_store(&disk).unwrap();
    assert!(!store.recovered.is_damaged);
    script.advance_store(&mut store, 60);
    let report = script.verify_disk(&disk).unwrap();
    assert_eq!((report.last_height, report.state_hash), (60, None));
}

#[test]
fn pruning_stops_at_the_limit_of_the_retention_rule() {
    let (script, disk) = (Script::new(40), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, 40);
    let retention = Retention::Prune {
        local_segment_count: 0,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    let mut prune_under = |prune_below_height, keep_log_mib| {
        let rule = dimora_types::RetentionRule {
            pruning_nodes: vec![dimora_types::NodeId(1)],
            prune_below_height,
            keep_log_mib,
        };
        maintenance.set_pruning_permission(rule.get_permission(dimora_types::NodeId(0)));
        while maintenance.process_sealed_segments().unwrap() {}
        store.reader.get_first_height()
    };
    assert_eq!(prune_under(None, None), 1);
    assert_eq!(prune_under(None, Some(1)), 1, "the log is under 1 MiB");
    let first_height = prune_under(Some(20), None);
    assert!((15..=20).contains(&first_height), "{first_height}");
    assert!(!store.reader.lacks_history());
    assert!(prune_under(None, Some(0)) > 30);
    assert!(!store.reader.lacks_history());

    // A stricter rule demands the blocks again, unless no peer has them.
    for (below_height, keep_log_mib, oldest_peer_height, is_lacking) in [
        (Some(20), None, 1, true),
        (None, Some(1), 1, true),
        (Some(20), None, 40, false),
        (None, None, 1, true),
    ] {
        store
            .reader
            .set_oldest_peer_height(Some(oldest_peer_height));
        prune_under(below_height, keep_log_mib);
        assert_eq!(
            store.reader.lacks_history(),
            is_lacking,
            "{below_height:?}, {keep_log_mib:?}, {oldest_peer_height}"
        );
    }
}

/// The operators have named this node while the one that they had named before still refills.
#[test]
fn named_node_keeps_the_blocks_that_too_few_peers_hold_while_it_has_space() {
    let (script, disk) = (Script::new(40), FaultyDisk::default());
    disk.set_available_percent(50);
    let mut store = Store::open(
        Arc::new(disk.clone()),
        &script.cluster.file,
        create_options(),
    )
    .unwrap();
    script.advance_store(&mut store, 40);
    let retention = Retention::Prune {
        local_segment_count: 1,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    let mut prune_under = |prune_below_height, replicated_height| {
        let rule = dimora_types::RetentionRule {
            pruning_nodes: vec![dimora_types::NodeId(0)],
            prune_below_height,
            keep_log_mib: None,
        };
        maintenance.set_pruning_permission(rule.get_permission(dimora_types::NodeId(0)));
        maintenance.set_replicated_height(replicated_height);
        while maintenance.process_sealed_segments().unwrap() {}
        store.reader.get_first_height()
    };
    assert_eq!(prune_under(None, 30), 1);
    let first_height = prune_under(Some(20), 30);
    assert!((15..=20).contains(&first_height), "{first_height}");
    assert_eq!(prune_under(None, u64::MAX), first_height);
    disk.set_available_percent(4);
    assert!(prune_under(None, u64::MAX) > 30);
}

#[test]
fn node_keeps_a_bounded_log_for_a_lagging_peer_while_it_has_space() {
    let (script, disk) = (Script::new(80), FaultyDisk::default());
    disk.set_available_percent(50);
    let cluster = &script.cluster.file;
    let mut store = Store::open(Arc::new(disk.clone()), cluster, create_options()).unwrap();
    script.advance_store(&mut store, 80);
    let retention = Retention::Prune {
        local_segment_count: 2,
    };
    let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
    let mut prune_for_peer = |next_height| {
        maintenance.set_peer_next_height(next_height);
        while maintenance.process_sealed_segments().unwrap() {}
        store.reader.get_first_height()
    };
    let bounded_height = prune_for_peer(1);
    assert!(bounded_height > 1, "a false claim keeps the whole log");
    assert_eq!(prune_for_peer(bounded_height), bounded_height);
    let next_height = bounded_height + 6;
    let first_height = prune_for_peer(next_height);
    assert!(
        (bounded_height + 1..=next_height).contains(&first_height),
        "{first_height}"
    );
    disk.set_available_percent(4);
    let unheld_height = prune_for_peer(next_height);
    assert!(unheld_height > next_height, "{unheld_height}");
    assert_eq!(prune_for_peer(u64::MAX), unheld_height);
}

/// A checkpoint or a merge can need as much space again as the node's files take.
#[test]
fn node_keeps_no_log_for_a_lagging_peer_unless_its_files_fit_twice() {
    let prune_with_space = |peer_next_height, available_bytes| {
        let (script, disk) = (Script::new(80), FaultyDisk::default());
        let cluster = &script.cluster.file;
        let mut store = Store::open(Arc::new(disk.clone()), cluster, create_options()).unwrap();
        script.advance_store(&mut store, 80);
        disk.set_space(available_bytes, available_bytes / 2 * 5);
        let retention = Retention::Prune {
            local_segment_count: 2,
        };
        let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
        maintenance.set_peer_next_height(peer_next_height);
        while maintenance.process_sealed_segments().unwrap() {}
        store.reader.get_first_height()
    };
    let unheld_height = prune_with_space(u64::MAX, 1 << 30);
    assert!(prune_with_space(1, 1 << 30) < unheld_height);
    assert_eq!(prune_with_space(1, 2000), unheld_height);
}

#[test]
fn named_node_prunes_wherever_the_peers_logs_start_among_the_released_blocks() {
    let script = Script::new(40);
    let retention = Retention::Prune {
        local_segment_count: 1,
    };
    for peer_first_height in 1..20 {
        let disk = FaultyDisk::default();
        disk.set_available_percent(50);
        let mut store =
            Store::open(Arc::new(disk), &script.cluster.file, create_options()).unwrap();
        script.advance_store(&mut store, 40);
        let rule = dimora_types::RetentionRule {
            pruning_nodes: vec![dimora_types::NodeId(0)],
            prune_below_height: Some(peer_first_height),
            keep_log_mib: None,
        };
        let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
        maintenance.set_pruning_permission(rule.get_permission(dimora_types::NodeId(0)));
        maintenance.set_replicated_height(peer_first_height);
        while maintenance.process_sealed_segments().unwrap() {}
        assert!(store.reader.get_first_height() > 30, "{peer_first_height}");
    }
}

#[test]
fn pruning_keeps_block_1_until_the_history_is_rebuilt_from_it() {
    let (script, disk) = (Script::new(40), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 40);
    for name in ["history", "history.copy"] {
        disk.remove_file(name).unwrap();
    }
    let reader = script.open_store(&disk).unwrap().reader;
    let retention = Retention::Prune {
        local_segment_count: 1,
    };
    let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
    assert!(reader.lacks_history() && !maintenance.process_sealed_segments().unwrap());
    while maintenance.rebuild_history().unwrap() {}
    while maintenance.process_sealed_segments().unwrap() {}
    assert!(reader.get_first_height() > 1 && !reader.lacks_history());
}

#[test]
fn pruning_keeps_the_blocks_that_a_restart_replays() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    let options = StoreOptions {
        checkpoint_transfer_count: 1000,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 20);
    apply_retention(
        &store.reader,
        Retention::Prune {
            local_segment_count: 0,
        },
    )
    .unwrap();
    assert_eq!(store.reader.get_first_height(), 1);
}

#[test]
fn a_pruned_store_executes_nothing_while_its_id_log_is_damaged() {
    let (script, disk) = (Script::generate(60, 40, 3600), SimulatedDisk::default());
    let options = StoreOptions {
        id_filter_bytes: 0,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 40);
    apply_retention(
        &store.reader,
        Retention::Prune {
            local_segment_count: 0,
        },
    )
    .unwrap();
    list_files(&disk, ".pages")
        .iter()
        .for_each(|name| flip_bit(&disk, name, 70));
    let result = (41..=60).try_for_each(|height| {
        store.writer.commit(&script.build_group(height))?;
        script.execute_block(&mut store, height)
    });
    assert!(
        matches!(result, Err(StorageError::AwaitingRepair(1))),
        "{result:?}"
    );
}

/// Counts the batches that it supplies.
struct CountingSource<'a>(ScriptSource<'a>, usize);

impl RepairSource for CountingSource<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        self.0.fetch_proposal(height)
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.1 += 1;
        self.0.fetch_batch(digest)
    }
}

/// Any node can sign proposals for a view of its own, and a gap has up to 1,024 large blocks.
#[test]
fn a_forged_chain_cannot_fill_the_disk() {
    let (script, fork) = (Script::new(100), Script::generate(100, 3, 3600));
    let disk = script.write_disk();
    let reader = script.open_store(&disk).unwrap().reader;
    crate::faults::damage::prune_store(&reader, 0);
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let (heights, committee) = (
        1..reader.get_first_height(),
        script.cluster.file.committee(),
    );
    let mut source = CountingSource(ScriptSource(&fork), 0);
    (maintenance.repair_blocks(heights.clone(), committee, &mut source)).unwrap_err();
    assert!(source.1 < 30, "{} batches were stored", source.1);
    assert!(list_files(&disk, ".tmp").is_empty());
    (maintenance.repair_blocks(heights, committee, &mut ScriptSource(&script))).unwrap();
}

/// A backfill, a compaction and a lower segment size of the past all leave small segments.
#[test]
fn the_retention_counts_a_small_segment_by_its_size() {
    let script = Script::new(40);
    let disk = script.write_disk();
    let measure_sealed_segments = || -> u64 {
        let names = list_files(&disk, ".log");
        let measure = |name: &String| disk.open_file(name).unwrap().get_size().unwrap();
        names[..names.len() - 1].iter().map(measure).sum()
    };
    let segment_bytes = measure_sealed_segments() / 4;
    let options = StoreOptions {
        segment_bytes,
        ..create_options()
    };
    let store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    crate::faults::damage::prune_store(&store.reader, 2);
    let kept_bytes = measure_sealed_segments();
    let expected_bytes = 2 * segment_bytes..3 * segment_bytes;
    assert!(expected_bytes.contains(&kept_bytes), "{kept_bytes}");
}
