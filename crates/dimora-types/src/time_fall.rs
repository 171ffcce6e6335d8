//! The blocks in which ledger time fell, at the end of a forward error of the nodes' clocks or at
//! the start of a backward one.
//!
//! An entry keeps the time of its block. A search by time uses [`TimeFalls::correct_time`] instead,
//! which never decreases with height.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::decode_list;
use crate::ids::{Height, Timestamp};

/// At the limit the oldest fall is forgotten.
const MAX_FALL_COUNT: usize = 1024;

/// The height of each fall, and the ledger's estimate of the true time at that block. Neither decreases.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeFalls(
    #[borsh(deserialize_with = "decode_list::<MAX_FALL_COUNT, _>")] Vec<(Height, Timestamp)>,
);

impl TimeFalls {
    pub fn as_slice(&self) -> &[(Height, Timestamp)] {
        &self.0
    }

    /// Records that ledger time fell to `time` in the newest block, `height`, as rule version 2 does:
    /// without the falls that this one goes below.
    pub fn record_fall(&mut self, height: Height, time: Timestamp) {
        self.0.retain(|(_, earlier_time)| *earlier_time < time);
        self.record_bound(height, time);
    }

    /// Records a fall in block `height`, at the true time `time`, which bounds those of earlier falls.
    pub fn record_bound(&mut self, height: Height, time: Timestamp) {
        let higher_falls = self.0.iter_mut().rev().take_while(|fall| fall.1 > time);
        higher_falls.for_each(|fall| fall.1 = time);
        if self.0.len() == MAX_FALL_COUNT {
            self.0.remove(0);
        }
        self.0.push((height, time));
    }

    /// Limits `time`, that of block `height`, to the range between the times of the falls around it.
    pub fn correct_time(&self, height: Height, time: Timestamp) -> Timestamp {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|it| it.0 <= height));
        let time = earlier.last().map_or(time, |fall| time.max(fall.1));
        later.first().map_or(time, |fall| time.min(fall.1))
    }
}
