//! A bank's details secret, and a cache of the members' keys in the ledger.
//!
//! Invariant: a key is in the secret file, durably, before it is sent to the ledger. A cached key
//! needs no expiry, because the ledger answers a retired one with `stale_details_key`. A cached
//! absence is read again before each request that relies on it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use dimora_types::{BankId, DetailsKey, Height, MAX_DETAILS_KEY_COUNT, Operation, Outcome, Query};
use futures::{StreamExt as _, TryStreamExt as _};

use super::DetailsError;
use super::secret::DetailsSecret;
use crate::client::Client;
use dimora_dispatch::ClientError;

const MAX_CONCURRENT_READ_COUNT: usize = 8;

/// Seals and opens the customer details of one bank. Clones share their state.
#[derive(Clone)]
pub struct DetailsKeyring {
    pub(super) client: Client,
    secret_path: Arc<Path>,
    state: Arc<Mutex<State>>,
    set_up_lock: Arc<tokio::sync::Mutex<()>>,
}

/// The era and the height of an ordered read.
type ReadPosition = (u32, Height);

#[derive(Default)]
struct State {
    secret: Arc<DetailsSecret>,
    /// The bank's key in the ledger, once it is known to be in `secret`, and the era of that answer.
    own_key: Option<(u32, DetailsKey)>,
    /// At most one entry per registered bank.
    keys: HashMap<BankId, (ReadPosition, Option<DetailsKey>)>,
}

impl DetailsKeyring {
    /// Reads nothing yet. Every process of the bank needs the same file at `secret_path`.
    pub fn new(client: Client, secret_path: PathBuf) -> Self {
        Self {
            client,
            secret_path: secret_path.into(),
            state: Arc::default(),
            set_up_lock: Arc::default(),
        }
    }

    pub fn secret_path(&self) -> &Path {
        &self.secret_path
    }

    /// Returns the bank's key. If the ledger has none, it creates the secret file and registers the
    /// first key. It never replaces a key that another process has registered.
    pub async fn set_up_key(&self) -> Result<DetailsKey, DetailsError> {
        if let Some(key) = self.get_own_key() {
            return Ok(key);
        }
        let _guard = self.set_up_lock.lock().await;
        if let Some(key) = self.get_own_key() {
            return Ok(key);
        }
        match self.read_own_key().await? {
            Some(key) => self.adopt_key(key),
            None => self.register_key(self.add_key(1)?).await,
        }
    }

    /// Adds the bank's next key to the secret file, so that the file can be copied to its other
    /// processes before [`Self::register_key`]. A repeated call returns the same key.
    ///
    /// With `is_forced` the file may lack the current key, whose payments then stay unreadable.
    pub async fn prepare_next_key(&self, is_forced: bool) -> Result<DetailsKey, DetailsError> {
        let current = self.read_own_key().await?;
        if let Some(key) = current.filter(|_| !is_forced) {
            self.adopt_key(key)?;
        }
        self.add_key(current.map_or(1, |key| key.number.saturating_add(1)))
    }

    /// Makes a prepared key the bank's current one, and returns the current one.
    pub async fn register_key(&self, key: DetailsKey) -> Result<DetailsKey, DetailsError> {
        let answer = self.client.execute(&Operation::SetDetailsKey(key)).await?;
        match answer.value {
            Outcome::DetailsKeys(keys) if let [Some(current)] = keys[..] => self.adopt_key(current),
            _ => Err(ClientError::InvalidAnswer("the ledger has not taken a details key").into()),
        }
    }

    /// Fails if `payee` has no key, and so could not read details.
    pub async fn require_key(&self, payee: BankId) -> Result<(), DetailsError> {
        self.read_missing_keys(&[payee]).await?;
        let key = self.get_cached_key(payee).flatten();
        key.map(drop).ok_or(DetailsError::PayeeHasNoKey(payee))
    }

    /// Sets up the bank's key, and reads the keys of those `payees` for which it knows none, so that
    /// no later payment waits for one.
    pub async fn prepare_keys(&self, payees: &[BankId]) -> Result<(), DetailsError> {
        futures::try_join!(self.set_up_key(), async {
            Ok(self.read_missing_keys(payees).await?)
        })?;
        Ok(())
    }

