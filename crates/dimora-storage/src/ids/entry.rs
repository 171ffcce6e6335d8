//! An entry of the id index: 40 bits of a key's hash, and the page that holds a record of the key.

use dimora_types::TransferKey;

use crate::error::Result;
use crate::index::{Key, KeyHasher, RunWriter};

pub(super) const ENTRY_BYTES: usize = 10;

/// The bits of a `u64` below a hash.
pub(super) const SPARE_BIT_COUNT: u32 = 24;
pub(super) const SPARE_MASK: u64 = (1 << SPARE_BIT_COUNT) - 1;

/// A hash in the high 40 bits. Among 1.5 billion keys, one lookup in 700 reads a page in vain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IdHash(u64);

#[derive(Clone, Copy, Debug)]
pub(super) struct IdEntry {
    pub hash: IdHash,
    pub page_number: u64,
}

impl IdHash {
    #[inline]
    pub fn compute(hasher: &KeyHasher, key: &TransferKey) -> Self {
        Self::from_high_bits(hasher.hash_key(&encode_id_key(key)))
    }

    pub fn from_high_bits(bits: u64) -> Self {
        Self(bits & !SPARE_MASK)
    }

    pub fn to_high_bits(self) -> u64 {
        self.0
    }

    /// Fills the low bits, from which a run's filter takes its mask. The order stays the same.
    pub fn expand_bits(self) -> u64 {
        let product = (self.0 >> SPARE_BIT_COUNT).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0 | (product >> (u64::BITS - SPARE_BIT_COUNT))
    }
}

impl IdEntry {
    #[inline]
    pub fn write_to_run(self, writer: &mut RunWriter) -> Result<()> {
        let bits = (u128::from(self.hash.0) << 16) | u128::from(self.page_number);
        writer.add_entry(self.hash.expand_bits(), &bits.to_le_bytes()[..ENTRY_BYTES])
    }

    #[inline]
    pub fn decode(entry: &[u8; ENTRY_BYTES]) -> Self {
        let mut bytes = [0; 16];
        bytes[..ENTRY_BYTES].copy_from_slice(entry);
        let bits = u128::from_le_bytes(bytes);
        Self {
            hash: IdHash::from_high_bits((bits >> 16) as u64),
            page_number: bits as u64 & ((1 << 40) - 1),
        }
    }

    #[inline]
    pub fn decode_entries(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks().0.iter().map(Self::decode)
    }
}

/// The payer in little-endian order, then the id. It is stored in the words that the hash loads,
/// since a load that spans two stores waits until all earlier stores have reached the cache.
#[inline]
pub(crate) fn encode_id_key(key: &TransferKey) -> Key {
    let mut bytes = Key::default();
    let id = u128::from_le_bytes(key.id.0);
    bytes[..16].copy_from_slice(&((id << 32) | u128::from(key.payer.0)).to_le_bytes());
    bytes[16..].copy_from_slice(&key.id.0[12..]);
    bytes
}

#[cfg(test)]
mod tests {
    use dimora_types::{BankId, TransferId};

    use super::*;

    #[test]
    fn a_key_is_the_payer_followed_by_the_id_as_in_stored_runs() {
        let key = TransferKey {
            payer: BankId(0x0302_0100),
            id: TransferId(std::array::from_fn(|index| index as u8 + 4)),
        };
        assert_eq!(
            encode_id_key(&key),
            std::array::from_fn(|index| index as u8)
        );
    }
}
