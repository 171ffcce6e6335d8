//! The members of a cluster after a sequence of updates.

use std::sync::Arc;

use crate::admin::{AdminError, SignedCommand};
use crate::cluster::ClusterFileError;
use crate::cluster_update::{ClusterUpdate, UpdateError};
use crate::directory::Directory;
use crate::hash::{Digest, hash_value};
use crate::keys::PublicKey;

#[derive(Clone, Debug)]
pub struct UpdateChain {
    cluster_id: Digest,
    directory: Arc<Directory>,
    last_sequence: u64,
    last_digest: Digest,
}

impl UpdateChain {
    pub(crate) fn new(cluster_id: Digest, genesis_directory: Arc<Directory>) -> Self {
        Self {
            cluster_id,
            directory: genesis_directory,
            last_sequence: 0,
            last_digest: cluster_id,
        }
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// The sequence number of the last update, or 0.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// What the next update's receipt must name as `previous`.
    pub fn last_digest(&self) -> Digest {
        self.last_digest
    }

    /// Covers the cluster id, the last update and all members, for people to compare.
    pub fn compute_digest(&self) -> Digest {
        let content = (self.cluster_id, self.last_digest, &self.directory);
        hash_value("dimora/members/1", &content)
    }

    /// Checks the operators' signatures, but no receipt. After an error nothing has changed.
    pub fn apply_command(&mut self, command: &SignedCommand) -> Result<(), AdminError> {
        // Commands on accounts are not listed, so the sequence numbers need not be consecutive.
        if command.sequence <= self.last_sequence {
            return Err(AdminError::WrongSequence {
                actual: command.sequence,
                expected: self.last_sequence.saturating_add(1),
            });
        }
        command.verify(&self.cluster_id, self.directory.operators())?;
        Arc::make_mut(&mut self.directory).apply_action(&command.action)?;
        (self.last_sequence, self.last_digest) = (command.sequence, command.compute_digest());
        Ok(())
    }

    /// Checks the receipt too, in which signatures under `ignored_keys` do not count.
    pub(crate) fn apply_update(
        &mut self,
        update: &ClusterUpdate,
        ignored_keys: &[PublicKey],
    ) -> Result<(), ClusterFileError> {
        let (cluster_id, previous) = (&self.cluster_id, &self.last_digest);
        update
            .verify_receipt(cluster_id, previous, &self.directory, ignored_keys)
            .and_then(|()| Ok(self.apply_command(&update.command)?))
            .map_err(|cause| build_update_error(update, cause))
    }

    /// Applies an update of a file's tail, whose receipts are missing or follow a missing one.
    pub(crate) fn apply_unproven(
        &mut self,
        update: &ClusterUpdate,
    ) -> Result<(), ClusterFileError> {
        self.apply_command(&update.command)
            .map_err(|cause| build_update_error(update, cause.into()))
    }
}

fn build_update_error(update: &ClusterUpdate, cause: UpdateError) -> ClusterFileError {
    let sequence = update.command.sequence;
    ClusterFileError::Update { sequence, cause }
}
