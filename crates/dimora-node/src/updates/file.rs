//! Stores the proven updates in the data directory, since nodes cannot sign them again once their
//! keys have changed.
//!
//! Format: the version as a `u32`, then the updates as a Borsh list. The receipts protect the
//! content, and a damaged or missing file is filled again from the peers.

use std::fs::{self, File};
use std::io::{self, Write as _};
use std::path::Path;

use dimora_storage::inherit_owner;
use dimora_types::{ClusterFile, ClusterUpdate, decode, encode};

const FILE_NAME: &str = "cluster-updates";
const FORMAT_VERSION: u32 = 1;

/// Returns `cluster` with the later updates that `directory` holds.
pub fn load_updates(cluster: &ClusterFile, directory: &Path) -> ClusterFile {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return cluster.clone();
    }
    extend_from_file(cluster, &path).unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "ignoring the stored updates");
        cluster.clone()
    })
}

fn extend_from_file(cluster: &ClusterFile, path: &Path) -> io::Result<ClusterFile> {
    let (version, updates): (u32, Vec<ClusterUpdate>) =
        decode(&fs::read(path)?).map_err(io::Error::other)?;
    if version != FORMAT_VERSION {
        return Err(io::Error::other(format!(
            "format version {version} is unknown"
        )));
    }
    (cluster.extend(cluster.skip_known_updates(&updates))).map_err(io::Error::other)
}

pub fn store_updates(cluster: &ClusterFile, directory: &Path) -> io::Result<()> {
    let path = directory.join(FILE_NAME);
    let temporary_path = path.with_extension("tmp");
    let (mut file, directory) = (File::create(&temporary_path)?, File::open(directory)?);
    inherit_owner(&file, &directory)?;
    file.write_all(&encode(&(FORMAT_VERSION, cluster.updates())))?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    directory.sync_all()
}
