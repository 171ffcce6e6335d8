//! Replaces many files of a directory at once.
//!
//! New files are written with the prefix `staged-`, and count only once the file `staged.commit`
//! exists. So after a kill the directory has its old content, or its new content under names that
//! [`open_committed`] resolves and [`finish_commit`] makes final.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::directory::DataDirectory;
use crate::disk::{Disk, DiskFile};
use crate::error::Result;
use crate::layout::{COMMIT_NAME, STAGED_PREFIX, is_managed_file};

/// The old files that a commit takes away. A staged file replaces one of its name in any case.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetiredFiles {
    pub removed_names: Vec<String>,
    pub quarantined_names: Vec<String>,
}

/// Dropping it without a commit removes the staged files.
pub(crate) struct Staging {
    pub files: DataDirectory,
    target: DataDirectory,
}

impl Staging {
    /// Completes or discards the work of an interrupted predecessor.
    pub fn finish_interrupted(target: &DataDirectory) -> Result<()> {
        finish_commit(target)?;
        target.with_prefix(STAGED_PREFIX).remove_all_files()
    }

    pub fn begin(target: &DataDirectory) -> Result<Self> {
        Self::finish_interrupted(target)?;
        Ok(Self {
            files: target.with_prefix(STAGED_PREFIX),
            target: target.clone(),
        })
    }

    pub fn commit(self, retired: &RetiredFiles) -> Result<()> {
        self.target.write_value(COMMIT_NAME, retired)?;
        finish_commit(&self.target)
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        // If the disk fails here too, the next `begin` removes the rest.
        if matches!(self.target.contains_file(COMMIT_NAME), Ok(false)) {
            let _ = self.files.remove_all_files();
            let _ = self.target.remove_file(&format!("{COMMIT_NAME}.tmp"));
        }
    }
}

pub(crate) fn finish_commit(target: &DataDirectory) -> Result<()> {
    if !target.contains_file(COMMIT_NAME)? {
        return Ok(());
    }
    let retired: RetiredFiles = target.read_value(COMMIT_NAME)?;
    // The record may come with a hostile copy, so only listed names are touched.
    for name in target.list_files()? {
        if retired.quarantined_names.contains(&name) {
            target.quarantine_file(&name)?;
        } else if retired.removed_names.contains(&name) {
            target.remove_file(&name)?;
        }
    }
    // From here on those names may belong to new files.
    target.sync()?;
    target.write_value(COMMIT_NAME, &RetiredFiles::default())?;
    for name in target.with_prefix(STAGED_PREFIX).list_files()? {
        target.rename_file(&format!("{STAGED_PREFIX}{name}"), &name)?;
    }
    target.remove_file(COMMIT_NAME)?;
    target.sync()
}

/// Returns `directory` as it will be after [`finish_commit`], for reading.
pub(crate) fn open_committed(directory: &DataDirectory) -> Result<DataDirectory> {
    if !directory.contains_file(COMMIT_NAME)? {
        return Ok(directory.clone());
    }
    let mut retired: RetiredFiles = directory.read_value(COMMIT_NAME)?;
    retired.removed_names.append(&mut retired.quarantined_names);
    retired.removed_names.push(COMMIT_NAME.to_owned());
    Ok(directory.with_disk(Arc::new(CommittedView {
        disk: directory.disk.clone(),
        hidden_names: retired.removed_names,
    })))
}

/// Returns true for a file of a staging that has not been committed.
pub(crate) fn is_uncommitted(name: &str) -> bool {
    parse_staged_name(name).is_some() || name.starts_with(COMMIT_NAME) && is_managed_file(name)
}

/// Returns the name that the staged file `name` has after the commit.
fn parse_staged_name(name: &str) -> Option<&str> {
    (name.strip_prefix(STAGED_PREFIX)).filter(|name| is_managed_file(name))
}

struct CommittedView {
    disk: Arc<dyn Disk>,
    hidden_names: Vec<String>,
}

impl Disk for CommittedView {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let is_hidden = self.hidden_names.iter().any(|hidden| hidden == name);
        match self.disk.open_file(&format!("{STAGED_PREFIX}{name}")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !is_hidden => {
                self.disk.open_file(name)
            }
            result => result,
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.disk.list_files()?;
        names.retain(|name| !self.hidden_names.contains(name) && !name.ends_with(".tmp"));
        for name in &mut names {
            *name = parse_staged_name(name).unwrap_or(name).to_owned();
        }
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    fn create_file(&self, _: &str) -> io::Result<Arc<dyn DiskFile>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}
