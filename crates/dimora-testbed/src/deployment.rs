//! The files of a test cluster, in the layout of `dimora local start`.
//!
//! `cluster.toml`, `banks/bank-N.key` and `operators/operator-0.key` are for clients. Each
//! `node-N/` is self-contained, so it can be copied to another machine: `node.toml`, `node.key`,
//! its own `cluster.toml` and later `data/`.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use dimora_ledger::testing::IdPreload;
use dimora_types::files::{read_cluster_file, read_key_file};
use dimora_types::{
    Amount, BankId, BankSpec, ClusterFile, ClusterSpec, Currency, Digest, Money, NodeSpec,
    OperatorSet, SecretKey, hash_value,
};

use crate::scenario::Scenario;

const CLUSTER_FILE_NAME: &str = "cluster.toml";

/// The number of the ledger's banks that precede those of the scenario. Everything but the
/// requests themselves names a bank by its rank in the scenario.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct BankOffset(pub u32);

impl BankOffset {
    pub fn convert_to_id(self, rank: BankId) -> BankId {
        BankId(rank.0 + self.0)
    }

    pub fn convert_to_rank(self, id: BankId) -> BankId {
        BankId(id.0.saturating_sub(self.0))
    }
}

#[derive(Clone)]
pub struct Deployment {
    pub bank_offset: BankOffset,
    pub directory: PathBuf,
    pub cluster: ClusterFile,
    /// The ids with which the nodes start.
    pub preload: Option<IdPreload>,
}

/// Creates a file that only its owner can read, and the directories above it.
fn create_file(path: &Path, text: &str) -> Result<()> {
    let create = || {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?
            .write_all(text.as_bytes())
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// `owner` is "node", "bank" or "operator".
fn derive_key(seed: &Digest, owner: &str, number: usize) -> SecretKey {
    SecretKey::from_seed(hash_value("dimora-testbed key", &(seed, owner, number)).0)
}

pub fn build_cluster_file(
    scenario: &Scenario,
    addresses: &[String],
    key_seed: &Digest,
) -> Result<ClusterFile> {
    let (address_count, node_count) = (addresses.len(), scenario.node_count());
    ensure!(
        address_count == node_count,
        "got {address_count} addresses for {node_count} nodes"
    );
    let build_node = |(index, region): (usize, usize)| NodeSpec {
        public_key: derive_key(key_seed, "node", index).public_key(),
        address: addresses[index].clone(),
        region: Deployment::format_region(region),
    };
    let regions = scenario.get_network().get_node_regions();
    let nodes = regions.into_iter().enumerate().map(build_node).collect();
    let mut banks = Vec::new();
    for rank in scenario.banks.all_ranks().to_range() {
        let public_key = derive_key(key_seed, "bank", rank as usize).public_key();
        let balances = vec![Money {
            amount: Amount(scenario.banks.get_opening_balance(rank)),
            currency: Currency::EUR,
        }];
        banks.push(BankSpec::new(
            format!("bank-{rank}").parse()?,
            public_key,
            balances,
        ));
    }
    let keys = vec![derive_key(key_seed, "operator", 0).public_key()];
    let mut spec = ClusterSpec::new("testbed", nodes, banks, OperatorSet { threshold: 1, keys });
    spec.id_window_s = (scenario.cluster.id_window_s).map_or(spec.id_window_s, Into::into);
    Ok(ClusterFile::new(spec)?)
}

fn read_key(path: &Path) -> Result<SecretKey> {
    Ok(read_key_file(path)?.key)
}

fn get_bank_key_path(directory: &Path, bank: BankId) -> PathBuf {
    directory.join(format!("banks/bank-{bank}.key"))
}

impl Deployment {
    pub fn format_region(region: usize) -> String {
        format!("region-{region}")
    }

    /// Writes the configuration, and the keys of `key_seed`. Banks reach node `i` at `addresses[i]`, and node `j`
    /// reaches it at `get_route(j, i)` if that is set.
    pub fn create(
        directory: &Path,
        scenario: &Scenario,
        addresses: &[String],
        key_seed: &Digest,
        get_route: impl Fn(usize, usize) -> Option<String>,
    ) -> Result<Self> {
        ensure!(
            fs::read_dir(directory).map_or(true, |mut entries| entries.next().is_none()),
            "directory {} is not empty",
            directory.display()
        );
        let deployment = Self {
            bank_offset: BankOffset::default(),
            directory: std::path::absolute(directory)?,
            cluster: build_cluster_file(scenario, addresses, key_seed)?,
            preload: None,
        };
        let write_key = |path: PathBuf, owner, number| {
            create_file(&path, &derive_key(key_seed, owner, number).to_text())
        };
        write_key(directory.join("operators/operator-0.key"), "operator", 0)?;
        for rank in scenario.banks.all_ranks().to_range() {
            write_key(
                get_bank_key_path(directory, BankId(rank)),
                "bank",
                rank as usize,
            )?;
        }
        create_file(
            &deployment.directory.join(CLUSTER_FILE_NAME),
            &deployment.cluster.to_toml(),
        )?;
        for index in 0..scenario.node_count() {
            write_key(deployment.get_node_path(index, "node.key"), "node", index)?;
            deployment.write_node_files(scenario, index, |target| get_route(index, target))?;
        }
        Ok(deployment)
    }

    fn write_node_files(
        &self,
        scenario: &Scenario,
        index: usize,
        get_route: impl Fn(usize) -> Option<String>,
    ) -> Result<()> {
        let mut spec = self.cluster.spec().clone();
        for (target, node) in spec.nodes.iter_mut().enumerate() {
            node.address = get_route(target).unwrap_or(std::mem::take(&mut node.address));
        }
        create_file(
            &self.get_node_path(index, CLUSTER_FILE_NAME),
            &toml::to_string(&spec)?,
        )?;
        let mut config = toml::toml! {
            cluster_file = CLUSTER_FILE_NAME
            key_file = "node.key"
            data_directory = "data"
        };
        if let Some(transport) = scenario.cluster.peer_transport {
            config.insert(
                "peer_transport".to_owned(),
                toml::Value::try_from(transport)?,
            );
        }
        let mut storage = toml::Table::new();
        if let Some(mib) = scenario.cluster.pruned_log_mib {
            storage.extend(toml::toml! {
                prune = true
                local_log_mib = mib
            });
        }
        if let Some(interval_s) = scenario.cluster.scrub_interval_s {
            storage.insert("scrub_interval_s".to_owned(), interval_s.get().into());
        }
        if !storage.is_empty() {
            config.insert("storage".to_owned(), storage.into());
        }
        dimora_storage::prepare_new_ledger(&self.get_node_path(index, "data"))?;
        create_file(&self.get_node_path(index, "node.toml"), &config.to_string())
    }

    pub fn open(directory: &Path, bank_offset: BankOffset) -> Result<Self> {
        let path = directory.join(CLUSTER_FILE_NAME);
        let cluster = read_cluster_file(&path)?;
        Ok(Self {
            bank_offset,
            directory: directory.to_owned(),
            cluster,
            preload: None,
        })
    }

    pub fn get_node_path(&self, index: usize, name: &str) -> PathBuf {
        self.directory.join(format!("node-{index}/{name}"))
    }

    pub fn read_bank_key(&self, rank: BankId) -> Result<SecretKey> {
        read_key(&get_bank_key_path(
            &self.directory,
            self.bank_offset.convert_to_id(rank),
        ))
    }

    pub fn read_node_key(&self, index: usize) -> Result<SecretKey> {
        read_key(&self.get_node_path(index, "node.key"))
    }
}
