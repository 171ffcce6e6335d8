//! Continues a run in the era that its operators have started after a disaster.

use std::sync::Arc;
use std::time::Duration;

use dimora_storage::{Owner, StorageError, Store, StoreOptions, SurvivingCopy};
use dimora_types::{Block, ClusterFile, NodeId};

use super::Simulation;
use crate::banks::Workload;
use crate::checker::History;
use crate::config::SimulationConfig;
use crate::queue::EventQueue;
use crate::violation::Violation;

/// How long the operators take.
const DOWNTIME: Duration = Duration::from_secs(5);

impl Simulation {
    /// Opens the disk of a stopped node under its key, as a real start does. That signs the directory,
    /// refuses one of another era, and starts an installed era.
    pub fn claim_disk(&mut self, node: NodeId, cluster: &ClusterFile) -> Result<(), StorageError> {
        let owner = Some(Owner {
            node,
            key: self.get_current_key(node),
            list_journal_writers: dimora_consensus::list_journal_writers,
        });
        let options = StoreOptions {
            owner,
            ..self.draw_store_options()
        };
        Store::open(Arc::new(self.get_disk(node).clone()), cluster, options).map(drop)
    }

    /// Returns a run on copies of the disks, in the era of `cluster`, whose ledger starts with `blocks`.
    /// `old_nodes` return in the present era, with their journals, and never hear of the record.
    pub fn enter_era(
        &mut self,
        cluster: &ClusterFile,
        blocks: &[Arc<Block>],
        old_nodes: &[NodeId],
    ) -> Result<Self, Violation> {
        let mut next = Self::new(SimulationConfig {
            seed: self.random.draw_u64(),
            ..self.config.clone()
        });
        (next.now, next.queue) = (self.now + DOWNTIME, EventQueue::default());
        next.cluster = cluster.clone();
        next.committee = Arc::new(cluster.committee().clone());
        next.workload = Workload::new(cluster, self.random.fork_stream());
        next.history = History::new(cluster);
        for block in blocks {
            (block
                .requests()
                .filter(|it| self.history.verify_signature(it)))
            .for_each(|request| next.history.trust_signature(request));
            let result = next
                .history
                .check_block(block, next.wall_time(), next.wall_time());
            next.convert_result(result)?;
        }
        for (host, previous) in next.hosts.iter_mut().zip(&self.hosts) {
            host.disk = previous.disk.fork_disk();
            host.is_faulty = old_nodes.contains(&host.node);
            let copy = SurvivingCopy::open(Arc::new(host.disk.clone()), &self.cluster);
            let is_snapshot = copy.is_ok_and(|copy| *copy.get_heights().start() > 1);
            host.has_lost_data = is_snapshot || host.is_faulty && previous.has_lost_data;
            next.record.has_snapshot |= is_snapshot;
            host.cluster = host.is_faulty.then(|| self.cluster.clone());
        }
        cluster
            .committee()
            .nodes()
            .for_each(|node| next.start_node(node));
        Ok(next)
    }
}
