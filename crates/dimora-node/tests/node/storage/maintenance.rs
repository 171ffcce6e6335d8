//! The scrub, repairs from peers, joining from a snapshot, retention, and the disk space warning.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dimora_node::{Hooks, NodeConfig};
use dimora_storage::*;
use dimora_types::{Currency, Problem};

use crate::banks::settlement::settle_transfer;
use crate::faulty_disk::DiskFaults;
use crate::fixture::{Cluster, TEST_TIMEOUT, wait_until};
use crate::monitoring::endpoints::read_metric;
use crate::peer_links::DistantConnector;

const FIRST_SEGMENT_NAME: &str = "segment-000000000001.log";

fn shrink_storage(config: &mut NodeConfig, _: &mut Hooks) {
    (
        config.storage.segment_bytes,
        config.storage.checkpoint_block_count,
    ) = (4000, 4);
}

async fn start_with_history() -> Cluster {
    let cluster = Cluster::start_with(|_, config, hooks| shrink_storage(config, hooks)).await;
    let client = cluster.create_client(1);
    for _ in 0..30 {
        settle_transfer(&client, 1).await;
    }
    cluster
}

async fn wait_for_whole_ledger(cluster: &Cluster, path: &Path, options: VerifyOptions) {
    wait_until("the ledger verifies from block 1", async || {
        let report = verify_ledger_directory(path, &cluster.spec.file, options.clone(), |_, _| {});
        report.is_ok_and(|report| report.first_height == 1 && report.transfer_count >= 30)
    })
    .await;
}

#[tokio::test]
async fn damaged_segment_is_repaired_from_a_peer() {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    let path = cluster.build_config(1).data_directory;
    std::fs::write(path.join(FIRST_SEGMENT_NAME), [0; 100]).unwrap();
    cluster.start_node_with(1, shrink_storage);
    wait_for_whole_ledger(&cluster, &path, VerifyOptions::default()).await;
}

#[tokio::test]
async fn files_that_are_deleted_under_a_running_node_return_and_raise_an_alert() {
    let cluster = start_with_history().await;
    let path = cluster.build_config(1).data_directory;
    let names = ["identity", "identity.copy", FIRST_SEGMENT_NAME];
    for name in names {
        std::fs::remove_file(path.join(name)).unwrap();
    }
    wait_until("the files return", async || {
        names.iter().all(|name| path.join(name).exists())
    })
    .await;
    wait_until("the loss is counted", async || {
        read_metric(&cluster, 1, "dimora_outdated_disk_events_total").await > 0.0
    })
    .await;
    wait_for_whole_ledger(&cluster, &path, VerifyOptions::default()).await;
}

/// Each fetch takes 2.1 s to reach a peer.
#[tokio::test]
async fn damaged_segment_is_repaired_from_a_distant_peer() {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    let path = cluster.build_config(1).data_directory;
    std::fs::write(path.join(FIRST_SEGMENT_NAME), [0; 100]).unwrap();
    cluster.start_node_with(1, |config, hooks| {
        shrink_storage(config, hooks);
        let round_trip = Duration::from_millis(4200);
        hooks.connector = Arc::new(DistantConnector(hooks.connector.clone(), round_trip));
    });
    wait_for_whole_ledger(&cluster, &path, VerifyOptions::default()).await;
}

/// Node 2, which node 1 asks first, is stopped, so the blocks must come from the next peer.
#[tokio::test]
async fn status_names_an_awaited_block_and_a_lost_history_until_a_later_peer_heals_them() {
    let mut cluster = start_with_history().await;
    (0..4).for_each(|index| cluster.stop_node(index));
    let path = cluster.build_config(1).data_directory;
    std::fs::write(path.join(FIRST_SEGMENT_NAME), [0; 100]).unwrap();
    let list_problems = |cluster: &Cluster| cluster.get_node(1).get_status().problems.clone();
    for (name, expected) in [
        ("history", Problem::IncompleteHistory),
        ("checkpoint", Problem::AwaitingRepair { height: 1 }),
    ] {
        for suffix in ["", ".copy"] {
            std::fs::write(path.join(format!("{name}{suffix}")), [0; 100]).unwrap();
        }
        cluster.start_node_with(1, shrink_storage);
        wait_until("the status names the problem", async || {
            list_problems(&cluster).contains(&expected)
        })
        .await;
        cluster.stop_node(1);
    }
    for index in [3, 0, 1] {
        cluster.start_node_with(index, shrink_storage);
    }
    wait_for_whole_ledger(&cluster, &path, VerifyOptions::default()).await;
    settle_transfer(&cluster.create_client(1), 1).await;
    wait_until("both problems end", async || {
        let is_storage_problem = |problem: &Problem| {
            matches!(
                problem,
                Problem::AwaitingRepair { .. } | Problem::IncompleteHistory
            )
        };
        !list_problems(&cluster).iter().any(is_storage_problem)
    })
    .await;
}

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

