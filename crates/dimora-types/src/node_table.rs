//! The nodes' keys and addresses, as administration has changed them since genesis.
//!
//! A key is replaced in two steps, because certificates that are in flight hold signatures under
//! it. First it is *retiring*: it opens no connection, but its signatures still verify. Then it is
//! *revoked*, and verifies only history. Quorums count nodes and not keys, so two keys of one node
//! are never two votes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::admin_error::AdminError;
use crate::bank::Label;
use crate::encoding::decode_list;
use crate::ids::{Height, NodeId, View};
use crate::keys::PublicKey;
use crate::limits::MAX_NODE_COUNT;

pub const MAX_FORMER_KEY_COUNT: usize = 1024;

/// For this long a node relies on a peer's word that a key is current. It exceeds any round trip at which
/// the cluster should work.
pub const KEY_LEASE_DURATION: Duration = Duration::from_secs(10);

/// The end of the history that a revoked key has signed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// The last block whose receipts verify under the key.
    pub last_height: Height,
    /// The last view whose evidence verifies under the key.
    pub last_view: View,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FormerKey {
    pub node: NodeId,
    pub key: PublicKey,
    /// `None` while the key is retiring.
    pub revocation: Option<Revocation>,
}

/// How many changes of the nodes' keys a party knows. No count exceeds [`MAX_FORMER_KEY_COUNT`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyChanges {
    /// The former keys of each node.
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    pub replaced_counts: Vec<u16>,
    /// How many of all those are revoked.
    pub revoked_count: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeEntry {
    pub key: PublicKey,
    /// `None` until a command sets it. The cluster file's address is not part of the ledger.
    pub address: Option<Label>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeTable {
    revision: u64,
    #[borsh(deserialize_with = "decode_list::<MAX_NODE_COUNT, _>")]
    entries: Vec<NodeEntry>,
    #[borsh(deserialize_with = "decode_list::<MAX_FORMER_KEY_COUNT, _>")]
    former_keys: Vec<FormerKey>,
}

impl NodeTable {
    /// Returns the table at genesis.
    pub fn new(keys: impl Iterator<Item = PublicKey>) -> Self {
        let entries = keys.map(|key| NodeEntry { key, address: None }).collect();
        Self {
            revision: 0,
            entries,
            former_keys: Vec::new(),
        }
    }

    /// The number of changes since genesis. Of two tables, the one with more is the newer.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The nodes, by index.
    pub fn entries(&self) -> &[NodeEntry] {
        &self.entries
    }

    pub fn former_keys(&self) -> &[FormerKey] {
        &self.former_keys
    }

    /// Returns the key that now retires. The caller has checked that `key` is valid and new.
    pub(crate) fn set_key(
        &mut self,
        node: NodeId,
        key: PublicKey,
    ) -> Result<PublicKey, AdminError> {
        self.get_entry_mut(node)?;
        // The replies of these nodes are not used, and f+1 correct nodes must remain.
        let retiring = self
            .former_keys
            .iter()
            .filter(|former| former.revocation.is_none());
        let nodes: BTreeSet<_> = retiring.map(|former| former.node).chain([node]).collect();
        if nodes.len() > self.entries.len() / 3 || self.former_keys.len() >= MAX_FORMER_KEY_COUNT {
            return Err(AdminError::TooManyKeyChanges);
        }
        let key = std::mem::replace(&mut self.get_entry_mut(node)?.key, key);
        self.former_keys.push(FormerKey {
            node,
            key,
            revocation: None,
        });
        self.revision += 1;
        Ok(key)
    }

    pub(crate) fn revoke_keys(
        &mut self,
        node: NodeId,
        revocation: Revocation,
    ) -> Result<(), AdminError> {
        let is_retiring =
            |former: &&mut FormerKey| former.node == node && former.revocation.is_none();
        let mut retiring = self.former_keys.iter_mut().filter(is_retiring).peekable();
        retiring.peek().ok_or(AdminError::NoRetiringKey(node))?;
        retiring.for_each(|former| former.revocation = Some(revocation));
        self.revision += 1;
        Ok(())
    }

    /// Gives the nodes `keys`, and revokes every other key at once. No revocation reaches beyond
    /// `revocation`, because the new era uses the later heights and views again.
    pub(crate) fn start_era(
        &mut self,
        keys: &[PublicKey],
        revocation: Revocation,
    ) -> Result<(), AdminError> {
        let pairs = self.entries.iter().zip(keys);
        let change_count = pairs.filter(|(entry, key)| entry.key != **key).count();
        if self.former_keys.len() + change_count > MAX_FORMER_KEY_COUNT {
            return Err(AdminError::TooManyKeyChanges);
        }
        for ((node, entry), new_key) in (0..).map(NodeId).zip(&mut self.entries).zip(keys) {
            let key = std::mem::replace(&mut entry.key, *new_key);
            if key != *new_key {
                self.former_keys.push(FormerKey {
                    node,
                    key,
                    revocation: None,
                });
            }
        }
        for former in &mut self.former_keys {
            let bounds = former.revocation.get_or_insert(revocation);
            bounds.last_height = bounds.last_height.min(revocation.last_height);
            bounds.last_view = bounds.last_view.min(revocation.last_view);
        }
        self.revision += 1;
        Ok(())
    }

    /// Refuses an address at which nobody can reach `node`.
    pub(crate) fn check_address(&self, node: NodeId, address: &Label) -> Result<(), AdminError> {
        if !is_dialable(address.as_str()) {
            return Err(AdminError::InvalidAddress(address.clone()));
        }
        let is_same = |other: &Label| other.as_str().eq_ignore_ascii_case(address.as_str());
        let mut entries = (0..).map(NodeId).zip(&self.entries);
        match entries.find(|(other, entry)| *other != node && entry.address.iter().any(is_same)) {
            Some((node, _)) => Err(AdminError::AddressInUse {
                address: address.clone(),
                node,
            }),
            None => Ok(()),
        }
    }

    pub(crate) fn set_address(&mut self, node: NodeId, address: &Label) -> Result<(), AdminError> {
        if !is_socket_address(address.as_str()) {
            return Err(AdminError::InvalidAddress(address.clone()));
        }
        self.get_entry_mut(node)?.address = Some(address.clone());
        self.revision += 1;
        Ok(())
    }

    fn get_entry_mut(&mut self, node: NodeId) -> Result<&mut NodeEntry, AdminError> {
        self.entries
            .get_mut(node.index())
            .ok_or(AdminError::UnknownNode(node))
    }
}

pub fn is_socket_address(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// Returns true for a unicast IP address or a host name, with a port other than 0.
fn is_dialable(address: &str) -> bool {
    if let Ok(address) = address.parse::<SocketAddr>() {
        let ip = address.ip();
        return address.port() != 0 && !ip.is_unspecified() && !ip.is_multicast();
    }
    let is_label = |label: &str| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_');
        !label.is_empty() && label.bytes().all(is_allowed)
    };
    address.split_once(':').is_some_and(|(host, port)| {
        let mut labels = host
            .strip_suffix('.')
            .unwrap_or(host)
            .rsplit('.')
            .peekable();
        // A name that ends in a number is a mistyped IP address.
        let is_name = labels
            .peek()
            .is_some_and(|last| !last.bytes().all(|byte| byte.is_ascii_digit()));
        is_name && labels.all(is_label) && port.parse::<u16>().is_ok_and(|port| port != 0)
    })
}
