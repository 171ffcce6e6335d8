//! Eras: the operators start a new one when they resume the ledger after a disaster.
//!
//! Every signature covers the id of its era, so nothing that was signed in one counts in the next.
//! The id of era 0 is the cluster id, and that of a later one is the digest of the command that
//! holds its [`EraRecord`]. `docs/disaster-recovery.md` has the procedure and the safety argument.

mod committee;
mod sealed_commands;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::sealed_commands::{SealedCommands, SealingKey};
use crate::admin::{AdminAction, SignedCommand};
use crate::block::ReplySignature;
use crate::cluster_update::{UpdateError, UpdateReceipt};
use crate::committee::MAX_NODE_COUNT;
use crate::encoding::{decode, decode_list, encode, measure_encoded_len};
use crate::hash::{Digest, Tip, hash_value};
use crate::ids::{Height, NodeId, View};
use crate::keys::{PublicKey, SecretKey, compute_signing_digest};
use crate::proposal::Cut;
use crate::signed::has_distinct_signers;
use crate::view_change::Rank;

/// A record must fit in one message to a client.
pub const MAX_ERA_RECORD_BYTES: usize = 1_500_000;

/// What m operators sign to resume the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EraRecord {
    /// It skips the numbers of records that did not start.
    pub era: u32,
    /// The id of the era that ends.
    pub previous: Digest,
    /// The digest of the last update in the operators' cluster file. The confirmations cover only the
    /// record, so without it a node that relays the record could skip updates.
    pub previous_update: Digest,
    /// The last block that f+1 nodes have certified.
    pub certified_height: Height,
    /// The proposals from `certified_height` to the base, which is the last block that stays.
    pub digests: Vec<Digest>,
    pub base_cut: Cut,
    /// The state after the base.
    pub state_hash: Digest,
    /// The highest master lock on the disks that were read.
    pub lock_rank: Rank,
    /// The nodes whose signed reports show a current disk, or 0 if a source names a block above the base.
    pub current_disk_count: u8,
    pub first_view: View,
    /// Any other key of a node is revoked.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub node_keys: Vec<PublicKey>,
    /// The changes of members that the base or the cluster file lacks, in order and redacted. The former
    /// run first in the era.
    #[serde(default)]
    pub commands: Vec<EncodedCommand>,
    /// The other commands that the base lacks, and the whole form of the redacted ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealed_commands: Option<SealedCommands>,
}

/// A sequence number and an action. It is decoded on demand, so records cannot nest in the decoder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EncodedCommand(#[serde(with = "hex")] Vec<u8>);

impl From<&SignedCommand> for EncodedCommand {
    fn from(command: &SignedCommand) -> Self {
        Self(encode(&(command.sequence, &command.action)))
    }
}

impl EncodedCommand {
    fn decode(&self) -> Option<SignedCommand> {
        let (sequence, action) = decode(&self.0).ok()?;
        Some(SignedCommand::new(sequence, action))
    }
}

/// An era that has started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Era {
    pub id: Digest,
    /// The sequence number of its command.
    pub sequence: u64,
    pub record: EraRecord,
}

impl Era {
    pub(crate) fn create_first(cluster_id: Digest, node_keys: Vec<PublicKey>) -> Self {
        Self {
            id: cluster_id,
            sequence: 0,
            record: EraRecord {
                era: 0,
                previous: Digest::default(),
                previous_update: Digest::default(),
                certified_height: 0,
                digests: vec![Tip::GENESIS.digest],
                base_cut: Cut::genesis(node_keys.len()),
                state_hash: Digest::default(),
                lock_rank: Rank::default(),
                current_disk_count: 0,
                first_view: View::default(),
                node_keys,
                commands: Vec::new(),
                sealed_commands: None,
            },
        }
    }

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
    pub fn base_height(&self) -> Height {
        (self.certified_height).saturating_add((self.digests.len() as u64).saturating_sub(1))
    }

    /// Returns how many of the current disks may be hostile without the loss of a saved transfer, or `None`
    /// if one may be lost in any case. All but f nodes have written the lock of each saved block.
    pub fn count_tolerated_faults(&self) -> Option<usize> {
        let max_faulty = self.node_keys.len() / 3;
        usize::from(self.current_disk_count).checked_sub(max_faulty + 1)
    }

    /// Returns true if no saved transfer is lost unless more than f nodes are hostile.
    pub fn is_complete(&self) -> bool {
        self.count_tolerated_faults() >= Some(self.node_keys.len() / 3)
    }

    pub fn base_tip(&self) -> Tip {
        Tip {
            height: self.base_height(),
            digest: self.digests.last().copied().unwrap_or_default(),
        }
    }

    /// Returns true if this record takes the place of `other`, whose start the operators have not seen.
    pub fn replaces(&self, other: &Self) -> bool {
        self.previous == other.previous && self.era > other.era
    }

    /// Returns the only valid receipt with the confirmations `replies`.
    pub fn build_receipt(&self, replies: Vec<ReplySignature>) -> UpdateReceipt {
        UpdateReceipt {
            previous: self.previous_update,
            height: self.base_height().saturating_add(1),
            replies,
        }
    }

    /// Returns true if this block, which an earlier era has committed, stays in the ledger.
    pub fn keeps_block(&self, height: Height, chain_hash: &Digest) -> bool {
        (height.checked_sub(self.certified_height))
            .is_none_or(|index| self.digests.get(index as usize) == Some(chain_hash))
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
