//! Reads and writes the files that commands take. Every error names the file.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{ErrorKind, Read as _, Write as _};
use std::os::unix::fs::{MetadataExt as _, PermissionsExt as _, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use dimora_storage::FileDisk;
use dimora_types::{ClusterFile, SecretKey};
use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr, getxattr};
use tempfile::NamedTempFile;

use crate::output::print_diagnostic;

/// Far above a cluster file with the most banks, and low enough to refuse a wrong file quickly.
const MAX_TEXT_FILE_BYTES: u64 = 128 << 20;
/// Holds a receipt for one transfer, or the first transfer of a report.
const OUTPUT_PREFIX_BYTES: u64 = 64 << 10;

/// The extended attribute that holds a POSIX ACL, and the kernel's limit on its size.
const ACCESS_ACL_NAME: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// Reads a UTF-8 file. `kind` names it in errors, such as "cluster file".
pub fn read_text_file(path: &Path, kind: &str) -> Result<String> {
    String::from_utf8(read_small_file(path, kind)?).with_context(|| {
        format!(
            "cannot read {kind} {}: it is not valid UTF-8",
            path.display()
        )
    })
}

/// Like [`read_text_file`], for text in any encoding.
pub fn read_small_file(path: &Path, kind: &str) -> Result<Vec<u8>> {
    let context = || format!("cannot read {kind} {}", path.display());
    let mut content = Vec::new();
    let file = File::open(path).with_context(context)?;
    file.take(MAX_TEXT_FILE_BYTES + 1)
        .read_to_end(&mut content)
        .with_context(context)?;
    ensure!(
        content.len() as u64 <= MAX_TEXT_FILE_BYTES,
        "{}: it has over {MAX_TEXT_FILE_BYTES} bytes",
        context()
    );
    Ok(content)
}

pub fn read_cluster_file(path: &Path) -> Result<ClusterFile> {
    let text = read_text_file(path, "cluster file")?;
    // A syntax error quotes the offending line, which here would print the secret.
    let is_key_file = SecretKey::from_text(&text).is_ok();
    ensure!(
        !is_key_file,
        "{} is a secret key, not a cluster file",
        path.display()
    );
    ClusterFile::from_toml(&text)
        .with_context(|| format!("invalid cluster file {}", path.display()))
}

pub fn read_key_file(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::from_text(&read_text_file(path, "key file")?)
        .with_context(|| format!("invalid key file {}", path.display()))?;
    warn_if_exposed(path);
    Ok(key)
}

/// `path` holds a secret.
pub fn warn_if_exposed(path: &Path) {
    if fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        let path = path.display();
        print_diagnostic(format_args!(
            "warning: other users can access {path}; run chmod 600"
        ));
    }
}

/// Writes a key file that only its owner can read. It never replaces a file.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<()> {
    OutputFile::create_private(path)?.commit(key.to_text().as_bytes())
}

/// A file that appears complete and durable, or not at all. Creating it early finds a wrong path
/// before the command has any effect.
pub struct OutputFile {
    path: PathBuf,
    temporary: NamedTempFile,
    on_existing: OnExisting,
}

/// What a commit does if its path exists.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OnExisting {
    Fail,
    Replace,
    /// Keeps the existing file under the first free name of `PATH.1`, `PATH.2` and so on.
    Rename,
}

impl OutputFile {
    /// Creates a file that every user can read.
    pub fn create(path: &Path) -> Result<Self> {
        Self::create_with_mode(path, 0o644)
    }

    /// Creates a file that only its owner can read, and that never replaces another. Every option
    /// that names a receipt, a report or a statement uses it.
    pub fn create_private(path: &Path) -> Result<Self> {
        ensure!(
            fs::symlink_metadata(path).is_err(),
            "cannot write {}: it exists, and this would overwrite it; choose another name",
            path.display()
        );
        Ok(Self {
            on_existing: OnExisting::Fail,
            ..Self::create_with_mode(path, 0o600)?
        })
    }

    /// Like [`Self::create_private`], for a command that users are told to run again. If
    /// `is_earlier_output` accepts the start of the file at `path`, that file gets a numbered name.
    pub fn create_private_successor(
        path: &Path,
        is_earlier_output: impl FnOnce(&str) -> bool,
    ) -> Result<Self> {
        let mut prefix = Vec::new();
        if fs::symlink_metadata(path).is_ok_and(|metadata| metadata.is_file()) {
            File::open(path)
                .and_then(|file| file.take(OUTPUT_PREFIX_BYTES).read_to_end(&mut prefix))
                .with_context(|| format!("cannot read {}", path.display()))?;
        }
        if !is_earlier_output(&String::from_utf8_lossy(&prefix)) {
            return Self::create_private(path);
        }
        Ok(Self {
            on_existing: OnExisting::Rename,
            ..Self::create_with_mode(path, 0o600)?
        })
    }

