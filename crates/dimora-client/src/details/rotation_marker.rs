//! A file beside the details secret that names the key of an unconfirmed rotation.
//!
//! The ledger and the secret file are the same after a rotation whose answer was lost as after a complete
//! one. Without the marker, a repeat would register a further key, which no other machine has.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use crate::details::secret::sync_parent_directory;

pub(super) struct RotationMarker(PathBuf);

impl RotationMarker {
    pub fn new(secret_path: &Path) -> Self {
        Self(secret_path.with_added_extension("rotation"))
    }

    pub fn has_number(&self, number: u32) -> bool {
        fs::read_to_string(&self.0).is_ok_and(|text| text == number.to_string())
    }

    /// A read-only directory needs no marker, since a repeat cannot add a key there either.
    pub fn write_number(&self, number: u32) -> io::Result<()> {
        match fs::write(&self.0, number.to_string()).map_err(|error| (error.kind(), error)) {
            Ok(()) => fs::File::open(&self.0)?.sync_all()?,
            Err((ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem, _)) => return Ok(()),
            Err((_, error)) => return Err(error),
        }
        sync_parent_directory(&self.0)
    }

    pub fn remove(&self) -> io::Result<()> {
        if self.0.exists() {
            fs::remove_file(&self.0)?;
            sync_parent_directory(&self.0)?;
        }
        Ok(())
    }
}
