//! The headers of executed blocks that have no certificate in the log, which a node needs to sign
//! them again. A stop between a block and its certificate leaves such a gap.
//!
//! Only execution from a proved state adds a header (T1), and no backup holds one. The file
//! `headers-<first height>.dat` is a map from height to header, for [`FILE_HEIGHT_COUNT`] heights. It
//! is written before the checkpoint that covers its blocks, and exists only while it has an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_types::{BlockHeader, Height};
use parking_lot::Mutex;

use crate::directory::{DataDirectory, NamePattern};
use crate::error::{Result, tolerate_damage};

pub(crate) const HEADER_NAMES: NamePattern = NamePattern {
    prefix: "headers",
    extension: "dat",
};

/// Bounds a file, which a lookup reads whole, to half a megabyte.
const FILE_HEIGHT_COUNT: Height = 4096;

type Headers = BTreeMap<Height, BlockHeader>;

pub(crate) struct HeaderStore {
    directory: DataDirectory,
    unsaved: Mutex<Headers>,
    /// Set when a file is found damaged, and cleared once an execution from block 1 has replaced it.
    pub has_lost_headers: AtomicBool,
    /// The history's rebuild saves from another thread than the executor.
    save_lock: Mutex<()>,
}

fn compute_first_height(height: Height) -> Height {
    height - height % FILE_HEIGHT_COUNT
}

impl HeaderStore {
    pub fn new(directory: DataDirectory) -> Self {
        Self {
            directory,
            unsaved: Mutex::default(),
            has_lost_headers: AtomicBool::new(false),
            save_lock: Mutex::default(),
        }
    }

    pub fn insert(&self, header: BlockHeader) {
        self.unsaved.lock().insert(header.height, header);
    }

    pub fn read_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        if let Some(header) = self.unsaved.lock().get(&height) {
            return Ok(Some(*header));
        }
        let headers = self.load_file(compute_first_height(height))?;
        Ok(headers.and_then(|mut headers| headers.remove(&height)))
    }

    /// Makes the inserted headers durable, except at the heights for which `has_certificate` holds.
    pub fn save(&self, has_certificate: impl Fn(Height) -> Result<bool>) -> Result<()> {
        let _save_guard = self.save_lock.lock();
        let unsaved = self.unsaved.lock().clone();
        // The last headers of the previous save have usually got their certificates since.
        let heights = unsaved.keys().flat_map(|height| [height - 1, *height]);
        for first_height in heights.map(compute_first_height).collect::<BTreeSet<_>>() {
            let stored = self.load_file(first_height)?;
            let added = unsaved.range(first_height..first_height + FILE_HEIGHT_COUNT);
            let mut headers = Headers::new();
            for (&height, &header) in stored.iter().flatten().chain(added) {
                if !has_certificate(height)? {
                    headers.insert(height, header);
                }
            }
            let name = HEADER_NAMES.format_name(first_height);
            if headers.is_empty() {
                self.directory.remove_file(&name)?;
            } else if stored.as_ref() != Some(&headers) {
                self.directory.write_value(&name, &headers)?;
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

    /// Reads every file, so that damage is found before a header is needed.
    pub fn scrub_files(&self) -> Result<()> {
        let mut first_heights = self.directory.list_numbers(HEADER_NAMES)?.into_iter();
        first_heights.try_for_each(|height| self.load_file(height).map(drop))
    }

    /// Returns `None` if the file is damaged.
    fn load_file(&self, first_height: Height) -> Result<Option<Headers>> {
        let name = HEADER_NAMES.format_name(first_height);
        let headers = tolerate_damage(read_headers(&self.directory, &name))?;
        (self.has_lost_headers).fetch_or(headers.is_none(), Ordering::Relaxed);
        Ok(headers)
    }
}

/// An absent file counts as an empty one.
pub(crate) fn read_headers(directory: &DataDirectory, name: &str) -> Result<Headers> {
    match directory.read_value(name) {
        Err(error) if error.is_missing_file() => Ok(Headers::new()),
        result => result,
    }
}
