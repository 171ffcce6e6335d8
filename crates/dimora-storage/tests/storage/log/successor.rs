//! The start of a segment while many batches are pending.

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{Digest, GroupCommit, Height};

use crate::script::{Script, list_files, read_file};

/// A batch is written this many group commits before its block.
const PENDING_COUNT: u64 = 24;
const BLOCK_COUNT: u64 = 450;

fn create_script() -> Script {
    let mut script = Script::generate(BLOCK_COUNT + PENDING_COUNT, 8, 3600);
    script.options.segment_bytes = 20_000;
    script.options.checkpoint_transfer_count = 1 << 20;
    script
}

fn build_group(script: &Script, height: Height) -> GroupCommit {
    let steps = (height..=height + PENDING_COUNT).map(|height| script.get_step(height));
    GroupCommit {
        batches: steps.flat_map(|step| step.block.batches.clone()).collect(),
        ..script.build_group(height)
    }
}

/// Returns the size of all segments, published or not.
fn measure_segments(disk: &SimulatedDisk) -> usize {
    let names = [".log", ".log.tmp"].map(|suffix| list_files(disk, suffix));
    let files = names.iter().flatten().map(|name| read_file(disk, name));
    files.map(|bytes| bytes.len()).sum()
}

/// Every vote waits for a group commit.
#[test]
fn no_group_commit_copies_all_pending_batches() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut writer = script.open_store(&disk).unwrap().writer;
    let mut written_sizes = Vec::new();
    for height in 1..=BLOCK_COUNT {
        let previous_bytes = measure_segments(&disk);
        writer.commit(&build_group(&script, height)).unwrap();
        written_sizes.push(measure_segments(&disk) - previous_bytes);
    }
    assert!(list_files(&disk, ".log").len() >= 3);
    written_sizes.drain(..PENDING_COUNT as usize);
    written_sizes.sort_unstable();
    let median_bytes = written_sizes[written_sizes.len() / 2];
    assert!(
        written_sizes.pop() < Some(8 * median_bytes),
        "the median is {median_bytes}"
    );
    writer.close().unwrap();
    assert_eq!(list_files(&disk, ".tmp"), [""; 0]);
}

#[test]
fn a_power_loss_at_any_step_keeps_every_block_and_the_pending_batches_in_order() {
    let script = create_script();
    let mut interrupted_count = 0;
    for operation_count in 0.. {
        let disk = SimulatedDisk::default();
        let mut writer = script.open_store(&disk).unwrap().writer;
        let mut height = 0;
        while list_files(&disk, ".log.tmp").is_empty() {
            height += 1;
            writer.commit(&build_group(&script, height)).unwrap();
        }
        disk.schedule_failure(operation_count);
        while writer.commit(&build_group(&script, height + 1)).is_ok() {
            height += 1;
        }
        drop(writer);
        disk.clear_failure();
        let is_copying = !list_files(&disk, ".log.tmp").is_empty();
        interrupted_count += usize::from(is_copying);
        disk.lose_power(&mut Random::new(operation_count));

        let Store {
            recovered, reader, ..
        } = script.open_store(&disk).unwrap();
        assert!(!recovered.is_damaged && !recovered.is_log_damaged);
        let last_height = recovered.last_proposal.unwrap().height();
        assert!((height..=height + 1).contains(&last_height));
        let get_digest = |height| script.get_step(height).block.batches[0].digest();
        let expected: Vec<Digest> = (last_height + 1..=last_height + PENDING_COUNT)
            .map(get_digest)
            .collect();
        let digests = Vec::from_iter(recovered.pending_batches.iter().map(|it| it.digest()));
        assert_eq!(digests, expected, "after {operation_count} operations");
        for height in 1..=last_height {
            let block = reader.read_block(height).unwrap().unwrap();
            assert_eq!(block.batches[0].digest(), get_digest(height));
        }
        if !is_copying && operation_count > 60 {
            break;
        }
    }
    assert!(interrupted_count >= 10, "{interrupted_count} interruptions");
}

/// The copies are acked batches, so no damage to them is a torn tail, although no commit follows them.
#[test]
fn damage_to_the_last_copied_batches_is_reported() {
    let script = create_script();
    for damaged_bytes in [1, 200] {
        let disk = SimulatedDisk::default();
        let mut writer = script.open_store(&disk).unwrap().writer;
        let mut height = 0;
        while list_files(&disk, ".log.tmp").is_empty() {
            height += 1;
            writer.commit(&build_group(&script, height)).unwrap();
        }
        while !list_files(&disk, ".log.tmp").is_empty() {
            writer.commit(&GroupCommit::default()).unwrap();
        }
        drop(writer);
        let name = list_files(&disk, ".log").into_iter().max().unwrap();
        let bytes = read_file(&disk, &name);
        let offset = bytes.len() - damaged_bytes;
        let inverted = Vec::from_iter(bytes[offset..].iter().map(|byte| !byte));
        let file = disk.open_file(&name).unwrap();
        file.write_at(offset as u64, &inverted).unwrap();

        let recovered = script.open_store(&disk).unwrap().recovered;
        assert!(
            recovered.is_log_damaged,
            "{} of {PENDING_COUNT} pending batches remain",
            recovered.pending_batches.len()
        );
    }
}

/// Only a read of one request and the verification use a request table, whose checksums cover file offsets.
#[test]
fn batches_of_every_record_form_are_readable_after_a_copy_in_steps() {
    // The first size gives a batch a request table.
    let sizes = [vec![50; 12], vec![4; 2], vec![1; 6]];
    let mut script =
        Script::generate_with_requests(300, |height| sizes[height as usize % 3].clone());
    script.options.segment_bytes = 20_000;
    script.options.checkpoint_transfer_count = 1 << 20;
    script.options.id_memtable_record_count = 1 << 16;
    let disk = SimulatedDisk::default();
    let mut store = script.open_store(&disk).unwrap();
    let (mut step_count, mut copied_height) = (0, 0);
    for height in 1..=script.last_height() {
        let group = match height + PENDING_COUNT <= script.last_height() {
            true => build_group(&script, height),
            false => script.build_group(height),
        };
        store.writer.commit(&group).unwrap();
        script.execute_block(&mut store, height).unwrap();
        if !list_files(&disk, ".log.tmp").is_empty() && list_files(&disk, ".log").len() == 1 {
            (step_count, copied_height) = (step_count + 1, height);
        }
    }
    assert!(step_count >= 3, "{step_count} steps");
    assert!(copied_height + PENDING_COUNT < script.last_height());
    store.writer.close().unwrap();
    drop((store.executor, store.reader));

    for compacts_segments in [false, true] {
        let store = script.open_store(&disk).unwrap();
        assert!(!store.recovered.is_damaged && !store.recovered.is_log_damaged);
        let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
        while compacts_segments && maintenance.process_sealed_segments().unwrap() {}
        for (height, step) in (1..).zip(&script.steps) {
            let block = store.reader.read_block(height).unwrap().unwrap();
            assert_eq!(block.batches[0].digest(), step.block.batches[0].digest());
        }
        script.check_reads(&store.reader);
        assert_eq!(script.repair_store(&store.reader), 0);
        store.writer.close().unwrap();
        script.verify_disk(&disk).unwrap();
    }
}
