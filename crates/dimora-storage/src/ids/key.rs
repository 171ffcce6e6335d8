//! What the index keeps of a key: a hash, and the time if the id is time-ordered.

use std::num::NonZeroU64;

use dimora_types::{TransferId, TransferKey};

use super::entry::IdHash;
use crate::index::{KeyHasher, TreeEntry};

/// The bits that a time-ordered id has fixed: version 7, the variant of RFC 9562, and a time before the
/// year 2109. So only one in 4,096 random numbers resembles one.
const FIXED_BITS_MASK: u128 = 0xfc00_0000_0000_f000_c000_0000_0000_0000;
const FIXED_BITS: u128 = 0x0000_0000_0000_7000_8000_0000_0000_0000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct IndexKey {
    pub hash: IdHash,
    /// In milliseconds. If it is set, only trees index the key, and otherwise only hashed runs do.
    pub time: Option<NonZeroU64>,
}

/// It depends on the id alone, and is part of the file format.
#[inline]
pub(super) fn get_id_time(id: TransferId) -> Option<NonZeroU64> {
    let bits = u128::from_be_bytes(id.0);
    NonZeroU64::new((bits >> 80) as u64).filter(|_| bits & FIXED_BITS_MASK == FIXED_BITS)
}

impl IndexKey {
    #[inline]
    pub fn compute(hasher: &KeyHasher, key: &TransferKey) -> Self {
        Self {
            hash: IdHash::compute(hasher, key),
            time: get_id_time(key.id),
        }
    }

    /// Returns `None` unless the id is time-ordered.
    #[inline]
    pub fn to_tree_entry(self, value: u64) -> Option<TreeEntry> {
        (self.time).map(|time| TreeEntry::new(time.get(), self.hash.to_high_bits(), value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_version_7_uuid_before_2109_has_a_time() {
        let parse_time = |text: &str| get_id_time(text.parse().unwrap()).map(NonZeroU64::get);
        let expected = Some(0x017f_22e2_79b0);
        assert_eq!(parse_time("017f22e2-79b0-7cc3-98c4-dc0c0c07398f"), expected);
        assert_eq!(parse_time("017f22e2-79b0-4cc3-98c4-dc0c0c07398f"), None);
        assert_eq!(parse_time("017f22e2-79b0-7cc3-c8c4-dc0c0c07398f"), None);
        assert_eq!(parse_time("047f22e2-79b0-7cc3-98c4-dc0c0c07398f"), None);
    }
}
