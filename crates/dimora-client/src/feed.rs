//! The feed of incoming credits, which resumes from a cursor with no gap or repeat.
//!
//! It starts with an ordered read of the entry counts. After that the nodes report new counts, so
//! an idle feed orders nothing, and the entries are those that f+1 nodes send alike.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;

use dimora_types::{AccountEntry, AccountState, Currency, Direction, Height, MAX_PAGE_ENTRY_COUNT};

use crate::client::{Client, Verified};
use crate::entry_counts::{Counts, EntryCountWatch};
use dimora_dispatch::ClientError;

/// A position in the feed: the last entry consumed of each account. Its text is `EUR:12,USD:3`, or
/// `start` for the default, which precedes every entry. After a resumption it ends with the era, as
/// in `EUR:12@1`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    counts: Counts,
    era: u32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a cursor such as `start` or `EUR:12,USD:3`")]
pub struct InvalidCursor(String);

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: Vec<_> = self
            .counts
            .iter()
            .map(|(code, count)| format!("{code}:{count}"))
            .collect();
        formatter.write_str(&if parts.is_empty() {
            "start".to_owned()
        } else {
            parts.join(",")
        })?;
        if self.era > 0 {
            write!(formatter, "@{}", self.era)?;
        }
        Ok(())
    }
}

impl FromStr for Cursor {
    type Err = InvalidCursor;

