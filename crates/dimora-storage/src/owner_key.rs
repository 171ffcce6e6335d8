//! Refuses a key that the directory's own ledger does not list, before a start has written anything.

use std::sync::Arc;

use dimora_ledger::Ledger;
use dimora_types::{AdminAction, Block, ClusterFile, Directory, NodeId, Operation};

use crate::directory::DataDirectory;
use crate::error::{Result, StorageError, tolerate_damage};
use crate::identity::{Origin, Owner};
use crate::log::LogReader;
use crate::state::{StoredState, read_checkpoint};
use crate::verify::{Replay, VerifyError, VerifyOptions};

impl Owner {
    /// The newer of `cluster` and the ledger's `members` must list the key as the current one.
    pub(crate) fn check_key(&self, cluster: &ClusterFile, members: &Arc<Directory>) -> Result<()> {
        let merged = cluster.with_newer_nodes(members.nodes());
        if merged.nodes()[self.node.index()].public_key != self.key.public_key() {
            return Err(StorageError::UnlistedKey(members.clone()));
        }
        Ok(())
    }

    /// Like [`Self::check_key`], with the ledger in `directory`. If that is damaged, only recovery
    /// can tell, and the key passes.
    pub(crate) fn check_stored_key(
        &self,
        directory: &DataDirectory,
        origin: Origin,
        cluster: &ClusterFile,
    ) -> Result<()> {
        let ledger = match tolerate_damage(read_checkpoint(directory))? {
            None => return Ok(()),
            Some(None) => Ledger::new(cluster),
            Some(Some(checkpoint)) => Ledger::decode_snapshot(cluster, &checkpoint.ledger)?,
        };
        let result = self.check_key(cluster, ledger.directory());
        // From format 2 on, a node that executes the replacement of its key writes a checkpoint.
        if result.is_ok() && origin == Origin::Own {
            return Ok(());
        }
        match replay_key_changes(directory, cluster, &ledger, self.node) {
            Ok(members) => self.check_key(cluster, &members),
            Err(error) => {
                tracing::warn!(%error, "the node's key can be checked only after recovery");
                Ok(())
            }
        }
    }
}

/// Returns the members after the last logged command that sets the key of `node`. Only execution
/// shows whether such a command succeeds, so it runs in a scratch directory.
fn replay_key_changes(
    directory: &DataDirectory,
    cluster: &ClusterFile,
    ledger: &Ledger,
    node: NodeId,
) -> Result<Arc<Directory>, VerifyError> {
    let log = Arc::new(LogReader::open(directory.clone(), None)?);
    log.activate_last_segment()?;
    for height in (ledger.height() + 1..=log.get_last_height()).rev() {
        if has_key_command(&log.read_block(height)?, node) {
            let state = StoredState::read(directory, cluster)?;
            let mut replay =
                Replay::start(&log, state.as_ref(), cluster, &VerifyOptions::default())?;
            if !replay.executor.execute_log(height)? {
                return Err(
                    StorageError::MissingBlock(replay.executor.ledger().height() + 1).into(),
                );
            }
            return Ok(replay.executor.ledger().directory().clone());
        }
    }
    Ok(ledger.directory().clone())
}

fn has_key_command(block: &Block, owner: NodeId) -> bool {
    let mut requests = block.requests().filter(|it| it.transfer_count() == 0);
    requests.any(|request| {
        matches!(request.decode_operation(), Operation::Admin(command)
            if matches!(command.action, AdminAction::SetNodeKey { node, .. } if node == owner))
    })
}
