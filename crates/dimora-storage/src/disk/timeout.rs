//! A [`Disk`] for a mount that can hang. Every call, a close included, runs on another thread.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::call_runner::CallRunner;
use super::{Disk, DiskFile, DiskSpace};

pub(crate) struct TimeoutDisk {
    disk: Arc<dyn Disk>,
    runner: Arc<CallRunner>,
    has_timeout: bool,
}

struct TimeoutFile {
    /// `None` only while it is dropped.
    file: Option<Arc<dyn DiskFile>>,
    runner: Arc<CallRunner>,
    has_timeout: bool,
}

impl TimeoutDisk {
    /// Until [`Self::enable_timeout`], a call gives up only if `is_cancelled` returns true.
    pub fn new(
        disk: Arc<dyn Disk>,
        timeout: Duration,
        is_cancelled: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> io::Result<Self> {
        Ok(Self {
            disk,
            runner: Arc::new(CallRunner::new(timeout, is_cancelled)?),
            has_timeout: true,
        })
    }

    pub fn enable_timeout(&self) {
        self.runner.enable_timeout();
    }

    /// Returns the same disk for a caller that waits until the store stops.
    pub fn without_timeout(&self) -> Arc<dyn Disk> {
        Arc::new(Self {
            disk: self.disk.clone(),
            runner: self.runner.clone(),
            has_timeout: false,
        })
    }

    /// Returns true while a call has lasted longer than the timeout, whether or not its caller waits.
    pub fn is_stalled(&self) -> bool {
        self.runner.is_stalled()
    }

    fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.disk.clone();
        self.runner.run(self.has_timeout, move || call(&*disk))
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(TimeoutFile {
            file: Some(file),
            runner: self.runner.clone(),
            has_timeout: self.has_timeout,
        })
    }
}

impl Disk for TimeoutDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let name = name.to_owned();
        Ok(self.wrap_file(self.run(move |disk| disk.create_file(&name))?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let name = name.to_owned();
        Ok(self.wrap_file(self.run(move |disk| disk.open_file(&name))?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.run(|disk| disk.list_files())
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let source = source.to_owned();
        let target = target.to_owned();
        self.run(move |disk| disk.rename_file(&source, &target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.run(move |disk| disk.remove_file(&name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.run(|disk| disk.sync_directory())
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        self.run(|disk| disk.get_space())
    }

    fn get_device_id(&self) -> io::Result<Option<u64>> {
        self.run(|disk| disk.get_device_id())
    }
}

impl TimeoutFile {
    fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn DiskFile) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone().expect("the file is not being dropped");
        self.runner.run(self.has_timeout, move || call(&*file))
    }

    /// Advice that does not arrive changes no content.
    fn give_advice(&self, advise: fn(&dyn DiskFile)) {
        _ = self.run(move |file| {
            advise(file);
            Ok(())
        });
    }
}

impl DiskFile for TimeoutFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut bytes = vec![0; buffer.len()];
        let bytes = self.run(move |file| file.read_at(offset, &mut bytes).map(|()| bytes))?;
        buffer.copy_from_slice(&bytes);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let bytes = bytes.to_vec();
        self.run(move |file| file.write_at(offset, &bytes))
    }

    fn get_size(&self) -> io::Result<u64> {
        self.run(|file| file.get_size())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.run(move |file| file.set_size(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.run(|file| file.sync())
    }

    fn get_file_id(&self) -> io::Result<u128> {
        self.run(|file| file.get_file_id())
    }

    fn get_creation_id(&self) -> io::Result<Option<u128>> {
        self.run(|file| file.get_creation_id())
    }

    fn release_cache(&self) {
        self.give_advice(|file| file.release_cache());
    }

    fn disable_read_ahead(&self) {
        self.give_advice(|file| file.disable_read_ahead());
    }
}

impl Drop for TimeoutFile {
    fn drop(&mut self) {
        let file = self.file.take();
        self.runner.spawn(move || drop(file));
    }
}
