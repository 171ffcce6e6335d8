//! The account entries that execution has produced and the history has not yet taken in.
//!
//! They are applied in groups and on another thread. A small block would touch each account once,
//! with a cold cache, and at a high rate the executor's thread is the limit.

use std::sync::Arc;

use dimora_ledger::{Posting, TransferSource};
use dimora_types::{AccountEntry, BankId, Currency, Digest, Direction};
use parking_lot::Mutex;

use super::history_chunk::EntryContent;

pub(super) enum QueuedEntry {
    /// The account's running hash before the entry `sequence`, which starts a chunk.
    StartHash {
        bank: BankId,
        currency: Currency,
        sequence: u64,
        hash: Box<Digest>,
    },
    Whole(BankId, Box<AccountEntry>),
    Pointer {
        bank: BankId,
        currency: Currency,
        sequence: u64,
        content: EntryContent,
        source: TransferSource,
    },
}

/// The entries of each block, oldest first.
pub(super) type HistoryQueue = Arc<Mutex<Vec<Vec<QueuedEntry>>>>;

#[inline]
pub(super) fn append_entries(posting: &Posting<'_>, entries: &mut Vec<QueuedEntry>) {
    let sides = [
        (Direction::Debit, posting.debit),
        (Direction::Credit, posting.credit),
    ];
    for (direction, side) in sides {
        if let Some(side) = side
            && let Some(hash) = side.start_hash
        {
            entries.push(QueuedEntry::StartHash {
                bank: side.bank,
                currency: posting.currency,
                sequence: side.sequence,
                hash: Box::new(hash),
            });
        }
        let (Some(side), Some(source)) = (side, posting.source) else {
            let entry = posting.to_entry(direction);
            entries.extend(entry.map(|(bank, entry)| QueuedEntry::Whole(bank, entry.into())));
            continue;
        };
        entries.push(QueuedEntry::Pointer {
            bank: side.bank,
            currency: posting.currency,
            sequence: side.sequence,
            content: EntryContent {
                kind: posting.kind,
                direction,
                height: posting.height,
                time: posting.time,
                balance: side.balance,
            },
            source,
        });
    }
}
