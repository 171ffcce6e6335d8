//! The headers of executed blocks that have no equal certificate in the log, which a node needs to sign
//! them again. A stop between a block and its certificate leaves such a gap.
//!
//! Only execution from a proved state adds a header (T1), and no backup holds one. The file
//! `headers-<first height>.dat` is a map from height to header, for [`FILE_HEIGHT_COUNT`] heights. It
//! is written before the checkpoint that covers its blocks, and exists only while it has an entry.
//!
//! A read error may pass, so an unreadable file is not replaced. The file with the next number then takes
//! the new headers of those heights, until a save can read and merge both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_types::{BlockHeader, Height};
use parking_lot::Mutex;

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, catch_damage};
use crate::height_ranges::HeightRanges;
use crate::layout::HEADER_NAMES;
use crate::log::LogReader;
use crate::unconfirmed::{read_unconfirmed_heights, write_unconfirmed_heights};

/// Bounds a file, which a lookup reads whole, to half a megabyte.
const FILE_HEIGHT_COUNT: Height = 4096;

type Headers = BTreeMap<Height, BlockHeader>;

pub(crate) struct HeaderStore {
    directory: DataDirectory,
    unsaved: Mutex<Headers>,
    unconfirmed: Mutex<HeightRanges>,
    /// Set when a file is found damaged or a header is asked for in vain, and cleared once an execution
    /// from block 1 has derived them all.
    pub has_lost_headers: AtomicBool,
    /// Held for each write, since the maintenance and the executor have their own threads.
    save_lock: Mutex<()>,
}

fn compute_first_height(height: Height) -> Height {
    height - height % FILE_HEIGHT_COUNT
}

impl HeaderStore {
    pub fn open(directory: DataDirectory) -> Result<Self> {
        Ok(Self {
            unconfirmed: Mutex::new(read_unconfirmed_heights(&directory)?),
            directory,
            unsaved: Mutex::default(),
            has_lost_headers: AtomicBool::new(false),
            save_lock: Mutex::default(),
        })
    }

    /// Returns true if a repaired segment may have a certificate of `height` that no execution has confirmed.
    pub fn is_unconfirmed(&self, height: Height) -> bool {
        self.unconfirmed.lock().contains(height)
    }

    /// Calls `store_certificates` once it is durable that those of `heights` are unconfirmed.
    pub fn add_unconfirmed(
        &self,
        heights: &[Range<Height>],
        store_certificates: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let _save_guard = self.save_lock.lock();
        let mut unconfirmed = self.unconfirmed.lock().clone();
        heights.iter().for_each(|it| unconfirmed.insert(it.clone()));
        self.replace_unconfirmed(unconfirmed)?;
        store_certificates()
    }

    /// The log has no unconfirmed certificate after `last_height`.
    pub fn bound_unconfirmed(&self, last_height: Height) -> Result<()> {
        let _save_guard = self.save_lock.lock();
        let mut unconfirmed = self.unconfirmed.lock().clone();
        unconfirmed.remove(last_height + 1..Height::MAX);
        self.replace_unconfirmed(unconfirmed)
    }

    fn replace_unconfirmed(&self, unconfirmed: HeightRanges) -> Result<()> {
        if unconfirmed != *self.unconfirmed.lock() {
            write_unconfirmed_heights(&self.directory, &unconfirmed)?;
            *self.unconfirmed.lock() = unconfirmed;
        }
        Ok(())
    }

