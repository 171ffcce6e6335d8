//! The feed of a bank's entries, with their counterparties and details.
//!
//! Invariant: all that it has read ahead is from one era. In a new one it opens the client's feed again
//! at the last cursor that it has reported.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_client::{ClientError, Credit, CreditFeed, Cursor, FeedEvent};
use dimora_types::{AccountEntry, Digest, Direction};
use futures::future::{self, BoxFuture};
use futures::stream::FuturesOrdered;
use futures::{FutureExt as _, StreamExt as _};
use tokio::time::Instant;

use crate::banks::BankResolver;
use crate::resolved_entry::{MAX_CONCURRENT_PAGE_COUNT, ResolvedEntry, resolve_entries};

/// Selects the entries of a feed.
pub type EntryFilter = fn(&AccountEntry) -> bool;

pub fn select_filter(includes_debits: bool) -> EntryFilter {
    match includes_debits {
        true => |_| true,
        false => |entry| entry.direction == Direction::Credit,
    }
}

pub enum EntryFeedEvent<Item> {
    /// An entry, and the cursor after it.
    Entry(Item, Cursor),
    Cursor(Cursor),
    /// The deadline has passed, and everything that was read before has been reported.
    Deadline,
}

/// What one read of the client's feed has led to.
enum Step<Item> {
    Events(Vec<EntryFeedEvent<Item>>),
    FeedError(ClientError),
    /// The page must be resolved again.
    PageError(ClientError, Vec<Credit>),
}

/// Converts each entry to an `Item`. It reads ahead, and reports everything in the feed's order.
pub struct EntryFeed<Item> {
    banks: BankResolver,
    feed: CreditFeed,
    filter: EntryFilter,
    deadline: Option<Instant>,
    era_id: Digest,
    reported_cursor: Cursor,
    convert: Arc<dyn Fn(ResolvedEntry) -> Item + Send + Sync>,
    steps: FuturesOrdered<BoxFuture<'static, Step<Item>>>,
    /// True after the deadline, and while `steps` has an error of `feed` that is not yet reported.
    is_feed_paused: bool,
    /// The credits so far of the page that `feed` is returning.
    partial_page: Vec<Credit>,
    events: VecDeque<EntryFeedEvent<Item>>,
}

impl<Item: Send + 'static> EntryFeed<Item> {
    /// `deadline` is that of [`dimora_client::Client::watch_entries_until`]. Its event is the last.
    pub fn new(
        banks: BankResolver,
        cursor: Cursor,
        filter: EntryFilter,
        deadline: Option<Instant>,
        convert: impl Fn(ResolvedEntry) -> Item + Send + Sync + 'static,
    ) -> Self {
        Self::open(banks, cursor, filter, deadline, Arc::new(convert))
    }

    fn open(
        banks: BankResolver,
        cursor: Cursor,
        filter: EntryFilter,
        deadline: Option<Instant>,
        convert: Arc<dyn Fn(ResolvedEntry) -> Item + Send + Sync>,
    ) -> Self {
        Self {
            era_id: banks.client().get_era_id(),
            feed: (banks.client()).watch_entries_until(cursor.clone(), filter, deadline),
            filter,
            deadline,
            reported_cursor: cursor,
            banks,
            convert,
            steps: FuturesOrdered::new(),
            is_feed_paused: false,
            partial_page: Vec::new(),
            events: VecDeque::new(),
        }
    }

    /// After an error or a cancellation, call it again: nothing is lost.
    pub async fn read_event(&mut self) -> Result<EntryFeedEvent<Item>, ClientError> {
        loop {
            if self.has_new_era() {
                let (banks, cursor) = (self.banks.clone(), self.reported_cursor.clone());
                let convert = self.convert.clone();
                *self = Self::open(banks, cursor, self.filter, self.deadline, convert);
            }
            if let Some(event) = self.events.pop_front() {
                if let EntryFeedEvent::Entry(_, cursor) | EntryFeedEvent::Cursor(cursor) = &event {
                    self.reported_cursor.clone_from(cursor);
                }
                return Ok(event);
            }
            // Both the client's feed and the read of a page's details notice a new era by themselves.
            let can_read = !self.is_feed_paused && self.steps.len() < MAX_CONCURRENT_PAGE_COUNT;
            tokio::select! {
                biased;
                event = self.feed.read_event_until_deadline(), if can_read => self.add_feed_event(event),
                Some(step) = self.steps.next() => {
                    if !self.has_new_era() {
                        self.finish_step(step)?;
                    }
                }
                else => return Ok(EntryFeedEvent::Deadline),
            }
        }
    }

    fn has_new_era(&self) -> bool {
        self.banks.client().get_era_id() != self.era_id
    }

    fn add_feed_event(&mut self, event: Result<Option<FeedEvent>, ClientError>) {
        let step = match event {
            Ok(Some(FeedEvent::Credit(credit))) => {
                // The entries of one page are resolved together, since details cost a round trip.
                self.partial_page.push(*credit);
                if self.feed.has_ready_credit() {
                    return;
                }
                let page = std::mem::take(&mut self.partial_page);
                self.resolve_page(page)
            }
            Ok(Some(FeedEvent::Cursor(cursor))) => {
                future::ready(Step::Events(vec![EntryFeedEvent::Cursor(cursor)])).boxed()
            }
            Ok(None) => {
                self.is_feed_paused = true;
                return;
            }
            Err(error) => {
                self.is_feed_paused = true;
                future::ready(Step::FeedError(error)).boxed()
            }
        };
        self.steps.push_back(step);
    }

    fn finish_step(&mut self, step: Step<Item>) -> Result<(), ClientError> {
        match step {
            Step::Events(events) => self.events = events.into(),
            Step::FeedError(error) => {
                self.is_feed_paused = false;
                return Err(error);
            }
            Step::PageError(error, page) => {
                self.steps.push_front(self.resolve_page(page));
                return Err(error);
            }
        }
        Ok(())
    }

    fn resolve_page(&self, page: Vec<Credit>) -> BoxFuture<'static, Step<Item>> {
        let (banks, convert) = (self.banks.clone(), self.convert.clone());
        let step = async move {
            let entries = page.iter().map(|credit| credit.entry.clone()).collect();
            match resolve_entries(&banks, entries, move |entry| convert(entry)).await {
                Ok(items) => {
                    let pairs = items.into_iter().zip(page);
                    Step::Events(
                        pairs
                            .map(|(item, it)| EntryFeedEvent::Entry(item, it.cursor))
                            .collect(),
                    )
                }
                Err(error) => Step::PageError(error, page),
            }
        };
        step.boxed()
    }
}
