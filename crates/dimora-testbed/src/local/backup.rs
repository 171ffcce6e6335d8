//! A backup of a running node, on a thread of the runner.

use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use dimora_storage::{BackupOptions, FileDisk, StorageError, create_backup};
use dimora_types::ClusterFile;

pub struct BackupJob(JoinHandle<Result<Duration, StorageError>>);

impl BackupJob {
    pub fn start(source: &Path, target: &Path, cluster: ClusterFile) -> Result<Self> {
        let source = Arc::new(FileDisk::open_read_only(source)?);
        let target = Arc::new(FileDisk::open_exclusive(target)?);
        let (options, start) = (BackupOptions::default(), Instant::now());
        Ok(Self(thread::spawn(move || {
            create_backup(source, target, &cluster, &options).map(|_| start.elapsed())
        })))
    }

    /// Returns the backup's duration.
    pub fn wait_for_result(self) -> Result<Duration> {
        let result = self.0.join();
        Ok(result.map_err(|_| anyhow!("its thread has panicked"))??)
    }
}
