//! What the handlers share.

use std::sync::Arc;

use dimora_client::{Client, DetailsKeyring};
use dimora_types::BankId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::batcher::Batcher;
use super::error::ApiError;
use super::token::Token;
use crate::banks::BankResolver;

const MAX_PENDING_TRANSFER_COUNT: usize = 131_072;
const MAX_FILE_COUNT: usize = 4;
const MAX_STREAM_COUNT: usize = 32;

pub type SharedGateway = axum::extract::State<Arc<Gateway>>;

pub struct Gateway {
    pub banks: BankResolver,
    pub batcher: Batcher,
    pub token: Token,
    pub pending_transfers: Limit,
    pub files: Limit,
    pub streams: Limit,
    /// Closed when the gateway shuts down.
    pub shutdown: watch::Receiver<()>,
}

impl Gateway {
    pub fn new(keyring: DetailsKeyring, token: Token, shutdown: watch::Receiver<()>) -> Self {
        keyring.client().connect();
        Self {
            batcher: Batcher::start(keyring.clone()),
            banks: BankResolver::new(keyring),
            token,
            pending_transfers: Limit::new("unanswered transfers", MAX_PENDING_TRANSFER_COUNT),
            files: Limit::new("concurrent file imports", MAX_FILE_COUNT),
            streams: Limit::new("concurrent credit feeds and exports", MAX_STREAM_COUNT),
            shutdown,
        }
    }

    pub fn client(&self) -> &Client {
        self.banks.client()
    }

    /// Resolves the name, BIC or member id in `field`.
    pub async fn resolve_bank(&self, field: &str, alias: &str) -> Result<BankId, ApiError> {
        let bank = self.banks.find_bank_id(alias).await?;
        bank.ok_or_else(|| ApiError::from_unknown_bank(field, alias))
    }
}

/// A limit on concurrent work. Work beyond it is refused at once.
pub struct Limit {
    name: &'static str,
    max_count: usize,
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

    pub fn is_in_use(&self) -> bool {
        self.permits.available_permits() < self.max_count
    }

    pub fn acquire_permits(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        let permit = self.permits.clone().try_acquire_many_owned(count);
        permit.map_err(|_| ApiError::from_limit(self.name, self.max_count))
    }
}
