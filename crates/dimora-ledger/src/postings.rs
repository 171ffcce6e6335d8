//! The movements of money in one block, in execution order. They are written once, and then read for
//! the running hashes and for the account history.

use std::ops::Range;

use borsh::BorshSerialize;
use dimora_types::{
    AccountEntry, Amount, Balance, BankId, Currency, Digest, Direction, EntryExtras, EntryKind,
    Height, Reference, Timestamp, TransferId, decode,
};

use crate::account_order::AccountOrder;
use crate::history::{EntryContent, EntryPosition};
use crate::prefetch::{prefetch_lines, prefetch_spare_capacity};
use crate::store::TransferSource;

/// One account's part in a posting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostingSide {
    pub bank: BankId,
    pub sequence: u64,
    /// The balance after the posting.
    pub balance: Balance,
}

/// What the two entries of a posting share.
pub(crate) struct PostingContent<'a> {
    pub kind: EntryKind,
    pub id: TransferId,
    pub amount: Amount,
    pub currency: Currency,
    pub reference: &'a Reference,
    /// They are not empty.
    pub extras: Option<&'a EntryExtras>,
    pub source: Option<TransferSource>,
}

/// One movement of money: an entry in the payer's account and an entry in the payee's.
#[derive(Clone, Debug)]
pub struct Posting {
    pub kind: EntryKind,
    pub currency: Currency,
    /// Present if the block holds the transfer, so that a store need not copy its fields.
    pub source: Option<TransferSource>,
    id: TransferId,
    amount: Amount,
    /// The payer and the payee. A funding has no payer, and a withdrawal no payee.
    banks: [BankId; 2],
    /// It is 0 for an absent side.
    sequences: [u64; 2],
    balances: [Balance; 2],
    /// The offset of the reference in [`BlockPostings::bytes`]. The encoded extras follow it.
    offset: usize,
    reference_length: u16,
    extras_length: u16,
}

#[derive(Clone, Debug, Default)]
pub struct BlockPostings {
    pub height: Height,
    pub time: Timestamp,
    rows: Vec<Posting>,
    bytes: Vec<u8>,
    /// It is empty until the block is sealed.
    pub(crate) account_order: AccountOrder,
    /// The running hash before each entry that is the first of a chunk of [`crate::HISTORY_CHUNK_ENTRY_COUNT`],
    /// in the order of [`Self::list_accounts`]. It is empty under rule version 1.
    pub start_hashes: Vec<Digest>,
}

impl Posting {
    #[inline]
    pub fn get_side(&self, direction: Direction) -> Option<PostingSide> {
        let index = direction as usize;
        (self.sequences[index] != 0).then_some(PostingSide {
            bank: self.banks[index],
            sequence: self.sequences[index],
            balance: self.balances[index],
        })
    }

    #[inline]
    fn get_counterparty(&self, direction: Direction) -> Option<BankId> {
        let index = 1 - direction as usize;
        (self.sequences[index] != 0).then_some(self.banks[index])
    }

    #[inline]
    fn get_reference_range(&self) -> Range<usize> {
        self.offset..self.offset + usize::from(self.reference_length)
    }
}

impl BlockPostings {
    /// Allocates for `transfer_count` transfers with short references.
    pub(crate) fn new(height: Height, time: Timestamp, transfer_count: usize) -> Self {
        Self {
            height,
            time,
            rows: Vec::with_capacity(transfer_count),
            bytes: Vec::with_capacity(transfer_count * 40),
            account_order: AccountOrder::default(),
            start_hashes: Vec::new(),
        }
    }

    pub fn list_rows(&self) -> &[Posting] {
        &self.rows
    }

    #[inline(always)]
    pub(crate) fn prefetch_reference(&self, posting: &Posting) {
        prefetch_lines::<2, _>(&self.bytes[posting.offset..]);
    }

    /// `sides` are the debit and the credit.
    #[inline(always)]
    pub(crate) fn push(&mut self, content: &PostingContent<'_>, sides: [Option<PostingSide>; 2]) {
        let (offset, reference) = (self.bytes.len(), content.reference.as_bytes());
        prefetch_spare_capacity(&self.bytes);
        prefetch_spare_capacity(&self.rows);
        self.bytes.extend_from_slice(reference);
        if let Some(extras) = content.extras {
            (extras.serialize(&mut self.bytes)).expect("writing to a Vec cannot fail");
        }
        self.rows.push(Posting {
            kind: content.kind,
            currency: content.currency,
            source: content.source,
            id: content.id,
            amount: content.amount,
            banks: sides.map(|side| side.map_or(BankId(0), |it| it.bank)),
            sequences: sides.map(|side| side.map_or(0, |it| it.sequence)),
            balances: sides.map(|side| side.map_or(Balance(0), |it| it.balance)),
            offset,
            reference_length: reference.len() as u16,
            extras_length: (self.bytes.len() - offset - reference.len()) as u16,
        });
    }

    /// Returns what the running hash covers of `side`, which `posting` has in `direction`.
    #[inline(always)]
    pub(crate) fn describe_entry(
        &self,
        posting: &Posting,
        direction: Direction,
        side: PostingSide,
    ) -> (EntryPosition, EntryContent<'_>) {
        let position = EntryPosition {
            currency: posting.currency,
            sequence: side.sequence,
            height: self.height,
            time: self.time,
        };
        let reference_range = posting.get_reference_range();
        let content = EntryContent {
            kind: posting.kind,
            direction,
            counterparty: posting.get_counterparty(direction),
            id: posting.id,
            amount: posting.amount,
            balance: side.balance,
            extras: &self.bytes[reference_range.end..][..posting.extras_length.into()],
            reference: &self.bytes[reference_range],
        };
        (position, content)
    }

    /// Returns the entry of one side of `posting`, and the bank that owns it.
    pub fn build_entry(
        &self,
        posting: &Posting,
        direction: Direction,
    ) -> Option<(BankId, AccountEntry)> {
        const ENCODED: &str = "`push` has copied a valid value";
        let side = posting.get_side(direction)?;
        let (_, content) = self.describe_entry(posting, direction, side);
        let reference = str::from_utf8(content.reference).expect(ENCODED);
        let entry = AccountEntry {
            sequence: side.sequence,
            height: self.height,
            time: self.time,
            kind: posting.kind,
            direction,
            counterparty: content.counterparty,
            id: posting.id,
            amount: posting.amount,
            currency: posting.currency,
            balance: side.balance,
            reference: Reference::new(reference).expect(ENCODED),
            extras: match content.extras {
                [] => EntryExtras::NONE,
                bytes => decode(bytes).expect(ENCODED),
            },
        };
        Some((side.bank, entry))
    }

    /// Returns each entry with the bank that owns it, in execution order.
    pub fn list_entries(&self) -> impl Iterator<Item = (BankId, AccountEntry)> {
        self.rows.iter().flat_map(|posting| {
            let directions = [Direction::Debit, Direction::Credit].into_iter();
            directions.filter_map(|direction| self.build_entry(posting, direction))
        })
    }
}
