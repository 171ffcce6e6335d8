//! `dimora watchdog`: the replacements of the master's primary, and their evidence.
//!
//! Evidence is shown only if f+1 nodes return the same item, which makes it the ledger's, and only
//! for views that have ended, since rule version 1 recorded it before that.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use clap::{Args, Subcommand};
use dimora_client::Client;
use dimora_types::{ClusterFile, Committee, Evidence, Timestamp, View};
use dimora_watchdog::{EvidenceFile, Verdict, explain_verdict};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::files::OutputFile;
use crate::options::{ClusterOptions, parse_duration};
use crate::output::{Output, format_bank, format_time, print_text};
use crate::status::{create_observer, fetch_status};

pub const HISTORY_EXAMPLE: &str = "Example:\n  dimora watchdog history --cluster demo/cluster.toml";

/// The ledger records evidence within about a second of the view's end, unless it waits for
/// missing endorsements.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum Command {
    /// List the latest replacements
    #[command(after_help = HISTORY_EXAMPLE)]
    History {
        /// The number of views to list
        #[arg(long, default_value_t = 20)]
        count: u64,
        #[command(flatten)]
        options: Options,
    },
    /// Say who was replaced, under which rule, who measured what and which banks were held
    #[command(after_help = "Example:\n  dimora watchdog explain 0 --cluster demo/cluster.toml")]
    Explain {
        /// The view that ended, as `history` lists it
        view: u64,
        #[command(flatten)]
        options: Options,
    },
    /// Write a replacement's evidence as JSON, for `dimora verify evidence`
    #[command(
        after_help = "Example:\n  dimora watchdog export 0 --cluster demo/cluster.toml > evidence.json"
    )]
    Export {
        /// The view that ended, as `history` lists it
        view: u64,
        /// Write to this file instead of standard output
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The longest wait for each node
    #[arg(long, value_name = "DURATION", default_value = "2s", value_parser = parse_duration)]
    timeout: Duration,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::History { count, options } => print_history(&options, count, output).await?,
            Self::Explain { view, options } => {
                let (client, file) = fetch_ended_view(&options, View(view)).await?;
                output.print(
                    &file.verdict,
                    format_verdict(&file.verdict, &client.cluster()),
                )?;
            }
            Self::Export {
                view,
                output: path,
                options,
            } => {
                let (client, mut file) = fetch_ended_view(&options, View(view)).await?;
                attest_evidence(&client, &mut file).await?;
                let text = serde_json::to_string(&file)? + "\n";
                match path {
                    Some(path) => OutputFile::create_private(&path)?.commit(text.as_bytes())?,
                    None => print_text(text)?,
                }
            }
        }
        Ok(ExitStatus::Success)
    }
}

pub fn format_verdict(verdict: &Verdict, cluster: &ClusterFile) -> String {
    explain_verdict(verdict, |bank| format_bank(cluster, bank))
}

async fn print_history(options: &Options, count: u64, output: Output) -> Result<()> {
    let (client, current_view) = connect_observer(options).await?;
    let cluster = &client.cluster();
    let committee = cluster.committee();
    let mut entries = Vec::new();
    let mut lines = vec![match current_view.0 {
        0 => "No master primary has been replaced.".to_owned(),
        _ => format!(
            "{:<6}{:<26}{:<11}{:<14}worst bank",
            "view", "time", "primary", "rule"
        ),
    }];
    for view in (current_view.0.saturating_sub(count)..current_view.0).map(View) {
        let verdict = wait_for_evidence(&client, view, current_view)
            .await?
            .map(|file| file.verdict);
        let [old_primary, new_primary] =
            [view, view.next()].map(|view| committee.get_master_primary(view));
        let time = match verdict.as_ref().and_then(|verdict| verdict.time) {
            Some(time) => Some(time),
            None => fetch_takeover_time(&client, view).await,
        };
        let time = time.map(format_time);
        let rule = verdict.as_ref().map(|verdict| verdict.rule.to_string());
        let banks = verdict.iter().flat_map(|verdict| &verdict.banks);
        let worst_bank = banks.map(|bank| format_bank(cluster, *bank)).next();
        let [time_cell, rule_cell, bank_cell] =
            [&time, &rule, &worst_bank].map(|cell| cell.as_deref().unwrap_or("-"));
        let primaries = format!("{old_primary} -> {new_primary}");
        lines.push(format!(
            "{view:<6}{time_cell:<26}{primaries:<11}{rule_cell:<14}{bank_cell}"
        ));
        entries.push(json!({
            "view": view,
            "time": time,
            "old_primary": old_primary,
            "new_primary": new_primary,
            "rule": rule,
            "worst_bank": worst_bank,
        }));
    }
    output.print(&entries, lines.join("\n"))
}

/// Returns the time of the first block after `view`, if f+1 nodes hold that block and agree.
async fn fetch_takeover_time(client: &Client, view: View) -> Option<Timestamp> {
    let cluster = client.cluster();
    let committee = cluster.committee();
    let mut queries: FuturesUnordered<_> = (committee.nodes())
        .map(|node| client.get_takeover_time(node, view))
        .collect();
    let mut times = Vec::new();
    while let Some(result) = queries.next().await {
        let Ok(time) = result else { continue };
        times.push(time);
        if times.iter().filter(|it| **it == time).count() >= committee.weak_quorum() {
            return Some(time);
        }
    }
    None
}

