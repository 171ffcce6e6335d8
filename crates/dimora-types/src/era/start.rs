//! The command that starts an era, and the nodes' confirmations of it.

use std::collections::BTreeMap;

use crate::admin::{AdminAction, SignedCommand};
use crate::cluster_update::{UpdateError, UpdateReceipt};
use crate::encoding::{decode, encode, measure_encoded_len};
use crate::era::{EncodedCommand, Era, EraRecord, MAX_ERA_RECORD_BYTES, SealingKey};
use crate::hash::{Digest, hash_value};
use crate::ids::NodeId;
use crate::keys::{SecretKey, compute_signing_digest};
use crate::reply_signature::ReplySignature;
use crate::signed::has_distinct_signers;

impl From<&SignedCommand> for EncodedCommand {
    fn from(command: &SignedCommand) -> Self {
        Self(encode(&(command.sequence, &command.action)))
    }
}

impl EncodedCommand {
    pub(super) fn decode(&self) -> Option<SignedCommand> {
        let (sequence, action) = decode(&self.0).ok()?;
        Some(SignedCommand::new(sequence, action))
    }
}

impl Era {
    /// Returns `None` for any other command.
    pub fn from_command(command: &SignedCommand) -> Option<Self> {
        Some(Self {
            record: command.action.as_era_record()?.clone(),
            id: command.compute_digest(),
            sequence: command.sequence,
        })
    }

    /// Returns the command without its signatures.
    pub fn to_command(&self) -> SignedCommand {
        let action = AdminAction::StartEra(self.record.clone().into());
        SignedCommand::new(self.sequence, action)
    }

    fn compute_start_digest(&self) -> Digest {
        compute_signing_digest(&self.id, &hash_value("dimora/era-start/1", &()))
    }

    /// Returns the confirmation of `node` that it holds the base, and signs nothing in an earlier era.
    /// Each call returns another one, so a start names the installations that it is for.
    pub fn sign_start(&self, node: NodeId, key: &SecretKey) -> ReplySignature {
        let signature = key.sign_with_random_nonce(&self.compute_start_digest());
        ReplySignature { node, signature }
    }

    /// Checks that 2f+1 nodes have signed under the keys of the record.
    pub(crate) fn verify_start(&self, replies: &[ReplySignature]) -> Result<(), UpdateError> {
        let (message, keys) = (self.compute_start_digest(), &self.record.node_keys);
        for ReplySignature { node, signature } in replies {
            if !(keys.get(node.index())).is_some_and(|key| key.verify(&message, signature)) {
                return Err(UpdateError::InvalidReply(*node));
            }
        }
        let required = keys.len() / 3 * 2 + 1;
        if !has_distinct_signers(replies.iter().map(|reply| reply.node), required) {
            return Err(UpdateError::TooFewReplies(required));
        }
        Ok(())
    }
}

impl EraRecord {
    /// Returns the only valid receipt with the confirmations `replies`.
    pub fn build_receipt(&self, replies: Vec<ReplySignature>) -> UpdateReceipt {
        UpdateReceipt {
            previous: self.previous_update,
            height: self.base_height().saturating_add(1),
            replies,
        }
    }

    /// Returns the public commands without signatures, and omits any that does not decode.
    pub fn list_commands(&self) -> impl Iterator<Item = SignedCommand> {
        self.commands.iter().filter_map(EncodedCommand::decode)
    }

    /// Returns the public and the sealed commands, in order. Returns `None` if `key` does not open the
    /// sealed ones, or if they would give the ledger other members than the cluster file.
    pub fn open_commands(&self, key: Option<&SealingKey>) -> Option<Vec<SignedCommand>> {
        let Some(sealed) = &self.sealed_commands else {
            return Some(self.list_commands().collect());
        };
        let mut commands: BTreeMap<_, _> =
            self.list_commands().map(|it| (it.sequence, it)).collect();
        for command in sealed.open(key?)? {
            let is_consistent = match commands.get(&command.sequence) {
                Some(public) => public.compute_digest() == command.compute_digest(),
                None => !command.action.changes_directory(),
            };
            is_consistent.then_some(())?;
            commands.insert(command.sequence, command);
        }
        Some(commands.into_values().collect())
    }

    /// Checks the record of the command with number `sequence`, which is to follow `current`.
    pub(crate) fn check_structure(&self, sequence: u64, current: &Era) -> Result<(), UpdateError> {
        let sequences: Vec<_> = self.list_commands().map(|it| it.sequence).collect();
        let node_count = current.record.node_keys.len();
        let cause = if self.previous != current.id || self.era <= current.record.era {
            "it does not follow the era of the cluster file"
        } else if self.node_keys.len() != node_count || self.base_cut.0.len() != node_count {
            "it is for another number of nodes"
        } else if self.digests.is_empty() || self.first_view <= current.record.first_view {
            "it has no base, or its first view is too low"
        } else if sequences.len() != self.commands.len()
            || !(sequences.iter().chain([&sequence])).is_sorted_by(|left, right| left < right)
        {
            "its commands are malformed or out of order"
        } else if measure_encoded_len(self) > MAX_ERA_RECORD_BYTES {
            "it exceeds 1,500,000 bytes"
        } else {
            return Ok(());
        };
        Err(UpdateError::InvalidEra(cause))
    }
}
