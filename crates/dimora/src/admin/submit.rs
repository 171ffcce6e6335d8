//! `dimora admin submit`: executes a command, and records a change of members in the cluster file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_client::{Client, ClusterContext, Verified};
use dimora_types::{
    AdminAction, AdminError, ClusterFile, Height, MAX_OPERATOR_COUNT, Operation, OperatorSet,
    Outcome, ReceiptFile, SignedCommand, Submitter,
};
use serde_json::json;

use super::checks::check_command;
use super::command_file::read_command_file;
use super::describe_action;
use super::fetch_next_sequence;
use crate::cluster::store_updates;
use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::ClientOptions;
use crate::output::{Output, print_diagnostic};
use crate::status::create_observer;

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
    /// Send `revoke-node-key` although too few nodes are known to have the new key
    #[arg(long)]
    allow_absent_nodes: bool,
    #[command(flatten)]
    client: ClientOptions,
}

impl SubmitOptions {
    pub async fn submit_command(self, output: Output) -> CommandResult {
        let context = match self.keep_cluster_file {
            true => ClusterContext::new(self.client.cluster.read()?),
            false => self.client.cluster.create_context()?,
        };
        let copies = read_copies(&self.files, &context.cluster())?;
        anyhow::ensure!(
            copies[0].action.as_era_record().is_none(),
            "the record of an era is not submitted; the nodes' owners run `dimora resume install`"
        );
        let start = self.read_next_sequence(&context, &copies[0]).await;
        create_observer(context.clone(), self.client.timeout).check_comparison()?;
        let height = find_executed_height(&copies[0], &context.cluster());
        let (client, next_sequence) = match (start, height) {
            (Ok(start), _) => start,
            // The command may have removed or renumbered its submitter, or stopped a node of the quorum.
            (Err(error), Some(height)) => {
                if self.receipt.is_some() {
                    print_diagnostic(format_args!("warning: no receipt was written: {error:#}"));
                }
                return Ok(print_result(
                    &copies[0],
                    &Ok(height),
                    &context.cluster(),
                    output,
                ));
            }
            (Err(error), None) => return Err(error),
        };
        let cluster = &client.cluster();
        let command = merge_copies(&copies, cluster);
        // An earlier number is decided, and the ledger only returns its result.
        if command.sequence >= next_sequence.value {
            (command.verify(cluster.era_id(), cluster.directory().operators())).map_err(
                |error| {
                    ExitStatus::Rejected.into_error(format!("the command was not sent: {error}"))
                },
            )?;
            let is_revocation = matches!(command.action, AdminAction::RevokeNodeKey { .. });
            if !(is_revocation && self.allow_absent_nodes) {
                let check = check_command(&copies, &next_sequence, &client);
                check.await.context("the command was not sent")?;
            }
        }
        let receipt_file = self
            .receipt
            .as_deref()
            .map(|path| OutputFile::create_private_successor(path, is_command_receipt))
            .transpose()?;

        let answer = client.execute(&Operation::Admin(command.clone())).await;
        // A node that refuses a request can have ordered it all the same.
        let answer = answer.map_err(|error| {
            ExitStatus::Unknown.into_error(format!(
                "{error}; the command has no receipt and may have executed, so submit the same \
                 file again, and do not sign it under another number"
            ))
        })?;
        let Outcome::Admin(result) = &answer.value else {
            return Err(ExitStatus::Unknown.into_error(format!(
                "the ledger's outcome is {:?}, which says nothing about the command, so submit the \
                 same file again",
                answer.value
            )));
        };

        // The ledger has answered, so a local failure must not change the exit status.
        let status = print_result(&command, result, cluster, output);
        if let Some(file) = receipt_file {
            warn_on_failure(file.commit(&serde_json::to_vec_pretty(&answer.to_receipt_file())?));
        }
        if !self.keep_cluster_file {
            let is_update = result.is_ok() && command.action.changes_directory();
            warn_on_failure(
                self.record_updates(&client, is_update.then_some(command.sequence))
                    .await,
            );
        }
        Ok(status)
    }

    async fn read_next_sequence(
        &self,
        context: &Arc<ClusterContext>,
        command: &SignedCommand,
    ) -> Result<(Client, Verified<u64>)> {
        let client = self.client.create_current_client(context.clone()).await?;
        ensure!(
            matches!(client.submitter(), Some(Submitter::Operator(_))),
            "{} is not the key of an operator",
            self.client.key.display()
        );
        let result = fetch_next_sequence(&client).await;
        if matches!(command.action, AdminAction::SetOperators(_))
            && result.as_ref().is_err_and(|error| !error.is_retryable())
        {
            // An earlier attempt may have just executed. Otherwise the error stands.
            let _ = client.wait_for_update(command.sequence).await;
        }
        Ok((client, result?))
    }

