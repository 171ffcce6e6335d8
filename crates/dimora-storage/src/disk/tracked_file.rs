//! The handles of one open file, which can all be moved to a copy of it.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::{RwLock, RwLockWriteGuard};

use super::DiskFile;
use crate::layout::FileKind;

#[derive(Clone)]
pub(super) struct TrackedFile {
    id: u128,
    handles: Vec<Weak<Handle>>,
    /// Keeps a file open that the store closes after each use.
    retained: Option<Arc<Handle>>,
    /// Every write holds it shared, and a copy holds it alone.
    write_lock: Arc<RwLock<()>>,
    is_lost: bool,
}

/// Each has its own descriptor, since a writeback error is reported once per descriptor.
pub(super) struct Handle {
    file: RwLock<Arc<dyn DiskFile>>,
    write_lock: Arc<RwLock<()>>,
}

impl TrackedFile {
    pub fn new(name: &str, file: Arc<dyn DiskFile>) -> io::Result<(Self, Arc<Handle>)> {
        let mut tracked = Self {
            id: file.get_file_id()?,
            handles: Vec::new(),
            retained: None,
            write_lock: Arc::default(),
            is_lost: false,
        };
        let handle = tracked.add_handle(file);
        tracked.set_name(name);
        Ok((tracked, handle))
    }

    pub fn id(&self) -> u128 {
        self.id
    }

    /// The files with fixed names are few, so they stay open. The writer holds the journal itself.
    pub fn set_name(&mut self, name: &str) {
        use FileKind::{ArchiveList, Checkpoint, History, Identity, Marker, UnconfirmedHeights};
        let is_retained = matches!(
            FileKind::parse_name(name),
            Some(ArchiveList | Checkpoint | History | Identity | Marker | UnconfirmedHeights)
        );
        self.retained = self.find_handle().filter(|_| is_retained);
    }

    /// Returns `None` once the file is closed.
    pub fn find_handle(&self) -> Option<Arc<Handle>> {
        self.handles.iter().find_map(Weak::upgrade)
    }

    pub fn add_handle(&mut self, file: Arc<dyn DiskFile>) -> Arc<Handle> {
        let handle = Arc::new(Handle {
            file: RwLock::new(file),
            write_lock: self.write_lock.clone(),
        });
        self.handles.retain(|it| it.strong_count() > 0);
        self.handles.push(Arc::downgrade(&handle));
        handle
    }

    /// Returns a clone that keeps `handle` open.
    pub fn clone_with_handle(&self, handle: Arc<Handle>) -> Self {
        Self {
            retained: Some(handle),
            ..self.clone()
        }
    }

    /// Returns true unless the loss was known.
    pub fn mark_lost(&mut self) -> bool {
        !std::mem::replace(&mut self.is_lost, true)
    }

    pub fn block_writes(&self) -> RwLockWriteGuard<'_, ()> {
        self.write_lock.write()
    }

    /// Gives each handle a descriptor from `open_copy` once `publish_copy` has succeeded. After an error
    /// no handle has changed. Writes must be blocked.
    pub fn move_handles(
        &mut self,
        open_copy: impl Fn() -> io::Result<Arc<dyn DiskFile>>,
        publish_copy: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let id = open_copy()?.get_file_id()?;
        let handles = self.handles.iter().filter_map(Weak::upgrade);
        let moves = handles.map(|handle| Ok((handle, open_copy()?)));
        let moves = moves.collect::<io::Result<Vec<_>>>()?;
        publish_copy()?;
        for (handle, copy) in moves {
            *handle.file.write() = copy;
        }
        self.id = id;
        self.is_lost = false;
        Ok(())
    }
}

impl DiskFile for Handle {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read().read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let _write_guard = self.write_lock.read();
        self.file.read().write_at(offset, bytes)
    }

    fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let _write_guard = self.write_lock.read();
        self.file.read().write_uncached_at(offset, bytes)
    }

    fn get_size(&self) -> io::Result<u64> {
        self.file.read().get_size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let _write_guard = self.write_lock.read();
        self.file.read().set_size(size)
    }

    /// It waits for a running copy, so that what it confirms is durable under the file's name.
    fn sync(&self) -> io::Result<()> {
        let _write_guard = self.write_lock.read();
        self.file.read().sync()
    }

    fn get_file_id(&self) -> io::Result<u128> {
        self.file.read().get_file_id()
    }

    fn get_creation_id(&self) -> io::Result<Option<u128>> {
        self.file.read().get_creation_id()
    }

    fn release_cache(&self) {
        self.file.read().release_cache();
    }

    fn prefetch(&self, offsets: Range<u64>) {
        self.file.read().prefetch(offsets);
    }

    fn disable_read_ahead(&self) {
        self.file.read().disable_read_ahead();
    }
}
