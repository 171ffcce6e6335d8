//! Pins: the ledger stores for good which entry of an account a statement's time bound stands for.
//!
//! The first request that pins an account's time decides its entry count. So statements that share
//! their bounds hold each entry exactly once, whatever the clocks do.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::currency::Currency;
use crate::ids::Timestamp;

/// Pins or reads the bounds of one statement of the submitting bank's account in `currency`.
///
/// A new pin is at most the account's entry count, and is clamped to the other bound. So the answer
/// is reversed only if both bounds were pinned before. A time that is over 1 ms ahead of ledger time
/// gets no new pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PinRequest {
    pub currency: Currency,
    pub start: Option<Bound>,
    pub end: Option<Bound>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bound {
    pub time: Timestamp,
    /// The number of entries before `time`, which applies if `time` has no pin. `None` only reads.
    pub entry_count: Option<u64>,
}

/// The pinned entry count of each bound, or `None` if the bound is absent or has no pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pins {
    pub start: Option<u64>,
    pub end: Option<u64>,
}
