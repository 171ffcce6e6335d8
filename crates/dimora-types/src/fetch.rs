//! How a node asks a peer for what it lacks. Each [`Fetch`] gets one [`FetchResponse`] of bounded size.

use std::io;
use std::ops::Range;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::batch::SignedBatch;
use crate::committee::MAX_NODE_COUNT;
use crate::encoding::decode_list;
use crate::hash::{LaneTip, ProposalTip};
use crate::height::{Height, LaneHeight, ProposalHeight};
use crate::ids::{InstanceId, NodeId};
use crate::message::{InstanceProgress, PeerMessage};

/// The limit on one [`Need::Tips`]. It covers a round trip of proposals in f lanes.
pub const MAX_FETCHED_TIP_COUNT: usize = 64;

pub const MAX_FILTER_RANGE_COUNT: usize = 256;
pub const MAX_RESPONSE_ITEM_COUNT: usize = 2048;

/// The limit on [`Fetch::target_bytes`].
pub const MAX_TARGET_BYTES: u32 = 1 << 20;

/// The encoding of [`PeerMessage::FetchResponse`] starts with this byte.
const RESPONSE_TAG: u8 = 17;

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct FetchId(pub u64);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Fetch {
    pub id: FetchId,
    /// The response ends with the item with which it reaches this size.
    pub target_bytes: u32,
    pub need: Need,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Need {
    /// Whatever the receiver holds of `instance` beyond `progress`.
    Instance {
        instance: InstanceId,
        progress: InstanceProgress,
    },
    /// Certificates for these heights of these lanes, which proposals name.
    Tips(
        #[borsh(deserialize_with = "decode_list::<MAX_FETCHED_TIP_COUNT, _>")]
        Vec<(NodeId, LaneHeight)>,
    ),
    /// Certificates for the lanes that are certified above `above_heights`.
    Certified {
        #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
        above_heights: Vec<LaneHeight>,
    },
    /// The batch at `tip` and its ancestors above `above_height`, from memory, highest first.
    Batches {
        lane: NodeId,
        tip: LaneTip,
        above_height: LaneHeight,
    },
    /// The master proposal at `tip` and its ancestors above `above_height`, highest first.
    Ancestors {
        tip: ProposalTip,
        above_height: ProposalHeight,
    },
    /// The proposals and certificates of these blocks, from disk, highest first.
    Proposals { heights: Range<Height> },
    /// The batches of these blocks that `filter` selects, from disk. Blocks ascend, and the batches of
    /// a block descend, so that the block's cut or an earlier item names each one's digest.
    BlockBatches {
        heights: Range<Height>,
        filter: BatchFilter,
    },
    /// The empty response travels behind the earlier ones of its class, and so shows that they are lost.
    Nothing { is_bulk: bool },
    /// The links of a committed `tip` and of its ancestors above `above_height`, in a cut certificate without acks.
    Links {
        lane: NodeId,
        tip: LaneTip,
        above_height: LaneHeight,
    },
}

impl Need {
    /// Returns true if the response is bulk traffic.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Instance { .. } | Self::Tips(_) | Self::Certified { .. } | Self::Links { .. } => {
                false
            }
            Self::Nothing { is_bulk } => *is_bulk,
            _ => true,
        }
    }

    /// Returns true if the need asks for the height of `batch` in its lane.
    pub fn selects_batch(&self, batch: &SignedBatch) -> bool {
        match self {
            Self::Batches {
                lane,
                tip,
                above_height,
            } => {
                *lane == batch.lane()
                    && *above_height < batch.height()
                    && batch.height() <= tip.height
            }
            Self::BlockBatches { filter, .. } => (filter.0.iter())
                .any(|(lane, heights)| *lane == batch.lane() && heights.contains(&batch.height())),
            _ => false,
        }
    }
}

/// Ranges of heights, each with its lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchFilter(
    #[borsh(deserialize_with = "decode_list::<MAX_FILTER_RANGE_COUNT, _>")]
    pub  Vec<(NodeId, Range<LaneHeight>)>,
);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FetchResponse {
    pub id: FetchId,
    /// Repeats [`Need::is_bulk`] for the transport.
    pub is_bulk: bool,
    /// Each is checked as if it had come alone. A refusal has none.
    #[borsh(deserialize_with = "decode_items")]
    pub items: Vec<PeerMessage>,
}

/// A message that is not a response. Nested responses would overflow the decoder's stack.
struct Item(PeerMessage);

impl BorshDeserialize for Item {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            RESPONSE_TAG => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a fetch response contains another",
            )),
            tag => PeerMessage::deserialize_variant(reader, tag).map(Self),
        }
    }
}

fn decode_items(reader: &mut impl io::Read) -> io::Result<Vec<PeerMessage>> {
    let items = decode_list::<MAX_RESPONSE_ITEM_COUNT, Item>(reader)?;
    Ok(items.into_iter().map(|item| item.0).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::encoding::{decode, encode};

    fn wrap_items(items: Vec<PeerMessage>) -> PeerMessage {
        PeerMessage::FetchResponse(Arc::new(FetchResponse {
            id: FetchId(1),
            is_bulk: false,
            items,
        }))
    }

    #[test]
    fn response_may_contain_any_message_but_a_response() {
        let response = wrap_items(vec![PeerMessage::RecoveryRequest { nonce: 7 }]);
        assert!(decode::<PeerMessage>(&encode(&response)).is_ok());
        assert!(decode::<PeerMessage>(&encode(&wrap_items(vec![response]))).is_err());
    }
}
