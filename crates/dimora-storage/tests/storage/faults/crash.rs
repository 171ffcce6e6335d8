//! Stops the store at every operation that modifies the disk.

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::{Maintenance, Retention, StorageError, Store};
use dimora_types::{GroupCommit, Height, decode};

use crate::script::{Script, flip_bit, list_files};

/// Enough for several segments, journal replacements, checkpoints and a merge.
const BLOCK_COUNT: u64 = 16;

/// Runs the rest of the script until the disk fails. Returns the last acknowledged height.
fn run_until_failure(script: &Script, disk: &SimulatedDisk, mut acknowledged: Height) -> Height {
    let mut run = || -> Result<(), StorageError> {
        let mut store = script.open_store(disk)?;
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll)?;
        for height in store.executor.ledger().height() + 1..=script.last_height() {
            store.writer.commit(&script.build_group(height))?;
            acknowledged = height;
            script.execute_block(&mut store, height)?;
            maintenance.process_sealed_segments()?;
        }
        store.writer.close()
    };
    assert_eq!(run().is_err(), disk.has_failed());
    acknowledged
}

fn check_recovery(script: &Script, store: &Store, acknowledged: Height) {
    let (recovered, height) = (&store.recovered, store.executor.ledger().height());
    assert!(
        !recovered.is_damaged && !recovered.is_log_damaged,
        "a torn tail is not damage"
    );
    assert!(
        height >= acknowledged,
        "block {acknowledged} was acknowledged, but the log ends at {height}"
    );
    assert_eq!(
        recovered
            .last_proposal
            .as_ref()
            .map_or(0, |proposal| proposal.height()),
        height
    );
    let journal_height = recovered
        .journal_records
        .last()
        .map_or(0, |record| decode(record).unwrap());
    assert!(
        (acknowledged..=height).contains(&journal_height),
        "journal {journal_height}, log {height}"
    );
    if (1..script.last_height()).contains(&height) {
        assert_eq!(
            recovered.pending_batches,
            script.get_step(height + 1).block.batches
        );
    }
}

#[test]
fn every_crash_point_keeps_acknowledged_commits() {
    check_every_crash_point(&Script::new(BLOCK_COUNT));
}

#[test]
fn every_crash_point_keeps_the_permanent_log() {
    let script = Script::generate_undated(7, 60);
    let names = list_files(&script.write_disk(), "");
    for suffix in [".pages", ".run"] {
        let is_match = |name: &String| name.starts_with("permanent-") && name.ends_with(suffix);
        assert!(names.iter().any(is_match), "{names:?}");
    }
    check_every_crash_point(&script);
}

/// Generations expire between two checkpoints, while the earlier one still lists their files.
#[test]
fn every_crash_point_is_safe_while_pages_are_written_between_checkpoints() {
    let mut script = Script::generate_undated(32, 2);
    script.options.id_memtable_record_count = 10_000;
    script.options.checkpoint_transfer_count = 16;
    script.options.segment_bytes = 1 << 20;
    let list_page_files = |script: &Script, height| {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        script.advance_store(&mut store, height);
        store.executor.write_checkpoint().unwrap();
        list_files(&disk, ".pages")
    };
    let [earlier_names, expected_names] = [12, 32].map(|height| list_page_files(&script, height));
    assert!(earlier_names.iter().any(|it| !expected_names.contains(it)));
    script.options.checkpoint_pending_count = 1;
    assert_eq!(list_page_files(&script, 32), expected_names);
    check_every_crash_point(&script);
}

fn check_every_crash_point(script: &Script) {
    for operation_count in 0.. {
        let disk = SimulatedDisk::default();
        disk.schedule_failure(operation_count);
        let acknowledged = run_until_failure(script, &disk, 0);
        if !disk.has_failed() {
            assert!(
                operation_count > 300,
                "the script has only {operation_count} operations"
            );
            return;
        }
        let (image, mut random) = (disk.copy_image(), Random::new(operation_count));
        for variant in 0..6 {
            disk.restore_image(image.clone());
            disk.clear_failure();
            if variant > 1 {
                disk.lose_power(&mut random);
            }
            let mut acknowledged = acknowledged;
            if variant % 2 == 1 {
                // A second crash, in recovery or soon after it.
                disk.schedule_failure(random.draw_range(0..=20));
                acknowledged = run_until_failure(script, &disk, acknowledged);
                disk.clear_failure();
                disk.lose_power(&mut random);
            }
            let mut store = script.open_store(&disk).unwrap();
            check_recovery(script, &store, acknowledged);
            script.advance_store(&mut store, script.last_height());
            script.check_reads(&store.reader);
        }
    }
}

#[test]
fn what_recovery_returns_survives_a_power_loss() {
    let script = Script::new(4);
    for operation_count in 0..60 {
        let disk = SimulatedDisk::default();
        disk.schedule_failure(operation_count);
        run_until_failure(&script, &disk, 0);
        disk.clear_failure();
        let first = script.open_store(&disk).unwrap().recovered;
        disk.lose_power(&mut Random::new(operation_count));
        let second = script.open_store(&disk).unwrap().recovered;
        assert_eq!(first.last_proposal, second.last_proposal);
        assert_eq!(first.journal_records, second.journal_records);
    }
}

#[test]
fn a_crash_while_recovering_from_damage_does_not_hide_the_damage() {
    let script = Script::new(BLOCK_COUNT);
    let disk = script.write_disk();
    flip_bit(&disk, &list_files(&disk, ".log")[1], 500);
    for name in ["checkpoint", "checkpoint.copy", "journal"] {
        flip_bit(&disk, name, 100);
    }
    let image = disk.copy_image();
    for operation_count in 0.. {
        disk.restore_image(image.clone());
        disk.schedule_failure(operation_count);
        let has_opened = script.open_store(&disk).is_ok();
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let mut store = script.open_store(&disk).unwrap();
        assert!(store.recovered.is_damaged && store.recovered.journal_records.is_empty());
        script.advance_store(&mut store, script.last_height());
        if has_opened {
            return;
        }
    }
}

#[test]
fn the_writer_refuses_commits_after_a_failure() {
    let (script, disk) = (Script::new(2), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    disk.schedule_failure(2);
    assert!(matches!(
        store.writer.commit(&script.build_group(1)),
        Err(StorageError::Io { .. })
    ));
    assert!(store.reader.read_block(1).unwrap().is_none());
    disk.clear_failure();
    assert!(matches!(
        store.writer.commit(&GroupCommit::default()),
        Err(StorageError::Stopped)
    ));
}
