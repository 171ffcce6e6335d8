//! The hashes of the books: each account's running hash, and the tree over all books.
//!
//! No outcome depends on them. So execution only records what it has changed, and another thread can
//! hash one block while the next executes.

use dimora_types::{
    Amount, Balance, BankId, Currency, Digest, Direction, EntryExtras, EntryKind, Height,
    Reference, Timestamp, TransferId,
};

use super::digest::ChangedBooks;
use crate::digest_tree::DigestTree;
use crate::history::{EntryContent, EntryPosition, HISTORY_CHUNK_ENTRY_COUNT, HistoryHasher};
use crate::store::{Posting, PostingSide, TransferSource};

/// A [`Posting`] whose entries are numbered, and not hashed yet.
pub(crate) struct UnhashedPosting {
    pub kind: EntryKind,
    pub id: TransferId,
    pub amount: Amount,
    pub currency: Currency,
    pub reference: Reference,
    pub extras: Option<Box<EntryExtras>>,
    pub source: Option<TransferSource>,
    pub debit: Option<UnhashedSide>,
    pub credit: Option<UnhashedSide>,
}

#[derive(Clone, Copy)]
pub(crate) struct UnhashedSide {
    pub bank: BankId,
    pub sequence: u64,
    pub balance: Balance,
}

/// The postings of one block that await their hashes, in the order of execution.
pub(crate) struct BlockPostings {
    pub height: Height,
    pub time: Timestamp,
    /// False under rule version 1.
    pub is_hashed: bool,
    pub postings: Vec<UnhashedPosting>,
}

#[derive(Clone, Debug, Default)]
struct BankHashes {
    /// The accounts that have a hashed entry, in any order.
    accounts: Vec<(Currency, HistoryHasher)>,
    /// The book's input of the tree. A block that touches one bank hashes its neighbours too.
    encoding: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct BookHashes {
    /// By bank id less one.
    banks: Vec<BankHashes>,
    tree: DigestTree,
    entry_buffer: Vec<u8>,
}

impl BookHashes {
    /// Returns the running hash of an account, which is the zero digest before its first entry.
    pub fn get_hash(&self, bank: BankId, currency: Currency) -> Digest {
        let accounts = self.banks.get(bank.0 as usize - 1).map(|it| &it.accounts);
        let account = accounts.and_then(|all| all.iter().find(|it| it.0 == currency));
        account.map_or(Digest::default(), |(_, hasher)| hasher.hash())
    }

    #[inline]
    pub fn get_hasher_mut(&mut self, bank: BankId, currency: Currency) -> &mut HistoryHasher {
        let accounts = &mut self.get_bank_mut(bank).accounts;
        let index = (accounts.iter().position(|it| it.0 == currency)).unwrap_or_else(|| {
            accounts.reserve_exact(1);
            accounts.push((currency, HistoryHasher::default()));
            accounts.len() - 1
        });
        &mut accounts[index].1
    }

    /// Adds the entries to their accounts' running hashes, and passes on and removes each posting.
    pub fn hash_postings(
        &mut self,
        block: &mut BlockPostings,
        mut append: impl FnMut(&Posting<'_>),
    ) {
        let mut buffer = std::mem::take(&mut self.entry_buffer);
        for unhashed in &block.postings {
            let mut hash_side = |direction,
                                 side: Option<UnhashedSide>,
                                 other: Option<UnhashedSide>| {
                let UnhashedSide {
                    bank,
                    sequence,
                    balance,
                } = side?;
                let mut start_hash = None;
                if block.is_hashed {
                    let hasher = self.get_hasher_mut(bank, unhashed.currency);
                    start_hash = (sequence % HISTORY_CHUNK_ENTRY_COUNT == 1).then(|| hasher.hash());
                    let position = EntryPosition {
                        currency: unhashed.currency,
                        sequence,
                        height: block.height,
                        time: block.time,
                    };
                    let content = EntryContent {
                        kind: unhashed.kind,
                        direction,
                        counterparty: other.map(|side| side.bank),
                        id: unhashed.id,
                        amount: unhashed.amount,
                        balance,
                        reference: &unhashed.reference,
                        extras: unhashed.get_extras(),
                    };
                    hasher.add_content(position, &content, &mut buffer);
                }
                Some(PostingSide {
                    bank,
                    sequence,
                    balance,
                    start_hash,
                })
            };
            append(&Posting {
                height: block.height,
                time: block.time,
                kind: unhashed.kind,
                id: unhashed.id,
                amount: unhashed.amount,
                currency: unhashed.currency,
                reference: &unhashed.reference,
                extras: unhashed.get_extras(),
                source: unhashed.source,
                debit: hash_side(Direction::Debit, unhashed.debit, unhashed.credit),
                credit: hash_side(Direction::Credit, unhashed.credit, unhashed.debit),
            });
        }
        block.postings.clear();
        self.entry_buffer = buffer;
    }

    /// Returns the root over all books. It closes the open link of each changed account.
    pub fn compute_digest(&mut self, mut changes: ChangedBooks) -> Digest {
        for slot in &changes.hash_slots {
            let hash = self.get_hasher_mut(slot.bank, slot.currency).finish();
            changes.bytes[slot.offset..][..hash.0.len()].copy_from_slice(&hash.0);
        }
        for (bank, range) in changes.ranges {
            let encoding = &mut self.get_bank_mut(bank).encoding;
            encoding.clear();
            encoding.extend_from_slice(&changes.bytes[range]);
            self.tree.mark_changed(bank.0 as usize - 1);
        }
        self.tree.compute_digest(self.banks.len(), |index, buffer| {
            buffer.extend_from_slice(&self.banks[index].encoding);
        })
    }

    #[inline]
    fn get_bank_mut(&mut self, bank: BankId) -> &mut BankHashes {
        let index = bank.0 as usize - 1;
        if index >= self.banks.len() {
            self.banks.resize_with(index + 1, BankHashes::default);
        }
        &mut self.banks[index]
    }
}

impl UnhashedPosting {
    #[inline]
    fn get_extras(&self) -> &EntryExtras {
        self.extras.as_deref().unwrap_or(&EntryExtras::NONE)
    }
}
