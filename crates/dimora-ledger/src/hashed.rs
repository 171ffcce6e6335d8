//! A value that rarely changes, with its digest.

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, hash_value};

/// Mutable access clears the digest, so it cannot be stale.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hashed<T> {
    value: T,
    #[borsh(skip)]
    digest: Option<Digest>,
}

impl<T: BorshSerialize> Hashed<T> {
    pub fn new(value: T) -> Self {
        Self {
            value,
            digest: None,
        }
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.digest = None;
        &mut self.value
    }

    /// `domain` must be the same in every call.
    pub fn compute_digest(&mut self, domain: &'static str) -> Digest {
        *self
            .digest
            .get_or_insert_with(|| hash_value(domain, &self.value))
    }
}

impl<T> std::ops::Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}
