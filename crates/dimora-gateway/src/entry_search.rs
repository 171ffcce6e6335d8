//! Finds the entries of transfers by the heights in their records.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use dimora_client::{Client, ClientError, StatementReader};
use dimora_types::{AccountEntry, BankId, Currency, Direction, Height, TransferKey};
use futures::FutureExt as _;
use futures::future::BoxFuture;

const PAGE_ENTRY_COUNT: u64 = 256;

/// The transfers to find, by the block in which each has an entry.
pub type EntryTargets = BTreeMap<Height, HashSet<TransferKey>>;

/// Returns the key of the transfer of `entry`, which is in an account of `owner`.
pub fn get_transfer_key(entry: &AccountEntry, owner: BankId) -> Option<TransferKey> {
    let counterparty = entry.counterparty?;
    let payer = match entry.direction {
        Direction::Debit => owner,
        Direction::Credit => counterparty,
    };
    Some(TransferKey {
        payer,
        id: entry.id,
    })
}

/// Returns those entries of `targets` that exist and are not pruned, in any order.
pub async fn find_entries(
    client: &Client,
    currency: Currency,
    targets: EntryTargets,
) -> Result<Vec<AccountEntry>, ClientError> {
    let statement = client.open_statement(currency).await?;
    let entry_count = statement.account().entry_count;
    let mut search = Search {
        statement,
        owner: client.bank()?,
        entry_count,
        targets,
        entries: Vec::new(),
    };
    search.search_range(0..entry_count, 0..Height::MAX).await?;
    Ok(search.entries)
}

struct Search {
    statement: StatementReader,
    owner: BankId,
    entry_count: u64,
    /// Those that have not been found.
    targets: EntryTargets,
    entries: Vec<AccountEntry>,
}

impl Search {
    /// The entries at `indexes` have their heights in `heights`. It reads one page, and then each
    /// side of it that may hold a target.
    fn search_range(
        &mut self,
        indexes: Range<u64>,
        heights: Range<Height>,
    ) -> BoxFuture<'_, Result<(), ClientError>> {
        async move {
            if indexes.is_empty() || self.targets.range(heights.clone()).next().is_none() {
                return Ok(());
            }
            // Most messages concern recent payments, so a page is at most twice as old as the last.
            let later_count = self.entry_count - indexes.end;
            let end = indexes.end - later_count.min((indexes.end - indexes.start) / 2);
            let start = end.saturating_sub(PAGE_ENTRY_COUNT).max(indexes.start);
            self.statement.seek_after_current_entry(start)?;
            let page = match self.statement.read_page((end - start) as usize).await {
                Ok(page) => page.entries,
                // Pruning takes the oldest entries, and may end inside the page.
                Err(error) if error.is_pruned() => {
                    let middle = start.midpoint(end + 1);
                    return self.search_range(middle..indexes.end, heights).await;
                }
                Err(error) => return Err(error),
            };
            let first_height = page.first().map_or(heights.start, |entry| entry.height);
            let last_height = page.last().map_or(first_height, |entry| entry.height);
            page.into_iter().for_each(|entry| self.add_entry(entry));
            (self.search_range(end..indexes.end, last_height..heights.end)).await?;
            (self.search_range(indexes.start..start, heights.start..first_height + 1)).await
        }
        .boxed()
    }

    fn add_entry(&mut self, entry: AccountEntry) {
        if let Some(keys) = self.targets.get_mut(&entry.height)
            && get_transfer_key(&entry, self.owner).is_some_and(|key| keys.remove(&key))
        {
            if keys.is_empty() {
                self.targets.remove(&entry.height);
            }
            self.entries.push(entry);
        }
    }
}
