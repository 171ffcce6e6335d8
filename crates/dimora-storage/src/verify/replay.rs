//! Executes a log from block 1, with indexes in a temporary directory.

use std::sync::Arc;

use dimora_types::{Block, ClusterFile};

use super::unique_ids::UniqueIdChecker;
use super::{VerifyError, VerifyOptions};
use crate::directory::DataDirectory;
use crate::disk::FileDisk;
use crate::error::{IoContext, StorageError};
use crate::executed_block::ExecutedBlock;
use crate::executor::Executor;
use crate::log::LogReader;
use crate::options::StoreOptions;

pub(super) struct Replay {
    pub executor: Executor,
    unique_ids: UniqueIdChecker,
    /// Last, so that it is removed after the others have stopped writing.
    _scratch_directory: tempfile::TempDir,
}

impl Replay {
    pub fn start(
        log: &Arc<LogReader>,
        cluster: &ClusterFile,
        options: &VerifyOptions,
    ) -> Result<Self, StorageError> {
        let parent = options
            .scratch_directory
            .clone()
            .unwrap_or_else(std::env::temp_dir);
        let scratch = tempfile::TempDir::with_prefix_in("dimora-verify-", &parent);
        let scratch =
            scratch.add_context("create a directory in", &parent.display().to_string())?;
        let options = StoreOptions::default();
        let open = |name| {
            let disk = FileDisk::open(&scratch.path().join(name)).add_context("create", name)?;
            Ok::<_, StorageError>(DataDirectory::new(
                Arc::new(disk),
                *cluster.cluster_id(),
                options.seed,
            ))
        };
        Ok(Self {
            executor: Executor::open(log.clone(), open("state")?, cluster, &options)?,
            unique_ids: UniqueIdChecker::new(open("ids")?, cluster, &options)?,
            _scratch_directory: scratch,
        })
    }

    pub fn execute(&mut self, block: &Block) -> Result<ExecutedBlock, VerifyError> {
        let executed = self.executor.execute(block)?;
        self.unique_ids.check_block(block, &executed)?;
        Ok(executed)
    }
}
