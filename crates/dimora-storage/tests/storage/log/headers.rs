//! A node knows the header of each of its blocks, also without a certificate, and takes none on trust.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{BlockCertificate, Digest, GroupCommit, Height, SignedBatch, SignedProposal};

use crate::backup::restore::restore_disk;
use crate::directory::identity::{create_owner, open_as};
use crate::faults::device_errors::open_store;
use crate::faulty_disk::FaultyDisk;
use crate::script::{
    Script, ScriptSource, certify_header, create_options, flip_bit, forge_value, list_files,
    read_file,
};

fn list_unknown_heights(script: &Script, reader: &Reader) -> Vec<Height> {
    let is_unknown = |height: &Height| {
        let header = reader.read_header(*height).unwrap();
        assert!(header.is_none_or(|it| it == script.get_step(*height).certificate.header));
        header.is_none()
    };
    (1..=reader.get_last_height()).filter(is_unknown).collect()
}

/// Only every third block gets its certificate.
fn append_block(script: &Script, store: &mut Store, height: Height) -> Result<(), StorageError> {
    let mut group = script.build_group(height);
    group.certificates.retain(|it| it.header.height % 3 == 0);
    store.writer.commit(&group)?;
    script.execute_block(store, height)
}

fn write_disk_with_gaps(script: &Script) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let mut store = script.open_store(&disk).unwrap();
    for height in 1..=script.last_height() {
        append_block(script, &mut store, height).unwrap();
    }
    store.executor.write_checkpoint().unwrap();
    store.writer.close().unwrap();
    disk
}

#[test]
fn every_header_survives_a_power_loss_at_any_step() {
    let script = Script::new(8);
    for operation_count in 0.. {
        let disk = SimulatedDisk::default();
        let mut store = script.open_store(&disk).unwrap();
        disk.schedule_failure(operation_count);
        let result = (1..=8).try_for_each(|height| append_block(&script, &mut store, height));
        drop(store);
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let reader = script.open_store(&disk).unwrap().reader;
        assert_eq!(
            list_unknown_heights(&script, &reader),
            [0; 0],
            "{operation_count}"
        );
        if result.is_ok() {
            assert_eq!(reader.read_certificate(4).unwrap(), None);
            assert_eq!(reader.read_header(9).unwrap(), None);
            return;
        }
    }
}

#[test]
fn a_header_is_dropped_once_its_certificate_is_durable() {
    let script = Script::new(12);
    let disk = script.write_disk();
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    let names = list_files(&disk, "headers-000000000000.dat");
    // The file and record headers, the number of entries, and block 12 with its key.
    assert_eq!(read_file(&disk, &names[0]).len(), 65 + 4 + 8 + 112);
}

#[test]
fn a_restore_derives_the_headers_and_takes_none_from_the_copy() {
    let script = Script::new(31);
    let disk = write_disk_with_gaps(&script);
    let name = "headers-000000000000.dat";
    // The outcome root of block 1.
    forge_value(&disk, name, |bytes| bytes[4 + 8 + 111] ^= 1);
    let (restored, report) = restore_disk(&script, &disk, true).unwrap();
    assert_eq!(report.last_height, 30);
    let in_place = open_as(&script, create_owner(1), &disk, None);
    for store in [script.open_store(&restored), in_place] {
        assert_eq!(
            list_unknown_heights(&script, &store.unwrap().reader),
            [0; 0]
        );
    }
}

#[test]
fn the_rebuild_replaces_a_damaged_file_of_headers() {
    let script = Script::new(12);
    let disk = write_disk_with_gaps(&script);
    flip_bit(&disk, "headers-000000000000.dat", 100);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(
        list_unknown_heights(&script, &reader),
        [1, 2, 4, 5, 7, 8, 10, 11, 12]
    );
    script.repair_store(&reader);
    drop(reader);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(list_unknown_heights(&script, &reader), [0; 0]);
}

#[test]
fn a_request_starts_the_rebuild_after_a_checkpoint_has_replaced_a_damaged_file_of_headers() {
    let script = Script::new(12);
    let disk = write_disk_with_gaps(&script);
    flip_bit(&disk, "headers-000000000000.dat", 100);
    let script = Script::new(14);
    let mut store = script.open_store(&disk).unwrap();
    (13..=14).for_each(|height| append_block(&script, &mut store, height).unwrap());
    store.executor.write_checkpoint().unwrap();
    drop(store);
    let reader = script.open_store(&disk).unwrap().reader;
    script.repair_store(&reader);
    assert_eq!(reader.read_header(1).unwrap(), None);
    script.repair_store(&reader);
    assert_eq!(list_unknown_heights(&script, &reader), [0; 0]);
}

