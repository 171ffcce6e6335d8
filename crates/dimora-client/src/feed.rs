//! The feed of incoming credits, which resumes from a cursor with no gap or repeat.
//!
//! The feed is the bank's statements, filtered to credits. It starts with an ordered read, and then
//! follows the client's long polls, which order nothing. While those bring no entry it repeats the
//! ordered read every few seconds, which names an outage and detects a rollback.
//!
//! Invariant: all that the feed has read ahead is from one era. In a new one it starts again at the last
//! cursor that it has reported, as a new feed would.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use dimora_types::{AccountEntry, AccountState, AccountTail, Currency, Digest, Direction, Height};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt};
use tokio::time::{Instant, sleep_until};

use crate::client::{Client, Verified};
use crate::cursor::{Cursor, Position};
use crate::entry_tail::TailSubscription;
use crate::error::ClientError;
use crate::statement::StatementReader;

/// The longest time for which a feed that reads only debits reports no cursor.
const CURSOR_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time without an entry or an ordered read.
const ORDERED_READ_INTERVAL: Duration = Duration::from_secs(3);

type Accounts = Verified<Vec<AccountState>>;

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
    event: Result<Option<FeedEvent>, ClientError>,
    has_ready_credit: bool,
}

struct UnreportedProgress {
    reported_cursor: Cursor,
    report_at: Instant,
}

struct FeedState {
    client: Client,
    cursor: Cursor,
    /// Set while `cursor` differs from that of the last event.
    unreported: Option<UnreportedProgress>,
    era_id: Digest,
    deadline: Option<Instant>,
    /// The pages to read before `deadline` applies: one per account. `None` before the first ordered read.
    required_page_count: Option<usize>,
    is_listed: fn(&AccountEntry) -> bool,
    /// The statements that have unread entries.
    statements: VecDeque<StatementReader>,
    /// The rest of the last page, each with the position after it.
    entries: VecDeque<(AccountEntry, Position)>,
    /// False until `cursor` has been compared with the entries that it names, and again after an error.
    is_cursor_verified: bool,
    /// It precedes the first ordered read, so no entry falls between the two.
    tail: Option<TailSubscription>,
    /// The last ordered read, unless an error has followed it.
    accounts: Option<Accounts>,
    ordered_read_at: Instant,
}

impl Client {
    /// Returns the feed of the credits after `cursor`. The feed fails if the cursor counts another
    /// history: with [`ClientError::RolledBack`], or with [`SelectionError::ForeignCursor`](crate::SelectionError).
    pub fn watch_credits(&self, cursor: Cursor) -> CreditFeed {
        self.watch_entries(cursor, |entry| entry.direction == Direction::Credit)
    }

    /// Like [`Self::watch_credits`], for the entries that `is_listed` selects, which may be debits.
    pub fn watch_entries(
        &self,
        cursor: Cursor,
        is_listed: fn(&AccountEntry) -> bool,
    ) -> CreditFeed {
        self.watch_entries_until(cursor, is_listed, None)
    }

