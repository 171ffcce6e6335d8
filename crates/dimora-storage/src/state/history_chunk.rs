//! A chunk: consecutive entries of one account, 3 to 9 bytes each.
//!
//! ```text
//! chunk = (4 | running hash before the first entry)? | entry...
//! entry = 0 | whole AccountEntry
//!       | 2, for an entry that this node lacks
//!       | 1 | kind | direction | flags | (height | time)? | balance | (request | transfer)?
//! ```
//!
//! The four fields from the 1 share one byte, and the numbers are varints. Height, time and balance
//! are differences from the chunk's previous entry of that form. The flags omit the block if
//! it is that entry's, and the indexes if they are the next transfer's. This form points at the
//! transfer in the log, so id, amount and reference are stored once per node.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::TransferSource;
use dimora_types::varint::{decode_zigzag, encode_zigzag, push_varints, read_varint};
use dimora_types::{
    AccountEntry, Balance, Currency, Digest, Direction, EntryKind, Height, Timestamp,
};

/// Chunk `n` holds the entries from sequence number `n * CHUNK_ENTRY_COUNT + 1`.
pub(crate) const CHUNK_ENTRY_COUNT: u64 = 64;

const TAG_WHOLE: u8 = 0;
const TAG_MISSING: u8 = 2;
const TAG_START_HASH: u8 = 4;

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

#[derive(Default)]
pub(crate) struct Chunk {
    /// `None` if the first entry predates the running hash, or is missing.
    pub start_hash: Option<Digest>,
    pub entries: Vec<ChunkEntry>,
}

#[derive(PartialEq, Eq)]
pub(crate) enum ChunkEntry {
    Missing,
    Whole(Box<AccountEntry>),
    Pointer(EntryContent, TransferSource),
}

impl ChunkEntry {
    pub fn get_direction(&self) -> Option<Direction> {
        match self {
            Self::Missing => None,
            Self::Whole(entry) => Some(entry.direction),
            Self::Pointer(content, _) => Some(content.direction),
        }
    }

    pub fn get_height(&self) -> Option<Height> {
        match self {
            Self::Missing => None,
            Self::Whole(entry) => Some(entry.height),
            Self::Pointer(content, _) => Some(content.height),
        }
    }
}

/// The fields of an entry that its transfer does not hold.
#[derive(Clone, Copy, PartialEq, Eq)]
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

    /// Encodes `chunk` as the chunk `number` of an account.
    pub(super) fn from_chunk(currency: Currency, number: u64, chunk: &Chunk) -> Self {
        let mut tail = Self::new(currency);
        chunk.start_hash.inspect(|it| tail.append_start_hash(it));
        for (sequence, entry) in (number * CHUNK_ENTRY_COUNT + 1..).zip(&chunk.entries) {
            match entry {
                ChunkEntry::Missing => tail.append_missing(1),
                ChunkEntry::Whole(entry) => tail.append_whole_entry(entry),
                ChunkEntry::Pointer(content, source) => {
                    tail.append_pointer(sequence, content, *source);
                }
            }
        }
        tail
    }

    pub(super) fn start_chunk(&mut self) {
        self.bytes.clear();
        self.baseline = Baseline::default();
    }

    /// The next entry must be the first of its chunk.
    pub(super) fn append_start_hash(&mut self, hash: &Digest) {
        self.bytes.push(TAG_START_HASH);
        self.bytes.extend_from_slice(&hash.0);
    }

    /// Advances to `entry_count`, and marks the entries on the way as missing. Returns the number
    /// and the bytes of a chunk that this completes. Chunks without any entry are not stored.
    #[cold]
    pub(super) fn skip_entries(&mut self, entry_count: u64) -> Option<(u64, Vec<u8>)> {
        let chunk_number = self.entry_count / CHUNK_ENTRY_COUNT;
        let mut completed = None;
        if entry_count / CHUNK_ENTRY_COUNT > chunk_number {
            if !self.bytes.is_empty() {
                self.append_missing(CHUNK_ENTRY_COUNT - self.entry_count % CHUNK_ENTRY_COUNT);
                completed = Some((chunk_number, self.bytes.clone()));
            }
            self.start_chunk();
            self.entry_count = entry_count - entry_count % CHUNK_ENTRY_COUNT;
        }
        self.append_missing(entry_count - self.entry_count);
        completed
    }

    fn append_missing(&mut self, count: u64) {
        self.entry_count += count;
        self.bytes.extend((0..count).map(|_| TAG_MISSING));
    }

    pub(super) fn append_whole_entry(&mut self, entry: &AccountEntry) {
        self.entry_count = entry.sequence;
        (TAG_WHOLE, entry)
            .serialize(&mut self.bytes)
            .expect("writing to a Vec cannot fail");
    }

    #[inline(always)]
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

pub(crate) fn decode_chunk(mut bytes: &[u8]) -> io::Result<Chunk> {
    let (mut chunk, mut baseline) = (Chunk::default(), Baseline::default());
    while let Some(&flags) = bytes.split_off_first() {
        let reader = &mut bytes;
        if flags & FLAG_POINTER == 0 {
            match flags {
                TAG_WHOLE => {
                    let entry = AccountEntry::deserialize(reader)?;
                    chunk.entries.push(ChunkEntry::Whole(Box::new(entry)));
                }
                TAG_MISSING => chunk.entries.push(ChunkEntry::Missing),
                TAG_START_HASH => chunk.start_hash = Some(Digest::deserialize(reader)?),
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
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
        chunk.entries.push(ChunkEntry::Pointer(
            content,
            TransferSource {
                request_index,
                transfer_index,
            },
        ));
    }
    Ok(chunk)
}
