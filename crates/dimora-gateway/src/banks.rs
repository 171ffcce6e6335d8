//! Looks up banks. One that is not in the cluster file costs an ordered read, once.
//!
//! An alias that no bank has registered can change its meaning. One ordered read, which shows that the
//! cluster file lists every bank, resolves all such aliases of the calls that began before it.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use dimora_client::{Client, ClientError, DetailsKeyring, is_registered_alias};
use dimora_types::{AccountEntry, Bank, BankId, Directory, MAX_BANK_COUNT, is_bic};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;

/// A full cache is cleared.
const MAX_CACHED_COUNT: usize = MAX_BANK_COUNT;

const MAX_CONCURRENT_LOOKUP_COUNT: usize = 256;
/// The calls that begin within this time share a check of the cluster file.
const CHECK_DELAY: Duration = Duration::from_millis(2);
/// See [`BankResolver::find_recent_bank_id`].
const MAX_CHECK_AGE: Duration = Duration::from_secs(1);

/// The length of a BIC without its branch code.
pub(crate) const BIC_PARTY_LENGTH: usize = 8;

/// The head office of each branch that has taken over its BIC from one.
pub type HeadOffices = HashMap<BankId, BankId>;

type Cache<Key, Value> = Arc<Mutex<HashMap<Key, Value>>>;

/// A client with its details keys, and a cache of the banks that it has found. Clones share them.
#[derive(Clone)]
pub struct BankResolver {
    keyring: DetailsKeyring,
    ids: Cache<String, BankId>,
    banks: Cache<BankId, Bank>,
    head_offices: Cache<BankId, Option<BankId>>,
    /// See [`Self::with_business_days`].
    pub(crate) reads_business_days: bool,
    checks: Arc<Mutex<DirectoryChecks>>,
    /// See [`Self::for_call`].
    call_check: Option<Arc<DirectoryCheck>>,
}

/// Its value is the directory of the cluster file, unless the ledger has further banks.
type DirectoryCheck = OnceCell<Result<Option<Arc<Directory>>, ClientError>>;

#[derive(Default)]
struct DirectoryChecks {
    /// Its read has not been signed yet.
    next: Arc<DirectoryCheck>,
    /// When the last successful one began.
    confirmed_at: Option<Instant>,
}

impl BankResolver {
    pub fn new(keyring: DetailsKeyring) -> Self {
        Self {
            keyring,
            ids: Arc::default(),
            banks: Arc::default(),
            head_offices: Arc::default(),
            reads_business_days: false,
            checks: Arc::default(),
            call_check: None,
        }
    }

    /// Returns a resolver for one call, whose lookups all share one check of the cluster file.
    pub fn for_call(&self) -> Self {
        Self {
            call_check: Some(self.call_check.clone().unwrap_or_default()),
            ..self.clone()
        }
    }

    /// Returns a resolver that gives entries their business days, at the cost of a query per page.
    pub fn with_business_days(&self) -> Self {
        Self {
            reads_business_days: true,
            ..self.clone()
        }
    }

    pub fn client(&self) -> &Client {
        self.keyring.client()
    }

    pub fn keyring(&self) -> &DetailsKeyring {
        &self.keyring
    }

    /// Finds a bank by name, BIC or member id. A branch's BIC that falls back to its first 8
    /// characters is not cached, because the branch may register later.
    pub async fn find_bank_id(&self, alias: &str) -> Result<Option<BankId>, ClientError> {
        if let Some(id) = lock_cache(&self.ids).get(alias) {
            return Ok(Some(*id));
        }
        let cluster = self.client().cluster();
        let listed = cluster.directory().find_bank(alias);
        if !listed.is_some_and(|bank| is_registered_alias(bank, alias)) {
            let directory = match &self.call_check {
                Some(check) => check.get_or_init(|| self.check_directory()).await.clone(),
                None => self.check_directory().await,
            };
            if let Some(directory) = directory? {
                return Ok(directory.find_bank(alias).map(|bank| bank.id));
            }
        }
        self.read_bank_id(alias).await
    }

    /// Like [`Self::find_bank_id`], but may miss a bank that has registered within [`MAX_CHECK_AGE`].
    /// It is for an alias that selects no bank, and often names a network.
    pub async fn find_recent_bank_id(&self, alias: &str) -> Result<Option<BankId>, ClientError> {
        let confirmed_at = lock_cache(&self.checks).confirmed_at;
        if confirmed_at.is_some_and(|time| time.elapsed() < MAX_CHECK_AGE) {
            let cluster = self.client().cluster();
            return Ok(cluster.directory().find_bank(alias).map(|bank| bank.id));
        }
        self.find_bank_id(alias).await
    }

