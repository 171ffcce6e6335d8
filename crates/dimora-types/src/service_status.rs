//! What one node's service looks like to banks. Every figure is that node's own claim.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::bank::Label;
use crate::ids::Height;

/// An idle cluster orders a block each second, so a longer gap than this is a stall.
pub const MAX_BLOCK_GAP_MS: u64 = 3000;
/// Service counts as delayed above this wait.
pub const MAX_NORMAL_WAIT_MS: u64 = 1000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ServiceStatus {
    /// The version of the node's software.
    pub version: Label,
    /// The whole ledger's rates. `None` unless [`Self::is_voting`].
    pub rates: Option<TransferRates>,
    /// Requests of this node's banks that it recently declined for a transient cause. It is
    /// rounded up, so it is 0 only if there were none.
    pub refused_per_s: u64,
    /// The longest recent time from the admission of a request to its receipt. A request that
    /// still waits counts with its age.
    pub max_wait_ms: u64,
    /// The time since the node last executed a block, or since it started.
    pub last_block_age_ms: u64,
    pub oldest_block_height: Height,
    /// `None` if the node knows of no complete backup of its data directory.
    pub backup_age_s: Option<u64>,
}

/// Executed transfers and resolutions per second, by result. Each is rounded up.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct TransferRates {
    pub settled_per_s: u64,
    pub reserved_per_s: u64,
    pub rejected_per_s: u64,
    /// An earlier submission had decided the result.
    pub repeated_per_s: u64,
}

impl ServiceStatus {
    /// The definition of "voting" for operators: the node has that role, hears a quorum, and is at
    /// most [`MAX_BLOCK_GAP_MS`] behind the ledger. Only then does it know the ledger's rates.
    pub fn is_voting(&self) -> bool {
        self.rates.is_some()
    }

    pub fn is_stalled(&self) -> bool {
        self.last_block_age_ms > MAX_BLOCK_GAP_MS
    }

    /// Returns true if the node's banks are refused, or wait longer than is normal.
    pub fn is_delayed(&self) -> bool {
        self.refused_per_s > 0 || self.max_wait_ms > MAX_NORMAL_WAIT_MS
    }

    pub fn describe_delay(&self) -> String {
        let Self {
            max_wait_ms,
            refused_per_s,
            ..
        } = self;
        format!(
            "admitted requests wait up to {max_wait_ms} ms, and {refused_per_s} requests/s are refused"
        )
    }
}
