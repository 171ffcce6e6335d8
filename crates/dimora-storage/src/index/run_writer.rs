//! Writes a run from entries in hash order, and holds only its summary in memory.

use super::bucket::{Bucket, FilterMask, compute_bucket_count};
use super::run::{Filter, Run, RunDescriptor, get_bucket_offset};
use super::shard::Shard;
use super::summary::SummaryBuilder;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::record::{FILE_HEADER_BYTES, RawBytes, RecordFile, RecordKind};

pub(super) const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// A log sync may have to wait for all dirty data of the file system, so this bounds its delay.
pub(crate) const MAX_UNSYNCED_BYTES: u64 = 4 << 20;

pub(crate) struct RunWriter {
    file: RecordFile,
    descriptor: RunDescriptor,
    bucket_index: u64,
    bucket: Bucket,
    bucket_entries: Vec<u8>,
    bucket_output: OutputRegion,
    data_output: OutputRegion,
    synced_offset: u64,
    summary: Option<SummaryBuilder>,
}

/// Bytes that wait to be written at `offset`.
pub(super) struct OutputRegion {
    pub offset: u64,
    pub buffer: Vec<u8>,
}

impl OutputRegion {
    pub fn new(offset: u64) -> Self {
        Self {
            offset,
            buffer: Vec::new(),
        }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.buffer.len() as u64
    }

    pub fn flush(&mut self, file: &RecordFile) -> Result<()> {
        file.write_at(self.offset, &self.buffer)?;
        self.offset = self.end();
        self.buffer.clear();
        Ok(())
    }
}

impl RunWriter {
    /// `entry_count` is an estimate.
    pub(super) fn new(file: RecordFile, number: u64, shard: Shard, entry_count: u64) -> Self {
        let bucket_count = compute_bucket_count(shard, entry_count);
        let data_offset = get_bucket_offset(bucket_count);
        Self {
            descriptor: RunDescriptor {
                number,
                salt: file.salt,
                entry_count: 0,
                bucket_count,
                size_bytes: 0,
                tier: 0,
                retain_until: 0,
                shard,
                tree: None,
            },
            file,
            bucket_index: 0,
            bucket: Bucket::default(),
            bucket_entries: Vec::new(),
            bucket_output: OutputRegion::new(get_bucket_offset(0)),
            data_output: OutputRegion::new(data_offset),
            synced_offset: data_offset,
            summary: (!shard.is_whole())
                .then(|| SummaryBuilder::new(entry_count << shard.bit_count, data_offset)),
        }
    }

    #[inline]
    pub fn add_entry(&mut self, hash: u64, entry: &[u8]) -> Result<()> {
        self.advance_to_bucket(self.descriptor.select_bucket(hash))?;
        self.bucket.insert(&FilterMask::new(hash));
        if let Some(summary) = &mut self.summary {
            summary.add_hash(hash);
        }
        self.bucket_entries.extend_from_slice(entry);
        self.descriptor.entry_count += 1;
        Ok(())
    }

    /// Makes the run durable.
    pub fn finish(mut self, directory: &DataDirectory, tier: u8, retain_until: u64) -> Result<Run> {
        self.advance_to_bucket(self.descriptor.bucket_count)?;
        if let Some(summary) = self.summary.take() {
            let (bytes, output) = (summary.encode(), &mut self.data_output);
            let offset = (self.file).encode_record(
                &mut output.buffer,
                output.offset,
                RecordKind::Value,
                &RawBytes(&bytes),
            );
            self.file
                .write_at(FILE_HEADER_BYTES, &offset.to_le_bytes())?;
        }
        self.flush()?;
        directory.publish_file(&self.file)?;
        let size_bytes = self.data_output.end();
        let descriptor = RunDescriptor {
            size_bytes,
            tier,
            retain_until,
            ..self.descriptor
        };
        Ok(Run {
            descriptor,
            file: self.file,
            filter: Filter::OnDisk,
        })
    }

    #[inline]
    fn advance_to_bucket(&mut self, index: u64) -> Result<()> {
        while self.bucket_index < index {
            self.close_bucket();
            if self.data_output.buffer.len() + self.bucket_output.buffer.len() >= WRITE_BUFFER_BYTES
            {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn close_bucket(&mut self) {
        let (mut bucket, output) = (std::mem::take(&mut self.bucket), &mut self.data_output);
        if !self.bucket_entries.is_empty() {
            let (kind, entries) = (RecordKind::IndexEntries, RawBytes(&self.bucket_entries));
            let offset = self
                .file
                .encode_record(&mut output.buffer, output.offset, kind, &entries);
            (bucket.data_offset, bucket.data_length) = (offset, (output.end() - offset) as u32);
            self.bucket_entries.clear();
        }
        let bytes = bucket.encode(&self.file, self.bucket_output.end());
        self.bucket_output.buffer.extend_from_slice(&bytes);
        self.bucket_index += 1;
        if let Some(summary) = &mut self.summary {
            let is_last = self.bucket_index == self.descriptor.bucket_count;
            summary.close_bucket(self.data_output.end(), is_last);
        }
    }

    fn flush(&mut self) -> Result<()> {
        self.bucket_output.flush(&self.file)?;
        self.data_output.flush(&self.file)?;
        if self.data_output.offset - self.synced_offset >= MAX_UNSYNCED_BYTES {
            self.synced_offset = self.data_output.offset;
            self.file.sync()?;
            if !self.descriptor.shard.is_whole() {
                self.file.release_cache();
            }
        }
        Ok(())
    }
}
