//! `dimora ledger commands`: the administration log.
//!
//! The certified state lists each command's digest and result, so none can be omitted or altered.
//! For one that came too early it lists only the block. The content comes from the command's block, or else from the cluster file.

use std::collections::BTreeSet;

use anyhow::Result;
use clap::Args;
use dimora_gateway::export::escape_formula;
use dimora_ledger::CommandSummary;
use dimora_storage::CopyScope;
use dimora_types::{
    AdminAction, AdminError, BankId, ClusterFile, Currency, Digest, Height, PublicKey,
    SignedCommand,
};
use futures::future::try_join_all;
use serde::Serialize;

use super::format::{FormatOptions, ListItem, ListPrinter, format_csv_row};
use super::period::PeriodOptions;
use super::source::{CONCURRENT_QUERY_COUNT, LedgerSource, SourceOptions};
use crate::admin::{BankNames, describe_action, find_operators, get_action_name};
use crate::output::{Output, format_time, get_bank_name};

const UNAVAILABLE_DESCRIPTION: &str = "content not available";

#[derive(Args)]
pub struct CommandsOptions {
    /// Only actions on this bank: a name, a BIC or a member id
    #[arg(long)]
    bank: Option<String>,
    /// Only the command with this sequence number
    #[arg(long, visible_alias = "id", value_name = "NUMBER")]
    sequence: Option<u64>,
    #[command(flatten)]
    period: PeriodOptions,
    #[command(flatten)]
    format: FormatOptions,
    #[command(flatten)]
    source: SourceOptions,
}

#[derive(Serialize)]
struct CommandRow {
    sequence: u64,
    height: Option<Height>,
    time: Option<String>,
    status: &'static str,
    reason: Option<String>,
    description: String,
    actions: Vec<ActionRow>,
    digest: Digest,
    signers: BTreeSet<PublicKey>,
    /// False if some or all actions are in no block that can be read.
    is_complete: bool,
}

#[derive(Default, Serialize)]
struct ActionRow {
    action: &'static str,
    bank: Option<String>,
    amount: Option<String>,
    currency: Option<Currency>,
    reference: Option<String>,
    description: String,
}

impl CommandsOptions {
    /// A command whose time or content is unknown passes the filter that needs it.
    pub async fn print_commands(self, output: Output) -> Result<()> {
        let format = self.format.select_format(output)?;
        self.period.check_order()?;
        let source = self.source.open_source(None, CopyScope::State).await?;
        let bank = self
            .bank
            .map(|alias| source.find_bank(&alias))
            .transpose()?;
        let period = self.period.compute_period(&source).await?;
        let era_commands = list_era_commands(&source);
        let read_row = async |mut summary: CommandSummary| {
            if let (None, Some(height)) = (summary.time, summary.height) {
                summary.time = source.read_block_time(height).await?;
            }
            if (summary.height).is_some_and(|height| !period.may_contain(height, summary.time)) {
                return Ok(None);
            }
            if summary.is_early() {
                source.complete_early_command(&mut summary).await?;
            }
            let command = read_command(&source, &era_commands, &summary).await?;
            let row = CommandRow::build(summary, command.as_ref(), bank, &source);
            anyhow::Ok(
                Some(row)
                    .filter(|row| bank.is_none() || !row.is_complete || !row.actions.is_empty()),
            )
        };
        let summaries = (source.extract.list_commands()).filter(|summary| {
            self.sequence
                .is_none_or(|sequence| sequence == summary.sequence)
        });
        let mut printer =
            ListPrinter::new::<CommandRow>(format, source.extract.certificate().header.height);
        // No query is in flight while a slow reader blocks standard output, since it would time out.
        for group in Vec::from_iter(summaries).chunks(CONCURRENT_QUERY_COUNT) {
            let rows = try_join_all(group.iter().cloned().map(&read_row)).await?;
            (rows.iter().flatten()).try_for_each(|row| printer.print_item(row))?;
        }
        printer.finish_list::<CommandRow>()
    }
}

/// Returns the commands in the records of all eras. The certified state has the keys of the sealed ones.
fn list_era_commands(source: &LedgerSource) -> Vec<SignedCommand> {
    let mut commands = Vec::new();
    for era in source.cluster.committee().eras().iter().rev() {
        let summary = (source.extract.list_commands()).find(|summary| summary.digest == era.id);
        let sealing_key = summary.and_then(|summary| summary.sealing_key);
        match era.record.open_commands(sealing_key.as_ref()) {
            Some(opened) => commands.extend(opened),
            None => commands.extend(era.record.list_commands()),
        }
    }
    commands
}

