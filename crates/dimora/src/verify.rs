//! `dimora verify`: checks against the cluster file. Only evidence under a revoked key needs more.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use clap::{Args, Subcommand};
use dimora_client::ClusterContext;
use dimora_types::{
    BlockCertificateError, ClusterFile, Proof, ReceiptError, ReceiptFile, ReceiptFileError,
};
use dimora_watchdog::EvidenceFile;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::exit::{CommandResult, ExitStatus};
use crate::files::read_text_file;
use crate::ledger::{PositionsReport, format_positions};
use crate::options::ClusterOptions;
use crate::output::{Output, format_time};
use crate::receipt::describe_receipt;
use crate::resume::RolledBackReceipt;
use crate::status::create_observer;
use crate::watchdog::{fetch_evidence, format_verdict};

pub const RECEIPT_EXAMPLE: &str =
    "Example:\n  dimora verify receipt receipt.json --cluster demo/cluster.toml";

/// The longest wait for each node that is asked to confirm evidence.
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// The evidence may be genuine, but whoever has stolen the key can make a false item (T2).
#[derive(Debug, thiserror::Error)]
#[error("it needs a revoked node key, and the nodes have not confirmed it: {0:#}")]
struct UnconfirmedEvidence(anyhow::Error);

#[derive(Subcommand)]
pub enum Command {
    /// Check that f+1 nodes signed a receipt, and print what it proves
    #[command(after_help = RECEIPT_EXAMPLE)]
    Receipt(ReceiptOptions),
    /// Check the signatures of a replacement's evidence, and recompute its verdict
    #[command(
        after_help = "Example:\n  dimora verify evidence evidence.json --cluster demo/cluster.toml"
    )]
    Evidence(EvidenceOptions),
    /// Check that f+1 nodes certified a file of positions, and print them
    #[command(
        after_help = "Example:\n  dimora verify positions close.json --cluster demo/cluster.toml"
    )]
    Positions {
        /// A file from `ledger positions --json`
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    Ledger(crate::verify_ledger::Command),
}

