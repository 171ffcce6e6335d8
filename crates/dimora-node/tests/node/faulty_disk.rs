//! A real disk with injected faults.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dimora_node::Hooks;
use dimora_storage::{Disk, DiskFile, DiskSpace};

#[derive(Clone, Default)]
pub struct DiskFaults {
    /// Syncs fail once this is set.
    pub has_failed: Arc<AtomicBool>,
    /// Syncs wait while this is set.
    pub is_hung: Arc<AtomicBool>,
    /// Replaces the capacity that the file system reports.
    pub space: Option<DiskSpace>,
}

impl DiskFaults {
    pub fn install(&self, hooks: &mut Hooks) {
        let faults = self.clone();
        hooks.wrap_disk = Box::new(|inner| Arc::new(Faulty { inner, faults }));
    }

    pub fn install_in_archive(&self, hooks: &mut Hooks) {
        let faults = self.clone();
        hooks.wrap_archive = Box::new(|inner| Arc::new(Faulty { inner, faults }));
    }
}

/// A disk or one of its files.
struct Faulty<T> {
    inner: T,
    faults: DiskFaults,
}

impl Faulty<Arc<dyn Disk>> {
    fn wrap_file(&self, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(Faulty {
            inner,
            faults: self.faults.clone(),
        })
    }
}

impl Disk for Faulty<Arc<dyn Disk>> {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.inner.create_file(name)?))
    }
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.inner.open_file(name)?))
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.inner.rename_file(source, target)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }
    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        Ok(self.faults.space)
    }
}

impl DiskFile for Faulty<Arc<dyn DiskFile>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }
    fn get_size(&self) -> io::Result<u64> {
        self.inner.get_size()
    }
    fn get_file_id(&self) -> io::Result<u128> {
        self.inner.get_file_id()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.inner.set_size(size)
    }
    fn sync(&self) -> io::Result<()> {
        while self.faults.is_hung.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(10));
        }
        if self.faults.has_failed.load(Ordering::Relaxed) {
            return Err(io::Error::other("injected sync failure"));
        }
        self.inner.sync()
    }
}
