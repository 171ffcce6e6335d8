//! [`Disk`] on a directory of the local file system.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use super::{Disk, DiskFile, DiskSpace};

/// Payments are stored in clear, so only the owner may read them.
const FILE_MODE: u32 = 0o600;
const DIRECTORY_MODE: u32 = 0o700;

/// A directory of the local file system.
pub struct FileDisk {
    directory: PathBuf,
    is_writable: bool,
    /// Holds the lock of the directory until the last user drops the disk.
    _lock: Option<File>,
}

impl FileDisk {
    /// Opens `directory`, durably creating it and its ancestors if they do not exist.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        create_directory(&directory)?;
        Ok(Self {
            directory,
            is_writable: true,
            _lock: None,
        })
    }

    /// Like [`Self::open`], but fails with `ResourceBusy` while another disk holds `directory`.
    pub fn open_exclusive(directory: &Path) -> io::Result<Self> {
        let disk = Self::open(directory)?;
        let lock = File::open(directory)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self {
                _lock: Some(lock),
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
            _lock: None,
        })
    }

    fn open_with(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options
            .read(true)
            .write(self.is_writable)
            .create_new(is_new)
            .mode(FILE_MODE);
        Ok(Arc::new(options.open(self.directory.join(name))?))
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
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        Ok(names)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::rename(self.directory.join(source), self.directory.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.directory.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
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
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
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
    fn disable_read_ahead(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }
}
