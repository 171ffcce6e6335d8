//! `dimora admin submit`: executes a command, and records a change of members in the cluster file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use dimora_types::{ClusterFile, Operation, Outcome, SignedCommand, Submitter};
use serde_json::json;

use super::action::describe_action;
use super::command_file::read_command_file;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::ClientOptions;
use crate::output::{Output, print_diagnostic};

#[derive(Args)]
pub struct SubmitOptions {
    /// The command file, or several copies of it that different operators have signed
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Write the receipt to this file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Do not record a change of members in the cluster file
    #[arg(long)]
    keep_cluster_file: bool,
    #[command(flatten)]
    client: ClientOptions,
}

impl SubmitOptions {
    pub async fn submit_command(self, output: Output) -> CommandResult {
        let client = self.client.create_client()?;
        let is_operator = matches!(client.submitter(), Some(Submitter::Operator(_)));
        ensure!(
            is_operator,
            "{} is not the key of an operator",
            self.client.key.display()
        );
        let cluster = &client.cluster();
        let command = merge_copies(&self.files, cluster)?;
        let is_recorded = cluster
            .spec()
            .updates
            .iter()
            .any(|each| each.compute_digest() == command.compute_digest());
        // A recorded command may have been signed by operators that have been replaced since.
        if !is_recorded {
            let verification =
                command.verify(cluster.cluster_id(), cluster.directory().operators());
            verification.map_err(|error| ExitStatus::Rejected.into_error(error))?;
        }
        let receipt_file = self
            .receipt
            .as_deref()
            .map(OutputFile::create)
            .transpose()?;

        let answer = client.execute(&Operation::Admin(command.clone())).await;
        let answer = answer.context("the command has no receipt; it is safe to submit it again")?;
        let Outcome::Admin(result) = &answer.value else {
            bail!(
                "the ledger's outcome is not that of a command: {:?}",
                answer.value
            );
        };
        let (sequence, description) = (
            command.sequence,
            describe_action(&command.action, cluster.directory()),
        );
        let (report, text, status) = match result {
            Ok(height) => (
                json!({ "sequence": sequence, "status": "executed", "height": height }),
                format!("Command {sequence} executed in block {height}: {description}"),
                ExitStatus::Success,
            ),
            Err(error) => (
                json!({ "sequence": sequence, "status": "rejected", "reason": error.to_string() }),
                format!("Command {sequence} rejected: {error}"),
                ExitStatus::Rejected,
            ),
        };
        output.print(&report, text)?;

        // The ledger has answered, so a local failure must not change the exit status.
        if let Some(file) = receipt_file {
            warn_on_failure(file.commit(&serde_json::to_vec_pretty(&answer.to_receipt_file())?));
        }
        if result.is_ok()
            && command.action.changes_directory()
            && !is_recorded
            && !self.keep_cluster_file
        {
            warn_on_failure(record_update(
                &self.client.cluster.cluster,
                cluster,
                command,
            ));
        }
        Ok(status)
    }
}

fn warn_on_failure(result: Result<()>) {
    if let Err(error) = result {
        print_diagnostic(format_args!("warning: {error:#}; submit again to retry"));
    }
}

/// Returns the command of `paths`, with each valid signature that any of them has.
fn merge_copies(paths: &[PathBuf], cluster: &ClusterFile) -> Result<SignedCommand> {
    let mut merged = read_command_file(&paths[0], cluster)?;
    let mut signatures = BTreeMap::new();
    for path in paths {
        let copy = read_command_file(path, cluster)?;
        let is_same = copy.compute_digest() == merged.compute_digest();
        ensure!(
            is_same,
            "{} and {} hold different commands",
            paths[0].display(),
            path.display()
        );
        let valid =
            copy.find_valid_signatures(cluster.cluster_id(), cluster.directory().operators());
        signatures.extend(valid.map(|entry| (entry.public_key, entry.clone())));
    }
    merged.signatures = signatures.into_values().collect();
    Ok(merged)
}

fn record_update(path: &Path, cluster: &ClusterFile, command: SignedCommand) -> Result<()> {
    let mut spec = cluster.spec().clone();
    let index = spec
        .updates
        .partition_point(|update| update.sequence < command.sequence);
    spec.updates.insert(index, command);
    let updated = ClusterFile::new(spec).with_context(|| {
        format!(
            "{} is not updated, because it lacks an earlier command",
            path.display()
        )
    })?;
    OutputFile::create(&path.canonicalize()?)?.commit(updated.to_toml().as_bytes())?;
    print_diagnostic(format_args!(
        "Updated {}; give the members a copy.",
        path.display()
    ));
    Ok(())
}
