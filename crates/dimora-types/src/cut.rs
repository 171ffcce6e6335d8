//! What a proposal orders: a tip of every lane.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_list;
use crate::hash::Tip;
use crate::ids::Height;
use crate::limits::MAX_NODE_COUNT;

/// One tip per lane, in lane order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Cut(#[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")] pub Vec<Tip>);

impl Cut {
    pub fn genesis(lane_count: usize) -> Self {
        Self(vec![Tip::GENESIS; lane_count])
    }

    pub fn heights(&self) -> Vec<Height> {
        self.0.iter().map(|tip| tip.height).collect()
    }

    /// Returns true if every lane has the tip that it has in `parent`, or a higher one.
    pub fn extends(&self, parent: &Self) -> bool {
        self.0.len() == parent.0.len()
            && self
                .0
                .iter()
                .zip(&parent.0)
                .all(|(new, old)| new.height > old.height || new == old)
    }

    /// Returns true if no lane is lower than in `heights`.
    pub fn covers(&self, heights: &[Height]) -> bool {
        self.0
            .iter()
            .zip(heights)
            .all(|(tip, height)| tip.height >= *height)
    }
}
