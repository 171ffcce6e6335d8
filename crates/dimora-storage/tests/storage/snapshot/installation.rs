//! The installation of a fetched snapshot, also across a power loss, damage and a full disk.

use std::sync::Arc;

use dimora_sim::{Random, SimulatedDisk};
use dimora_storage::*;

use crate::faulty_disk::FaultyDisk;
use crate::script::{Script, create_options, flip_bit, list_files, read_file};
use crate::snapshot::fixture::{
    NODE, Peers, check_installation, create_script, open_store, pass_response,
};

#[test]
fn empty_node_starts_its_log_after_the_snapshot_and_fetches_the_rest_later() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    let mut peers = Peers::start(&script, 40);
    assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
    assert!(
        !list_files(&disk, ".pages")
            .iter()
            .all(|it| it.contains("ids-"))
    );
    let store = script.open_store(&disk).unwrap();
    assert_eq!(store.reader.get_first_height(), 41);
    assert_eq!(store.reader.get_damage_count(), 0);
    drop(store);
    check_installation(&script, &disk, 40);
}

#[test]
fn node_that_is_behind_keeps_its_journal_and_its_blocks() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 12);
    let journal_records = script.open_store(&disk).unwrap().recovered.journal_records;
    assert!(
        Peers::start(&script, 40)
            .fetch_snapshot(&disk, &pass_response)
            .unwrap()
    );
    let store = script.open_store(&disk).unwrap();
    assert_eq!(store.recovered.journal_records, journal_records);
    assert!(!journal_records.is_empty() && !store.recovered.is_damaged);
    for height in 1..=12 {
        assert!(store.reader.read_block(height).unwrap().is_some());
    }
    drop(store);
    check_installation(&script, &disk, 40);
}

#[test]
fn generations_that_the_node_holds_are_not_fetched() {
    let script = Script::generate(60, 4, 80);
    let served_counts = [1, 35].map(|height| {
        let (mut peers, disk) = (Peers::start(&script, 40), SimulatedDisk::default());
        script.write_certified_blocks(&disk, height);
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        check_installation(&script, &disk, 40);
        peers.served_page_count
    });
    assert!(served_counts[1] < served_counts[0], "{served_counts:?}");
}

#[test]
fn power_loss_at_any_step_of_the_fetch_or_the_installation_loses_nothing() {
    let script = create_script();
    let mut peers = Peers::start(&script, 40);
    for height in [0, 12] {
        for operation_count in 0.. {
            let disk = SimulatedDisk::default();
            if height > 0 {
                script.write_certified_blocks(&disk, height);
            }
            let journal_records = open_store(&script, &disk)
                .unwrap()
                .recovered
                .journal_records;
            disk.schedule_failure(operation_count);
            let result = peers.fetch_snapshot(&disk, &pass_response);
            let has_failed = result.and_then(|_| open_store(&script, &disk)).is_err();
            disk.clear_failure();
            disk.lose_power(&mut Random::new(operation_count));

            let store = open_store(&script, &disk).unwrap();
            assert_eq!(store.recovered.journal_records, journal_records);
            assert!(!store.recovered.is_damaged);
            let recovered_height = store.reader.get_last_height();
            drop(store);
            if recovered_height != 40 {
                assert_eq!(recovered_height, height);
                assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
            }
            check_installation(&script, &disk, 40);
            if !has_failed {
                assert!(operation_count > 50);
                break;
            }
        }
    }
}

#[test]
fn damage_between_the_fetch_and_the_start_costs_only_the_damaged_file() {
    let script = create_script();
    let mut peers = Peers::start(&script, 40);
    for suffix in ["snapshot-checkpoint", ".pages"] {
        let disk = SimulatedDisk::default();
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        flip_bit(&disk, &list_files(&disk, suffix)[0], 100);
        assert_eq!(
            script.open_store(&disk).unwrap().executor.ledger().height(),
            0
        );
        peers.served_page_count = 0;
        assert!(peers.fetch_snapshot(&disk, &pass_response).unwrap());
        assert_eq!(peers.served_page_count == 0, suffix != ".pages");
        check_installation(&script, &disk, 40);
    }
}

#[test]
fn snapshot_that_does_not_fit_is_not_fetched_and_the_catch_up_goes_on() {
    let script = create_script();
    let mut peers = Peers::start(&script, 40);
    let disk = Arc::new(FaultyDisk::new(SimulatedDisk::default()));
    let store = Store::open(disk.clone(), &script.cluster.file, create_options()).unwrap();
    disk.set_available_percent(0);
    let mut fetcher = SnapshotFetcher::new(store.reader, NODE, 0);
    let result = peers.serve_fetcher(&mut fetcher, 15, &pass_response);
    assert!(
        matches!(result, Err(StorageError::NoSpace { .. })),
        "{result:?}"
    );
    assert_eq!(peers.served_page_count, 0);
    assert!(!fetcher.should_pause_catch_up(peers.now));
}

/// T1
#[test]
fn snapshot_that_comes_with_a_copied_directory_is_not_installed() {
    let (script, disk) = (create_script(), SimulatedDisk::default());
    script.write_certified_blocks(&disk, 12);
    let fetched_disk = SimulatedDisk::default();
    assert!(
        Peers::start(&script, 40)
            .fetch_snapshot(&fetched_disk, &pass_response)
            .unwrap()
    );
    let copy = SimulatedDisk::default();
    copy.set_creation_id(Some(1));
    let options = BackupOptions::default();
    create_backup(
        Arc::new(disk),
        Arc::new(copy.clone()),
        &script.cluster.file,
        &options,
    )
    .unwrap();
    copy.set_creation_id(Some(7));
    for name in list_files(&fetched_disk, "") {
        if name.starts_with("snapshot-") {
            let file = copy.create_file(&name).unwrap();
            file.write_at(0, &read_file(&fetched_disk, &name)).unwrap();
        }
    }
    assert_eq!(
        script.open_store(&copy).unwrap().executor.ledger().height(),
        12
    );
}
