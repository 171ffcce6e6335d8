//! Verified account statements.
//!
//! An ordered read fixes the account's entry count and balance at one height. Entries up to that
//! count never change, so they are fetched unordered, and f+1 nodes must send the same page. The
//! reader also checks that the sequence numbers have no gap and that the balances add up.

use std::ops::Range;
use std::time::Duration;

use dimora_types::{
    AccountEntry, AccountState, Balance, Currency, Height, MAX_PAGE_ENTRY_COUNT, Outcome, Query,
    Refusal, TimeFalls, Timestamp,
};

use crate::agreement::PruningQuorum;
use crate::client::{Client, Verified, read_wall_clock};
use crate::error::ClientError;

/// Up to this lag behind the client's clock, ledger time counts as right.
const MAX_LEDGER_TIME_LAG: Duration = Duration::from_secs(5);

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
    client: Client,
    account: AccountState,
    height: Height,
    time: Timestamp,
    /// How far `time` was behind the client's clock.
    lag: Duration,
    /// The sequence number of the last entry that was read or skipped.
    position: u64,
    /// The balance after that entry, if it was read.
    balance: Option<Balance>,
}

/// Where a search by time continues after a pruned entry that is not known to be before that time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchSide {
    /// Pruning takes the oldest entries, so this is tried first.
    Later,
    /// Damage can take entries that follow stored ones.
    Earlier,
}

/// The ledger takes the present as right, so slow clocks move the entries of the last `lag` before
/// their fall to its time. The factor covers the delay of the read that has measured `lag`.
fn is_within_lag(fall_time: Timestamp, time: Timestamp, lag: Duration) -> bool {
    time.duration_since(fall_time) / 2 <= lag
}

impl Client {
    /// Starts a statement that reflects every transfer that has a receipt by now.
    pub async fn open_statement(&self, currency: Currency) -> Result<StatementReader, ClientError> {
        // It is read first, so that a slow answer does not count as lag.
        let wall_time = read_wall_clock();
        let reader = StatementReader::new(self.clone(), &self.get_accounts().await?, currency);
        Ok(StatementReader {
            lag: wall_time.duration_since(reader.time),
            ..reader
        })
    }
}

impl StatementReader {
    pub(crate) fn new(
        client: Client,
        accounts: &Verified<Vec<AccountState>>,
        currency: Currency,
    ) -> Self {
        let account = accounts
            .value
            .iter()
            .find(|account| account.currency == currency);
        let account = account.copied().unwrap_or(AccountState::new(currency));
        let (height, time) = (accounts.height(), accounts.receipt.time());
        Self {
            client,
            account,
            height,
            time,
            lag: Duration::ZERO,
            position: 0,
            balance: None,
        }
    }

