//! Gives the nodes of this host their id window before they start.

use std::sync::Arc;

use anyhow::Result;
use dimora_ledger::Ledger;
use dimora_storage::testing::{link_preloaded_ids, preload_ids};
use dimora_storage::{Disk, FileDisk, ProgressReporter, StoreOptions};

use crate::deployment::Deployment;
use crate::scenario::{Action, Scenario};

/// Holds the files that the nodes link to.
const PRELOAD_DIRECTORY: &str = "preload";

/// Returns the ledger with which `nodes` open.
pub fn preload_nodes(
    deployment: &Deployment,
    scenario: &Scenario,
    nodes: &[usize],
) -> Result<Ledger> {
    let cluster = &deployment.cluster;
    let Some(preload) = deployment.preload.as_ref().filter(|_| !nodes.is_empty()) else {
        return Ok(Ledger::new(cluster));
    };
    let start = std::time::Instant::now();
    let report_progress = move |task, percent| {
        if percent == 100 {
            eprintln!("preload: {task} is done after {:.1?}", start.elapsed());
        }
    };
    let options = StoreOptions {
        progress: ProgressReporter(Arc::new(report_progress)),
        ..StoreOptions::default()
    };
    let source = deployment.directory.join(PRELOAD_DIRECTORY);
    let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(&source)?);
    let ledger = preload_ids(&disk, cluster, preload, &options)?;
    for node in nodes {
        link_preload(deployment, *node)?;
    }
    // These links would keep the space of each file that all nodes have removed.
    if !scenario.has_action(|it| matches!(it, Action::WipeDisk {})) {
        std::fs::remove_dir_all(source)?;
    }
    Ok(ledger)
}

/// No block holds the preloaded ids, so an empty disk needs them too.
pub fn link_preload(deployment: &Deployment, node: usize) -> Result<()> {
    if deployment.preload.is_some() {
        let source = deployment.directory.join(PRELOAD_DIRECTORY);
        link_preloaded_ids(
            &source,
            &deployment.get_node_path(node, "data"),
            &deployment.cluster,
        )?;
    }
    Ok(())
}
