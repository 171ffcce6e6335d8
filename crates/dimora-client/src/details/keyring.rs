//! A bank's details secret, and a cache of the members' keys in the ledger.
//!
//! Invariant: a key is in the secret file, durably, before it is sent to the ledger. A cached key or
//! absence is valid for one era. Within it, the ledger answers an outdated number with
//! `stale_details_key`, but a resumption can give that number to another key.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};
use std::time::Duration;

use dimora_types::{
    BankId, DetailsKey, Digest, MAX_DETAILS_KEY_COUNT, Operation, Outcome, Query, SecretKey,
};
use futures::{StreamExt as _, TryStreamExt as _};

use super::key_exchange::KeyExchanges;
use super::note_cipher::NoteCipher;
use super::rotation_marker::RotationMarker;
use super::secret::{CONTENT_SECRET_NUMBER, DetailsSecret, FIRST_KEY_NUMBER};
use crate::client::Client;
use crate::error::ClientError;
use crate::query_size::QuerySize;

const MAX_CONCURRENT_READ_COUNT: usize = 32;

/// Seals and opens the customer details of one bank. Clones share their state.
#[derive(Clone)]
pub struct DetailsKeyring {
    pub(super) client: Client,
    /// The number of details in one query.
    pub(super) query_size: Arc<QuerySize>,
    pub(super) exchanges: Arc<KeyExchanges>,
    secret_path: Arc<Path>,
    /// What a new secret file starts with.
    initial_secret: Arc<DetailsSecret>,
    state: Arc<Mutex<State>>,
    set_up_lock: Arc<tokio::sync::Mutex<()>>,
    /// Limits the attempts to create the secret file for notes to one.
    note_file_creation: Arc<Once>,
}

#[derive(Default)]
struct State {
    secret: Arc<DetailsSecret>,
    /// The era in which `own_key` and `keys` were read.
    era_id: Digest,
    /// The bank's key in the ledger, once it is known to be in `secret`.
    own_key: Option<DetailsKey>,
    /// At most one entry per registered bank.
    keys: HashMap<BankId, Option<DetailsKey>>,
}

impl DetailsKeyring {
    /// See [`Client::with_overload_retries`].
    pub fn with_overload_retries(&self) -> Self {
        self.with_overload_retries_for(self.client.timeout())
    }

    /// See [`Client::with_overload_retries_for`].
    pub fn with_overload_retries_for(&self, duration: Duration) -> Self {
        let client = self.client.with_overload_retries_for(duration);
        Self {
            client,
            ..self.clone()
        }
    }