    /// The account at [`Self::height`].
    pub fn account(&self) -> &AccountState {
        &self.account
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// The ledger time at [`Self::height`].
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// The sequence number after which the next page starts.
    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn is_finished(&self) -> bool {
        self.position == self.account.entry_count
    }

    /// Continues after entry `sequence`. Entries are numbered from 1, so 0 is the start.
    pub fn seek_after(&mut self, sequence: u64) -> Result<(), ClientError> {
        let (bank, entry_count) = (self.client.bank()?, self.account.entry_count);
        if sequence > entry_count {
            return Err(ClientError::CursorBeyondEnd {
                bank,
                sequence,
                entry_count,
            });
        }
        (self.position, self.balance) = (sequence, None);
        Ok(())
    }

    /// Returns the number of entries whose ledger time is before `time`, by binary search. An entry
    /// of a clock error counts at its [corrected time](dimora_types::TimeFalls::correct_time). It fails with
    /// [`ClientError::PeriodPruned`] only if an entry at or after `time` may be pruned, and with
    /// [`ClientError::SlowLedgerTime`] if `time` follows a fall that the client's clock contradicts.
    pub async fn count_entries_before(&self, time: Timestamp) -> Result<u64, ClientError> {
        let (falls, lag) = self.read_time_falls().await?;
        let is_disputed = |(_, fall_time): &(Height, Timestamp)| {
            *fall_time < time && is_within_lag(*fall_time, time, lag)
        };
        if lag > MAX_LEDGER_TIME_LAG && falls.as_slice().iter().any(is_disputed) {
            return Err(ClientError::SlowLedgerTime { lag });
        }
        let error = match self.search_entries(&falls, time, SearchSide::Later).await {
            Err(error) if error.is_pruned() => error,
            count => return count,
        };
        let error = match self.search_entries(&falls, time, SearchSide::Earlier).await {
            Ok(count) => return Ok(count),
            Err(earlier_error @ ClientError::PeriodPruned { .. }) => earlier_error,
            Err(_) => error,
        };
        Err(self.complete_pruning_error(&falls, error).await)
    }

    /// Like [`Self::count_entries_before`], but it returns at least `after`, and needs none of the
    /// first `after` entries if the next one is at or after `time`.
    pub async fn find_start(&self, after: u64, time: Timestamp) -> Result<u64, ClientError> {
        let error = match self.count_entries_before(time).await {
            Err(error) if error.is_pruned() && after > 0 => error,
            count => return Ok(count?.max(after)),
        };
        if after >= self.account.entry_count {
            return Ok(after);
        }
        let (falls, _) = self.read_time_falls().await?;
        match self.fetch_entries(after..after + 1).await {
            Ok(next) if falls.correct_time(next[0].height, next[0].time) >= time => Ok(after),
            _ => Err(error),
        }
    }

    /// Returns true if [`Self::time`] lags the client's clock and is near a fall, so that entries
    /// of this statement may be later than it.
    pub async fn is_time_disputed(&self) -> Result<bool, ClientError> {
        if self.lag <= MAX_LEDGER_TIME_LAG {
            return Ok(false);
        }
        let (falls, _) = self.read_time_falls().await?;
        Ok((falls.as_slice().iter()).any(|fall| is_within_lag(fall.1, self.time, self.lag)))
    }

    /// Returns the error for a page that has failed with [`Refusal::Pruned`]. If the nodes can tell
    /// where the stored entries start, that is [`ClientError::PeriodPruned`].
    pub async fn explain_pruning(&self) -> ClientError {
        let page_end = self.position + MAX_PAGE_ENTRY_COUNT as u64;
        let page = self.position..page_end.min(self.account.entry_count);
        let check = async {
            let sequence = self.find_readable_start(page).await?;
            if sequence > self.position {
                self.check_pruned_entry(sequence, Timestamp(0)).await?;
            }
            Ok(())
        };
        match (check.await, self.read_time_falls().await) {
            (Err(error), Ok((falls, _))) => self.complete_pruning_error(&falls, error).await,
            (_, Err(error)) => error,
            (Ok(()), _) => ClientError::Refused(Refusal::Pruned),
        }
    }

    /// Returns the falls, and how far ledger time in the same block was behind the client's clock.
    async fn read_time_falls(&self) -> Result<(TimeFalls, Duration), ClientError> {
        let wall_time = read_wall_clock();
        let extract_falls = |outcome: &Outcome| match outcome {
            Outcome::TimeFalls(falls) => Some(falls.clone()),
            _ => None,
        };
        let falls = self.client.read(Query::TimeFalls, extract_falls).await?;
        Ok((falls.value, wall_time.duration_since(falls.receipt.time())))
    }

    async fn search_entries(
        &self,
        falls: &TimeFalls,
        time: Timestamp,
        side: SearchSide,
    ) -> Result<u64, ClientError> {
        let entry_count = self.account.entry_count;
        let (mut low, mut high) = (0, entry_count);
        let (mut is_last_pruned, mut is_next_pruned) = (false, false);
        while low < high {
            // Most periods end after the last entry.
            let middle = match (low, high) == (0, entry_count) {
                true => high - 1,
                false => low + (high - low) / 2,
            };
            let entry_time = match self.probe_entry(middle, time).await {
                Ok(entries) => Some(falls.correct_time(entries[0].height, entries[0].time)),
                Err(ClientError::Refused(Refusal::Pruned)) => None,
                Err(error) => return Err(error),
            };
            let is_before = match entry_time {
                Some(entry_time) => entry_time < time,
                None => side == SearchSide::Later || self.is_known_before(middle, time).await?,
            };
            if is_before {
                (low, is_last_pruned) = (middle + 1, entry_time.is_none());
            } else {
                (high, is_next_pruned) = (middle, entry_time.is_none());
            }
        }
        if is_next_pruned {
            self.check_pruned_entry(high + 1, time).await?;
            return Err(ClientError::Refused(Refusal::Pruned));
        }
        // The search has assumed that each pruned entry is earlier, and the last one decides that.
        if is_last_pruned {
            self.check_pruned_entry(low, time).await?;
            // That check uses the time of the oldest block, which is too early after a fall.
            if let Some((height, _)) = falls.as_slice().iter().find(|fall| fall.1 >= time) {
                self.client
                    .fetch_certificate(height.saturating_sub(1).max(1))
                    .await?;
            }
        }
        Ok(low)
    }

    /// Succeeds if entry `sequence` is before `time`. Otherwise it names a usable start if it can.
    async fn check_pruned_entry(&self, sequence: u64, time: Timestamp) -> Result<(), ClientError> {
        let (client, currency) = (&self.client, self.account.currency);
        let check = client.check_entry_before(currency, sequence, time, client.get_bound_timeout());
        check.await
    }

    /// Fetches the entry at `index`, unless f+1 nodes have pruned it and it is before `time`. A node
    /// that is down may hold such an entry, so a conclusive answer about it may never come.
    async fn probe_entry(
        &self,
        index: u64,
        time: Timestamp,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        let (client, currency) = (&self.client, self.account.currency);
        let result = client
            .fetch_entries(currency, index..index + 1, PruningQuorum::Weak)
            .await;
        if !result.as_ref().is_err_and(ClientError::is_pruned) {
            return result;
        }
        match self.is_known_before(index, time).await? {
            true => result,
            false => self.fetch_entries(index..index + 1).await,
        }
    }

    /// Returns true if f+1 nodes know that the entry at `index` is before `time`.
    async fn is_known_before(&self, index: u64, time: Timestamp) -> Result<bool, ClientError> {
        let (client, currency) = (&self.client, self.account.currency);
        let check = client.check_entry_before(currency, index + 1, time, Duration::ZERO);
        match check.await {
            Err(error) if error.is_pruned() => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Makes a [`ClientError::PeriodPruned`] name the last pruned entry instead of any. Some entries,
    /// such as an acceptance, outlast their block, so a readable entry can precede pruned ones.
    async fn complete_pruning_error(&self, falls: &TimeFalls, error: ClientError) -> ClientError {
        let ClientError::PeriodPruned {
            last_sequence,
            oldest_time,
        } = error
        else {
            return error;
        };
        let find_last_sequence = async {
            let search = |side| self.search_entries(falls, oldest_time, side);
            let end = match search(SearchSide::Later).await {
                Err(error) if error.is_pruned() => search(SearchSide::Earlier).await.or(Err(error)),
                end => end,
            };
            self.find_readable_start(last_sequence..end?).await
        };
        match find_last_sequence.await {
            Ok(last_sequence) => ClientError::PeriodPruned {
                last_sequence,
                oldest_time,
            },
            Err(error) => error,
        }
    }

    /// Returns the lowest index in `range` from which none of its entries is pruned, or its end.
    ///
    /// It reads pages backwards from the end, since any number of readable entries can precede a
    /// pruned one, and bisects the first page that fails.
    async fn find_readable_start(&self, range: Range<u64>) -> Result<u64, ClientError> {
        let mut high = range.end.max(range.start);
        let mut low = loop {
            if high == range.start {
                return Ok(high);
            }
            let page_start = (range.start).max(high.saturating_sub(MAX_PAGE_ENTRY_COUNT as u64));
            match self.fetch_entries(page_start..high).await {
                Ok(_) => high = page_start,
                Err(ClientError::Refused(Refusal::Pruned)) => break page_start + 1,
                Err(error) => return Err(error),
            }
        };
        while low < high {
            let middle = low + (high - low) / 2;
            match self.fetch_entries(middle..high).await {
                Ok(_) => high = middle,
                Err(ClientError::Refused(Refusal::Pruned)) => low = middle + 1,
                Err(error) => return Err(error),
            }
        }
        Ok(low)
    }

    /// Reads the next 1 to `max_entry_count` entries, and at most 1,000. At the end it returns a
    /// page without entries. After an error or a cancellation the position is unchanged.
    ///
    /// A page can take several queries, and the client's timeout applies to each.
    pub async fn read_page(
        &mut self,
        max_entry_count: usize,
    ) -> Result<StatementPage, ClientError> {
        let end = self.position + max_entry_count.clamp(1, MAX_PAGE_ENTRY_COUNT) as u64;
        let entries = self.fetch_entries(self.position..end.min(self.account.entry_count));
        let entries = entries.await?;
        self.accept_page(entries)
    }

    /// Reads as many entries as one query returns. The statement must not be finished. It fails with
    /// [`Refusal::Pruned`] only if the very next entry is pruned.
    pub(crate) async fn read_short_page(&mut self) -> Result<StatementPage, ClientError> {
        let (client, currency) = (&self.client, self.account.currency);
        let mut count = (self.account.entry_count - self.position).min(MAX_PAGE_ENTRY_COUNT as u64);
        loop {
            let range = self.position..self.position + count;
            let entries = client.fetch_first_entries(currency, range, PruningQuorum::Conclusive);
            match entries.await {
                Err(ClientError::Refused(Refusal::Pruned)) if count > 1 => count /= 2,
                entries => return self.accept_page(entries?),
            }
        }
    }

    /// Checks the balances of the next `entries`, and moves past them.
    fn accept_page(&mut self, entries: Vec<AccountEntry>) -> Result<StatementPage, ClientError> {
        let count = entries.len() as u64;
        let remaining_count = self.account.entry_count - self.position;
        let imbalance = || ClientError::InvalidAnswer("the balances of a statement do not add up");
        let opening_balance = match (self.balance, entries.first()) {
            (Some(balance), _) => balance,
            (None, None) => self.account.balance,
            (None, Some(first)) => first
                .balance
                .checked_add(-first.balance_change())
                .ok_or_else(imbalance)?,
        };
        let closing_balance = entries
            .iter()
            .try_fold(opening_balance, |balance, entry| {
                balance
                    .checked_add(entry.balance_change())
                    .filter(|sum| *sum == entry.balance)
            })
            .filter(|balance| count < remaining_count || *balance == self.account.balance)
            .ok_or_else(imbalance)?;
        (self.position, self.balance) = (self.position + count, Some(closing_balance));
        Ok(StatementPage {
            opening_balance,
            closing_balance,
            entries,
        })
    }

    async fn fetch_entries(&self, range: Range<u64>) -> Result<Vec<AccountEntry>, ClientError> {
        let currency = self.account.currency;
        (self
            .client
            .fetch_entries(currency, range, PruningQuorum::Conclusive))
        .await
    }
}
