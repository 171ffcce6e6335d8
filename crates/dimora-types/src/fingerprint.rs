//! The hash by which a record recognises a repeat of its transfer, and the request that decided it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::encode;
use crate::hash::{Digest, Hasher, hash_short_input};
use crate::rule_version::RuleVersion;
use crate::transfer::Transfer;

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
        let digest = hash_details("dimora/4", &tag.0, transfer);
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

#[inline(always)]
fn hash_details(domain: &'static str, salt: &[u8], transfer: &Transfer) -> Digest {
    let reference = transfer.reference.as_bytes();
    let flags = u8::from(transfer.is_two_phase) | u8::from(transfer.has_customer_fields()) << 1;
    let [length_low, length_high] = (reference.len() as u16).to_le_bytes();
    let header = [flags, length_low, length_high];
    if transfer.has_customer_fields() {
        let details_hash = transfer.details.as_ref().map(|details| details.hash);
        let fields = encode(&(details_hash, transfer.return_of));
        return Hasher::new(domain)
            .add_bytes(&[salt, &header, reference, &fields].concat())
            .finish();
    }
    hash_short_input(domain, &[salt, &header, reference])
}
