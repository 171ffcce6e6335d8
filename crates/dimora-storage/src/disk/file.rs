//! [`Disk`] on a directory of the local file system.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, fchown};
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::directory_sync::DirectorySync;
use super::{Disk, DiskFile, DiskSpace};

/// Payments are stored in clear, so only the owner may read them.
const FILE_MODE: Mode = Mode::RUSR.union(Mode::WUSR);
const DIRECTORY_MODE: u32 = 0o700;

/// A directory of the local file system. It follows the directory through renames, as its open files
/// do, so it never writes to another one that takes the path. For the same reason it stays on its mount.
pub struct FileDisk {
    /// Holds any lock until the last user drops the disk.
    directory: File,
    /// `None` for a read-only disk.
    directory_sync: Option<DirectorySync<File>>,
}

impl FileDisk {
    /// Opens `directory`, durably creating it and its ancestors if they do not exist.
    pub fn open(directory: &Path) -> io::Result<Self> {
        create_directory(&std::path::absolute(directory)?)?;
        let mut disk = Self::open_read_only(directory)?;
        let open_handle = || disk.open_with(".", OFlags::RDONLY);
        disk.directory_sync = Some(DirectorySync::new(open_handle)?);
        Ok(disk)
    }

    /// Like [`Self::open`], but fails with `ResourceBusy` while another disk holds `directory`.
    pub fn open_exclusive(directory: &Path) -> io::Result<Self> {
        let disk = Self::open(directory)?;
        match disk.directory.try_lock() {
            Ok(()) => Ok(disk),
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => {
                let message = "the directory is in use by another process";
                Err(io::Error::new(io::ErrorKind::ResourceBusy, message))
            }
        }
    }

    /// Opens an existing `directory`. Writes to its files fail.
    pub fn open_read_only(directory: &Path) -> io::Result<Self> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(Self {
            directory: rustix::fs::open(directory, flags, Mode::empty())?.into(),
            directory_sync: None,
        })
    }

    fn is_writable(&self) -> bool {
        self.directory_sync.is_some()
    }

    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.directory, name, flags, FILE_MODE)?.into())
    }
}

/// A file system that has become read-only still serves reads.
fn open_with_read_only_fallback<T>(
    open: impl Fn(OFlags) -> io::Result<T>,
    flags: OFlags,
) -> io::Result<T> {
    open(flags).or_else(|error| match error.kind() {
        io::ErrorKind::ReadOnlyFilesystem => open(OFlags::RDONLY),
        _ => Err(error),
    })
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
    // The parent's owner could have put a link there meanwhile.
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let (created, parent) = (
        rustix::fs::open(directory, flags, Mode::empty())?,
        File::open(parent)?,
    );
    inherit_owner(&created.into(), &parent)?;
    parent.sync_all()
}

/// Gives a file that root has just created to the owner of its `directory`, who could not read it otherwise.
pub fn inherit_owner(file: &File, directory: &File) -> io::Result<()> {
    let expected = directory.metadata()?;
    if expected.uid() != 0 && file.metadata()?.uid() == 0 {
        tolerate_refused_owner(fchown(file, Some(expected.uid()), Some(expected.gid())))?;
    }
    Ok(())
}

/// In a container root may lack `CAP_CHOWN`, or the owner may have no id. The file then stays with root,
/// which is right if the node runs as root too.
fn tolerate_refused_owner(result: io::Result<()>) -> io::Result<()> {
    static WARNING: Once = Once::new();
    match result {
        Err(error)
            if matches!(
                Errno::from_io_error(&error),
                Some(Errno::PERM | Errno::INVAL)
            ) =>
        {
            WARNING.call_once(|| {
                tracing::warn!(%error, "new files belong to root, who may not give them to the directory's owner");
            });
            Ok(())
        }
        result => result,
    }
}

impl Disk for FileDisk {
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        if !self.is_writable() {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        let file = self.open_with(name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)?;
        inherit_owner(&file, &self.directory)?;
        Ok(Arc::new(file))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let flags = if self.is_writable() {
            OFlags::RDWR
        } else {
            OFlags::RDONLY
        };
        let open = |flags| self.open_with(name, flags);
        Ok(Arc::new(open_with_read_only_fallback(open, flags)?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        let mut entries = Dir::read_from(&self.directory)?.peekable();
        // `Dir` lists a deleted directory as empty, without even its own entry.
        if entries.peek().is_none() && self.directory.metadata()?.nlink() == 0 {
            return Err(Errno::NOENT.into());
        }
        for entry in entries {
            let entry = entry?;
            let (name, mut file_type) = (entry.file_name(), entry.file_type());
            // Some file systems do not store the type in the directory.
            if file_type == FileType::Unknown
                && let Ok(status) =
                    rustix::fs::statat(&self.directory, name, AtFlags::SYMLINK_NOFOLLOW)
            {
                file_type = FileType::from_raw_mode(status.st_mode);
            }
            if file_type != FileType::Directory {
                names.extend(name.to_str().ok().map(str::to_owned));
            }
        }
        Ok(names)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(
            &self.directory,
            source,
            &self.directory,
            target,
        )?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(
            &self.directory,
            name,
            AtFlags::empty(),
        )?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        match &self.directory_sync {
            Some(directory_sync) => directory_sync.run(File::sync_all),
            None => self.directory.sync_all(),
        }
    }

    fn get_device_id(&self) -> io::Result<Option<u64>> {
        Ok(Some(self.directory.metadata()?.dev()))
    }

    fn get_space(&self) -> io::Result<Option<DiskSpace>> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(Some(DiskSpace {
            available_bytes: statistics.f_bavail.saturating_mul(statistics.f_frsize),
            total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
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

    #[cfg(target_os = "linux")]
    fn write_uncached_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        super::direct_write::write_uncached(self, offset, bytes)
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

    fn get_file_id(&self) -> io::Result<u128> {
        let metadata = self.metadata()?;
        Ok(u128::from(metadata.dev()) << 64 | u128::from(metadata.ino()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refused_change_of_the_owner_is_tolerated() {
        tolerate_refused_owner(Err(Errno::PERM.into())).unwrap();
        tolerate_refused_owner(Err(Errno::INVAL.into())).unwrap();
        tolerate_refused_owner(Err(Errno::IO.into())).unwrap_err();
    }

    #[test]
    fn a_deleted_directory_is_not_listed_as_empty() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        assert!(disk.list_files().unwrap().is_empty());
        directory.close().unwrap();
        assert_eq!(
            disk.list_files().unwrap_err().kind(),
            io::ErrorKind::NotFound
        );
    }

    #[test]
    fn only_a_read_only_file_system_is_opened_without_write_access() {
        let open_file = |kind: io::ErrorKind| {
            let open = |flags| match flags == OFlags::RDONLY {
                true => Ok(()),
                false => Err(kind.into()),
            };
            open_with_read_only_fallback(open, OFlags::RDWR)
        };
        open_file(io::ErrorKind::ReadOnlyFilesystem).unwrap();
        open_file(io::ErrorKind::PermissionDenied).unwrap_err();
    }
}
