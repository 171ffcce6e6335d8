//! The pages of one log: in files up to the last flush, and in memory from there.

use std::ops::Range;
use std::sync::Arc;

use dimora_ledger::prefetch::prefetch_spare_capacity;
use dimora_ledger::{
    Generation, ID_PAGE_BYTES, IdLog, Ledger, NO_BANK, PageRecords, RecordLocation, decode_id_page,
    find_id_record,
};
use dimora_types::{IdLogKind, TransferKey, TransferRecord};

use super::page_file::{PageFile, PageFileId};
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::layout::get_page_file_names;

/// Consecutive pages, of which the last may be incomplete.
#[derive(Default)]
struct PageBuffer {
    first_number: u64,
    bytes: Vec<u8>,
}

pub(super) struct PageStore {
    log: IdLogKind,
    files: Arc<[PageFile]>,
    /// The files before the last checkpoint. Closing a removed file frees its blocks, which is slow, so
    /// the next checkpoint's thread drops them.
    previous_files: Arc<[PageFile]>,
    /// The pages that a flush is writing.
    frozen: Option<Arc<PageBuffer>>,
    active: PageBuffer,
    /// The allocation of the last frozen buffer. A new one would cost a page fault per page.
    spare_bytes: Vec<u8>,
    open_page_number: u64,
    /// The page that was read last. The transfers of a resent request share their pages.
    cached_page_number: Option<u64>,
    cached_records: PageRecords,
    /// The page of the last [`Self::find_in_memory`].
    searched_page_number: Option<u64>,
}

/// Brings the files up to a ledger.
pub(crate) struct PageFlush {
    log: IdLogKind,
    files: Arc<[PageFile]>,
    _previous_files: Arc<[PageFile]>,
    generations: Vec<Generation>,
    buffer: Arc<PageBuffer>,
}

/// The pages that may hold a retained record, in ascending order.
pub(super) struct RetainedPages(Vec<Range<u64>>);

impl RetainedPages {
    #[inline]
    pub fn contains(&self, page_number: u64) -> bool {
        let index = self.0.partition_point(|pages| pages.end <= page_number);
        self.0.get(index).is_some_and(|it| it.start <= page_number)
    }
}

impl PageBuffer {
    fn get_offset(&self, number: u64) -> usize {
        (number - self.first_number) as usize * ID_PAGE_BYTES
    }

    fn get_page(&self, number: u64) -> Option<&[u8]> {
        let index = number.checked_sub(self.first_number)?;
        self.bytes.chunks(ID_PAGE_BYTES).nth(index as usize)
    }
}

/// Returns the keys of a page, or `None` unless it decodes and `ledger` knows each payer.
pub(super) fn decode_keys(page: &[u8], ledger: &Ledger) -> Option<Vec<TransferKey>> {
    let directory = ledger.directory();
    let check_key = |(key, _): (TransferKey, _)| {
        (key.payer == NO_BANK || directory.get_bank(key.payer).is_some()).then_some(key)
    };
    decode_id_page(page)
        .ok()?
        .into_iter()
        .map(check_key)
        .collect()
}

impl PageStore {
    /// Removes the files that `id_log` does not list.
    pub fn open(directory: &DataDirectory, log: IdLogKind, id_log: &IdLog) -> Result<Self> {
        let open = |generation| PageFile::open(directory, log, generation);
        let files = (id_log.list_generations().map(open)).collect::<Result<Arc<[_]>>>()?;
        remove_other_files(directory, log, &files)?;
        Ok(Self {
            log,
            files,
            previous_files: Arc::default(),
            frozen: None,
            spare_bytes: Vec::new(),
            active: PageBuffer {
                first_number: id_log.open_page_number(),
                bytes: id_log.open_page().to_vec(),
            },
            open_page_number: id_log.open_page_number(),
            cached_page_number: None,
            searched_page_number: None,
            cached_records: Vec::new(),
        })
    }

    pub fn files(&self) -> &Arc<[PageFile]> {
        &self.files
    }

    pub fn report_damage(&self, number: u64) -> StorageError {
        match PageFile::find_file(&self.files, number) {
            Some(pages) => pages.report_damage(number),
            None => StorageError::Damaged {
                file: get_page_file_names(self.log).format_name(number),
                offset: 0,
            },
        }
    }

    pub fn list_retained_pages(&self) -> RetainedPages {
        let first_unwritten = self.frozen.as_deref().unwrap_or(&self.active).first_number;
        let written = self.files.iter().map(|file| file.pages.clone());
        let mut ranges: Vec<_> = written.collect();
        ranges.push(first_unwritten..u64::MAX);
        ranges.dedup_by(|next, previous| {
            let is_adjacent = previous.end == next.start;
            if is_adjacent {
                previous.end = next.end;
            }
            is_adjacent
        });
        RetainedPages(ranges)
    }

    #[inline]
    pub fn append_record(&mut self, location: RecordLocation<'_>) {
        self.open_page(location.page_number);
        self.cached_page_number
            .take_if(|number| *number == location.page_number);
        prefetch_spare_capacity(&self.active.bytes);
        self.active.bytes.extend_from_slice(location.bytes);
    }

