//! A lane is a series of epochs, each of which is a hash chain of its own.
//!
//! Format: the upper 24 bits of a lane's height are its epoch, so heights rank tips across epochs.
//! An epoch starts at its origin, a fixed tip that names no batch. The first is [`Tip::GENESIS`].

use crate::hash::{LaneTip, Tip};
use crate::height::LaneHeight;

/// At one batch per millisecond, an epoch lasts 34 years.
const EPOCH_LENGTH: u64 = 1 << 40;

/// Returns the origin of the epoch that contains `height`.
pub fn get_epoch_origin(height: LaneHeight) -> LaneTip {
    LaneTip {
        height: LaneHeight(height.0 - height.0 % EPOCH_LENGTH),
        ..Tip::GENESIS
    }
}

/// Returns the origin of the epoch after the one that contains `height`. The last epoch is never
/// used, so that a height plus a window cannot overflow.
pub fn get_next_epoch_origin(height: LaneHeight) -> Option<LaneTip> {
    let later_height = height.0.checked_add(2 * EPOCH_LENGTH)?;
    Some(get_epoch_origin(LaneHeight(later_height - EPOCH_LENGTH)))
}

impl LaneTip {
    pub fn is_epoch_origin(self) -> bool {
        self == get_epoch_origin(self.height)
    }
}
