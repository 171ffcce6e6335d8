//! The manifest lists a backup's files. It guards against accidents, and proves nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Height;

use super::BackupScope;
use crate::directory::{DataDirectory, TEMPORARY_SUFFIX};
use crate::error::{Result, StorageError};
use crate::format::read_newest_version;
use crate::identity::IDENTITY_NAME;
use crate::journal::JOURNAL_NAME;
use crate::log::SEGMENT_NAMES;
use crate::staging::is_uncommitted;

pub(crate) const MANIFEST_NAME: &str = "manifest";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub scope: BackupScope,
    pub last_height: Height,
    /// Names and sizes.
    pub files: Vec<(String, u64)>,
}

/// Whether a directory holds all that was meant to be copied into it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Completeness {
    /// A data directory or an archive.
    #[default]
    NotABackup,
    /// Every file of the manifest is there.
    Complete,
    /// A backup of format 1, which has no manifest.
    Unknown,
}

/// Returns the manifest, if there is one, and fails unless every file has its listed size.
pub(super) fn read_manifest(directory: &DataDirectory) -> Result<Option<Manifest>> {
    let names = directory.list_files()?;
    if !names.iter().any(|name| name == MANIFEST_NAME) {
        return Ok(None);
    }
    let manifest: Manifest = directory.read_value(MANIFEST_NAME)?;
    for (name, expected_bytes) in &manifest.files {
        if names.binary_search(name).is_err() {
            return Err(StorageError::IncompleteBackup(format!("{name} is missing")));
        }
        let size_bytes = directory.open_file(name)?.get_size()?;
        if size_bytes != *expected_bytes {
            let cause = format!("{name} has {size_bytes} bytes instead of {expected_bytes}");
            return Err(StorageError::IncompleteBackup(cause));
        }
    }
    Ok(Some(manifest))
}

/// Fails for a backup that is known to be incomplete. Also returns the manifest's last height, or 0.
pub(crate) fn check_completeness(directory: &DataDirectory) -> Result<(Completeness, Height)> {
    if let Some(manifest) = read_manifest(directory)? {
        return Ok((Completeness::Complete, manifest.last_height));
    }
    let names = directory.list_files()?;
    let is_node_file =
        |name: &String| name.starts_with(JOURNAL_NAME) || name.starts_with(IDENTITY_NAME);
    if names.iter().any(is_node_file) {
        return Ok((Completeness::NotABackup, 0));
    }
    let has_segment = !directory.list_numbers(SEGMENT_NAMES)?.is_empty();
    let is_unfinished = |name: &&String| match is_uncommitted(name) {
        true => !has_segment,
        false => name.ends_with(TEMPORARY_SUFFIX),
    };
    if let Some(name) = names.iter().find(is_unfinished) {
        let cause = format!("its creation was interrupted, and left {name}");
        return Err(StorageError::IncompleteBackup(cause));
    }
    if read_newest_version(directory)? > 1 {
        let cause = format!("the file {MANIFEST_NAME} is missing");
        return Err(StorageError::IncompleteBackup(cause));
    }
    Ok((Completeness::Unknown, 0))
}
