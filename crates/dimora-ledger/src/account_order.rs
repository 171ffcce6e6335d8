//! The sides of a block's postings by account, and those of one account in execution order.
//!
//! In that order the running hashes and the history load each account once per block, and their branches
//! are predictable. A large block is ordered in consecutive slices, each of which fits in the cache.

use std::ops::Range;

use dimora_types::{BankId, Currency, Direction};

use crate::postings::{BlockPostings, Posting, PostingSide};
use crate::prefetch::{PREFETCH_DISTANCE, prefetch_later_elements, prefetch_value};
use crate::store::NO_BANK;

const DIRECTIONS: [Direction; 2] = [Direction::Debit, Direction::Credit];

const SLICE_POSTING_COUNT: usize = 1 << 15;

#[derive(Clone, Debug, Default)]
pub(crate) struct AccountOrder {
    /// Each is twice the index of a posting, plus one for its credit.
    side_indexes: Vec<u32>,
    /// Each account of each slice, with its range in `side_indexes`.
    accounts: Vec<(BankId, Currency, Range<u32>)>,
}

/// The entries of one account in one slice of a block.
pub struct AccountSides<'a> {
    pub bank: BankId,
    pub currency: Currency,
    postings: &'a BlockPostings,
    positions: Range<u32>,
}

impl AccountOrder {
    pub fn new(rows: &[Posting]) -> Self {
        let mut order = Self {
            side_indexes: Vec::with_capacity(2 * rows.len()),
            accounts: Vec::new(),
        };
        (rows.chunks(SLICE_POSTING_COUNT)).for_each(|slice| order.add_slice(slice));
        order
    }

    /// Returns true if an account can be listed more than once.
    pub fn has_several_slices(&self) -> bool {
        self.side_indexes.len() > 2 * SLICE_POSTING_COUNT
    }

    /// It is a counting sort by bank, so it takes time in proportion to the greatest bank id too.
    fn add_slice(&mut self, rows: &[Posting]) {
        let first_index = self.side_indexes.len() as u32;
        let side_indexes = &mut self.side_indexes;
        let (mut side_banks, mut ends) = (Vec::with_capacity(2 * rows.len()), Vec::<u32>::new());
        let mut has_one_currency = true;
        for posting in rows {
            prefetch_later_elements(posting);
            has_one_currency &= posting.currency == rows[0].currency;
            for direction in DIRECTIONS {
                let bank = posting
                    .get_side(direction)
                    .map_or(NO_BANK, |side| side.bank);
                if bank.0 as usize >= ends.len() {
                    ends.resize(bank.0 as usize + 1, 0);
                }
                ends[bank.0 as usize] += 1;
                side_banks.push(bank);
            }
        }
        // Each count becomes the start of its bank's range, which the next loop advances to the end.
        (ends.iter_mut()).fold(first_index, |start, count| {
            start + std::mem::replace(count, start)
        });
        side_indexes.resize(side_indexes.len() + side_banks.len(), 0);
        for (side_index, bank) in (first_index..).zip(side_banks) {
            side_indexes[ends[bank.0 as usize] as usize] = side_index;
            ends[bank.0 as usize] += 1;
        }

        let get_currency = |side_index: &u32| match has_one_currency {
            true => rows[0].currency,
            false => rows[(side_index - first_index) as usize / 2].currency,
        };
        for (bank, &[mut start, end]) in (1..).map(BankId).zip(ends.array_windows()) {
            let indexes = &mut side_indexes[start as usize..end as usize];
            if !has_one_currency {
                indexes.sort_by_cached_key(get_currency);
            }
            while start < end {
                let rest = &side_indexes[start as usize..end as usize];
                let currency = get_currency(&rest[0]);
                let count = rest.partition_point(|it| get_currency(it) == currency) as u32;
                self.accounts.push((bank, currency, start..start + count));
                start += count;
            }
        }
    }
}

impl BlockPostings {
    /// Returns the accounts that have an entry, slice by slice. The block must be sealed.
    pub fn list_accounts(&self) -> impl Iterator<Item = AccountSides<'_>> {
        (self.account_order.accounts.iter()).map(|(bank, currency, positions)| AccountSides {
            bank: *bank,
            currency: *currency,
            postings: self,
            positions: positions.clone(),
        })
    }
}

impl<'a> AccountSides<'a> {
    pub fn get_first_sequence(&self) -> u64 {
        self.get_side(self.positions.start as usize).2.sequence
    }

    #[inline(always)]
    fn get_side(&self, position: usize) -> (&'a Posting, Direction, PostingSide) {
        let side_index = self.postings.account_order.side_indexes[position] as usize;
        let (posting, direction) = (
            &self.postings.list_rows()[side_index / 2],
            DIRECTIONS[side_index % 2],
        );
        let side = posting.get_side(direction);
        (
            posting,
            direction,
            side.expect("an absent side is in no account's range"),
        )
    }

    /// Calls `visit` in execution order. It prefetches later postings, and their references if `READS_REFERENCES`.
    #[inline(always)]
    pub fn visit_sides<const READS_REFERENCES: bool>(
        &self,
        mut visit: impl FnMut(&'a Posting, Direction, PostingSide),
    ) {
        let (rows, indexes) = (
            self.postings.list_rows(),
            &self.postings.account_order.side_indexes,
        );
        let find_posting = |position: usize| Some(&rows[*indexes.get(position)? as usize / 2]);
        for position in self.positions.start as usize..self.positions.end as usize {
            find_posting(position + 2 * PREFETCH_DISTANCE).inspect(|it| prefetch_value(*it));
            if READS_REFERENCES && let Some(posting) = find_posting(position + PREFETCH_DISTANCE) {
                self.postings.prefetch_reference(posting);
            }
            let (posting, direction, side) = self.get_side(position);
            visit(posting, direction, side);
        }
    }
}
