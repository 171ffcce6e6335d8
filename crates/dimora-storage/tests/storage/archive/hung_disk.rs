//! An archive that hangs, as a network mount can, and the archiver on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use dimora_sim::SimulatedDisk;
use dimora_storage::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, ScriptSource, create_options, flip_bit, list_files};

const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct Node {
    script: Script,
    disk: SimulatedDisk,
    archive: FaultyDisk,
    is_stopping: Arc<AtomicBool>,
}

impl Node {
    fn new() -> Self {
        Self {
            script: Script::new(60),
            disk: SimulatedDisk::default(),
            archive: FaultyDisk::default(),
            is_stopping: Arc::default(),
        }
    }

    /// Returns a store with 30 blocks, whose first segment is archived.
    fn start(&self, archive_timeout: Duration) -> (Store, Maintenance, Archiver) {
        let is_stopping = self.is_stopping.clone();
        let options = StoreOptions {
            uses_threads: true,
            archive: Some(Arc::new(self.archive.clone())),
            archive_timeout,
            is_cancelled: Arc::new(move || is_stopping.load(Ordering::Relaxed)),
            ..create_options()
        };
        let disk = Arc::new(self.disk.clone());
        let mut store = Store::open(disk, &self.script.cluster.file, options).unwrap();
        self.script.advance_store(&mut store, 30);
        store.executor.write_checkpoint().unwrap();
        let retention = Retention::Archive {
            local_segment_count: 0,
        };
        let mut maintenance = Maintenance::new(store.reader.clone(), retention).unwrap();
        let mut archiver = maintenance.take_archiver().unwrap();
        assert!(archiver.archive_next_segment().unwrap());
        (store, maintenance, archiver)
    }

    /// Runs a scrub pass with its repairs, and returns the numbers of repairs and of failed steps.
    fn scrub_and_repair(&self, maintenance: &mut Maintenance) -> (usize, usize) {
        let (mut repair_count, mut failure_count) = (0, 0);
        loop {
            match maintenance.scrub_next_segment() {
                Ok(ScrubStep::PassComplete) => return (repair_count, failure_count),
                Ok(ScrubStep::Damaged(heights)) => {
                    let committee = self.script.cluster.file.committee();
                    match maintenance.repair_blocks(
                        heights,
                        committee,
                        &mut ScriptSource(&self.script),
                    ) {
                        Ok(()) => repair_count += 1,
                        Err(_) => failure_count += 1,
                    }
                }
                Ok(_) => {}
                Err(_) => failure_count += 1,
            }
        }
    }

    fn verify_ledger(&self) {
        let options = VerifyOptions {
            archive: Some(Arc::new(self.archive.clone())),
            ..VerifyOptions::default()
        };
        let disk = Arc::new(self.disk.clone());
        let report = verify_ledger(disk, &self.script.cluster.file, options, |_, _| {}).unwrap();
        assert_eq!(report.first_height, 1);
    }
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TEST_TIMEOUT, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn the_maintenance_continues_while_the_archive_hangs() {
    let node = Node::new();
    let (mut store, mut maintenance, mut archiver) = node.start(ARCHIVE_TIMEOUT);
    std::thread::scope(|scope| {
        let hang = node.archive.start_hang();
        let archiving = scope.spawn(|| archiver.archive_next_segment());
        wait_until("the archive counts as stalled", || {
            store.reader.is_archive_stalled()
        });

        node.script.advance_store(&mut store, 60);
        store.executor.write_checkpoint().unwrap();
        assert!(!maintenance.process_sealed_segments().unwrap());
        let error = store.reader.read_block(1).unwrap_err();
        assert!(!error.is_damage(), "{error}");
        flip_bit(&node.disk, &list_files(&node.disk, ".log")[3], 500);
        // Only the archived segment cannot be read.
        assert_eq!(node.scrub_and_repair(&mut maintenance), (1, 1));
        assert_eq!(store.reader.get_damage_count(), 1);
        assert!(!archiving.is_finished());
        drop(hang);
    });
    wait_until("the archive responds", || {
        !store.reader.is_archive_stalled()
    });
    while archiver.archive_next_segment().unwrap() {}
    assert!(list_files(&node.disk, ".log").len() <= 2);
    node.verify_ledger();
}

#[test]
fn a_stop_waits_for_no_call_to_the_archive() {
    let node = Node::new();
    let (mut store, maintenance, mut archiver) = node.start(Duration::MAX);
    let hang = node.archive.start_hang();
    std::thread::scope(|scope| {
        let archiving = scope.spawn(|| archiver.archive_next_segment());
        let reading = scope.spawn(|| store.reader.read_block(1));
        node.is_stopping.store(true, Ordering::Relaxed);
        archiving.join().unwrap().unwrap_err();
        reading.join().unwrap().unwrap_err();
    });
    store.executor.write_checkpoint().unwrap();
    store.writer.close().unwrap();
    drop((store.executor, store.reader, maintenance, archiver));
    drop(hang);
    node.verify_ledger();
}

#[test]
fn the_segment_that_the_archiver_holds_is_repaired_after_its_move() {
    let node = Node::new();
    let (store, mut maintenance, mut archiver) = node.start(ARCHIVE_TIMEOUT);
    std::thread::scope(|scope| {
        let hang = node.archive.start_hang();
        scope.spawn(|| archiver.archive_next_segment());
        wait_until("the archive counts as stalled", || {
            store.reader.is_archive_stalled()
        });
        flip_bit(&node.disk, &list_files(&node.disk, ".log")[0], 500);
        assert_eq!(node.scrub_and_repair(&mut maintenance), (0, 2));
        drop(hang);
    });
    wait_until("the archive responds", || {
        !store.reader.is_archive_stalled()
    });
    assert_eq!(node.scrub_and_repair(&mut maintenance), (1, 0));
    node.verify_ledger();
}

#[test]
fn an_idle_node_has_no_file_of_the_archive_open() {
    let node = Node::new();
    let (store, _, mut archiver) = node.start(TEST_TIMEOUT);
    while archiver.archive_next_segment().unwrap() {}
    node.script.steps[..20].iter().for_each(|step| {
        assert!(
            store
                .reader
                .read_block(step.block.height())
                .unwrap()
                .is_some()
        );
    });
    assert!(node.archive.count_open_files() > 0);
    wait_until("the files are closed", || {
        archiver.archive_next_segment().unwrap();
        node.archive.count_open_files() == 0
    });
}

#[test]
fn segments_are_archived_while_others_are_sealed_scrubbed_and_repaired() {
    let node = Node::new();
    let (mut store, mut maintenance, mut archiver) = node.start(TEST_TIMEOUT);
    std::thread::scope(|scope| {
        let working = scope.spawn(|| {
            for height in 31..=60 {
                node.script.advance_store(&mut store, height);
                maintenance.process_sealed_segments().unwrap();
                let heights = 4..7;
                let committee = node.script.cluster.file.committee();
                let result =
                    maintenance.repair_blocks(heights, committee, &mut ScriptSource(&node.script));
                assert!(matches!(
                    result,
                    Ok(()) | Err(RepairError::Storage(StorageError::BusySegment(_)))
                ));
                assert_eq!(node.scrub_and_repair(&mut maintenance), (0, 0));
            }
        });
        while !working.is_finished() {
            archiver.archive_next_segment().unwrap();
        }
    });
    store.executor.write_checkpoint().unwrap();
    while archiver.archive_next_segment().unwrap() {}
    assert_eq!(store.reader.get_damage_count(), 0);
    node.script.check_reads(&store.reader);
    node.verify_ledger();
}
