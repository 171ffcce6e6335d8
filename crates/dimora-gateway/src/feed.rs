//! The feed of a bank's entries, with their counterparties and details.

use std::collections::VecDeque;

use dimora_client::{ClientError, Credit, CreditFeed, Cursor, FeedEvent};
use dimora_types::{AccountEntry, Direction};

use crate::banks::BankResolver;
use crate::resolved_entry::{ResolvedEntry, resolve_entries};

/// Selects the entries of a feed.
pub type EntryFilter = fn(&AccountEntry) -> bool;

pub fn select_filter(includes_debits: bool) -> EntryFilter {
    match includes_debits {
        true => |_| true,
        false => |entry| entry.direction == Direction::Credit,
    }
}

pub enum EntryFeedEvent {
    /// An entry, and the cursor after it.
    Entry(Box<ResolvedEntry>, Cursor),
    Cursor(Cursor),
}

pub struct EntryFeed {
    banks: BankResolver,
    feed: CreditFeed,
    /// The credits that have left `feed`. They are resolved together, since details cost a round trip.
    unsent_credits: VecDeque<Box<Credit>>,
    /// It is empty until `unsent_credits` are resolved, and then has one item for each.
    resolved_entries: VecDeque<ResolvedEntry>,
}

impl EntryFeed {
    pub fn new(banks: BankResolver, cursor: Cursor, filter: EntryFilter) -> Self {
        Self {
            feed: banks.client().watch_entries(cursor, filter),
            banks,
            unsent_credits: VecDeque::new(),
            resolved_entries: VecDeque::new(),
        }
    }

    /// After an error, call it again: nothing is lost.
    pub async fn read_event(&mut self) -> Result<EntryFeedEvent, ClientError> {
        while self.unsent_credits.is_empty() || self.feed.has_ready_credit() {
            match self.feed.read_event().await? {
                FeedEvent::Credit(credit) => self.unsent_credits.push_back(credit),
                FeedEvent::Cursor(cursor) => return Ok(EntryFeedEvent::Cursor(cursor)),
            }
        }
        if self.resolved_entries.is_empty() {
            let entries = self.unsent_credits.iter().map(|it| it.entry.clone());
            self.resolved_entries = resolve_entries(&self.banks, entries.collect())
                .await?
                .into();
        }
        let next = (self.unsent_credits.pop_front()).zip(self.resolved_entries.pop_front());
        let (credit, resolved) = next.expect("each unsent credit is resolved");
        Ok(EntryFeedEvent::Entry(Box::new(resolved), credit.cursor))
    }
}
