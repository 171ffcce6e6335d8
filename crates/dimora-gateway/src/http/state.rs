//! What the handlers share.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::{Client, DetailsKeyring, OutcomeWatch};
use dimora_types::{BankId, Resolution, TransferId, TransferKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio_rustls::TlsAcceptor;

use super::access::{Access, Tokens};
use super::access_log::AccessLog;
use super::batcher::Batcher;
use super::error::ApiError;
use super::metrics::Metrics;
use super::read_only_pins::ReadOnlyPins;
use super::readiness::Readiness;
use super::statement_pages::StatementPages;
use crate::banks::BankResolver;
use crate::business_days::OpenDay;
use crate::delivered::DeliveredPayments;
use crate::redating::AmendableTransfer;

const MAX_PENDING_TRANSFER_COUNT: usize = 131_072;
const MAX_FILE_COUNT: usize = 4;
const MAX_STREAM_COUNT: usize = 32;

pub type SharedGateway = axum::extract::State<Arc<Gateway>>;

pub struct ServerOptions {
    pub tokens: Tokens,
    pub tls: Option<TlsAcceptor>,
    pub access_log: Option<AccessLog>,
    /// The time from the acceptance of an instant payment to its expiry.
    pub instant_timeout: Duration,
}

pub struct Gateway {
    pub banks: BankResolver,
    own_bank: BankId,
    pub plain_transfers: Batcher<AmendableTransfer>,
    pub sealed_transfers: Batcher<AmendableTransfer>,
    pub resolutions: Batcher<Resolution>,
    pub outcomes: OutcomeWatch,
    pub delivered: DeliveredPayments,
    pub open_day: OpenDay,
    pub statement_pages: StatementPages,
    pub read_only_pins: ReadOnlyPins,
    pub instant_timeout: Duration,
    pub tokens: Tokens,
    pub access_log: Option<AccessLog>,
    pub metrics: Metrics,
    pub readiness: Readiness,
    pub pending_transfers: Limit,
    pub files: Limit,
    streams: Limit,
    /// Apart from `streams`, so that a reader cannot keep the bank from following its credits.
    read_only_streams: Limit,
    /// Closed when the gateway shuts down.
    pub shutdown: watch::Receiver<()>,
}

impl Gateway {
    /// The client of `keyring` must have the key of a bank.
    pub fn new(
        keyring: DetailsKeyring,
        options: ServerOptions,
        shutdown: watch::Receiver<()>,
    ) -> Self {
        let client = keyring.client();
        client.connect();
        let banks = BankResolver::new(keyring.clone());
        Self {
            banks,
            own_bank: client.bank().expect("a gateway has the key of a bank"),
            plain_transfers: Batcher::start(keyring.clone()),
            sealed_transfers: Batcher::start(keyring.clone()),
            resolutions: Batcher::start(keyring.clone()),
            outcomes: OutcomeWatch::new(client.clone()),
            delivered: DeliveredPayments::default(),
            open_day: OpenDay::default(),
            statement_pages: StatementPages::default(),
            read_only_pins: ReadOnlyPins::default(),
            instant_timeout: options.instant_timeout,
            tokens: options.tokens,
            access_log: options.access_log,
            metrics: Metrics::new(),
            readiness: Readiness::default(),
            pending_transfers: Limit::new("unanswered transfers", MAX_PENDING_TRANSFER_COUNT),
            files: Limit::new("concurrent file imports", MAX_FILE_COUNT),
            streams: Limit::new("concurrent credit feeds and exports", MAX_STREAM_COUNT),
            read_only_streams: Limit::new(
                "concurrent read-only feeds and exports",
                MAX_STREAM_COUNT,
            ),
            shutdown,
        }
    }

    pub fn client(&self) -> &Client {
        self.banks.client()
    }

    /// Returns the limit on the feeds and exports of a token.
    pub fn get_stream_limit(&self, access: Access) -> &Limit {
        match access {
            Access::Full => &self.streams,
            Access::ReadOnly => &self.read_only_streams,
        }
    }

    /// Returns true while an import, an export or a feed is in progress.
    pub fn has_long_response(&self) -> bool {
        let limits = [&self.files, &self.streams, &self.read_only_streams];
        limits.iter().any(|limit| limit.count_used() > 0)
    }

    pub fn get_own_key(&self, id: TransferId) -> TransferKey {
        TransferKey {
            payer: self.own_bank,
            id,
        }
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
