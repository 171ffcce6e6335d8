//! The HTTP endpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dimora_client::read_wall_clock;
use dimora_ledger::testing::TestCluster;
use dimora_transport::Channel;
use dimora_types::{BatchFilter, Fetch, FetchId, PeerMessage, Refusal, Timestamp};
use dimora_watchdog::EvidenceFile;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, get_node_key, wait_until};

/// Returns the status code and the body.
pub async fn fetch_path(cluster: &Cluster, index: u8, path: &str) -> (u16, String) {
    let address = cluster.get_node(index).http_address().unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket
        .write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (
        head.split(' ').nth(1).unwrap().parse().unwrap(),
        body.to_owned(),
    )
}

pub async fn read_metric(cluster: &Cluster, index: u8, series: &str) -> f64 {
    let (_, text) = fetch_path(cluster, index, "/metrics").await;
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value
        .unwrap_or_else(|| panic!("no series `{series}` in:\n{text}"))
        .parse()
        .unwrap()
}

#[tokio::test]
async fn node_without_a_quorum_is_healthy_but_not_ready() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    assert_eq!(fetch_path(&cluster, 0, "/healthz").await.0, 200);
    let (status_code, body) = fetch_path(&cluster, 0, "/readyz").await;
    assert!(
        status_code == 503 && body.contains("a quorum is 3"),
        "{status_code} {body}"
    );
    assert_eq!(read_metric(&cluster, 0, "dimora_ready").await, 0.0);

    (1..4).for_each(|index| cluster.start_node(index));
    cluster.found_ledger().await;
    cluster.wait_until_ready().await;
    assert_eq!(fetch_path(&cluster, 0, "/readyz").await.0, 200);
}

#[tokio::test]
async fn metrics_count_transfers_and_refusals() {
    let cluster = Cluster::start().await;
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    assert_eq!(
        bank.submit(cluster.sign_transfer(2, 1)).await,
        Err(Refusal::NotAuthorized)
    );
    for (series, expected) in [
        ("dimora_executed_transfers_total", 1.0),
        ("dimora_receipt_seconds_count", 1.0),
        ("dimora_refusals_total{cause=\"not_authorized\"}", 1.0),
        ("dimora_limit_usage{limit=\"pending_bytes\",peer=\"\"}", 0.0),
        ("dimora_quorum_nodes", 3.0),
        (
            "dimora_marker_limit",
            dimora_ledger::DEFAULT_MARKER_LIMIT as f64,
        ),
    ] {
        assert_eq!(read_metric(&cluster, 0, series).await, expected, "{series}");
    }
    // A peer's exchange of updates is a client's connection too.
    let series = "dimora_limit_usage{limit=\"client_connections\",peer=\"\"}";
    wait_until("only the bank is connected", async || {
        read_metric(&cluster, 0, series).await == 1.0
    })
    .await;
}

#[tokio::test]
async fn alert_rules_and_dashboard_use_only_exported_metrics() {
    let mut cluster = Cluster::create();
    cluster.start_node(0);
    let (_, exposition) = fetch_path(&cluster, 0, "/metrics").await;
    for file_name in ["alerts.yml", "grafana-dashboard.json"] {
        let path = format!("{}/../../deploy/{file_name}", env!("CARGO_MANIFEST_DIR"));
        let text = std::fs::read_to_string(path).unwrap();
        let words = text.split(|character: char| character != '_' && !character.is_alphanumeric());
        let names: Vec<_> = words.filter(|word| word.starts_with("dimora_")).collect();
        assert!(names.len() > 10);
        for name in names {
            let family = name.trim_end_matches("_total").trim_end_matches("_bucket");
            let is_histogram = |it: &&str| exposition.contains(&format!("# TYPE {it} histogram"));
            let family = (family.strip_suffix("_count").filter(is_histogram)).unwrap_or(family);
            assert!(
                exposition.contains(&format!("# TYPE {family} ")),
                "{file_name} uses `{name}`"
            );
        }
    }
}

