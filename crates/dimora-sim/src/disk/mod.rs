//! An in-memory `Disk` that fails at a chosen operation, loses unsynced data and flips bits.

mod forgery;
mod image;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use dimora_storage::{Disk, DiskFile};

pub use image::DiskImage;
use image::{DirectoryChange, FileChange, Inode};

use crate::random::Random;

#[derive(Default)]
struct State {
    image: DiskImage,
    /// The number of modifying operations that still succeed, if a failure is scheduled.
    remaining_operation_count: Option<u64>,
    has_failed: bool,
    creation_id: Option<u128>,
}

/// A handle to one disk. Clones share the content.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<State>>);

impl SimulatedDisk {
    /// Lets `operation_count` modifying operations succeed and fails all later ones. The first
    /// failing operation still takes effect, as when a process dies before a call returns.
    pub fn schedule_failure(&self, operation_count: u64) {
        self.lock_state().remaining_operation_count = Some(operation_count);
    }

    pub fn has_failed(&self) -> bool {
        self.lock_state().has_failed
    }

    /// Cancels a scheduled failure and ends a present one.
    pub fn clear_failure(&self) {
        let mut state = self.lock_state();
        (state.remaining_operation_count, state.has_failed) = (None, false);
    }

    /// Drops or tears a random subset of the unsynced changes.
    pub fn lose_power(&self, random: &mut Random) {
        self.lock_state().image.lose_power(random);
    }

    pub fn flip_bit(&self, random: &mut Random) {
        self.lock_state().image.flip_bit(random);
    }

    /// Sets the creation id of every file. A new value makes the files look like copies.
    pub fn set_creation_id(&self, creation_id: Option<u128>) {
        self.lock_state().creation_id = creation_id;
    }

    pub fn copy_image(&self) -> DiskImage {
        self.lock_state().image.clone()
    }

    /// Replaces the content. No file may be open.
    pub fn restore_image(&self, image: DiskImage) {
        self.lock_state().image = image;
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn modify_image<T>(
        &self,
        operation: impl FnOnce(&mut DiskImage) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.lock_state();
        if !state.has_failed {
            let result = operation(&mut state.image);
            match &mut state.remaining_operation_count {
                None => return result,
                Some(0) => state.has_failed = true,
                Some(count) => {
                    *count -= 1;
                    return result;
                }
            }
        }
        Err(io::Error::other("simulated disk failure"))
    }

    fn open_inode(&self, inode: usize) -> Arc<dyn DiskFile> {
        let _reference = self.lock_state().image.get_inode(inode).reference.clone();
        Arc::new(SimulatedFile {
            disk: self.clone(),
            inode,
            _reference,
        })
    }
}

fn find_inode(image: &DiskImage, name: &str) -> io::Result<usize> {
    image
        .entries
        .get(name)
        .copied()
        .ok_or_else(|| io::ErrorKind::NotFound.into())
}

impl Disk for SimulatedDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inode = self.modify_image(|image| {
            if image.entries.contains_key(name) {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            let inode = image.inodes.last_key_value().map_or(0, |(key, _)| key + 1);
            image.inodes.insert(inode, Inode::default());
            let added_entry = Some((name.to_owned(), inode));
            image.apply_change(DirectoryChange {
                removed_name: None,
                added_entry,
            });
            Ok(inode)
        })?;
        Ok(self.open_inode(inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let inode = find_inode(&self.lock_state().image, name)?;
        Ok(self.open_inode(inode))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        // Descending, so that code which relies on a sorted listing fails.
        Ok(self
            .lock_state()
            .image
            .entries
            .keys()
            .rev()
            .cloned()
            .collect())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.modify_image(|image| {
            let added_entry = Some((target.to_owned(), find_inode(image, source)?));
            image.apply_change(DirectoryChange {
                removed_name: Some(source.into()),
                added_entry,
            });
            Ok(())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.modify_image(|image| {
            find_inode(image, name)?;
            let removed_name = Some(name.to_owned());
            image.apply_change(DirectoryChange {
                removed_name,
                added_entry: None,
            });
            Ok(())
        })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.modify_image(|image| {
            image.sync_entries();
            Ok(())
        })
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: usize,
    _reference: Arc<()>,
}

impl SimulatedFile {
    fn modify_inode(&self, operation: impl FnOnce(&mut Inode)) -> io::Result<()> {
        self.disk.modify_image(|image| {
            operation(image.get_inode(self.inode));
            Ok(())
        })
    }
}

impl DiskFile for SimulatedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.disk.lock_state();
        let content = &state.image.inodes[&self.inode].content;
        let bytes = content
            .get(offset as usize..)
            .and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let change = FileChange::Write {
            offset: offset as usize,
            bytes: bytes.to_vec(),
        };
        self.modify_inode(|inode| inode.apply_change(change))
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.disk.lock_state().image.inodes[&self.inode]
            .content
            .len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.modify_inode(|inode| inode.apply_change(FileChange::Resize(size as usize)))
    }

    fn sync(&self) -> io::Result<()> {
        self.modify_inode(Inode::sync_content)
    }

    fn get_file_id(&self) -> io::Result<u128> {
        Ok(self.inode as u128)
    }

    fn get_creation_id(&self) -> io::Result<Option<u128>> {
        Ok(self.disk.lock_state().creation_id)
    }
}