async fn read_command(
    source: &LedgerSource,
    era_commands: &[SignedCommand],
    summary: &CommandSummary,
) -> Result<Option<SignedCommand>> {
    let is_same = |command: &SignedCommand| {
        command.sequence == summary.sequence && command.compute_digest() == summary.digest
    };
    let eras = source.cluster.committee().eras();
    let repeated = era_commands.iter().find(|it| is_same(it)).cloned();
    // No block holds the commands that the start of an era has executed or skipped.
    let is_from_era = repeated.is_some()
        || eras.iter().any(|era| era.id == summary.digest)
        || summary.error == Some(AdminError::SkippedByEra);
    // An early command's digest is unknown if the nodes have lost the outcomes of its block.
    if let Some(height) = summary
        .height
        .filter(|_| !is_from_era && !summary.is_early())
        && let Some(command) = source.read_command(height, summary.digest).await?
    {
        return Ok(Some(command));
    }
    let updates = source.cluster.spec().updates.iter();
    let mut listed = updates
        .map(|update| &update.command)
        .filter(|it| is_same(it));
    Ok(repeated.or_else(|| listed.next().cloned()))
}

fn find_signers(command: &SignedCommand, cluster: &ClusterFile) -> BTreeSet<PublicKey> {
    let operators = find_operators(cluster, command.sequence);
    let eras = cluster.committee().eras().iter();
    (eras.flat_map(|era| command.find_signers(&era.id, operators))).collect()
}

impl CommandRow {
    fn build(
        summary: CommandSummary,
        command: Option<&SignedCommand>,
        bank: Option<BankId>,
        source: &LedgerSource,
    ) -> Self {
        let directory = source.extract.directory();
        let list_rows = |command: &SignedCommand| {
            let names = BankNames::new(&command.action, directory);
            let rows = command.action.list_actions().filter_map(|action| {
                let affected = names.find_bank(action, summary.error.is_none());
                let name = affected.map(|bank| get_bank_name(directory, bank));
                (bank.is_none() || bank == affected).then(|| ActionRow::build(action, name, &names))
            });
            rows.collect()
        };
        Self {
            sequence: summary.sequence,
            height: summary.height,
            time: summary.time.map(format_time),
            status: if summary.error.is_some() {
                "rejected"
            } else {
                "executed"
            },
            description: command.map_or(UNAVAILABLE_DESCRIPTION.to_owned(), |it| {
                describe_action(&it.action, directory)
            }),
            actions: command.map(list_rows).unwrap_or_default(),
            reason: summary.error.map(|error| error.to_string()),
            digest: summary.digest,
            signers: (command.map(|it| find_signers(it, &source.cluster))).unwrap_or_default(),
            is_complete: command.is_some_and(|it| !it.action.is_redacted()),
        }
    }
}

impl ActionRow {
    fn build(action: &AdminAction, bank: Option<String>, names: &BankNames) -> Self {
        let change = action.as_account_change();
        Self {
            action: get_action_name(action),
            bank,
            amount: change.map(|it| it.money.amount.format(it.money.currency)),
            currency: change.map(|it| it.money.currency),
            reference: change.and_then(|it| it.reference).map(|it| it.to_string()),
            description: names.describe_action(action),
        }
    }
}

fn format_cell(value: Option<&impl ToString>) -> String {
    escape_formula(&value.map(ToString::to_string).unwrap_or_default()).into_owned()
}

impl ListItem for CommandRow {
    const LIST_NAME: &'static str = "commands";
    const CSV_HEADER: &'static str = "sequence,height,time,status,reason,action,bank,amount,\
        currency,reference,description,digest,signers";

    fn format_text(&self) -> String {
        let mut text = format!("Command {} {}", self.sequence, self.status);
        text.extend(self.height.map(|height| format!(" in block {height}")));
        text.extend(self.time.as_ref().map(|time| format!(" at {time}")));
        text += &format!(": {}\n", self.description);
        let actions = self
            .actions
            .iter()
            .filter(|it| it.description != self.description);
        text.extend(actions.map(|action| format!("  {}\n", action.description)));
        text.extend(
            self.reason
                .as_ref()
                .map(|reason| format!("  reason: {reason}\n")),
        );
        text.extend(
            self.signers
                .iter()
                .map(|key| format!("  signed by {key}\n")),
        );
        text
    }

    /// Returns one row per action.
    fn format_csv(&self) -> String {
        let placeholder = ActionRow {
            description: UNAVAILABLE_DESCRIPTION.to_owned(),
            ..ActionRow::default()
        };
        let signers: Vec<_> = self.signers.iter().map(PublicKey::to_string).collect();
        let actions = self
            .actions
            .iter()
            .chain((!self.is_complete).then_some(&placeholder));
        let rows = actions.map(|action| {
            format_csv_row(&[
                self.sequence.to_string(),
                format_cell(self.height.as_ref()),
                format_cell(self.time.as_ref()),
                self.status.to_owned(),
                format_cell(self.reason.as_ref()),
                action.action.to_owned(),
                format_cell(action.bank.as_ref()),
                format_cell(action.amount.as_ref()),
                format_cell(action.currency.as_ref()),
                format_cell(action.reference.as_ref()),
                format_cell(Some(&action.description)),
                self.digest.to_string(),
                signers.join(" "),
            ])
        });
        rows.collect()
    }
}
