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
use dimora_client::{FoundingError, FoundingRound};
use dimora_ledger::testing::IdPreload;
use dimora_types::{
    Amount, BankId, BankSpec, ClusterFile, ClusterSpec, Currency, Money, NodeSpec, OperatorSet,
    PublicKey, RetentionRule, SecretKey,
};

use crate::scenario::Scenario;

const CLUSTER_FILE_NAME: &str = "cluster.toml";
const OPERATOR_KEY_NAME: &str = "operators/operator-0.key";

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
    /// The ids with which the nodes have started.
    pub preload: Option<IdPreload>,
}

fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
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

fn create_key(path: &Path) -> Result<PublicKey> {
    let key = SecretKey::generate();
    create_file(path, &key.to_text())?;
    Ok(key.public_key())
}

fn read_key(path: &Path) -> Result<SecretKey> {
    SecretKey::from_text(&read_text(path)?).with_context(|| format!("invalid {}", path.display()))
}

fn get_bank_key_path(directory: &Path, bank: BankId) -> PathBuf {
    directory.join(format!("banks/bank-{bank}.key"))
}

impl Deployment {
    pub fn format_region(region: usize) -> String {
        format!("region-{region}")
    }

    /// Writes fresh keys and configuration. Banks reach node `i` at `addresses[i]`, and node `j`
    /// reaches it at `get_route(j, i)` if that is set.
    pub fn create(
        directory: &Path,
        scenario: &Scenario,
        addresses: &[String],
        get_route: impl Fn(usize, usize) -> Option<String>,
    ) -> Result<Self> {
        ensure!(
            fs::read_dir(directory).map_or(true, |mut entries| entries.next().is_none()),
            "directory {} is not empty",
            directory.display()
        );
        let (address_count, node_count) = (addresses.len(), scenario.node_count());
        ensure!(
            address_count == node_count,
            "got {address_count} addresses for {node_count} nodes"
        );
        let directory = std::path::absolute(directory)?;
        let mut nodes = Vec::new();
        for (index, region) in scenario
            .get_network()
            .get_node_regions()
            .into_iter()
            .enumerate()
        {
            let public_key = create_key(&directory.join(format!("node-{index}/node.key")))?;
            let (address, region) = (addresses[index].clone(), Self::format_region(region));
            nodes.push(NodeSpec {
                public_key,
                address,
                region,
            });
        }
        let mut banks = Vec::new();
        for rank in scenario.banks.all_ranks().to_range() {
            let public_key = create_key(&get_bank_key_path(&directory, BankId(rank)))?;
            let amount = Amount(scenario.banks.get_opening_balance(rank));
            let balances = vec![Money {
                amount,
                currency: Currency::EUR,
            }];
            banks.push(BankSpec::new(
                format!("bank-{rank}").parse()?,
                public_key,
                balances,
            ));
        }
        let keys = vec![create_key(&directory.join(OPERATOR_KEY_NAME))?];
        let mut spec =
            ClusterSpec::new("testbed", nodes, banks, OperatorSet { threshold: 1, keys });
        spec.id_window_s = scenario
            .cluster
            .id_window_s
            .map_or(spec.id_window_s, Into::into);
        spec.retention = scenario.cluster.pruned_log_mib.map(|mib| RetentionRule {
            keep_log_mib: Some(mib),
            ..RetentionRule::default()
        });
        let deployment = Self {
            bank_offset: BankOffset::default(),
            directory,
            cluster: ClusterFile::new(spec)?,
            preload: None,
        };
        create_file(
            &deployment.directory.join(CLUSTER_FILE_NAME),
            &deployment.cluster.to_toml(),
        )?;
        for index in 0..node_count {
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
        if scenario.cluster.preloaded_id_count > 0 {
            // No block holds the preloaded ids, so an empty node needs a snapshot however few they are.
            config.extend(toml::toml! { snapshot_lag_mib = 0 });
        }
        if let Some(mib) = scenario.cluster.pruned_log_mib {
            config.extend(toml::toml! {
                [storage]
                prune = true
                local_log_mib = mib
            });
        }
        create_file(&self.get_node_path(index, "node.toml"), &config.to_string())
    }

    pub fn open(directory: &Path, bank_offset: BankOffset) -> Result<Self> {
        let path = directory.join(CLUSTER_FILE_NAME);
        let cluster = ClusterFile::from_toml(&read_text(&path)?);
        let cluster = cluster.with_context(|| format!("invalid {}", path.display()))?;
        Ok(Self {
            bank_offset,
            directory: directory.to_owned(),
            cluster,
            preload: None,
        })
    }

    /// Waits for the nodes, and founds the ledger unless it exists. A machine without the operator's key
    /// leaves that to another one.
    pub fn found_ledger(&self) -> Result<()> {
        let key_path = self.directory.join(OPERATOR_KEY_NAME);
        if !key_path.exists() {
            return Ok(());
        }
        let key = read_key(&key_path)?;
        let found_ledger = async {
            let round = FoundingRound::new(self.cluster.clone())?;
            round.found_ledger(&[key]).await
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        match runtime.block_on(found_ledger) {
            Ok(_)
            | Err(FoundingError::FileHasUpdate { .. } | FoundingError::LedgerExists { .. }) => {
                Ok(())
            }
            Err(error) => Err(error).context("cannot found the ledger"),
        }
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
