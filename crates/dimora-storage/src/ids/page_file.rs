//! The file of one generation of the id log or of the permanent log: one record per page, all of the same length.
//!
//! Pages are appended at checkpoints or before, and the checkpoint's ledger says how many count. Replay
//! writes the same bytes again, so whatever a crash leaves behind them is harmless.

use std::ops::Range;

use dimora_ledger::{Generation, ID_PAGE_BYTES, PageRecords, decode_id_page, hash_id_page};
use dimora_types::{Digest, IdLogKind, MAX_FETCHED_PAGE_COUNT, PageRange};

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::index::MAX_UNSYNCED_BYTES;
use crate::layout::get_page_file_names;
use crate::record::{FILE_HEADER_BYTES, RECORD_HEADER_BYTES, RawBytes, RecordFile, RecordKind};

const PAGE_RECORD_BYTES: usize = RECORD_HEADER_BYTES + ID_PAGE_BYTES;

/// The pages of one sequential read or write.
const CHUNK_PAGE_COUNT: usize = 64;

/// Identifies a generation, and so the same file on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PageFileId {
    pub log: IdLogKind,
    pub first_page_number: u64,
}

impl PageFileId {
    pub fn new(log: IdLogKind, generation: &Generation) -> Self {
        Self {
            log,
            first_page_number: generation.pages.start,
        }
    }

    pub fn format_name(self) -> String {
        get_page_file_names(self.log).format_name(self.first_page_number)
    }
}

/// The first pages of a file, and their digest.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct PagePosition {
    page_count: u64,
    digest: Digest,
}

#[derive(Clone)]
pub(crate) struct PageFile {
    pub file: RecordFile,
    log: IdLogKind,
    pub pages: Range<u64>,
    digest: Digest,
}

impl PageFile {
    pub fn open(
        directory: &DataDirectory,
        log: IdLogKind,
        generation: &Generation,
    ) -> Result<Self> {
        let name = PageFileId::new(log, generation).format_name();
        Self::new(directory.open_file(&name)?, log, generation).check_size()
    }

    /// Opens the file of the same generation in `directory`.
    pub fn open_copy(&self, directory: &DataDirectory) -> Result<Self> {
        self.with_file(directory.open_file(&self.file.name)?)
            .check_size()
    }

    fn check_size(self) -> Result<Self> {
        let size = self.file.get_size()?;
        if size < self.get_offset(self.pages.end) {
            return Err(self.file.report_damage(size));
        }
        Ok(self)
    }

    /// Returns the generation of this file in `file`, whose pages are yet to be written.
    pub fn with_file(&self, file: RecordFile) -> Self {
        Self {
            file,
            ..self.clone()
        }
    }

    /// It checks neither the size nor the content of `file`.
    pub fn new(file: RecordFile, log: IdLogKind, generation: &Generation) -> Self {
        Self {
            file,
            log,
            pages: generation.pages.clone(),
            digest: generation.digest,
        }
    }

    pub fn id(&self) -> PageFileId {
        PageFileId {
            log: self.log,
            first_page_number: self.pages.start,
        }
    }

    /// Returns the pages of this generation's chunk at `index`, which fit in one response to a peer.
    pub fn get_chunk(&self, index: u64) -> PageRange {
        let max_count = u64::from(MAX_FETCHED_PAGE_COUNT);
        let first_page_number = self.pages.start + index * max_count;
        let remaining_count = self.pages.end.saturating_sub(first_page_number);
        PageRange {
            log: self.log,
            generation_start: self.pages.start,
            first_page_number,
            page_count: remaining_count.min(max_count) as u16,
        }
    }

    pub fn count_chunks(&self) -> u64 {
        (self.pages.end - self.pages.start).div_ceil(MAX_FETCHED_PAGE_COUNT.into())
    }

    /// Repairs the file in `directory` from `source`, which is the same generation from another execution or a peer.
    /// It opens the file again, since a sync through this handle could take an error meant for the executor.
    pub fn repair_file(&self, directory: &DataDirectory, source: &Self) -> Result<()> {
        let copy = self.with_file(directory.repair_header(&self.file)?);
        copy.repair_pages(source)?;
        copy.verify_digest()
    }

    fn repair_pages(&self, source: &Self) -> Result<()> {
        source.read_pages(
            self.pages.start..self.pages.end.min(source.pages.end),
            |number, page| {
                let mut is_equal = false;
                let compare = |_, own: &[u8]| {
                    is_equal = own == page;
                    Ok(())
                };
                tolerate_damage(self.read_pages(number..number + 1, compare))?;
                if is_equal {
                    Ok(())
                } else {
                    self.write_pages(number, page)
                }
            },
        )?;
        self.file.sync()
    }

    pub(super) fn get_offset(&self, page_number: u64) -> u64 {
        FILE_HEADER_BYTES + (page_number - self.pages.start) * PAGE_RECORD_BYTES as u64
    }

