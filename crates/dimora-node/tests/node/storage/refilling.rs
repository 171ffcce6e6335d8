//! What the ordinary signals say while a node refills its history.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_node::{Hooks, NodeConfig};
use dimora_storage::Retention;
use dimora_types::{NodeId, Problem, StateResponse, View};
use serde_json::Value;

use crate::banks::settlement::settle_transfer;
use crate::fixture::{Cluster, wait_until};
use crate::monitoring::endpoints::{fetch_path, read_metric};
use crate::storage::maintenance::shrink_storage;
use crate::storage::retention::prune_storage;

fn keep_segments(config: &mut NodeConfig, hooks: &mut Hooks) {
    shrink_storage(config, hooks);
    config.retention = Retention::Prune {
        local_segment_count: 100_000,
    };
}

/// Node 3 holds as many blocks as the others, and has lost their outcomes.
#[tokio::test]
async fn node_counts_as_failed_until_it_has_its_history_although_it_votes() {
    let mut cluster = Cluster::start_with(|_, config, hooks| prune_storage(config, hooks)).await;
    let client = cluster.create_client(1);
    for index in 0..4 {
        wait_until("the node has pruned", async || {
            settle_transfer(&client, 1).await;
            read_metric(&cluster, index, "dimora_oldest_block_height").await > 1.0
        })
        .await;
    }
    (0..4).for_each(|index| cluster.stop_node(index));
    for entry in std::fs::read_dir(cluster.build_config(3).data_directory).unwrap() {
        let entry = entry.unwrap();
        if entry.file_name().to_string_lossy().starts_with("outcomes-") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    // Until it is set, no request for history gets its response.
    let is_served = Arc::new(AtomicBool::new(false));
    for index in 0..4 {
        cluster.start_node_with(index, |config, hooks| {
            keep_segments(config, hooks);
            let is_served = is_served.clone();
            hooks.state_filter =
                Arc::new(move |response| match is_served.load(Ordering::Relaxed) {
                    true => response,
                    false => StateResponse::Evidence {
                        view: View(u64::MAX),
                        evidence: None,
                    },
                });
        });
    }
    cluster.wait_until_ready().await;

    let problem = Problem::RefillingHistory { node: NodeId(3) };
    for index in 0..4 {
        wait_until("the node names node 3, and has no margin", async || {
            let overview: Value =
                serde_json::from_str(&fetch_path(&cluster, index, "/api/overview").await.1)
                    .unwrap();
            cluster
                .get_node(index)
                .get_status()
                .problems
                .contains(&problem)
                && overview["status"]["voting_node_count"] == 4
                && overview["quorum_margin"] == 0
                && read_metric(&cluster, index, "dimora_quorum_margin").await == 0.0
        })
        .await;
    }
    wait_until("node 3 is not ready for that reason", async || {
        fetch_path(&cluster, 3, "/readyz").await == (503, format!("{problem}\n"))
    })
    .await;

    is_served.store(true, Ordering::Relaxed);
    wait_until("node 3 has refilled", async || {
        fetch_path(&cluster, 3, "/readyz").await.0 == 200
            && read_metric(&cluster, 0, "dimora_quorum_margin").await == 1.0
    })
    .await;
}
