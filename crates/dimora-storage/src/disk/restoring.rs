//! Writes an open file again if another process deletes or replaces it.
//!
//! Such a file stays usable through its handles, so nothing else would notice until the next start, when
//! its content is gone. Invariant: while the store holds a handle, the name means that file. Opening the name
//! returns it, and [`RestoringDisk::restore_files`] copies it back and moves every handle to the copy. A file
//! that has taken the name gets the suffix `.damaged`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;

use super::tracked_file::TrackedFile;
use super::{Disk, DiskFile, DiskSpace, check_space, copy_content, quarantine_file, remove_file};
use crate::error::{IoContext, Result};
use crate::layout::{RESTORED_NAME, TEMPORARY_SUFFIX, is_managed_file};

pub(crate) struct RestoringDisk {
    disk: Arc<dyn Disk>,
    /// By name. It is locked across each operation on a name, so that a check never takes the store's
    /// own rename or removal for another process's.
    files: Mutex<BTreeMap<String, TrackedFile>>,
    /// Held for each copy, since all have the same temporary name.
    copy_lock: Mutex<()>,
    loss_count: AtomicU64,
    has_missing_file: AtomicBool,
}

impl RestoringDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            files: Mutex::default(),
            copy_lock: Mutex::default(),
            loss_count: AtomicU64::new(0),
            has_missing_file: AtomicBool::new(false),
        }
    }

    /// The number of open files that were found deleted or replaced.
    pub fn get_loss_count(&self) -> u64 {
        self.loss_count.load(Ordering::Relaxed)
    }

    /// Returns true if the last [`Self::restore_files`] has failed.
    pub fn has_missing_file(&self) -> bool {
        self.has_missing_file.load(Ordering::Relaxed)
    }

    /// Returns false if an open file is still missing.
    pub fn restore_files(&self) -> bool {
        let names: Vec<_> = {
            let mut files = self.files.lock();
            files.retain(|_, file| file.find_handle().is_some());
            files.keys().cloned().collect()
        };
        let mut is_complete = true;
        for name in names {
            if let Err(error) = self.restore_file(&name) {
                tracing::warn!(name, %error, "a deleted or replaced file cannot be written again");
                is_complete = false;
            }
        }
        self.has_missing_file.store(!is_complete, Ordering::Relaxed);
        is_complete
    }

    fn restore_file(&self, name: &str) -> Result<()> {
        if self.find_lost_file(&mut self.files.lock(), name).is_none() {
            return Ok(());
        }
        let _copy_guard = self.copy_lock.lock();
        // Another thread may have restored it meanwhile.
        let Some(lost) = self.find_lost_file(&mut self.files.lock(), name) else {
            return Ok(());
        };
        let temporary_name = format!("{RESTORED_NAME}{TEMPORARY_SUFFIX}");
        let result = self.replace_file(name, &lost, &temporary_name);
        let removal = remove_file(&*self.disk, &temporary_name);
        result.and(removal.add_context("remove", &temporary_name))
    }

    /// Returns the open file `name` if the directory has no file or another one under that name. If that
    /// is unknown, as at the limit of open files, the next check repeats the question.
    fn find_lost_file(
        &self,
        files: &mut BTreeMap<String, TrackedFile>,
        name: &str,
    ) -> Option<TrackedFile> {
        let file = files.get_mut(name).filter(|_| is_managed_file(name))?;
        let handle = file.find_handle()?;
        match self.disk.open_file(name).and_then(|it| it.get_file_id()) {
            Ok(id) if id != file.id() => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            _ => return None,
        }
        if file.mark_lost() {
            tracing::warn!(
                name,
                "another process has deleted or replaced a file; writing it again"
            );
            self.loss_count.fetch_add(1, Ordering::Relaxed);
        }
        Some(file.clone_with_handle(handle))
    }

    fn replace_file(&self, name: &str, lost: &TrackedFile, temporary_name: &str) -> Result<()> {
        let source = lost
            .find_handle()
            .expect("find_lost_file has retained a handle");
        let _write_guard = lost.block_writes();
        let size_bytes = source.get_size().add_context("read the size of", name)?;
        check_space(&*self.disk, size_bytes, Some(0))?;
        let copy_file = || {
            remove_file(&*self.disk, temporary_name)?;
            let copy = self.disk.create_file(temporary_name)?;
            copy_content(size_bytes, |offset, length| {
                let mut bytes = vec![0; length];
                source.read_at(offset, &mut bytes)?;
                copy.write_at(offset, &bytes)?;
                copy.sync()
            })?;
            let mut files = self.files.lock();
            // The store may have removed or replaced the file during the copy.
            if let Some(file) = files.get_mut(name).filter(|it| it.id() == lost.id()) {
                file.move_handles(
                    || self.disk.open_file(temporary_name),
                    || {
                        quarantine_file(&*self.disk, name)?;
                        self.disk.rename_file(temporary_name, name)
                    },
                )?;
            }
            drop(files);
            self.disk.sync_directory()
        };
        copy_file().add_context("copy", name)
    }
}

impl Disk for RestoringDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut files = self.files.lock();
        let (tracked, handle) = TrackedFile::new(name, self.disk.create_file(name)?)?;
        files.insert(name.to_owned(), tracked);
        Ok(handle)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut files = self.files.lock();
        let opened = self.disk.open_file(name);
        if let Some(tracked) = files.get_mut(name).filter(|_| is_managed_file(name))
            && let Some(handle) = tracked.find_handle()
        {
            return match opened {
                Ok(file) if file.get_file_id()? == tracked.id() => Ok(tracked.add_handle(file)),
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => Ok(handle),
            };
        }
        let (tracked, handle) = TrackedFile::new(name, opened?)?;
        files.insert(name.to_owned(), tracked);
        Ok(handle)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        // Closing the last handle frees a file's blocks, which must not happen under the lock.
        let _replaced;
        let mut files = loop {
            self.restore_file(source).map_err(io::Error::other)?;
            let mut files = self.files.lock();
            match self.disk.rename_file(source, target) {
                // The other process has deleted it since the check.
                Err(error)
                    if error.kind() == io::ErrorKind::NotFound
                        && self.find_lost_file(&mut files, source).is_some() => {}
                result => break result.map(|()| files)?,
            }
        };
        _replaced = files.remove(target);
        if let Some(mut tracked) = files.remove(source) {
            tracked.set_name(target);
            files.insert(target.to_owned(), tracked);
        }
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        // The same holds here.
        let _removed = self.disk.open_file(name);
        let mut files = self.files.lock();
        files.remove(name);
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        self.disk.get_space()
    }

    fn get_device_id(&self) -> io::Result<Option<u64>> {
        self.disk.get_device_id()
    }
}