    /// Reads nothing yet. A missing file at `secret_path` is derived from `signing_key`, so that all
    /// processes with that key get the same first details key. Without `signing_key` it is random,
    /// and must be copied to them.
    pub fn new(client: Client, secret_path: PathBuf, signing_key: Option<&SecretKey>) -> Self {
        let cluster = client.cluster();
        let derive_secret = |key| DetailsSecret::derive_initial(key, cluster.cluster_id());
        Self {
            client,
            query_size: Arc::default(),
            exchanges: Arc::default(),
            secret_path: secret_path.into(),
            initial_secret: Arc::new(signing_key.map(derive_secret).unwrap_or_default()),
            state: Arc::default(),
            set_up_lock: Arc::default(),
            note_file_creation: Arc::new(Once::new()),
        }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn secret_path(&self) -> &Path {
        &self.secret_path
    }

    /// Returns the bank's key. If the ledger has none, it creates the secret file and registers the
    /// first key. It never replaces a key that another process has registered.
    pub async fn set_up_key(&self) -> Result<DetailsKey, ClientError> {
        let _guard = self.set_up_lock.lock().await;
        // A key that is read during a change of the era is not cached.
        loop {
            let own_key = self.lock_state().own_key;
            if let Some(key) = own_key {
                return Ok(key);
            }
            if self.verify_current_key().await?.is_none() {
                self.register_key(self.add_key(FIRST_KEY_NUMBER)?).await?;
            }
        }
    }

    /// Makes an ordered read, and fails if the secret file lacks the bank's current key. If the
    /// ledger has none, as after a resumption that has rolled it back, it calls [`Self::set_up_key`].
    pub async fn verify_key(&self) -> Result<(), ClientError> {
        if self.verify_current_key().await?.is_none() {
            self.refresh_own_key().await?;
        }
        Ok(())
    }

    /// Adds the bank's next key to the secret file, so that the file can be copied to its other
    /// processes before [`Self::register_key`]. A repeated call returns the same key.
    ///
    /// With `is_forced` the file may lack the current key, whose payments then stay unreadable.
    pub async fn prepare_next_key(&self, is_forced: bool) -> Result<DetailsKey, ClientError> {
        let number = self.read_current_number(is_forced).await?;
        self.add_key(number.saturating_add(1))
    }

    /// Registers the newest key of the secret file, or a new key if that one is current. A call that
    /// follows one without an answer completes that rotation, and starts no other: the flag beside
    /// the key is true if it found that key registered already.
    ///
    /// `is_forced` is as in [`Self::prepare_next_key`].
    pub async fn rotate_key(&self, is_forced: bool) -> Result<(DetailsKey, bool), ClientError> {
        let mut number = self.read_current_number(is_forced).await?;
        let secret = self.read_secret_file()?;
        let marker = RotationMarker::new(&self.secret_path);
        let own_key = (self.lock_state().own_key).filter(|key| key.number == number);
        let earlier_key =
            own_key.filter(|_| secret.get_last_number() == number && marker.has_number(number));
        let key = match earlier_key {
            Some(key) => key,
            None => {
                // A resumption can roll back several keys, and the ledger takes only the next number.
                let last_number = secret.get_last_number().max(number.saturating_add(1));
                (marker.write_number(last_number)).map_err(|it| self.build_file_error(it))?;
                loop {
                    let next_key = self.add_key(number.saturating_add(1))?;
                    let key = self.register_key(next_key).await?;
                    if key.number >= last_number {
                        break key;
                    }
                    number = key.number;
                }
            }
        };
        marker.remove().map_err(|it| self.build_file_error(it))?;
        Ok((key, earlier_key.is_some()))
    }

    /// Records that the user has seen `current_key` registered, so that the next [`Self::rotate_key`] starts
    /// a new rotation. A failure is only logged, since that call then fails to remove the marker too.
    pub fn confirm_rotation(&self, current_key: DetailsKey) {
        let marker = RotationMarker::new(&self.secret_path);
        if marker.has_number(current_key.number)
            && let Err(error) = marker.remove()
        {
            tracing::warn!(%error, "cannot remove the marker of a completed rotation");
        }
    }

    /// Makes a prepared key the bank's current one, and returns the current one.
    pub async fn register_key(&self, key: DetailsKey) -> Result<DetailsKey, ClientError> {
        let era_id = self.client.get_era_id();
        let answer = self.client.execute(&Operation::SetDetailsKey(key)).await?;
        match answer.value {
            Outcome::DetailsKeys(keys) if let [Some(current)] = keys[..] => {
                self.adopt_key(current, era_id)
            }
            _ => Err(ClientError::InvalidAnswer(
                "the ledger has not taken a details key",
            )),
        }
    }

    /// Returns the key of each of `banks`, and reads those that are not cached.
    pub async fn get_keys(&self, banks: &[BankId]) -> Result<Vec<Option<DetailsKey>>, ClientError> {
        loop {
            let missing_banks: Vec<_> = {
                let keys = &self.lock_state().keys;
                if let Some(found) = banks.iter().map(|bank| keys.get(bank).copied()).collect() {
                    return Ok(found);
                }
                (banks
                    .iter()
                    .copied()
                    .filter(|bank| !keys.contains_key(bank)))
                .collect()
            };
            self.refresh_keys(missing_banks).await?;
        }
    }

    pub(super) async fn refresh_keys(&self, mut banks: Vec<BankId>) -> Result<(), ClientError> {
        banks.sort_unstable();
        banks.dedup();
        let pages: Vec<_> = (banks.chunks(MAX_DETAILS_KEY_COUNT).map(<[_]>::to_vec)).collect();
        let reads = futures::stream::iter(pages).map(|banks| async move {
            let era_id = self.client.get_era_id();
            let keys = self.read_keys(banks.clone()).await?;
            // If concurrent reads leave an older key, the next payment to that bank refreshes it.
            let mut state = self.lock_state();
            if state.era_id == era_id {
                state.keys.extend(banks.into_iter().zip(keys));
            }
            Ok(())
        });
        (reads.buffer_unordered(MAX_CONCURRENT_READ_COUNT))
            .try_collect()
            .await
    }

    /// Like [`Self::set_up_key`], after the key may have changed.
    pub(super) async fn refresh_own_key(&self) -> Result<DetailsKey, ClientError> {
        self.lock_state().own_key = None;
        self.set_up_key().await
    }

    /// Uses the secret file, or else what that file would start with, so it neither needs a details
    /// key nor writes anything. Returns `None` if there is no readable file and no signing key.
    pub fn create_note_cipher(&self) -> Option<NoteCipher> {
        let create_cipher = |it: &DetailsSecret| it.get_content_secret().map(NoteCipher::new);
        create_cipher(&self.get_secret())
            .or_else(|| create_cipher(&DetailsSecret::read_file(&self.secret_path).ok()?))
            .or_else(|| create_cipher(&self.initial_secret))
    }

    /// Like [`Self::create_note_cipher`], for notes that will be sent. It first creates a missing secret
    /// file, since a later signing key derives another secret. A payment does not depend on its note,
    /// so a failure to write the file is only logged. The file gets no details key, since the signing key
    /// may be retired before one is registered.
    pub fn set_up_note_cipher(&self) -> Option<NoteCipher> {
        self.note_file_creation.call_once(|| {
            if self.initial_secret.get_content_secret().is_some()
                && !self.secret_path.exists()
                && let Err(error) = self.add_key_to_file(CONTENT_SECRET_NUMBER)
            {
                tracing::warn!(%error, "text ids will be unreadable after a change of the signing key");
            }
        });
        self.create_note_cipher()
    }

    /// Reads the secret file again, which may have gained earlier keys.
    pub(super) fn reload_secret(&self, own_key: DetailsKey) -> Result<(), ClientError> {
        let secret = self.read_secret_with_key(own_key)?;
        self.lock_state().secret = Arc::new(secret);
        Ok(())
    }

    pub(super) fn get_secret(&self) -> Arc<DetailsSecret> {
        self.lock_state().secret.clone()
    }

    fn add_key(&self, number: u32) -> Result<DetailsKey, ClientError> {
        let secret = self.add_key_to_file(number)?;
        Ok(secret.derive_key(number).expect("the key was just added"))
    }

    fn add_key_to_file(&self, number: u32) -> Result<DetailsSecret, ClientError> {
        DetailsSecret::add_key_to_file(&self.secret_path, number, &self.initial_secret)
            .map_err(|cause| self.build_file_error(cause))
    }

    /// Caches `key`, which the ledger has returned to a request from the era `era_id`.
    fn adopt_key(&self, key: DetailsKey, era_id: Digest) -> Result<DetailsKey, ClientError> {
        let secret = self.read_secret_with_key(key)?;
        let mut state = self.lock_state();
        state.secret = Arc::new(secret);
        if state.era_id == era_id {
            state.own_key = Some(key);
        }
        Ok(key)
    }

    /// Reads the file again, since another process may have added `key`.
    fn read_secret_with_key(&self, key: DetailsKey) -> Result<DetailsSecret, ClientError> {
        let mut secret = self.read_secret_file()?;
        if secret.get_last_number() == 0
            && secret.can_derive_from(&self.initial_secret)
            && self.initial_secret.derive_key(key.number) == Some(key)
        {
            // The file outlasts a change of the signing key.
            secret = self.add_key_to_file(key.number)?;
        }
        if secret.derive_key(key.number) != Some(key) {
            return Err(ClientError::DetailsKeyMissing {
                path: self.secret_path.clone(),
                number: key.number,
            });
        }
        Ok(secret)
    }

    fn read_secret_file(&self) -> Result<DetailsSecret, ClientError> {
        DetailsSecret::read_file(&self.secret_path).map_err(|cause| self.build_file_error(cause))
    }

    /// Reads the bank's key in the ledger, and fails if the secret file lacks it.
    async fn verify_current_key(&self) -> Result<Option<DetailsKey>, ClientError> {
        let (key, era_id) = self.read_own_key().await?;
        key.map(|key| self.adopt_key(key, era_id)).transpose()
    }

    /// Returns 0 if the bank has no key. Unless `is_forced`, it fails if the secret file lacks that key.
    async fn read_current_number(&self, is_forced: bool) -> Result<u32, ClientError> {
        let (key, era_id) = self.read_own_key().await?;
        match key.map(|key| self.adopt_key(key, era_id)) {
            Some(Err(error)) if !is_forced => Err(error),
            _ => Ok(key.map_or(0, |key| key.number)),
        }
    }

    /// Returns the bank's key, and the era that has answered.
    async fn read_own_key(&self) -> Result<(Option<DetailsKey>, Digest), ClientError> {
        loop {
            let era_id = self.client.get_era_id();
            let key = self.read_keys(vec![self.client.bank()?]).await?[0];
            if self.client.get_era_id() == era_id {
                return Ok((key, era_id));
            }
        }
    }

    async fn read_keys(&self, banks: Vec<BankId>) -> Result<Vec<Option<DetailsKey>>, ClientError> {
        let bank_count = banks.len();
        let extract_keys = |outcome: &Outcome| match outcome {
            Outcome::DetailsKeys(keys) if keys.len() == bank_count => Some(keys.clone()),
            _ => None,
        };
        let answer = self.client.read(Query::DetailsKeys(banks), extract_keys);
        Ok(answer.await?.value)
    }

    fn build_file_error(&self, cause: std::io::Error) -> ClientError {
        ClientError::DetailsSecretFile {
            path: self.secret_path.clone(),
            cause: cause.into(),
        }
    }

    /// The state has only keys of the current era.
    fn lock_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let era_id = self.client.get_era_id();
        if state.era_id != era_id {
            state.era_id = era_id;
            state.own_key = None;
            state.keys.clear();
        }
        state
    }
}
