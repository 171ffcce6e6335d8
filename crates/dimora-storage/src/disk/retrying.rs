//! Tells a bad sector from an outage of the device, which report the same errors.
//!
//! The store discards and rebuilds what is damaged, and an outage on several nodes must not cause that.
//! So a read error passes on as such only if it lasts, and while the device reads the identity, an old
//! segment and a new file. Each alone can come from a cache of the file system or of the device.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Disk, DiskFile, DiskSpace};
use crate::error::{is_media_error, is_space_error};
use crate::layout::{
    COPY_SUFFIX, IDENTITY_NAME, PROBE_NAME, SEGMENT_NAMES, SPARE_NAME, TEMPORARY_SUFFIX,
};

/// A file system may keep a smaller file, or one that compresses, in its cached metadata.
const PROBE_BYTES: usize = 64 << 10;

/// One of this many segments must be readable.
const PROBED_SEGMENT_COUNT: usize = 4;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct RetryingDisk(Arc<RetryState>);

struct RetryState {
    disk: Arc<dyn Disk>,
    /// `None` if no read error counts as damage.
    timeout: Option<Duration>,
    probe_lock: Mutex<()>,
    /// The files with a lasting error, whose reads wait no more.
    damaged_names: Mutex<BTreeSet<String>>,
}

struct RetryingFile {
    state: Arc<RetryState>,
    name: String,
    file: Arc<dyn DiskFile>,
}

impl RetryingDisk {
    /// A read is repeated for up to `timeout`.
    pub fn wrap_disk(disk: Arc<dyn Disk>, timeout: Duration) -> Arc<dyn Disk> {
        Self::create_disk(disk, Some(timeout))
    }

    /// No read error counts as damage, for a command that only reads a backup and can be repeated.
    pub fn wrap_backup(disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Self::create_disk(disk, None)
    }

    fn create_disk(disk: Arc<dyn Disk>, timeout: Option<Duration>) -> Arc<dyn Disk> {
        Arc::new(Self(Arc::new(RetryState {
            disk,
            timeout,
            probe_lock: Mutex::default(),
            damaged_names: Mutex::default(),
        })))
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        // A group commit reads it, and replaces it after any error.
        if name == SPARE_NAME {
            return file;
        }
        let (state, name) = (self.0.clone(), name.to_owned());
        Arc::new(RetryingFile { state, name, file })
    }
}

impl RetryState {
    /// Returns true if nothing shows an error of the device outside the file `failing_name`.
    fn is_device_healthy(&self, failing_name: &str) -> bool {
        !self.is_identity_unreadable()
            && self.probe_sealed_segments(failing_name).is_ok()
            && (self.probe_new_file().err()).is_none_or(|error| is_space_error(&error))
    }

    /// Fails if there are sealed segments besides `failing_name`, and the device reads none of the oldest.
    fn probe_sealed_segments(&self, failing_name: &str) -> io::Result<()> {
        let mut names = self.disk.list_files()?;
        names.retain(|name| SEGMENT_NAMES.parse_name(name).is_some());
        names.sort_unstable();
        names.pop();
        names.retain(|name| name != failing_name);
        let read_segment = |name: &String| {
            let file = self.disk.open_file(name)?;
            file.release_cache();
            (file.read_at(0, &mut [0])).or_else(|_| file.read_at(file.get_size()? / 2, &mut [0]))
        };
        let mut result = Ok(());
        for name in names.iter().take(PROBED_SEGMENT_COUNT) {
            match read_segment(name) {
                Ok(()) => return Ok(()),
                Err(error) if is_media_error(&error) => result = Err(error),
                // It is empty, or has just been pruned or archived.
                Err(_) => {}
            }
        }
        result
    }

    /// Returns true if the directory has an identity, and the device reads neither copy of it.
    fn is_identity_unreadable(&self) -> bool {
        let results = ["", COPY_SUFFIX].map(|suffix| {
            let file = self.disk.open_file(&format!("{IDENTITY_NAME}{suffix}"))?;
            file.release_cache();
            file.read_at(0, &mut [0])
        });
        let has_media_error = |result: &io::Result<()>| result.as_ref().is_err_and(is_media_error);
        results.iter().all(Result::is_err) && results.iter().any(has_media_error)
    }

    /// Writes a file, and reads it back from the device.
    fn probe_new_file(&self) -> io::Result<()> {
        let (_probe_guard, name) = (
            self.probe_lock.lock(),
            format!("{PROBE_NAME}{TEMPORARY_SUFFIX}"),
        );
        // A crash may have left it.
        drop(self.disk.remove_file(&name));
        let file = self.disk.create_file(&name)?;
        self.disk.remove_file(&name)?;
        let mut bytes = vec![0; PROBE_BYTES];
        rand::fill(&mut bytes[..]);
        file.write_at(0, &bytes)?;
        file.sync()?;
        file.release_cache();
        file.read_at(0, &mut bytes)
    }
}

impl RetryingFile {
    #[cold]
    fn retry_read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_known = self.state.damaged_names.lock().contains(&self.name);
        let start = Instant::now();
        loop {
            let is_last_attempt =
                is_known || self.state.timeout.is_none_or(|it| start.elapsed() >= it);
            // The read follows the probe, so an outage that ends between them is no damage.
            let is_device_healthy = is_last_attempt
                && self.state.timeout.is_some()
                && self.state.is_device_healthy(&self.name);
            match self.file.read_at(offset, buffer) {
                Err(error) if is_media_error(&error) && is_device_healthy => {
                    self.state.damaged_names.lock().insert(self.name.clone());
                    return Err(error);
                }
                // The new error has the same text, and no longer has the code of a media error.
                Err(error) if is_media_error(&error) && is_last_attempt => {
                    return Err(io::Error::other(error));
                }
                Err(error) if is_media_error(&error) => std::thread::sleep(RETRY_INTERVAL),
                result => return result,
            }
        }
    }
}

impl Disk for RetryingDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.0.disk.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.0.disk.open_file(name)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.disk.list_files()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.0.damaged_names.lock().remove(target);
        self.0.disk.rename_file(source, target)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.damaged_names.lock().remove(name);
        self.0.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.disk.sync_directory()
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        self.0.disk.get_space()
    }

    fn get_device_id(&self) -> io::Result<Option<u64>> {
        self.0.disk.get_device_id()
    }
}

impl DiskFile for RetryingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self.file.read_at(offset, buffer) {
            Err(error) if is_media_error(&error) => self.retry_read(offset, buffer),
            result => result,
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_uncached_at(offset, bytes)
    }

    fn get_size(&self) -> io::Result<u64> {
        self.file.get_size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_size(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn get_file_id(&self) -> io::Result<u128> {
        self.file.get_file_id()
    }

    fn get_creation_id(&self) -> io::Result<Option<u128>> {
        self.file.get_creation_id()
    }

    fn release_cache(&self) {
        self.file.release_cache();
    }

    fn prefetch(&self, offsets: Range<u64>) {
        self.file.prefetch(offsets);
    }

    fn disable_read_ahead(&self) {
        self.file.disable_read_ahead();
    }
}