#[tokio::test]
async fn sealed_segments_move_to_the_archive() {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    let (path, archive) = (
        cluster.build_config(1).data_directory,
        tempfile::tempdir().unwrap(),
    );
    cluster.start_node_with(1, |config, hooks| {
        shrink_storage(config, hooks);
        config.archive_directory = Some(archive.path().to_owned());
        config.retention = Retention::Archive {
            local_segment_count: 1,
        };
    });
    wait_until("the first segment is archived", async || {
        !path.join(FIRST_SEGMENT_NAME).exists()
    })
    .await;
    for series in [
        "dimora_archive_size_bytes",
        "dimora_archive_available_bytes",
    ] {
        wait_until(series, async || {
            read_metric(&cluster, 1, series).await > 0.0
        })
        .await;
        assert_eq!(read_metric(&cluster, 0, series).await, 0.0);
    }
    let archive: Arc<dyn Disk> = Arc::new(FileDisk::open_read_only(archive.path()).unwrap());
    let options = VerifyOptions {
        archive: Some(archive),
        ..VerifyOptions::default()
    };
    wait_for_whole_ledger(&cluster, &path, options).await;
}

#[tokio::test]
async fn hung_archive_raises_a_problem_and_stops_neither_repairs_nor_the_stop() {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    let path = cluster.build_config(1).data_directory;
    let archive = tempfile::tempdir().unwrap();
    let faults = DiskFaults::default();
    cluster.start_node_with(1, |config, hooks| {
        shrink_storage(config, hooks);
        config.storage.archive_timeout = Duration::from_millis(500);
        config.archive_directory = Some(archive.path().to_owned());
        config.retention = Retention::Archive {
            local_segment_count: 1,
        };
        faults.install_in_archive(hooks);
    });
    faults.is_hung.store(true, Ordering::Relaxed);
    let client = cluster.create_client(1);
    wait_until("the status names the archive", async || {
        settle_transfer(&client, 1).await;
        (cluster.get_node(1).get_status().problems).contains(&Problem::StalledArchive)
    })
    .await;

    let list_segments = || {
        let mut names = FileDisk::open_read_only(&path)
            .unwrap()
            .list_files()
            .unwrap();
        names.retain(|name| name.ends_with(".log"));
        names.sort();
        names
    };
    wait_until("segments wait for the archive", async || {
        settle_transfer(&client, 1).await;
        // The node has closed the oldest ones by then, so only a peer can supply one.
        list_segments().len() > 12
    })
    .await;
    let segment_path = path.join(&list_segments()[1]);
    std::fs::remove_file(&segment_path).unwrap();
    wait_until("the segment is repaired", async || segment_path.exists()).await;
    cluster.stop_node(1);
    faults.is_hung.store(false, Ordering::Relaxed);
}

#[tokio::test]
async fn node_warns_below_15_percent_of_free_space() {
    const GIB: u64 = 1 << 30;
    // The subscriber is global because the node logs on its own threads.
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt()
        .with_max_level(tracing::Level::WARN)
        .with_writer(log.reopen().unwrap())
        .with_ansi(false)
        .init();
    let mut cluster = Cluster::create();
    for (index, available_gib) in [(0, 150), (1, 149)] {
        let space = DiskSpace {
            available_bytes: available_gib * GIB,
            total_bytes: 1000 * GIB,
        };
        let faults = DiskFaults {
            space: Some(space),
            ..DiskFaults::default()
        };
        cluster.start_node_with(index, |_, hooks| faults.install(hooks));
        let read_bytes = async |series| read_metric(&cluster, index, series).await as u64;
        wait_until("the disk is measured", async || {
            read_bytes("dimora_disk_size_bytes").await == space.total_bytes
        })
        .await;
        assert_eq!(
            read_bytes("dimora_disk_available_bytes").await,
            space.available_bytes
        );
        cluster.stop_node(index);
    }
    let text = std::fs::read_to_string(log.path()).unwrap();
    // Other tests log here too, and their disks have other sizes.
    let warnings: Vec<_> = text
        .lines()
        .filter(|line| line.ends_with("total_gib=1000"))
        .collect();
    assert_eq!(warnings.len(), 1, "{text}");
    for expected in ["the data disk is nearly full", "available_gib=149"] {
        assert!(warnings[0].contains(expected), "{text}");
    }
}

