//! The credit feed with its entries in the form that the gateway and the command line share.

use dimora_client::{ClientError, Credit, CreditFeed, Cursor, FeedEvent};

use crate::account::Entry;
use crate::banks::BankResolver;

pub enum EntryFeedEvent {
    Credit(Box<Credit>, Box<Entry>),
    Cursor(Cursor),
}

pub struct EntryFeed {
    banks: BankResolver,
    feed: CreditFeed,
    /// A credit that has left the feed but whose counterparty could not be looked up yet.
    unsent_credit: Option<Box<Credit>>,
}

impl EntryFeed {
    pub fn new(banks: BankResolver, cursor: Cursor) -> Self {
        Self {
            feed: banks.client().watch_credits(cursor),
            banks,
            unsent_credit: None,
        }
    }

    /// After an error, call it again: nothing is lost.
    pub async fn read_event(&mut self) -> Result<EntryFeedEvent, ClientError> {
        let credit = match self.unsent_credit.take() {
            Some(credit) => credit,
            None => match self.feed.read_event().await? {
                FeedEvent::Credit(credit) => credit,
                FeedEvent::Cursor(cursor) => return Ok(EntryFeedEvent::Cursor(cursor)),
            },
        };
        let entry = Entry::build(&credit.entry, &self.banks).await;
        let entry = entry.inspect_err(|_| self.unsent_credit = Some(credit.clone()))?;
        Ok(EntryFeedEvent::Credit(credit, entry.into()))
    }
}
