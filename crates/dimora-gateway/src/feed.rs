//! The feed of a bank's entries with their details, which are fetched a page at a time.

use std::collections::VecDeque;

use dimora_client::{Credit, CreditFeed, Cursor, DetailsError};

use crate::session::{BankSession, ResolvedEntry};

pub struct EntryFeed {
    session: BankSession,
    feed: CreditFeed,
    /// Credits that have left `feed`, and whose details could not be read yet.
    unresolved: Vec<Credit>,
    resolved: VecDeque<(ResolvedEntry, Cursor)>,
}

impl EntryFeed {
    pub fn new(session: &BankSession, cursor: Cursor, includes_debits: bool) -> Self {
        Self {
            session: session.clone(),
            feed: session
                .client()
                .watch_credits(cursor)
                .with_debits(includes_debits),
            unresolved: Vec::new(),
            resolved: VecDeque::new(),
        }
    }

    /// Returns the next entry and the cursor after it. After an error, call it again: nothing is lost.
    pub async fn read_entry(&mut self) -> Result<(ResolvedEntry, Cursor), DetailsError> {
        loop {
            if let Some(item) = self.resolved.pop_front() {
                return Ok(item);
            }
            if self.unresolved.is_empty() {
                self.unresolved = self.feed.read_credits().await?;
            }
            let entries = self.unresolved.iter().map(|credit| credit.entry.clone());
            let entries = self.session.resolve_entries(entries.collect()).await?;
            let cursors = self.unresolved.drain(..).map(|credit| credit.cursor);
            self.resolved.extend(entries.into_iter().zip(cursors));
        }
    }
}
