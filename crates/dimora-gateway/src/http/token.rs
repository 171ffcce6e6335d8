//! The bearer token that authorizes a caller to spend the bank's money.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use subtle::ConstantTimeEq;

const MIN_TOKEN_LENGTH: usize = 32;

#[derive(PartialEq, Eq)]
pub struct Token(String);

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("token file {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("token file {0} is accessible to other users; run `chmod 600` on it")]
    Exposed(PathBuf),
    #[error(
        "token file {0} must hold {MIN_TOKEN_LENGTH} or more printable ASCII characters; without the file, the gateway creates one"
    )]
    Weak(PathBuf),
}

impl Token {
    /// Reads the token in `path`. If the file does not exist, creates it with a random token.
    pub fn load_or_create(path: &Path) -> Result<Self, TokenError> {
        let convert_error = |cause| TokenError::Io {
            path: path.to_owned(),
            cause,
        };
        if !path.exists() {
            create_token_file(path).map_err(convert_error)?;
        }
        let token = std::fs::read_to_string(path)
            .map_err(convert_error)?
            .trim()
            .to_owned();
        if path.metadata().map_err(convert_error)?.permissions().mode() & 0o077 != 0 {
            return Err(TokenError::Exposed(path.to_owned()));
        }
        if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(TokenError::Weak(path.to_owned()));
        }
        Ok(Self(token))
    }

    /// Checks the value of an `Authorization` header, in constant time.
    pub(super) fn is_presented_in(&self, header: &[u8]) -> bool {
        header
            .split_at_checked("Bearer ".len())
            .is_some_and(|(scheme, token)| {
                scheme.eq_ignore_ascii_case(b"Bearer ") && token.ct_eq(self.0.as_bytes()).into()
            })
    }
}

/// The file appears complete or not at all. If another gateway creates it first, that one counts.
fn create_token_file(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    // A temporary file is accessible to its owner only.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file, "{}", hex::encode(rand::random::<[u8; 32]>()))?;
    file.as_file().sync_all()?;
    match file.persist_noclobber(&path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        // Otherwise a power loss could drop a token that callers have already copied.
        _ => File::open(directory)?.sync_all(),
    }
}