    fn from_str(text: &str) -> Result<Self, InvalidCursor> {
        let mut cursor = Self::default();
        let (positions, era) = text.split_once('@').unwrap_or((text, "0"));
        cursor.era = era.parse().map_err(|_| InvalidCursor(text.to_owned()))?;
        let mut add_part = |part: &str| {
            let (currency, sequence) = part.split_once(':')?;
            cursor
                .counts
                .insert(currency.parse().ok()?, sequence.parse().ok()?)
                .is_none()
                .then_some(())
        };
        if positions != "start" {
            positions
                .split(',')
                .try_for_each(&mut add_part)
                .ok_or(InvalidCursor(text.to_owned()))?;
        }
        Ok(cursor)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credit {
    /// Its `kind` tells booked money from the reservation or release of a two-phase transfer.
    pub entry: AccountEntry,
    /// Store it in the transaction that processes `entry`, and resume from it after a restart.
    pub cursor: Cursor,
}

/// The credits of one bank, in ledger order within each currency.
///
/// ```no_run
/// # async fn run(client: dimora_client::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let mut feed = client.watch_credits("EUR:12".parse()?);
/// loop {
///     let credit = feed.read_credit().await?;
///     println!("{} arrived; resume from {}", credit.entry.id, credit.cursor);
/// }
/// # }
/// ```
pub struct CreditFeed {
    client: Client,
    cursor: Cursor,
    includes_debits: bool,
    /// The number of entries that each account is known to have. `None` until an ordered read.
    counts: Option<Counts>,
    count_watch: EntryCountWatch,
    /// The rest of the last page.
    entries: VecDeque<AccountEntry>,
    last_currency: Option<Currency>,
}

impl Client {
    /// Returns the feed of the credits after `cursor`.
    pub fn watch_credits(&self, cursor: Cursor) -> CreditFeed {
        CreditFeed {
            client: self.clone(),
            cursor,
            includes_debits: false,
            counts: None,
            count_watch: EntryCountWatch::new(self.clone()),
            entries: VecDeque::new(),
            last_currency: None,
        }
    }

    /// Returns the feed of all entries after the returned height.
    pub(crate) async fn watch_entries_from_now(&self) -> Result<(CreditFeed, Height), ClientError> {
        let accounts = self.get_accounts().await?;
        let counts = collect_counts(&accounts.value);
        let mut feed = self
            .watch_credits(self.build_cursor(&accounts))
            .with_debits(true);
        feed.counts = Some(counts);
        Ok((feed, accounts.height()))
    }

    /// Returns the cursor that follows every entry so far.
    pub async fn get_latest_cursor(&self) -> Result<Cursor, ClientError> {
        Ok(self.build_cursor(&self.get_accounts().await?))
    }

    fn build_cursor(&self, accounts: &Verified<Vec<AccountState>>) -> Cursor {
        Cursor {
            counts: collect_counts(&accounts.value),
            era: self.find_request_era(&accounts.request),
        }
    }
}

fn collect_counts(accounts: &[AccountState]) -> Counts {
    let counts = accounts.iter().map(|it| (it.currency, it.entry_count));
    counts.collect()
}

impl CreditFeed {
    /// Also lists the entries in which the bank is the payer, such as the outcome of its two-phase
    /// transfers.
    pub fn with_debits(self, includes_debits: bool) -> Self {
        Self {
            includes_debits,
            ..self
        }
    }

    /// Waits for the next credit. After an error or a cancellation, call it again: nothing is lost.
    pub async fn read_credit(&mut self) -> Result<Credit, ClientError> {
        loop {
            match self.take_credit() {
                Some(credit) => return Ok(credit),
                None => self.fetch_page().await?,
            }
        }
    }

    /// Like [`Self::read_credit`], but also returns the further credits that have been fetched.
    pub async fn read_credits(&mut self) -> Result<Vec<Credit>, ClientError> {
        let mut credits = vec![self.read_credit().await?];
        credits.extend(std::iter::from_fn(|| self.take_credit()));
        Ok(credits)
    }

    fn take_credit(&mut self) -> Option<Credit> {
        if self.client.get_era() != self.cursor.era {
            self.entries.clear();
        }
        loop {
            let entry = self.entries.pop_front()?;
            self.cursor.counts.insert(entry.currency, entry.sequence);
            if self.includes_debits || entry.direction == Direction::Credit {
                let cursor = self.cursor.clone();
                return Some(Credit { entry, cursor });
            }
        }
    }

    /// Fetches a page if there are unread entries, and otherwise waits until there are.
    async fn fetch_page(&mut self) -> Result<(), ClientError> {
        if !self.count_watch.has_current_keys() {
            self.discard_counts();
        }
        let is_current = self.client.get_era() == self.cursor.era;
        let Some(counts) = self.counts.as_mut().filter(|_| is_current) else {
            return self.read_counts().await;
        };
        let get_position = |currency| {
            self.cursor
                .counts
                .get(currency)
                .copied()
                .unwrap_or_default()
        };
        let unread = (counts.iter()).filter(|(currency, count)| **count > get_position(currency));
        // The accounts take turns, so that a busy one does not hold up the others.
        let next = unread.min_by_key(|(currency, _)| Some(**currency) <= self.last_currency);
        if let Some((currency, count)) = next {
            let position = get_position(currency);
            let page_count = (count - position).min(MAX_PAGE_ENTRY_COUNT as u64);
            self.entries = (self.count_watch).list_agreed_entries(*currency, position + 1..=*count);
            if self.entries.is_empty() {
                let page = self.client.fetch_entries(*currency, position, page_count);
                self.entries = page.await?.into();
            }
            self.last_currency = Some(*currency);
            return Ok(());
        }
        let bank = self.client.bank()?;
        let new_counts = tokio::select! {
            new_counts = self.count_watch.wait_for_counts(bank, counts) => new_counts,
            () = self.client.wait_for_era_end(self.cursor.era) => None,
        };
        match new_counts {
            Some(new_counts) => counts.extend(new_counts),
            None => self.counts = None,
        }
        Ok(())
    }

    /// Drops all answers to polls, so that an ordered read comes next.
    fn discard_counts(&mut self) {
        (self.counts, self.count_watch) = (None, EntryCountWatch::new(self.client.clone()));
    }

    async fn read_counts(&mut self) -> Result<(), ClientError> {
        let Cursor { counts, era } = self.client.get_latest_cursor().await?;
        if let Some(kept_height) = self.client.find_kept_height(self.cursor.era) {
            let mut kept = Cursor {
                era,
                ..self.cursor.clone()
            };
            for (currency, count) in &mut kept.counts {
                let limit = counts.get(currency).map_or(0, |it| *it.min(count));
                *count = self
                    .client
                    .count_kept_entries(*currency, limit, kept_height)
                    .await?;
            }
            if kept.counts != self.cursor.counts {
                return Err(ClientError::CursorRolledBack {
                    kept_height: kept_height.0,
                    cursor: kept.to_string(),
                });
            }
            self.cursor = kept;
            // The nodes' last counts may include entries that were rolled back.
            self.discard_counts();
        } else if self.cursor.era > era {
            return Err(ClientError::UnknownEra(self.cursor.era));
        }
        for (currency, &sequence) in &self.cursor.counts {
            let entry_count = counts.get(currency).copied().unwrap_or_default();
            if sequence > entry_count {
                let bank = self.client.bank()?;
                return Err(ClientError::CursorBeyondEnd {
                    bank,
                    sequence,
                    entry_count,
                });
            }
        }
        for currency in counts.keys() {
            self.cursor.counts.entry(*currency).or_default();
        }
        self.counts = Some(counts);
        Ok(())
    }
}