    async fn check_directory(&self) -> Result<Option<Arc<Directory>>, ClientError> {
        let check = lock_cache(&self.checks).next.clone();
        let read_next_bank = async || {
            tokio::time::sleep(CHECK_DELAY).await;
            lock_cache(&self.checks).next = Arc::default();
            let started_at = Instant::now();
            let directory = self.client().cluster().directory().clone();
            if self
                .client()
                .get_bank(directory.next_bank_id())
                .await?
                .is_some()
            {
                return Ok(None);
            }
            lock_cache(&self.checks).confirmed_at = Some(started_at);
            Ok(Some(directory))
        };
        check.get_or_init(read_next_bank).await.clone()
    }

    async fn read_bank_id(&self, alias: &str) -> Result<Option<BankId>, ClientError> {
        let bank = self.client().find_bank(alias).await?;
        if let Some(bank) = bank
            .as_ref()
            .filter(|bank| is_registered_alias(bank, alias))
        {
            insert_bounded(&self.ids, alias.to_owned(), bank.id);
        }
        Ok(bank.map(|bank| bank.id))
    }

    /// Finds the banks of `aliases` up to the first that names none, all within one timeout.
    pub async fn find_bank_ids<'a>(
        &self,
        mut aliases: Vec<&'a str>,
    ) -> Result<HashMap<&'a str, BankId>, ClientError> {
        let mut seen_aliases = HashSet::new();
        aliases.retain(|alias| seen_aliases.insert(*alias));
        let resolver = self.for_call();
        let lookups: Vec<_> = aliases
            .iter()
            .map(|alias| resolver.find_bank_id(alias))
            .collect();
        let mut results = stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        let collect_ids = async {
            let mut ids = HashMap::new();
            while let Some(id) = results.next().await.transpose()?.flatten() {
                ids.insert(aliases[ids.len()], id);
            }
            Ok(ids)
        };
        let (timeout, failures) = (self.client().timeout(), Default::default());
        let result = tokio::time::timeout(timeout, collect_ids).await;
        result.unwrap_or(Err(ClientError::Timeout { timeout, failures }))
    }

    /// `id` must come from the ledger. Only the bank's aliases are certain to be current.
    pub async fn get_bank(&self, id: BankId) -> Result<Bank, ClientError> {
        if let Some(bank) = lock_cache(&self.banks).get(&id) {
            return Ok(bank.clone());
        }
        let bank = self.client().get_bank(id).await?;
        let bank = bank.ok_or(ClientError::InvalidAnswer(
            "the ledger names an unregistered bank",
        ))?;
        insert_bounded(&self.banks, id, bank.clone());
        Ok(bank)
    }

    /// Returns the bank that an alias of `id` named before `id` registered, if there was one.
    pub async fn find_head_office(&self, id: BankId) -> Result<Option<BankId>, ClientError> {
        if id < self.client().cluster().genesis_directory().next_bank_id() {
            return Ok(None);
        }
        if let Some(head_office) = lock_cache(&self.head_offices).get(&id) {
            return Ok(*head_office);
        }
        let mut head_office = None;
        for alias in self.get_bank(id).await?.aliases() {
            let alias = alias.as_str().to_ascii_uppercase();
            if is_bic(&alias)
                && let party = &alias[..BIC_PARTY_LENGTH]
                && let Some(bank) = self.client().find_bank(party).await?
                && bank.id < id
                && (bank.bic).is_some_and(|bic| bic.as_str().starts_with(party))
            {
                head_office = Some(bank.id);
            }
        }
        insert_bounded(&self.head_offices, id, head_office);
        Ok(head_office)
    }

    /// Returns the result of [`Self::find_head_office`] for each of `ids` that has one.
    pub async fn find_head_offices(
        &self,
        mut ids: Vec<BankId>,
    ) -> Result<HeadOffices, ClientError> {
        let first_new_id = self.client().cluster().genesis_directory().next_bank_id();
        ids.retain(|id| *id >= first_new_id);
        ids.sort_unstable();
        ids.dedup();
        let lookups: Vec<_> = ids.iter().map(|id| self.find_head_office(*id)).collect();
        let lookups = stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        let head_offices: Vec<_> = lookups.try_collect().await?;
        let pairs = ids.into_iter().zip(head_offices);
        Ok(pairs.filter_map(|(id, it)| Some((id, it?))).collect())
    }

    pub async fn get_counterparty(
        &self,
        entry: &AccountEntry,
    ) -> Result<Option<Bank>, ClientError> {
        match entry.counterparty {
            Some(id) => self.get_bank(id).await.map(Some),
            None => Ok(None),
        }
    }
}

fn lock_cache<T>(cache: &Mutex<T>) -> MutexGuard<'_, T> {
    cache.lock().unwrap_or_else(PoisonError::into_inner)
}

fn insert_bounded<K: Eq + Hash, V>(cache: &Mutex<HashMap<K, V>>, key: K, value: V) {
    let mut cache = lock_cache(cache);
    if cache.len() >= MAX_CACHED_COUNT {
        cache.clear();
    }
    cache.insert(key, value);
}
