//! Verified account statements.
//!
//! An ordered read fixes the account's entry count and balance at one height. Entries up to that
//! count never change, so they are fetched unordered, and f+1 nodes must send the same page. The
//! reader also checks that the sequence numbers have no gap and that the balances add up.

use std::ops::Range;
use std::sync::Arc;

use dimora_types::{
    AccountEntry, AccountState, Balance, BlockCertificate, BlockCertificateError, Currency, Height,
    MAX_PAGE_ENTRY_COUNT, Timestamp,
};

use crate::agreement::PruningQuorum;
use crate::client::{Client, Verified};
use crate::cursor::{AccountId, Cursor, Position};
use crate::error::ClientError;
use crate::history::AccountHistory;

/// Consecutive entries: the opening balance plus the entries is the closing balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementPage {
    pub opening_balance: Balance,
    pub closing_balance: Balance,
    pub entries: Vec<AccountEntry>,
}

/// Reads one account's history as of one block, oldest entry first.
///
/// ```no_run
/// # async fn run(client: dimora_client::Client) -> Result<(), dimora_client::ClientError> {
/// let mut statement = client.open_statement(dimora_types::Currency::EUR).await?;
/// while !statement.is_finished() {
///     for entry in statement.read_page(1000).await?.entries {
///         println!("{} {}", entry.id, entry.balance.format(entry.currency));
///     }
/// }
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct StatementReader {
    pub(crate) history: AccountHistory,
    account: AccountState,
    /// Of the block at which `account` was read.
    certificate: Arc<BlockCertificate>,
    /// After the last entry that was read or skipped.
    pub(crate) position: Position,
    /// The balance after that entry, if it was read.
    balance: Option<Balance>,
    /// False if `account` has a later entry count than its balance.
    has_closing_balance: bool,
}

impl Client {
    /// Starts a statement that reflects every transfer that has a receipt by now.
    /// [`Self::open_period`] selects a part of it.
    pub async fn open_statement(&self, currency: Currency) -> Result<StatementReader, ClientError> {
        StatementReader::new(self, &self.get_accounts().await?, currency)
    }
}

impl StatementReader {
    /// Like [`Client::open_statement`], as of the read that has returned `accounts`.
    pub fn new(
        client: &Client,
        accounts: &Verified<Vec<AccountState>>,
        currency: Currency,
    ) -> Result<Self, ClientError> {
        let mut states = accounts.value.iter().copied();
        let account = states.find(|account| account.currency == currency);
        let account = account.unwrap_or(AccountState::new(currency));
        let cluster = client.cluster();
        let history = AccountHistory {
            client: client.clone(),
            account: AccountId {
                cluster_id: *cluster.cluster_id(),
                bank: client.bank()?,
                currency,
                era: cluster.committee().era().record.era,
            },
            entry_count: account.entry_count,
        };
        Ok(Self {
            history,
            account,
            certificate: accounts.receipt.certificate.clone(),
            position: Position::default(),
            balance: None,
            has_closing_balance: true,
        })
    }

    /// Returns a feed's reader from `position` up to `entry_count`, which f+1 nodes have reached.
    pub(crate) fn from_entry_count(
        client: &Client,
        accounts: &Verified<Vec<AccountState>>,
        currency: Currency,
        position: Position,
        entry_count: u64,
    ) -> Result<Self, ClientError> {
        let mut reader = Self::new(client, accounts, currency)?;
        reader.account.entry_count = entry_count;
        reader.history.entry_count = entry_count;
        reader.position = position;
        reader.has_closing_balance = false;
        Ok(reader)
    }

    /// The account at [`Self::height`].
    pub fn account(&self) -> &AccountState {
        &self.account
    }

    pub fn height(&self) -> Height {
        self.certificate.header.height
    }

    /// The ledger time at [`Self::height`].
    pub fn time(&self) -> Timestamp {
        self.certificate.header.time
    }

    /// The sequence number after which the next page starts.
    pub fn position(&self) -> u64 {
        self.position.sequence
    }

    pub fn is_finished(&self) -> bool {
        self.position() == self.account.entry_count
    }

    /// Continues after entry `sequence`. Entries are numbered from 1, so 0 is the start.
    ///
    /// If a resumption may have used `sequence` for another entry, the next read fails with
    /// [`ClientError::AmbiguousPosition`].
    pub fn seek_after(&mut self, sequence: u64) -> Result<(), ClientError> {
        self.seek_to_position(Position::from_sequence(sequence, 0))
    }

    /// Like [`Self::seek_after`], for a `sequence` that is from this reader, and not from an earlier era.
    pub fn seek_after_current_entry(&mut self, sequence: u64) -> Result<(), ClientError> {
        self.seek_to_position(Position::from_sequence(sequence, self.history.account.era))
    }

