//! The feed of incoming credits, which resumes from a cursor with no gap or repeat.
//!
//! The feed is the bank's statements, filtered to credits. While there are none, it polls its entry
//! node for the next entry, which costs the ledger nothing. That answer is only a hint, so it also
//! makes an ordered read every few seconds, which no node can falsify.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use dimora_types::{AccountEntry, Currency, Direction, HistoryRange, Refusal};
use futures::stream::{self, BoxStream, StreamExt};
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::error::ClientError;
use crate::statement::StatementReader;

const HINT_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest time between two polls of one client, for all of its feeds and currencies. They use
/// a fifth of the queries that a node allows a bank by default.
const HINT_SPACING: Duration = Duration::from_millis(25);
/// The longest time for which a feed that reads only debits reports no cursor.
const CURSOR_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time without an ordered read. It bounds the delay of a credit that the entry node
/// conceals, and of the first credit in a new currency.
const ORDERED_READ_INTERVAL: Duration = Duration::from_secs(3);

/// A position in the feed: the last entry consumed of each account. Its text is `EUR:12,USD:3`, or
/// `start` for the default, which precedes every entry.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(BTreeMap<Currency, u64>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a cursor such as `start` or `EUR:12,USD:3`")]
pub struct InvalidCursor(String);

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: Vec<_> = self
            .0
            .iter()
            .map(|(code, count)| format!("{code}:{count}"))
            .collect();
        formatter.write_str(&if parts.is_empty() {
            "start".to_owned()
        } else {
            parts.join(",")
        })
    }
}

impl FromStr for Cursor {
    type Err = InvalidCursor;

    fn from_str(text: &str) -> Result<Self, InvalidCursor> {
        let mut cursor = Self::default();
        let mut add_part = |part: &str| {
            let (currency, sequence) = part.split_once(':')?;
            cursor
                .0
                .insert(currency.parse().ok()?, sequence.parse().ok()?)
                .is_none()
                .then_some(())
        };
        if text != "start" {
            text.split(',')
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedEvent {
    Credit(Box<Credit>),
    /// The feed has passed only debits. Store this cursor too, since an earlier one stops working
    /// once the nodes prune those debits.
    Cursor(Cursor),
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
    /// The stream holds the read in progress, so a cancelled call loses no progress. The mutex only
    /// makes the feed `Sync`.
    events: Mutex<BoxStream<'static, Result<FeedEvent, ClientError>>>,
}

struct FeedState {
    client: Client,
    cursor: Cursor,
    /// When `cursor` first passed a debit since the last event.
    unreported_since: Option<Instant>,
    /// The statements of the last ordered read that have unread entries.
    statements: VecDeque<StatementReader>,
    entries: VecDeque<AccountEntry>,
    /// True if the last ordered read found no new entry.
    is_idle: bool,
}

impl Client {
    /// Returns the feed of the credits after `cursor`.
    pub fn watch_credits(&self, cursor: Cursor) -> CreditFeed {
        let (statements, entries) = Default::default();
        let state = FeedState {
            client: self.clone(),
            cursor,
            unreported_since: None,
            statements,
            entries,
            is_idle: false,
        };
        let events = stream::unfold(state, |mut state| async {
            Some((state.read_event().await, state))
        });
        CreditFeed {
            events: Mutex::new(events.boxed()),
        }
    }

    /// Returns the cursor that follows every entry so far.
    pub async fn get_latest_cursor(&self) -> Result<Cursor, ClientError> {
        let accounts = self.get_accounts().await?.value;
        Ok(Cursor(
            accounts
                .iter()
                .map(|account| (account.currency, account.entry_count))
                .collect(),
        ))
    }
}

impl CreditFeed {
    /// Waits for the next credit. After an error or a cancellation, call it again: nothing is lost.
    /// If the nodes prune, use [`Self::read_event`], which also reports the cursors after debits.
    pub async fn read_credit(&mut self) -> Result<Credit, ClientError> {
        loop {
            if let FeedEvent::Credit(credit) = self.read_event().await? {
                return Ok(*credit);
            }
        }
    }

    /// Waits for the next credit or cursor. Errors and cancellations are as in [`Self::read_credit`].
    pub async fn read_event(&mut self) -> Result<FeedEvent, ClientError> {
        let events = self
            .events
            .get_mut()
            .unwrap_or_else(PoisonError::into_inner);
        events.next().await.expect("the stream is endless")
    }
}

impl FeedState {
    async fn read_event(&mut self) -> Result<FeedEvent, ClientError> {
        loop {
            if let Some(entry) = self.entries.pop_front() {
                self.cursor.0.insert(entry.currency, entry.sequence);
                if entry.direction == Direction::Credit {
                    self.unreported_since = None;
                    let cursor = self.cursor.clone();
                    return Ok(FeedEvent::Credit(Box::new(Credit { entry, cursor })));
                }
                self.unreported_since.get_or_insert_with(Instant::now);
            } else if let Some(since) = self.unreported_since
                && (self.is_idle || since.elapsed() >= CURSOR_REPORT_INTERVAL)
            {
                self.unreported_since = None;
                return Ok(FeedEvent::Cursor(self.cursor.clone()));
            } else if let Some(statement) = self.statements.front_mut() {
                self.entries = read_entries(statement).await?.into();
                // The accounts take turns, so that a busy one does not hold up the others.
                self.statements.rotate_left(1);
                self.statements.retain(|statement| !statement.is_finished());
            } else {
                if self.is_idle {
                    let _ = tokio::time::timeout(ORDERED_READ_INTERVAL, self.wait_for_hint()).await;
                }
                self.statements = self.open_statements().await?;
                self.is_idle = self.statements.is_empty();
            }
        }
    }

    async fn open_statements(&mut self) -> Result<VecDeque<StatementReader>, ClientError> {
        let accounts = self.client.get_accounts().await?;
        for account in &accounts.value {
            self.cursor.0.entry(account.currency).or_default();
        }
        let mut statements = VecDeque::new();
        for (&currency, &sequence) in &self.cursor.0 {
            let mut statement = StatementReader::new(self.client.clone(), &accounts, currency);
            statement.seek_after(sequence)?;
            statements.extend((!statement.is_finished()).then_some(statement));
        }
        Ok(statements)
    }

    /// Returns once the entry node claims to have an entry after the cursor.
    async fn wait_for_hint(&self) {
        loop {
            sleep(HINT_INTERVAL - HINT_SPACING).await;
            let Ok(bank) = self.client.bank() else { return };
            let node = self.client.get_statistics().entry_node;
            for (&currency, sequence) in &self.cursor.0 {
                let first_sequence = sequence.saturating_add(1);
                let range = HistoryRange {
                    bank,
                    currency,
                    first_sequence,
                    entry_count: 1,
                };
                let turn = self.client.session().hint_lock.lock().await;
                sleep(HINT_SPACING).await;
                drop(turn);
                if self.client.query_history(node, range).await.is_ok() {
                    return;
                }
            }
        }
    }
}

/// If the next entries are pruned, the error names the cursor from which the feed works.
async fn read_entries(statement: &mut StatementReader) -> Result<Vec<AccountEntry>, ClientError> {
    match statement.read_short_page().await {
        Err(ClientError::Refused(Refusal::Pruned)) => {
            Err(match statement.explain_pruning().await {
                ClientError::PeriodPruned { last_sequence, .. } => ClientError::CursorPruned {
                    currency: statement.account().currency,
                    last_sequence,
                },
                error => error,
            })
        }
        page => Ok(page?.entries),
    }
}
