//! The checks for a load balancer, which need no token.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use dimora_client::{Client, ClientError};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::error::ApiError;
use super::state::SharedGateway;

/// Bounds the queries that callers without a token can cause.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// The last result, and its time.
#[derive(Default)]
pub struct Readiness(Arc<Mutex<Option<(Instant, CheckResult)>>>);

type CheckResult = Result<(), ClientError>;

impl Readiness {
    pub async fn check_client(&self, client: &Client) -> CheckResult {
        let mut last_check = self.0.clone().lock_owned().await;
        if let Some((checked_at, result)) = &*last_check
            && checked_at.elapsed() < MIN_CHECK_INTERVAL
        {
            return result.clone();
        }
        // The task stores the result although the caller disconnects, so the interval always holds.
        let client = client.clone();
        let task = tokio::spawn(async move {
            let result = timeout(CHECK_TIMEOUT, client.check_readiness()).await;
            let result = result.unwrap_or(Err(ClientError::NoQuorum {
                failures: Default::default(),
            }));
            *last_check = Some((Instant::now(), result.clone()));
            result
        });
        task.await.unwrap_or(Err(ClientError::Closed))
    }
}

/// Check that the process is up
#[utoipa::path(get, path = "/health", security(()), responses((status = 200, description = "`ok`", body = String)))]
pub async fn check_health() -> &'static str {
    "ok\n"
}

/// Check that a payment could settle now
#[utoipa::path(get, path = "/ready", security(()), responses(
    (status = 200, description = "`ready`", body = String),
    (status = 503, description = "There is no quorum, the key has been replaced, or the signer fails", body = ApiError),
))]
pub async fn check_readiness(State(gateway): SharedGateway) -> Result<&'static str, ApiError> {
    match gateway.readiness.check_client(gateway.client()).await {
        Ok(()) => Ok("ready\n"),
        Err(error) => Err(ApiError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            error.reason(),
            error,
        )),
    }
}