    /// Continues after `cursor`, unless that counts another history of the account.
    pub async fn seek_to_cursor(&mut self, cursor: &Cursor) -> Result<(), ClientError> {
        let mut reader = self.clone();
        let position = cursor.0.get(&self.account.currency);
        reader.seek_to_position(position.cloned().unwrap_or_default())?;
        reader.verify_previous_entry().await?;
        *self = reader;
        Ok(())
    }

    /// Returns the cursor of [`Self::position`], for a later statement or the feed.
    pub async fn get_cursor(&mut self) -> Result<Cursor, ClientError> {
        if !self.position.has_entry_check() {
            self.verify_previous_entry().await?;
        }
        Ok(Cursor(
            [(self.account.currency, self.position.clone())].into(),
        ))
    }

    /// Verifies those checks of `position` that need no query.
    pub(crate) fn seek_to_position(&mut self, mut position: Position) -> Result<(), ClientError> {
        let AccountId { bank, currency, .. } = self.history.account;
        let entry_count = self.account.entry_count;
        let sequence = position.sequence;
        let cluster = self.history.client.cluster();
        let may_be_rolled_back =
            position.has_checks() || position.find_rollback(cluster.committee()).is_some();
        let actual = if sequence == entry_count {
            Position::from_balance(&self.history.account, sequence, self.account.balance)
        } else {
            Position::from_account(&self.history.account, sequence)
        };
        position.verify(actual, currency)?;
        if sequence > entry_count && may_be_rolled_back {
            return Err(ClientError::RolledBack { currency, sequence });
        }
        if sequence > entry_count {
            return Err(ClientError::CursorBeyondEnd {
                bank,
                sequence,
                entry_count,
            });
        }
        self.position = position;
        self.balance = None;
        Ok(())
    }

    /// Verifies the position against the entry before it, unless f+1 nodes have pruned that, and
    /// against the resumptions since its era.
    pub(crate) async fn verify_previous_entry(&mut self) -> Result<(), ClientError> {
        let Some(index) = self.position().checked_sub(1) else {
            return Ok(());
        };
        let entry = self.history.fetch_entry(index, PruningQuorum::Weak).await;
        let cluster = self.history.client.cluster();
        self.check_era()?;
        let entry = entry?;
        // The entry check identifies the history in any era.
        let is_identified = entry.is_some() && self.position.has_entry_check();
        if let Some(record) = self.position.find_rollback(cluster.committee())
            && !is_identified
            && !(self.is_previous_entry_kept(entry.as_ref(), record.base_height())).await?
        {
            return Err(ClientError::AmbiguousPosition {
                currency: self.account.currency,
                sequence: self.position(),
                base_height: record.base_height(),
                current_era: cluster.committee().era().record.era,
            });
        }
        if let Some(entry) = entry {
            self.verify_entry(&entry)?;
        }
        self.position.confirm_era(cluster.committee());
        Ok(())
    }

    /// Returns true if the entry before the position is known to be in no block after `base_height`.
    /// `entry` is `None` if f+1 nodes have pruned it.
    async fn is_previous_entry_kept(
        &self,
        entry: Option<&AccountEntry>,
        base_height: Height,
    ) -> Result<bool, ClientError> {
        let (sequence, history) = (self.position(), &self.history);
        let is_kept = |entry: &AccountEntry| entry.height <= base_height;
        if let Some(entry) = entry {
            return Ok(is_kept(entry));
        }
        if sequence < history.entry_count {
            let next_entry = history.fetch_entry(sequence, PruningQuorum::Weak).await?;
            if next_entry.as_ref().is_some_and(is_kept) {
                return Ok(true);
            }
        }
        // Nodes prune in order, so those that store the era's first block store all of its entries.
        match history.client.fetch_certificate(base_height + 1).await {
            Err(error) if error.is_pruned() => return Ok(false),
            result => result?,
        };
        let entry = history.fetch_entry(sequence - 1, PruningQuorum::Conclusive);
        Ok(entry.await?.as_ref().is_none_or(is_kept))
    }

    /// Fails if a resumption since the position's era may have used its sequence number again.
    pub(crate) async fn verify_position_era(&mut self) -> Result<(), ClientError> {
        let cluster = self.history.client.cluster();
        if self.position.find_rollback(cluster.committee()).is_some() {
            self.verify_previous_entry().await?;
        }
        Ok(())
    }

    fn verify_entry(&mut self, entry: &AccountEntry) -> Result<(), ClientError> {
        let actual = Position::from_entry(&self.history.account, entry);
        self.position.verify(actual, self.account.currency)
    }

