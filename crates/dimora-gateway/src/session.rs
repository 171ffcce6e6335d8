//! What one bank's commands and requests share: its client, its caches and its details keys.

use std::path::PathBuf;
use std::time::Duration;

use dimora_client::{Client, DetailsError, DetailsKeyring, OutcomeWatch, UnreadableDetails};
use dimora_types::{AccountEntry, Bank};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio_util::sync::CancellationToken;

use crate::banks::BankResolver;
use crate::details::CustomerDetails;

/// The time within which an instant payment in the EU must reach its payee.
pub const DEFAULT_INSTANT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct BankSession {
    pub banks: BankResolver,
    pub keyring: DetailsKeyring,
    pub(crate) outcomes: OutcomeWatch,
    pub(crate) transfer_counters: Family<[(&'static str, &'static str); 1], Counter>,
    /// Ends every feed and every wait for an outcome.
    pub(crate) shutdown: CancellationToken,
    /// From the acceptance of an instant payment to its deadline.
    pub instant_timeout: Duration,
}

/// An entry with what its reader needs besides. Its reference is the decrypted one.
pub struct ResolvedEntry {
    pub entry: AccountEntry,
    pub counterparty: Option<Bank>,
    pub details: Option<Result<CustomerDetails, UnreadableDetails>>,
}

impl BankSession {
    pub fn new(client: Client, secret_path: PathBuf, instant_timeout: Duration) -> Self {
        Self {
            keyring: DetailsKeyring::new(client.clone(), secret_path),
            outcomes: OutcomeWatch::new(client.clone()),
            banks: BankResolver::new(client),
            shutdown: CancellationToken::new(),
            transfer_counters: Family::default(),
            instant_timeout,
        }
    }

    pub fn client(&self) -> &Client {
        self.banks.client()
    }

    pub async fn resolve_entries(
        &self,
        entries: Vec<AccountEntry>,
    ) -> Result<Vec<ResolvedEntry>, DetailsError> {
        let contents = self.keyring.read_details(&entries).await?;
        let mut resolved = Vec::with_capacity(entries.len());
        for (mut entry, content) in entries.into_iter().zip(contents) {
            let details = content.map(|content| {
                let content = content?;
                entry.reference = content.reference;
                CustomerDetails::from_bytes(&content.details).ok_or(UnreadableDetails::Invalid)
            });
            let counterparty = self.banks.get_counterparty(&entry).await?;
            resolved.push(ResolvedEntry {
                entry,
                counterparty,
                details,
            });
        }
        Ok(resolved)
    }
}
