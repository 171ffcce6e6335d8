//! The validated cluster file: the root of trust for nodes, banks and auditors.
//!
//! The cluster id is the hash of the genesis content and every signature of era 0 covers it, so parties
//! whose files differ in more than addresses and updates cannot talk to each other.
//!
//! Only an update with a receipt counts. An *unproven* one, from a file that was written before
//! updates had receipts, grants nothing, but a node key that it revokes is not trusted either. A
//! party can accept such updates by their digest, which must come from outside the file.

mod acceptance;
mod eras;

use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;

use crate::admin::AdminAction;
use crate::admin_error::AdminError;
use crate::bank::Label;
use crate::cluster_chain::UpdateChain;
use crate::cluster_genesis::{build_genesis_directory, check_amounts};
use crate::cluster_spec::{CLUSTER_FORMAT_VERSION, ClusterSpec, NodeSpec};
use crate::cluster_update::{ClusterUpdate, UpdateError};
use crate::committee::{Committee, CommitteeError};
use crate::directory::Directory;
use crate::hash::Digest;
use crate::ids::NodeId;
use crate::limits::MAX_CURRENCY_COUNT;
use crate::money::Money;
use crate::node_table::{NodeTable, is_socket_address};

#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error("{0}")]
    Syntax(String),
    #[error("format_version is {0}, and this program reads versions 1 to {CLUSTER_FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("format_version 2 needs a nonce, and format_version 1 has none")]
    Nonce,
    #[error("id_window_s must be at least 1")]
    EmptyIdWindow,
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    #[error("node {node}: address {address:?} is not host:port")]
    InvalidAddress { node: NodeId, address: String },
    #[error("operators: {0}")]
    Operators(AdminError),
    #[error("retention: {0}")]
    Retention(AdminError),
    #[error("bank {name}: {cause}")]
    Bank { name: Label, cause: AdminError },
    #[error("bank {name}: {amount} repeats a currency or has more than 18 digits")]
    InvalidAmount { name: Label, amount: Money },
    #[error("the banks use {0} currencies, and the limit is {MAX_CURRENCY_COUNT}")]
    TooManyCurrencies(usize),
    #[error("update {sequence}: {cause}")]
    Update { sequence: u64, cause: UpdateError },
    #[error(
        "its updates without receipts are not those with the accepted digest {0}; use the operators' file"
    )]
    WrongUpdateDigest(Digest),
}

/// Cloning is cheap.
#[derive(Clone, Debug)]
pub struct ClusterFile {
    spec: Arc<ClusterSpec>,
    committee: Committee,
    nodes: Arc<[NodeSpec]>,
    genesis_directory: Arc<Directory>,
    proven: UpdateChain,
    /// `proven` with the unproven updates.
    claimed: UpdateChain,
    /// The number of leading updates that count without receipts.
    accepted_count: usize,
}

impl ClusterFile {
    pub fn new(spec: ClusterSpec) -> Result<Self, ClusterFileError> {
        check_version(spec.format_version)?;
        if spec.nonce.is_some() != (spec.format_version >= 2) {
            return Err(ClusterFileError::Nonce);
        }
        if spec.id_window_s == 0 {
            return Err(ClusterFileError::EmptyIdWindow);
        }
        let members: Vec<_> = spec
            .nodes
            .iter()
            .map(|node| (node.public_key, node.region.as_str()))
            .collect();
        let committee = Committee::new(spec.compute_cluster_id(), &members)?;
        for (node, NodeSpec { address, .. }) in committee.nodes().zip(&spec.nodes) {
            if !is_socket_address(address) {
                return Err(ClusterFileError::InvalidAddress {
                    node,
                    address: address.clone(),
                });
            }
        }
        check_amounts(&spec.banks)?;
        if let Some(rule) = &spec.retention {
            (rule.validate(spec.nodes.len(), 0)).map_err(ClusterFileError::Retention)?;
        }
        let genesis_directory = Arc::new(build_genesis_directory(&spec)?);
        let mut proven = UpdateChain::new(committee.era().clone(), genesis_directory.clone());
        let (proven_updates, unproven_updates) = spec.split_updates(0);
        for update in proven_updates {
            proven.apply_update(update, &[])?;
        }
        let mut claimed = proven.clone();
        for update in unproven_updates {
            claimed.apply_unproven(update)?;
        }
        Ok(Self::assemble(
            spec,
            &committee,
            genesis_directory,
            proven,
            claimed,
            0,
        ))
    }

