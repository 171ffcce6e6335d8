//! `dimora local resume`: every party's steps of the disaster procedure, on one machine.

use std::fs;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::thread;

use anyhow::{Context as _, Result};
use clap::Args;
use dimora_resume::Pool;
use dimora_types::{ClusterFile, NodeId, PublicKey, ReplySignature, SecretKey, SignedCommand};

use super::layout::Layout;
use super::{StartOptions, start_cluster};
use crate::files::{create_directory, read_cluster_file, read_key_file, write_key_file};
use crate::output::{Output, print_diagnostic};
use crate::resume::plan::{add_source, describe_plan, update_cluster_file, write_base};
use crate::resume::plan_options::LossOptions;
use crate::resume::stopped_node::StoppedNode;
use crate::resume::store_era;

#[derive(Args)]
pub struct ResumeOptions {
    /// The directory of a stopped cluster
    #[arg(long)]
    dir: PathBuf,
    /// A backup to read besides the nodes' data directories; repeatable
    #[arg(long = "backup", value_name = "DIR")]
    backups: Vec<PathBuf>,
    #[command(flatten)]
    losses: LossOptions,
}

pub async fn resume_cluster(options: ResumeOptions, output: Output) -> Result<()> {
    let layout = Layout(options.dir.clone());
    let cluster_path = layout.get_cluster_path();
    let cluster = read_cluster_file(&cluster_path)?;
    let get_data_directory = |node| layout.get_node_directory(node).join("data");
    let data_directories: Vec<_> = cluster
        .committee()
        .nodes()
        .map(get_data_directory)
        .collect();
    let cluster = update_cluster_file(&cluster, &cluster_path, &data_directories)?;
    let mut plan_options = options.losses.read_plan_options(&cluster)?;
    let (mut pool, mut nodes) = (Pool::new(&cluster), Vec::new());
    for path in &options.backups {
        add_source(&mut pool, path, &cluster)?;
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
            pool.add_report(&node.data_directory.to_string_lossy(), Some(signer), report);
        }
        nodes.push(node);
    }
    // An interrupted attempt may have installed a record on some nodes.
    let installed_eras = nodes.iter().filter_map(StoppedNode::read_era);
    plan_options.era =
        Some(installed_eras.fold(cluster.committee().era().record.era, u32::max) + 1);
    let scratch = tempfile::TempDir::with_prefix_in(".resume-", &layout.0)?;
    let base_path = scratch.path().join("base");
    let plan = write_base(&pool, &cluster, &base_path, &plan_options)?;

    let mut command = plan.era.to_command();
    sign_record(&layout, &cluster, &mut command)?;
    let mut pool = Pool::new(&cluster);
    add_source(&mut pool, &base_path, &cluster)?;
    let replies = install_on_all_nodes(nodes, &command, &pool)?;
    store_era(&cluster, &cluster_path, command, replies)?;
    let options = StartOptions {
        dir: options.dir,
        ..StartOptions::default()
    };
    start_cluster(&options, Some(describe_plan(&plan, &cluster)), output).await
}

/// Signs with each current operator's key in the directory `operators`.
fn sign_record(layout: &Layout, cluster: &ClusterFile, command: &mut SignedCommand) -> Result<()> {
    let (path, operators) = (layout.0.join("operators"), cluster.directory().operators());
    for entry in fs::read_dir(&path).with_context(|| format!("cannot read {}", path.display()))? {
        let key = read_key_file(&entry?.path()).ok();
        if let Some(key) = key.filter(|it| operators.keys.contains(&it.public_key())) {
            command.add_signature(cluster.era_id(), &key);
        }
    }
    Ok(())
}

fn install_on_all_nodes(
    nodes: Vec<StoppedNode>,
    command: &SignedCommand,
    pool: &Pool,
) -> Result<Vec<ReplySignature>> {
    let install = |node: StoppedNode| {
        let path = node.data_directory.display();
        (node.install_era(command, pool, true))
            .with_context(|| format!("cannot install the record in {path}"))
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (nodes.into_iter())
            .map(|node| scope.spawn(|| install(node)))
            .collect();
        let results = threads.into_iter().map(|thread| thread.join());
        results
            .map(|result| result.unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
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
