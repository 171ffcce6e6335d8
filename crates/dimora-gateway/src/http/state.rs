//! What the handlers share.

use std::sync::Arc;

use dimora_client::Client;
use dimora_types::BankId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::access::{Access, Tokens};
use super::access_log::AccessLog;
use super::batcher::Batcher;
use super::error::ApiError;
use super::metrics::Metrics;
use super::readiness::Readiness;
use crate::session::BankSession;

const MAX_PENDING_TRANSFER_COUNT: usize = 131_072;
const MAX_FILE_COUNT: usize = 4;
const MAX_STREAM_COUNT: usize = 32;

pub type SharedGateway = axum::extract::State<Arc<Gateway>>;

pub struct Gateway {
    pub session: BankSession,
    pub batcher: Batcher,
    pub tokens: Tokens,
    pub access_log: Option<AccessLog>,
    pub metrics: Metrics,
    pub readiness: Readiness,
    pub pending_transfers: Limit,
    pub files: Limit,
    pub streams: Limit,
    /// Apart from `streams`, so that a reader cannot keep the bank from seeing instant payments.
    pub read_only_streams: Limit,
}

impl Gateway {
    pub fn new(session: BankSession, tokens: Tokens, access_log: Option<AccessLog>) -> Self {
        session.client().connect();
        Self {
            batcher: Batcher::start(session.clone()),
            session,
            tokens,
            access_log,
            metrics: Metrics::new(),
            readiness: Readiness::default(),
            pending_transfers: Limit::new("unanswered transfers", MAX_PENDING_TRANSFER_COUNT),
            files: Limit::new("concurrent file imports", MAX_FILE_COUNT),
            streams: Limit::new("concurrent credit feeds and exports", MAX_STREAM_COUNT),
            read_only_streams: Limit::new(
                "concurrent read-only credit feeds and exports",
                MAX_STREAM_COUNT,
            ),
        }
    }

    pub fn client(&self) -> &Client {
        self.session.client()
    }

    pub fn acquire_stream_permit(&self, access: Access) -> Result<OwnedSemaphorePermit, ApiError> {
        match access {
            Access::Full => self.streams.acquire_permits(1),
            Access::ReadOnly => self.read_only_streams.acquire_permits(1),
        }
    }

    /// Resolves the name, BIC or member id in `field`.
    pub async fn resolve_bank(&self, field: &str, alias: &str) -> Result<BankId, ApiError> {
        let bank = self.session.banks.find_bank_id(alias).await?;
        bank.ok_or_else(|| ApiError::from_unknown_bank(field, alias))
    }
}

/// A limit on concurrent work. Work beyond it is refused at once.
pub struct Limit {
    name: &'static str,
    pub max_count: usize,
    permits: Arc<Semaphore>,
}

impl Limit {
    fn new(name: &'static str, max_count: usize) -> Self {
        Self {
            name,
            max_count,
            permits: Arc::new(Semaphore::new(max_count)),
        }
    }

    pub fn count_used(&self) -> usize {
        self.max_count - self.permits.available_permits()
    }

    pub fn acquire_permits(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        let permit = self.permits.clone().try_acquire_many_owned(count);
        permit.map_err(|_| ApiError::from_limit(self.name, self.max_count))
    }
}