#[derive(Args)]
pub struct ReceiptOptions {
    /// A file from `transfer send --receipt`
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Args)]
pub struct EvidenceOptions {
    /// A file from `watchdog export`
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl Command {
    pub async fn run(self, output: Output) -> CommandResult {
        match self {
            Self::Receipt(options) => verify_receipt(&options, output).await,
            Self::Evidence(options) => verify_evidence(&options, output).await,
            Self::Positions { file, cluster } => verify_positions(&file, &cluster, output).await,
            Self::Ledger(command) => command.run(output),
        }
    }
}

/// A kind of JSON file. A document with neither of `fields` is a wrong file, not an altered one.
struct FileKind {
    name: &'static str,
    fields: [&'static str; 2],
}

async fn verify_file<File: DeserializeOwned, Proven>(
    path: &Path,
    FileKind {
        name,
        fields: [first, second],
    }: FileKind,
    output: Output,
    verify: impl AsyncFnOnce(&File) -> anyhow::Result<Proven>,
) -> anyhow::Result<(Proven, File)> {
    let (text, path) = (read_text_file(path, name)?, path.display());
    let document: serde_json::Value =
        serde_json::from_str(&text).with_context(|| format!("{path} is not a JSON {name}"))?;
    anyhow::ensure!(
        document.get(first).or(document.get(second)).is_some(),
        "{path} is not a {name}: it has no {first} and no {second}"
    );
    // The text is parsed again because a `Value` hides a repeated field, which could mislead.
    let result = async {
        let file = serde_json::from_str::<File>(&text)?;
        anyhow::Ok((verify(&file).await?, file))
    };
    result.await.or_else(|error| {
        let (reason, advice) = classify_error(&error);
        if output.is_json {
            let mut report =
                json!({ "is_valid": false, "reason": reason, "error": error.to_string() });
            if let Some(receipt) = error.downcast_ref::<RolledBackReceipt>() {
                report["advice"] = json!(receipt.items);
            }
            output.print(&report, "")?;
        }
        Err(ExitStatus::Rejected.into_error(format!("invalid {name} {path}: {error}{advice}")))
    })
}

/// Returns the `reason` of a failed verification, and the end of its message.
fn classify_error(error: &anyhow::Error) -> (&'static str, String) {
    if let Some(receipt) = error.downcast_ref::<RolledBackReceipt>() {
        return (
            "rolled_back",
            format!(" (rolled_back){}", receipt.format_advice()),
        );
    }
    let (reason, advice) = match error.downcast_ref::<ReceiptFileError>() {
        Some(error) if error.is_revoked_key() => (
            "revoked_key",
            " (revoked_key); it proves nothing until `dimora receipt renew` has renewed it",
        ),
        Some(ReceiptFileError::Receipt(ReceiptError::Certificate(
            BlockCertificateError::UnprovenKey { .. },
        ))) => (
            "unproven_key",
            " (unproven_key); it needs `dimora cluster update` or `--accept-updates`",
        ),
        None if error.is::<UnconfirmedEvidence>() => ("revoked_key", " (revoked_key)"),
        Some(ReceiptFileError::Receipt(ReceiptError::Certificate(_))) => (
            "invalid",
            "; if a node's key has changed, run `dimora cluster update` first",
        ),
        _ => ("invalid", ""),
    };
    (reason, advice.to_owned())
}

async fn verify_evidence(options: &EvidenceOptions, output: Output) -> CommandResult {
    let cluster = options.cluster.load()?;
    let kind = FileKind {
        name: "file of evidence",
        fields: ["evidence", "verdict"],
    };
    let verify = async |file: &EvidenceFile| {
        let verdict = file.verify(cluster.committee())?;
        // Only rule version 1 recorded evidence without endorsements, and it predates the nonce.
        let may_be_unendorsed = cluster.spec().nonce.is_none();
        anyhow::ensure!(
            may_be_unendorsed || matches!(file.evidence.proof, Proof::Endorsed { .. }),
            "no node endorses it"
        );
        if file.needs_revoked_key(cluster.committee()) {
            confirm_evidence(file, &cluster).await?;
        }
        Ok(verdict)
    };
    let (verdict, file) = verify_file(&options.file, kind, output, verify).await?;
    let mut text = format!("Valid evidence.\n{}", format_verdict(&verdict, &cluster));
    if !file.is_attested() {
        text += "\nThis earlier format does not show that it has all of the ledger's signed messages; \
            `dimora watchdog export` writes one that does.";
    }
    let report = json!({ "is_valid": true, "is_attested": file.is_attested(), "verdict": verdict });
    output.print(&report, text)?;
    Ok(ExitStatus::Success)
}

/// Succeeds if f+1 nodes, under their current keys, have the same evidence in their ledgers.
async fn confirm_evidence(file: &EvidenceFile, cluster: &ClusterFile) -> anyhow::Result<()> {
    let client = create_observer(ClusterContext::new(cluster.clone()), NODE_TIMEOUT);
    let view = file.evidence.view;
    let answer = client.repeat_until_nodes_are_stable(|| fetch_evidence(&client, view));
    let recorded = answer.await.map_err(UnconfirmedEvidence)?;
    (client.check_comparison()).map_err(|error| UnconfirmedEvidence(error.into()))?;
    anyhow::ensure!(
        recorded.is_some_and(|recorded| recorded.evidence == file.evidence),
        "it needs a revoked node key, and is not what the nodes hold for view {view}"
    );
    Ok(())
}

async fn verify_positions(path: &Path, cluster: &ClusterOptions, output: Output) -> CommandResult {
    let cluster = cluster.load()?;
    let kind = FileKind {
        name: "file of positions",
        fields: ["positions", "proof"],
    };
    let verify = async |file: &PositionsReport| file.verify(&cluster);
    let ((), file) = verify_file(path, kind, output, verify).await?;
    let report = json!({
        "is_valid": true,
        "height": file.height,
        "day": file.day,
        "is_closed": file.is_closed,
        "totals": file.totals,
    });
    let text = format!("Valid positions.\n{}", format_positions(&file));
    output.print(&report, text)?;
    Ok(ExitStatus::Success)
}

async fn verify_receipt(options: &ReceiptOptions, output: Output) -> CommandResult {
    let cluster = options.cluster.load()?;
    let kind = FileKind {
        name: "receipt",
        fields: ["request", "certificate"],
    };
    let (receipt, file) = verify_file(&options.file, kind, output, async |file: &ReceiptFile| {
        (file.verify(&cluster)).map_err(|error| RolledBackReceipt::convert_error(error, file))
    })
    .await?;

    let signers: Vec<_> = receipt
        .certificate
        .replies
        .iter()
        .map(|reply| reply.node.0)
        .collect();
    let (height, time) = (receipt.height(), format_time(receipt.time()));
    let description = describe_receipt(&file, &receipt, &cluster);
    let text = format!(
        "Valid receipt: block {height} at {time}, signed by nodes {signers:?}\n{}",
        description.lines.join("\n")
    );
    let report = json!({
        "is_valid": true,
        "height": height,
        "time": time,
        "signers": signers,
        "transfers": file.transfers,
        "outcome": description.json,
    });
    output.print(&report, text)?;
    Ok(ExitStatus::Success)
}
