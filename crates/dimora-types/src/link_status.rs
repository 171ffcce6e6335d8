//! The quality of a node's link to one peer. Every figure is that node's own claim.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::bank::Label;
use crate::ids::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct LinkStatus {
    pub peer: NodeId,
    /// TCP's smoothed estimate on the connection for votes.
    pub round_trip_us: u64,
    /// The retransmissions per million segments that were sent to `peer` in about the last 10 s.
    pub loss_ppm: u32,
    /// The name of TCP's congestion control, such as `bbr`.
    pub congestion_control: Label,
}
