//! Reads key files and cluster files, for every program alike. Each error names the file.

use std::fs::{self, File};
use std::io::{self, Read as _};
use std::os::unix::fs::PermissionsExt as _;
use std::path::{Path, PathBuf};

use crate::{ClusterFile, ClusterFileError, KeyError, SecretKey};

/// Far above a cluster file with the most banks, and low enough to refuse a wrong file quickly.
const MAX_TEXT_FILE_BYTES: u64 = 128 << 20;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {kind} {}: {cause}", path.display())]
    Read {
        kind: String,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("invalid cluster file {}: {cause}", path.display())]
    ClusterFile {
        path: PathBuf,
        cause: Box<ClusterFileError>,
    },
    #[error("{} is a secret key, not a cluster file", .0.display())]
    KeyAsClusterFile(PathBuf),
    #[error("invalid key file {}: {cause}", path.display())]
    KeyFile { path: PathBuf, cause: KeyError },
}

#[derive(Debug)]
pub struct KeyFile {
    pub key: SecretKey,
    /// The file's permission bits, if they give other users access.
    pub exposed_mode: Option<u32>,
}

fn describe_read_error(kind: &str, path: &Path, cause: io::Error) -> FileError {
    FileError::Read {
        kind: kind.to_owned(),
        path: path.to_owned(),
        cause,
    }
}

/// Reads a UTF-8 file. `kind` names it in errors, such as "cluster file".
pub fn read_text_file(path: &Path, kind: &str) -> Result<String, FileError> {
    let read_text = || {
        let mut text = String::new();
        File::open(path)?
            .take(MAX_TEXT_FILE_BYTES + 1)
            .read_to_string(&mut text)?;
        if text.len() as u64 > MAX_TEXT_FILE_BYTES {
            return Err(io::Error::other(format!(
                "it has over {MAX_TEXT_FILE_BYTES} bytes"
            )));
        }
        Ok(text)
    };
    read_text().map_err(|cause| describe_read_error(kind, path, cause))
}

pub fn read_cluster_file(path: &Path) -> Result<ClusterFile, FileError> {
    let text = read_text_file(path, "cluster file")?;
    // A syntax error quotes the offending line, which here would print the secret.
    if SecretKey::from_text(&text).is_ok() {
        return Err(FileError::KeyAsClusterFile(path.to_owned()));
    }
    ClusterFile::from_toml(&text).map_err(|cause| FileError::ClusterFile {
        path: path.to_owned(),
        cause: Box::new(cause),
    })
}

pub fn read_key_file(path: &Path) -> Result<KeyFile, FileError> {
    let text = read_text_file(path, "key file")?;
    let key = SecretKey::from_text(&text).map_err(|cause| FileError::KeyFile {
        path: path.to_owned(),
        cause,
    })?;
    let metadata =
        fs::metadata(path).map_err(|cause| describe_read_error("key file", path, cause))?;
    let mode = metadata.permissions().mode() & 0o777;
    Ok(KeyFile {
        key,
        exposed_mode: (mode & 0o077 != 0).then_some(mode),
    })
}
