//! The hash by which a record recognises a repeat of its transfer, and the request that decided it.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::encode;
use crate::hash::{Digest, HashMany, hash_short_input};
use crate::rule_version::RuleVersion;
use crate::transfer::Transfer;

const TAGGED_DOMAIN: &str = "dimora/4";

/// Identifies one transfer or resolution of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ItemTag([u8; 8]);

impl ItemTag {
    /// `index` tells two items with one id apart, of which only the first decides its record.
    #[inline]
    pub fn new(request_digest: &Digest, index: u16) -> Self {
        let bits = u64::from_le_bytes(request_digest.truncate()) ^ u64::from(index);
        Self(bits.to_le_bytes())
    }
}

/// A truncated hash of the payment details that a record does not keep in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fingerprint {
    /// Written under rule version 1. A payer can find two references with the same one.
    Short([u8; 8]),
    /// A hash of 20 bytes, or an [`ItemTag`] and 12 bytes of a hash that it salts.
    ///
    /// Finding a collision takes 2^80 hashes for the first. For the second it takes 2^74, since
    /// the tag depends on the details, so that a birthday search must also repeat the tag.
    Long([u8; 20]),
}

impl Fingerprint {
    /// The input is one byte of flags, the reference's length and the reference. Flag 1 marks a
    /// two-phase transfer. With flag 2, the hash of the customer details and the return follow.
    #[inline]
    pub fn compute(transfer: &Transfer, version: RuleVersion) -> Self {
        if version > RuleVersion::V1 {
            return Self::Long(hash_details("dimora/details/2", &[], transfer).truncate());
        }
        let reference = transfer.reference.as_bytes();
        let header = [transfer.is_two_phase.into(), reference.len() as u8];
        Self::Short(hash_short_input("dimora/details/1", &[&header, reference]).truncate())
    }

    /// Like [`Self::compute`], for the transfer that has `tag`. The shorter domain offsets the tag,
    /// so that both hash the same number of blocks.
    #[inline]
    pub fn compute_tagged(transfer: &Transfer, tag: ItemTag) -> Self {
        Self::from_tagged_digest(tag, &hash_details(TAGGED_DOMAIN, &tag.0, transfer))
    }

    #[inline]
    fn from_tagged_digest(tag: ItemTag, digest: &Digest) -> Self {
        let mut bytes = [0; 20];
        bytes[..8].copy_from_slice(&tag.0);
        bytes[8..].copy_from_slice(&digest.0[..12]);
        Self::Long(bytes)
    }

    /// Returns the tag of a tagged fingerprint. For any other it equals no item's tag.
    #[inline]
    pub fn get_tag(&self) -> ItemTag {
        ItemTag(std::array::from_fn(|index| self.as_bytes()[index]))
    }

    /// Reads the bytes of a long or a short fingerprint.
    pub fn read(reader: &mut impl io::Read, is_long: bool) -> io::Result<Self> {
        if is_long {
            BorshDeserialize::deserialize_reader(reader).map(Self::Long)
        } else {
            BorshDeserialize::deserialize_reader(reader).map(Self::Short)
        }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Short(bytes) => bytes,
            Self::Long(bytes) => bytes,
        }
    }

    #[inline]
    pub fn is_long(&self) -> bool {
        matches!(self, Self::Long(_))
    }
}

/// Computes [`Fingerprint::compute_tagged`] of many transfers at once.
pub struct FingerprintBatch {
    hash_many: HashMany,
    bytes: Vec<u8>,
    /// The caller's index, the tag, and the range of the hash input in `bytes`.
    inputs: Vec<(usize, ItemTag, Range<usize>)>,
}

impl FingerprintBatch {
    /// At this size the inputs still fit in the first-level cache.
    const FULL_COUNT: usize = 256;

    pub fn new(hash_many: HashMany) -> Self {
        Self {
            hash_many,
            bytes: Vec::new(),
            inputs: Vec::new(),
        }
    }

