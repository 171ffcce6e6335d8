//! The unsynced changes of one directory, each with what is needed to revert it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use dimora_storage::{Disk, DiskFile};

/// Identifies a file across its handles and renames.
pub(super) type FileId = u64;

struct ContentChange {
    file_id: FileId,
    file: Arc<dyn DiskFile>,
    offset: u64,
    old_bytes: Vec<u8>,
    old_size: u64,
    /// `None` for a change of size.
    written_length: Option<usize>,
}

enum DirectoryChange {
    Created(String),
    Renamed {
        source: String,
        target: String,
    },
    Removed {
        name: String,
        file: Arc<dyn DiskFile>,
    },
}

#[derive(Default)]
pub(super) struct UndoLog {
    last_sequence: u64,
    file_ids: BTreeMap<String, FileId>,
    content_changes: Vec<(u64, ContentChange)>,
    directory_changes: Vec<(u64, DirectoryChange)>,
}

fn read_range(file: &dyn DiskFile, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length.min(file.get_size()?.saturating_sub(offset)) as usize];
    file.read_at(offset, &mut bytes)?;
    Ok(bytes)
}

impl UndoLog {
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.last_sequence += 1;
        self.last_sequence
    }

    fn record_directory_change(&mut self, change: DirectoryChange) {
        let sequence = self.allocate_sequence();
        self.directory_changes.push((sequence, change));
    }

    pub fn identify_file(&mut self, name: &str) -> FileId {
        let new_id = self.allocate_sequence();
        *self.file_ids.entry(name.to_owned()).or_insert(new_id)
    }

    pub fn record_creation(&mut self, name: &str) {
        self.record_directory_change(DirectoryChange::Created(name.to_owned()));
    }

    pub fn record_removal(&mut self, name: &str, file: Arc<dyn DiskFile>) {
        self.file_ids.remove(name);
        self.record_directory_change(DirectoryChange::Removed {
            name: name.to_owned(),
            file,
        });
    }

    pub fn record_rename(
        &mut self,
        source: &str,
        target: &str,
        replaced: Option<Arc<dyn DiskFile>>,
    ) {
        if let Some(file) = replaced {
            self.record_removal(target, file);
        }
        if let Some(id) = self.file_ids.remove(source) {
            self.file_ids.insert(target.to_owned(), id);
        }
        let (source, target) = (source.to_owned(), target.to_owned());
        self.record_directory_change(DirectoryChange::Renamed { source, target });
    }

    /// Saves what a write of `written_length` bytes at `offset` is about to replace, or without
    /// `written_length`, what a truncation to `offset` is about to remove.
    pub fn record_overwrite(
        &mut self,
        file_id: FileId,
        file: &Arc<dyn DiskFile>,
        offset: u64,
        written_length: Option<usize>,
    ) -> io::Result<()> {
        let old_bytes = read_range(
            &**file,
            offset,
            written_length.map_or(u64::MAX, |it| it as u64),
        )?;
        let (old_size, file) = (file.get_size()?, file.clone());
        let change = ContentChange {
            file_id,
            file,
            offset,
            old_bytes,
            old_size,
            written_length,
        };
        let sequence = self.allocate_sequence();
        self.content_changes.push((sequence, change));
        Ok(())
    }

    /// Forgets the changes up to `synced_sequence` of one file, or of the directory.
    pub fn forget_changes(&mut self, file_id: Option<FileId>, synced_sequence: u64) {
        match file_id {
            Some(id) => self
                .content_changes
                .retain(|(sequence, change)| change.file_id != id || *sequence > synced_sequence),
            None => self
                .directory_changes
                .retain(|(sequence, _)| *sequence > synced_sequence),
        }
    }

    /// Reverts every change, except for a prefix of the last write whose length `seed` decides.
    pub fn revert_changes(self, disk: &dyn Disk, seed: u64) -> io::Result<usize> {
        let changes = || self.content_changes.iter().rev().map(|(_, change)| change);
        let mut torn_write = None;
        if let Some((change, length)) = changes().find_map(|it| Some((it, it.written_length?))) {
            let prefix = read_range(&*change.file, change.offset, seed % length.max(1) as u64)?;
            torn_write = Some((change, prefix));
        }
        for change in changes() {
            change.file.write_at(change.offset, &change.old_bytes)?;
            change.file.set_size(change.old_size)?;
        }
        if let Some((change, prefix)) = torn_write {
            change.file.write_at(change.offset, &prefix)?;
        }
        for (_, change) in self.directory_changes.iter().rev() {
            match change {
                DirectoryChange::Created(name) => disk.remove_file(name)?,
                DirectoryChange::Renamed { source, target } => disk.rename_file(target, source)?,
                DirectoryChange::Removed { name, file } => {
                    disk.create_file(name)?
                        .write_at(0, &read_range(&**file, 0, u64::MAX)?)?;
                }
            }
        }
        Ok(self.content_changes.len() + self.directory_changes.len())
    }
}
