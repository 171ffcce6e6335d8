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
#[derive(Clone)]
pub struct Hasher(Sha256);

impl Hasher {
    pub fn new(domain: &'static str) -> Self {
        Self(Sha256::new_with_prefix([domain.len() as u8]).chain_update(domain))
    }

    /// Adds `bytes` with no length prefix.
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
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &'static str, value: &T) -> Digest {
    Hasher::new(domain).add(value).finish()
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