    pub fn insert(&self, header: BlockHeader) {
        self.unsaved.lock().insert(header.height, header);
    }

    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        if let Some(header) = self.unsaved.lock().get(&height) {
            return Ok(Some(*header));
        }
        let files = self.load_files(compute_first_height(height))?;
        let mut newest_first = files.iter().rev().flatten();
        Ok(newest_first.find_map(|headers| headers.get(&height).copied()))
    }

    /// Makes the inserted headers durable, except those whose certificate is durable in `log`. An
    /// equal header confirms a certificate.
    pub fn save(&self, log: Option<&LogReader>) -> Result<()> {
        let _save_guard = self.save_lock.lock();
        let unsaved = self.unsaved.lock().clone();
        let mut unconfirmed = self.unconfirmed.lock().clone();
        for (&height, header) in &unsaved {
            if let Some(log) = log.filter(|_| unconfirmed.contains(height))
                && tolerate_timeout(log.read_certificate(height))?
                    .is_some_and(|it| it.header == *header)
            {
                unconfirmed.remove(height..height + 1);
            }
        }
        self.replace_unconfirmed(unconfirmed)?;
        let has_certificate = |height| match log {
            Some(log) if !self.is_unconfirmed(height) => {
                tolerate_timeout(log.has_durable_certificate(height))
            }
            _ => Ok(false),
        };
        // The last headers of the previous save have usually got their certificates since.
        let heights = unsaved.keys().flat_map(|height| [height - 1, *height]);
        for first_height in heights.map(compute_first_height).collect::<BTreeSet<_>>() {
            let files = self.load_files(first_height)?;
            let kept_count = files.iter().rposition(is_unreadable).map_or(0, |it| it + 1);
            let kept_count = kept_count.min(FILE_HEIGHT_COUNT as usize - 1);
            let (number, stored) = (first_height + kept_count as u64, &files[kept_count..]);
            let added = unsaved.range(first_height..first_height + FILE_HEIGHT_COUNT);
            let mut headers = Headers::new();
            for (&height, &header) in stored.iter().flatten().flatten().chain(added) {
                if !has_certificate(height)? {
                    headers.insert(height, header);
                }
            }
            let name = HEADER_NAMES.format_name(number);
            if headers.is_empty() {
                self.directory.remove_file(&name)?;
            } else if !matches!(stored.first(), Some(Ok(first)) if *first == headers) {
                self.directory.write_value(&name, &headers)?;
            }
            for merged_number in (number + 1..first_height + files.len() as u64).rev() {
                (self.directory).remove_file(&HEADER_NAMES.format_name(merged_number))?;
            }
        }
        let is_saved = |height: &Height| unsaved.contains_key(height);
        self.unsaved.lock().retain(|height, _| !is_saved(height));
        Ok(())
    }

    /// Removes the files whose blocks are all below `first_kept_height`.
    pub fn prune_files(&self, first_kept_height: Height) -> Result<()> {
        let first_heights = self.directory.list_numbers(HEADER_NAMES)?.into_iter();
        first_heights
            .take_while(|height| *height < compute_first_height(first_kept_height))
            .try_for_each(|height| (self.directory).remove_file(&HEADER_NAMES.format_name(height)))
    }

    /// Reads every file, so that damage is found before a header is needed. Returns the numbers of the
    /// damaged and the unreadable ones.
    pub fn scrub_files(&self) -> Result<Vec<u64>> {
        let mut damaged_numbers = Vec::new();
        for number in self.directory.list_numbers(HEADER_NAMES)? {
            damaged_numbers.extend(self.load_file(number)?.err().map(|_| number));
        }
        Ok(damaged_numbers)
    }

    /// Empties the files of `numbers` that are still damaged or unreadable. All headers must have been
    /// derived and saved since [`Self::scrub_files`] returned `numbers`.
    pub fn clear_damaged_files(&self, numbers: &[u64]) -> Result<()> {
        let _save_guard = self.save_lock.lock();
        for &number in numbers {
            if self.load_file(number)?.is_err() {
                // A removal would hide the files with the next numbers.
                let name = HEADER_NAMES.format_name(number);
                self.directory.write_value(&name, &Headers::new())?;
            }
        }
        Ok(())
    }

    /// Returns the files of the heights from `first_height`, in the order of their numbers.
    fn load_files(&self, first_height: Height) -> Result<Vec<Result<Headers>>> {
        let mut end_number = first_height + 1;
        while end_number < first_height + FILE_HEIGHT_COUNT
            && (self.directory).contains_file(&HEADER_NAMES.format_name(end_number))?
        {
            end_number += 1;
        }
        // A concurrent save moves headers only to a lower number.
        let numbers = (first_height..end_number).rev();
        let mut files = (numbers.map(|it| self.load_file(it))).collect::<Result<Vec<_>>>()?;
        files.reverse();
        Ok(files)
    }

    /// The inner error is damage or an unreadable sector.
    fn load_file(&self, number: u64) -> Result<Result<Headers>> {
        let name = HEADER_NAMES.format_name(number);
        let headers = catch_damage(read_headers(&self.directory, &name))?;
        (self.has_lost_headers).fetch_or(headers.is_err(), Ordering::Relaxed);
        Ok(headers)
    }
}

/// A certificate in an archive that hangs counts as absent. That only keeps a header, and lets the
/// checkpoint go on.
fn tolerate_timeout<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(error) if error.is_timeout() => Ok(T::default()),
        result => result,
    }
}

fn is_unreadable(file: &Result<Headers>) -> bool {
    file.as_ref().is_err_and(StorageError::is_unreadable)
}

/// An absent file counts as an empty one.
pub(crate) fn read_headers(directory: &DataDirectory, name: &str) -> Result<Headers> {
    match directory.read_value(name) {
        Err(error) if error.is_missing_file() => Ok(Headers::new()),
        result => result,
    }
}
