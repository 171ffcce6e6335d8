//! The JSON file in which a command collects its signatures.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use dimora_types::{AdminAction, ClusterFile, Digest, PublicKey, SealingKey, SignedCommand};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::cut_off::format_next_close;
use super::describe_action;
use super::review::Review;
use crate::files::read_text_file;
use crate::output::Output;

const COMMAND_FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandFile {
    format_version: u32,
    cluster_id: Digest,
    pub command: SignedCommand,
    /// Opens the sealed commands of a record. It never enters the cluster file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealing_key: Option<SealingKey>,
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
    Ok(CommandFile::read(path, cluster)?.command)
}

impl CommandFile {
    pub fn new(
        command: SignedCommand,
        sealing_key: Option<SealingKey>,
        cluster: &ClusterFile,
    ) -> Self {
        Self {
            format_version: COMMAND_FORMAT_VERSION,
            cluster_id: *cluster.cluster_id(),
            command,
            sealing_key,
        }
    }

    pub fn read(path: &Path, cluster: &ClusterFile) -> Result<Self> {
        Self::parse(&read_text_file(path, "command file")?, cluster)
            .with_context(|| format!("invalid command file {}", path.display()))
    }

    fn parse(text: &str, cluster: &ClusterFile) -> Result<Self> {
        let file: Self = serde_json::from_str(text)?;
        check_file_header(
            file.format_version,
            COMMAND_FORMAT_VERSION,
            &file.cluster_id,
            cluster,
        )?;
        let action = &file.command.action;
        ensure!(
            !action.is_redacted(),
            "its batch is redacted, so it does not show the actions on accounts"
        );
        ensure!(
            (action.as_era_record())
                .is_none_or(|record| record.open_commands(file.sealing_key.as_ref()).is_some()),
            "its sealing_key does not open the record's sealed commands"
        );
        Ok(file)
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok((serde_json::to_string_pretty(self)? + "\n").into_bytes())
    }

    /// Prints the action, and the operators whose signatures are valid.
    pub fn print_command(&self, cluster: &ClusterFile, output: Output) -> Result<()> {
        let command = &self.command;
        let (directory, cluster_id) = (cluster.directory(), cluster.cluster_id());
        let (sequence, digest) = (command.sequence, command.compute_digest());
        let description = describe_action(&command.action, directory);
        let signers = command.find_signers(cluster.era_id(), directory.operators());
        let threshold = directory.operators().threshold;
        let review = Review::build(&command.action, self.sealing_key.as_ref(), directory);
        let next_close = match &command.action {
            AdminAction::SetCutOff(cut_off) if cut_off.is_valid() => {
                Some(format_next_close(cut_off))
            }
            _ => None,
        };
        let report = json!({
            "sequence": sequence,
            "action": command.action,
            "description": description,
            "review": review,
            "next_close": next_close,
            "digest": digest,
            "signers": signers,
            "threshold": threshold,
        });
        let text = format!(
            "Cluster     {} ({cluster_id})\nCommand {sequence:<3} {description}\n{}{}Digest      {digest}\n{}",
            cluster.spec().name,
            review.as_ref().map(Review::format_text).unwrap_or_default(),
            next_close.map_or(String::new(), |time| format!("Next close  {time}\n")),
            format_signers(&signers, threshold),
        );
        output.print(&report, text)
    }
}

pub fn format_signers(signers: &BTreeSet<PublicKey>, threshold: u8) -> String {
    let key_lines: String = (signers.iter())
        .map(|key| format!("\n            {key}"))
        .collect();
    let valid_count = signers.len();
    format!("Signatures  {valid_count} valid, {threshold} required{key_lines}")
}
