//! `dimora resume plan`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use dimora_node::load_updates;
use dimora_resume::{DiskReport, Plan, PlanOptions, Pool, plan_era};
use dimora_storage::FileDisk;
use dimora_types::{ClusterFile, EraRecord, NodeId, PublicKey, ReceiptFile};
use serde_json::{Value, json};

use super::plan_options::LossOptions;
use crate::admin::CommandFile;
use crate::cluster::{read_public_key, store_updates};
use crate::files::{OutputFile, get_parent_directory, read_text_file};
use crate::options::ClusterOptions;
use crate::output::{Output, format_nodes, format_time, print_diagnostic};
use crate::scratch::ScratchDirectory;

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
    #[arg(long, short, alias = "out", value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    losses: LossOptions,
    /// A bank's receipt, which can prove the last blocks of a backup; repeatable
    #[arg(long = "receipt", value_name = "FILE")]
    receipts: Vec<PathBuf>,
    /// Give a node a new public key or .pub file, and revoke its old one; repeatable
    #[arg(long = "node-key", value_name = "NODE=PUBLIC_KEY", value_parser = parse_node_key)]
    node_keys: Vec<(NodeId, PublicKey)>,
    /// The era's number, to replace a record that did not start [default: the next one]
    #[arg(long, value_name = "NUMBER")]
    era: Option<u16>,
    /// Has no effect: the base always gets every block
    #[arg(long, hide = true)]
    all_blocks: bool,
    /// Count signatures under revoked node keys, for sources that you know to be genuine
    #[arg(long)]
    accept_revoked_keys: bool,
}

fn parse_node_key(text: &str) -> Result<(NodeId, PublicKey)> {
    let (node, key) = text.split_once('=').context("expected NODE=PUBLIC_KEY")?;
    Ok((NodeId(node.parse()?), read_public_key(key, Path::new(""))?))
}

impl Options {
    pub fn run(self, output: Output) -> Result<()> {
        let cluster =
            update_cluster_file(&self.cluster.load()?, &self.cluster.cluster, &self.sources)?;
        let record_file = OutputFile::create_private(&self.output)?;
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
                &path.to_string_lossy(),
                receipt
                    .with_context(|| format!("invalid receipt {}", path.display()))?
                    .certificate,
            );
        }
        let options = PlanOptions {
            era: self.era.map(u32::from),
            new_node_keys: self.node_keys,
            ..self.losses.read_plan_options(&cluster)?
        };
        let plan = write_base(&pool, &cluster, &self.base, &options)?;
        let file = CommandFile::new(plan.era.to_command(), plan.sealing_key, &cluster);
        record_file.commit(&file.encode()?)?;
        let (report, text) = describe_plan(&plan, &cluster);
        output.print(
            &report,
            format!(
                "{text}\nThe operators now sign {} with `dimora admin sign`.",
                self.output.display()
            ),
        )
    }
}

/// Returns `cluster` with the proven updates that the directories among `sources` hold.
pub fn load_source_updates(cluster: &ClusterFile, sources: &[PathBuf]) -> ClusterFile {
    (sources.iter()).fold(cluster.clone(), |cluster, path| {
        load_updates(&cluster, path)
    })
}

/// Like [`load_source_updates`], and stores them in the file at `path`, which the later steps read.
pub fn update_cluster_file(
    cluster: &ClusterFile,
    path: &Path,
    sources: &[PathBuf],
) -> Result<ClusterFile> {
    let updated = load_source_updates(cluster, sources);
    if updated.chain().last_sequence() > cluster.chain().last_sequence() {
        store_updates(&updated, path)?;
    }
    Ok(updated)
}

pub fn add_source(pool: &mut Pool, path: &Path, cluster: &ClusterFile) -> Result<()> {
    let name = path.to_string_lossy();
    let mut read_source = || -> Result<()> {
        if path.is_dir() {
            return Ok(pool.add_disk(&name, Arc::new(FileDisk::open_read_only(path)?))?);
        }
        ensure!(
            std::fs::metadata(path)?.is_file(),
            "it is neither a directory nor a regular file"
        );
        let (node, report) = DiskReport::import(&std::fs::read(path)?, cluster)?;
        pool.add_report(&name, Some(node), report);
        Ok(())
    };
    read_source().with_context(|| format!("cannot read {}", path.display()))
}

