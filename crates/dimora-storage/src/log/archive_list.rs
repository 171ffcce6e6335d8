//! The archived segments that this node has written or checked (T1).
//!
//! Anyone may have filled the archive directory. So the data directory lists the files that count,
//! and the log ignores the others until the scrub has tied them to its hash chain.

use std::collections::{BTreeMap, BTreeSet};

use dimora_types::Height;

use super::LogReader;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::{ARCHIVE_LIST_NAME, COPY_SUFFIX, SEGMENT_NAMES};
use crate::record::RecordFile;

/// A file's salt, and its creation id, which a copy with the same salt lacks.
type Fingerprint = (u64, Option<u128>);

#[derive(Default)]
pub(crate) struct ArchiveList {
    fingerprints: BTreeMap<Height, Fingerprint>,
    /// The first heights of the archive's other segments.
    pub unchecked_heights: BTreeSet<Height>,
}

pub(super) fn read_fingerprint(file: &RecordFile) -> Result<Fingerprint> {
    Ok((file.salt, file.get_creation_id()?))
}

fn read_fingerprints(archive: &DataDirectory) -> Result<BTreeMap<Height, Option<Fingerprint>>> {
    let read = |height| {
        let file = tolerate_damage(archive.open_file(&SEGMENT_NAMES.format_name(height)))?;
        Ok((height, file.as_ref().map(read_fingerprint).transpose()?))
    };
    let heights = archive.list_numbers(SEGMENT_NAMES)?;
    heights.into_iter().map(read).collect()
}

/// The list is empty if it is absent or damaged.
fn read_list(directory: &DataDirectory) -> Result<BTreeMap<Height, Fingerprint>> {
    if !directory.contains_value(ARCHIVE_LIST_NAME)? {
        return Ok(BTreeMap::new());
    }
    Ok(tolerate_damage(directory.read_value_or_copy(ARCHIVE_LIST_NAME))?.unwrap_or_default())
}

impl ArchiveList {
    /// Lists every segment of `archive`, for a directory of format 1, which has no list.
    pub fn write_whole_list(directory: &DataDirectory, archive: &DataDirectory) -> Result<()> {
        let found = read_fingerprints(archive)?.into_iter();
        let fingerprints: BTreeMap<_, _> = found.filter_map(|(key, it)| Some((key, it?))).collect();
        directory.write_value_with_copy(ARCHIVE_LIST_NAME, &fingerprints)
    }

    /// Refuses an `archive` without any listed segment. Writing to it would split the log over two
    /// directories, and its peers may have pruned both parts.
    pub fn check_archive(directory: &DataDirectory, archive: &DataDirectory) -> Result<()> {
        let listed = read_list(directory)?;
        let heights = archive.list_numbers(SEGMENT_NAMES)?;
        if listed.is_empty() || heights.iter().any(|height| listed.contains_key(height)) {
            return Ok(());
        }
        Err(StorageError::AbsentArchive)
    }

    /// Returns the first block that the node of `directory` has archived.
    pub fn read_first_height(directory: &DataDirectory) -> Result<Option<Height>> {
        Ok(read_list(directory)?.into_keys().next())
    }

    /// For a node that no longer has an archive.
    pub fn remove_list(directory: &DataDirectory) -> Result<()> {
        directory.remove_file(&format!("{ARCHIVE_LIST_NAME}{COPY_SUFFIX}"))?;
        directory.remove_file(ARCHIVE_LIST_NAME)
    }

    /// Like [`Self::read`], and repairs a damaged copy of the list.
    pub fn open(directory: &DataDirectory, archive: &DataDirectory) -> Result<Self> {
        if directory.contains_value(ARCHIVE_LIST_NAME)? {
            let result = directory.repair_value::<BTreeMap<Height, Fingerprint>>(ARCHIVE_LIST_NAME);
            tolerate_damage(result)?;
        }
        Self::read(directory, archive)
    }

    pub fn read(directory: &DataDirectory, archive: &DataDirectory) -> Result<Self> {
        let mut list = Self {
            fingerprints: read_list(directory)?,
            ..Self::default()
        };
        for (height, fingerprint) in read_fingerprints(archive)? {
            if fingerprint.is_none() || list.fingerprints.get(&height) != fingerprint.as_ref() {
                list.unchecked_heights.insert(height);
            }
        }
        Ok(list)
    }

    pub fn contains_segment(&self, first_height: Height) -> bool {
        self.fingerprints.contains_key(&first_height)
            && !self.unchecked_heights.contains(&first_height)
    }

    /// Returns the content to store.
    pub fn add_segment(
        &mut self,
        first_height: Height,
        fingerprint: Fingerprint,
    ) -> BTreeMap<Height, Fingerprint> {
        self.fingerprints.insert(first_height, fingerprint);
        self.unchecked_heights.remove(&first_height);
        self.fingerprints.clone()
    }
}

impl LogReader {
    /// For a log that is opened without its archive: leaves out the segments that precede archived
    /// blocks, so that the rest is contiguous. A repair writes such segments while the archive is full.
    /// Returns their first heights. The archive may lack their blocks, so a restore must not drop them.
    pub fn exclude_segments_before_archived(&self) -> Result<Vec<Height>> {
        let heights = self.list_segments();
        let listed = read_list(&self.directory)?;
        for pair in heights.windows(2).rev() {
            if listed.range(pair[0] + 1..pair[1]).next().is_none() {
                continue;
            }
            // The list may be outdated, and damage must not pass for archived blocks.
            let scan = tolerate_damage(self.scan_segment(pair[0]))?;
            if scan.is_some_and(|it| it.check_sealed().is_ok() && it.last_height() + 1 < pair[1]) {
                let earlier_heights = &heights[..heights.partition_point(|it| *it < pair[1])];
                (earlier_heights.iter()).for_each(|height| self.forget_segment(*height));
                return Ok(earlier_heights.to_vec());
            }
        }
        Ok(Vec::new())
    }
}