    /// Reads the keys of those `banks` for which none is cached, also if their absence is.
    pub(super) async fn read_missing_keys(&self, banks: &[BankId]) -> Result<(), ClientError> {
        let mut banks = banks.to_vec();
        banks.retain(|bank| self.get_cached_key(*bank).flatten().is_none());
        banks.sort_unstable();
        banks.dedup();
        self.refresh_keys(&banks).await
    }

    pub(super) async fn refresh_keys(&self, banks: &[BankId]) -> Result<(), ClientError> {
        let pages: Vec<_> = banks
            .chunks(MAX_DETAILS_KEY_COUNT)
            .map(<[_]>::to_vec)
            .collect();
        let reads = futures::stream::iter(pages).map(|banks| async move {
            let (position, keys) = self.read_keys(banks.clone()).await?;
            let mut state = self.lock_state();
            for (bank, key) in banks.into_iter().zip(keys) {
                // Concurrent reads complete in any order, and a resumption can remove a key.
                let cached = state.keys.entry(bank).or_default();
                if (position, key.is_some()) >= (cached.0, cached.1.is_some()) {
                    *cached = (position, key);
                }
            }
            Ok(())
        });
        reads
            .buffer_unordered(MAX_CONCURRENT_READ_COUNT)
            .try_collect()
            .await
    }

    /// The outer `None` means that the bank has not been looked up.
    pub(super) fn get_cached_key(&self, bank: BankId) -> Option<Option<DetailsKey>> {
        self.lock_state().keys.get(&bank).map(|(_, key)| *key)
    }

    fn get_own_key(&self) -> Option<DetailsKey> {
        let (era, key) = self.lock_state().own_key?;
        (era == self.client.get_era()).then_some(key)
    }

    pub(super) fn forget_own_key(&self) {
        self.lock_state().own_key = None;
    }

    pub(super) fn get_secret(&self) -> Arc<DetailsSecret> {
        self.lock_state().secret.clone()
    }

    /// Reads the file again, since another process may have added a key.
    pub(super) fn reload_secret(&self) -> Result<Arc<DetailsSecret>, DetailsError> {
        let secret = DetailsSecret::read_file(&self.secret_path);
        let secret = Arc::new(secret.map_err(|cause| self.build_file_error(cause))?);
        // A file that is being replaced or was removed takes no key from this process.
        if secret.get_content_secret().is_some() {
            self.lock_state().secret = secret;
        }
        Ok(self.get_secret())
    }

    fn add_key(&self, number: u32) -> Result<DetailsKey, DetailsError> {
        let secret = DetailsSecret::add_key_to_file(&self.secret_path, number);
        let secret = secret.map_err(|cause| self.build_file_error(cause))?;
        Ok(secret.derive_key(number).expect("the key was just added"))
    }

    fn adopt_key(&self, key: DetailsKey) -> Result<DetailsKey, DetailsError> {
        if self.reload_secret()?.derive_key(key.number) != Some(key) {
            return Err(DetailsError::SecretMismatch {
                path: self.secret_path.to_path_buf(),
                number: key.number,
            });
        }
        self.lock_state().own_key = Some((self.client.get_era(), key));
        Ok(key)
    }

    async fn read_own_key(&self) -> Result<Option<DetailsKey>, ClientError> {
        Ok(self.read_keys(vec![self.client.bank()?]).await?.1[0])
    }

    async fn read_keys(
        &self,
        banks: Vec<BankId>,
    ) -> Result<(ReadPosition, Vec<Option<DetailsKey>>), ClientError> {
        let count = banks.len();
        let answer = self
            .client
            .read(Query::DetailsKeys(banks), |outcome| match outcome {
                Outcome::DetailsKeys(keys) if keys.len() == count => Some(keys.clone()),
                _ => None,
            });
        let answer = answer.await?;
        let era = self.client.find_request_era(&answer.request);
        Ok(((era, answer.height()), answer.value))
    }

    fn build_file_error(&self, cause: std::io::Error) -> DetailsError {
        let path = self.secret_path.to_path_buf();
        DetailsError::SecretFile { path, cause }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
