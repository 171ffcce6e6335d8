//! The manifest lists a backup's files. It guards against accidents, and proves nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::Height;

use super::BackupScope;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::layout::{
    IDENTITY_NAME, JOURNAL_NAME, MANIFEST_NAME, SEGMENT_NAMES, TEMPORARY_SUFFIX, is_managed_file,
};
use crate::record::{FILE_HEADER_BYTES, RecordKind};
use crate::staging::is_uncommitted;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub(super) scope: BackupScope,
    pub last_height: Height,
    /// Names and sizes.
    pub(super) files: Vec<(String, u64)>,
    /// Of the manifest's own file, so a copy of the backup has another. Version 1 lacks it.
    creation_id: Option<u128>,
    #[borsh(skip)]
    version: u32,
}

impl Manifest {
    /// In version 1, and without a manifest, the last segment may end in an unfinished commit.
    pub fn is_log_sealed(&self) -> bool {
        self.version > 1
    }

    pub(super) fn read(directory: &DataDirectory) -> Result<Self> {
        let file = directory.open_file(MANIFEST_NAME)?;
        if file.version > 1 {
            let manifest = file.read_value(FILE_HEADER_BYTES, RecordKind::Value)?;
            return Ok(Self {
                version: file.version,
                ..manifest
            });
        }
        let (scope, last_height, files) = file.read_value(FILE_HEADER_BYTES, RecordKind::Value)?;
        Ok(Self {
            scope,
            last_height,
            files,
            creation_id: None,
            version: file.version,
        })
    }

    pub(super) fn write(
        directory: &DataDirectory,
        scope: BackupScope,
        last_height: Height,
        files: Vec<(String, u64)>,
    ) -> Result<()> {
        let file = directory.create_file(MANIFEST_NAME)?;
        let creation_id = file.get_creation_id()?;
        let manifest = Self {
            scope,
            last_height,
            files,
            creation_id,
            version: file.version,
        };
        directory.publish_value(&file, &manifest)
    }
}

/// Returns true if `directory` may be the one that `backup create` wrote. Only two creation ids show
/// a copy, and version 1 and some file systems have none.
pub(crate) fn is_original_backup(directory: &DataDirectory) -> Result<bool> {
    if !directory.contains_file(MANIFEST_NAME)? {
        return Ok(false);
    }
    let Some(manifest) = tolerate_damage(Manifest::read(directory))? else {
        return Ok(false);
    };
    let creation_id = directory.open_file(MANIFEST_NAME)?.get_creation_id()?;
    let ids = creation_id.zip(manifest.creation_id);
    Ok(ids.is_none_or(|(found, recorded)| found == recorded))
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
fn read_manifest(directory: &DataDirectory) -> Result<Option<Manifest>> {
    let names = directory.list_files()?;
    if !names.iter().any(|name| name == MANIFEST_NAME) {
        return Ok(None);
    }
    let manifest = Manifest::read(directory)?;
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

/// Fails for a backup that is known to be incomplete. Also returns the manifest, or an empty one.
pub(crate) fn check_completeness(directory: &DataDirectory) -> Result<(Completeness, Manifest)> {
    if let Some(manifest) = read_manifest(directory)? {
        return Ok((Completeness::Complete, manifest));
    }
    let names = directory.list_files()?;
    let is_node_file =
        |name: &String| name.starts_with(JOURNAL_NAME) || name.starts_with(IDENTITY_NAME);
    if names.iter().any(is_node_file) {
        return Ok((Completeness::NotABackup, Manifest::default()));
    }
    let has_segment = !directory.list_numbers(SEGMENT_NAMES)?.is_empty();
    let is_unfinished = |name: &&String| match is_uncommitted(name) {
        true => !has_segment,
        false => name.ends_with(TEMPORARY_SUFFIX) && is_managed_file(name),
    };
    if let Some(name) = names.iter().find(is_unfinished) {
        let cause = format!("its creation was interrupted, and left {name}");
        return Err(StorageError::IncompleteBackup(cause));
    }
    if directory.read_newest_version()? > 1 {
        let cause = format!("the file {MANIFEST_NAME} is missing");
        return Err(StorageError::IncompleteBackup(cause));
    }
    Ok((Completeness::Unknown, Manifest::default()))
}
