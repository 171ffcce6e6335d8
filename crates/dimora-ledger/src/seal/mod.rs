//! Sealing: the hashing that follows a block, and on which no outcome depends.
//!
//! The [`Sealer`] has the running hash of each account, the hash trees, and a copy of the books. It
//! learns of every change from the ledger, one block at a time, so it can run on another thread while
//! the ledger applies later blocks.

mod encoding;
mod pending_digests;
mod step_queue;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::push_varints;
use dimora_types::{BankId, Currency, Digest, LedgerEvent, RuleVersion};
use pending_digests::PendingDigests;
use smallvec::SmallVec;
pub use step_queue::Deferred;
pub(crate) use step_queue::StepQueue;

use crate::account_order::AccountOrder;
use crate::books::{Book, BookChanges, encode_accounts};
use crate::digest_tree::DigestTree;
use crate::history::{AccountHistory, HISTORY_CHUNK_ENTRY_COUNT, HistoryHasher};
use crate::packed_outcome::PackedOutcome;
use crate::postings::BlockPostings;
use crate::state_hash::{PartDigests, StateHashInput};

/// What a block has produced.
#[derive(Default)]
pub struct BlockResults {
    /// One per request, in the block's order.
    pub outcomes: Vec<PackedOutcome>,
    pub postings: BlockPostings,
    /// What the outcomes do not show, each with the index of the request that was executing.
    pub events: Vec<(u32, LedgerEvent)>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct History {
    /// The account's entry count at the upgrade to rule version 2.
    uncovered_count: u64,
    hash: Digest,
}

#[derive(Clone, Debug, Default)]
struct SealedBook {
    /// One per account of `book`.
    histories: SmallVec<[(Currency, History); 1]>,
    book: Book,
    /// The input of the hash tree, or no bytes after a change. A block that touches one bank hashes
    /// its neighbours too.
    hash_input: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Sealer {
    /// By bank id less one.
    books: Vec<SealedBook>,
    tree: DigestTree,
    pending: PendingDigests,
    pub state_hash: Digest,
    /// Inputs of `state_hash`.
    pub part_digests: PartDigests,
}

impl Sealer {
    /// Takes over the changes of one block, and adds the running hashes to its `postings`.
    pub fn seal_block(
        &mut self,
        changes: BookChanges,
        postings: &mut BlockPostings,
        input: StateHashInput,
    ) {
        for (bank, book) in changes.books {
            self.set_book(bank, book);
        }
        self.pending.apply_changes(changes.pending);
        let version = input.version;
        postings.account_order = AccountOrder::new(postings.list_rows());
        if version >= RuleVersion::V2 {
            self.hash_entries(postings);
        }
        let accounts = self.compute_accounts_digest(version);
        (self.state_hash, self.part_digests) =
            input.compute_hash(accounts, self.pending.compute_digest());
    }

    fn set_book(&mut self, bank: BankId, book: Book) {
        let index = bank.0 as usize - 1;
        if index >= self.books.len() {
            self.books.resize_with(index + 1, SealedBook::default);
        }
        self.tree.mark_changed(index);
        let sealed = &mut self.books[index];
        // No account is ever removed.
        for (index, account) in book.accounts.iter().enumerate() {
            if (sealed.histories.get(index)).is_none_or(|it| it.0 != account.currency) {
                (sealed.histories).insert(index, (account.currency, History::default()));
            }
        }
        sealed.book = book;
        sealed.hash_input.clear();
    }

    /// The books of all entries in `postings` must have been set.
    fn hash_entries(&mut self, postings: &mut BlockPostings) {
        let (mut shared_hasher, mut start_hashes) = (HistoryHasher::default(), Vec::new());
        // A link stays open from one slice to the next.
        let mut open_hashers = BTreeMap::new();
        let has_several_slices = postings.account_order.has_several_slices();
        for account in postings.list_accounts() {
            let key = (account.bank, account.currency);
            let hash = self.get_hash_mut(key);
            let hasher = if has_several_slices {
                (open_hashers.entry(key)).or_insert_with(|| HistoryHasher::new(*hash))
            } else {
                shared_hasher.restart(*hash);
                &mut shared_hasher
            };
            account.visit_sides::<true>(|posting, direction, side| {
                if (side.sequence - 1).is_multiple_of(HISTORY_CHUNK_ENTRY_COUNT) {
                    start_hashes.push(hasher.hash());
                }
                let (position, content) = postings.describe_entry(posting, direction, side);
                hasher.add_content(position, &content);
            });
            if !has_several_slices {
                *hash = hasher.finish();
            }
        }
        for (key, mut hasher) in open_hashers {
            *self.get_hash_mut(key) = hasher.finish();
        }
        postings.start_hashes = start_hashes;
    }

    fn get_hash_mut(&mut self, (bank, currency): (BankId, Currency)) -> &mut Digest {
        let mut histories = self.books[bank.0 as usize - 1].histories.iter_mut();
        let history = histories.find(|it| it.0 == currency);
        &mut history.expect("a posting has created the account").1.hash
    }

    /// Covers everything but the pending transfers.
    pub fn compute_accounts_digest(&mut self, version: RuleVersion) -> Digest {
        self.tree.compute_digest(self.books.len(), |index, buffer| {
            let book = &mut self.books[index];
            if book.hash_input.is_empty() {
                book.update_hash_input(version);
            }
            buffer.extend_from_slice(&book.hash_input);
        })
    }

    /// Prepares a version 1 state for rule version 2, whose running hashes cover only later entries.
    pub fn start_running_hashes(&mut self) {
        for (index, sealed) in self.books.iter_mut().enumerate() {
            self.tree.mark_changed(index);
            sealed.hash_input.clear();
            for (account, (_, history)) in sealed.book.accounts.iter().zip(&mut sealed.histories) {
                history.uncovered_count = account.entry_count;
            }
        }
    }

    /// Returns the running hash of each account, by ascending bank and currency.
    pub fn list_histories(&self, version: RuleVersion) -> impl Iterator<Item = AccountHistory> {
        let books = (1..).map(BankId).zip(&self.books);
        books.flat_map(move |(bank, sealed)| {
            let accounts = sealed.book.accounts.iter().zip(&sealed.histories);
            accounts.map(move |(account, (_, history))| AccountHistory {
                bank,
                currency: account.currency,
                entry_count: account.entry_count,
                uncovered_count: match version {
                    RuleVersion::V1 => account.entry_count,
                    _ => history.uncovered_count,
                },
                hash: history.hash,
            })
        })
    }
}

impl SealedBook {
    fn update_hash_input(&mut self, version: RuleVersion) {
        let buffer = &mut self.hash_input;
        encode_accounts(&self.book.accounts, buffer);
        for (_, history) in &self.histories {
            push_varints([history.uncovered_count], buffer);
            buffer.extend_from_slice(&history.hash.0);
        }
        buffer.push(self.book.quota.is_some().into());
        if let Some(quota) = &self.book.quota {
            buffer.extend_from_slice(&quota.compute_digest("dimora/quota/1").0);
        }
        if version >= RuleVersion::V4 {
            self.book.append_turnover(buffer);
        }
    }
}
