//! Eras: the operators start a new one when they resume the ledger after a disaster.
//!
//! Every signature covers the id of its era, so nothing that was signed in one counts in the next.
//! The id of era 0 is the cluster id, and that of a later one is the digest of the command that
//! holds its [`EraRecord`]. `docs/disaster-recovery.md` has the procedure and the safety argument.

mod committee;
mod sealed_commands;
mod search;
mod start;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::sealed_commands::{SealedCommands, SealingKey};
pub use self::search::EraSearch;
use crate::cut::Cut;
use crate::encoding::decode_list;
use crate::hash::{Digest, Tip};
use crate::ids::{Height, Rank, View};
use crate::keys::PublicKey;
use crate::limits::MAX_NODE_COUNT;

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

    /// Returns true if this block, which an earlier era has committed, stays in the ledger.
    pub fn keeps_block(&self, height: Height, chain_hash: &Digest) -> bool {
        (height.checked_sub(self.certified_height))
            .is_none_or(|index| self.digests.get(index as usize) == Some(chain_hash))
    }
}
