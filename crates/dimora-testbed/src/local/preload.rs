//! Gives the nodes of this host their id window before they start.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use dimora_client::read_wall_clock;
use dimora_ledger::Ledger;
use dimora_ledger::testing::IdPreload;
use dimora_storage::testing::{link_preloaded_ids, preload_ids};
use dimora_storage::{Disk, FileDisk, Owner, StoreOptions};
use dimora_types::NodeId;

use crate::deployment::Deployment;
use crate::scenario::{IdOrder, Scenario};

/// Holds the files until the nodes have linked them.
const PRELOAD_DIRECTORY: &str = "preload";

/// Sets `deployment.preload`, and returns the ledger with which the nodes open.
pub fn preload_nodes(deployment: &mut Deployment, scenario: &Scenario) -> Result<Ledger> {
    let (cluster, id_count) = (&deployment.cluster, scenario.cluster.preloaded_id_count);
    if id_count == 0 {
        return Ok(Ledger::new(cluster));
    }
    let mut preload = IdPreload::new(cluster, id_count, read_wall_clock());
    preload.is_time_ordered = matches!(scenario.banks.ids, IdOrder::TimeOrdered);
    preload.has_version_1_records = scenario.cluster.preloads_short_records;
    let start = Instant::now();
    let source = deployment.directory.join(PRELOAD_DIRECTORY);
    std::fs::create_dir(&source)?;
    let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(&source)?);
    let ledger = preload_ids(&disk, cluster, &preload, &StoreOptions::default())?;
    for node in 0..scenario.node_count() {
        let owner = Owner {
            node: NodeId(node as u8),
            key: deployment.read_node_key(node)?,
            // The new journal has no record.
            list_journal_writers: |_| Vec::new(),
        };
        let target = deployment.get_node_path(node, "data");
        let options = StoreOptions {
            owner: Some(owner),
            ..StoreOptions::default()
        };
        link_preloaded_ids(&source, &target, cluster, options)?;
    }
    std::fs::remove_dir_all(source)?;
    eprintln!("preloaded {id_count} ids in {:.1?}", start.elapsed());
    deployment.preload = Some(preload);
    Ok(ledger)
}
