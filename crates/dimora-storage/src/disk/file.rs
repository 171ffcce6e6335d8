//! [`Disk`] on a directory of the local file system.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use super::pacing::pace_operation;
use super::{Disk, DiskFile, DiskSpace};

/// Payments are stored in clear, so only the owner may read them.
const FILE_MODE: u32 = 0o600;
const DIRECTORY_MODE: u32 = 0o700;

/// A directory of the local file system.
pub struct FileDisk {
    directory: PathBuf,
    is_writable: bool,
    /// Holds the lock of the directory until the last user drops the disk.
    lock: Option<File>,
}

impl FileDisk {
    /// Opens `directory`, durably creating it and its ancestors if they do not exist.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        create_directory(&directory)?;
        Ok(Self {
            directory,
            is_writable: true,
            lock: None,
        })
    }

    /// Like [`Self::open`], but fails with `ResourceBusy` while another disk holds `directory`.
    pub fn open_exclusive(directory: &Path) -> io::Result<Self> {
        let disk = Self::open(directory)?;
        let lock = File::open(directory)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self {
                lock: Some(lock),
                ..disk
            }),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => {
                let message = "the directory is in use by another process";
                Err(io::Error::new(io::ErrorKind::ResourceBusy, message))
            }
        }
    }

    /// Opens an existing `directory`. Writes to its files fail.
    pub fn open_read_only(directory: &Path) -> io::Result<Self> {
        fs::read_dir(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            is_writable: false,
            lock: None,
        })
    }

    /// Fails if the path no longer names the locked directory, as after a rename or a mount. The open
    /// files are in the locked directory, so further writes would mix the two.
    fn get_path(&self) -> io::Result<&Path> {
        if let Some(lock) = &self.lock {
            let (expected, actual) = (lock.metadata()?, fs::metadata(&self.directory)?);
            if (actual.dev(), actual.ino()) != (expected.dev(), expected.ino()) {
                return Err(io::Error::other(format!(
                    "the directory {} was replaced while this process was using it",
                    self.directory.display()
                )));
            }
        }
        Ok(&self.directory)
    }

    fn open_with(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options
            .read(true)
            .write(self.is_writable)
            .create_new(is_new)
            .mode(FILE_MODE);
        Ok(Arc::new(options.open(self.get_path()?.join(name))?))
    }
}

fn create_directory(directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else {
        return Ok(());
    };
    create_directory(parent)?;
    DirBuilder::new()
        .recursive(true)
        .mode(DIRECTORY_MODE)
        .create(directory)?;
    File::open(parent)?.sync_all()
}

impl Disk for FileDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, false)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.get_path()?)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        Ok(names)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let directory = self.get_path()?;
        fs::rename(directory.join(source), directory.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.get_path()?.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(self.get_path()?)?.sync_all()
    }

    fn get_device_id(&self) -> io::Result<Option<u64>> {
        Ok(Some(fs::metadata(&self.directory)?.dev()))
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        let statistics = fs4::statvfs(&self.directory)?;
        Ok(Some(DiskSpace {
            available_bytes: statistics.available_space(),
            total_bytes: statistics.total_space(),
        }))
    }
}

impl DiskFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        pace_operation(|| self.read_exact_at(buffer, offset))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        pace_operation(|| self.write_all_at(bytes, offset))
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        pace_operation(|| self.sync_data())
    }

    /// The inode number and the birth time in nanoseconds. No copy or archive tool can set them.
    fn get_creation_id(&self) -> io::Result<Option<u128>> {
        let metadata = self.metadata()?;
        let birth_time = metadata.created().ok();
        let birth_time = birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(birth_time.map(|time| time.as_nanos() << 64 | u128::from(metadata.ino())))
    }

    #[cfg(target_os = "linux")]
    fn release_cache(&self) {
        // Advice that fails leaves the pages to the kernel's own eviction.
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offsets: std::ops::Range<u64>) {
        // No length would mean the whole file.
        if let length @ Some(_) = std::num::NonZeroU64::new(offsets.end - offsets.start) {
            let _ = rustix::fs::fadvise(self, offsets.start, length, rustix::fs::Advice::WillNeed);
        }
    }

    #[cfg(target_os = "linux")]
    fn disable_read_ahead(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }
}
