//! Backups of running nodes, and a node that joins from one.

use std::path::Path;
use std::sync::Arc;

use dimora_storage::*;

use crate::banks::settlement::settle_transfer;
use crate::fixture::{Cluster, wait_until};
use crate::storage::maintenance::{
    FIRST_SEGMENT_NAME, shrink_storage, start_with_history, wait_for_whole_ledger,
};
use crate::storage::retention::prune_storage;

/// The options can fetch a certificate from the nodes, on a runtime with several threads.
fn create_backup_options(cluster: &Cluster, scope: BackupScope) -> BackupOptions {
    let client = cluster.create_client(2);
    let fetch_certificate = move |height| {
        let fetch = async {
            let is_certified = async || client.fetch_certificate(height).await.is_ok();
            wait_until("the nodes certify the block", is_certified).await;
            client.fetch_certificate(height).await.ok()
        };
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(fetch))
    };
    BackupOptions {
        scope,
        fetch_certificate: Arc::new(fetch_certificate),
        ..BackupOptions::default()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_joins_from_a_running_peers_snapshot_and_serves_in_a_bare_quorum() {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    let [source, path] = [0, 1].map(|index| cluster.build_config(index).data_directory);
    let snapshot = tempfile::tempdir().unwrap();
    create_backup(
        Arc::new(FileDisk::open_read_only(&source).unwrap()),
        Arc::new(FileDisk::open(snapshot.path()).unwrap()),
        &cluster.spec.file,
        &create_backup_options(&cluster, BackupScope::Snapshot),
    )
    .unwrap();
    std::fs::remove_dir_all(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    for entry in std::fs::read_dir(snapshot.path())
        .unwrap()
        .map(Result::unwrap)
    {
        std::fs::copy(entry.path(), path.join(entry.file_name())).unwrap();
    }
    assert!(!path.join(FIRST_SEGMENT_NAME).exists());
    cluster.start_node_with(1, shrink_storage);
    cluster.wait_until_ready().await;
    wait_for_whole_ledger(&cluster, &path, VerifyOptions::default()).await;
    cluster.stop_node(3);
    settle_transfer(&cluster.create_client(1), 1).await;
}

/// The source replaces its checkpoints and deletes segments while it is copied and verified.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_of_a_pruning_node_under_load_verify_and_restore() {
    let mut cluster = Cluster::start_with(|_, config, hooks| prune_storage(config, hooks)).await;
    let (client, file) = (cluster.create_client(1), cluster.spec.file.clone());
    settle_transfer(&client, 1).await;
    let load = tokio::spawn(async move {
        loop {
            settle_transfer(&client, 1).await;
        }
    });
    let (source, directory) = (
        cluster.build_config(0).data_directory,
        tempfile::tempdir().unwrap(),
    );
    wait_until("node 0 prunes", async || {
        !source.join(FIRST_SEGMENT_NAME).exists()
    })
    .await;
    let open = |path: &Path| Arc::new(FileDisk::open(path).unwrap());
    let verify =
        |path: &Path| verify_ledger_directory(path, &file, VerifyOptions::default(), |_, _| {});
    let options = create_backup_options(&cluster, BackupScope::Full);
    for round in 0..20 {
        let path = directory.path().join(round.to_string());
        for _ in 0..2 {
            match create_backup(open(&source), open(&path), &file, &options) {
                // A slow machine lets the node prune blocks between the two runs.
                Ok(_) | Err(StorageError::BackupGap(_)) => {}
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(verify(&path).unwrap().completeness, Completeness::Complete);
    }
    load.abort();

    cluster.stop_node(1);
    let (backup, target) = (
        directory.path().join("last"),
        cluster.build_config(1).data_directory,
    );
    std::fs::remove_dir_all(&target).unwrap();
    create_backup(open(&source), open(&backup), &file, &options).unwrap();
    assert!(!verify(&backup).unwrap().is_checkpoint_unconfirmed);
    let report = restore_backup(
        open(&backup),
        open(&target),
        &file,
        &RestoreOptions::default(),
    );
    assert!(report.unwrap().first_height > 1);
    cluster.start_node_with(1, prune_storage);
    cluster.wait_until_ready().await;
    cluster.stop_node(3);
    settle_transfer(&cluster.create_client(1), 1).await;
}
