//! A restore keeps what a certificate covers, whoever wrote the copy and however it is installed.

use std::sync::Arc;

use dimora_ledger::testing::derive_test_key;
use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;
use dimora_types::*;

use crate::backup::creation::{copy_disk, write_backup};
use crate::directory::identity::{create_owner, open_as};
use crate::faults::damage::prune_store;
use crate::faults::device_errors::count_lost_entries;
use crate::script::{Script, create_options, forge_value, list_files, read_files, sign_as_node};

fn restore_with(
    cluster: &ClusterFile,
    source: &SimulatedDisk,
    target: &SimulatedDisk,
    options: RestoreOptions<'_>,
) -> Result<RestoreReport, VerifyError> {
    let options = RestoreOptions {
        store: create_options(),
        ..options
    };
    restore_backup(
        Arc::new(source.clone()),
        Arc::new(target.clone()),
        cluster,
        &options,
    )
}

pub fn restore_disk(
    script: &Script,
    source: &SimulatedDisk,
    checks_every_block: bool,
) -> Result<(SimulatedDisk, RestoreReport), VerifyError> {
    let target = SimulatedDisk::default();
    let options = RestoreOptions {
        checks_every_block,
        ..RestoreOptions::default()
    };
    let result = restore_with(&script.cluster.file, source, &target, options);
    assert!(result.is_ok() || list_files(&target, "").is_empty());
    target.lose_power(&mut Random::new(1));
    Ok((target, result?))
}

pub fn create_copy(script: &Script, height: Height, scope: BackupScope) -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    script.write_certified_blocks(&disk, height);
    copy_disk(script, &disk, scope)
}

/// Returns how many entries `reader` serves, and checks each of them.
pub fn count_served_entries(script: &Script, reader: &Reader) -> usize {
    let mut count = 0;
    for (&(bank, currency), entries) in &script.model.entries {
        for entry in entries {
            let range = HistoryRange {
                bank,
                currency,
                first_sequence: entry.sequence,
                entry_count: 1,
            };
            if let HistoryPage::Entries(page) = reader.read_history(&range).unwrap() {
                assert_eq!(page, std::slice::from_ref(entry));
                count += 1;
            }
        }
    }
    count
}

#[test]
fn a_restored_node_distrusts_its_votes_and_ends_with_every_record() {
    let script = Script::new(40);
    for scope in [BackupScope::Full, BackupScope::Snapshot] {
        for checks_every_block in [true, false] {
            let copy = create_copy(&script, 30, scope);
            let (disk, report) = restore_disk(&script, &copy, checks_every_block).unwrap();
            assert_eq!((report.last_height, report.cut_block_count), (30, 0));
            assert_eq!(report.first_height > 20, scope == BackupScope::Snapshot);
            let mut store = script.open_store(&disk).unwrap();
            assert!(store.recovered.is_damaged);
            assert_eq!(store.executor.ledger().height(), 30);
            script.advance_store(&mut store, 40);
            count_served_entries(&script, &store.reader);
            script.repair_store(&store.reader);
            script.check_reads(&store.reader);
            assert_eq!(script.verify_disk(&disk).unwrap().first_height, 1);
            drop(store);
            script.check_reads(&script.open_store(&disk).unwrap().reader);
        }
    }
}