/// Returns a client and the master's current view.
async fn connect_observer(options: &Options) -> Result<(Client, View)> {
    let client = create_observer(options.cluster.create_context()?, options.timeout);
    let view = fetch_status(&client).await.view;
    client.check_comparison()?;
    let view =
        view.ok_or_else(|| ExitStatus::Unknown.into_error("too few nodes report their view"))?;
    Ok((client, view))
}

async fn fetch_ended_view(options: &Options, view: View) -> Result<(Client, EvidenceFile)> {
    let (client, current_view) = connect_observer(options).await?;
    ensure!(
        view < current_view,
        "view {view} has not ended: the current view is {current_view}"
    );
    let file = wait_for_evidence(&client, view, current_view)
        .await?
        .ok_or_else(|| {
            ExitStatus::Unknown
                .into_error(format!("the ledger holds no evidence for view {view} yet"))
        })?;
    Ok((client, file))
}

/// Like [`fetch_evidence`], but the evidence of the view that ended last may still be to come.
async fn wait_for_evidence(
    client: &Client,
    view: View,
    current_view: View,
) -> Result<Option<EvidenceFile>> {
    let deadline = Instant::now() + RECORDING_TIMEOUT;
    loop {
        let result = fetch_evidence(client, view).await;
        if matches!(result, Ok(Some(_))) || view.next() < current_view || Instant::now() >= deadline
        {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Adds the attestations of f+1 nodes. Those that have just returned the evidence refuse until they
/// have seen agreement on its block.
async fn attest_evidence(client: &Client, file: &mut EvidenceFile) -> Result<()> {
    let (cluster, view) = (client.cluster(), file.evidence.view);
    let deadline = Instant::now() + RECORDING_TIMEOUT;
    let fetch_attestation = async |node| loop {
        let result = client.get_attestation(node, view).await;
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let committee = cluster.committee();
    let mut queries: FuturesUnordered<_> = committee.nodes().map(fetch_attestation).collect();
    while let Some(result) = queries.next().await {
        if result.is_ok_and(|attestation| file.add_attestation(attestation, committee)) {
            return Ok(());
        }
    }
    Err(ExitStatus::Unknown.into_error(format!(
        "fewer than {} nodes attest the evidence for view {view}",
        committee.weak_quorum()
    )))
}

/// Returns the first confirmed answer, which may be that there is no evidence.
pub async fn fetch_evidence(client: &Client, view: View) -> Result<Option<EvidenceFile>> {
    let cluster = client.cluster();
    let committee = cluster.committee();
    let mut queries: FuturesUnordered<_> = committee
        .nodes()
        .map(|node| client.get_evidence(node, view))
        .collect();
    let mut answers: Vec<Option<Evidence>> = Vec::new();
    while let Some(result) = queries.next().await {
        let Ok(page) = result else { continue };
        let answer = page
            .into_iter()
            .next()
            .filter(|evidence| evidence.view == view);
        if is_answer_confirmed(&answer, &answers, committee) {
            let file = answer
                .map(|evidence| EvidenceFile::new(evidence, committee))
                .transpose();
            return file.with_context(|| {
                format!("the evidence for view {view} does not match the cluster file")
            });
        }
        answers.push(answer);
    }
    let (count, required, quorum) = (answers.len(), committee.weak_quorum(), committee.quorum());
    Err(ExitStatus::Unknown.into_error(format!(
        "{count} nodes answered for view {view}, and {required} must agree on evidence, or {quorum} on none"
    )))
}

/// Evidence needs f+1 nodes. That there is none needs 2f+1, since a correct node may lack an item
/// that the ledger has.
fn is_answer_confirmed(
    answer: &Option<Evidence>,
    earlier_answers: &[Option<Evidence>],
    committee: &Committee,
) -> bool {
    let required_count = match answer {
        Some(_) => committee.weak_quorum(),
        None => committee.quorum(),
    };
    earlier_answers.iter().filter(|it| *it == answer).count() + 1 >= required_count
}

#[cfg(test)]
mod tests {
    use dimora_types::{Digest, Proof, SecretKey};

    use super::*;

    #[test]
    fn hostile_node_and_lagging_node_cannot_hide_evidence() {
        let keys = [0, 1, 2, 3].map(|seed| (SecretKey::from_seed([seed; 32]).public_key(), ""));
        let committee = Committee::new(Digest::default(), &keys).unwrap();
        let (view, proof) = (View(0), Proof::Complaints(Vec::new()));
        let evidence = Some(Evidence { view, proof });
        assert!(!is_answer_confirmed(&None, &[None], &committee));
        assert!(is_answer_confirmed(&None, &[None, None], &committee));
        let earlier_answers = [None, None, evidence.clone()];
        assert!(is_answer_confirmed(&evidence, &earlier_answers, &committee));
    }
}
