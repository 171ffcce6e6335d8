//! A node knows the header of each of its blocks, also without a certificate, and takes none on trust.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::{BlockCertificate, Digest, Height, SignedBatch, SignedProposal};

use crate::backup::copy_disk;
use crate::identity::{create_owner, open_as};
use crate::restore::{restore_disk, revoke_node_key};
use crate::script::{
    Script, ScriptSource, certify_header, create_options, flip_bit, forge_value, list_files,
    read_file,
};

fn list_unknown_heights(script: &Script, reader: &Reader) -> Vec<u64> {
    let is_unknown = |height: &Height| {
        let header = reader
            .read_header(*height, script.cluster.file.committee())
            .unwrap();
        assert!(header.is_none_or(|it| it == script.get_step(*height).certificate.header));
        header.is_none()
    };
    Height::iter_range(Height(1)..=reader.get_last_height())
        .filter(is_unknown)
        .map(u64::from)
        .collect()
}

/// Only every third block gets its certificate.
fn append_block(script: &Script, store: &mut Store, height: Height) -> Result<(), StorageError> {
    let mut group = script.build_group(height);
    group.certificates.retain(|it| it.header.height.0 % 3 == 0);
    store.writer.commit(&group)?;
    script.execute_block(store, height)
}

fn write_disk_with_gaps(script: &Script) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    let mut store = script.open_store(&disk).unwrap();
    for height in 1..=script.last_height().0 {
        append_block(script, &mut store, Height(height)).unwrap();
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
        let result =
            (1..=8).try_for_each(|height| append_block(&script, &mut store, Height(height)));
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
            assert_eq!(reader.read_certificate(Height(4)).unwrap(), None);
            assert_eq!(
                reader
                    .read_header(Height(9), script.cluster.file.committee())
                    .unwrap(),
                None
            );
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
    assert_eq!(report.last_height, Height(30));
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
    script.advance_store(&mut store, Height(20));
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
            store
                .reader
                .read_certificate(Height(height))
                .unwrap()
                .is_some(),
            "{height}"
        );
    }
}

/// Certifies each genuine block with another state hash.
struct SourceWithFalseHeaders<'a>(ScriptSource<'a>);

fn certify_false_header(script: &Script, height: Height) -> Arc<BlockCertificate> {
    let mut header = script.get_step(height).certificate.header;
    header.state_hash = header.chain_hash;
    certify_header(&script.cluster, header)
}

impl RepairSource for SourceWithFalseHeaders<'_> {
    fn fetch_proposal(
        &mut self,
        height: Height,
    ) -> Option<(Arc<SignedProposal>, Option<Arc<BlockCertificate>>)> {
        let certificate = certify_false_header(self.0.0, height);
        Some((self.0.fetch_proposal(height)?.0, Some(certificate)))
    }

    fn fetch_batch(&mut self, digest: &Digest) -> Option<Arc<SignedBatch>> {
        self.0.fetch_batch(digest)
    }
}

#[test]
fn a_repaired_header_under_a_revoked_key_is_signed_only_after_an_execution() {
    let script = Script::new(12);
    let (disk, revoked) = (script.write_disk(), revoke_node_key(&script));
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    drop(store);
    disk.remove_file(&list_files(&disk, ".log")[0]).unwrap();
    let reader = script.open_store(&disk).unwrap().reader;
    let mut source = SourceWithFalseHeaders(ScriptSource(&script));
    let (heights, committee) = (
        Height(1)..reader.get_first_height(),
        script.cluster.file.committee(),
    );
    let mut maintenance = Maintenance::new(reader, Retention::KeepAll).unwrap();
    maintenance
        .repair_blocks(heights, committee, &mut source)
        .unwrap();
    drop(maintenance);

    let read_header = |reader: &Reader| reader.read_header(Height(1), revoked.committee()).unwrap();
    // The list is intact, then has one damaged copy, and then two.
    for damaged_names in [
        &[][..],
        &["unconfirmed"],
        &["unconfirmed", "unconfirmed.copy"],
    ] {
        damaged_names
            .iter()
            .for_each(|name| flip_bit(&disk, name, 70));
        disk.lose_power(&mut Random::new(1));
        assert_eq!(read_header(&script.open_store(&disk).unwrap().reader), None);
    }
    let reader = script.open_store(&disk).unwrap().reader;
    assert_eq!(read_header(&reader), None);
    script.repair_store(&reader);
    drop(reader);
    let reader = script.open_store(&disk).unwrap().reader;
    for step in &script.steps {
        let header = reader.read_header(step.block.height(), revoked.committee());
        assert_eq!(header.unwrap(), Some(step.certificate.header));
    }
}

#[test]
fn a_header_before_the_checkpoint_of_a_restore_needs_unrevoked_keys() {
    let script = Script::new(30);
    let (disk, revoked) = (script.write_disk(), revoke_node_key(&script));
    script.write_certified_blocks(&disk, Height(30));
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    for checks_every_block in [true, false] {
        let (restored, _) = restore_disk(&script, &backup, checks_every_block).unwrap();
        let reader = script.open_store(&restored).unwrap().reader;
        assert_eq!(list_unknown_heights(&script, &reader), [0; 0]);
        let header = reader.read_header(Height(1), revoked.committee()).unwrap();
        assert_eq!(header.is_some(), checks_every_block);
    }
}

#[test]
fn a_derived_header_outranks_a_stored_certificate() {
    let (script, disk) = (Script::new(3), SimulatedDisk::default());
    let mut store = script.open_store(&disk).unwrap();
    for height in 1..=3 {
        let mut group = script.build_group(Height(height));
        group.certificates = vec![certify_false_header(&script, Height(height))];
        store.writer.commit(&group).unwrap();
        script.execute_block(&mut store, Height(height)).unwrap();
    }
    store.executor.write_checkpoint().unwrap();
    assert_eq!(list_unknown_heights(&script, &store.reader), [0; 0]);
}
