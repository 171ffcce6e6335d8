//! Opens a data directory and hands out its parts, each for its own thread.

use std::path::Path;
use std::sync::Arc;

use dimora_types::{ClusterFile, RecoveredState};

use crate::disk::{Disk, FileDisk};
use crate::error::{IoContext, Result};
use crate::executor::Executor;
use crate::log::LogReader;
use crate::options::StoreOptions;
use crate::reader::Reader;
use crate::recovery::recover;
use crate::writer::LogWriter;

pub struct Store {
    pub writer: LogWriter,
    /// Has executed every block in the log.
    pub executor: Executor,
    pub reader: Reader,
    pub recovered: RecoveredState,
}

impl Store {
    /// Opens `disk`, which may be empty, and recovers from any crash or damage. Everything that
    /// it returns is durable.
    pub fn open(disk: Arc<dyn Disk>, cluster: &ClusterFile, options: StoreOptions) -> Result<Self> {
        let log = Arc::new(LogReader::open_disks(
            disk,
            options.archive.clone(),
            cluster,
            options.seed,
        )?);
        for directory in log.list_directories() {
            directory.remove_temporary_files()?;
            // A process that crashed may have renamed a file without syncing the directory.
            directory.sync()?;
        }
        let mut executor = Executor::open(log.clone(), log.directory.clone(), cluster, &options)?;
        let (files, recovered) = recover(&log, &mut executor)?;
        let reader = Reader {
            log: log.clone(),
            state: executor.readable_state().clone(),
        };
        Ok(Self {
            writer: LogWriter::new(log, files, &options)?,
            executor,
            reader,
            recovered,
        })
    }

    /// Creates the directory at `path` if necessary, locks it until every part of the store is
    /// dropped, and opens it.
    pub fn open_directory(
        path: &Path,
        cluster: &ClusterFile,
        options: StoreOptions,
    ) -> Result<Self> {
        let disk =
            FileDisk::open_exclusive(path).add_context("open", &path.display().to_string())?;
        Self::open(Arc::new(disk), cluster, options)
    }
}
