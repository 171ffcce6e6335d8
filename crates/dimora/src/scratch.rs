//! The directory for the temporary indexes of a replay, which hold the ledger's data in clear.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Mutex;
use std::{env, fs, process, thread};

use anyhow::{Context as _, Result};
use tempfile::TempDir;

use crate::exit::ExitStatus;
use crate::signals::wait_for_interruption;

/// Held from a signal on, so that the replay does not report its missing files as damage.
static EXIT_LOCK: Mutex<()> = Mutex::new(());

/// It is removed when it is dropped, and by a signal, which then ends the process.
pub struct ScratchDirectory(TempDir);

impl ScratchDirectory {
    pub fn create(parent: Option<&Path>) -> Result<Self> {
        let parent = parent.map_or_else(env::temp_dir, Path::to_owned);
        let directory = TempDir::with_prefix_in("dimora-verify-", &parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let path = directory.path().to_owned();
        // The replay blocks the main thread.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_io()
            .build()?;
        thread::Builder::new().spawn(move || {
            if runtime.block_on(wait_for_interruption()).is_ok() {
                let _guard = EXIT_LOCK.lock();
                // The replay can add a file meanwhile.
                while fs::remove_dir_all(&path)
                    .is_err_and(|it| it.kind() == ErrorKind::DirectoryNotEmpty)
                {}
                process::exit(ExitStatus::Unknown as i32);
            }
        })?;
        Ok(Self(directory))
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        drop(EXIT_LOCK.lock());
    }
}
