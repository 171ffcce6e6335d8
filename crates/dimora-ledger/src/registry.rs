//! The state that only administration and replacements change. Its digest is cached.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{AdminError, Currency, Digest, Directory, Height, NodeId, View, hash_value};

/// The result of an executed command, kept so that a repeated submission gets the same answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommandRecord {
    pub digest: Digest,
    pub result: Result<Height, AdminError>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registry {
    pub directory: Arc<Directory>,
    /// For each currency in use, the opening balances and fundings less the withdrawals. The
    /// balances always add up to it.
    pub supply: BTreeMap<Currency, i128>,
    /// The command with sequence number n has index n - 1.
    pub commands: Vec<CommandRecord>,
    pub evidence_views: BTreeSet<View>,
    /// For each node with a retiring key, the block and the view in which its key last changed.
    pub key_changes: BTreeMap<NodeId, (Height, View)>,
}

impl Registry {
    pub fn next_sequence(&self) -> u64 {
        self.commands.len() as u64 + 1
    }
}

/// Mutable access clears the digest, so it cannot be stale.
#[derive(Clone, Debug)]
pub(crate) struct HashedRegistry {
    registry: Registry,
    digest: Option<Digest>,
}

impl HashedRegistry {
    pub fn new(registry: Registry) -> Self {
        Self {
            registry,
            digest: None,
        }
    }

    pub fn get_mut(&mut self) -> &mut Registry {
        self.digest = None;
        &mut self.registry
    }

    pub fn compute_digest(&mut self) -> Digest {
        *self
            .digest
            .get_or_insert_with(|| hash_value("dimora/registry/1", &self.registry))
    }
}

impl std::ops::Deref for HashedRegistry {
    type Target = Registry;

    fn deref(&self) -> &Registry {
        &self.registry
    }
}
