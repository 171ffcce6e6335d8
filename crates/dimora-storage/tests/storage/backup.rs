//! Backup, restore and joining from a snapshot.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::{BackupScope, StorageError, copy_store};

use crate::script::Script;

pub fn copy_disk(script: &Script, source: &SimulatedDisk, scope: BackupScope) -> SimulatedDisk {
    let target = SimulatedDisk::default();
    let report = copy_store(
        Arc::new(source.clone()),
        None,
        Arc::new(target.clone()),
        &script.cluster.file,
        scope,
    )
    .unwrap();
    target.lose_power(&mut Random::new(1));
    let first_height = script.verify_disk(&target).unwrap().first_height;
    assert_eq!(report.first_height, first_height);
    target
}

#[test]
fn a_restored_backup_has_the_ledger_and_distrusts_its_votes() {
    let (script, disk) = (Script::new(40), SimulatedDisk::default());
    let mut running = script.open_store(&disk).unwrap();
    script.advance_store(&mut running, 30);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let report = script.verify_disk(&backup).unwrap();
    assert_eq!(
        report.state_hash,
        Some(script.get_step(30).certificate.header.state_hash)
    );
    let mut store = script
        .open_store(&copy_disk(&script, &backup, BackupScope::Full))
        .unwrap();
    assert!(store.recovered.is_damaged);
    assert_eq!(store.executor.ledger().height(), 30);
    script.advance_store(&mut store, 40);
    script.check_reads(&store.reader);
}

#[test]
fn a_node_joins_from_a_snapshot_and_fetches_older_blocks() {
    let (script, disk) = (Script::new(40), SimulatedDisk::default());
    script.advance_store(&mut script.open_store(&disk).unwrap(), 30);
    let snapshot = copy_disk(&script, &disk, BackupScope::Snapshot);
    assert!(script.verify_disk(&snapshot).unwrap().first_height > 20);
    let mut store = script.open_store(&snapshot).unwrap();
    script.advance_store(&mut store, 40);
    script.repair_store(&store.reader);
    script.check_reads(&store.reader);
    assert_eq!(script.verify_disk(&snapshot).unwrap().first_height, 1);
}

#[test]
fn a_copy_never_overwrites_files() {
    let script = Script::new(2);
    let (source, target) = (Arc::new(script.write_disk()), Arc::new(script.write_disk()));
    let result = copy_store(
        source,
        None,
        target,
        &script.cluster.file,
        BackupScope::Full,
    );
    assert!(matches!(result, Err(StorageError::NonEmptyTarget(_))));
}
