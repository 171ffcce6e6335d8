//! A lane is a series of epochs, each of which is a hash chain of its own.
//!
//! Format: the upper 24 bits of a lane's height are its epoch, so heights rank tips across epochs.
//! An epoch starts at its origin, a fixed tip that names no batch. The first is [`Tip::GENESIS`].

use crate::hash::Tip;
use crate::ids::Height;

/// At one batch per millisecond, an epoch lasts 34 years.
const EPOCH_LENGTH: Height = 1 << 40;

/// Returns the origin of the epoch that contains `height`.
pub fn get_epoch_origin(height: Height) -> Tip {
    Tip {
        height: height - height % EPOCH_LENGTH,
        ..Tip::GENESIS
    }
}

/// Returns the origin of the epoch after the one that contains `height`. The last epoch is never
/// used, so that a height plus a window cannot overflow.
pub fn get_next_epoch_origin(height: Height) -> Option<Tip> {
    let later_height = height.checked_add(2 * EPOCH_LENGTH)?;
    Some(get_epoch_origin(later_height - EPOCH_LENGTH))
}

impl Tip {
    pub fn is_epoch_origin(self) -> bool {
        self == get_epoch_origin(self.height)
    }
}