    /// Stores all updates that the nodes have supplied, so the file can have no gap.
    async fn record_updates(&self, client: &Client, awaited_sequence: Option<u64>) -> Result<()> {
        if let Some(sequence) = awaited_sequence {
            let arrival = client.wait_for_update(sequence).await;
            arrival.context("the nodes have not supplied the update of the cluster file")?;
        }
        store_updates(&client.cluster(), &self.client.cluster.cluster)
    }
}

/// Returns the exit status of `result`, even if standard output fails.
fn print_result(
    command: &SignedCommand,
    result: &Result<Height, AdminError>,
    cluster: &ClusterFile,
    output: Output,
) -> ExitStatus {
    let sequence = command.sequence;
    let description = describe_action(&command.action, cluster.directory());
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
    let printed = output.print(&report, &text);
    warn_on_failure(printed.with_context(|| format!("cannot print the result, {text:?}")));
    status
}

/// Returns the block that executed `command`, if one of the cluster file's updates proves it.
fn find_executed_height(command: &SignedCommand, cluster: &ClusterFile) -> Option<Height> {
    let mut updates = cluster.updates()[cluster.accepted_count()..].iter();
    let update = updates.find(|update| update.command.sequence == command.sequence)?;
    let receipt = update.receipt.as_ref()?;
    (update.command.compute_digest() == command.compute_digest()).then_some(receipt.height)
}

fn is_command_receipt(text: &str) -> bool {
    let file = serde_json::from_str::<ReceiptFile>(text);
    file.is_ok_and(|file| matches!(file.request.decode_operation(), Operation::Admin(_)))
}

fn warn_on_failure(result: Result<()>) {
    if let Err(error) = result {
        print_diagnostic(format_args!("warning: {error:#}; submit again to retry"));
    }
}

fn read_copies(paths: &[PathBuf], cluster: &ClusterFile) -> Result<Vec<SignedCommand>> {
    let copies = paths.iter().map(|path| read_command_file(path, cluster));
    let copies = copies.collect::<Result<Vec<_>>>()?;
    for (path, copy) in paths.iter().zip(&copies) {
        ensure!(
            copy.compute_digest() == copies[0].compute_digest(),
            "{} and {} hold different commands",
            paths[0].display(),
            path.display()
        );
    }
    Ok(copies)
}

/// Returns the operators whose signatures count for command `sequence`.
pub fn find_operators(cluster: &ClusterFile, sequence: u64) -> &OperatorSet {
    let commands = cluster.updates().iter().map(|update| &update.command);
    let mut earlier = commands.filter(|command| command.sequence < sequence).rev();
    let last_set = earlier.find_map(|command| match &command.action {
        AdminAction::SetOperators(operators) => Some(operators),
        _ => None,
    });
    last_set.unwrap_or(&cluster.spec().operators)
}

/// Returns the command with each signature of any copy that counts for it.
fn merge_copies(copies: &[SignedCommand], cluster: &ClusterFile) -> SignedCommand {
    let (era_id, operators) = (
        cluster.era_id(),
        find_operators(cluster, copies[0].sequence),
    );
    let valid = copies
        .iter()
        .flat_map(|copy| copy.find_valid_signatures(era_id, operators));
    let signatures: BTreeMap<_, _> = valid
        .map(|entry| (entry.public_key, entry.clone()))
        .collect();
    let mut signatures: Vec<_> = signatures.into_values().collect();
    let cosigners = cluster.directory().find_cosigners(&copies[0].action);
    let cosignatures: BTreeMap<_, _> = (copies.iter())
        .flat_map(|copy| copy.find_valid_signatures(era_id, &cosigners))
        .map(|entry| (entry.public_key, entry.clone()))
        .collect();
    // The cosigners' threshold leaves room for that of the operators.
    let cosigner_count = usize::from(cosigners.threshold);
    signatures.truncate(MAX_OPERATOR_COUNT - cosigner_count);
    signatures.extend(cosignatures.into_values().take(cosigner_count));
    SignedCommand {
        signatures,
        ..copies[0].clone()
    }
}
