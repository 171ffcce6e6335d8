//! Damage costs only the damaged record: no vote, no later block and no balance.

use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::*;
use dimora_types::*;

use crate::script::{Script, ScriptSource, create_options, flip_bit, list_files, read_file};

pub fn prune_store(reader: &Reader, local_segment_count: usize) {
    let retention = Retention::Prune {
        local_segment_count,
    };
    let mut maintenance = Maintenance::new(reader.clone(), retention).unwrap();
    while maintenance.process_sealed_segments().unwrap() {}
    assert!(reader.get_first_height() > 1);
}

/// Opens a store with one segment and no checkpoint.
fn open_large_store(script: &Script, disk: &SimulatedDisk) -> Store {
    let options = StoreOptions {
        segment_bytes: 1 << 30,
        checkpoint_transfer_count: 1 << 30,
        ..create_options()
    };
    Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap()
}

#[test]
fn a_damaged_block_after_the_checkpoint_delays_execution_and_costs_no_later_block() {
    let (script, disk) = (Script::new(24), SimulatedDisk::default());
    script.advance_store(&mut open_large_store(&script, &disk), 23);
    for offset in [3000, 12_000] {
        flip_bit(&disk, "segment-000000000001.log", offset);
    }
    let mut store = open_large_store(&script, &disk);
    let recovered = &store.recovered;
    assert!(!recovered.is_damaged && recovered.is_log_damaged);
    assert_eq!(recovered.journal_records.last(), Some(&encode(&23u64)));
    assert_eq!(
        recovered.last_proposal.as_ref(),
        Some(&script.get_step(23).block.proposal)
    );
    assert_eq!(recovered.pending_batches, script.get_step(24).block.batches);
    assert!(store.reader.read_block(23).unwrap().is_some());

    store.writer.commit(&script.build_group(24)).unwrap();
    let awaited_height = store.reader.get_awaited_height().unwrap();
    let result = script.execute_block(&mut store, 24);
    assert!(
        matches!(result, Err(StorageError::AwaitingRepair(height)) if height == awaited_height)
    );
    assert_eq!(script.repair_store(&store.reader), 1);
    script.execute_block(&mut store, 24).unwrap();
    assert_eq!(store.reader.get_awaited_height(), None);
    script.check_reads(&store.reader);
}

/// The running executor meets the damaged id log, returns to genesis, and then lacks block 1.
#[test]
fn execution_that_meets_a_damaged_id_log_and_a_damaged_block_resumes_after_the_repair() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 29);
    let mut store = script.open_store(&disk).unwrap();
    for name in list_files(&disk, ".pages") {
        disk.open_file(&name).unwrap().set_size(100).unwrap();
    }
    flip_bit(&disk, "segment-000000000001.log", 1000);
    store.writer.commit(&script.build_group(30)).unwrap();
    for _ in 0..2 {
        let result = script.execute_block(&mut store, 30);
        assert!(matches!(result, Err(StorageError::AwaitingRepair(1))));
    }
    assert_eq!(script.repair_store(&store.reader), 1);
    script.execute_block(&mut store, 30).unwrap();
    script.check_reads(&store.reader);
}

#[test]
fn the_scrub_repairs_the_active_segment() {
    let (script, disk) = (Script::new(12), SimulatedDisk::default());
    let mut store = open_large_store(&script, &disk);
    script.advance_store(&mut store, 10);
    flip_bit(&disk, "segment-000000000001.log", 3000);
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    assert_eq!(
        maintenance.scrub_next_segment().unwrap(),
        ScrubStep::AwaitingSeal
    );
    script.advance_store(&mut store, 12);
    assert_eq!(script.repair_store(&store.reader), 1);
    assert_eq!(script.verify_disk(&disk).unwrap().last_height, 12);
}

#[test]
fn a_pruned_store_loses_no_balance_and_no_file_to_a_flipped_bit() {
    let (script, disk) = (Script::generate(31, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    prune_store(&script.open_store(&disk).unwrap().reader, 0);
    let (image, names) = (disk.copy_image(), list_files(&disk, ""));
    for name in names.iter().filter(|name| !name.starts_with("segment")) {
        for offset in [20, read_file(&disk, name).len() / 2] {
            flip_bit(&disk, name, offset);
            let mut store = script.open_store(&disk).unwrap();
            // Only a peer can replace a page of the id log.
            if !name.ends_with(".pages") {
                assert_eq!(store.executor.ledger().height(), 30, "{name}");
                script.advance_store(&mut store, 31);
            }
            let kept_names = list_files(&disk, "");
            let is_kept = |old: &String| kept_names.iter().any(|new| new.starts_with(old));
            let mut irreplaceable_names = names
                .iter()
                .filter(|it| it.starts_with("ids") || it.starts_with("checkpoint"));
            assert!(irreplaceable_names.all(is_kept), "{name}");
            drop(store);
            disk.restore_image(image.clone());
        }
    }
}

struct AlteredSigners<'a>(ScriptSource<'a>);

impl RepairSource for AlteredSigners<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        self.0.fetch_proposal(height)
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        let batch = self.0.fetch_batch(digest)?;
        Some(Arc::new(Signed::from_parts(
            NodeId(3),
            batch.content().clone(),
            *batch.signature(),
        )))
    }
}

#[test]
fn a_repair_stores_no_altered_signer() {
    let script = Script::new(12);
    let disk = script.write_disk();
    disk.remove_file("segment-000000000001.log").unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let (heights, mut source) = (
        1..reader.get_first_height(),
        AlteredSigners(ScriptSource(&script)),
    );
    maintenance
        .repair_blocks(heights, script.cluster.file.committee(), &mut source)
        .unwrap();
    let batch = &reader.read_block(1).unwrap().unwrap().batches[0];
    assert_eq!(batch.signer(), batch.lane());
}

/// A search by date may skip pruned entries, and must never skip damaged ones.
#[test]
fn only_entries_before_the_first_block_count_as_pruned() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let reader = script.open_store(&disk).unwrap().reader;
    prune_store(&reader, 2);
    let entries = &script.model.entries[&(BankId(1), Currency::EUR)];
    let count_pruned = || {
        let is_pruned = |entry: &&AccountEntry| {
            let result = reader.bound_pruned_entry(BankId(1), Currency::EUR, entry.sequence);
            let is_pruned = result.unwrap() == Some(reader.get_first_height());
            assert!(!is_pruned || entry.height < reader.get_first_height());
            is_pruned
        };
        entries.iter().filter(is_pruned).count()
    };
    let expected_count = entries.partition_point(|it| it.height < reader.get_first_height());
    assert_eq!(count_pruned(), expected_count);
    for name in [list_files(&disk, ".log"), list_files(&disk, ".run")].concat() {
        disk.open_file(&name).unwrap().set_size(100).unwrap();
    }
    assert!(count_pruned() < expected_count);
}
