//! A complaint: one node's signed measurement that the master's primary falls short.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::MAX_INSTANCE_COUNT;
use crate::encoding::decode_list;
use crate::hash::Digest;
use crate::height::LaneHeight;
use crate::ids::{BankId, NodeId, Timestamp, View};
use crate::signed::Signable;

pub const MAX_HELD_BATCH_COUNT: usize = 32;
pub const MAX_NAMED_BANK_COUNT: usize = 2048;
pub const MAX_HELD_REQUEST_COUNT: usize = 1024;

/// Set in the rule's tag of an encoded [`Finding`] that ends with [`FindingDetails`].
const DETAILS_FLAG: u8 = 0x80;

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
    /// In the cooldown, the integral of the lag over time reached its budget.
    LagIntegral,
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
            Self::LagIntegral => "lag_integral",
        })
    }
}

/// A batch that the master's primary has left out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeldBatch {
    pub lane: NodeId,
    pub height: LaneHeight,
    pub delay_ms: u64,
}

/// The first 8 bytes of a request's digest.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RequestHash(#[serde(with = "hex")] pub [u8; 8]);

impl From<Digest> for RequestHash {
    fn from(digest: Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// What a node's watchdog has measured.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finding {
    pub rule: Rule,
    /// The quantity that `rule` compares with its limit. For `lag_integral` the unit is ms x s.
    pub measured_ms: u64,
    /// Each instance's recent rate of commits, the master's first.
    pub transfers_per_s: Vec<u64>,
    pub held_batches: Vec<HeldBatch>,
    /// The banks of `held_batches`, the likeliest target first.
    pub banks: Vec<BankId>,
    /// `None` in a finding of format 1, which is verified against that format's thresholds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<FindingDetails>,
}

#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct FindingDetails {
    /// Under `lag_integral`, the lag that did not count when the rule fired.
    pub margin_ms: Option<u64>,
    /// The greatest delay of each entry of [`Finding::banks`], which saturates.
    #[borsh(deserialize_with = "decode_list::<MAX_NAMED_BANK_COUNT, _>")]
    pub bank_delays_ms: Vec<u16>,
    /// The banks' requests in [`Finding::held_batches`].
    #[borsh(deserialize_with = "decode_list::<MAX_HELD_REQUEST_COUNT, _>")]
    pub held_requests: Vec<RequestHash>,
    /// False if `held_requests` was truncated, or if the signer lacked a held batch.
    pub has_all_requests: bool,
}

impl BorshSerialize for Finding {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let tag = self.rule as u8 | self.details.as_ref().map_or(0, |_| DETAILS_FLAG);
        let fields = (
            tag,
            self.measured_ms,
            &self.transfers_per_s,
            &self.held_batches,
            &self.banks,
        );
        BorshSerialize::serialize(&fields, writer)?;
        (self.details.iter()).try_for_each(|details| BorshSerialize::serialize(details, writer))
    }
}

impl BorshDeserialize for Finding {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        Ok(Self {
            rule: Rule::try_from_slice(&[tag & !DETAILS_FLAG])?,
            measured_ms: u64::deserialize_reader(reader)?,
            transfers_per_s: decode_list::<MAX_INSTANCE_COUNT, _>(reader)?,
            held_batches: decode_list::<MAX_HELD_BATCH_COUNT, _>(reader)?,
            banks: decode_list::<MAX_NAMED_BANK_COUNT, _>(reader)?,
            details: (tag & DETAILS_FLAG != 0)
                .then(|| FindingDetails::deserialize_reader(reader))
                .transpose()?,
        })
    }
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
