//! An update of the cluster file: a command that changed the members, and its receipt.
//!
//! The operators' signatures do not show that a command was executed, and a removed operator can
//! still sign one for an early sequence number. So f+1 nodes sign that the ledger executed it, and
//! which update came before it. They sign with the keys that they had before the command.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin::{AdminAction, OperatorSignature, SignedCommand};
use crate::admin_error::AdminError;
use crate::directory::Directory;
use crate::encoding::decode_list;
use crate::hash::{Digest, hash_value};
use crate::ids::{Height, NodeId};
use crate::keys::{PublicKey, compute_signing_digest};
use crate::limits::MAX_NODE_COUNT;
use crate::reply_signature::ReplySignature;
use crate::signed::has_distinct_signers;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(from = "UpdateTable", into = "UpdateTable")]
pub struct ClusterUpdate {
    pub command: SignedCommand,
    /// `None` in a file that was written before updates had receipts.
    pub receipt: Option<UpdateReceipt>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpdateReceipt {
    /// The digest of the previous update's command, or the cluster id in the first update.
    pub previous: Digest,
    /// The block that executed the command.
    pub height: Height,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub replies: Vec<ReplySignature>,
}

/// The TOML form, in which the command's fields are at the top level.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UpdateTable {
    sequence: u64,
    action: AdminAction,
    #[serde(default)]
    signatures: Vec<OperatorSignature>,
    receipt: Option<UpdateReceipt>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error(transparent)]
    Command(#[from] AdminError),
    #[error(
        "it has no receipt, so it counts only in a cluster file that lists it, with `--accept-updates`"
    )]
    MissingReceipt,
    #[error("an earlier update is missing: the previous one has digest {0}")]
    Gap(Digest),
    #[error("its receipt needs signatures of {0} different nodes")]
    TooFewReplies(usize),
    #[error("its receipt has an invalid signature of node {0}")]
    InvalidReply(NodeId),
    #[error("its era record is invalid: {0}")]
    InvalidEra(&'static str),
    #[error(
        "fewer than {0} nodes with unchanged keys have confirmed its era; get the new cluster file from the operators"
    )]
    TooFewKnownSigners(usize),
}

/// A command that the ledger has executed with success.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutedCommand {
    pub sequence: u64,
    pub digest: Digest,
    pub height: Height,
}

impl UpdateReceipt {
    /// Returns the 32 bytes that each node signs.
    pub fn compute_signing_digest(&self, era_id: &Digest, command: &SignedCommand) -> Digest {
        let content = (self.previous, command.compute_digest(), self.height);
        compute_signing_digest(era_id, &hash_value("dimora/update/1", &content))
    }
}

impl ClusterUpdate {
    /// Checks that the ledger executed the command directly after the update with digest
    /// `previous`, which left the members of `directory`. Signatures under `ignored_keys` do not count.
    pub(crate) fn verify_receipt(
        &self,
        era_id: &Digest,
        previous: &Digest,
        directory: &Directory,
        ignored_keys: &[PublicKey],
    ) -> Result<(), UpdateError> {
        let receipt = self.receipt.as_ref().ok_or(UpdateError::MissingReceipt)?;
        if receipt.previous != *previous {
            return Err(UpdateError::Gap(receipt.previous));
        }
        let message = receipt.compute_signing_digest(era_id, &self.command);
        let nodes = directory.nodes().entries();
        let mut signers = Vec::new();
        for ReplySignature { node, signature } in &receipt.replies {
            let key = nodes.get(node.index()).map(|entry| entry.key);
            let key = key.filter(|key| key.verify(&message, signature));
            if !ignored_keys.contains(&key.ok_or(UpdateError::InvalidReply(*node))?) {
                signers.push(*node);
            }
        }
        let required = nodes.len() / 3 + 1;
        if !has_distinct_signers(signers.into_iter(), required) {
            return Err(UpdateError::TooFewReplies(required));
        }
        Ok(())
    }
}

impl From<SignedCommand> for ClusterUpdate {
    fn from(command: SignedCommand) -> Self {
        Self {
            command,
            receipt: None,
        }
    }
}

impl From<UpdateTable> for ClusterUpdate {
    fn from(table: UpdateTable) -> Self {
        Self {
            command: SignedCommand {
                sequence: table.sequence,
                action: table.action,
                signatures: table.signatures,
            },
            receipt: table.receipt,
        }
    }
}

impl From<ClusterUpdate> for UpdateTable {
    fn from(ClusterUpdate { command, receipt }: ClusterUpdate) -> Self {
        Self {
            sequence: command.sequence,
            action: command.action,
            signatures: command.signatures,
            receipt,
        }
    }
}
