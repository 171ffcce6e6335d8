//! The gateway's metrics. No label names a bank or a payment, so the number of series is fixed.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::access::Access;
use super::state::{Gateway, SharedGateway};
use crate::report::TransferReport;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const DURATION_BUCKETS_S: [f64; 10] = [0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0, 10.0];

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

pub struct Metrics {
    requests: Family<Labels<3>, Counter>,
    durations: Family<Labels<1>, Histogram>,
    transfers: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            requests: Family::default(),
            transfers: Family::default(),
            durations: Family::new_with_constructor(|| Histogram::new(DURATION_BUCKETS_S)),
        }
    }

    pub fn record_transfer(&self, report: &TransferReport) {
        let labels = [("status", report.status.as_str())];
        self.transfers.get_or_create(&labels).inc();
    }

    pub fn record_request(&self, method: &str, route: &str, status: u16, duration: Duration) {
        let route = ("route", route.to_owned());
        let labels = [
            ("method", method.to_owned()),
            route.clone(),
            ("status", status.to_string()),
        ];
        self.requests.get_or_create(&labels).inc();
        self.durations
            .get_or_create(&[route])
            .observe(duration.as_secs_f64());
    }
}

fn build_registry(gateway: &Gateway, is_ready: bool) -> Registry {
    let mut registry = Registry::with_prefix("dimora_gateway");
    let Metrics {
        requests,
        durations,
        transfers,
    } = &gateway.metrics;
    registry.register(
        "ready",
        "1 if /ready succeeds",
        ConstGauge::new(i64::from(is_ready)),
    );
    registry.register("requests", "Answered HTTP requests", requests.clone());
    registry.register(
        "request_duration_seconds",
        "Time to the response header",
        durations.clone(),
    );

    registry.register(
        "transfers",
        "Sent transfers, by their first status",
        transfers.clone(),
    );

    let [used, maximum] = [(); 2].map(|()| Family::<_, Gauge>::default());
    for (name, limit) in [
        ("transfers", &gateway.pending_transfers),
        ("files", &gateway.files),
        ("streams", gateway.get_stream_limit(Access::Full)),
        (
            "read_only_streams",
            gateway.get_stream_limit(Access::ReadOnly),
        ),
    ] {
        used.get_or_create(&[("limit", name)])
            .set(limit.count_used() as i64);
        maximum
            .get_or_create(&[("limit", name)])
            .set(limit.max_count as i64);
    }
    registry.register("limit_used", "Concurrent work", used);
    registry.register("limit_maximum", "The limit on concurrent work", maximum);

    if let Some(log) = &gateway.access_log {
        let counter = ConstCounter::new(log.count_dropped_lines() as u64);
        registry.register(
            "access_log_dropped_lines",
            "Lines that found the buffer full",
            counter,
        );
    }
    registry
}

/// Read the metrics
#[utoipa::path(get, path = "/metrics", responses(
    (status = 200, description = "OpenMetrics text", body = String, content_type = "application/openmetrics-text"),
))]
pub async fn get_metrics(State(gateway): SharedGateway) -> impl IntoResponse {
    let is_ready = gateway
        .readiness
        .check_keyring(gateway.banks.keyring())
        .await
        .is_ok();
    let mut text = String::new();
    encode(&mut text, &build_registry(&gateway, is_ready)).expect("a string accepts all text");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}
