//! The read-only HTTP endpoints. They have no authentication, and so are on loopback by default.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use dimora_storage::StorageError;
use dimora_types::{Problem, View};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Monitor;
use crate::connection_pool::ConnectionPool;
use crate::socket::ListeningSocket;
use crate::socket_budget::SocketBudget;

/// The views that one answer of `/api/replacements` covers.
const PAGE_VIEW_COUNT: u64 = 16;

/// The core publishes its status ten times a second.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);

const MISSING_EVIDENCE: &str = "this node holds no verified evidence for that view";

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const PAGE: &str = concat!(
    include_str!("page/index.html"),
    "<style>",
    include_str!("page/style.css"),
    "</style><script>",
    include_str!("page/dom.js"),
    include_str!("page/plot.js"),
    include_str!("page/view_ends.js"),
    include_str!("page/page.js"),
    "</script>",
);

/// The page loads nothing from another origin.
const PAGE_POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; \
    style-src 'unsafe-inline'; script-src 'unsafe-inline'; frame-ancestors 'none'";

#[derive(Clone)]
struct HttpState {
    monitor: Arc<Monitor>,
    /// Has one permit, so that HTTP clients occupy at most one thread with disk reads.
    disk_reader: Arc<Semaphore>,
    /// Has one permit, so that HTTP clients cause at most one connection to each node at a time.
    attestation_collector: Arc<Semaphore>,
}

pub async fn serve(monitor: Arc<Monitor>, mut socket: ListeningSocket) {
    let context = &monitor.context;
    let count = SocketBudget::read(context.cluster.nodes().len()).http_count;
    let connections = ConnectionPool::new(context.metrics.limits.create("http_connections", count));
    // The extra permit is for the connection that evicts the oldest.
    let permits = Arc::new(Semaphore::new(count + 1));
    let router = Router::new()
        .route(
            "/",
            get(([(CONTENT_SECURITY_POLICY, PAGE_POLICY)], Html(PAGE))),
        )
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(check_health))
        .route("/readyz", get(check_readiness))
        .route("/api/overview", get(get_overview))
        .route("/api/replacements", get(list_replacements))
        .route("/api/evidence/{view}", get(get_evidence))
        .with_state(HttpState {
            monitor,
            disk_reader: Arc::new(Semaphore::new(1)),
            attestation_collector: Arc::new(Semaphore::new(1)),
        });
    loop {
        let accepted = socket.accept_connection(&permits).await;
        let (slot, service) = (
            connections.insert(),
            TowerToHyperService::new(router.clone()),
        );
        // With a timer, hyper closes a connection that sends no request head for 30 s.
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .serve_connection(TokioIo::new(accepted.stream), service);
        tokio::spawn(async move {
            let _permit = accepted.permit;
            slot.run_until_evicted(connection).await
        });
    }
}

async fn get_metrics(State(state): State<HttpState>) -> Result<impl IntoResponse, StatusCode> {
    let text = state
        .monitor
        .encode_metrics()
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}

async fn check_health(State(state): State<HttpState>) -> (StatusCode, String) {
    let mut status = state.monitor.context.status.subscribe();
    match timeout(HEALTH_TIMEOUT, status.changed()).await {
        Ok(_) => (StatusCode::OK, "healthy\n".to_owned()),
        Err(_) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("the core thread has not reported for {HEALTH_TIMEOUT:?}\n"),
        ),
    }
}

/// A rolling replacement takes the next node once this one is ready, so that requires its history too.
async fn check_readiness(State(state): State<HttpState>) -> (StatusCode, String) {
    let context = &state.monitor.context;
    match context.check_availability() {
        Ok(()) if context.metrics.service.is_refilling() => {
            let problem = Problem::RefillingHistory { node: context.node };
            (StatusCode::SERVICE_UNAVAILABLE, format!("{problem}\n"))
        }
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(refusal) => (StatusCode::SERVICE_UNAVAILABLE, format!("{refusal}\n")),
    }
}

#[derive(Deserialize)]
struct OverviewQuery {
    /// The sequence number of the newest sample that the page already has.
    #[serde(default)]
    after: u64,
}

async fn get_overview(State(state): State<HttpState>, query: Query<OverviewQuery>) -> Response {
    Json(state.monitor.build_overview(query.after)).into_response()
}

#[derive(Deserialize)]
struct ReplacementQuery {
    before: Option<u64>,
}

async fn list_replacements(
    State(state): State<HttpState>,
    query: Query<ReplacementQuery>,
) -> Response {
    let before = View(query.before.unwrap_or(u64::MAX));
    state
        .read_disk(move |monitor| monitor.list_view_ends(before, PAGE_VIEW_COUNT).map(Some))
        .await
}

async fn get_evidence(State(state): State<HttpState>, Path(view): Path<u64>) -> Response {
    let (monitor, collector) = (state.monitor.clone(), state.attestation_collector.clone());
    let file = match state
        .read_value(move |it| it.find_evidence(View(view)))
        .await
    {
        Ok(file) => file,
        Err(error) => return error.into_response(),
    };
    let _permit = collector.acquire().await;
    match monitor.attest_evidence(file).await {
        Some(file) => Json(file).into_response(),
        None => (
            StatusCode::SERVICE_UNAVAILABLE,
            "fewer than f+1 nodes attest the evidence; try again once more nodes run",
        )
            .into_response(),
    }
}

impl HttpState {
    async fn read_disk<T: Serialize + Send + 'static>(
        self,
        read: impl FnOnce(&Monitor) -> Result<Option<T>, StorageError> + Send + 'static,
    ) -> Response {
        self.read_value(read).await.map(Json).into_response()
    }

    async fn read_value<T: Send + 'static>(
        self,
        read: impl FnOnce(&Monitor) -> Result<Option<T>, StorageError> + Send + 'static,
    ) -> Result<T, (StatusCode, String)> {
        let permit = self.disk_reader.acquire_owned().await;
        let read_with_permit = move || {
            let _permit = permit;
            read(&self.monitor)
        };
        match tokio::task::spawn_blocking(read_with_permit).await {
            Ok(Ok(value)) => value.ok_or((StatusCode::NOT_FOUND, MISSING_EVIDENCE.to_owned())),
            Ok(Err(error)) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
            Err(_) => Err((StatusCode::SERVICE_UNAVAILABLE, String::new())),
        }
    }
}