#[tokio::test]
async fn flooding_peer_is_throttled_by_its_cpu_budget() {
    let mut cluster = Cluster::create();
    // A link's budget is a share of real time, so a node with less of a core never exceeds it. That
    // share is 3% among 31 nodes, and 32% among 4.
    cluster.spec = TestCluster::new(31, 3);
    cluster.start_node(0);
    let mut link = cluster
        .dial(0, get_node_key(3), Channel::Control)
        .await
        .unwrap();
    let message = PeerMessage::Fetch(Fetch::Blocks {
        id: FetchId::default(),
        first_height: 1,
        count: 8,
        filter: BatchFilter::default(),
    });
    tokio::spawn(async move {
        while link.writer.flush().await.is_ok() {
            (0..10_000).for_each(|_| link.writer.queue_message(&message));
        }
    });
    let series = "dimora_limit_hits_total{limit=\"control_cpu_us\",peer=\"3\"}";
    wait_until("the limit is hit", async || {
        read_metric(&cluster, 0, series).await > 0.0
    })
    .await;
    assert_eq!(
        read_metric(&cluster, 0, &series.replace('3', "2")).await,
        0.0
    );
}

#[tokio::test]
async fn page_data_shows_a_replacement_with_verifiable_evidence() {
    let cluster = Cluster::start().await;
    let (status_code, page) = fetch_path(&cluster, 1, "/").await;
    assert!(status_code == 200 && page.contains("function drawPlot"));
    assert_eq!(fetch_path(&cluster, 1, "/api/evidence/0").await.0, 404);

    let primary = cluster.get_node(0).get_status().master_primary;
    assert!(cluster.get_node(primary.0).hand_over(TEST_TIMEOUT).await);
    wait_until("the evidence is stored", async || {
        fetch_path(&cluster, 1, "/api/evidence/0").await.0 == 200
    })
    .await;
    let fetch_json = async |path| -> Value {
        serde_json::from_str(&fetch_path(&cluster, 1, path).await.1).unwrap()
    };
    let replacements = fetch_json("/api/replacements").await;
    assert_eq!(
        replacements.as_array().unwrap().last().unwrap()["verdict"]["rule"],
        "handover"
    );
    let file: EvidenceFile = serde_json::from_value(fetch_json("/api/evidence/0").await).unwrap();
    file.verify(cluster.spec.file.committee()).unwrap();
    assert_eq!(file.verdict.old_primary, primary);
    assert_eq!(
        fetch_json("/api/overview").await["samples"][0]["sequence"],
        1
    );
}

/// A step of the clocks leaves the same gap between samples as a pause of the process.
#[tokio::test]
async fn sample_after_a_pause_has_no_settled_rate() {
    let offset_ms = Arc::new(AtomicU64::new(0));
    let cluster = Cluster::start_with(|_, _, hooks| {
        let offset_ms = offset_ms.clone();
        hooks.wall_clock =
            Arc::new(move || Timestamp(read_wall_clock().0 + offset_ms.load(Ordering::Relaxed)));
    })
    .await;
    let fetch_samples = async || -> Vec<Value> {
        let overview = fetch_path(&cluster, 1, "/api/overview").await.1;
        let overview: Value = serde_json::from_str(&overview).unwrap();
        overview["samples"].as_array().unwrap().clone()
    };
    wait_until("the node measures the rate", async || {
        (fetch_samples().await.last()).is_some_and(|sample| sample["settled_per_s"].is_u64())
    })
    .await;
    offset_ms.store(2000, Ordering::Relaxed);
    wait_until("a sample follows a gap", async || {
        let samples = fetch_samples().await;
        let get_time = |sample: &Value| sample["time"].as_u64().unwrap();
        let is_gap = |pair: &&[Value]| get_time(&pair[1]) > get_time(&pair[0]) + 1000;
        let gaps: Vec<_> = samples.windows(2).filter(is_gap).collect();
        assert!(gaps.iter().all(|pair| pair[1]["settled_per_s"].is_null()));
        !gaps.is_empty()
    })
    .await;
}
