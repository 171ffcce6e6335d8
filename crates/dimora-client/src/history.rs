//! Fetches an account's entries in queries that the nodes and the link can answer in time.
//!
//! An entry costs a node between a microsecond and several milliseconds, and a bank's link can have
//! any speed. So the size of a query follows the time that the earlier ones took.

use std::ops::Range;

use dimora_types::{AccountEntry, Answer, Currency, HistoryRange, NodeQuery};
use tokio::time::Instant;

use crate::agreement::PruningQuorum;
use crate::client::Client;
use crate::error::ClientError;
use crate::query_size::MIN_QUERY_ENTRY_COUNT;

/// The fractions of the timeout below which the size doubles, and above which it is halved.
const GROWTH_TIMEOUT_DIVISOR: u32 = 10;
const SHRINK_TIMEOUT_DIVISOR: u32 = 4;

impl Client {
    /// Returns exactly the entries with the indexes `range`. Entry 1 has index 0.
    pub(crate) async fn fetch_entries(
        &self,
        currency: Currency,
        mut range: Range<u64>,
        pruning_quorum: PruningQuorum,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        let mut entries = Vec::new();
        while !range.is_empty() {
            let first = self.fetch_first_entries(currency, range.clone(), pruning_quorum);
            let mut first = first.await?;
            range.start += first.len() as u64;
            entries.append(&mut first);
        }
        Ok(entries)
    }

    /// Returns the first entries of `range`, which is not empty: at least one, within the timeout.
    pub(crate) async fn fetch_first_entries(
        &self,
        currency: Currency,
        range: Range<u64>,
        pruning_quorum: PruningQuorum,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        let (size, timeout) = (&self.session().query_size, self.timeout());
        let deadline = Instant::now() + timeout;
        let mut count = size.get_entry_count().min(range.end - range.start);
        loop {
            let query = NodeQuery::History(HistoryRange {
                bank: self.bank()?,
                currency,
                first_sequence: range.start + 1,
                entry_count: count as u32,
            });
            let extract = |answer| match answer {
                Answer::History(entries) => Some(entries),
                _ => None,
            };
            // Half of the timeout is left for a query of the smallest size.
            let (is_smallest, started_at) = (count <= MIN_QUERY_ENTRY_COUNT, Instant::now());
            let query_deadline = match is_smallest {
                true => deadline,
                false => started_at + timeout / 2,
            };
            let answer = self.fetch_agreed_answer(query, extract, pruning_quorum, query_deadline);
            let entries = match answer.await {
                Err(ClientError::Timeout { .. }) if !is_smallest => {
                    count = MIN_QUERY_ENTRY_COUNT;
                    size.lower_to(count);
                    continue;
                }
                result => result?,
            };
            let sequences = entries.iter().map(|entry| entry.sequence);
            if !sequences.eq(range.start + 1..=range.start + count) {
                return Err(ClientError::InvalidAnswer(
                    "a statement has a gap in its sequence numbers",
                ));
            }
            if started_at.elapsed() < timeout / GROWTH_TIMEOUT_DIVISOR {
                size.raise_to(2 * count);
            } else if started_at.elapsed() > timeout / SHRINK_TIMEOUT_DIVISOR {
                size.lower_to(count / 2);
            }
            return Ok(entries);
        }
    }
}
