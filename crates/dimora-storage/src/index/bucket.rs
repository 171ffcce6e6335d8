//! A bucket: one cache line that says whether a run may hold a key, and where.
//!
//! ```text
//! bucket = Bloom filter [u64; 6] | data offset u64 | data length u32 | CRC-32
//! ```
//!
//! The high bits of a hash select the bucket, and its low 36 bits one bit in each filter word. At
//! 24 keys per bucket, about 0.16% of the absent keys pass the filter.

use super::shard::Shard;
use crate::error::Result;
use crate::record::RecordFile;

pub(super) const BUCKET_BYTES: usize = 64;
const CHECKSUM_OFFSET: usize = 60;
const MEAN_BUCKET_ENTRY_COUNT: u64 = 24;
/// A shard's run has another filter, so a bucket of ids can be most of a disk block.
const MEAN_SHARD_BUCKET_ENTRY_COUNT: u64 = 256;

#[derive(Clone, Copy, Default)]
pub(crate) struct Bucket {
    filter: [u64; 6],
    /// Of the record that holds the bucket's entries.
    pub data_offset: u64,
    /// Zero if the bucket is empty.
    pub data_length: u32,
}

pub(super) fn compute_bucket_count(shard: Shard, entry_count: u64) -> u64 {
    let mean_count = match shard.is_whole() {
        true => MEAN_BUCKET_ENTRY_COUNT,
        false => MEAN_SHARD_BUCKET_ENTRY_COUNT,
    };
    entry_count.div_ceil(mean_count).max(1)
}

/// Never decreases as `hash` increases, so a sorted stream fills the buckets in order.
#[inline]
pub(super) fn select_bucket(hash: u64, bucket_count: u64) -> u64 {
    ((u128::from(hash) * u128::from(bucket_count)) >> 64) as u64
}

/// The filter bits of one hash.
#[derive(Clone, Copy)]
pub(crate) struct FilterMask([u64; 6]);

impl FilterMask {
    pub fn new(hash: u64) -> Self {
        Self(std::array::from_fn(|index| {
            1 << ((hash >> (6 * index)) & 63)
        }))
    }
}

/// The verified buckets of a run that has all hashes.
#[derive(Clone, Copy)]
pub(crate) struct BloomFilter<'a>(pub(super) &'a [[u8; BUCKET_BYTES]]);

impl<'a> BloomFilter<'a> {
    #[inline]
    pub fn get_bucket(self, hash: u64) -> &'a [u8; BUCKET_BYTES] {
        &self.0[select_bucket(hash, self.0.len() as u64) as usize]
    }

    /// `mask` must be that of `hash`.
    #[inline]
    pub fn may_contain(self, hash: u64, mask: &FilterMask) -> bool {
        Bucket::decode_verified(self.get_bucket(hash)).may_contain(mask)
    }
}

impl Bucket {
    pub fn insert(&mut self, mask: &FilterMask) {
        self.filter
            .iter_mut()
            .zip(mask.0)
            .for_each(|(word, bit)| *word |= bit);
    }

    #[inline]
    pub fn may_contain(&self, mask: &FilterMask) -> bool {
        self.filter
            .iter()
            .zip(mask.0)
            .fold(0, |missing, (word, bit)| missing | (bit & !word))
            == 0
    }

    pub fn encode(&self, file: &RecordFile, offset: u64) -> [u8; BUCKET_BYTES] {
        let mut bytes = [0; BUCKET_BYTES];
        let (words, _) = bytes.as_chunks_mut::<8>();
        let values = self
            .filter
            .into_iter()
            .chain([self.data_offset, self.data_length.into()]);
        words
            .iter_mut()
            .zip(values)
            .for_each(|(word, value)| *word = value.to_le_bytes());
        let checksum = file.compute_checksum(offset, &bytes[..CHECKSUM_OFFSET]);
        bytes[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub fn decode(file: &RecordFile, offset: u64, bytes: &[u8; BUCKET_BYTES]) -> Result<Self> {
        let (covered, checksum) = bytes.split_at(CHECKSUM_OFFSET);
        if checksum != file.compute_checksum(offset, covered).to_le_bytes() {
            return Err(file.report_damage(offset));
        }
        Ok(Self::decode_verified(bytes))
    }

    /// `bytes` must have passed [`Self::decode`].
    #[inline]
    pub fn decode_verified(bytes: &[u8; BUCKET_BYTES]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            filter: std::array::from_fn(get_word),
            data_offset: get_word(6),
            data_length: get_word(7) as u32,
        }
    }
}
