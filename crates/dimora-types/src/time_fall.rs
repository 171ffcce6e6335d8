//! The blocks in which ledger time fell, because a step of the nodes' clocks was undone.
//!
//! An entry keeps the time of its block. A search by time uses [`TimeFalls::correct_time`] instead,
//! which never decreases with height.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_list;
use crate::ids::{Height, Timestamp};

/// At the limit the oldest fall is forgotten.
const MAX_FALL_COUNT: usize = 1024;

/// The height and the time of each fall that no later one went below. Both ascend.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeFalls(
    #[borsh(deserialize_with = "decode_list::<MAX_FALL_COUNT, _>")] Vec<(Height, Timestamp)>,
);

impl TimeFalls {
    pub fn as_slice(&self) -> &[(Height, Timestamp)] {
        &self.0
    }

    /// Records that ledger time fell to `time` in the newest block, `height`.
    pub fn record_fall(&mut self, height: Height, time: Timestamp) {
        self.0.retain(|(_, earlier_time)| *earlier_time < time);
        if self.0.len() == MAX_FALL_COUNT {
            self.0.remove(0);
        }
        self.0.push((height, time));
    }

    /// Returns the least time of block `height`, which has `time`, and of all later blocks.
    pub fn correct_time(&self, height: Height, time: Timestamp) -> Timestamp {
        let next_fall = self.0.iter().find(|(fall_height, _)| *fall_height > height);
        next_fall.map_or(time, |(_, fall_time)| time.min(*fall_time))
    }
}