#[test]
fn blocks_without_a_certificate_are_cut_also_from_a_copy_that_is_put_in_place() {
    let (script, disk) = (Script::new(10), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 10);
    let mut store = script.open_store(&disk).unwrap();
    let mut block = (*script.get_step(10).block).clone();
    for _ in 0..20 {
        let time = script.get_step(10).certificate.header.time;
        block = script.cluster.build_block(Some(&block), time, Vec::new());
        let blocks = vec![Arc::new(block.clone())];
        store
            .writer
            .commit(&GroupCommit {
                blocks,
                ..GroupCommit::default()
            })
            .unwrap();
        store.executor.execute(&block).unwrap();
    }
    store.executor.write_checkpoint().unwrap();
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let verified = script.verify_disk(&backup).unwrap();
    assert_eq!(
        (verified.certified_height, verified.uncertified_block_count),
        (10, 20)
    );
    for checks_every_block in [true, false] {
        let (restored, report) = restore_disk(&script, &backup, checks_every_block).unwrap();
        assert_eq!((report.last_height, report.cut_block_count), (10, 20));
        assert_eq!(
            script
                .open_store(&restored)
                .unwrap()
                .reader
                .get_last_height(),
            10
        );
    }
    let store = script.open_store(&backup).unwrap();
    assert_eq!(
        (
            store.reader.get_last_height(),
            store.executor.ledger().height()
        ),
        (10, 10)
    );
    assert!(!list_files(&backup, ".log.damaged").is_empty());
}

/// Gives node 2 another key in the checkpoint on `disk`.
pub fn forge_node_table(disk: &SimulatedDisk) {
    let key = derive_test_key(Submitter::Node(NodeId(2))).public_key().0;
    forge_value(disk, "checkpoint", |bytes| {
        let offset = bytes.windows(32).position(|it| it == key).unwrap();
        bytes[offset..][..32].copy_from_slice(&SecretKey::from_seed([9; 32]).public_key().0);
    });
}

#[test]
fn a_snapshot_with_another_node_table_is_refused() {
    let script = Script::new(30);
    let snapshot = create_copy(&script, 30, BackupScope::Snapshot);
    forge_node_table(&snapshot);
    let files = read_files(&snapshot);
    assert!(script.verify_disk(&snapshot).is_err());
    assert!(restore_disk(&script, &snapshot, true).is_err());
    assert!(matches!(
        script.open_store(&snapshot),
        Err(StorageError::RefusedCopy(_))
    ));
    assert!(read_files(&snapshot) == files);
}

#[test]
fn an_uncertified_snapshot_needs_a_matching_certificate_from_the_nodes() {
    let (script, fork) = (Script::generate(30, 40, 3600), Script::new(30));
    let snapshot = script.write_disk();
    prune_store(&script.open_store(&snapshot).unwrap().reader, 0);
    for (peers, is_restored) in [(None, false), (Some(&fork), false), (Some(&script), true)] {
        let fetch_certificate = |height| Some((*peers?.get_step(height).certificate).clone());
        let options = RestoreOptions {
            fetch_certificate: &fetch_certificate,
            ..RestoreOptions::default()
        };
        match restore_with(
            &script.cluster.file,
            &snapshot,
            &SimulatedDisk::default(),
            options,
        ) {
            Ok(report) => {
                assert!(is_restored && report.is_certificate_from_peers && report.last_height == 30)
            }
            Err(error) => {
                assert!(!is_restored && matches!(error, VerifyError::UncertifiedCheckpoint(30)))
            }
        }
    }
}

#[test]
fn a_pruned_backup_keeps_the_history_that_the_running_hashes_prove() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let reader = script.open_store(&disk).unwrap().reader;
    prune_store(&reader, 2);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let (restored, report) = restore_disk(&script, &backup, true).unwrap();
    assert!(report.first_height > 1 && report.forged_history_count == 0);
    let restored_count =
        count_served_entries(&script, &script.open_store(&restored).unwrap().reader);
    // Each of the three accounts may lose the rest of the chunk in which its history starts.
    assert!(
        restored_count > 300 && restored_count + 3 * 64 > count_served_entries(&script, &reader)
    );
}

