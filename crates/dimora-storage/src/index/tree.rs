//! A tree: a run whose entries are sorted by a time and a hash, and that needs no memory to be searched.
//!
//! ```text
//! tree  = file header, padded to 4 KiB | block...
//! block = a record of 4 KiB: level u8 | entry count u8 | zeros [5] | entry u128 [255]
//! entry = time (48 bits) | hash (40 bits) | value (40 bits)
//! ```
//!
//! A leaf has level 0. An entry of any other block has the last key of a child, and the child's number
//! as its value. A child precedes its parent, so the root is the last block and the leaves are in order.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::run::Run;
use crate::error::Result;
use crate::record::{RECORD_HEADER_BYTES, RecordKind};

pub(super) const BLOCK_BYTES: usize = 4096;
pub(super) const BLOCK_ENTRY_COUNT: usize = 255;
pub(super) const BLOCK_PREFIX_BYTES: usize =
    BLOCK_BYTES - RECORD_HEADER_BYTES - BLOCK_ENTRY_COUNT * size_of::<u128>();

/// The blocks that a sequential reader takes at once.
pub(crate) const READ_BLOCK_COUNT: u64 = 64;

const VALUE_BIT_COUNT: u32 = 40;
const HASH_BIT_COUNT: u32 = 40;

/// Ordered by time, hash and value. The first two are its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TreeEntry(pub(super) u128);

/// What a checkpoint stores about a tree, beside its [`super::RunDescriptor`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TreeSummary {
    /// The times of the first and of the last entry.
    pub first_time: u64,
    pub last_time: u64,
    /// Only the choice of merges depends on it.
    pub has_outliers: bool,
}

struct Block<'a> {
    level: u8,
    entries: &'a [[u8; 16]],
}

/// A block that a search has to read, and the searched keys that it may have.
struct Visit<'a> {
    run: &'a Run,
    block_number: u64,
    keys: &'a [TreeEntry],
}

impl TreeEntry {
    /// It keeps the high 40 bits of `hash`. `time` must be below 2^48, and `value` below 2^40.
    #[inline]
    pub fn new(time: u64, hash: u64, value: u64) -> Self {
        let key = (u128::from(time) << HASH_BIT_COUNT) | u128::from(hash >> (64 - HASH_BIT_COUNT));
        Self((key << VALUE_BIT_COUNT) | u128::from(value))
    }

    #[inline]
    pub fn key(self) -> u128 {
        self.0 >> VALUE_BIT_COUNT
    }

    #[inline]
    pub fn time(self) -> u64 {
        (self.key() >> HASH_BIT_COUNT) as u64
    }

    /// Returns the hash in the high 40 bits.
    pub fn hash(self) -> u64 {
        (self.key() as u64) << (64 - HASH_BIT_COUNT)
    }

    #[inline]
    pub fn value(self) -> u64 {
        self.0 as u64 & ((1 << VALUE_BIT_COUNT) - 1)
    }

    pub(super) fn with_value(self, value: u64) -> Self {
        Self((self.key() << VALUE_BIT_COUNT) | u128::from(value))
    }

    #[inline]
    fn decode(bytes: &[u8; 16]) -> Self {
        Self(u128::from_le_bytes(*bytes))
    }
}

pub(super) fn get_block_offset(block_number: u64) -> u64 {
    (block_number + 1) * BLOCK_BYTES as u64
}

impl Run {
    /// Appends the entries of the leaves among up to [`READ_BLOCK_COUNT`] blocks, verifying all blocks.
    pub fn read_leaves(&self, first_number: u64, entries: &mut Vec<TreeEntry>) -> Result<()> {
        let count = READ_BLOCK_COUNT.min(self.descriptor.bucket_count - first_number) as usize;
        let bytes = (self.file).read_bytes(get_block_offset(first_number), count * BLOCK_BYTES)?;
        for (number, bytes) in (first_number..).zip(bytes.chunks(BLOCK_BYTES)) {
            let block = self.parse_block(number, bytes)?;
            if block.level == 0 {
                entries.extend(block.entries.iter().map(TreeEntry::decode));
            }
        }
        Ok(())
    }

