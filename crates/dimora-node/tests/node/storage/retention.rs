//! Nodes that archive or prune their old segments.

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
use crate::storage::maintenance::{
    FIRST_SEGMENT_NAME, shrink_storage, start_with_history, wait_for_whole_ledger,
};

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

pub fn prune_storage(config: &mut NodeConfig, hooks: &mut Hooks) {
    shrink_storage(config, hooks);
    config.retention = Retention::Prune {
        local_segment_count: 3,
    };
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