/// Every changed byte of the newest entries is either found or harmless.
#[test]
fn a_forged_history_is_never_served() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    for is_pruned in [false, true] {
        if is_pruned {
            prune_store(&store.reader, 6);
        }
        let backup = SimulatedDisk::default();
        write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
        let (image, mut found_count) = (backup.copy_image(), 0);
        for distance in (30..200).step_by(7) {
            backup.restore_image(image.clone());
            forge_value(&backup, "history", |bytes| {
                bytes[bytes.len() - distance] ^= 2
            });
            let result = script.verify_disk(&backup);
            found_count += u32::from(matches!(result, Err(VerifyError::WrongHistory { .. })));
            let (restored, _) = restore_disk(&script, &backup, false).unwrap();
            for disk in [&restored, &backup] {
                count_served_entries(&script, &script.open_store(disk).unwrap().reader);
            }
        }
        assert!(found_count > 0);
    }
}

#[test]
fn a_restore_that_is_killed_at_any_step_is_whole_or_refused() {
    let script = Script::new(12);
    let backup = create_copy(&script, 12, BackupScope::Full);
    for (operation_count, is_in_place) in (0..).step_by(3).flat_map(|it| [(it, false), (it, true)])
    {
        let disk = SimulatedDisk::default();
        let restore = || {
            restore_with(
                &script.cluster.file,
                &backup,
                &disk,
                RestoreOptions::default(),
            )
        };
        if is_in_place {
            disk.restore_image(backup.copy_image());
            disk.set_creation_id(Some(2));
        }
        disk.schedule_failure(operation_count);
        let is_done = if is_in_place {
            script.open_store(&disk).is_ok()
        } else {
            restore().is_ok()
        };
        disk.clear_failure();
        disk.lose_power(&mut Random::new(operation_count));
        let is_empty = list_files(&disk, "").is_empty();
        if is_empty
            || matches!(
                script.open_store(&disk),
                Err(StorageError::InterruptedRestore)
            )
        {
            assert!(!is_in_place && !is_done);
            restore().unwrap();
        }
        let store = script.open_store(&disk).unwrap();
        assert!(store.recovered.is_damaged);
        script.check_reads(&store.reader);
        if is_done && is_in_place {
            return;
        }
    }
}

/// Nodes 0 and 1 have signed every certificate of the script. This revokes the key of node 1.
fn revoke_node_key(script: &Script) -> ClusterFile {
    let node = NodeId(1);
    let mut directory = Directory::clone(script.cluster.file.directory());
    let public_key = SecretKey::from_seed([9; 32]).public_key();
    let revocation = Revocation {
        last_height: script.last_height(),
        last_view: View(0),
    };
    for action in [
        AdminAction::SetNodeKey { node, public_key },
        AdminAction::RevokeNodeKey { node, revocation },
    ] {
        directory.apply_action(&action).unwrap();
    }
    script.cluster.file.with_newer_nodes(directory.nodes())
}

/// Returns the certificate of block `height` with the reply of `node` instead of that of node 1.
fn replace_signer(script: &Script, height: Height, node: NodeId) -> BlockCertificate {
    let mut certificate = (*script.get_step(height).certificate).clone();
    let signature = *sign_as_node(&script.cluster, node, certificate.header).signature();
    certificate.replies[1] = ReplySignature { node, signature };
    certificate
}

#[test]
fn a_certificate_under_a_revoked_key_covers_nothing() {
    let script = Script::new(10);
    let backup = create_copy(&script, 10, BackupScope::Full);
    let cluster = revoke_node_key(&script);
    let result = verify_ledger(
        Arc::new(backup.clone()),
        &cluster,
        VerifyOptions::default(),
        |_, _| {},
    );
    assert!(
        matches!(result, Err(VerifyError::NoCertificate)),
        "{result:?}"
    );
    for (signer, expected_height) in [(NodeId(1), 0), (NodeId(2), 10)] {
        let fetch_certificate = |height| Some(replace_signer(&script, height, signer));
        let options = RestoreOptions {
            fetch_certificate: &fetch_certificate,
            ..RestoreOptions::default()
        };
        let report = restore_with(&cluster, &backup, &SimulatedDisk::default(), options).unwrap();
        assert_eq!(
            (report.last_height, report.cut_block_count),
            (expected_height, 10 - expected_height)
        );
    }
}

