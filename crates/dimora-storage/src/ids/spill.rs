//! A temporary file with the unsorted entries of one shard, for the build of an id index.

use parking_lot::Mutex;

use crate::directory::DataDirectory;
use crate::error::Result;
use crate::index::Shard;
use crate::layout::SPILL_NAMES;
use crate::record::{FILE_HEADER_BYTES, RECORD_HEADER_BYTES, RawBytes, RecordFile, RecordKind};

/// The size of a full record.
pub(super) const BUFFER_BYTES: usize = 32 << 10;

/// The entries of one shard, in records of one partition each. Dropping it removes the file.
pub(super) struct Spill {
    directory: DataDirectory,
    file: RecordFile,
    /// The end of the file, and each record's partition and offset.
    records: Mutex<(u64, Vec<(usize, u64)>)>,
}

impl Spill {
    pub fn create(directory: &DataDirectory, shard: Shard) -> Result<Self> {
        Ok(Self {
            directory: directory.clone(),
            file: directory.create_file(&SPILL_NAMES.format_name(shard.index.into()))?,
            records: Mutex::new((FILE_HEADER_BYTES, Vec::new())),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.records.lock().1.is_empty()
    }

    /// It counts the headers too, so it is never 0.
    pub fn estimate_entry_count(&self) -> u64 {
        self.records.lock().0 / 8
    }

    pub fn append_entries(&self, partition: usize, entries: &[u8]) -> Result<()> {
        let offset = {
            let (end, records) = &mut *self.records.lock();
            records.push((partition, *end));
            std::mem::replace(end, *end + (RECORD_HEADER_BYTES + entries.len()) as u64)
        };
        let (mut buffer, kind) = (Vec::new(), RecordKind::IndexEntries);
        (self.file).encode_record(&mut buffer, offset, kind, &RawBytes(entries));
        self.file.write_at(offset, &buffer)
    }

    pub fn read_sorted_entries(&self, partition: usize) -> Result<Vec<u64>> {
        let (end, records) = &*self.records.lock();
        let partition_share = records.iter().filter(|it| it.0 == partition).count();
        let mut entries =
            Vec::with_capacity((partition_share * BUFFER_BYTES).min(*end as usize) / 8);
        for (_, offset) in records.iter().filter(|it| it.0 == partition) {
            let record = self.file.read_record(*offset, RecordKind::IndexEntries)?;
            let (words, _) = record[RECORD_HEADER_BYTES..].as_chunks();
            entries.extend(words.iter().copied().map(u64::from_le_bytes));
        }
        entries.sort_unstable();
        Ok(entries)
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        // The next start removes a file that stays.
        _ = self.directory.remove_temporary_file(&self.file.name);
    }
}
