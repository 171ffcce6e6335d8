//! A chunk: consecutive entries of one account, 3 to 9 bytes each.
//!
//! ```text
//! entry = 0 | whole AccountEntry
//!       | 1 | kind | direction | flags | (height | time)? | balance | (request | transfer)?
//! ```
//!
//! The first four fields share one byte, and the numbers are varints. Height, time and balance
//! are differences from the chunk's previous entry of the second form. The flags omit the block if
//! it is that entry's, and the indexes if they are the next transfer's. This form points at the
//! transfer in the log, so id, amount and reference are stored once per node.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::TransferSource;
use dimora_types::varint::{decode_zigzag, encode_zigzag, push_varints, read_varint};
use dimora_types::{AccountEntry, Balance, Currency, Direction, EntryKind, Height, Timestamp};

/// Chunk `n` holds the entries from sequence number `n * CHUNK_ENTRY_COUNT + 1`.
pub(crate) const CHUNK_ENTRY_COUNT: u64 = 64;

const FLAG_POINTER: u8 = 1;
const FLAG_CREDIT: u8 = 2;
const FLAG_SAME_BLOCK: u8 = 4;
const FLAG_NEXT_TRANSFER: u8 = 8;
const KIND_SHIFT: u8 = 4;

/// The values that the next entry's differences refer to.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Baseline {
    height: Height,
    time: u64,
    /// In two's complement.
    balance: u64,
    /// The request index and the transfer index that follow the entry's.
    next_source: (u32, u16),
}

/// An account's incomplete last chunk.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountTail {
    pub currency: Currency,
    /// Of the whole account.
    pub entry_count: u64,
    pub bytes: Vec<u8>,
    baseline: Baseline,
}

pub(crate) enum ChunkEntry {
    Whole(Box<AccountEntry>),
    Pointer(EntryContent, TransferSource),
}

/// The fields of an entry that its transfer does not hold.
pub(crate) struct EntryContent {
    pub kind: EntryKind,
    pub direction: Direction,
    pub height: Height,
    pub time: Timestamp,
    pub balance: Balance,
}

impl AccountTail {
    pub(super) fn new(currency: Currency) -> Self {
        Self {
            currency,
            entry_count: 0,
            bytes: Vec::new(),
            baseline: Baseline::default(),
        }
    }

    pub(super) fn start_chunk(&mut self) {
        self.bytes.clear();
        self.baseline = Baseline::default();
    }

    pub(super) fn append_whole_entry(&mut self, entry: &AccountEntry) {
        self.entry_count = entry.sequence;
        (0u8, entry)
            .serialize(&mut self.bytes)
            .expect("writing to a Vec cannot fail");
    }

    #[inline]
    pub(super) fn append_pointer(
        &mut self,
        sequence: u64,
        content: &EntryContent,
        source: TransferSource,
    ) {
        self.entry_count = sequence;
        let next = Baseline {
            height: content.height,
            time: content.time.0,
            balance: content.balance.0.cast_unsigned(),
            next_source: (source.request_index, source.transfer_index.wrapping_add(1)),
        };
        let previous = std::mem::replace(&mut self.baseline, next);
        let is_same_block = (next.height, next.time) == (previous.height, previous.time);
        let is_next = (source.request_index, source.transfer_index) == previous.next_source;
        let bytes = &mut self.bytes;
        bytes.push(
            FLAG_POINTER
                | (FLAG_CREDIT * u8::from(content.direction == Direction::Credit))
                | (FLAG_SAME_BLOCK * u8::from(is_same_block))
                | (FLAG_NEXT_TRANSFER * u8::from(is_next))
                | ((content.kind as u8) << KIND_SHIFT),
        );
        if !is_same_block {
            let height_change = next.height.wrapping_sub(previous.height);
            push_varints(
                [height_change, next.time.wrapping_sub(previous.time)],
                bytes,
            );
        }
        push_varints([encode_zigzag(next.balance, previous.balance)], bytes);
        if !is_next {
            push_varints(
                [source.request_index.into(), source.transfer_index.into()],
                bytes,
            );
        }
    }
}

pub(crate) fn decode_chunk(mut bytes: &[u8]) -> io::Result<Vec<ChunkEntry>> {
    let (mut entries, mut baseline) = (Vec::new(), Baseline::default());
    while let Some(&flags) = bytes.split_off_first() {
        let reader = &mut bytes;
        if flags & FLAG_POINTER == 0 {
            entries.push(ChunkEntry::Whole(Box::new(AccountEntry::deserialize(
                reader,
            )?)));
            continue;
        }
        if flags & FLAG_SAME_BLOCK == 0 {
            baseline.height = baseline.height.wrapping_add(read_varint(reader)?);
            baseline.time = baseline.time.wrapping_add(read_varint(reader)?);
        }
        baseline.balance = decode_zigzag(read_varint(reader)?, baseline.balance);
        let content = EntryContent {
            kind: EntryKind::try_from_slice(&[flags >> KIND_SHIFT])?,
            direction: if flags & FLAG_CREDIT == 0 {
                Direction::Debit
            } else {
                Direction::Credit
            },
            height: baseline.height,
            time: Timestamp(baseline.time),
            balance: Balance(baseline.balance.cast_signed()),
        };
        let (request_index, transfer_index) = match flags & FLAG_NEXT_TRANSFER {
            0 => (read_varint(reader)?, read_varint(reader)?),
            _ => baseline.next_source,
        };
        baseline.next_source = (request_index, transfer_index.wrapping_add(1));
        entries.push(ChunkEntry::Pointer(
            content,
            TransferSource {
                request_index,
                transfer_index,
            },
        ));
    }
    Ok(entries)
}
