//! `dimora local resume`: every party's steps of the disaster procedure, on one machine.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Args;
use dimora_resume::{PlanOptions, Pool};
use dimora_types::{ClusterFile, NodeId, PublicKey, SecretKey};

use super::layout::Layout;
use super::{StartOptions, start_cluster};
use crate::admin::command_file::read_command_file;
use crate::files::{create_directory, read_cluster_file, read_key_file, write_key_file};
use crate::output::{Output, print_diagnostic};
use crate::resume::node::StoppedNode;
use crate::resume::plan::{add_source, describe_plan, write_base};
use crate::resume::store_era;

#[derive(Args)]
pub struct ResumeOptions {
    /// The directory of a stopped cluster
    #[arg(long)]
    dir: PathBuf,
    /// A backup to read besides the nodes' data directories; repeatable
    #[arg(long = "backup", value_name = "DIR")]
    backups: Vec<PathBuf>,
    /// The signed file of an administration command that succeeded and may be lost; repeatable
    #[arg(long = "command", value_name = "FILE")]
    commands: Vec<PathBuf>,
}

pub async fn resume_cluster(options: ResumeOptions, output: Output) -> Result<()> {
    let layout = Layout(options.dir.clone());
    let cluster = read_cluster_file(&layout.get_cluster_path())?;
    let (mut pool, mut plan_options, mut nodes) =
        (Pool::new(&cluster), PlanOptions::default(), Vec::new());
    for path in &options.backups {
        add_source(&mut pool, path, &cluster)?;
    }
    for path in &options.commands {
        plan_options
            .commands
            .push(read_command_file(path, &cluster)?);
    }
    for id in cluster.committee().nodes() {
        plan_options
            .new_node_keys
            .push((id, recreate_node_files(&layout, &cluster, id)?));
        let node = StoppedNode::open(&layout.get_node_directory(id).join("node.toml"))?;
        if let Err(error) = add_source(&mut pool, &node.data_directory, &cluster) {
            print_diagnostic(format_args!("warning: {error:#}"));
        }
        // A node with a new key or an unreadable directory has no report.
        if let Ok((signer, report)) = node.read_report() {
            pool.add_report(Some(signer), report);
        }
        nodes.push(node);
    }
    // An interrupted attempt may have installed a record on some nodes.
    let installed_eras = nodes.iter().filter_map(StoppedNode::read_era);
    plan_options.era =
        Some(installed_eras.fold(cluster.committee().era().record.era, u32::max) + 1);
    let scratch = tempfile::TempDir::with_prefix_in(".resume-", &layout.0)?;
    let base_path = scratch.path().join("base");
    let plan = write_base(&pool, &base_path, &plan_options)?;

    let mut command = plan.era.to_command();
    let operators = layout.0.join("operators");
    for entry in
        fs::read_dir(&operators).with_context(|| format!("cannot read {}", operators.display()))?
    {
        let key = read_key_file(&entry?.path()).ok();
        if let Some(key) = key.filter(|it| {
            cluster
                .directory()
                .operators()
                .keys
                .contains(&it.public_key())
        }) {
            command.add_signature(cluster.era_id(), &key);
        }
    }
    let mut pool = Pool::new(&cluster);
    add_source(&mut pool, &base_path, &cluster)?;
    let replies = nodes.into_iter().map(|node| {
        node.install(&command, &pool, true).with_context(|| {
            format!(
                "cannot install the record in {}",
                node.data_directory.display()
            )
        })
    });
    let replies = replies.collect::<Result<_>>()?;
    store_era(&cluster, &layout.get_cluster_path(), command, replies)?;
    let options = StartOptions {
        dir: options.dir,
        ..StartOptions::default()
    };
    start_cluster(&options, Some(describe_plan(&plan, &cluster)), output).await
}

/// Gives a node a key and a configuration if it has lost them. Returns its public key.
fn recreate_node_files(layout: &Layout, cluster: &ClusterFile, node: NodeId) -> Result<PublicKey> {
    let directory = layout.get_node_directory(node);
    let key_path = directory.join("node.key");
    create_directory(&directory)?;
    if !key_path.exists() {
        write_key_file(&key_path, &SecretKey::generate())?;
    }
    if !directory.join("node.toml").exists() {
        layout.write_node_config(cluster, node)?;
    }
    Ok(read_key_file(&key_path)?.public_key())
}
