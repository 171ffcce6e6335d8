//! What the page and the metrics show when the ledger is not healthy.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_consensus::{Core, CoreWrapper, Effect, Now, Replica};
use dimora_types::{Answer, NodeQuery};
use serde_json::Value;

use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, wait_until};
use crate::monitoring::endpoints::{fetch_path, read_metric};

async fn fetch_json(cluster: &Cluster, index: u8, path: &str) -> Value {
    serde_json::from_str(&fetch_path(cluster, index, path).await.1).unwrap()
}

async fn wait_for_state(cluster: &Cluster, state: &str) -> Value {
    let mut overview = Value::Null;
    wait_until(state, async || {
        overview = fetch_json(cluster, 0, "/api/overview").await;
        overview["health"]["state"] == state
    })
    .await;
    overview
}

/// Votes as usual, but hands no block to the executor once `is_stalled` is set.
struct StallingCore {
    core: Replica,
    is_stalled: Arc<AtomicBool>,
}

impl CoreWrapper for StallingCore {
    fn inner(&self) -> &dyn Core {
        &self.core
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut self.core
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let is_stalled = self.is_stalled.load(Ordering::Relaxed);
        std::iter::from_fn(|| self.core.poll_effect(now))
            .find(|effect| !(is_stalled && matches!(effect, Effect::Execute(_))))
    }
}

#[tokio::test]
async fn quorum_that_executes_nothing_is_shown_as_stalled_with_the_wait_of_its_banks() {
    let is_stalled = Arc::new(AtomicBool::new(false));
    let cluster = Cluster::start_with(|_, _, hooks| {
        let is_stalled = is_stalled.clone();
        hooks.wrap_core = Box::new(|core| Box::new(StallingCore { core, is_stalled }));
    })
    .await;
    wait_for_state(&cluster, "flowing").await;
    is_stalled.store(true, Ordering::Relaxed);
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    bank.send_request(cluster.sign_transfer(1, 2)).await;
    wait_for_state(&cluster, "stalled").await;
    assert_eq!(
        read_metric(&cluster, 0, "dimora_payments_flowing").await,
        0.0
    );
    wait_until("the wait is reported", async || {
        // The first request is refused if this process has paused for a second.
        bank.send_request(cluster.sign_transfer(1, 2)).await;
        read_metric(&cluster, 0, "dimora_max_wait_seconds").await > 2.0
    })
    .await;
}

#[tokio::test]
async fn outage_shows_refusals_and_neither_a_rate_nor_the_height_of_a_stopped_peer() {
    let mut cluster = Cluster::start().await;
    wait_until("every peer has reported", async || {
        read_metric(&cluster, 0, "dimora_full_history_nodes").await == 4.0
    })
    .await;
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    let Ok(Answer::Status(status)) = bank.query(NodeQuery::Status).await else {
        panic!("the node refused a status query");
    };
    assert!(status.get_own_service().unwrap().rates.is_some());
    cluster.stop_node(2);
    cluster.stop_node(3);
    let status = &wait_for_state(&cluster, "no_quorum").await["status"];
    assert!(status["nodes"][0]["service"]["rates"].is_null());
    assert_eq!(status["watchdog"]["instances"][0]["transfers_per_s"], 0);
    assert_eq!(status["is_measuring"], false);

    wait_until("a refusal is reported", async || {
        bank.submit(cluster.sign_transfer(1, 2)).await.unwrap_err();
        read_metric(&cluster, 0, "dimora_refused_requests_per_second").await > 0.0
    })
    .await;
    let (_, metrics) = fetch_path(&cluster, 0, "/metrics").await;
    assert!(!metrics.contains("dimora_peer_block_height{peer=\"3\"}"));
    assert!(metrics.contains("dimora_peer_version_info{peer=\"0\",version="));
}

#[tokio::test]
async fn handover_keeps_its_kind_and_time_across_a_restart() {
    let mut cluster = Cluster::start().await;
    let status = cluster.get_node(0).get_status();
    let (view, primary) = (status.view.0, status.master_primary.0);
    assert!(cluster.get_node(primary).hand_over(TEST_TIMEOUT).await);
    let path = format!("/api/replacements?before={}", view + 1);
    let fetch_entry = async |cluster: &Cluster| {
        let mut entry = Value::Null;
        wait_until("the handover has a time", async || {
            entry = fetch_json(cluster, 3, &path).await[0].clone();
            entry["verdict"]["view"] == view && entry["time"].is_u64()
        })
        .await;
        entry
    };
    let entry = fetch_entry(&cluster).await;
    assert_eq!(entry["kind"], "handover");

    cluster.stop_node(3);
    cluster.start_node(3);
    assert_eq!(fetch_entry(&cluster).await, entry);
    wait_until("the handover is counted", async || {
        read_metric(&cluster, 3, "dimora_recent_view_ends{kind=\"handover\"}").await == 1.0
    })
    .await;
}