    pub(super) fn verify_tree(&self) -> Result<()> {
        let mut entries = Vec::new();
        for number in (0..self.descriptor.bucket_count).step_by(READ_BLOCK_COUNT as usize) {
            entries.clear();
            self.read_leaves(number, &mut entries)?;
        }
        Ok(())
    }

    fn parse_block<'a>(&self, number: u64, bytes: &'a [u8]) -> Result<Block<'a>> {
        let offset = get_block_offset(number);
        let parse_payload = || {
            let record = self.file.parse_record(offset, bytes)?;
            let (prefix, rest) = record.payload.split_first_chunk::<BLOCK_PREFIX_BYTES>()?;
            let block = Block {
                level: prefix[0],
                entries: rest.as_chunks().0.get(..prefix[1].into())?,
            };
            record.has_kind(RecordKind::IndexEntries).then_some(block)
        };
        parse_payload().ok_or_else(|| self.file.report_damage(offset))
    }
}

/// Calls `report_match` with each pair of one of the sorted `keys` and an entry of `runs` that has the
/// same key. A run is read only for the keys between its first and its last time. All reads of one level
/// are requested before the first is awaited, and neighbouring keys share them.
pub(crate) fn search_trees<'a>(
    runs: impl Iterator<Item = &'a Run>,
    keys: &'a [TreeEntry],
    mut report_match: impl FnMut(TreeEntry, TreeEntry),
) -> Result<()> {
    let mut visits: Vec<_> = runs.filter_map(|run| plan_root_visit(run, keys)).collect();
    while !visits.is_empty() {
        if visits.len() > 1 {
            visits
                .iter()
                .for_each(|it| it.run.file.prefetch(it.get_offsets()));
        }
        let mut bytes = [0; BLOCK_BYTES];
        for visit in std::mem::take(&mut visits) {
            let (run, offset) = (visit.run, visit.get_offsets().start);
            run.file.read_at(offset, &mut bytes)?;
            let block = run.parse_block(visit.block_number, &bytes)?;
            if block.level == 0 {
                match_leaf(&block, visit.keys, &mut report_match);
            } else if !visit.plan_child_visits(&block, &mut visits) {
                return Err(run.file.report_damage(offset));
            }
        }
    }
    Ok(())
}

fn plan_root_visit<'a>(run: &'a Run, keys: &'a [TreeEntry]) -> Option<Visit<'a>> {
    let summary = run.descriptor.tree?;
    if keys.first()?.time() > summary.last_time {
        return None;
    }
    let keys = &keys[keys.partition_point(|key| key.time() < summary.first_time)..];
    let keys = &keys[..keys.partition_point(|key| key.time() <= summary.last_time)];
    (!keys.is_empty()).then_some(Visit {
        run,
        block_number: run.descriptor.bucket_count - 1,
        keys,
    })
}

fn match_leaf(
    leaf: &Block<'_>,
    keys: &[TreeEntry],
    report_match: &mut impl FnMut(TreeEntry, TreeEntry),
) {
    for key in keys {
        let start = (leaf.entries).partition_point(|it| TreeEntry::decode(it).key() < key.key());
        let entries = leaf.entries[start..].iter().map(TreeEntry::decode);
        for entry in entries.take_while(|entry| entry.key() == key.key()) {
            report_match(*key, entry);
        }
    }
}

impl<'a> Visit<'a> {
    fn get_offsets(&self) -> Range<u64> {
        get_block_offset(self.block_number)..get_block_offset(self.block_number + 1)
    }

    /// Returns false if a child of `block` does not precede it.
    fn plan_child_visits(&self, block: &Block<'_>, visits: &mut Vec<Self>) -> bool {
        let (mut keys, mut children) = (self.keys, block.entries);
        while let Some(first_key) = keys.first() {
            let is_earlier = |child: &[u8; 16]| TreeEntry::decode(child).key() < first_key.key();
            children = &children[children.partition_point(is_earlier)..];
            let Some(child) = children.split_off_first().map(TreeEntry::decode) else {
                break;
            };
            if child.value() >= self.block_number {
                return false;
            }
            visits.push(Self {
                run: self.run,
                block_number: child.value(),
                keys: &keys[..keys.partition_point(|key| key.key() <= child.key())],
            });
            // The entries with the child's last key may go on in the next child.
            keys = &keys[keys.partition_point(|key| key.key() < child.key())..];
        }
        true
    }
}
