//! Every bank's accounts and pending transfers, and their hash.
//!
//! Banks are hashed in partitions of consecutive ids. A change clears its partition's cached
//! digest, so a block hashes only the partitions that it touched, and the hash is still a function
//! of the state alone.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::varint::{encode_zigzag, push_varints};
use dimora_types::{
    AccountState, BankId, Currency, Digest, Hasher, MAX_CURRENCY_COUNT, Timestamp, Transfer,
    TransferId, TransferKey, decode_list, hash_value,
};

const PARTITION_BANK_COUNT: usize = 16;

/// A two-phase transfer whose amount is reserved.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingTransfer {
    pub transfer: Transfer,
    pub reserved_at: Timestamp,
    pub expires_at: Timestamp,
}

/// The accounts and the outgoing pending transfers of one bank.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BookContent {
    #[borsh(deserialize_with = "decode_list::<MAX_CURRENCY_COUNT, _>")]
    pub accounts: Vec<AccountState>,
    #[borsh(deserialize_with = "decode_list::<{ crate::MAX_PENDING_COUNT }, _>")]
    pub pending: Vec<PendingTransfer>,
}

#[derive(Clone, Debug, Default)]
struct Book {
    /// Sorted by currency.
    accounts: Vec<AccountState>,
    pending: BTreeMap<TransferId, Box<PendingTransfer>>,
    /// The digest of each element of `pending`, apart so that hashing them reads little memory.
    pending_digests: BTreeMap<TransferId, Digest>,
}

/// A method that takes a bank requires it to be registered.
#[derive(Clone, Debug, Default)]
pub(crate) struct Books {
    books: Vec<Book>,
    expiries: BTreeSet<(Timestamp, TransferKey)>,
    partition_digests: Vec<Option<Digest>>,
}

impl Books {
    /// Adds the book of the bank with the next id.
    pub fn add_bank(&mut self, content: BookContent) {
        self.books.push(Book::default());
        self.partition_digests
            .resize(self.books.len().div_ceil(PARTITION_BANK_COUNT), None);
        let bank = BankId(self.books.len() as u32);
        self.get_book_mut(bank);
        content
            .accounts
            .into_iter()
            .for_each(|account| self.set_account(bank, account));
        content
            .pending
            .into_iter()
            .for_each(|pending| self.insert_pending(bank, pending));
    }

    /// Returns the content of each book, by ascending bank id.
    pub fn export_contents(&self) -> impl ExactSizeIterator<Item = BookContent> {
        self.books.iter().map(|book| BookContent {
            accounts: book.accounts.clone(),
            pending: book
                .pending
                .values()
                .map(|pending| PendingTransfer::clone(pending))
                .collect(),
        })
    }

    #[inline]
    pub fn get_accounts(&self, bank: BankId) -> &[AccountState] {
        &self.get_book(bank).accounts
    }

    /// An account that has never been used is empty.
    #[inline]
    pub fn get_account(&self, bank: BankId, currency: Currency) -> AccountState {
        let account = self
            .get_accounts(bank)
            .iter()
            .find(|account| account.currency == currency);
        account
            .copied()
            .unwrap_or_else(|| AccountState::new(currency))
    }

    #[inline]
    pub fn set_account(&mut self, bank: BankId, account: AccountState) {
        let accounts = &mut self.get_book_mut(bank).accounts;
        match accounts.binary_search_by_key(&account.currency, |existing| existing.currency) {
            Ok(index) => accounts[index] = account,
            Err(index) => accounts.insert(index, account),
        }
    }

    #[inline]
    pub fn get_pending_count(&self, payer: BankId) -> usize {
        self.get_book(payer).pending.len()
    }

    /// Unlike the other methods, accepts any `key.payer`.
    pub fn get_pending(&self, key: &TransferKey) -> Option<&PendingTransfer> {
        let book = self.books.get((key.payer.0 as usize).checked_sub(1)?)?;
        book.pending.get(&key.id).map(Box::as_ref)
    }

    pub fn insert_pending(&mut self, payer: BankId, pending: PendingTransfer) {
        let id = pending.transfer.id;
        self.remove_pending(&TransferKey { payer, id });
        self.expiries
            .insert((pending.expires_at, TransferKey { payer, id }));
        let book = self.get_book_mut(payer);
        book.pending_digests
            .insert(id, hash_value("dimora/pending/1", &pending));
        book.pending.insert(id, Box::new(pending));
    }

    pub fn remove_pending(&mut self, key: &TransferKey) -> Option<PendingTransfer> {
        let book = self.get_book_mut(key.payer);
        let pending = book.pending.remove(&key.id)?;
        book.pending_digests.remove(&key.id);
        self.expiries.remove(&(pending.expires_at, *key));
        Some(*pending)
    }

    /// Returns the pending transfer that expires first, if it has expired at `time`.
    pub fn find_expired(&self, time: Timestamp) -> Option<TransferKey> {
        self.expiries
            .first()
            .filter(|(expires_at, _)| *expires_at <= time)
            .map(|(_, key)| *key)
    }

    pub fn compute_digest(&mut self) -> Digest {
        let (mut buffer, mut digests) = (Vec::new(), Vec::new());
        let partitions = self.books.chunks(PARTITION_BANK_COUNT);
        for (digest, books) in self.partition_digests.iter_mut().zip(partitions) {
            let digest = digest.get_or_insert_with(|| hash_partition(books, &mut buffer));
            digests.extend(digest.0);
        }
        Hasher::new("dimora/books/1").add_bytes(&digests).finish()
    }

    #[inline]
    fn get_book(&self, bank: BankId) -> &Book {
        &self.books[bank.0 as usize - 1]
    }

    #[inline]
    fn get_book_mut(&mut self, bank: BankId) -> &mut Book {
        let index = bank.0 as usize - 1;
        self.partition_digests[index / PARTITION_BANK_COUNT] = None;
        &mut self.books[index]
    }
}

/// Encodes into `buffer` first, because SHA-256 is much faster on one long input, and in
/// varints, which halve its length.
fn hash_partition(books: &[Book], buffer: &mut Vec<u8>) -> Digest {
    buffer.clear();
    for book in books {
        push_varints([book.accounts.len() as u64], buffer);
        for account in &book.accounts {
            buffer.extend_from_slice(&account.currency.to_bytes());
            push_varints(
                [
                    encode_zigzag(account.balance.0.cast_unsigned(), 0),
                    account.reserved.0,
                    account.credit_limit.0,
                    account.entry_count,
                ],
                buffer,
            );
        }
        push_varints([book.pending_digests.len() as u64], buffer);
        book.pending_digests
            .values()
            .for_each(|digest| buffer.extend(digest.0));
    }
    Hasher::new("dimora/partition/1").add_bytes(buffer).finish()
}