    #[inline]
    pub fn add_transfer(&mut self, index: usize, transfer: &Transfer, tag: ItemTag) {
        let (start, bytes) = (self.bytes.len(), &mut self.bytes);
        bytes.push(TAGGED_DOMAIN.len() as u8);
        bytes.extend_from_slice(TAGGED_DOMAIN.as_bytes());
        bytes.extend_from_slice(&tag.0);
        visit_details(transfer, |parts| {
            parts.iter().for_each(|it| bytes.extend_from_slice(it))
        });
        self.inputs.push((index, tag, start..bytes.len()));
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.inputs.len() >= Self::FULL_COUNT
    }

    /// Calls `visit` with the index and the fingerprint of each added transfer, and empties the batch.
    pub fn drain_fingerprints(&mut self, mut visit: impl FnMut(usize, Fingerprint)) {
        // Only adjacent inputs of one length share the SIMD lanes.
        self.inputs.sort_unstable_by_key(|(.., range)| range.len());
        let inputs = Vec::from_iter(
            self.inputs
                .iter()
                .map(|(.., range)| &self.bytes[range.clone()]),
        );
        let digests = (self.hash_many)(&inputs);
        for ((index, tag, _), digest) in self.inputs.drain(..).zip(&digests) {
            visit(index, Fingerprint::from_tagged_digest(tag, digest));
        }
        self.bytes.clear();
    }
}

#[inline(always)]
fn hash_details(domain: &'static str, salt: &[u8], transfer: &Transfer) -> Digest {
    visit_details(transfer, |[header, reference, fields]| {
        hash_short_input(domain, &[salt, header, reference, fields])
    })
}

/// Calls `visit` with the parts of the hash input that follow the salt.
#[inline(always)]
fn visit_details<T>(transfer: &Transfer, visit: impl FnOnce([&[u8]; 3]) -> T) -> T {
    let reference = transfer.reference.as_bytes();
    let flags = u8::from(transfer.is_two_phase) | u8::from(transfer.has_customer_fields()) << 1;
    let [length_low, length_high] = (reference.len() as u16).to_le_bytes();
    let header = [flags, length_low, length_high];
    if transfer.has_customer_fields() {
        let details_hash = transfer.details.as_ref().map(|details| details.hash);
        return visit([
            &header,
            reference,
            &encode(&(details_hash, transfer.return_of)),
        ]);
    }
    visit([&header, reference, &[]])
}

#[cfg(test)]
mod tests {
    use sha2::{Digest as _, Sha256};

    use super::*;
    use crate::{Amount, BankId, Currency, ReasonCode, Return, Timestamp};

    #[test]
    fn a_batch_gives_each_transfer_the_fingerprint_that_it_has_alone() {
        let mut batch = FingerprintBatch::new(|inputs| {
            Vec::from_iter(
                inputs
                    .iter()
                    .map(|input| Digest(Sha256::digest(input).into())),
            )
        });
        for count in [300, 0, 7] {
            let mut expected = Vec::new();
            for index in 0..count {
                let transfer = Transfer {
                    reference: "é".repeat(index * 37 % 141).parse().unwrap(),
                    is_two_phase: index % 3 == 0,
                    return_of: (index % 5 == 0).then_some(Return {
                        original_id: 8.into(),
                        reason: ReasonCode::UNSPECIFIED,
                    }),
                    ..Transfer::new(1.into(), BankId(2), Amount(3), Currency::EUR, Timestamp(4))
                };
                let tag = ItemTag::new(&Digest([9; 32]), index as u16);
                batch.add_transfer(index, &transfer, tag);
                expected.push(Some(Fingerprint::compute_tagged(&transfer, tag)));
            }
            let mut fingerprints = vec![None; count];
            batch.drain_fingerprints(|index, fingerprint| fingerprints[index] = Some(fingerprint));
            assert_eq!(fingerprints, expected);
        }
    }
}
