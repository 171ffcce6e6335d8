//! Merges the entries of many accounts in the order of their blocks, in bounded memory.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use anyhow::Result;
use dimora_types::{AccountEntry, BankId, Currency, Height, HistoryRange, MAX_PAGE_ENTRY_COUNT};
use futures::future::try_join_all;
use futures::{StreamExt as _, TryStreamExt as _, stream};

use super::source::{CONCURRENT_QUERY_COUNT, EntryScope, LedgerSource};
use crate::exit::ExitStatus;
use crate::output::{get_bank_name, print_diagnostic};

/// The pages of all accounts together have about this many entries. Each account has at most two.
const TOTAL_PAGE_ENTRY_COUNT: u64 = 1 << 19;
const MIN_PAGE_ENTRY_COUNT: u64 = 16;

/// Consecutive entries of one account. The certified state gives their number, so no node can omit one.
pub struct AccountRange {
    pub bank: BankId,
    pub currency: Currency,
    /// Entry 1 has index 0.
    pub indexes: Range<u64>,
}

pub struct EntryMerger<'a> {
    source: &'a LedgerSource,
    cursors: Vec<AccountCursor>,
    /// The height of each unfinished cursor's next entry, with the cursor's index.
    next_heights: BinaryHeap<Reverse<(Height, usize)>>,
}

struct AccountCursor {
    /// What has not been fetched yet.
    remainder: AccountRange,
    scope: EntryScope,
    page_entry_count: u64,
    entries: VecDeque<AccountEntry>,
}

impl<'a> EntryMerger<'a> {
    /// `expected_count` is the number of entries that the caller will probably read, if it is limited.
    pub async fn open(
        source: &'a LedgerSource,
        ranges: Vec<AccountRange>,
        scope: EntryScope,
        expected_count: Option<u64>,
    ) -> Result<Self> {
        let total_count: u64 = ranges.iter().map(AccountRange::count_entries).sum();
        let budget = expected_count.map_or(TOTAL_PAGE_ENTRY_COUNT, |count| {
            count.min(TOTAL_PAGE_ENTRY_COUNT)
        });
        // A page in proportion to its account covers about as many blocks as any other.
        let open_cursor = async |range: AccountRange| {
            let share = range.count_entries().saturating_mul(budget) / total_count.max(1);
            let mut cursor = AccountCursor {
                remainder: range,
                scope,
                page_entry_count: share.clamp(MIN_PAGE_ENTRY_COUNT, MAX_PAGE_ENTRY_COUNT as u64),
                entries: VecDeque::new(),
            };
            cursor.fetch_page(source).await.map(|()| cursor)
        };
        let cursors: Vec<_> = (stream::iter(ranges).map(&open_cursor))
            .buffered(CONCURRENT_QUERY_COUNT)
            .try_collect()
            .await?;
        let next_heights = (cursors.iter().enumerate())
            .filter_map(|(index, cursor)| Some(Reverse((cursor.entries.front()?.height, index))))
            .collect();
        Ok(Self {
            source,
            cursors,
            next_heights,
        })
    }

    /// Returns the next entry and the bank whose account has it.
    pub async fn read_entry(&mut self) -> Result<Option<(BankId, AccountEntry)>> {
        let Some(Reverse((_, index))) = self.next_heights.pop() else {
            return Ok(None);
        };
        let cursor = &mut self.cursors[index];
        let (bank, entry) = (cursor.remainder.bank, cursor.entries.pop_front());
        if cursor.entries.is_empty() && !cursor.remainder.indexes.is_empty() {
            self.refill_cursors().await?;
        }
        let next = self.cursors[index].entries.front();
        (self.next_heights).extend(next.map(|next| Reverse((next.height, index))));
        Ok(entry.map(|entry| (bank, entry)))
    }

    /// Fetches a page for the empty cursor, and in the same round trip for those that end next.
    async fn refill_cursors(&mut self) -> Result<()> {
        let has_room = |cursor: &&mut AccountCursor| {
            !cursor.remainder.indexes.is_empty()
                && cursor.entries.len() as u64 <= cursor.page_entry_count
        };
        let mut cursors: Vec<_> = self.cursors.iter_mut().filter(has_room).collect();
        cursors.sort_by_key(|cursor| cursor.entries.back().map(|entry| entry.height));
        cursors.truncate(CONCURRENT_QUERY_COUNT);
        try_join_all(cursors.into_iter().map(|it| it.fetch_page(self.source))).await?;
        Ok(())
    }
}

impl AccountCursor {
    /// Adds at least one entry, unless none remains. The merge needs the height of each cursor's next one.
    async fn fetch_page(&mut self, source: &LedgerSource) -> Result<()> {
        let (range, initial_count) = (&mut self.remainder, self.entries.len());
        let mut max_count = self.page_entry_count;
        while self.entries.len() == initial_count && !range.indexes.is_empty() {
            let count = max_count.min(range.count_entries());
            let page = range.build_query(range.indexes.start, count);
            let Some(entries) = source.read_entries(page, self.scope).await? else {
                return Err(ExitStatus::Unknown.into_error(format!(
                    "{} from number {} are pruned or damaged; pass a later --day or --from, or read a \
                     backup or an archive with --data",
                    range.describe_entries(source),
                    page.first_sequence
                )));
            };
            self.entries.extend(entries);
            range.indexes.start += count;
            max_count = MAX_PAGE_ENTRY_COUNT as u64;
        }
        Ok(())
    }
}

impl AccountRange {
    pub fn count_entries(&self) -> u64 {
        self.indexes.end.saturating_sub(self.indexes.start)
    }

    /// Drops the leading entries for which `is_skipped` holds, by a binary search that takes a pruned
    /// entry as skipped. If the last one dropped is pruned, it may belong to the result, so this warns.
    pub async fn skip_entries(
        mut self,
        source: &LedgerSource,
        is_skipped: impl Fn(&AccountEntry) -> bool,
    ) -> Result<Self> {
        let mut candidates = self.indexes.clone();
        let mut is_last_pruned = false;
        while !candidates.is_empty() {
            // A small range takes one query, unless a part of it is pruned.
            let count = candidates.end - candidates.start;
            if count <= MIN_PAGE_ENTRY_COUNT
                && !is_last_pruned
                && let Some(entries) = (source
                    .read_entries(self.build_query(candidates.start, count), EntryScope::All))
                .await?
            {
                candidates.start += entries.partition_point(&is_skipped) as u64;
                break;
            }
            let middle = candidates.start.midpoint(candidates.end - 1);
            match source
                .read_entries(self.build_query(middle, 1), EntryScope::All)
                .await?
            {
                Some(entries) if !entries.iter().all(&is_skipped) => candidates.end = middle,
                entries => {
                    candidates.start = middle + 1;
                    is_last_pruned = entries.is_none();
                }
            }
        }
        if is_last_pruned {
            print_diagnostic(format_args!(
                "warning: {} up to number {} are pruned, and are not searched",
                self.describe_entries(source),
                candidates.start
            ));
        }
        self.indexes.start = candidates.start;
        Ok(self)
    }

    fn build_query(&self, first_index: u64, count: u64) -> HistoryRange {
        HistoryRange {
            bank: self.bank,
            currency: self.currency,
            first_sequence: first_index + 1,
            entry_count: count as u32,
        }
    }

    fn describe_entries(&self, source: &LedgerSource) -> String {
        let name = get_bank_name(source.extract.directory(), self.bank);
        format!("the {} entries of {name:?}", self.currency)
    }
}