    /// Writes the whole pages in `bytes`, of which the first has `first_number`. The caller syncs the last ones.
    pub fn write_pages(&self, first_number: u64, bytes: &[u8]) -> Result<()> {
        let (mut offset, mut buffer) = (self.get_offset(first_number), Vec::new());
        let mut synced_offset = offset;
        for chunk in bytes.chunks(CHUNK_PAGE_COUNT * ID_PAGE_BYTES) {
            if offset - synced_offset >= MAX_UNSYNCED_BYTES {
                self.file.sync()?;
                synced_offset = offset;
            }
            buffer.clear();
            for page in chunk.chunks(ID_PAGE_BYTES).map(RawBytes) {
                self.file
                    .encode_record(&mut buffer, offset, RecordKind::IdPage, &page);
            }
            self.file.write_at(offset, &buffer)?;
            offset += buffer.len() as u64;
        }
        Ok(())
    }

    /// Calls `visit` with the number and the content of each page in `numbers`.
    pub(super) fn read_pages(
        &self,
        numbers: Range<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        for first_number in numbers.clone().step_by(CHUNK_PAGE_COUNT) {
            let count = CHUNK_PAGE_COUNT.min((numbers.end - first_number) as usize);
            let offset = self.get_offset(first_number);
            let bytes = self.file.read_bytes(offset, count * PAGE_RECORD_BYTES)?;
            for (number, bytes) in (first_number..).zip(bytes.chunks(PAGE_RECORD_BYTES)) {
                let offset = self.get_offset(number);
                let record = self.file.parse_record(offset, bytes);
                let record = record.ok_or_else(|| self.file.report_damage(offset))?;
                visit(number, record.payload)?;
            }
        }
        Ok(())
    }

    /// Returns the records of a page of this file, oldest first.
    pub(super) fn read_records(&self, number: u64) -> Result<PageRecords> {
        let mut records = Vec::new();
        self.read_pages(number..number + 1, |_, page| {
            records = decode_id_page(page).map_err(|_| self.report_damage(number))?;
            Ok(())
        })?;
        Ok(records)
    }

    /// Opens a file for [`Self::read_intact_pages`] without a checkpoint that lists it.
    pub fn open_unlisted(directory: &DataDirectory, id: PageFileId) -> Result<Self> {
        let file = directory.open_file(&id.format_name())?;
        let page_count =
            file.get_size()?.saturating_sub(FILE_HEADER_BYTES) / PAGE_RECORD_BYTES as u64;
        Ok(Self {
            file,
            log: id.log,
            pages: id.first_page_number..id.first_page_number.saturating_add(page_count),
            digest: Digest::default(),
        })
    }

    /// Returns each page in `numbers`, and an empty one in place of each that is damaged or absent.
    pub fn read_intact_pages(&self, numbers: Range<u64>) -> Result<Vec<Vec<u8>>> {
        let read_page = |number| {
            let mut content = Vec::new();
            let copy_page = |_, page: &[u8]| {
                content.extend_from_slice(page);
                Ok(())
            };
            if self.pages.contains(&number)
                && let Err(error) = self.read_pages(number..number + 1, copy_page)
                && !error.is_damage()
            {
                return Err(error);
            }
            Ok(content)
        };
        numbers.map(read_page).collect()
    }

    /// Checks all pages against the generation's digest, which the state hash covers.
    pub fn verify_digest(&self) -> Result<()> {
        self.read_verified_pages(|_, _| Ok(()))
    }

    /// Like [`Self::verify_digest`], for up to `page_count` pages from `position` on. Returns the position
    /// after them, or `None` at the end of the file.
    pub fn verify_part(
        &self,
        position: PagePosition,
        page_count: u64,
    ) -> Result<Option<PagePosition>> {
        let start = self.pages.start + position.page_count;
        let end = self.pages.end.min(start + page_count);
        let mut digest = position.digest;
        self.read_pages(start..end, |_, page| {
            digest = hash_id_page(&digest, page);
            Ok(())
        })?;
        if end == self.pages.end && digest != self.digest {
            return Err(self.file.report_damage(FILE_HEADER_BYTES));
        }
        let page_count = end - self.pages.start;
        Ok((end < self.pages.end).then_some(PagePosition { page_count, digest }))
    }

    /// Like [`Self::verify_digest`], and calls `visit` with each page before the result is known.
    pub(super) fn read_verified_pages(
        &self,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut digest = Digest::default();
        self.read_pages(self.pages.clone(), |number, page| {
            digest = hash_id_page(&digest, page);
            visit(number, page)
        })?;
        if digest != self.digest {
            return Err(self.file.report_damage(FILE_HEADER_BYTES));
        }
        Ok(())
    }

    pub(super) fn prefetch_pages(&self, numbers: Range<u64>) {
        let end_number = numbers.end.min(self.pages.end);
        (self.file).prefetch(self.get_offset(numbers.start)..self.get_offset(end_number));
    }

    pub(super) fn report_damage(&self, number: u64) -> StorageError {
        self.file.report_damage(self.get_offset(number))
    }

    /// `files` are those of one log, in order.
    pub(super) fn find_file(files: &[Self], number: u64) -> Option<&Self> {
        let index = files.partition_point(|file| file.pages.end <= number);
        files.get(index).filter(|file| file.pages.contains(&number))
    }
}
