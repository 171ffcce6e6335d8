//! The JSON file in which a founding collects its signatures.

use std::path::Path;

use anyhow::{Context as _, Result};
use dimora_types::{ClusterFile, Digest, Founding};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::admin::{check_file_header, format_signers};
use crate::files::read_text_file;
use crate::output::Output;

const FOUNDING_FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FoundingFile {
    format_version: u32,
    cluster_id: Digest,
    founding: Founding,
}

pub fn read_founding_file(path: &Path, cluster: &ClusterFile) -> Result<Founding> {
    let parse = |text: &str| {
        let file: FoundingFile = serde_json::from_str(text)?;
        let version = file.format_version;
        check_file_header(version, FOUNDING_FORMAT_VERSION, &file.cluster_id, cluster)?;
        file.founding.check_founders(cluster)?;
        anyhow::Ok(file.founding)
    };
    parse(&read_text_file(path, "founding file")?)
        .with_context(|| format!("invalid founding file {}", path.display()))
}

pub fn encode_founding_file(founding: &Founding, cluster: &ClusterFile) -> Result<Vec<u8>> {
    let file = FoundingFile {
        format_version: FOUNDING_FORMAT_VERSION,
        cluster_id: *cluster.cluster_id(),
        founding: founding.clone(),
    };
    Ok((serde_json::to_string_pretty(&file)? + "\n").into_bytes())
}

/// Prints the founders, and the operators whose signatures are valid.
pub fn print_founding(founding: &Founding, cluster: &ClusterFile, output: Output) -> Result<()> {
    let digest = founding.compute_digest();
    let signers = founding.find_signers(cluster);
    let threshold = cluster.spec().operators.threshold;
    let report = json!({
        "founders": founding.founders,
        "digest": digest,
        "signers": signers,
        "threshold": threshold,
    });
    let founder_lines: String = (founding.founders.iter())
        .map(|founder| format!("\nNode {:<6} nonce {}", founder.node, founder.nonce))
        .collect();
    let text = format!(
        "Cluster     {} ({})\n\
         Founding    start a new ledger from the opening balances; sign only if this cluster has \
         never run{founder_lines}\nDigest      {digest}\n{}",
        cluster.spec().name,
        cluster.cluster_id(),
        format_signers(&signers, threshold),
    );
    output.print(&report, text)
}
