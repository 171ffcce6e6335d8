//! Fetches an account's entries in queries that the nodes and the link can answer in time.
//!
//! An entry costs a node between a microsecond and several milliseconds, and a bank's link can have
//! any speed. So the size of a query follows the time that the earlier ones took.

use std::ops::Range;

use dimora_types::{AccountEntry, Answer, HistoryRange, NodeQuery, Refusal};
use tokio::time::Instant;

use crate::agreement::PruningQuorum;
use crate::client::Client;
use crate::cursor::AccountId;
use crate::error::ClientError;
use crate::query_size::MIN_QUERY_ENTRY_COUNT;

/// The fractions of the timeout below which the size doubles, and above which it is halved.
const GROWTH_TIMEOUT_DIVISOR: u32 = 10;
const SHRINK_TIMEOUT_DIVISOR: u32 = 4;

/// The first `entry_count` entries of one account, which never change. Entry 1 has index 0.
#[derive(Clone)]
pub(crate) struct AccountHistory {
    pub client: Client,
    pub account: AccountId,
    pub entry_count: u64,
}

impl AccountHistory {
    /// Returns `None` if the nodes no longer store the entry.
    pub async fn fetch_entry(
        &self,
        index: u64,
        pruning_quorum: PruningQuorum,
    ) -> Result<Option<AccountEntry>, ClientError> {
        let entries = self.fetch_first_entries(index..index + 1, pruning_quorum);
        Ok(entries.await?.and_then(|mut entries| entries.pop()))
    }

    /// Returns the first entries of `range`, which is not empty: at least one, within the timeout.
    /// `None` says that the nodes no longer store one of the entries that it has asked for.
    pub async fn fetch_first_entries(
        &self,
        range: Range<u64>,
        pruning_quorum: PruningQuorum,
    ) -> Result<Option<Vec<AccountEntry>>, ClientError> {
        let size = &self.client.session().query_size;
        let timeout = self.client.timeout();
        let deadline = Instant::now() + timeout;
        let mut count = size.get_entry_count().min(range.end - range.start);
        loop {
            let query = NodeQuery::History(HistoryRange {
                bank: self.account.bank,
                currency: self.account.currency,
                first_sequence: range.start + 1,
                entry_count: count as u32,
            });
            let extract = |answer| match answer {
                Answer::History(entries) => Some(entries),
                _ => None,
            };
            // Half of the timeout is left for a query of the smallest size.
            let is_smallest = count <= MIN_QUERY_ENTRY_COUNT;
            let started_at = Instant::now();
            let query_deadline = match is_smallest {
                true => deadline,
                false => started_at + timeout / 2,
            };
            let answer =
                self.client
                    .fetch_agreed_answer(query, extract, pruning_quorum, query_deadline);
            let entries = match answer.await {
                Err(ClientError::Timeout { .. }) if !is_smallest => {
                    count = MIN_QUERY_ENTRY_COUNT;
                    size.lower_to(count);
                    continue;
                }
                Err(ClientError::Refused(Refusal::Pruned)) => return Ok(None),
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
            return Ok(Some(entries));
        }
    }
}
