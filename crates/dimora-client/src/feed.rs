//! The feed of incoming credits, which resumes from a cursor with no gap or repeat.
//!
//! The feed is the bank's statements, filtered to credits. While there are none, it polls its entry
//! node for the next entry, which costs the ledger nothing. That answer is only a hint, so it also
//! makes an ordered read every few seconds, which no node can falsify.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use dimora_types::{AccountEntry, AccountState, Direction, HistoryRange};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt};
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::cursor::{Cursor, Position};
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
/// # async fn run(client: dimora_client::Client, stored_cursor: &str) -> Result<(), Box<dyn std::error::Error>> {
/// let mut feed = client.watch_credits(stored_cursor.parse()?);
/// loop {
///     let credit = feed.read_credit().await?;
///     println!("{} arrived; resume from {}", credit.entry.id, credit.cursor);
/// }
/// # }
/// ```
pub struct CreditFeed {
    /// The stream holds the read in progress, so a cancelled call loses no progress. The mutex only
    /// makes the feed `Sync`.
    events: Mutex<BoxStream<'static, FeedStep>>,
    has_ready_credit: bool,
}

struct FeedStep {
    event: Result<FeedEvent, ClientError>,
    has_ready_credit: bool,
}

struct FeedState {
    client: Client,
    cursor: Cursor,
    /// When `cursor` first passed a debit since the last event.
    unreported_since: Option<Instant>,
    /// The statements of the last ordered read that have unread entries.
    statements: VecDeque<StatementReader>,
    /// The rest of the last page, each with the position after it.
    entries: VecDeque<(AccountEntry, Position)>,
    /// False until the caller's cursor has been compared with the entries that it names.
    is_cursor_verified: bool,
    /// True if the last ordered read found no new entry.
    is_idle: bool,
}

impl Client {
    /// Returns the feed of the credits after `cursor`. The feed fails if the cursor counts another
    /// history: with [`ClientError::RolledBack`], or with [`SelectionError::ForeignCursor`](crate::SelectionError).
    pub fn watch_credits(&self, cursor: Cursor) -> CreditFeed {
        let state = FeedState {
            client: self.clone(),
            cursor,
            unreported_since: None,
            statements: VecDeque::new(),
            entries: VecDeque::new(),
            is_cursor_verified: false,
            is_idle: false,
        };
        let events = stream::unfold(state, |mut state| async {
            let event = state.read_event().await;
            let has_ready_credit =
                (state.entries.iter()).any(|(entry, _)| entry.direction == Direction::Credit);
            Some((
                FeedStep {
                    event,
                    has_ready_credit,
                },
                state,
            ))
        });
        CreditFeed {
            events: Mutex::new(events.boxed()),
            has_ready_credit: false,
        }
    }

    /// Returns the cursor that follows every entry so far.
    pub async fn get_latest_cursor(&self) -> Result<Cursor, ClientError> {
        let accounts = self.get_accounts().await?;
        let read_position = async |account: &AccountState| {
            let mut statement = StatementReader::new(self, &accounts, account.currency)?;
            statement.seek_after(account.entry_count)?;
            statement.verify_previous_entry().await?;
            Ok::<_, ClientError>((account.currency, statement.position))
        };
        let positions = try_join_all(accounts.value.iter().map(read_position)).await?;
        Ok(Cursor(positions.into_iter().collect()))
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
        let step = events.next().await.expect("the stream is endless");
        self.has_ready_credit = step.has_ready_credit;
        step.event
    }

    /// Returns true if the next event is a credit that has been fetched already.
    pub fn has_ready_credit(&self) -> bool {
        self.has_ready_credit
    }
}

impl FeedState {
    async fn read_event(&mut self) -> Result<FeedEvent, ClientError> {
        loop {
            if let Some((entry, position)) = self.entries.pop_front() {
                self.cursor.0.insert(entry.currency, position);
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
                for entry in read_entries(statement).await? {
                    let position = Position::from_entry(&statement.history.account, &entry);
                    self.entries.push_back((entry, position));
                }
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
        for (&currency, position) in &self.cursor.0 {
            let mut statement = StatementReader::new(&self.client, &accounts, currency)?;
            statement.seek_to_position(position.clone())?;
            statements.push_back(statement);
        }
        // No credit is delivered before the positions of all accounts are verified.
        if !self.is_cursor_verified {
            try_join_all(
                statements
                    .iter_mut()
                    .map(StatementReader::verify_previous_entry),
            )
            .await?;
            self.is_cursor_verified = true;
        }
        for statement in &statements {
            (self.cursor.0).insert(statement.account().currency, statement.position.clone());
        }
        statements.retain(|statement| !statement.is_finished());
        Ok(statements)
    }

    /// Returns once the entry node claims to have an entry after the cursor.
    async fn wait_for_hint(&self) {
        loop {
            sleep(HINT_INTERVAL - HINT_SPACING).await;
            let Ok(bank) = self.client.bank() else { return };
            let node = self.client.get_statistics().entry_node;
            for (&currency, position) in &self.cursor.0 {
                let first_sequence = position.sequence.saturating_add(1);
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

/// If the next entries are missing, the error names the cursor from which the feed works.
async fn read_entries(statement: &mut StatementReader) -> Result<Vec<AccountEntry>, ClientError> {
    match statement.read_short_page().await {
        Err(ClientError::PeriodPruned {
            first_sequence,
            last_sequence,
        }) => Err(ClientError::CursorPruned {
            currency: statement.account().currency,
            first_sequence,
            last_sequence,
        }),
        page => Ok(page?.entries),
    }
}
