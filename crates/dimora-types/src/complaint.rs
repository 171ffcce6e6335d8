//! A complaint: one node's signed measurement that the master's primary falls short.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_list;
use crate::ids::{BankId, Height, NodeId, Timestamp, View};
use crate::limits::MAX_INSTANCE_COUNT;
use crate::signed::Signable;

pub const MAX_HELD_BATCH_COUNT: usize = 32;
pub const MAX_NAMED_BANK_COUNT: usize = 2048;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    Lag,
    BankLatency,
    Overtake,
    Throughput,
    RequestAge,
    Unreachable,
    NoProgress,
    Misbehavior,
    Handover,
    /// A certified batch stayed uncommitted past its deadline.
    Deadline,
    /// The primary could not go on, and said why.
    Resignation,
    /// Only in a verdict: no one rule has f+1 complaints.
    Mixed,
    /// Only in a verdict: no cause has f+1 endorsements.
    Unconfirmed,
}

impl fmt::Display for Rule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Lag => "lag",
            Self::BankLatency => "bank_latency",
            Self::Overtake => "overtake",
            Self::Throughput => "throughput",
            Self::RequestAge => "request_age",
            Self::Unreachable => "unreachable",
            Self::NoProgress => "no_progress",
            Self::Misbehavior => "misbehavior",
            Self::Handover => "handover",
            Self::Deadline => "deadline",
            Self::Resignation => "resignation",
            Self::Mixed => "mixed",
            Self::Unconfirmed => "unconfirmed",
        })
    }
}

/// A batch that the master's primary has left out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeldBatch {
    pub lane: NodeId,
    pub height: Height,
    pub delay_ms: u64,
}

/// What a node's watchdog has measured.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finding {
    pub rule: Rule,
    /// The quantity that `rule` compares with its limit.
    pub measured_ms: u64,
    /// Each instance's recent rate of commits, the master's first.
    #[borsh(deserialize_with = "decode_list::<MAX_INSTANCE_COUNT, _>")]
    pub transfers_per_s: Vec<u64>,
    #[borsh(deserialize_with = "decode_list::<MAX_HELD_BATCH_COUNT, _>")]
    pub held_batches: Vec<HeldBatch>,
    /// The banks that were delayed, worst first.
    #[borsh(deserialize_with = "decode_list::<MAX_NAMED_BANK_COUNT, _>")]
    pub banks: Vec<BankId>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Complaint {
    pub view: View,
    /// The signer's wall clock. It informs the reader and decides nothing.
    pub issued_at: Timestamp,
    pub finding: Finding,
}

impl Signable for Complaint {
    const DOMAIN: &'static str = "dimora/complaint/1";
}
