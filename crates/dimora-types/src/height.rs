//! The three kinds of height, which the compiler keeps apart. Each is encoded as a `u64`. The first
//! element of a chain has height 1, and the difference of two heights is a plain count.

use std::fmt::{self, Debug};
use std::num::ParseIntError;
use std::ops::{Add, AddAssign, Bound, RangeBounds, Sub};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ids::define_number;

/// The position of an element in a hash chain that nodes vote on.
pub trait ChainHeight:
    Copy + Debug + Default + Ord + BorshSerialize + Add<u64, Output = Self> + Sub<Output = u64>
{
    const ZERO: Self;

    /// Returns the height of a child. It saturates, since a peer can claim any height.
    fn get_child_height(self) -> Self;
}

macro_rules! define_height {
    ($(#[$documentation:meta])* $name:ident) => {
        define_number! { $(#[$documentation])* $name(u64) }

        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            pub fn saturating_add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }

            pub fn saturating_sub(self, count: u64) -> Self {
                Self(self.0.saturating_sub(count))
            }

            /// Returns by how much this height exceeds `other`, or 0.
            pub fn count_above(self, other: Self) -> u64 {
                self.0.saturating_sub(other.0)
            }

            /// Returns the heights above this one, up to and including `last`.
            pub fn iter_through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
                (self.0..last.0).map(|height| Self(height + 1))
            }
        }

        impl ChainHeight for $name {
            const ZERO: Self = Self(0);

            fn get_child_height(self) -> Self {
                self.saturating_add(1)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0 + count)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, count: u64) {
                self.0 += count;
            }
        }

        impl Sub for $name {
            type Output = u64;

            fn sub(self, lower: Self) -> u64 {
                self.0 - lower.0
            }
        }
    };
}

define_height! {
    /// The position of a block in the ledger.
    Height
}
define_height! {
    /// The position of a batch in its lane.
    LaneHeight
}
define_height! {
    /// The position of a proposal in its instance.
    ProposalHeight
}

impl Height {
    pub fn checked_add(self, count: u64) -> Option<Self> {
        self.0.checked_add(count).map(Self)
    }

    /// Returns the index of the span that holds this height, if heights are divided into spans of `length`.
    pub fn get_span_index(self, length: u64) -> u64 {
        self.0 / length
    }

    /// Returns the heights in `range`, in ascending order.
    pub fn iter_range(
        range: impl RangeBounds<Self>,
    ) -> impl DoubleEndedIterator<Item = Self> + Clone {
        let first = match range.start_bound() {
            Bound::Included(start) => Some(start.0),
            Bound::Excluded(start) => start.0.checked_add(1),
            Bound::Unbounded => Some(0),
        };
        let last = match range.end_bound() {
            Bound::Included(end) => Some(end.0),
            Bound::Excluded(end) => end.0.checked_sub(1),
            Bound::Unbounded => Some(u64::MAX),
        };
        let (first, last) = first.zip(last).unwrap_or((1, 0));
        (first..=last).map(Self)
    }
}

impl Sub<u64> for Height {
    type Output = Self;

    fn sub(self, count: u64) -> Self {
        Self(self.0 - count)
    }
}

impl From<Height> for u64 {
    fn from(height: Height) -> Self {
        height.0
    }
}

impl FromStr for Height {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl ProposalHeight {
    /// Returns the height of the master proposal that becomes the block at `height`.
    pub fn from_block_height(height: Height) -> Self {
        Self(height.0)
    }

    /// Returns the height of the block that a committed master proposal at this height becomes.
    pub fn block_height(self) -> Height {
        Height(self.0)
    }
}
