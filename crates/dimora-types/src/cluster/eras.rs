//! The start of an era, and the check on one that a node reports rather than the operators.

use super::{ClusterFile, ClusterFileError};
use crate::cluster_chain::build_update_error;
use crate::cluster_spec::ClusterSpec;
use crate::cluster_update::{ClusterUpdate, UpdateError};
use crate::era::Era;
use crate::hash::Digest;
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
            if record.is_some() && update.receipt.is_some() {
                let before = self.extend_trusting_operators(&updates[..index])?;
                (before.check_known_signers(update))
                    .map_err(|cause| build_update_error(update, cause))?;
            }
        }
        let extended = self.extend_trusting_operators(updates)?;
        // `updates` may have supplied the last receipts that were missing before an era of this file.
        let tail = extended.skip_known_updates(self.unproven_updates());
        let starts_era =
            (tail.first()).is_some_and(|it| it.command.action.as_era_record().is_some());
        let resumed = (starts_era && !updates.is_empty()).then(|| extended.extend(tail).ok());
        Ok(resumed.flatten().unwrap_or(extended))
    }

    /// Checks that f+1 signers of the start of an era have kept the keys that this file gives them.
    fn check_known_signers(&self, update: &ClusterUpdate) -> Result<(), UpdateError> {
        let record = (update.command.action.as_era_record())
            .ok_or(UpdateError::InvalidEra("it is missing"))?;
        let receipt = update.receipt.as_ref().ok_or(UpdateError::MissingReceipt)?;
        // An unproven update can withdraw a key, but cannot supply one.
        let tables = [self.directory(), self.claimed_directory()].map(|it| it.nodes());
        let has_kept_key = |node: &NodeId| {
            tables.iter().all(|table| {
                let entry = table.entries().get(node.index());
                entry.map(|entry| &entry.key) == record.node_keys.get(node.index())
            })
        };
        let signers = receipt.replies.iter().map(|reply| reply.node);
        let required = self.committee.weak_quorum();
        match signers.filter(has_kept_key).count() >= required {
            true => Ok(()),
            false => Err(UpdateError::TooFewKnownSigners(required)),
        }
    }

    /// Returns the number of the era that `update` starts, if that proves the end of this file's era. It
    /// need not continue this file's updates: a correct node among its signers has checked the operators.
    pub fn verify_era_end(&self, update: &ClusterUpdate) -> Option<u32> {
        self.check_known_signers(update).ok()?;
        let era = Era::from_command(&update.command)?;
        let is_valid = era.record.previous == *self.era_id()
            && era.verify_start(&update.receipt.as_ref()?.replies).is_ok();
        is_valid.then_some(era.record.era)
    }

    /// Returns this file as it was before the update whose command has `digest`, if it has that update.
    pub fn truncate_before_update(&self, digest: &Digest) -> Result<Self, ClusterFileError> {
        let mut updates = self.updates().iter();
        let Some(count) = updates.rposition(|it| it.command.compute_digest() == *digest) else {
            return Ok(self.clone());
        };
        let truncated = Self::new(ClusterSpec {
            updates: self.updates()[..count].to_vec(),
            ..self.spec().clone()
        })?;
        // These updates count in this file, so its owner has accepted those without a receipt.
        match truncated.compute_unproven_digest() {
            Some(digest) => truncated.accept_updates(&digest),
            None => Ok(truncated),
        }
    }
}