    fn assemble(
        spec: ClusterSpec,
        committee: &Committee,
        genesis_directory: Arc<Directory>,
        proven: UpdateChain,
        claimed: UpdateChain,
        accepted_count: usize,
    ) -> Self {
        let (table, claimed_table) = (proven.directory().nodes(), claimed.directory().nodes());
        let mut committee = committee.with_keys(table).with_revocations(claimed_table);
        committee.eras.clone_from(&proven.eras);
        Self {
            committee: committee.with_unproven_keys(claimed_table),
            nodes: apply_node_table(&spec, table).into(),
            spec: Arc::new(spec),
            genesis_directory,
            proven,
            claimed,
            accepted_count,
        }
    }

    /// Like [`Self::extend`], and accepts an era whichever node keys it has.
    pub fn extend_trusting_operators(
        &self,
        updates: &[ClusterUpdate],
    ) -> Result<Self, ClusterFileError> {
        // A stolen key must not help to skip the unproven update that replaces it.
        let replaced_keys = self.claimed_directory().nodes().former_keys();
        let replaced_keys: Vec<_> = replaced_keys.iter().map(|former| former.key).collect();
        let mut proven = self.proven.clone();
        for update in updates {
            proven.apply_update(update, &replaced_keys)?;
        }
        let mut claimed = proven.clone();
        let mut remaining: Vec<ClusterUpdate> = Vec::new();
        for update in self.unproven_updates() {
            // A receipt in the tail is unchecked, so it must not come to follow the proven updates. An era
            // needs its receipt, and stays only behind an update without one.
            let is_era = update.command.action.as_era_record().is_some();
            let update = match is_era && !remaining.is_empty() {
                true => update.clone(),
                false => update.command.clone().into(),
            };
            if claimed.apply_unproven(&update).is_ok() {
                remaining.push(update);
            }
        }
        let all_updates = self
            .updates()
            .iter()
            .chain(updates)
            .cloned()
            .chain(remaining);
        let spec = ClusterSpec {
            updates: all_updates.collect(),
            ..self.spec().clone()
        };
        let genesis_directory = self.genesis_directory.clone();
        Ok(Self::assemble(
            spec,
            &self.committee,
            genesis_directory,
            proven,
            claimed,
            self.accepted_count,
        ))
    }

