//! SHA-256 with domain separation.
//!
//! A digest is `SHA-256(length of tag as one byte || tag || Borsh encoding)`. Every type that is
//! hashed has its own tag, which includes a format version.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::encoding::implement_hex_text;
use crate::ids::Height;

#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Digest(pub [u8; 32]);
implement_hex_text!(Digest);

/// An incremental hash under one domain tag.
#[derive(Clone, Debug)]
pub struct Hasher(Sha256);

impl Hasher {
    #[inline]
    pub fn new(domain: &'static str) -> Self {
        Self(Sha256::new_with_prefix([domain.len() as u8]).chain_update(domain))
    }

    /// Adds `bytes` with no length prefix.
    #[inline]
    pub fn add_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// Adds the canonical encoding of `value`.
    pub fn add<T: BorshSerialize + ?Sized>(&mut self, value: &T) -> &mut Self {
        value
            .serialize(self)
            .expect("writing to a hash cannot fail");
        self
    }

    pub fn finish(&mut self) -> Digest {
        Digest(self.0.finalize_reset().into())
    }
}

impl io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write(bytes).map(drop)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Equals `Hasher::new(domain).add_bytes(..)` over `parts`, at half the cost for a short input.
#[inline(always)]
pub(crate) fn hash_short_input(domain: &'static str, parts: &[&[u8]]) -> Digest {
    const INITIAL_STATE: [u32; 8] = [
        0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
        0x5be0cd19,
    ];
    const MAX_INPUT_BYTES: usize = 200;
    if domain.len() + parts.iter().map(|part| part.len()).sum::<usize>() > MAX_INPUT_BYTES {
        let mut hasher = Hasher::new(domain);
        return parts
            .iter()
            .fold(&mut hasher, |hasher, part| hasher.add_bytes(part))
            .finish();
    }
    let (mut blocks, mut length) = ([[0; 64]; 4], 0);
    let bytes = blocks.as_flattened_mut();
    for part in [&[domain.len() as u8], domain.as_bytes()]
        .iter()
        .chain(parts)
    {
        bytes[length..length + part.len()].copy_from_slice(part);
        length += part.len();
    }
    let block_count = (length + 9).div_ceil(64);
    bytes[length] = 0x80;
    bytes[block_count * 64 - 8..][..8].copy_from_slice(&(length as u64 * 8).to_be_bytes());
    let mut state = INITIAL_STATE;
    sha2::block_api::compress256(&mut state, &blocks[..block_count]);
    let words = state.map(u32::to_be_bytes);
    Digest(
        words
            .as_flattened()
            .try_into()
            .expect("8 words are 32 bytes"),
    )
}

impl Digest {
    /// Returns the first `LENGTH` bytes.
    #[inline]
    pub fn truncate<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        std::array::from_fn(|index| self.0[index])
    }
}

pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> Digest {
    Hasher::new(domain).add(value).finish()
}

/// Returns the SHA-256 digest of each input. It may hash several at once with SIMD.
pub type HashMany = fn(&[&[u8]]) -> Vec<Digest>;

/// Returns [`hash_value`] of each of `values`.
#[inline(always)]
pub(crate) fn hash_values<T: BorshSerialize>(
    domain: &'static str,
    mut values: impl Iterator<Item = T>,
    hash_many: HashMany,
) -> Vec<Digest> {
    /// The inputs of one call stay in the first-level cache.
    const GROUP_SIZE: usize = 128;
    let mut digests = Vec::with_capacity(values.size_hint().0);
    let (mut bytes, mut ranges) = (Vec::new(), Vec::new());
    loop {
        bytes.clear();
        for value in values.by_ref().take(GROUP_SIZE) {
            let start = bytes.len();
            bytes.push(domain.len() as u8);
            bytes.extend_from_slice(domain.as_bytes());
            (value.serialize(&mut bytes)).expect("writing to a Vec cannot fail");
            ranges.push(start..bytes.len());
        }
        if ranges.is_empty() {
            return digests;
        }
        let inputs: Vec<_> = ranges.drain(..).map(|range| &bytes[range]).collect();
        digests.extend(hash_many(&inputs));
    }
}

/// An element of a hash chain. It stands for that element and all of its ancestors.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Tip {
    pub height: Height,
    pub digest: Digest,
}

impl Tip {
    /// The tip of an empty chain.
    pub const GENESIS: Self = Self {
        height: 0,
        digest: Digest([0; 32]),
    };
}

/// The header of a chain element: enough to prove its parent without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub parent: Tip,
    pub content: Digest,
}

impl Link {
    pub fn compute_digest(&self) -> Digest {
        hash_value("dimora/link/1", self)
    }

    pub fn compute_tip(&self) -> Tip {
        Tip {
            height: self.parent.height.saturating_add(1),
            digest: self.compute_digest(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_input_has_the_same_digest_on_both_paths() {
        let bytes: Vec<u8> = (0..=255).collect();
        for length in 0..bytes.len() {
            let expected = Hasher::new("test").add_bytes(&bytes[..length]).finish();
            let (left, right) = bytes[..length].split_at(length / 3);
            assert_eq!(hash_short_input("test", &[left, right]), expected);
        }
    }
}
