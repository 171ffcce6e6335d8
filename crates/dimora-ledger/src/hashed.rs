//! A value that rarely changes, with its digest.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, hash_value};

/// Clones share the value and the digest. Mutable access copies a shared value and clears the digest,
/// so the digest cannot be stale.
#[derive(Clone, Debug, Default)]
pub(crate) struct Hashed<T>(Arc<Content<T>>);

#[derive(Clone, Debug, Default)]
struct Content<T> {
    value: T,
    digest: OnceLock<Digest>,
}

impl<T> Hashed<T> {
    pub fn new(value: T) -> Self {
        let digest = OnceLock::new();
        Self(Arc::new(Content { value, digest }))
    }
}

impl<T: BorshSerialize + Clone> Hashed<T> {
    pub fn get_mut(&mut self) -> &mut T {
        let content = Arc::make_mut(&mut self.0);
        content.digest.take();
        &mut content.value
    }

    /// `domain` must be the same in every call.
    pub fn compute_digest(&self, domain: &'static str) -> Digest {
        let Content { value, digest } = &*self.0;
        *digest.get_or_init(|| hash_value(domain, value))
    }
}

impl<T> std::ops::Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T: BorshSerialize> BorshSerialize for Hashed<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.value.serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Hashed<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}
