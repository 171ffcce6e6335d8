//! `node.toml`. Relative paths start at the file's directory, and an unknown key is an error.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use dimora_storage::Retention;
use dimora_types::{
    ClusterFile, ClusterFileError, Digest, KeyError, NodeId, PublicKey, SecretKey, TomlError,
    is_socket_address, parse_toml,
};
use serde::{Deserialize, Serialize};

use crate::config::{BankLimits, LogFormat, NodeConfig};

/// Node `i` serves HTTP on this loopback port plus `i`, unless `http_address` is set.
const DEFAULT_HTTP_BASE_PORT: u16 = 9640;

/// About three days of average traffic.
const DEFAULT_LOCAL_LOG_MIB: u32 = 100 << 10;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("{} is not a valid node configuration: {cause}", path.display())]
    NodeFile { path: PathBuf, cause: TomlError },
    #[error("{} is not a valid cluster file: {cause}", path.display())]
    ClusterFile {
        path: PathBuf,
        cause: Box<ClusterFileError>,
    },
    #[error("{}: {cause}", path.display())]
    KeyFile { path: PathBuf, cause: KeyError },
    #[error("{0} has mode {mode:03o}, so other users can access it: run `chmod 600 {0}`", path.display())]
    KeyFileMode { path: PathBuf, mode: u32 },
    #[error(
        "the cluster file has no node with the public key {0}; for a new key, run `dimora cluster update`"
    )]
    UnknownKey(PublicKey),
    #[error("[storage] takes either `archive_directory`, or `prune = true` with `local_log_mib`")]
    Retention,
    #[error("[peer_addresses] {node} = {address:?} needs the index of another node, and host:port")]
    PeerAddress { node: NodeId, address: String },
}

/// The content of `node.toml`. An absent value keeps the default of [`NodeConfig::new`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub cluster_file: PathBuf,
    /// The digest under which the cluster file's updates without receipts count.
    pub accept_updates: Option<Digest>,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// The default is the node's address in the cluster file.
    pub listen_address: Option<String>,
    /// The default is `127.0.0.1`, at port 9640 plus the node's index.
    pub http_address: Option<SocketAddr>,
    pub log_format: Option<LogFormat>,
    pub client_thread_count: Option<NonZeroUsize>,
    pub verifier_thread_count: Option<NonZeroUsize>,
    pub catch_up_mib_per_s: Option<NonZeroU32>,
    pub snapshot_lag_mib: Option<u32>,
    /// By node index: an address to dial before those of the cluster file and the ledger.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<u8, String>,
    pub bank_limits: Option<BankLimits>,
    pub storage: Option<StorageTable>,
}

/// The `[storage]` table. By default every block stays in the data directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageTable {
    /// Sealed segments beyond `local_log_mib` move here.
    pub archive_directory: Option<PathBuf>,
    /// Sealed segments beyond `local_log_mib` are deleted.
    pub prune: bool,
    pub local_log_mib: Option<u32>,
    pub segment_kib: Option<NonZeroU32>,
    pub checkpoint_operation_count: Option<NonZeroU32>,
    pub id_filter_mib: Option<u32>,
    pub scrub_mib_per_s: Option<NonZeroU32>,
}

impl StorageTable {
    pub fn apply_to(
        self,
        config: &mut NodeConfig,
        base_directory: &Path,
    ) -> Result<(), ConfigError> {
        if let Some(kib) = self.segment_kib {
            config.storage.segment_bytes = u64::from(kib.get()) << 10;
        }
        if let Some(count) = self.checkpoint_operation_count {
            config.storage.checkpoint_transfer_count = count.get().into();
        }
        let local_bytes = u64::from(self.local_log_mib.unwrap_or(DEFAULT_LOCAL_LOG_MIB)) << 20;
        let local_segment_count = (local_bytes / config.storage.segment_bytes) as usize;
        config.retention = match (self.prune, &self.archive_directory, self.local_log_mib) {
            (false, None, None) => Retention::KeepAll,
            (false, Some(_), _) => Retention::Archive {
                local_segment_count,
            },
            (true, None, Some(_)) => Retention::Prune {
                local_segment_count,
            },
            _ => return Err(ConfigError::Retention),
        };
        config.archive_directory = self.archive_directory.map(|path| base_directory.join(path));
        if let Some(mib) = self.id_filter_mib {
            config.storage.id_filter_bytes = u64::from(mib) << 20;
        }
        if let Some(mib_per_s) = self.scrub_mib_per_s {
            config.scrub_bytes_per_s = u64::from(mib_per_s.get()) << 20;
        }
        Ok(())
    }
}

