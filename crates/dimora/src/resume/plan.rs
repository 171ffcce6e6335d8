//! `dimora resume plan`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_resume::{DiskReport, Plan, PlanOptions, Pool, plan_era};
use dimora_storage::FileDisk;
use dimora_types::{ClusterFile, EraRecord, Height, NodeId, PublicKey, ReceiptFile};
use serde_json::{Value, json};

use crate::admin::command_file::{encode_command_file, read_command_file};
use crate::files::{OutputFile, get_parent_directory, read_text_file};
use crate::options::ClusterOptions;
use crate::output::{Output, print_diagnostic};

#[derive(Args)]
pub struct Options {
    /// Every surviving data directory, backup and exported report
    #[arg(required = true)]
    sources: Vec<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The new directory for the ledger at the base
    #[arg(long, value_name = "DIR")]
    base: PathBuf,
    /// The file for the record
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The signed file of an administration command that succeeded and may be lost; repeatable
    #[arg(long = "command", value_name = "FILE")]
    commands: Vec<PathBuf>,
    /// A bank's receipt, which can prove the last blocks of a backup; repeatable
    #[arg(long = "receipt", value_name = "FILE")]
    receipts: Vec<PathBuf>,
    /// Give a node a new key, and revoke its old one; repeatable
    #[arg(long = "node-key", value_name = "NODE=PUBLIC_KEY", value_parser = parse_node_key)]
    node_keys: Vec<(NodeId, PublicKey)>,
    /// The era's number, to replace a record that did not start [default: the next one]
    #[arg(long, value_name = "NUMBER")]
    era: Option<u16>,
    /// Count signatures under revoked node keys, for sources that you know to be genuine
    #[arg(long)]
    accept_revoked_keys: bool,
}

fn parse_node_key(text: &str) -> Result<(NodeId, PublicKey)> {
    let (node, key) = text.split_once('=').context("expected NODE=PUBLIC_KEY")?;
    Ok((NodeId(node.parse()?), key.parse()?))
}

impl Options {
    pub fn run(self, output: Output) -> Result<()> {
        let cluster = self.cluster.load()?;
        let record_file = OutputFile::create_private(&self.out)?;
        let mut pool = Pool::new(&cluster);
        if self.accept_revoked_keys {
            pool.accept_revoked_keys();
        }
        for path in &self.sources {
            add_source(&mut pool, path, &cluster)?;
        }
        for path in &self.receipts {
            let receipt = serde_json::from_str::<ReceiptFile>(&read_text_file(path, "receipt")?);
            pool.add_certificate(
                receipt
                    .with_context(|| format!("invalid receipt {}", path.display()))?
                    .certificate,
            );
        }
        let options = PlanOptions {
            era: self.era.map(u32::from),
            new_node_keys: self.node_keys,
            commands: self
                .commands
                .iter()
                .map(|path| read_command_file(path, &cluster))
                .collect::<Result<_>>()?,
            ..PlanOptions::default()
        };
        let plan = write_base(&pool, &self.base, &options)?;
        record_file.commit(&encode_command_file(&plan.era.to_command(), &cluster)?)?;
        let (report, text) = describe_plan(&plan, &cluster);
        output.print(
            &report,
            format!(
                "{text}\nThe operators now sign {} with `dimora admin sign`.",
                self.out.display()
            ),
        )
    }
}

pub fn add_source(pool: &mut Pool, path: &Path, cluster: &ClusterFile) -> Result<()> {
    let mut read_source = || -> Result<()> {
        if path.is_dir() {
            return Ok(pool.add_disk(Arc::new(FileDisk::open_read_only(path)?))?);
        }
        ensure!(
            std::fs::metadata(path)?.is_file(),
            "it is neither a directory nor a regular file"
        );
        let (node, report) = DiskReport::import(&std::fs::read(path)?, cluster)?;
        pool.add_report(Some(node), report);
        Ok(())
    };
    read_source().with_context(|| format!("cannot read {}", path.display()))
}

/// The directory `path` appears only if the plan succeeds.
pub fn write_base(pool: &Pool, path: &Path, options: &PlanOptions) -> Result<Plan> {
    ensure!(
        !path.exists(),
        "cannot write {}: it exists; choose another name",
        path.display()
    );
    let context = || format!("cannot write {}", path.display());
    let directory = tempfile::TempDir::with_prefix_in(".dimora-base-", get_parent_directory(path))
        .with_context(context)?;
    let staged_path = directory.path().join("base");
    let plan = plan_era(
        pool,
        Arc::new(FileDisk::open_exclusive(&staged_path).with_context(context)?),
        options,
    )?;
    ensure!(
        plan.era.record.base_height() > Height(0) || plan.unreached_height.is_none(),
        "none of the ledger's blocks can be kept; add a newer source, or pass --accept-revoked-keys if the sources predate a key's revocation and are genuine"
    );
    std::fs::rename(staged_path, path).with_context(context)?;
    if let Some(height) = plan.unreached_height {
        print_diagnostic(format_args!(
            "warning: the ledger may have reached block {height}, but the sources lack data below it, or need revoked keys; add any other disk or backup"
        ));
    }
    Ok(plan)
}

pub fn describe_loss(record: &EraRecord) -> &'static str {
    if record.is_complete {
        "no saved transfer is lost"
    } else {
        "any later transfer is rolled back"
    }
}

pub fn describe_plan(plan: &Plan, cluster: &ClusterFile) -> (Value, String) {
    let record = &plan.era.record;
    let report = json!({
        "era": record.era,
        "era_id": plan.era.id,
        "certified_height": record.certified_height,
        "base_height": record.base_height(),
        "is_complete": record.is_complete,
        "current_nodes": plan.current_nodes,
        "unreached_height": plan.unreached_height,
        "command_count": record.commands.len(),
    });
    let text = format!(
        "Era {} resumes after block {}: {}.\nCurrent disks  {} of {}; it takes the exported reports of {} to prove that nothing is lost\nDigest         {}",
        record.era,
        record.base_height(),
        describe_loss(record),
        plan.current_nodes.len(),
        cluster.nodes().len(),
        cluster.committee().quorum(),
        plan.era.id,
    );
    (report, text)
}
