//! The validated cluster file: the root of trust for nodes, banks and auditors.
//!
//! The cluster id is the hash of the genesis content and every signature covers it, so parties
//! whose files differ in more than addresses and updates cannot talk to each other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;

use crate::admin::AdminError;
use crate::bank::{Bank, Label};
use crate::cluster_spec::{BankSpec, CLUSTER_FORMAT_VERSION, ClusterSpec, NodeSpec};
use crate::committee::{Committee, CommitteeError};
use crate::directory::Directory;
use crate::hash::Digest;
use crate::ids::NodeId;
use crate::money::{Amount, Money};
use crate::node_table::{NodeTable, is_socket_address};
use crate::outcome::MAX_CURRENCY_COUNT;

#[derive(Debug, thiserror::Error)]
pub enum ClusterFileError {
    #[error("{0}")]
    Syntax(String),
    #[error("format_version is {0}, and this program reads version {CLUSTER_FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("id_window_s must be at least 1")]
    EmptyIdWindow,
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    #[error("node {node}: address {address:?} is not host:port")]
    InvalidAddress { node: NodeId, address: String },
    #[error("operators: {0}")]
    Operators(AdminError),
    #[error("bank {name}: {cause}")]
    Bank { name: Label, cause: AdminError },
    #[error("bank {name}: {amount} repeats a currency or has more than 18 digits")]
    InvalidAmount { name: Label, amount: Money },
    #[error("the banks use {0} currencies, and the limit is {MAX_CURRENCY_COUNT}")]
    TooManyCurrencies(usize),
    #[error("update {sequence}: {cause}")]
    Update { sequence: u64, cause: AdminError },
}

/// Cloning is cheap.
#[derive(Clone, Debug)]
pub struct ClusterFile {
    spec: Arc<ClusterSpec>,
    committee: Committee,
    nodes: Arc<[NodeSpec]>,
    genesis_directory: Arc<Directory>,
    directory: Arc<Directory>,
}

impl ClusterFile {
    pub fn new(spec: ClusterSpec) -> Result<Self, ClusterFileError> {
        check_version(spec.format_version)?;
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
        let genesis_directory = Arc::new(build_genesis_directory(&spec)?);
        let directory = apply_updates(&spec, committee.cluster_id(), genesis_directory.clone())?;
        Ok(Self {
            committee: committee.with_keys(directory.nodes()),
            nodes: apply_node_table(&spec, directory.nodes()).into(),
            spec: Arc::new(spec),
            genesis_directory,
            directory,
        })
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

    /// The nodes' keys after the file's updates.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The nodes after the file's updates, by index.
    pub fn nodes(&self) -> &[NodeSpec] {
        &self.nodes
    }

    /// Returns this file as it would be with the keys and addresses of `table`, if `table` is newer
    /// than the file's updates. The directory and the text of the file stay as they are.
    pub fn with_newer_nodes(&self, table: &NodeTable) -> Self {
        if table.revision() <= self.directory.nodes().revision() {
            return self.clone();
        }
        Self {
            committee: self.committee.with_keys(table),
            nodes: apply_node_table(&self.spec, table).into(),
            ..self.clone()
        }
    }

    pub fn id_window(&self) -> Duration {
        Duration::from_secs(self.spec.id_window_s)
    }

    /// The members after the file's updates. The ledger may know of later changes.
    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn genesis_directory(&self) -> &Arc<Directory> {
        &self.genesis_directory
    }
}

fn check_version(version: u32) -> Result<(), ClusterFileError> {
    match version {
        CLUSTER_FORMAT_VERSION => Ok(()),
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

fn check_amounts(banks: &[BankSpec]) -> Result<(), ClusterFileError> {
    let mut currencies = BTreeSet::new();
    for bank in banks {
        for amounts in [&bank.balances, &bank.credit_limits] {
            let mut listed = BTreeSet::new();
            for &amount in amounts {
                if !listed.insert(amount.currency) || amount.amount > Amount::MAX {
                    return Err(ClusterFileError::InvalidAmount {
                        name: bank.name.clone(),
                        amount,
                    });
                }
            }
            currencies.extend(listed);
        }
    }
    match currencies.len() {
        0..=MAX_CURRENCY_COUNT => Ok(()),
        count => Err(ClusterFileError::TooManyCurrencies(count)),
    }
}

fn build_genesis_directory(spec: &ClusterSpec) -> Result<Directory, ClusterFileError> {
    let nodes = NodeTable::new(spec.nodes.iter().map(|node| node.public_key));
    let mut directory =
        Directory::new(nodes, &spec.operators).map_err(ClusterFileError::Operators)?;
    for bank in &spec.banks {
        let member = Bank {
            id: directory.next_bank_id(),
            name: bank.name.clone(),
            bic: bank.bic.clone(),
            member_id: bank.member_id.clone(),
            public_key: bank.public_key,
            is_suspended: false,
        };
        directory
            .register_bank(member)
            .map_err(|cause| ClusterFileError::Bank {
                name: bank.name.clone(),
                cause,
            })?;
    }
    Ok(directory)
}

fn apply_updates(
    spec: &ClusterSpec,
    cluster_id: &Digest,
    mut directory: Arc<Directory>,
) -> Result<Arc<Directory>, ClusterFileError> {
    let mut expected = 1;
    for update in &spec.updates {
        let sequence = update.sequence;
        let add_context = |cause| ClusterFileError::Update { sequence, cause };
        // Commands on accounts are not listed, so the sequence numbers may have gaps.
        if sequence < expected {
            return Err(add_context(AdminError::WrongSequence {
                actual: sequence,
                expected,
            }));
        }
        update
            .verify(cluster_id, directory.operators())
            .map_err(add_context)?;
        Arc::make_mut(&mut directory)
            .apply_action(&update.action)
            .map_err(add_context)?;
        expected = sequence.saturating_add(1);
    }
    Ok(directory)
}