    /// Reads the next `max_entry_count` entries, at least 1 and at most 1,000, or all that remain. If the
    /// nodes no longer store one of them, it fails with [`ClientError::PeriodPruned`]. After an error or
    /// a cancellation the position is unchanged.
    ///
    /// A page can take several queries, and the client's timeout applies to each.
    pub async fn read_page(
        &mut self,
        max_entry_count: usize,
    ) -> Result<StatementPage, ClientError> {
        self.verify_position_era().await?;
        let end = self.position() + max_entry_count.clamp(1, MAX_PAGE_ENTRY_COUNT) as u64;
        let mut unread = self.position()..end.min(self.account.entry_count);
        let mut entries = Vec::new();
        while !unread.is_empty() {
            // The nodes of a later era may never have these entries, so its error comes first.
            let page = self.history.fetch_stored_entries(unread.clone()).await;
            entries.append(&mut page.or_else(|error| self.check_era().and(Err(error)))?);
            unread.start = self.position() + entries.len() as u64;
        }
        self.check_era()?;
        self.accept_page(entries)
    }

    /// Returns the entries at `indexes`, of which the first entry has 0, and keeps the position. It
    /// returns `None` once f+1 nodes have pruned one, so it never waits for a node that may hold it.
    pub async fn read_unpruned_entries(
        &self,
        mut indexes: Range<u64>,
    ) -> Result<Option<Vec<AccountEntry>>, ClientError> {
        let mut entries = Vec::new();
        while !indexes.is_empty() {
            let page = (self.history).fetch_first_entries(indexes.clone(), PruningQuorum::Weak);
            let page = page.await;
            self.check_era()?;
            let mut page = match page {
                Ok(Some(page)) => page,
                Err(error) if !error.is_pruned() => return Err(error),
                _ => return Ok(None),
            };
            indexes.start += page.len() as u64;
            entries.append(&mut page);
        }
        Ok(Some(entries))
    }

    /// A resumption that has removed the statement's block uses its entries' numbers again.
    fn check_era(&self) -> Result<(), ClientError> {
        let cluster = self.history.client.cluster();
        if cluster.era_id() != cluster.cluster_id()
            && let Err(BlockCertificateError::RolledBack { .. }) =
                self.certificate.verify(cluster.committee())
        {
            return Err(ClientError::RolledBack {
                currency: self.account.currency,
                sequence: self.account.entry_count,
            });
        }
        Ok(())
    }

    /// Reads as many entries as one query returns. The statement must not be finished.
    ///
    /// A feed outlives a restore of the cluster, so the query starts with the entry before the position,
    /// which shows that the history is still the same.
    pub(crate) async fn read_short_page(&mut self) -> Result<StatementPage, ClientError> {
        self.verify_position_era().await?;
        let end = self.account.entry_count;
        if self.position.has_entry_check() {
            let range = self.position() - 1..end;
            match self
                .history
                .fetch_first_entries(range, PruningQuorum::Weak)
                .await?
            {
                Some(mut entries) => {
                    self.verify_entry(&entries.remove(0))?;
                    return self.accept_page(entries);
                }
                None => self.verify_previous_entry().await?,
            }
        }
        let entries = self
            .history
            .fetch_stored_entries(self.position()..end)
            .await?;
        self.accept_page(entries)
    }

    /// Like [`Self::read_short_page`], from `entries` on which f+1 nodes agree. Returns `None` unless
    /// they include the entry before the position and the one after it.
    pub(crate) fn accept_agreed_entries(
        &mut self,
        entries: &[AccountEntry],
    ) -> Result<Option<StatementPage>, ClientError> {
        let next_sequence = self.position() + 1;
        let Some(next_index) = entries.iter().position(|it| it.sequence == next_sequence) else {
            return Ok(None);
        };
        match next_index.checked_sub(1) {
            Some(index) => self.verify_entry(&entries[index])?,
            None if next_sequence > 1 => return Ok(None),
            None => {}
        }
        self.accept_page(entries[next_index..].to_vec()).map(Some)
    }

    /// Checks the balances of the next `entries`, and moves past them.
    fn accept_page(&mut self, entries: Vec<AccountEntry>) -> Result<StatementPage, ClientError> {
        let is_last_page = self.has_closing_balance
            && self.position() + entries.len() as u64 == self.account.entry_count;
        let imbalance = || ClientError::InvalidAnswer("the balances of a statement do not add up");
        let opening_balance = match (self.balance, entries.first()) {
            (Some(balance), _) => balance,
            (None, None) => self.account.balance,
            (None, Some(first)) => first
                .balance
                .checked_add(-first.balance_change())
                .ok_or_else(imbalance)?,
        };
        let account = &self.history.account;
        let actual = Position::from_balance(account, self.position(), opening_balance);
        self.position.verify(actual, account.currency)?;
        let closing_balance = entries
            .iter()
            .try_fold(opening_balance, |balance, entry| {
                balance
                    .checked_add(entry.balance_change())
                    .filter(|sum| *sum == entry.balance)
            })
            .filter(|balance| !is_last_page || *balance == self.account.balance)
            .ok_or_else(imbalance)?;
        if let Some(last) = entries.last() {
            self.position = Position::from_entry(account, last);
        }
        self.balance = Some(closing_balance);
        Ok(StatementPage {
            opening_balance,
            closing_balance,
            entries,
        })
    }
}