/// The checkpoint is at block 10, and the first certificate that counts is that of block 16.
#[test]
fn results_that_follow_an_unproved_checkpoint_are_not_kept() {
    let (script, disk) = (
        Script::generate_with_upgrade(16, 4, 3600, 17),
        SimulatedDisk::default(),
    );
    script.write_certified_blocks(&disk, 10);
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    for height in 11..=16 {
        store.writer.commit(&script.build_group(height)).unwrap();
    }
    let (backup, cluster) = (
        copy_disk(&script, &disk, BackupScope::Full),
        revoke_node_key(&script),
    );
    for starts_at_genesis in [true, false] {
        let options = RestoreOptions {
            checks_every_block: starts_at_genesis,
            fetch_certificate: &|height| Some(replace_signer(&script, height, NodeId(2))),
            ..RestoreOptions::default()
        };
        let restored = SimulatedDisk::default();
        let report = restore_with(&cluster, &backup, &restored, options).unwrap();
        assert_eq!(report.last_height, 16);
        let reader = script.open_store(&restored).unwrap().reader;
        assert_eq!(
            reader.read_certificate(13).unwrap().is_some(),
            starts_at_genesis
        );
        assert_eq!(reader.read_header(13).unwrap().is_some(), starts_at_genesis);
        assert_eq!(
            count_served_entries(&script, &reader) > 0,
            starts_at_genesis
        );
        script.repair_store(&reader);
        script.check_reads(&reader);
    }
}

/// The operator's guide takes that refusal to mean that the restore has finished.
#[test]
fn a_repeated_restore_refuses_only_a_finished_target() {
    let script = Script::new(8);
    let backup = create_copy(&script, 8, BackupScope::Full);
    let expected_names = list_files(&restore_disk(&script, &backup, true).unwrap().0, "");
    for operation_count in 0.. {
        let target = SimulatedDisk::default();
        let restore = || restore_with(&script.cluster.file, &backup, &target, Default::default());
        target.schedule_failure(operation_count);
        if restore().is_ok() {
            return;
        }
        target.clear_failure();
        if let Err(error) = restore() {
            assert!(error.to_string().contains("must be empty"), "{error}");
        }
        assert_eq!(list_files(&target, ""), expected_names, "{operation_count}");
    }
}

pub fn restore_with_votes(
    script: &Script,
    backup: &SimulatedDisk,
    previous: &SimulatedDisk,
) -> Result<SimulatedDisk, VerifyError> {
    let options = RestoreOptions {
        previous: Some(Arc::new(previous.clone())),
        ..RestoreOptions::default()
    };
    let target = SimulatedDisk::default();
    let result = restore_with(&script.cluster.file, backup, &target, options);
    assert!(result.is_ok() || list_files(&target, "").is_empty());
    target.lose_power(&mut Random::new(1));
    result.map(|_| target)
}

#[test]
fn a_restore_carries_the_votes_with_the_later_blocks_and_the_pending_batches() {
    let script = Script::new(31);
    let open = |index, disk: &SimulatedDisk| open_as(&script, create_owner(index), disk, None);
    for (backup_height, scope) in [10, 24, 30]
        .into_iter()
        .flat_map(|height| [BackupScope::Full, BackupScope::Snapshot].map(|scope| (height, scope)))
    {
        let previous = SimulatedDisk::default();
        script.advance_store(&mut open(1, &previous).unwrap(), 24);
        let expected_records = open(1, &previous).unwrap().recovered.journal_records;
        let backup = create_copy(&script, backup_height, scope);
        let disk = restore_with_votes(&script, &backup, &previous).unwrap();
        assert!(matches!(
            open(2, &disk),
            Err(StorageError::ForeignNode { .. })
        ));
        let mut store = open(1, &disk).unwrap();
        assert!(!store.recovered.is_damaged);
        assert_eq!(
            store.reader.get_damage_count(),
            0,
            "the log counts as damaged"
        );
        assert!(store.recovered.is_log_damaged, "the lane keeps its epoch");
        assert_eq!(store.recovered.journal_records, expected_records);
        assert_eq!(store.executor.ledger().height(), backup_height.max(24));
        if backup_height <= 24 {
            assert_eq!(
                store.recovered.pending_batches,
                script.get_step(25).block.batches
            );
            assert!(store.reader.read_certificate(23).unwrap().is_some());
        }
        script.advance_store(&mut store, 31);
        script.repair_store(&store.reader);
        script.check_reads(&store.reader);
    }
}