/// Returns a disk with 14 blocks, whose last checkpoints could not read the file of headers.
fn write_checkpoints_during_read_error(script: &Script) -> FaultyDisk {
    let disk = FaultyDisk::new(write_disk_with_gaps(&Script::new(10)));
    let mut store = open_store(script, &disk).unwrap();
    for height in 11..=14 {
        for name in list_header_files(&disk) {
            disk.fail_reads(&name, usize::MAX);
        }
        append_block(script, &mut store, height).unwrap();
        store.executor.write_checkpoint().unwrap();
    }
    disk
}

fn list_header_files(disk: &dyn Disk) -> Vec<String> {
    let mut names = list_files(disk, ".dat");
    names.retain(|name| name.starts_with("headers-"));
    names
}

#[test]
fn a_checkpoint_during_a_read_error_loses_no_header() {
    let script = Script::new(15);
    let disk = write_checkpoints_during_read_error(&script).inner;
    let mut store = script.open_store(&disk).unwrap();
    assert_eq!(list_unknown_heights(&script, &store.reader), [0; 0]);
    append_block(&script, &mut store, 15).unwrap();
    store.executor.write_checkpoint().unwrap();
    assert_eq!(list_header_files(&disk).len(), 1);
    assert_eq!(list_unknown_heights(&script, &store.reader), [0; 0]);
}

#[test]
fn the_rebuild_replaces_the_files_of_headers_that_stay_unreadable() {
    let script = Script::new(14);
    let disk = write_checkpoints_during_read_error(&script);
    let reader = open_store(&script, &disk).unwrap().reader;
    assert!(list_unknown_heights(&script, &reader).contains(&1));
    script.repair_store(&reader);
    assert_eq!(list_unknown_heights(&script, &reader), [0; 0]);
    let mut maintenance = Maintenance::new(reader, Retention::KeepAll).unwrap();
    let sync_count = disk.get_sync_count();
    assert!(!maintenance.rebuild_history().unwrap());
    assert_eq!(disk.get_sync_count(), sync_count, "a second rebuild runs");
}

/// A peer may have no certificate, or only one that needs a revoked key.
struct SourceWithoutCertificates<'a>(ScriptSource<'a>);

impl RepairSource for SourceWithoutCertificates<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        Some((self.0.fetch_proposal(height)?.0, None))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.0.fetch_batch(digest)
    }
}

#[test]
fn a_repair_keeps_the_intact_certificates_of_its_segment() {
    let (script, disk) = (Script::new(20), SimulatedDisk::default());
    let options = StoreOptions {
        checkpoint_transfer_count: 1 << 30,
        ..create_options()
    };
    let mut store = Store::open(Arc::new(disk.clone()), &script.cluster.file, options).unwrap();
    script.advance_store(&mut store, 20);
    let names = list_files(&disk, ".log");
    let [start, end] = [1, 2].map(|index| names[index][8..20].parse::<Height>().unwrap());
    let transfers = script.get_step(start + 1).block.requests().next().unwrap();
    let (bytes, signature) = (read_file(&disk, &names[1]), transfers.signature().0);
    let offset = bytes.windows(64).position(|it| it == signature).unwrap();
    flip_bit(&disk, &names[1], offset);
    assert!(store.reader.read_block(start + 1).unwrap().is_none());
    let mut source = SourceWithoutCertificates(ScriptSource(&script));
    let mut maintenance = Maintenance::new(store.reader.clone(), Retention::KeepAll).unwrap();
    let committee = script.cluster.file.committee();
    maintenance
        .repair_blocks(start..end, committee, &mut source)
        .unwrap();
    for height in 1..20 {
        assert!(
            store.reader.read_certificate(height).unwrap().is_some(),
            "{height}"
        );
    }
}

/// f hostile nodes and a stolen key certify other results for the genuine blocks.
struct SourceWithFalseHeaders<'a>(ScriptSource<'a>);

fn forge_certificate(script: &Script, height: Height) -> Arc<BlockCertificate> {
    let mut header = script.get_step(height).certificate.header;
    header.outcome_root = Digest([9; 32]);
    certify_header(&script.cluster, header)
}

impl RepairSource for SourceWithFalseHeaders<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        let certificate = forge_certificate(self.0.0, height);
        Some((self.0.fetch_proposal(height)?.0, Some(certificate)))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.0.fetch_batch(digest)
    }
}

