//! Merges the entries of many accounts in the order of their blocks, with one page per account in
//! memory.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use anyhow::Result;
use dimora_types::{
    AccountEntry, AccountState, BankId, Currency, Height, HistoryRange, MAX_PAGE_ENTRY_COUNT,
};
use futures::{StreamExt as _, TryStreamExt as _, stream};

use super::source::{CONCURRENT_QUERY_COUNT, LedgerSource};
use crate::exit::ExitStatus;
use crate::output::{get_bank_name, print_diagnostic};

/// An account's pages double from this size, so a short result reads little of a busy account.
const FIRST_PAGE_ENTRY_COUNT: u64 = 16;

pub struct EntryMerger<'a> {
    source: &'a LedgerSource,
    cursors: Vec<AccountCursor>,
    /// The height of each unfinished cursor's next entry, with the cursor's index.
    next_heights: BinaryHeap<Reverse<(Height, usize)>>,
}

struct AccountCursor {
    bank: BankId,
    currency: Currency,
    /// The certified number of the account's entries, so that no node can omit the last ones.
    entry_count: u64,
    fetched_count: u64,
    page_entry_count: u64,
    page: VecDeque<AccountEntry>,
}

/// Holds for the leading entries of an account that are to be skipped.
pub type SkipPredicate<'a> = &'a dyn Fn(&AccountEntry) -> bool;

impl<'a> EntryMerger<'a> {
    pub async fn open(
        source: &'a LedgerSource,
        is_selected: impl Fn(BankId, Currency) -> bool,
        is_skipped: Option<SkipPredicate<'_>>,
    ) -> Result<Self> {
        let accounts = (source.extract.list_accounts())
            .filter(|(bank, account)| is_selected(*bank, account.currency));
        let cursors: Vec<_> = stream::iter(accounts)
            .map(|(bank, account)| AccountCursor::open(source, bank, account, is_skipped))
            .buffered(CONCURRENT_QUERY_COUNT)
            .try_collect()
            .await?;
        let next_heights = (cursors.iter().enumerate())
            .filter_map(|(index, cursor)| Some(Reverse((cursor.page.front()?.height, index))))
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
        let entry = cursor.page.pop_front();
        if cursor.page.is_empty() {
            cursor.fetch_page(self.source).await?;
        }
        (self.next_heights).extend(
            cursor
                .page
                .front()
                .map(|next| Reverse((next.height, index))),
        );
        Ok(entry.map(|entry| (cursor.bank, entry)))
    }
}

impl AccountCursor {
    async fn open(
        source: &LedgerSource,
        bank: BankId,
        account: &AccountState,
        is_skipped: Option<SkipPredicate<'_>>,
    ) -> Result<Self> {
        let mut cursor = Self {
            bank,
            currency: account.currency,
            entry_count: account.entry_count,
            fetched_count: 0,
            page_entry_count: FIRST_PAGE_ENTRY_COUNT,
            page: VecDeque::new(),
        };
        if let Some(is_skipped) = is_skipped {
            cursor.fetched_count = cursor.count_skipped_entries(source, is_skipped).await?;
        }
        cursor.fetch_page(source).await?;
        Ok(cursor)
    }

    /// A binary search that takes a pruned entry as skipped. If the last skipped entry is pruned, it
    /// may belong to the result, so the caller is warned.
    async fn count_skipped_entries(
        &self,
        source: &LedgerSource,
        is_skipped: SkipPredicate<'_>,
    ) -> Result<u64> {
        if (1..=FIRST_PAGE_ENTRY_COUNT).contains(&self.entry_count)
            && let Some(entries) = source
                .read_entries(self.build_range(0, self.entry_count))
                .await?
        {
            return Ok(entries.partition_point(is_skipped) as u64);
        }
        let mut candidates = 0..self.entry_count;
        let mut is_last_pruned = false;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end - 1);
            match source.read_entries(self.build_range(middle, 1)).await? {
                Some(entries) if !entries.iter().all(is_skipped) => candidates.end = middle,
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
        Ok(candidates.start)
    }

    async fn fetch_page(&mut self, source: &LedgerSource) -> Result<()> {
        let count = self
            .page_entry_count
            .min(self.entry_count - self.fetched_count);
        if count == 0 {
            return Ok(());
        }
        let Some(entries) = source
            .read_entries(self.build_range(self.fetched_count, count))
            .await?
        else {
            return Err(ExitStatus::Unknown.into_error(format!(
                "{} from number {} are pruned or damaged; pass a later --from, or read a backup \
                 or an archive with --data",
                self.describe_entries(source),
                self.fetched_count + 1
            )));
        };
        self.page = entries.into();
        self.fetched_count += count;
        self.page_entry_count = (2 * count).min(MAX_PAGE_ENTRY_COUNT as u64);
        Ok(())
    }

    fn build_range(&self, skipped_count: u64, count: u64) -> HistoryRange {
        HistoryRange {
            bank: self.bank,
            currency: self.currency,
            first_sequence: skipped_count + 1,
            entry_count: count as u32,
        }
    }

    fn describe_entries(&self, source: &LedgerSource) -> String {
        let name = get_bank_name(source.extract.directory(), self.bank);
        format!("the {} entries of {name:?}", self.currency)
    }
}
