//! The state hash up to rule version 3, which proves only the whole state.

use dimora_types::{Digest, Hasher, RuleVersion, encode, hash_value};

use crate::state_hash::{REGISTRY_DOMAIN, StateHashInput};

impl StateHashInput {
    pub(crate) fn compute_flat_hash(&self, accounts: Digest, pending: Digest) -> Digest {
        let domain = match self.version {
            RuleVersion::V1 => "dimora/state/1",
            RuleVersion::V2 => "dimora/state/2",
            _ => "dimora/state/3",
        };
        let books = (self.version_1_books)
            .unwrap_or_else(|| hash_value("dimora/books/2", &(accounts, pending)));
        let registry = self.parts.registry.compute_digest(REGISTRY_DOMAIN);
        let position = (self.cluster_id, self.parts.height, self.parts.time);
        let mut hasher = Hasher::new(domain);
        hasher.add_bytes(&encode(&(position, registry, books)));
        hasher.add_bytes(&self.other_digests).finish()
    }
}
