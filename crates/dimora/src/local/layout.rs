//! The directory of a local cluster.
//!
//! ```text
//! cluster.toml                  written last, so it marks a complete directory
//! banks/bank-1.key ...
//! operators/operator-1.key ...  2 of 3 must sign
//! node-0/ ...                   node.key, node.toml, node.pid, node.log, data/
//! ```

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use dimora_node::NodeFile;
use dimora_types::{
    BankSpec, ClusterFile, ClusterSpec, NodeId, NodeSpec, OperatorSet, PublicKey, SecretKey,
};

use super::StartOptions;
use crate::files::{OutputFile, create_directory, read_cluster_file, write_key_file};
use crate::node::write_node_file;

const DEFAULT_NODE_COUNT: u8 = 13;
const DEFAULT_BANK_COUNT: u32 = 8;
const DEFAULT_BASE_PORT: u16 = 7400;
const OPENING_BALANCE: &str = "1000000.00 EUR";
/// The fewest regions for which none has more than f nodes.
const REGION_COUNT: u8 = 4;

pub(super) struct Layout(pub PathBuf);

impl Layout {
    pub fn get_cluster_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    pub fn get_bank_key_path(&self, number: u32) -> PathBuf {
        self.0.join(format!("banks/bank-{number}.key"))
    }

    pub fn list_operator_key_paths(&self) -> impl Iterator<Item = PathBuf> {
        (1..=3).map(|number| self.0.join(format!("operators/operator-{number}.key")))
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("node-{node}"))
    }

    /// Returns the cluster file, and a lock that makes a concurrent `local start` wait.
    pub fn open_or_create(&self, options: &StartOptions) -> Result<(ClusterFile, File)> {
        create_directory(&self.0)?;
        let lock = File::open(&self.0).and_then(|directory| directory.lock().map(|()| directory));
        let lock = lock.with_context(|| format!("cannot lock {}", self.0.display()))?;
        if !self.get_cluster_path().exists() {
            self.create_cluster(options)?;
        }
        let cluster = read_cluster_file(&self.get_cluster_path())?;
        let (node_count, bank_count) = (cluster.nodes().len(), cluster.spec().banks.len());
        let address = &cluster.nodes()[0].address;
        ensure!(
            options
                .nodes
                .is_none_or(|count| usize::from(count) == node_count)
                && options
                    .banks
                    .is_none_or(|count| count as usize == bank_count)
                && options
                    .base_port
                    .is_none_or(|port| address.ends_with(&format!(":{port}"))),
            "{} already holds a cluster of {node_count} nodes and {bank_count} banks at {address}; \
             omit --nodes, --banks and --base-port, or choose another --dir",
            self.0.display()
        );
        Ok((cluster, lock))
    }

    /// The ports for HTTP follow those of all nodes.
    pub fn write_node_config(&self, cluster: &ClusterFile, node: NodeId) -> Result<()> {
        let nodes = &cluster.spec().nodes;
        let mut http_address: SocketAddr = nodes[node.index()].address.parse()?;
        http_address.set_port(http_address.port().saturating_add(nodes.len() as u16));
        let file = NodeFile {
            cluster_file: "../cluster.toml".into(),
            key_file: "node.key".into(),
            data_directory: "data".into(),
            http_address: Some(http_address),
            ..NodeFile::default()
        };
        write_node_file(&file, &self.get_node_directory(node))?;
        Ok(())
    }

    /// Validates everything before it writes anything.
    fn create_cluster(&self, options: &StartOptions) -> Result<()> {
        let node_count = options.nodes.unwrap_or(DEFAULT_NODE_COUNT);
        let base_port = select_base_port(options.base_port, 2 * u16::from(node_count))?;
        let get_address = |offset: u16| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + offset));
        let mut keys = Vec::new();
        let mut generate_key = |path: PathBuf| -> PublicKey {
            let key = SecretKey::generate();
            keys.push((path, key.clone()));
            key.public_key()
        };
        let nodes = (0..node_count).map(|index| NodeSpec {
            public_key: generate_key(self.get_node_directory(NodeId(index)).join("node.key")),
            address: get_address(index.into()).to_string(),
            region: format!("region-{}", index % REGION_COUNT),
        });
        let nodes = nodes.collect();
        let banks = (1..=options.banks.unwrap_or(DEFAULT_BANK_COUNT))
            .map(|number| build_bank(number, generate_key(self.get_bank_key_path(number))))
            .collect::<Result<_>>()?;
        let operator_keys = self.list_operator_key_paths().map(generate_key);
        let operators = OperatorSet {
            threshold: 2,
            keys: operator_keys.collect(),
        };
        let cluster = ClusterFile::new(
            ClusterSpec::new("local", nodes, banks, operators).with_random_nonce(),
        )?;

        for (path, key) in &keys {
            create_directory(path.parent().unwrap_or(&self.0))?;
            write_key_file(path, key)?;
        }
        for node in cluster.committee().nodes() {
            self.write_node_config(&cluster, node)?;
        }
        OutputFile::create(&self.get_cluster_path())?.commit_new(cluster.to_toml().as_bytes())
    }
}

/// The first 99 banks get a BIC in the user-assigned country ZZ, which no real bank has.
fn build_bank(number: u32, public_key: PublicKey) -> Result<BankSpec> {
    let name = format!("bank-{number}").parse()?;
    Ok(BankSpec {
        bic: (number < 100)
            .then(|| format!("DIMOZZ{number:02}").parse())
            .transpose()?,
        member_id: Some(number.to_string().parse()?),
        ..BankSpec::new(name, public_key, vec![OPENING_BALANCE.parse()?])
    })
}

/// Returns the first of `port_count` consecutive free ports.
fn select_base_port(requested: Option<u16>, port_count: u16) -> Result<u16> {
    let check_range = |base: u16| -> Result<u16> {
        for offset in 0..port_count {
            let port = base.checked_add(offset);
            let port =
                port.with_context(|| format!("{port_count} ports do not fit above {base}"))?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))
                .with_context(|| format!("port {port} is not free; choose another --base-port"))?;
        }
        Ok(base)
    };
    match requested {
        Some(base) => check_range(base),
        None => (0..100)
            .find_map(|index| check_range(DEFAULT_BASE_PORT + 100 * index).ok())
            .with_context(|| format!("no {port_count} free ports follow {DEFAULT_BASE_PORT}")),
    }
}
