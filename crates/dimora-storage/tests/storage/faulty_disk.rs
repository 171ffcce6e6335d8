//! A simulated disk with the faults of a real device under a page cache: writes that a failed sync
//! leaves in the cache only, and sectors that cannot be read.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use dimora_sim::SimulatedDisk;
use dimora_storage::{Disk, DiskFile, DiskSpace};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

const SECTOR_BYTES: u64 = 512;
const EIO: i32 = 5;
const ENOSPC: i32 = 28;

/// Clones share the content and the faults.
#[derive(Clone, Default)]
pub struct FaultyDisk {
    pub inner: SimulatedDisk,
    state: Arc<Mutex<DiskState>>,
    /// Listings, opens, reads and syncs wait while it is locked for writing.
    gate: Arc<RwLock<()>>,
}

#[derive(Default)]
struct DiskState {
    files: BTreeMap<String, Arc<Mutex<FileState>>>,
    fails_syncs: bool,
    fails_large_reads: bool,
    fails_measurements: bool,
    is_full: bool,
    is_read_only: bool,
    space: Option<DiskSpace>,
    listing_count: usize,
    read_bytes: usize,
    prefetch_count: usize,
    uncached_write_count: usize,
    /// Of files and of the directory.
    sync_count: usize,
    max_open_file_count: usize,
    /// Each open file holds a clone.
    open_files: Arc<()>,
    /// The listings and opens that precede the action.
    action: Option<(usize, Box<dyn FnOnce() + Send>)>,
    /// The file that disappears just before its next rename.
    deleted_source: Option<String>,
    /// The next file that is created under this name is unreadable.
    unreadable_new_name: Option<String>,
}

#[derive(Default)]
struct FileState {
    dirty_offsets: BTreeSet<u64>,
    /// The bytes that a failed sync has marked as clean without writing them.
    cached_offsets: BTreeSet<u64>,
    unreadable_sectors: BTreeSet<u64>,
    failing_read_count: usize,
    max_read_bytes: usize,
}

struct FaultyFile {
    inner: Arc<dyn DiskFile>,
    state: Arc<Mutex<FileState>>,
    disk: Arc<Mutex<DiskState>>,
    gate: Arc<RwLock<()>>,
    _open_files: Arc<()>,
}

impl FaultyDisk {
    pub fn new(inner: SimulatedDisk) -> Self {
        Self {
            inner,
            ..Self::default()
        }
    }

    /// The disk hangs until the result is dropped.
    pub fn start_hang(&self) -> RwLockWriteGuard<'_, ()> {
        self.gate.write()
    }

    pub fn set_sync_failure(&self, fails_syncs: bool) {
        self.state.lock().fails_syncs = fails_syncs;
    }

    pub fn set_measurement_failure(&self, fails_measurements: bool) {
        self.state.lock().fails_measurements = fails_measurements;
    }

    /// No file can be created, and the directory cannot be synced.
    pub fn set_read_only(&self) {
        self.state.lock().is_read_only = true;
    }

    fn check_writable(&self) -> io::Result<()> {
        match self.state.lock().is_read_only {
            true => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
            false => Ok(()),
        }
    }

    /// No file can be created.
    pub fn exhaust_space(&self) {
        self.state.lock().is_full = true;
    }

    /// At 0 a file can be created but not written.
    pub fn set_available_percent(&self, percent: u64) {
        self.set_space(percent << 30, 100 << 30);
    }

    pub fn set_space(&self, available_bytes: u64, total_bytes: u64) {
        self.state.lock().space = Some(DiskSpace {
            available_bytes,
            total_bytes,
        });
    }

    /// Only files under 2 KiB stay readable, which btrfs holds in its cached metadata.
    pub fn start_outage(&self) {
        self.state.lock().fails_large_reads = true;
    }

    /// Drops the page cache, as a reboot does.
    pub fn evict_cache(&self) {
        for name in self.list_files().unwrap() {
            self.open_file(&name).unwrap().release_cache();
        }
    }

    /// Reads of the sector at `offset` fail until it is written.
    pub fn mark_unreadable(&self, name: &str, offset: u64) {
        let state = self.get_file_state(name);
        state
            .lock()
            .unreadable_sectors
            .insert(offset / SECTOR_BYTES);
    }

    /// The next `read_count` reads of the file fail.
    pub fn fail_reads(&self, name: &str, read_count: usize) {
        self.get_file_state(name).lock().failing_read_count = read_count;
    }

    pub fn fail_reads_after_creation(&self, name: &str) {
        self.state.lock().unreadable_new_name = Some(name.to_owned());
    }

    pub fn get_listing_count(&self) -> usize {
        self.state.lock().listing_count
    }

    pub fn get_read_bytes(&self) -> usize {
        self.state.lock().read_bytes
    }

    /// Returns the length of the largest read of the file `name`.
    pub fn get_max_read_bytes(&self, name: &str) -> usize {
        let file = self.state.lock().files[name].clone();
        file.lock().max_read_bytes
    }

    pub fn get_prefetch_count(&self) -> usize {
        self.state.lock().prefetch_count
    }

    pub fn get_uncached_write_count(&self) -> usize {
        self.state.lock().uncached_write_count
    }

    pub fn get_sync_count(&self) -> usize {
        self.state.lock().sync_count
    }

    pub fn count_open_files(&self) -> usize {
        Arc::strong_count(&self.state.lock().open_files) - 1
    }

    pub fn get_max_open_file_count(&self) -> usize {
        self.state.lock().max_open_file_count
    }

    /// Runs `action` after `operation_count` listings and opens, as another process might.
    pub fn schedule_action(&self, operation_count: usize, action: impl FnOnce() + Send + 'static) {
        self.state.lock().action = Some((operation_count, Box::new(action)));
    }

    pub fn delete_before_rename(&self, name: &str) {
        self.state.lock().deleted_source = Some(name.to_owned());
    }

    fn count_operation(&self) {
        drop(self.gate.read());
        let scheduled = self.state.lock().action.take();
        match scheduled {
            Some((0, action)) => action(),
            Some((count, action)) => self.state.lock().action = Some((count - 1, action)),
            None => {}
        }
    }

    fn get_file_state(&self, name: &str) -> Arc<Mutex<FileState>> {
        let files = &mut self.state.lock().files;
        files.entry(name.to_owned()).or_default().clone()
    }

    fn wrap_file(&self, name: &str, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        let (state, mut disk) = (self.get_file_state(name), self.state.lock());
        disk.max_open_file_count =
            Arc::strong_count(&disk.open_files).max(disk.max_open_file_count);
        Arc::new(FaultyFile {
            inner,
            state,
            disk: self.state.clone(),
            gate: self.gate.clone(),
            _open_files: disk.open_files.clone(),
        })
    }
}

