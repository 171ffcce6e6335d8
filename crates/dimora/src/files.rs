//! Reads and writes the files that commands take. Every error names the file.

use std::fs::{self, File, Permissions};
use std::io::{Read as _, Write as _};
use std::os::unix::fs::{DirBuilderExt as _, PermissionsExt as _};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use dimora_types::{ClusterFile, SecretKey};
use tempfile::NamedTempFile;

use crate::output::print_diagnostic;

/// Far above a cluster file with the most banks, and low enough to refuse a wrong file quickly.
const MAX_TEXT_FILE_BYTES: u64 = 128 << 20;

/// Reads a UTF-8 file. `kind` names it in errors, such as "cluster file".
pub fn read_text_file(path: &Path, kind: &str) -> Result<String> {
    let context = || format!("cannot read {kind} {}", path.display());
    let mut text = String::new();
    let file = File::open(path).with_context(context)?;
    file.take(MAX_TEXT_FILE_BYTES + 1)
        .read_to_string(&mut text)
        .with_context(context)?;
    let is_within_limit = text.len() as u64 <= MAX_TEXT_FILE_BYTES;
    ensure!(
        is_within_limit,
        "{}: it has over {MAX_TEXT_FILE_BYTES} bytes",
        context()
    );
    Ok(text)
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
    if fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        let path = path.display();
        print_diagnostic(format_args!(
            "warning: other users can access {path}; run chmod 600"
        ));
    }
    Ok(key)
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
    may_replace: bool,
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
            may_replace: false,
            ..Self::create_with_mode(path, 0o600)?
        })
    }

    fn create_with_mode(path: &Path, mode: u32) -> Result<Self> {
        let is_replaceable = fs::metadata(path).map_or(true, |metadata| metadata.is_file());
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
            may_replace: true,
        })
    }

    /// Writes a part of the content, which appears only on commit.
    pub fn append(&mut self, content: &[u8]) -> Result<()> {
        let result = self.temporary.write_all(content);
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Replaces an existing file, unless this one is from [`Self::create_private`].
    pub fn commit(self, content: &[u8]) -> Result<()> {
        let may_replace = self.may_replace;
        self.persist(content, may_replace)
    }

    /// Fails if the file exists.
    pub fn commit_new(self, content: &[u8]) -> Result<()> {
        self.persist(content, false)
    }

    fn persist(self, content: &[u8], may_replace: bool) -> Result<()> {
        let Self {
            path,
            mut temporary,
            ..
        } = self;
        let write = || {
            temporary.write_all(content)?;
            temporary.as_file().sync_all()?;
            if may_replace {
                temporary.persist(&path)
            } else {
                temporary.persist_noclobber(&path)
            }?;
            File::open(get_parent_directory(&path))?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {}", path.display()))
}

/// Creates a directory that only its owner can enter. Its parents get the default mode.
pub fn create_private_directory(path: &Path) -> Result<()> {
    create_directory(get_parent_directory(path))?;
    let result = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path);
    result.with_context(|| format!("cannot create directory {}", path.display()))
}