    #[inline]
    fn open_page(&mut self, number: u64) {
        if number != self.open_page_number {
            self.active.bytes.resize(self.active.get_offset(number), 0);
            self.open_page_number = number;
        }
    }

    /// Returns the records of a page, oldest first, and none if the page has expired.
    pub fn read_page(&mut self, number: u64) -> Result<&PageRecords> {
        if self.cached_page_number != Some(number) {
            self.cached_records = self.read_uncached_page(number)?;
            self.cached_page_number = Some(number);
        }
        Ok(&self.cached_records)
    }

    /// Returns the newest record of `key` in a page that is in memory. `None` leaves the search to
    /// [`Self::read_page`], which is faster for many keys of one page, and reports damage.
    pub fn find_in_memory(&mut self, number: u64, key: &TransferKey) -> Option<TransferRecord> {
        if self.searched_page_number.replace(number) == Some(number) {
            return None;
        }
        find_id_record(self.get_memory_page(number)?, key).ok()?
    }

    /// Returns false if the page has expired, and a checkpoint has dropped it.
    pub fn has_page(&self, number: u64) -> bool {
        self.get_memory_page(number).is_some() || PageFile::find_file(&self.files, number).is_some()
    }

    fn get_memory_page(&self, number: u64) -> Option<&[u8]> {
        (self.active.get_page(number)).or_else(|| self.frozen.as_ref()?.get_page(number))
    }

    fn read_uncached_page(&self, number: u64) -> Result<PageRecords> {
        if let Some(page) = self.get_memory_page(number) {
            return decode_id_page(page).map_err(|_| self.report_damage(number));
        }
        let file = PageFile::find_file(&self.files, number);
        let records = file.map_or(Ok(Vec::new()), |file| file.read_records(number))?;
        // No page is empty, and none of the permanent log expires.
        if records.is_empty() && self.log == IdLogKind::Permanent {
            return Err(self.report_damage(number));
        }
        Ok(records)
    }

    /// Freezes the complete pages. The previous flush must have been finished.
    pub fn start_flush(&mut self, id_log: &IdLog) -> PageFlush {
        let first_number = id_log.open_page_number();
        self.open_page(first_number);
        let mut bytes = std::mem::take(&mut self.spare_bytes);
        bytes.clear();
        let offset = self.active.get_offset(first_number);
        bytes.extend(self.active.bytes.drain(offset..));
        let successor = PageBuffer {
            first_number,
            bytes,
        };
        let buffer = Arc::new(std::mem::replace(&mut self.active, successor));
        self.frozen = Some(buffer.clone());
        PageFlush {
            log: self.log,
            files: self.files.clone(),
            _previous_files: std::mem::take(&mut self.previous_files),
            generations: id_log.list_generations().cloned().collect(),
            buffer,
        }
    }

    pub fn finish_flush(&mut self, files: Vec<PageFile>) {
        self.previous_files = std::mem::replace(&mut self.files, files.into());
        if let Some(buffer) = self.frozen.take().and_then(Arc::into_inner) {
            self.spare_bytes = buffer.bytes;
        }
    }
}

impl PageFlush {
    /// Makes the pages durable, and returns the file of each generation.
    pub fn write_files(&self, directory: &DataDirectory) -> Result<Vec<PageFile>> {
        let write_file = |generation: &Generation| {
            let Range { start, end } = generation.pages;
            let existing = self.files.iter().find(|it| it.pages.start == start);
            let file = match existing {
                Some(existing) => existing.file.clone(),
                None => {
                    directory.create_file(&PageFileId::new(self.log, generation).format_name())?
                }
            };
            let (file, buffer) = (PageFile::new(file, self.log, generation), &self.buffer);
            let first_number = start.max(buffer.first_number);
            if first_number < end {
                let offsets = buffer.get_offset(first_number)..buffer.get_offset(end);
                file.write_pages(first_number, &buffer.bytes[offsets])?;
                match existing {
                    Some(_) => file.file.sync()?,
                    None => directory.publish_file(&file.file)?,
                }
            }
            Ok(file)
        };
        self.generations.iter().map(write_file).collect()
    }

    /// Like [`Self::write_files`], between two checkpoints. It returns the expired files too, since the last
    /// checkpoint needs them and the next one removes them.
    pub fn write_files_early(&self, directory: &DataDirectory) -> Result<Vec<PageFile>> {
        let mut files = self.write_files(directory)?;
        files.extend(self.list_expired_files().cloned());
        files.sort_by_key(PageFile::id);
        Ok(files)
    }

    /// Returns the files that have expired since the previous checkpoint.
    pub fn list_expired_files(&self) -> impl Iterator<Item = &PageFile> {
        let is_listed = |start| self.generations.iter().any(|it| it.pages.start == start);
        (self.files.iter()).filter(move |it| !is_listed(it.pages.start))
    }
}

fn remove_other_files(
    directory: &DataDirectory,
    log: IdLogKind,
    kept_files: &[PageFile],
) -> Result<()> {
    let names = get_page_file_names(log);
    let numbers = directory.list_numbers(names)?.into_iter();
    numbers
        .filter(|number| !kept_files.iter().any(|it| it.pages.start == *number))
        .try_for_each(|number| directory.remove_file(&names.format_name(number)))
}