impl Disk for FaultyDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.check_writable()?;
        if self.state.lock().is_full {
            return Err(io::Error::from_raw_os_error(ENOSPC));
        }
        let unreadable_name = (self.state.lock().unreadable_new_name).take_if(|it| it == name);
        if unreadable_name.is_some() {
            self.fail_reads(name, usize::MAX);
        }
        Ok(self.wrap_file(name, self.inner.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.count_operation();
        Ok(self.wrap_file(name, self.inner.open_file(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.count_operation();
        self.state.lock().listing_count += 1;
        self.inner.list_files()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let deleted_source = self.state.lock().deleted_source.take_if(|it| it == source);
        if deleted_source.is_some() {
            self.remove_file(source)?;
        }
        self.inner.rename_file(source, target)?;
        let files = &mut self.state.lock().files;
        let state = files.remove(source).unwrap_or_default();
        files.insert(target.to_owned(), state);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.state.lock().files.remove(name);
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.check_writable()?;
        self.state.lock().sync_count += 1;
        self.inner.sync_directory()
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        if self.state.lock().fails_measurements {
            return Err(io::ErrorKind::NotConnected.into());
        }
        Ok(self.state.lock().space)
    }
}

fn list_sectors(offset: u64, length: usize) -> std::ops::Range<u64> {
    offset / SECTOR_BYTES..(offset + length as u64).div_ceil(SECTOR_BYTES)
}

impl DiskFile for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        drop(self.gate.read());
        let (mut state, sectors) = (self.state.lock(), list_sectors(offset, buffer.len()));
        if self.disk.lock().fails_large_reads && self.get_size()? >= 2048 {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let is_failing = state.failing_read_count > 0;
        state.failing_read_count -= usize::from(is_failing);
        if is_failing || state.unreadable_sectors.range(sectors).next().is_some() {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        state.max_read_bytes = state.max_read_bytes.max(buffer.len());
        self.disk.lock().read_bytes += buffer.len();
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if (self.disk.lock().space).is_some_and(|space| space.available_bytes == 0) {
            return Err(io::Error::from_raw_os_error(ENOSPC));
        }
        let (mut state, sectors) = (self.state.lock(), list_sectors(offset, bytes.len()));
        let offsets = offset..offset + bytes.len() as u64;
        state.unreadable_sectors.retain(|it| !sectors.contains(it));
        state.cached_offsets.retain(|it| !offsets.contains(it));
        state.dirty_offsets.extend(offsets);
        self.inner.write_at(offset, bytes)
    }

    fn get_size(&self) -> io::Result<u64> {
        self.inner.get_size()
    }

    fn get_file_id(&self) -> io::Result<u128> {
        self.inner.get_file_id()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.state.lock().cached_offsets.split_off(&size);
        self.inner.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        drop(self.gate.read());
        self.inner.sync()?;
        self.disk.lock().sync_count += 1;
        let mut state = self.state.lock();
        let mut dirty_offsets = std::mem::take(&mut state.dirty_offsets);
        if dirty_offsets.is_empty() || !self.disk.lock().fails_syncs {
            return Ok(());
        }
        state.cached_offsets.append(&mut dirty_offsets);
        Err(io::Error::from_raw_os_error(EIO))
    }

    fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.lock().uncached_write_count += 1;
        self.write_at(offset, bytes)
    }

    fn prefetch(&self, _: std::ops::Range<u64>) {
        self.disk.lock().prefetch_count += 1;
    }

    fn release_cache(&self) {
        for offset in std::mem::take(&mut self.state.lock().cached_offsets) {
            self.inner.write_at(offset, &[0]).unwrap();
        }
    }
}