impl NodeFile {
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Reads the files that `self` names, relative to `base_directory`.
    fn resolve(self, base_directory: &Path) -> Result<NodeConfig, ConfigError> {
        let cluster =
            read_cluster_file(&base_directory.join(self.cluster_file), self.accept_updates)?;
        let key = read_key_file(&base_directory.join(self.key_file))?;
        let data_directory = base_directory.join(self.data_directory);
        let mut config = NodeConfig::new(Arc::new(cluster), key, data_directory)?;

        let default_port = DEFAULT_HTTP_BASE_PORT + u16::from(config.node.0);
        let default_http_address = (Ipv4Addr::LOCALHOST, default_port).into();
        config.http_address = Some(self.http_address.unwrap_or(default_http_address));
        config.listen_address = self.listen_address.unwrap_or(config.listen_address);
        config.log_format = self.log_format.unwrap_or(config.log_format);
        config.bank_limits = self.bank_limits.unwrap_or(config.bank_limits);
        for (index, address) in self.peer_addresses {
            let node = NodeId(index);
            let is_peer = node != config.node && config.cluster.committee().get_key(node).is_some();
            if !is_peer || !is_socket_address(&address) {
                return Err(ConfigError::PeerAddress { node, address });
            }
            config.peer_addresses.insert(node, address);
        }
        if let Some(thread_count) = self.client_thread_count {
            config.client_thread_count = thread_count;
        }
        if let Some(thread_count) = self.verifier_thread_count {
            config.verifier_thread_count = thread_count;
        }
        if let Some(mib) = self.snapshot_lag_mib {
            config.snapshot_lag_bytes = u64::from(mib) << 20;
        }
        if let Some(mib_per_s) = self.catch_up_mib_per_s {
            config.catch_up_bytes_per_s = u64::from(mib_per_s.get()) << 20;
        }
        self.storage
            .unwrap_or_default()
            .apply_to(&mut config, base_directory)?;
        Ok(config)
    }
}

impl NodeConfig {
    /// Reads the `node.toml` at `path`, and the cluster file and the key file that it names.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let file: NodeFile =
            parse_toml(&read_text(path)?).map_err(|cause| ConfigError::NodeFile {
                path: path.to_owned(),
                cause,
            })?;
        Ok(Self {
            ledger_marker_path: Some(path.with_extension("started")),
            ..file.resolve(path.parent().unwrap_or(Path::new("")))?
        })
    }
}

fn read_text(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|cause| ConfigError::Read {
        path: path.to_owned(),
        cause,
    })
}

fn read_cluster_file(
    path: &Path,
    accepted_digest: Option<Digest>,
) -> Result<ClusterFile, ConfigError> {
    let mut result = ClusterFile::from_toml(&read_text(path)?);
    if let Some(digest) = accepted_digest {
        result = result.and_then(|cluster| cluster.accept_updates(&digest));
    }
    result.map_err(|cause| ConfigError::ClusterFile {
        path: path.to_owned(),
        cause: Box::new(cause),
    })
}

fn read_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    let key = SecretKey::from_text(&read_text(path)?).map_err(|cause| ConfigError::KeyFile {
        path: path.to_owned(),
        cause,
    })?;
    let metadata = fs::metadata(path).map_err(|cause| ConfigError::Read {
        path: path.to_owned(),
        cause,
    })?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(ConfigError::KeyFileMode {
            path: path.to_owned(),
            mode,
        });
    }
    Ok(key)
}
