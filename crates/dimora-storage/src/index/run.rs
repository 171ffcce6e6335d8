//! A run: an immutable file of entries, sorted by hash.
//!
//! ```text
//! run = file header | offset of the summary u64 | bucket... | one record per non-empty bucket | summary
//! ```
//!
//! A run has all hashes or those of one shard, and only the second kind has a summary. A lookup of an
//! absent key tests one filter: the summary's, or a bucket's from memory or from the file. A lookup of
//! a present key reads one record as well. A run can also be a tree, whose format is in `tree.rs`.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bucket::{BUCKET_BYTES, BloomFilter, Bucket, FilterMask, select_bucket};
use super::mapping::Mapping;
use super::ribbon::RibbonLookup;
use super::shard::Shard;
use super::summary::Summary;
use super::tree::TreeSummary;
use crate::directory::DataDirectory;
use crate::error::{IoContext, Result, StorageError};
use crate::record::RecordFile;

/// The buckets that a sequential reader takes at once.
pub(super) const READ_BUCKET_COUNT: u64 = 128;

/// It takes fewer if they exceed this size. The history of reservations has buckets of over 100 KiB.
const MAX_READ_BYTES: u64 = 2 << 20;

/// What a checkpoint stores about a run.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunDescriptor {
    pub number: u64,
    /// The salt of the file, which tells it from an earlier file with the same number.
    pub salt: u64,
    pub entry_count: u64,
    pub bucket_count: u64,
    pub size_bytes: u64,
    /// 0 for a memtable's run, and one more than its inputs' for a merged run.
    pub tier: u8,
    /// The greatest among the entries. The run is dropped as a whole after it.
    pub retain_until: u64,
    /// Only the id index has shards, and its checkpoint stores them.
    #[borsh(skip)]
    pub shard: Shard,
    /// The same holds for trees, which have blocks in place of buckets.
    #[borsh(skip)]
    pub tree: Option<TreeSummary>,
}

impl RunDescriptor {
    /// The size of the buckets.
    pub(super) fn filter_bytes(&self) -> u64 {
        self.bucket_count.saturating_mul(BUCKET_BYTES as u64)
    }

    /// `hash` must be in the run's shard.
    #[inline]
    pub(super) fn select_bucket(&self, hash: u64) -> u64 {
        select_bucket(hash << self.shard.bit_count, self.bucket_count)
    }
}

#[derive(Clone)]
pub(super) enum Filter {
    OnDisk,
    Buckets(Arc<Mapping>),
    Summary(Arc<Summary>),
}

#[derive(Clone)]
pub(crate) struct Run {
    pub descriptor: RunDescriptor,
    pub file: RecordFile,
    pub(super) filter: Filter,
}

pub(super) fn get_bucket_offset(index: u64) -> u64 {
    (index + 1) * BUCKET_BYTES as u64
}

pub(crate) fn remove_runs(directory: &DataDirectory, numbers: &[u64]) -> Result<()> {
    let mut names = numbers
        .iter()
        .map(|number| directory.run_names.format_name(*number));
    names.try_for_each(|name| directory.remove_file(&name))
}

impl Run {
    pub fn open(directory: &DataDirectory, descriptor: RunDescriptor) -> Result<Self> {
        let file = directory.open_file(&directory.run_names.format_name(descriptor.number))?;
        Self::from_file(file, descriptor)
    }

    /// Like [`Self::open`], even if the header is unreadable, for a run that may be irreplaceable.
    pub fn open_despite_read_error(
        directory: &DataDirectory,
        descriptor: RunDescriptor,
    ) -> Result<Self> {
        match Self::open(directory, descriptor) {
            Err(StorageError::Unreadable { file: name, .. }) => {
                let file = directory.disk.open_file(&name).add_context("open", &name)?;
                let file = RecordFile::with_salt(&name, file, descriptor.salt);
                Self::from_file(file, descriptor)
            }
            result => result,
        }
    }

