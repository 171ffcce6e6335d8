//! A run: an immutable file of entries, sorted by hash.
//!
//! ```text
//! run = file header | padding to 64 bytes | bucket... | one record per non-empty bucket
//! ```
//!
//! A lookup of an absent key reads one bucket, from memory or from the file. A lookup of a present
//! key reads one record as well.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bucket::{BUCKET_BYTES, Bucket, FilterMask, select_bucket};
use crate::directory::DataDirectory;
use crate::error::{IoContext, Result, StorageError};
use crate::record::RecordFile;

/// The buckets that a sequential reader takes at once.
pub(super) const READ_BUCKET_COUNT: u64 = 128;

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
}

#[derive(Clone)]
pub(crate) struct Run {
    pub descriptor: RunDescriptor,
    pub file: RecordFile,
    /// All buckets, if they are held in memory.
    pub(super) buckets: Option<Arc<[Bucket]>>,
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
            && descriptor.entry_count <= descriptor.size_bytes;
        if !has_valid_counts
            || file.salt != descriptor.salt
            || file.get_size()? != descriptor.size_bytes
        {
            return Err(file.report_damage(0));
        }
        Ok(Self {
            descriptor,
            file,
            buckets: None,
        })
    }

    pub(super) fn clone_without_filter(&self) -> Self {
        Self {
            buckets: None,
            ..self.clone()
        }
    }

    pub fn has_resident_filter(&self) -> bool {
        self.buckets.is_some()
    }

    pub fn filter_bytes(&self) -> u64 {
        self.descriptor.bucket_count * BUCKET_BYTES as u64
    }

    pub(super) fn load_buckets(&mut self) -> Result<()> {
        let mut buckets = Vec::with_capacity(self.descriptor.bucket_count as usize);
        for index in (0..self.descriptor.bucket_count).step_by(READ_BUCKET_COUNT as usize) {
            buckets.extend(self.read_buckets(index)?);
        }
        self.buckets = Some(buckets.into());
        Ok(())
    }

    /// Returns the entries of the bucket of `hash`, or none if its filter excludes `mask`.
    pub fn read_candidates(&self, hash: u64, mask: &FilterMask) -> Result<Vec<u8>> {
        let index = select_bucket(hash, self.descriptor.bucket_count);
        let bucket = match &self.buckets {
            Some(buckets) => &buckets[index as usize],
            None => &self.read_bucket(index)?,
        };
        if !bucket.may_contain(mask) {
            return Ok(Vec::new());
        }
        let (offset, length) = (bucket.data_offset, bucket.data_length as usize);
        let bytes = self.file.read_bytes(offset, length)?;
        Ok(self.parse_data(offset, &bytes)?.to_vec())
    }

    /// Sets `candidates[i]` unless the run surely lacks `probes[i]`. The probes do not depend on
    /// each other, so their cache misses overlap.
    pub fn mark_candidates(
        &self,
        probes: &[(u64, FilterMask)],
        candidates: &mut [bool],
    ) -> Result<()> {
        for ((hash, mask), is_candidate) in probes.iter().zip(candidates) {
            let index = select_bucket(*hash, self.descriptor.bucket_count);
            *is_candidate |= match &self.buckets {
                Some(buckets) => buckets[index as usize].may_contain(mask),
                None => self.read_bucket(index)?.may_contain(mask),
            };
        }
        Ok(())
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

    /// Appends the entries of up to [`READ_BUCKET_COUNT`] buckets to `entries`, verifying them.
    pub(super) fn read_entries(&self, first_index: u64, entries: &mut Vec<u8>) -> Result<()> {
        let mut buckets = self.read_buckets(first_index)?;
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

    pub fn verify_checksums(&self) -> Result<()> {
        self.verify_buckets(0..self.descriptor.bucket_count)
    }

    pub fn verify_buckets(&self, indexes: Range<u64>) -> Result<()> {
        let mut entries = Vec::new();
        for index in indexes.step_by(READ_BUCKET_COUNT as usize) {
            entries.clear();
            self.read_entries(index, &mut entries)?;
        }
        Ok(())
    }
}
