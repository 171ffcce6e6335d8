//! Repair, archiving and pruning.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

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
    assert_eq!(script.verify_disk(&disk).unwrap().last_height, Height(16));
}

/// Serves `true_count` true proposals, and then those of `fork`.
struct ForkingSource<'a> {
    source: ScriptSource<'a>,
    fork: &'a Script,
    true_count: u64,
    batch_count: usize,
}

impl RepairSource for ForkingSource<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        match self.true_count.checked_sub(1) {
            Some(count) => self.true_count = count,
            None => self.source = ScriptSource(self.fork),
        }
        self.source.fetch_proposal(height)
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.batch_count += 1;
        self.source.fetch_batch(digest)
    }
}

/// Any node can sign a chain of proposals, so it could otherwise fill the disk with their batches (T4).
#[test]
fn a_repair_fetches_no_batch_of_a_forged_chain() {
    let (script, fork) = (Script::new(16), Script::generate(16, 3, 3600));
    let disk = script.write_disk();
    disk.remove_file("segment-000000000001.log").unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let heights = Height(1)..reader.get_first_height();
    for (true_count, is_true) in [(0, false), (heights.end - heights.start, false), (99, true)] {
        let mut source = ForkingSource {
            source: ScriptSource(&script),
            fork: &fork,
            true_count,
            batch_count: 0,
        };
        let committee = script.cluster.file.committee();
        let result = maintenance.repair_blocks(heights.clone(), committee, &mut source);
        assert_eq!((result.is_ok(), source.batch_count > 0), (is_true, is_true));
    }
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
        assert_eq!(
            (report.first_height, report.last_height),
            (Height(1), Height(20))
        );
    }
}

#[test]
fn a_pruned_store_restarts_and_still_knows_its_ids() {
    let (script, disk) = (Script::new(60), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    script.advance_store(&mut store, Height(40));
    apply_retention(
        &store.reader,
        Retention::Prune {
            local_segment_count: 0,
        },
    )
    .unwrap();
    assert!(store.reader.get_first_height() > Height(30));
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
    script.advance_store(&mut store, Height(60));
    let report = script.verify_disk(&disk).unwrap();
    assert_eq!((report.last_height, report.state_hash), (Height(60), None));
}

#[test]
fn pruning_keeps_the_blocks_that_a_restart_replays() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    let options = StoreOptions {
        checkpoint_transfer_count: 1000,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, Height(20));
    apply_retention(
        &store.reader,
        Retention::Prune {
            local_segment_count: 0,
        },
    )
    .unwrap();
    assert_eq!(store.reader.get_first_height(), Height(1));
}

#[test]
fn a_pruned_store_stops_when_its_id_log_is_damaged() {
    let (script, disk) = (Script::generate(60, 40, 3600), SimulatedDisk::default());
    let options = StoreOptions {
        id_filter_bytes: 0,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, Height(40));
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
        store.writer.commit(&script.build_group(Height(height)))?;
        script.execute_block(&mut store, Height(height))
    });
    assert!(
        matches!(result, Err(StorageError::IncompleteLog(Height(1)))),
        "{result:?}"
    );
}

/// The node's callback sleeps, so the writer extends and seals a segment while the scrub reads it.
#[test]
fn commits_during_a_rate_limited_scrub_neither_cause_nor_hide_damage() {
    let script = Script::new(40);
    for (first_height, is_damaged) in (8..16).flat_map(|it| [(it, false), (it, true)]) {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, Height(first_height));
        if is_damaged {
            flip_bit(&disk, "segment-000000000001.log", 300);
        }
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
        let store = std::cell::RefCell::new(store);
        let append_blocks = |_| {
            let store = &mut *store.borrow_mut();
            let height = (store.executor.ledger().height() + 3).min(script.last_height());
            script.advance_store(store, height);
        };
        let mut damaged_count = 0;
        loop {
            match maintenance.scrub_next_segment_with(&append_blocks).unwrap() {
                ScrubStep::Intact { .. } => {}
                ScrubStep::Damaged(_) => damaged_count += 1,
                ScrubStep::AwaitingSeal => panic!("the active segment is reported as damaged"),
                ScrubStep::PassComplete => break,
            }
        }
        assert!(store.borrow().executor.ledger().height() > Height(first_height));
        assert_eq!(damaged_count, usize::from(is_damaged));
    }
}