    fn from_file(file: RecordFile, descriptor: RunDescriptor) -> Result<Self> {
        let has_valid_counts = (1..=descriptor.size_bytes / BUCKET_BYTES as u64)
            .contains(&descriptor.bucket_count)
            && descriptor.entry_count <= descriptor.size_bytes
            && descriptor.shard.is_valid();
        if !has_valid_counts
            || file.salt != descriptor.salt
            || file.get_size()? != descriptor.size_bytes
        {
            return Err(file.report_damage(0));
        }
        Ok(Self {
            descriptor,
            file,
            filter: Filter::OnDisk,
        })
    }

    /// Estimates the number of entries in `shard`, which the run's own shard includes.
    pub fn count_entries(&self, shard: Shard) -> u64 {
        self.descriptor.entry_count >> (shard.bit_count - self.descriptor.shard.bit_count)
    }

    pub(super) fn load_filter(&mut self) -> Result<()> {
        if !self.descriptor.shard.is_whole() {
            self.filter = Filter::Summary(Arc::new(Summary::read(&self.file, &self.descriptor)?));
            // The process has the summary, and few lookups read anything else.
            self.file.release_cache();
            return Ok(());
        }
        let bytes = Mapping::allocate(self.descriptor.filter_bytes() as usize, 0);
        let mut bytes = bytes.add_context("allocate the filter of", &self.file.name)?;
        self.file.read_at(get_bucket_offset(0), &mut bytes)?;
        for (index, bucket) in (0..).zip(bytes.as_chunks().0) {
            Bucket::decode(&self.file, get_bucket_offset(index), bucket)?;
        }
        self.filter = Filter::Buckets(Arc::new(bytes));
        Ok(())
    }

    /// Returns false if resident buckets exclude `hash`.
    #[inline]
    pub fn may_contain(&self, hash: u64, mask: &FilterMask) -> bool {
        !matches!(self.filter, Filter::Buckets(_))
            || self.get_bloom_filter().may_contain(hash, mask)
    }