    fn create_with_mode(path: &Path, mode: u32) -> Result<Self> {
        let is_replaceable = match fs::metadata(path) {
            Ok(metadata) => metadata.is_file(),
            // `file_name` ignores a final `/` or `/.`, which makes the path a directory's.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                (path.file_name()).is_some_and(|name| {
                    (path.as_os_str().as_encoded_bytes()).ends_with(name.as_encoded_bytes())
                })
            }
            Err(error) => return Err(error).context(format!("cannot write {}", path.display())),
        };
        ensure!(
            is_replaceable,
            "cannot write {}: it is not a regular file",
            path.display()
        );
        let temporary = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(get_parent_directory(path))
            .map_err(|error| std::io::Error::from(error.kind()))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            temporary,
            on_existing: OnExisting::Replace,
        })
    }

    /// Creates a file with the owner, the group, the mode and the ACL of the one at `path`, which it replaces.
    pub fn create_replacement(path: &Path) -> Result<Self> {
        let context = || format!("cannot replace {}", path.display());
        let metadata = fs::metadata(path).with_context(context)?;
        let output = Self::create_with_mode(path, 0o600)?;
        let file = output.temporary.as_file();
        copy_ownership_and_mode(&metadata, read_access_acl(path), file).with_context(context)?;
        Ok(output)
    }

    /// Writes a part of the content, which appears only on commit.
    pub fn append(&mut self, content: &[u8]) -> Result<()> {
        let result = self.temporary.write_all(content);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Replaces an existing file, unless this one is private.
    pub fn commit(self, content: &[u8]) -> Result<()> {
        let on_existing = self.on_existing;
        self.persist(content, on_existing)
    }

    /// Fails if the file exists.
    pub fn commit_new(self, content: &[u8]) -> Result<()> {
        self.persist(content, OnExisting::Fail)
    }

    fn persist(self, content: &[u8], on_existing: OnExisting) -> Result<()> {
        let Self {
            path,
            mut temporary,
            ..
        } = self;
        let write = || {
            temporary.write_all(content)?;
            temporary.as_file().sync_all()?;
            // The earlier output may have been moved away since the command began.
            if on_existing == OnExisting::Rename && fs::symlink_metadata(&path).is_ok() {
                fs::rename(&path, find_numbered_path(&path))?;
            }
            if on_existing == OnExisting::Replace {
                temporary.persist(&path)
            } else {
                temporary.persist_noclobber(&path)
            }?;
            File::open(get_parent_directory(&path))?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Gives up an owner or a group that the caller cannot assign, if nobody loses read access by that.
fn copy_ownership_and_mode(source: &Metadata, acl: Option<Vec<u8>>, target: &File) -> Result<()> {
    let (owner, group, mut mode) = (source.uid(), source.gid(), source.mode());
    // Root reads a file under any owner.
    if let Err(error) = fchown(target, Some(owner), None)
        && owner != 0
    {
        return Err(error).context(format!("cannot keep its owner, user {owner}"));
    }
    if let Err(error) = fchown(target, None, Some(group)) {
        let (is_group_readable, is_world_readable) = (mode & 0o040 != 0, mode & 0o004 != 0);
        if is_group_readable && !is_world_readable {
            return Err(error).context(format!("cannot keep its group {group}, which reads it"));
        }
        // The caller's group gets no permission that other users lack.
        mode &= !0o070 | (mode & 0o007) << 3;
    }
    if let Some(acl) = acl {
        let result = fsetxattr(target, ACCESS_ACL_NAME, &acl, XattrFlags::empty());
        result.context("cannot keep its ACL")?;
    } else {
        // A new file inherits the default ACL of its directory.
        match fremovexattr(target, ACCESS_ACL_NAME) {
            Err(error) if fgetxattr(target, ACCESS_ACL_NAME, &mut [0u8; 0][..]).is_ok() => {
                return Err(error).context("cannot remove its inherited ACL");
            }
            _ => {}
        }
    }
    Ok(target.set_permissions(Permissions::from_mode(mode))?)
}

/// Returns `None` if the file has no ACL, or its file system supports none.
fn read_access_acl(path: &Path) -> Option<Vec<u8>> {
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    let size_bytes = getxattr(path, ACCESS_ACL_NAME, &mut acl[..]).ok()?;
    acl.truncate(size_bytes);
    Some(acl)
}

fn find_numbered_path(path: &Path) -> PathBuf {
    let mut paths = (1u64..).map(|number| path.with_added_extension(number.to_string()));
    (paths.find(|path| fs::symlink_metadata(path).is_err())).expect("the range has no end")
}

pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {}", path.display()))
}

/// Creates a directory that only its owner can enter, by the rule for a data directory. Its parents get
/// the default mode.
pub fn create_private_directory(path: &Path) -> Result<()> {
    create_directory(get_parent_directory(path))?;
    let result = FileDisk::open(path).map(drop);
    result.with_context(|| format!("cannot create directory {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::chown;

    use rustix::process::{Gid, Uid, geteuid};
    use rustix::thread::{set_thread_gid, set_thread_groups};

    use super::*;

    const SERVICE_USER: u32 = 65534;

    /// Only root can give a directory away. For another user it stays that user's own.
    fn create_service_directory() -> (tempfile::TempDir, u32) {
        let directory = tempfile::tempdir().unwrap();
        drop(chown(directory.path(), Some(SERVICE_USER), None));
        let owner = fs::metadata(directory.path()).unwrap().uid();
        (directory, owner)
    }

    #[test]
    fn private_directory_gets_the_owner_of_its_parent() {
        let (parent, owner) = create_service_directory();
        let path = parent.path().join("data");
        create_private_directory(&path).unwrap();
        let metadata = fs::metadata(path).unwrap();
        assert_eq!((metadata.uid(), metadata.mode() & 0o777), (owner, 0o700));
    }

    fn replace_file_as(user: u32, path: &Path) -> Result<()> {
        let replace_file = || {
            rustix::thread::set_thread_uid(Uid::from_raw(user)).unwrap();
            OutputFile::create_replacement(path)?.commit(b"new")
        };
        std::thread::scope(|scope| scope.spawn(replace_file).join().unwrap())
    }

    #[test]
    fn owner_of_a_directory_replaces_a_file_that_root_has_put_there() {
        let (directory, owner) = create_service_directory();
        let path = directory.path().join("cluster.toml");
        fs::write(&path, "old").unwrap();
        replace_file_as(owner, &path).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "new");
    }

    /// Only root can assign a foreign group. For another user the file keeps its group and its mode.
    #[test]
    fn foreign_group_is_given_up_only_if_every_user_reads_the_file() {
        const FOREIGN_GROUP: u32 = 54321;
        let (directory, owner) = create_service_directory();
        let path = directory.path().join("cluster.toml");
        fs::write(&path, "old").unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o664)).unwrap();
        let is_foreign = chown(&path, None, Some(FOREIGN_GROUP)).is_ok();
        replace_file_as(owner, &path).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "new");
        let expected_mode = if is_foreign { 0o644 } else { 0o664 };
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, expected_mode);

        drop(chown(&path, None, Some(FOREIGN_GROUP)));
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        assert_eq!(replace_file_as(owner, &path).is_err(), is_foreign);
    }

    /// For a user other than root, the file's group is that user's own.
    #[test]
    fn group_0_is_not_given_up_while_only_it_reads_the_file() {
        let (directory, owner) = create_service_directory();
        let path = directory.path().join("cluster.toml");
        fs::write(&path, "old").unwrap();
        let is_foreign =
            chown(&path, Some(SERVICE_USER), Some(0)).is_ok() && owner != geteuid().as_raw();
        let replace_file = || {
            if is_foreign {
                set_thread_groups(&[]).unwrap();
                set_thread_gid(Gid::from_raw(SERVICE_USER)).unwrap();
            }
            replace_file_as(owner, &path)
        };
        for (mode, is_refused) in [(0o640, is_foreign), (0o600, false)] {
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            let result = std::thread::scope(|scope| scope.spawn(replace_file).join().unwrap());
            assert_eq!(result.is_err(), is_refused, "{mode:o}");
        }
    }

    fn build_acl() -> Vec<u8> {
        // The version, then the tag and the permissions of the owner, a user, the group, the mask and others.
        let mut acl = 2u32.to_le_bytes().to_vec();
        for (tag, permissions) in [(1, 6), (2, 4), (4, 0), (0x10, 4), (0x20, 0)] {
            acl.extend([tag, 0, permissions, 0]);
            acl.extend(SERVICE_USER.to_le_bytes());
        }
        acl
    }

    #[test]
    fn replacement_inherits_no_default_acl() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        fs::write(&path, "old").unwrap();
        // It fails on a file system without ACLs.
        let name = "system.posix_acl_default";
        let _ = rustix::fs::setxattr(directory.path(), name, &build_acl(), XattrFlags::empty());
        let output = OutputFile::create_replacement(&path).unwrap();
        output.commit(b"new").unwrap();
        assert_eq!(read_access_acl(&path), None);
    }

    /// On a file system without ACLs, neither file has one.
    #[test]
    fn replacement_keeps_the_access_acl() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        fs::write(&path, "old").unwrap();
        let acl = build_acl();
        let has_acl =
            rustix::fs::setxattr(&path, ACCESS_ACL_NAME, &acl, XattrFlags::empty()).is_ok();
        let expected_acl = read_access_acl(&path);
        assert_eq!(expected_acl.is_some(), has_acl);
        OutputFile::create_replacement(&path)
            .unwrap()
            .commit(b"new")
            .unwrap();
        assert_eq!(read_access_acl(&path), expected_acl);
    }
}
