//! Writes a tree from sorted entries, and holds one block per level in memory.

use super::run::{Filter, Run, RunDescriptor};
use super::run_output::RunOutput;
use super::run_writer::{MAX_UNSYNCED_BYTES, OutputRegion, WRITE_BUFFER_BYTES};
use super::shard::Shard;
use super::tree::{
    BLOCK_BYTES, BLOCK_ENTRY_COUNT, BLOCK_PREFIX_BYTES, TreeEntry, TreeSummary, get_block_offset,
};
use crate::error::Result;
use crate::record::{RECORD_HEADER_BYTES, RawBytes, RecordFile, RecordKind};

pub(crate) struct TreeWriter<'a> {
    output: &'a RunOutput,
    file: RecordFile,
    /// For each level, the entries of its next block.
    levels: Vec<Vec<TreeEntry>>,
    region: OutputRegion,
    synced_offset: u64,
    block_count: u64,
    entry_count: u64,
    summary: TreeSummary,
    tier: u8,
}

impl<'a> TreeWriter<'a> {
    /// A tree above tier 0 is seldom read, so it does not stay in the page cache.
    pub fn create(output: &'a RunOutput, tier: u8, has_outliers: bool) -> Result<Self> {
        Ok(Self {
            output,
            file: output.create_file()?,
            levels: vec![Vec::new()],
            region: OutputRegion::new(get_block_offset(0)),
            synced_offset: 0,
            block_count: 0,
            entry_count: 0,
            summary: TreeSummary {
                first_time: u64::MAX,
                last_time: 0,
                has_outliers,
            },
            tier,
        })
    }

    /// `entries` must be sorted, and follow those of the earlier calls.
    pub fn add_entries(&mut self, mut entries: &[TreeEntry]) -> Result<()> {
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            self.summary.first_time = self.summary.first_time.min(first.time());
            self.summary.last_time = last.time();
        }
        self.entry_count += entries.len() as u64;
        while !entries.is_empty() {
            self.close_block_if_full(0)?;
            let count = entries.len().min(BLOCK_ENTRY_COUNT - self.levels[0].len());
            self.levels[0].extend_from_slice(&entries[..count]);
            entries = &entries[count..];
        }
        Ok(())
    }

    /// Makes the tree durable.
    pub fn finish(mut self, retain_until: u64) -> Result<Run> {
        let mut level = 0;
        // Closing a block can add a level.
        while level + 1 < self.levels.len() {
            self.close_block(level)?;
            level += 1;
        }
        self.write_block(level)?;
        self.region.flush(&self.file)?;
        self.output.directory().publish_file(&self.file)?;
        Ok(Run {
            descriptor: RunDescriptor {
                number: self.output.number(),
                salt: self.file.salt,
                entry_count: self.entry_count,
                bucket_count: self.block_count,
                size_bytes: self.region.end(),
                tier: self.tier,
                retain_until,
                shard: Shard::default(),
                tree: Some(self.summary),
            },
            file: self.file,
            filter: Filter::OnDisk,
        })
    }

    fn close_block_if_full(&mut self, level: usize) -> Result<()> {
        if self.levels[level].len() == BLOCK_ENTRY_COUNT {
            self.close_block(level)?;
        }
        Ok(())
    }

    /// Writes the block of `level`, which must have an entry, and lists it in its parent.
    fn close_block(&mut self, level: usize) -> Result<()> {
        let last_entry = *self.levels[level].last().expect("the block has an entry");
        let parent_entry = last_entry.with_value(self.block_count);
        self.write_block(level)?;
        if self.levels.len() == level + 1 {
            self.levels.push(Vec::new());
        }
        self.close_block_if_full(level + 1)?;
        self.levels[level + 1].push(parent_entry);
        Ok(())
    }

    fn write_block(&mut self, level: usize) -> Result<()> {
        let mut payload = [0; BLOCK_BYTES - RECORD_HEADER_BYTES];
        payload[0] = level as u8;
        payload[1] = self.levels[level].len() as u8;
        let slots = payload[BLOCK_PREFIX_BYTES..].as_chunks_mut().0;
        for (slot, entry) in slots.iter_mut().zip(self.levels[level].drain(..)) {
            *slot = entry.0.to_le_bytes();
        }
        let (region, kind) = (&mut self.region, RecordKind::IndexEntries);
        (self.file).encode_record(&mut region.buffer, region.offset, kind, &RawBytes(&payload));
        self.block_count += 1;
        if region.buffer.len() >= WRITE_BUFFER_BYTES {
            region.flush(&self.file)?;
        }
        if region.offset - self.synced_offset >= MAX_UNSYNCED_BYTES {
            self.synced_offset = region.offset;
            self.file.sync()?;
            if self.tier > 0 {
                self.file.release_cache();
            }
        }
        Ok(())
    }
}