    /// The run must have all hashes, and its filter must be resident.
    #[inline]
    pub fn get_bloom_filter(&self) -> BloomFilter<'_> {
        match &self.filter {
            Filter::Buckets(buckets) => BloomFilter(buckets.as_chunks().0),
            _ => panic!("{} has no resident buckets", self.file.name),
        }
    }

    /// The run must be that of the shard of `hash`, and its filter must be resident.
    #[inline]
    pub fn prepare_ribbon_lookup(&self, hash: u64) -> RibbonLookup<'_> {
        let index = self.descriptor.select_bucket(hash) as usize;
        match &self.filter {
            Filter::Summary(summary) => summary.prepare_lookup(index, hash),
            _ => panic!("{} has no resident summary", self.file.name),
        }
    }

    /// Returns the entries of the bucket of `hash`, or none if its filter excludes it.
    pub fn read_candidates(&self, hash: u64) -> Result<Vec<u8>> {
        let Range { start, end } = self.locate_candidates(hash)?;
        if start == end {
            return Ok(Vec::new());
        }
        let bytes = self.file.read_bytes(start, (end - start) as usize)?;
        Ok(self.parse_data(start, &bytes)?.to_vec())
    }

    /// Starts the disk read that [`Self::read_candidates`] needs.
    pub fn prefetch_candidates(&self, hash: u64) -> Result<()> {
        self.file.prefetch(self.locate_candidates(hash)?);
        Ok(())
    }

    fn locate_candidates(&self, hash: u64) -> Result<Range<u64>> {
        let index = self.descriptor.select_bucket(hash);
        let bucket = match &self.filter {
            Filter::OnDisk => self.read_bucket(index)?,
            Filter::Buckets(buckets) => {
                Bucket::decode_verified(&buckets.as_chunks().0[index as usize])
            }
            Filter::Summary(summary) => return Ok(summary.get_data_range(index as usize)),
        };
        let is_candidate = bucket.may_contain(&FilterMask::new(hash));
        let length = u64::from(is_candidate) * u64::from(bucket.data_length);
        Ok(bucket.data_offset..bucket.data_offset.saturating_add(length))
    }

    fn read_bucket(&self, index: u64) -> Result<Bucket> {
        let (offset, mut bytes) = (get_bucket_offset(index), [0; BUCKET_BYTES]);
        self.file.read_at(offset, &mut bytes)?;
        Bucket::decode(&self.file, offset, &bytes)
    }

    fn parse_data<'a>(&self, offset: u64, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let record = self.file.parse_record(offset, bytes);
        record
            .map(|record| record.payload)
            .ok_or_else(|| self.file.report_damage(offset))
    }

    /// Returns the number of buckets that a sequential reader takes at once.
    pub(super) fn get_read_bucket_count(&self) -> u64 {
        let mean_bytes = self.descriptor.size_bytes / self.descriptor.bucket_count.max(1);
        (MAX_READ_BYTES / mean_bytes.max(1)).clamp(1, READ_BUCKET_COUNT)
    }

    /// Reads up to [`READ_BUCKET_COUNT`] buckets from `first_index`.
    fn read_buckets(&self, first_index: u64) -> Result<Vec<Bucket>> {
        let count = READ_BUCKET_COUNT.min(self.descriptor.bucket_count - first_index) as usize;
        let bytes = self
            .file
            .read_bytes(get_bucket_offset(first_index), count * BUCKET_BYTES)?;
        (first_index..)
            .zip(bytes.as_chunks().0)
            .map(|(index, bytes)| Bucket::decode(&self.file, get_bucket_offset(index), bytes))
            .collect()
    }

    /// Appends the entries of up to [`Self::get_read_bucket_count`] buckets to `entries`, verifying them.
    pub(super) fn read_entries(&self, first_index: u64, entries: &mut Vec<u8>) -> Result<()> {
        let mut buckets = self.read_buckets(first_index)?;
        buckets.truncate(self.get_read_bucket_count() as usize);
        buckets.retain(|bucket| bucket.data_length > 0);
        let Some(first_offset) = buckets.first().map(|bucket| bucket.data_offset) else {
            return Ok(());
        };
        let length = buckets
            .iter()
            .map(|bucket| bucket.data_length as usize)
            .sum();
        let bytes = self.file.read_bytes(first_offset, length)?;
        let mut rest = &bytes[..];
        for bucket in buckets {
            entries.extend_from_slice(self.parse_data(bucket.data_offset, rest)?);
            rest = &rest[bucket.data_length as usize..];
        }
        Ok(())
    }

    /// Like [`Self::read_entries`] for one bucket, so that damage costs no other.
    pub(super) fn read_bucket_entries(&self, index: u64, entries: &mut Vec<u8>) -> Result<()> {
        let bucket = self.read_bucket(index)?;
        if bucket.data_length > 0 {
            let bytes = (self.file).read_bytes(bucket.data_offset, bucket.data_length as usize)?;
            entries.extend_from_slice(self.parse_data(bucket.data_offset, &bytes)?);
        }
        Ok(())
    }

    pub fn verify_checksums(&self) -> Result<()> {
        if self.descriptor.tree.is_some() {
            return self.verify_tree();
        }
        self.verify_buckets(0..self.descriptor.bucket_count)?;
        if !self.descriptor.shard.is_whole() {
            Summary::read(&self.file, &self.descriptor)?;
        }
        Ok(())
    }

    pub fn verify_buckets(&self, indexes: Range<u64>) -> Result<()> {
        let mut entries = Vec::new();
        for index in indexes.step_by(self.get_read_bucket_count() as usize) {
            entries.clear();
            self.read_entries(index, &mut entries)?;
        }
        Ok(())
    }
}