    /// Like [`Self::watch_entries`], for a caller that polls with [`CreditFeed::read_event_until_deadline`].
    ///
    /// Every poll advances: `deadline` ends only the wait for new entries and the start of further pages.
    /// The feed first reads a page of each account that has one, and reports the cursor that it has reached.
    pub fn watch_entries_until(
        &self,
        cursor: Cursor,
        is_listed: fn(&AccountEntry) -> bool,
        deadline: Option<Instant>,
    ) -> CreditFeed {
        let state = FeedState {
            client: self.clone(),
            cursor,
            unreported: None,
            era_id: self.get_era_id(),
            deadline,
            required_page_count: None,
            is_listed,
            statements: VecDeque::new(),
            entries: VecDeque::new(),
            is_cursor_verified: false,
            tail: None,
            accounts: None,
            ordered_read_at: Instant::now(),
        };
        let events = stream::unfold(state, |mut state| async {
            let event = state.read_event().await;
            if event.is_err() {
                // The nodes may have returned to copied directories, which starts no era.
                state.discard_reads();
            }
            let has_ready_credit =
                (state.entries.iter()).any(|(entry, _)| (state.is_listed)(entry));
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
        Ok(self.read_latest_cursor().await?.0)
    }

    /// Returns the cursor that follows every entry up to the returned height.
    pub(crate) async fn read_latest_cursor(&self) -> Result<(Cursor, Height), ClientError> {
        let accounts = self.get_accounts().await?;
        let read_position = async |account: &AccountState| {
            let mut statement = StatementReader::new(self, &accounts, account.currency)?;
            statement.seek_after_current_entry(account.entry_count)?;
            statement.verify_previous_entry().await?;
            Ok::<_, ClientError>((account.currency, statement.position))
        };
        let positions = try_join_all(accounts.value.iter().map(read_position)).await?;
        Ok((Cursor(positions.into_iter().collect()), accounts.height()))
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
        loop {
            if let Some(event) = self.read_event_until_deadline().await? {
                return Ok(event);
            }
        }
    }

    /// Like [`Self::read_event`], but returns `None` once, for the deadline of [`Client::watch_entries_until`].
    pub async fn read_event_until_deadline(&mut self) -> Result<Option<FeedEvent>, ClientError> {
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
    async fn read_event(&mut self) -> Result<Option<FeedEvent>, ClientError> {
        loop {
            if self.client.get_era_id() != self.era_id {
                self.restart_in_current_era();
            }
            if let Some((entry, position)) = self.entries.pop_front() {
                if (self.is_listed)(&entry) {
                    self.unreported = None;
                    self.cursor.0.insert(entry.currency, position);
                    let cursor = self.cursor.clone();
                    return Ok(Some(FeedEvent::Credit(Box::new(Credit { entry, cursor }))));
                }
                self.schedule_cursor_report();
                self.cursor.0.insert(entry.currency, position);
                continue;
            }
            let now = Instant::now();
            let has_ended =
                self.required_page_count == Some(0) && self.deadline.is_some_and(|it| it <= now);
            if (self
                .unreported
                .take_if(|it| has_ended || it.report_at <= now))
            .is_some()
            {
                return Ok(Some(FeedEvent::Cursor(self.cursor.clone())));
            }
            if has_ended {
                self.deadline = None;
                return Ok(None);
            }
            // A read that spans a resumption may mix two histories, or wait for entries that are gone.
            let (client, era_id) = (self.client.clone(), self.era_id);
            tokio::select! {
                biased;
                result = self.fetch_entries() => {
                    if client.get_era_id() == era_id {
                        result?;
                    }
                }
                () = client.wait_for_new_era(era_id) => {}
            }
        }
    }

    /// Call it before `cursor` changes without an event.
    fn schedule_cursor_report(&mut self) {
        self.unreported.get_or_insert_with(|| UnreportedProgress {
            reported_cursor: self.cursor.clone(),
            report_at: Instant::now() + CURSOR_REPORT_INTERVAL,
        });
    }

    fn restart_in_current_era(&mut self) {
        self.era_id = self.client.get_era_id();
        self.discard_reads();
        if let Some(progress) = self.unreported.take() {
            self.cursor = progress.reported_cursor;
        }
    }

    /// Drops all that follows `cursor`, so that the feed continues with an ordered read that verifies it.
    fn discard_reads(&mut self) {
        self.entries.clear();
        self.statements.clear();
        self.accounts = None;
        self.is_cursor_verified = false;
        self.required_page_count = None;
    }

    async fn fetch_entries(&mut self) -> Result<(), ClientError> {
        let Some(statement) = self.statements.front_mut() else {
            return self.wait_for_entries().await;
        };
        let entries = read_entries(statement).await?;
        self.entries.extend(attach_positions(statement, entries));
        // The accounts take turns, so that a busy one does not hold up the others.
        self.statements.rotate_left(1);
        self.statements.retain(|statement| !statement.is_finished());
        self.required_page_count = self.required_page_count.map(|it| it.saturating_sub(1));
        self.ordered_read_at = Instant::now() + ORDERED_READ_INTERVAL;
        Ok(())
    }

    /// Returns after an update, an ordered read, the deadline, or the time at which a cursor is due.
    async fn wait_for_entries(&mut self) -> Result<(), ClientError> {
        let (client, bank) = (self.client.clone(), self.client.bank()?);
        let tail = (self.tail).get_or_insert_with(|| TailSubscription::new(&client, bank));
        let Some(accounts) = self.accounts.take() else {
            return self.open_statements(client.get_accounts().await?).await;
        };
        let read_accounts = async {
            sleep_until(self.ordered_read_at).await;
            client.get_accounts().await
        };
        let report_at = self.unreported.as_ref().map(|it| it.report_at);
        let wake_at = report_at.into_iter().chain(self.deadline).min();
        let updates = tokio::select! {
            biased;
            updates = tail.receive_updates() => updates,
            () = sleep_until(wake_at.unwrap_or_else(Instant::now)), if wake_at.is_some() => Some(Vec::new()),
            accounts = read_accounts => return self.open_statements(accounts?).await,
        };
        let Some(updates) = updates else {
            return self.open_statements(client.get_accounts().await?).await;
        };
        let updates: Vec<_> = (updates.iter())
            .filter_map(|update| (update.era_id == self.era_id).then_some(&update.tail))
            .collect();
        let mut currencies: Vec<_> = updates.iter().map(|update| update.currency).collect();
        currencies.sort_unstable();
        currencies.dedup();
        for currency in currencies {
            self.apply_updates(&accounts, currency, &updates)?;
        }
        self.accounts = Some(accounts);
        Ok(())
    }

    /// Takes the entries that the updates of `currency` have, and opens a statement for the others.
    fn apply_updates(
        &mut self,
        accounts: &Accounts,
        currency: Currency,
        updates: &[&AccountTail],
    ) -> Result<(), ClientError> {
        let updates = updates.iter().filter(|update| update.currency == currency);
        let position = self.cursor.0.get(&currency).cloned().unwrap_or_default();
        let counts = updates.clone().map(|update| update.entry_count);
        let Some(entry_count) = counts.max().filter(|count| *count > position.sequence) else {
            return Ok(());
        };
        let mut statement = StatementReader::from_entry_count(
            &self.client,
            accounts,
            currency,
            position,
            entry_count,
        )?;
        for update in updates {
            if let Some(page) = statement.accept_agreed_entries(&update.entries)? {
                (self.entries).extend(attach_positions(&statement, page.entries));
            }
        }
        if !statement.is_finished() {
            self.statements.push_back(statement);
        }
        self.ordered_read_at = Instant::now() + ORDERED_READ_INTERVAL;
        Ok(())
    }

    async fn open_statements(&mut self, accounts: Accounts) -> Result<(), ClientError> {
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
            let currency = statement.account().currency;
            // The cursor of an earlier era is refused once the nodes have pruned past the resumption.
            if self.cursor.0[&currency].era != statement.position.era {
                self.schedule_cursor_report();
            }
            (self.cursor.0).insert(currency, statement.position.clone());
        }
        statements.retain(|statement| !statement.is_finished());
        self.required_page_count.get_or_insert(statements.len());
        self.statements = statements;
        self.accounts = Some(accounts);
        self.ordered_read_at = Instant::now() + ORDERED_READ_INTERVAL;
        Ok(())
    }
}

/// Pairs each of `entries`, which are from `statement`, with the position after it.
fn attach_positions(
    statement: &StatementReader,
    entries: Vec<AccountEntry>,
) -> impl Iterator<Item = (AccountEntry, Position)> {
    entries.into_iter().map(|entry| {
        let position = Position::from_entry(&statement.history.account, &entry);
        (entry, position)
    })
}

/// If the next entries are missing, the error names the cursor from which the feed works.
async fn read_entries(statement: &mut StatementReader) -> Result<Vec<AccountEntry>, ClientError> {
    match statement.read_short_page().await {
        Err(ClientError::PeriodPruned {
            first_sequence,
            last_sequence,
            next_cursor,
        }) => Err(ClientError::CursorPruned {
            currency: statement.account().currency,
            first_sequence,
            last_sequence,
            next_cursor,
        }),
        page => Ok(page?.entries),
    }
}
