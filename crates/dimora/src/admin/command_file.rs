//! The JSON file in which a command collects its signatures.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use dimora_types::{ClusterFile, Digest, PublicKey, SignedCommand};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::describe_action;
use super::review::Review;
use crate::files::read_text_file;
use crate::output::Output;

const COMMAND_FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CommandFile {
    format_version: u32,
    cluster_id: Digest,
    command: SignedCommand,
}

/// Checks the `format_version` and the `cluster_id` of a file that operators sign.
pub fn check_file_header(
    format_version: u32,
    expected_version: u32,
    cluster_id: &Digest,
    cluster: &ClusterFile,
) -> Result<()> {
    ensure!(
        format_version == expected_version,
        "format_version is {format_version}, and this program reads {expected_version}"
    );
    let expected_id = cluster.cluster_id();
    ensure!(
        cluster_id == expected_id,
        "it is for cluster {cluster_id}, not for cluster {expected_id}"
    );
    Ok(())
}

pub fn read_command_file(path: &Path, cluster: &ClusterFile) -> Result<SignedCommand> {
    let parse = |text: &str| {
        let CommandFile {
            format_version,
            cluster_id,
            command,
        } = serde_json::from_str(text)?;
        check_file_header(format_version, COMMAND_FORMAT_VERSION, &cluster_id, cluster)?;
        ensure!(
            !command.action.is_redacted(),
            "its batch is redacted, so it does not show the actions on accounts"
        );
        anyhow::Ok(command)
    };
    parse(&read_text_file(path, "command file")?)
        .with_context(|| format!("invalid command file {}", path.display()))
}

pub fn encode_command_file(command: &SignedCommand, cluster: &ClusterFile) -> Result<Vec<u8>> {
    let file = CommandFile {
        format_version: COMMAND_FORMAT_VERSION,
        cluster_id: *cluster.cluster_id(),
        command: command.clone(),
    };
    Ok((serde_json::to_string_pretty(&file)? + "\n").into_bytes())
}

/// Prints the action, and the operators whose signatures are valid.
pub fn print_command(command: &SignedCommand, cluster: &ClusterFile, output: Output) -> Result<()> {
    let (directory, cluster_id) = (cluster.directory(), cluster.cluster_id());
    let (sequence, digest) = (command.sequence, command.compute_digest());
    let description = describe_action(&command.action, directory);
    let signers = command.find_signers(cluster.era_id(), directory.operators());
    let threshold = directory.operators().threshold;
    let review = Review::build(&command.action, directory);
    let report = json!({
        "sequence": sequence,
        "action": command.action,
        "description": description,
        "review": review,
        "digest": digest,
        "signers": signers,
        "threshold": threshold,
    });
    let text = format!(
        "Cluster     {} ({cluster_id})\nCommand {sequence:<3} {description}\n{}Digest      {digest}\n{}",
        cluster.spec().name,
        review.as_ref().map(Review::format_text).unwrap_or_default(),
        format_signers(&signers, threshold),
    );
    output.print(&report, text)
}

pub fn format_signers(signers: &BTreeSet<PublicKey>, threshold: u8) -> String {
    let key_lines: String = (signers.iter())
        .map(|key| format!("\n            {key}"))
        .collect();
    let valid_count = signers.len();
    format!("Signatures  {valid_count} valid, {threshold} required{key_lines}")
}
