//! The checks for a load balancer, which need no token.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use dimora_client::{ClientError, DetailsKeyring};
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
    pub async fn check_keyring(&self, keyring: &DetailsKeyring) -> CheckResult {
        let mut last_check = self.0.clone().lock_owned().await;
        if let Some((checked_at, result)) = &*last_check
            && checked_at.elapsed() < MIN_CHECK_INTERVAL
        {
            return result.clone();
        }
        // The task stores the result although the caller disconnects, so the interval always holds.
        let keyring = keyring.clone();
        let task = tokio::spawn(async move {
            // An ordered read needs the signer, a current key and a quorum, as a payment does.
            // A signer can block its task, so the timeout runs in another.
            let mut check = tokio::spawn(async move { keyring.verify_key().await });
            let result = match timeout(CHECK_TIMEOUT, &mut check).await {
                Ok(result) => result.unwrap_or(Err(ClientError::Closed)),
                Err(_) => Err(ClientError::Timeout {
                    timeout: CHECK_TIMEOUT,
                    failures: Default::default(),
                }),
            };
            check.abort();
            let was_ready = last_check.as_ref().is_none_or(|(_, result)| result.is_ok());
            if let (true, Err(error)) = (was_ready, &result) {
                tracing::warn!(%error, "the gateway is not ready");
            }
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
    (status = 503, description = "There is no quorum, the key has been replaced, the signer fails, or the details key is not registered or not in the details secret", body = ApiError),
))]
pub async fn check_readiness(
    State(gateway): SharedGateway,
    headers: HeaderMap,
) -> Result<&'static str, ApiError> {
    let Err(error) = gateway
        .readiness
        .check_keyring(gateway.banks.keyring())
        .await
    else {
        return Ok("ready\n");
    };
    // The cause can name nodes and files.
    let message = match gateway.tokens.find_access(&headers) {
        Some(_) => error.to_string(),
        None => "ask with a token for the cause".to_owned(),
    };
    Err(ApiError::new(
        StatusCode::SERVICE_UNAVAILABLE,
        error.reason(),
        message,
    ))
}
