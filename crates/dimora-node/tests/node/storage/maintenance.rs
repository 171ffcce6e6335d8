//! The scrub, repairs from peers, and the disk space warning.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use dimora_node::{Hooks, NodeConfig};
use dimora_storage::*;
use dimora_types::Problem;

use crate::banks::settlement::settle_transfer;
use crate::faulty_disk::DiskFaults;
use crate::fixture::{Cluster, wait_until};
use crate::monitoring::endpoints::read_metric;
use crate::peer_links::DistantConnector;

pub const FIRST_SEGMENT_NAME: &str = "segment-000000000001.log";

pub fn shrink_storage(config: &mut NodeConfig, _: &mut Hooks) {
    (
        config.storage.segment_bytes,
        config.storage.checkpoint_block_count,
    ) = (4000, 4);
}

pub async fn start_with_history() -> Cluster {
    let cluster = Cluster::start_with(|_, config, hooks| shrink_storage(config, hooks)).await;
    let client = cluster.create_client(1);
    for _ in 0..30 {
        settle_transfer(&client, 1).await;
    }
    cluster
}

pub async fn wait_for_whole_ledger(cluster: &Cluster, path: &Path, options: VerifyOptions) {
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