fn prune_storage(config: &mut NodeConfig, hooks: &mut Hooks) {
    shrink_storage(config, hooks);
    config.retention = Retention::Prune {
        local_segment_count: 3,
    };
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

/// Every node lacks the same blocks, so nothing can be repaired.
#[tokio::test]
async fn a_gap_in_the_log_is_a_problem_raises_the_disk_alert_and_is_not_called_pruned() {
    let mut cluster = start_with_history().await;
    let client = cluster.create_client(1);
    let mut statement = client.open_statement(Currency::EUR).await.unwrap();
    (0..4).for_each(|index| cluster.stop_node(index));
    for index in 0..4 {
        let path = cluster.build_config(index).data_directory;
        let mut paths: Vec<_> = (std::fs::read_dir(path)
            .unwrap()
            .map(|it| it.unwrap().path()))
        .filter(|path| path.extension().is_some_and(|it| it == "log"))
        .collect();
        paths.sort();
        for path in &paths[1..paths.len() / 2] {
            std::fs::remove_file(path).unwrap();
        }
        cluster.start_node_with(index, shrink_storage);
    }
    wait_until("the status names the gap", async || {
        let problems = cluster.get_node(1).get_status().problems.clone();
        (problems.iter()).any(|problem| matches!(problem, Problem::DamagedLog { .. }))
    })
    .await;
    wait_until("the damage is counted", async || {
        read_metric(&cluster, 1, "dimora_outdated_disk_events_total").await > 0.0
    })
    .await;
    let error = statement.read_page(1000).await.unwrap_err();
    assert!(!error.is_pruned(), "{error}");
}

#[tokio::test]
async fn pruning_node_rebuilds_its_history_from_the_blocks_of_its_peers() {
    let mut cluster = start_with_history().await;
    cluster.stop_node(1);
    cluster.start_node_with(1, prune_storage);
    let path = cluster.build_config(1).data_directory;
    wait_until("node 1 prunes", async || {
        !path.join(FIRST_SEGMENT_NAME).exists()
    })
    .await;
    (0..4).for_each(|index| cluster.stop_node(index));
    for name in ["history", "history.copy"] {
        std::fs::write(path.join(name), [0; 100]).unwrap();
    }
    // It prunes no further block, which would end the problem too.
    cluster.start_node_with(1, |config, _| {
        config.retention = Retention::Prune {
            local_segment_count: 1000,
        };
    });
    let is_incomplete = |cluster: &Cluster| {
        let status = cluster.get_node(1).get_status();
        status.problems.contains(&Problem::IncompleteHistory)
    };
    wait_until("the status names the loss", async || {
        is_incomplete(&cluster)
    })
    .await;
    for index in [0, 2, 3] {
        cluster.start_node(index);
    }
    wait_until("the history is rebuilt", async || !is_incomplete(&cluster)).await;
    assert!(!path.join(FIRST_SEGMENT_NAME).exists());
}

#[tokio::test]
async fn status_names_lost_evidence_after_the_node_has_pruned_past_the_loss() {
    let mut cluster = start_with_history().await;
    let primary = cluster.get_node(0).get_status().master_primary;
    assert!(cluster.get_node(primary.0).hand_over(TEST_TIMEOUT).await);
    let paths = [0, 1, 2, 3].map(|index| cluster.build_config(index).data_directory);
    let evidence_name = "evidence-000000000000.dat";
    wait_until("every node has stored the evidence", async || {
        paths.iter().all(|path| path.join(evidence_name).exists())
    })
    .await;
    // A clean stop writes a checkpoint, whose ledger lists the view.
    (0..4).for_each(|index| cluster.stop_node(index));
    // With f+1 copies left, the node would fetch it.
    for path in &paths[1..] {
        std::fs::remove_file(path.join(evidence_name)).unwrap();
    }
    for (index, local_segment_count) in [(0, 1000), (1, 1), (2, 1000), (3, 1000)] {
        std::fs::remove_file(paths[index as usize].join(FIRST_SEGMENT_NAME)).unwrap();
        cluster.start_node_with(index, |config, hooks| {
            shrink_storage(config, hooks);
            config.retention = Retention::Prune {
                local_segment_count,
            };
        });
    }
    cluster.wait_until_ready().await;
    let (client, lost_height) = (
        cluster.create_client(1),
        cluster.get_node(1).get_status().block_height,
    );
    wait_until("node 1 prunes past the loss", async || {
        settle_transfer(&client, 1).await;
        read_metric(&cluster, 1, "dimora_oldest_block_height").await as u64 > lost_height
    })
    .await;
    let status = cluster.get_node(1).get_status();
    assert!(status.problems.contains(&Problem::IncompleteHistory));
}