/// Checks that the node refuses block 1's header until it has executed the block, and never gives a
/// false one.
fn check_header_is_derived(script: &Script, disk: &SimulatedDisk) {
    let open_reader = || script.open_store(disk).unwrap().reader;
    let reader = open_reader();
    assert!(list_unknown_heights(script, &reader).contains(&1));
    script.repair_store(&reader);
    drop(reader);
    assert_eq!(list_unknown_heights(script, &open_reader()), [0; 0]);
    flip_bit(disk, "headers-000000000000.dat", 100);
    assert!(list_unknown_heights(script, &open_reader()).contains(&1));
    for name in ["unconfirmed-heights", "unconfirmed-heights.copy"] {
        flip_bit(disk, name, 70);
    }
    assert!(list_unknown_heights(script, &open_reader()).contains(&1));
}

fn repair_with_false_headers(script: &Script) -> SimulatedDisk {
    let disk = script.write_disk();
    disk.remove_file("segment-000000000001.log").unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut maintenance = Maintenance::new(reader.clone(), Retention::KeepAll).unwrap();
    let mut source = SourceWithFalseHeaders(ScriptSource(script));
    let (heights, committee) = (
        1..reader.get_first_height(),
        script.cluster.file.committee(),
    );
    (maintenance.repair_blocks(heights, committee, &mut source)).unwrap();
    disk
}

#[test]
fn a_header_from_a_repair_counts_only_once_the_node_has_derived_it() {
    let script = Script::new(12);
    check_header_is_derived(&script, &repair_with_false_headers(&script));
}

#[test]
fn a_header_from_before_a_restored_checkpoint_counts_only_once_the_node_has_derived_it() {
    let (script, copy) = (Script::new(12), SimulatedDisk::default());
    let mut store = script.open_store(&copy).unwrap();
    for height in 1..=12 {
        let mut group = script.build_group(height);
        if height == 2 {
            group.certificates = vec![forge_certificate(&script, 1)];
        }
        store.writer.commit(&group).unwrap();
        script.execute_block(&mut store, height).unwrap();
        if height == 10 {
            store.executor.write_checkpoint().unwrap();
        }
    }
    drop(store);
    script.write_certified_blocks(&copy, 12);
    check_header_is_derived(&script, &restore_disk(&script, &copy, false).unwrap().0);
}

/// Format 2 has no list of the unconfirmed heights.
#[test]
fn a_header_from_a_repair_in_format_2_does_not_count() {
    let script = Script::new(12);
    let disk = repair_with_false_headers(&script);
    remove_unconfirmed_heights(&disk);
    check_header_is_derived(&script, &disk);
}

pub fn remove_unconfirmed_heights(disk: &SimulatedDisk) {
    for name in ["unconfirmed-heights", "unconfirmed-heights.copy"] {
        drop(disk.remove_file(name));
    }
}

#[test]
fn the_headers_that_a_node_has_logged_in_format_2_need_no_execution() {
    let script = Script::new(20);
    let disk = script.write_disk();
    remove_unconfirmed_heights(&disk);
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(list_unknown_heights(&script, &reader), [0; 0]);
}

/// A known issue: while the stolen key counts, nothing tells its certificate from a true one.
#[test]
#[should_panic(expected = "the node would sign a false header")]
fn a_snapshot_that_is_forged_under_a_stolen_key_gives_no_header() {
    let script = Script::new(13);
    let copy = SimulatedDisk::default();
    script.advance_store(&mut script.open_store(&copy).unwrap(), 12);
    crate::faults::damage::prune_store(&script.open_store(&copy).unwrap().reader, 1);
    crate::backup::restore::forge_node_table(&copy);
    let mut forger = script.open_store(&copy).unwrap();
    let mut header = script.get_step(12).certificate.header;
    header.state_hash = forger.executor.ledger().state_hash();
    let group = GroupCommit {
        certificates: vec![certify_header(&script.cluster, header)],
        ..GroupCommit::default()
    };
    forger.writer.commit(&group).unwrap();
    forger.writer.close().unwrap();

    let Ok((disk, _)) = restore_disk(&script, &copy, true) else {
        return;
    };
    let (mut store, step) = (script.open_store(&disk).unwrap(), script.get_step(13));
    store.writer.commit(&script.build_group(13)).unwrap();
    store.executor.execute(&step.block).unwrap();
    let header = store.reader.read_header(13).unwrap();
    assert!(
        header.is_none_or(|it| it == step.certificate.header),
        "the node would sign a false header"
    );
}
