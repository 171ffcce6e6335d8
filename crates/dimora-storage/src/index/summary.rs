//! The resident part of a shard's run: a ribbon filter per partition, and each bucket's offset.
//!
//! ```text
//! summary = column count | bucket offset... | partition offset... | filter word...   (all u64)
//! ```
//!
//! It takes less memory than the buckets' Bloom filters, and is one record, which a start
//! reads sequentially. Both lists of offsets end with the end of their last element.

use std::ops::Range;

use super::mapping::Mapping;
use super::ribbon::{
    LINE_COLUMN_COUNT, MAX_COLUMN_COUNT, MIN_BLOCK_COUNT, RibbonLookup, append_filter,
};
use super::run::{READ_BUCKET_COUNT, RunDescriptor};
use crate::error::{IoContext, Result};
use crate::record::{FILE_HEADER_BYTES, RECORD_HEADER_BYTES, RecordFile, RecordKind};

/// About 1.7% of the absent keys pass.
const MIN_COLUMN_COUNT: usize = 6;

/// The filters of all shards get more columns while they fit in about this size.
const TARGET_FILTER_BITS: u64 = 8 * (512 << 20);

/// A filter is built for this many buckets at a time, so that its equations fit in the cache.
const PARTITION_BUCKET_COUNT: usize = READ_BUCKET_COUNT as usize;

/// The record as it is in the file.
pub(super) struct Summary {
    record: Mapping,
    column_count: usize,
    /// A copy, since each lookup reads one and the heap keeps those of all runs on few pages. They
    /// count from the start of the record's words.
    partition_offsets: Vec<usize>,
}

pub(super) struct SummaryBuilder {
    column_count: usize,
    /// In the file.
    bucket_offsets: Vec<u64>,
    /// In `words`.
    partition_offsets: Vec<u64>,
    words: Vec<u64>,
    partition_hashes: Vec<u64>,
}

/// Returns the index of the first filter word among the words of the record.
fn locate_filter(bucket_count: usize) -> usize {
    1 + (bucket_count + 1) + (bucket_count.div_ceil(PARTITION_BUCKET_COUNT) + 1)
}

impl Summary {
    #[inline]
    pub fn prepare_lookup(&self, bucket_index: usize, hash: u64) -> RibbonLookup<'_> {
        let offsets = &self.partition_offsets[bucket_index / PARTITION_BUCKET_COUNT..];
        let words = &self.get_words()[offsets[0]..offsets[1]];
        RibbonLookup::new(words, self.column_count, hash)
    }

    pub fn get_data_range(&self, bucket_index: usize) -> Range<u64> {
        let words = &self.get_words()[1 + bucket_index..];
        u64::from_le_bytes(words[0])..u64::from_le_bytes(words[1])
    }

    #[inline]
    fn get_words(&self) -> &[[u8; 8]] {
        self.record[RECORD_HEADER_BYTES..].as_chunks().0
    }

    pub fn read(file: &RecordFile, descriptor: &RunDescriptor) -> Result<Self> {
        let mut offset = [0; 8];
        file.read_at(FILE_HEADER_BYTES, &mut offset)?;
        let offset = u64::from_le_bytes(offset).min(descriptor.size_bytes);
        let filter_offset =
            RECORD_HEADER_BYTES + 8 * locate_filter(descriptor.bucket_count as usize);
        let record = Mapping::allocate((descriptor.size_bytes - offset) as usize, filter_offset);
        let mut record = record.add_context("allocate the filter of", &file.name)?;
        file.read_at(offset, &mut record)?;
        let is_intact = (file.parse_record(offset, &record))
            .is_some_and(|it| it.has_kind(RecordKind::Value) && it.encoded_len() == record.len());
        let summary = is_intact.then(|| Self::decode(record, descriptor.bucket_count as usize));
        summary.flatten().ok_or_else(|| file.report_damage(offset))
    }

    fn decode(record: Mapping, bucket_count: usize) -> Option<Self> {
        let partitions_start = bucket_count + 2;
        let filter_start = locate_filter(bucket_count);
        let words: &[[u8; 8]] = record[RECORD_HEADER_BYTES..].as_chunks().0;
        let read_word = |word: &[u8; 8]| u64::from_le_bytes(*word) as usize;
        let column_count = read_word(words.first()?);
        let offsets = words.get(partitions_start..filter_start)?.iter();
        let offsets = offsets.map(|word| read_word(word).saturating_add(filter_start));
        let partition_offsets: Vec<_> = offsets.collect();
        let has_blocks = |range: &[usize]| {
            range[1] <= words.len()
                && range[1].saturating_sub(range[0]) >= MIN_BLOCK_COUNT * column_count
        };
        let is_valid = (1..=MAX_COLUMN_COUNT).contains(&column_count)
            && words[1..partitions_start].is_sorted_by_key(read_word)
            && partition_offsets.windows(2).all(has_blocks);
        is_valid.then_some(Self {
            record,
            column_count,
            partition_offsets,
        })
    }
}

impl SummaryBuilder {
    /// `total_entry_count` is the size that such a run in every shard would add up to.
    pub fn new(total_entry_count: u64, data_offset: u64) -> Self {
        let column_count = (TARGET_FILTER_BITS / total_entry_count.max(1)) as usize;
        Self {
            // With 9 to 15 columns, most lookups would read a third cache line.
            column_count: match column_count {
                MAX_COLUMN_COUNT.. => MAX_COLUMN_COUNT,
                _ => column_count.clamp(MIN_COLUMN_COUNT, LINE_COLUMN_COUNT),
            },
            bucket_offsets: vec![data_offset],
            partition_offsets: vec![0],
            words: Vec::new(),
            partition_hashes: Vec::new(),
        }
    }

    #[inline]
    pub fn add_hash(&mut self, hash: u64) {
        self.partition_hashes.push(hash);
    }

    pub fn close_bucket(&mut self, end_offset: u64, is_last: bool) {
        let closed_count = self.bucket_offsets.len();
        self.bucket_offsets.push(end_offset);
        if is_last || closed_count.is_multiple_of(PARTITION_BUCKET_COUNT) {
            let hashes = &self.partition_hashes;
            append_filter(hashes, self.column_count, &mut self.words);
            self.partition_offsets.push(self.words.len() as u64);
            self.partition_hashes.clear();
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let parts = [
            vec![self.column_count as u64],
            self.bucket_offsets,
            self.partition_offsets,
            self.words,
        ];
        let mut bytes = Vec::with_capacity(parts.iter().map(|part| 8 * part.len()).sum());
        bytes.extend(parts.into_iter().flatten().flat_map(u64::to_le_bytes));
        bytes
    }
}
