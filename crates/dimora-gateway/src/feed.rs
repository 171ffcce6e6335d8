//! The feed of a bank's entries, with their counterparties and details.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_client::{ClientError, Credit, CreditFeed, Cursor, FeedEvent};
use dimora_types::{AccountEntry, Direction};
use futures::future::{self, BoxFuture};
use futures::stream::FuturesOrdered;
use futures::{FutureExt as _, StreamExt as _};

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
    convert: Arc<dyn Fn(ResolvedEntry) -> Item + Send + Sync>,
    steps: FuturesOrdered<BoxFuture<'static, Step<Item>>>,
    /// True while `steps` has an error of `feed`, which is read again only after that is reported.
    has_feed_error: bool,
    /// The credits so far of the page that `feed` is returning.
    partial_page: Vec<Credit>,
    events: VecDeque<EntryFeedEvent<Item>>,
}

impl<Item: Send + 'static> EntryFeed<Item> {
    pub fn new(
        banks: BankResolver,
        cursor: Cursor,
        filter: EntryFilter,
        convert: impl Fn(ResolvedEntry) -> Item + Send + Sync + 'static,
    ) -> Self {
        Self {
            feed: banks.client().watch_entries(cursor, filter),
            banks,
            convert: Arc::new(convert),
            steps: FuturesOrdered::new(),
            has_feed_error: false,
            partial_page: Vec::new(),
            events: VecDeque::new(),
        }
    }

    /// After an error or a cancellation, call it again: nothing is lost.
    pub async fn read_event(&mut self) -> Result<EntryFeedEvent<Item>, ClientError> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Ok(event);
            }
            let can_read = !self.has_feed_error && self.steps.len() < MAX_CONCURRENT_PAGE_COUNT;
            tokio::select! {
                biased;
                event = self.feed.read_event(), if can_read => self.add_feed_event(event),
                Some(step) = self.steps.next() => self.finish_step(step)?,
            }
        }
    }

    fn add_feed_event(&mut self, event: Result<FeedEvent, ClientError>) {
        let step = match event {
            Ok(FeedEvent::Credit(credit)) => {
                // The entries of one page are resolved together, since details cost a round trip.
                self.partial_page.push(*credit);
                if self.feed.has_ready_credit() {
                    return;
                }
                let page = std::mem::take(&mut self.partial_page);
                self.resolve_page(page)
            }
            Ok(FeedEvent::Cursor(cursor)) => {
                future::ready(Step::Events(vec![EntryFeedEvent::Cursor(cursor)])).boxed()
            }
            Err(error) => {
                self.has_feed_error = true;
                future::ready(Step::FeedError(error)).boxed()
            }
        };
        self.steps.push_back(step);
    }

    fn finish_step(&mut self, step: Step<Item>) -> Result<(), ClientError> {
        match step {
            Step::Events(events) => self.events = events.into(),
            Step::FeedError(error) => {
                self.has_feed_error = false;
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