#[test]
fn a_restore_carries_the_blocks_behind_a_pruned_gap() {
    let script = Script::new(25);
    let previous = SimulatedDisk::default();
    script.write_certified_blocks(&previous, 24);
    prune_store(&script.open_store(&previous).unwrap().reader, 1);
    let backup = create_copy(&script, 10, BackupScope::Full);
    let disk = restore_with_votes(&script, &backup, &previous).unwrap();
    let mut store = script.open_store(&disk).unwrap();
    assert!(!store.recovered.is_damaged && store.reader.read_block(24).unwrap().is_some());
    assert_eq!(store.reader.get_awaited_height(), Some(11));
    script.advance_store(&mut store, 25);
    script.check_reads(&store.reader);
}

#[test]
fn a_restore_refuses_to_carry_votes_without_their_blocks() {
    let script = Script::new(24);
    let backup = create_copy(&script, 10, BackupScope::Full);
    let damaged = script.write_disk();
    let names = list_files(&damaged, ".log");
    damaged.remove_file(&names[names.len() - 2]).unwrap();
    let (fork, recovering) = (
        Script::generate(24, 3, 3600).write_disk(),
        restore_disk(&script, &backup, true).unwrap().0,
    );
    script.open_store(&recovering).unwrap();
    for (previous, expected) in [
        (&damaged, "use a newer backup"),
        (&fork, "use a newer backup"),
        (&recovering, "has lost its votes"),
        (&backup, "has lost its votes"),
    ] {
        let error = restore_with_votes(&script, &backup, previous).err();
        let message = error.expect(expected).to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// The running hash does not prove the entries that share a chunk with pruned ones.
#[test]
fn a_forged_entry_beside_pruned_ones_is_never_served() {
    let (script, disk) = (Script::new(30), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    let mut store = script.open_store(&disk).unwrap();
    store.executor.write_checkpoint().unwrap();
    prune_store(&store.reader, 1);
    let backup = SimulatedDisk::default();
    write_backup(&script, &disk, &backup, BackupScope::Full).unwrap();
    let image = backup.copy_image();
    for distance in 30..120 {
        backup.restore_image(image.clone());
        forge_value(&backup, "history", |bytes| {
            bytes[bytes.len() - distance] ^= 2
        });
        let (restored, _) = restore_disk(&script, &backup, false).unwrap();
        count_served_entries(&script, &script.open_store(&restored).unwrap().reader);
    }
}

/// A running hash covers 64 entries at once, and nothing proves those that share one with pruned entries.
#[test]
#[should_panic(expected = "the restore lacks entries of its own blocks")]
fn a_restore_of_a_pruned_log_keeps_the_entries_of_its_oldest_blocks() {
    let (script, disk) = (Script::generate(30, 40, 3600), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 30);
    prune_store(&script.open_store(&disk).unwrap().reader, 2);
    let backup = copy_disk(&script, &disk, BackupScope::Full);
    let (restored, _) = restore_disk(&script, &backup, true).unwrap();
    let count_lost = |disk| count_lost_entries(&script, &script.open_store(disk).unwrap().reader);
    assert_eq!(count_lost(&disk), 0);
    assert_eq!(
        count_lost(&restored),
        0,
        "the restore lacks entries of its own blocks"
    );
}
