//! A shard: the hashes that share their high bits.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

/// Each shard keeps two files open.
pub(crate) const MAX_SHARD_BIT_COUNT: u8 = 7;

/// The default has no bits, and so all hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shard {
    pub bit_count: u8,
    pub index: u8,
}

impl Shard {
    pub fn list_all(bit_count: u8) -> impl Iterator<Item = Self> {
        (0..1 << bit_count).map(move |index| Self { bit_count, index })
    }

    /// Returns the index of the shard that has `hash`.
    #[inline]
    pub fn select_index(hash: u64, bit_count: u8) -> usize {
        hash.unbounded_shr(u64::BITS - u32::from(bit_count)) as usize
    }

    pub fn is_valid(self) -> bool {
        self.bit_count <= MAX_SHARD_BIT_COUNT && self.index < 1 << self.bit_count
    }

    pub fn is_whole(self) -> bool {
        self.bit_count == 0
    }

    pub fn get_hashes(self) -> RangeInclusive<u64> {
        let first = u64::from(self.index).unbounded_shl(u64::BITS - u32::from(self.bit_count));
        first..=first | (u64::MAX >> self.bit_count)
    }
}
