//! The start of an era, and the check on one that a node reports rather than the operators.

use super::{ClusterFile, ClusterFileError};
use crate::cluster_chain::build_update_error;
use crate::cluster_update::{ClusterUpdate, UpdateError};
use crate::ids::NodeId;
use crate::reply_signature::ReplySignature;

impl ClusterFile {
    /// Returns the confirmations with which the current era has started. Era 0 has none.
    pub fn list_era_confirmations(&self) -> &[ReplySignature] {
        let mut updates = self.updates().iter();
        let start = updates.rfind(|update| update.command.action.as_era_record().is_some());
        (start.and_then(|update| update.receipt.as_ref())).map_or(&[], |receipt| &receipt.replies)
    }

    /// Returns this file with `updates`, which must continue its proven ones. It drops the unproven
    /// updates that they supersede or contradict.
    ///
    /// An era's record names its own node keys, so operators that this file still lists after their removal
    /// could start one alone (T2). So f+1 of its signers must have kept their keys: a correct one checks the
    /// operators.
    pub fn extend(&self, updates: &[ClusterUpdate]) -> Result<Self, ClusterFileError> {
        for (index, update) in updates.iter().enumerate() {
            let record = update.command.action.as_era_record();
            let Some((record, receipt)) = record.zip(update.receipt.as_ref()) else {
                continue;
            };
            let before = self.extend_trusting_operators(&updates[..index])?;
            // An unproven update can withdraw a key, but cannot supply one.
            let tables = [before.directory(), before.claimed_directory()].map(|it| it.nodes());
            let has_kept_key = |node: &NodeId| {
                tables.iter().all(|table| {
                    let entry = table.entries().get(node.index());
                    entry.map(|entry| &entry.key) == record.node_keys.get(node.index())
                })
            };
            let signers = receipt.replies.iter().map(|reply| reply.node);
            let required = self.committee.weak_quorum();
            if signers.filter(has_kept_key).count() < required {
                let cause = UpdateError::TooFewKnownSigners(required);
                return Err(build_update_error(update, cause));
            }
        }
        self.extend_trusting_operators(updates)
    }
}