    /// Returns `updates` from the first one that is later than this file's proven ones.
    pub fn skip_known_updates<'a>(&self, updates: &'a [ClusterUpdate]) -> &'a [ClusterUpdate] {
        let last_sequence = self.proven.last_sequence();
        let is_known = |update: &&ClusterUpdate| update.command.sequence <= last_sequence;
        &updates[updates.iter().take_while(is_known).count()..]
    }

    /// Returns true if `spec` is of this cluster, and this file has each of its proven updates.
    pub fn is_extension_of(&self, spec: &ClusterSpec) -> bool {
        let get_digest = |update: &ClusterUpdate| update.command.compute_digest();
        let (earlier, _) = spec.split_updates(self.accepted_count);
        let own_digests = self.updates().iter().take(earlier.len()).map(get_digest);
        spec.compute_cluster_id() == *self.cluster_id()
            && own_digests.eq(earlier.iter().map(get_digest))
    }

    pub fn from_toml(text: &str) -> Result<Self, ClusterFileError> {
        #[derive(Deserialize)]
        struct Versioned {
            format_version: u32,
        }
        match crate::parse_toml(text) {
            Ok(spec) => Self::new(spec),
            Err(error) => {
                // A file of another version is refused for its version, not for its fields.
                if let Ok(Versioned { format_version }) = toml::from_str(text) {
                    check_version(format_version)?;
                }
                Err(ClusterFileError::Syntax(error.to_string()))
            }
        }
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(&self.spec).expect("every field of a cluster file has a TOML form")
    }

    pub fn spec(&self) -> &ClusterSpec {
        &self.spec
    }

    pub fn cluster_id(&self) -> &Digest {
        self.committee.cluster_id()
    }

    /// What every signature covers. Until the operators resume the ledger, it is the cluster id.
    pub fn era_id(&self) -> &Digest {
        self.committee.era_id()
    }

    /// The nodes' keys after the file's updates.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The nodes after the file's updates, by index.
    pub fn nodes(&self) -> &[NodeSpec] {
        &self.nodes
    }

    /// The node's address, then each other one that it has had, newest first. Any of them may be
    /// dialled, because the node proves its key.
    pub fn list_addresses(&self, node: NodeId) -> Vec<&str> {
        let updates = self.spec.updates.iter().rev();
        let assigned = updates.filter_map(|update| match &update.command.action {
            AdminAction::SetNodeAddress {
                node: moved,
                address,
            } if *moved == node => Some(address.as_str()),
            _ => None,
        });
        let mut addresses = vec![self.nodes[node.index()].address.as_str()];
        for address in assigned.chain([self.spec.nodes[node.index()].address.as_str()]) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    /// Returns this file as it would be with the keys and addresses of a ledger's `table`, unless
    /// the file's proven updates are newer. The directory and the text of the file stay as they are.
    pub fn with_newer_nodes(&self, table: &NodeTable) -> Self {
        if table.revision() < self.directory().nodes().revision() {
            return self.clone();
        }
        let (mut committee, claimed) = (self.committee.with_keys(table), self.claimed_directory());
        if table.revision() < claimed.nodes().revision() {
            committee = committee.with_revocations(claimed.nodes());
        }
        Self {
            committee,
            nodes: apply_node_table(&self.spec, table).into(),
            ..self.clone()
        }
    }

    /// Returns this file with other founding addresses, which the cluster id does not cover.
    pub fn with_genesis_addresses(
        &self,
        addresses: impl Iterator<Item = (NodeId, String)>,
    ) -> Self {
        let mut spec = self.spec().clone();
        for (node, address) in addresses {
            spec.nodes[node.index()].address = address;
        }
        Self {
            nodes: apply_node_table(&spec, self.directory().nodes()).into(),
            spec: Arc::new(spec),
            ..self.clone()
        }
    }

    /// The updates that count.
    pub fn updates(&self) -> &[ClusterUpdate] {
        self.spec.split_updates(self.accepted_count).0
    }

    /// The updates that do not count, because they have no receipt.
    pub fn unproven_updates(&self) -> &[ClusterUpdate] {
        self.spec.split_updates(self.accepted_count).1
    }

    /// The state after [`Self::updates`].
    pub fn chain(&self) -> &UpdateChain {
        &self.proven
    }

    /// Covers the cluster id, the last update and all members, for people to compare.
    pub fn compute_update_digest(&self) -> Digest {
        self.proven.compute_digest()
    }

    /// The number of leading updates that [`Self::accept_updates`] has made count.
    pub fn accepted_count(&self) -> usize {
        self.accepted_count
    }

    #[inline]
    pub fn id_window(&self) -> Duration {
        Duration::from_secs(self.spec.id_window_s)
    }

    /// The members after the file's updates. The ledger may know of later changes.
    pub fn directory(&self) -> &Arc<Directory> {
        self.proven.directory()
    }

    /// The members if the unproven updates are true. It only serves to find the owner of one's own
    /// key, which the nodes then check.
    pub fn claimed_directory(&self) -> &Arc<Directory> {
        self.claimed.directory()
    }

    pub fn genesis_directory(&self) -> &Arc<Directory> {
        &self.genesis_directory
    }
}

fn check_version(version: u32) -> Result<(), ClusterFileError> {
    match version {
        1..=CLUSTER_FORMAT_VERSION => Ok(()),
        _ => Err(ClusterFileError::UnknownVersion(version)),
    }
}

fn apply_node_table(spec: &ClusterSpec, table: &NodeTable) -> Vec<NodeSpec> {
    let pairs = spec.nodes.iter().zip(table.entries());
    pairs
        .map(|(genesis, entry)| NodeSpec {
            public_key: entry.key,
            address: entry
                .address
                .as_ref()
                .map_or(genesis.address.as_str(), Label::as_str)
                .to_owned(),
            region: genesis.region.clone(),
        })
        .collect()
}