/// The directory `path` appears only if the plan succeeds.
pub fn write_base(
    pool: &Pool,
    cluster: &ClusterFile,
    path: &Path,
    options: &PlanOptions,
) -> Result<Plan> {
    ensure!(
        !path.exists(),
        "cannot write {}: it exists; choose another name",
        path.display()
    );
    let context = || format!("cannot write {}", path.display());
    let directory = ScratchDirectory::create(Some(get_parent_directory(path)))?;
    let staged_path = directory.path().join("base");
    let plan = plan_era(
        pool,
        Arc::new(FileDisk::open_exclusive(&staged_path).with_context(context)?),
        options,
    )?;
    dimora_node::store_updates(cluster, &staged_path).with_context(context)?;
    std::fs::rename(staged_path, path).with_context(context)?;
    (File::open(get_parent_directory(path)).and_then(|parent| parent.sync_all()))
        .with_context(context)?;
    if let Some(height) = plan.unreached_height {
        print_diagnostic(format_args!(
            "warning: the ledger may have reached block {height}, but the sources lack data below it, or need revoked keys; add any other disk or backup"
        ));
    }
    if !plan.omitted_sequences.0.is_empty() {
        print_diagnostic(format_args!(
            "warning: commands {} are rolled back, except for their changes of members that the cluster file lists",
            plan.omitted_sequences
        ));
    }
    Ok(plan)
}

/// Says what the record proves, for those who sign it.
pub fn describe_loss(record: &EraRecord) -> String {
    let disk_count = record.current_disk_count;
    match record.count_tolerated_faults() {
        _ if record.is_complete() => "no saved transfer is lost".to_owned(),
        Some(0) => format!(
            "no saved transfer is lost if all {disk_count} nodes with a current disk are correct"
        ),
        Some(count) => format!(
            "no saved transfer is lost if at most {count} of the {disk_count} nodes with a current disk are hostile"
        ),
        None => "later blocks may have saved transfers, which are rolled back".to_owned(),
    }
}

pub fn describe_plan(plan: &Plan, cluster: &ClusterFile) -> (Value, String) {
    let record = &plan.era.record;
    let report = json!({
        "era": record.era,
        "era_id": plan.era.id,
        "certified_height": record.certified_height,
        "base_height": record.base_height(),
        "base_time": format_time(plan.base_time),
        "first_height": plan.first_height,
        "first_entry_height": plan.first_entry_height,
        "first_outcome_height": plan.first_outcome_height,
        "is_complete": record.is_complete(),
        "tolerated_fault_count": record.count_tolerated_faults(),
        "current_nodes": plan.current_nodes,
        "unreached_height": plan.unreached_height,
        "sequence": plan.era.sequence,
        "command_count": record.open_commands(plan.sealing_key.as_ref()).map(|it| it.len()),
    });
    let (era, base_height) = (record.era, record.base_height());
    let current_nodes = Vec::from_iter(plan.current_nodes.iter().copied());
    let mut text = format!(
        "Era {era} resumes after block {base_height} of {}: {}.\n\
         Current disks  {} [{}]; a proof needs the exported reports of at least {}\n\
         Command        {}\n\
         Digest         {}",
        format_time(plan.base_time),
        describe_loss(record),
        current_nodes.len(),
        format_nodes(&current_nodes),
        cluster.committee().weak_quorum(),
        plan.era.sequence,
        plan.era.id,
    );
    if plan.first_height > 1 {
        text += &format!(
            "\nThe base starts at block {}. It may lack entries before block {}, and lacks the outcome \
             stream before block {}. Those stay only on nodes that keep their directories.",
            plan.first_height, plan.first_entry_height, plan.first_outcome_height
        );
    }
    (report, text)
}
