//! The JSON file in which a command collects its signatures.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use dimora_types::{AdminAction, ClusterFile, Digest, SignedCommand};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::currencies::list_later_currencies;
use super::description::describe_action;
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

pub fn read_command_file(path: &Path, cluster: &ClusterFile) -> Result<SignedCommand> {
    let parse = |text: &str| {
        let CommandFile {
            format_version,
            cluster_id,
            command,
        } = serde_json::from_str(text)?;
        ensure!(
            format_version == COMMAND_FORMAT_VERSION,
            "format_version is {format_version}, and this program reads {COMMAND_FORMAT_VERSION}"
        );
        let expected = cluster.cluster_id();
        ensure!(
            cluster_id == *expected,
            "it is for cluster {cluster_id}, not for cluster {expected}"
        );
        if let AdminAction::Batch(batch) = &command.action {
            // A signature would also be valid for the amounts that the signer cannot see.
            ensure!(!batch.is_redacted(), "its actions on accounts are redacted");
            batch.check_structure()?;
        }
        Ok(command)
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
    let review = Review::new(&command.action, directory);
    let later_currencies = list_later_currencies(&command.action, cluster);
    let (action_lines, mut total_lines) = match command.action {
        AdminAction::Batch(_) => (review.format_actions(), review.format_totals()),
        _ => Default::default(),
    };
    for currency in &later_currencies {
        total_lines += &format!(
            "Check       {currency} is not a founding currency, so this may be its first use\n"
        );
    }
    let report = json!({
        "review": review,
        "later_currencies": later_currencies,
        "sequence": sequence,
        "action": command.action,
        "description": description,
        "digest": digest,
        "signers": signers,
        "threshold": threshold,
    });
    let signer_lines: String = signers
        .iter()
        .map(|key| format!("\n            {key}"))
        .collect();
    let text = format!(
        "{action_lines}Cluster     {} ({cluster_id})\nCommand {sequence:<3} {description}\n\
         {total_lines}Digest      {digest}\n\
         Signatures  {} valid, {threshold} required{signer_lines}",
        cluster.spec().name,
        signers.len(),
    );
    output.print(&report, text)
}
