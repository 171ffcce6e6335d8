//! Finds the entries of transfers by the heights in their records.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use dimora_client::{Client, ClientError, StatementReader};
use dimora_types::{
    AccountEntry, BankId, Currency, Direction, EntryKind, Height, MAX_PAGE_ENTRY_COUNT, TransferKey,
};
use futures::future::try_join_all;

const MIN_PAGE_ENTRY_COUNT: usize = 256;
const MAX_CONCURRENT_PAGE_COUNT: usize = 8;
/// Each round reads about as many entries of an account as there are reservations to find.
const MAX_RECENT_ROUND_COUNT: u64 = 8;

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
    mut targets: EntryTargets,
) -> Result<Vec<AccountEntry>, ClientError> {
    let statement = client.open_statement(currency).await?;
    let owner = client.bank()?;
    let target_count: usize = targets.values().map(HashSet::len).sum();
    let page_length = target_count.clamp(MIN_PAGE_ENTRY_COUNT, MAX_PAGE_ENTRY_COUNT) as u64;
    let mut entries = Vec::new();
    let mut spans = vec![Span {
        indexes: 0..statement.account().entry_count,
        heights: 0..Height::MAX,
    }];
    loop {
        spans.retain(|it| {
            !it.indexes.is_empty() && targets.range(it.heights.clone()).next().is_some()
        });
        if spans.is_empty() {
            return Ok(entries);
        }
        // The latest spans come last.
        let round = spans.split_off(spans.len().saturating_sub(MAX_CONCURRENT_PAGE_COUNT));
        let reads = (round.into_iter()).map(|it| split_span(&statement, it, page_length));
        for (page, parts) in try_join_all(reads).await? {
            spans.extend(parts);
            for entry in page {
                if let Some(keys) = targets.get_mut(&entry.height)
                    && get_transfer_key(&entry, owner).is_some_and(|key| keys.remove(&key))
                {
                    if keys.is_empty() {
                        targets.remove(&entry.height);
                    }
                    entries.push(entry);
                }
            }
        }
    }
}

/// The entries at `indexes` have their heights in `heights`.
struct Span {
    indexes: Range<u64>,
    heights: Range<Height>,
}

/// Returns one page of `span`, and the parts of `span` that remain.
async fn split_span(
    statement: &StatementReader,
    Span { indexes, heights }: Span,
    page_length: u64,
) -> Result<(Vec<AccountEntry>, Vec<Span>), ClientError> {
    // Most messages concern recent payments, so a page is at most twice as old as the last.
    let later_count = statement.account().entry_count - indexes.end;
    let end = indexes.end - later_count.min((indexes.end - indexes.start) / 2);
    let start = end.saturating_sub(page_length).max(indexes.start);
    let Some(page) = statement.read_unpruned_entries(start..end).await? else {
        // Pruning takes the oldest entries, and may end inside the page.
        let indexes = find_first_unpruned_index(statement, start + 1..end).await?..indexes.end;
        return Ok((Vec::new(), vec![Span { indexes, heights }]));
    };
    let first_height = page.first().map_or(heights.start, |entry| entry.height);
    let last_height = page.last().map_or(first_height, |entry| entry.height);
    let parts = [
        (indexes.start..start, heights.start..first_height + 1),
        (end..indexes.end, last_height..heights.end),
    ];
    let parts = parts.map(|(indexes, heights)| Span { indexes, heights });
    Ok((page, parts.into()))
}

/// Returns `indexes.end` if all entries at `indexes` are pruned.
async fn find_first_unpruned_index(
    statement: &StatementReader,
    mut indexes: Range<u64>,
) -> Result<u64, ClientError> {
    // Most pruned pages are pruned to their end, which the first read shows.
    let mut index = indexes.end.saturating_sub(1);
    while !indexes.is_empty() {
        match statement.read_unpruned_entries(index..index + 1).await? {
            Some(_) => indexes.end = index,
            None => indexes.start = index + 1,
        }
        index = indexes.start.midpoint(indexes.end);
    }
    Ok(indexes.end)
}

/// Returns those incoming reservations of `keys` that are among the last entries of the bank's accounts.
/// It reads no record, so its round trips do not grow with the number of `keys`.
pub async fn find_recent_reservations(
    client: &Client,
    keys: &HashSet<TransferKey>,
) -> Result<Vec<AccountEntry>, ClientError> {
    let (owner, accounts) = (client.bank()?, client.get_accounts().await?.value);
    let statements =
        try_join_all(accounts.iter().map(|it| client.open_statement(it.currency))).await?;
    let page_count = keys.len().div_ceil(MAX_PAGE_ENTRY_COUNT) as u64;
    let mut entries = Vec::new();
    for round in 0..MAX_RECENT_ROUND_COUNT {
        let mut reads = Vec::new();
        for statement in &statements {
            let indexes = round * page_count..(round + 1) * page_count;
            reads.extend(indexes.map(|index| read_page_from_end(statement, index)));
        }
        let pages = try_join_all(reads).await?;
        entries.extend(pages.into_iter().flatten().filter(|entry| {
            (entry.kind, entry.direction) == (EntryKind::Reservation, Direction::Credit)
                && get_transfer_key(entry, owner).is_some_and(|key| keys.contains(&key))
        }));
        if entries.len() >= keys.len() {
            break;
        }
    }
    Ok(entries)
}

/// The last page has the `index` 0. A page that is pruned, or before the first entry, is empty.
async fn read_page_from_end(
    statement: &StatementReader,
    index: u64,
) -> Result<Vec<AccountEntry>, ClientError> {
    let page_length = MAX_PAGE_ENTRY_COUNT as u64;
    let end = (statement.account().entry_count).saturating_sub(index * page_length);
    let start = end.saturating_sub(page_length);
    let page = statement.read_unpruned_entries(start..end).await?;
    Ok(page.unwrap_or_default())
}
