//! Finds the entries of transfers by the heights in their records.

use std::collections::{BTreeMap, HashSet};
use std::iter::once;
use std::ops::Range;

use dimora_client::{ClientError, StatementReader};
use dimora_types::{
    AccountEntry, BankId, Direction, EntryKind, Height, MAX_PAGE_ENTRY_COUNT, TransferKey,
};
use futures::future::try_join_all;

const MIN_PAGE_ENTRY_COUNT: usize = 256;
const MAX_CONCURRENT_PAGE_COUNT: usize = 10;
/// A search for recalls reads at most this many rounds of pages.
const MAX_NOTICE_PAGE_COUNT: u64 = 12 * MAX_CONCURRENT_PAGE_COUNT as u64;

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
    statement: &StatementReader,
    owner: BankId,
    mut targets: EntryTargets,
) -> Result<Vec<AccountEntry>, ClientError> {
    let target_count: usize = targets.values().map(HashSet::len).sum();
    let page_length = target_count.clamp(MIN_PAGE_ENTRY_COUNT, MAX_PAGE_ENTRY_COUNT) as u64;
    let mut entries = Vec::new();
    // Many targets are mostly the last entries, so the first round reads as many pages as they fill.
    let entry_count = statement.account().entry_count;
    let page_count = (target_count as u64).div_ceil(page_length);
    let page_starts = (1..page_count)
        .rev()
        .map(|it| entry_count.saturating_sub(it * page_length));
    let bounds: Vec<_> = once(0).chain(page_starts).chain([entry_count]).collect();
    let build_span = |bounds: &[u64]| Span {
        indexes: bounds[0]..bounds[1],
        heights: 0..Height::MAX,
    };
    let mut spans: Vec<_> = bounds.windows(2).map(build_span).collect();
    let mut max_skip_count = 0;
    loop {
        spans.retain(|it| {
            !it.indexes.is_empty() && targets.range(it.heights.clone()).next().is_some()
        });
        if spans.is_empty() {
            return Ok(entries);
        }
        // The latest spans come last.
        let round = spans.split_off(spans.len().saturating_sub(MAX_CONCURRENT_PAGE_COUNT));
        let reads =
            (round.into_iter()).map(|it| split_span(statement, it, page_length, max_skip_count));
        let pages = try_join_all(Vec::from_iter(reads)).await?;
        max_skip_count = u64::MAX;
        for (page, parts) in pages {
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

/// Returns one page of `span`, and the parts of `span` that remain. At most `max_skip_count` entries
/// of `span` follow the page.
async fn split_span(
    statement: &StatementReader,
    Span { indexes, heights }: Span,
    page_length: u64,
    max_skip_count: u64,
) -> Result<(Vec<AccountEntry>, Vec<Span>), ClientError> {
    // Most messages concern recent payments, so a page is at most twice as old as the last.
    let later_count = statement.account().entry_count - indexes.end;
    let unread_count = (indexes.end - indexes.start).saturating_sub(page_length);
    let end = indexes.end - later_count.min(unread_count / 2).min(max_skip_count);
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

/// Reads an account backwards, for its incoming notices.
pub struct NoticeSearch {
    statement: StatementReader,
    page_index: u64,
    has_ended: bool,
    unread_count: u64,
    /// The block of the oldest entry that has been read.
    oldest_height: Option<Height>,
}

/// Returns the key of the payment that the incoming notice `entry` concerns.
pub fn get_recalled_key(entry: &AccountEntry) -> Option<TransferKey> {
    Some(TransferKey {
        payer: entry.counterparty?,
        id: entry.extras.return_of?.original_id,
    })
}

impl NoticeSearch {
    pub fn new(statement: StatementReader) -> Self {
        Self {
            unread_count: statement.account().entry_count,
            statement,
            page_index: 0,
            has_ended: false,
            oldest_height: None,
        }
    }

    /// Returns the notices of the next older pages, or `None` at the end of the search. A recall is
    /// usually recent, so the first call reads one page.
    pub async fn read_notices(&mut self) -> Result<Option<Vec<AccountEntry>>, ClientError> {
        if self.has_ended {
            return Ok(None);
        }
        let page_count = (3 * self.page_index).clamp(1, MAX_CONCURRENT_PAGE_COUNT as u64);
        let indexes = self.page_index..MAX_NOTICE_PAGE_COUNT.min(self.page_index + page_count);
        self.page_index = indexes.end;
        let read_page = |index| read_page_from_end(&self.statement, index);
        let pages = try_join_all(indexes.map(read_page)).await?;
        let mut notices = Vec::new();
        for page in pages {
            if self.unread_count == 0 {
                break;
            }
            let page = match page {
                Some(page) => page,
                None => self.read_oldest_entries().await?,
            };
            self.unread_count = self.unread_count.saturating_sub(page.len() as u64);
            self.oldest_height = page.first().map(|it| it.height).or(self.oldest_height);
            notices.extend(page.into_iter().filter(|entry| {
                (entry.kind, entry.direction) == (EntryKind::Notice, Direction::Credit)
            }));
        }
        self.has_ended = self.unread_count == 0 || self.page_index == MAX_NOTICE_PAGE_COUNT;
        Ok(Some(notices))
    }

    /// Returns the unpruned entries of the next page, in which pruning ends, and leaves none unread.
    async fn read_oldest_entries(&mut self) -> Result<Vec<AccountEntry>, ClientError> {
        let end = std::mem::take(&mut self.unread_count);
        let start = end.saturating_sub(MAX_PAGE_ENTRY_COUNT as u64);
        let start = find_first_unpruned_index(&self.statement, start + 1..end).await?;
        if start == end {
            return Ok(Vec::new());
        }
        let page = self.statement.read_unpruned_entries(start..end).await?;
        Ok(page.unwrap_or_default())
    }

    /// Returns true if every entry from the unpruned block `height` on has been read. Pruned entries
    /// are older than that block.
    pub fn has_covered(&self, height: Height) -> bool {
        self.unread_count == 0 || self.oldest_height.is_some_and(|it| it < height)
    }
}

/// The last page has the `index` 0. Returns `None` if a part of the page is pruned.
async fn read_page_from_end(
    statement: &StatementReader,
    index: u64,
) -> Result<Option<Vec<AccountEntry>>, ClientError> {
    let page_length = MAX_PAGE_ENTRY_COUNT as u64;
    let end = (statement.account().entry_count).saturating_sub(index * page_length);
    let start = end.saturating_sub(page_length);
    statement.read_unpruned_entries(start..end).await
}
