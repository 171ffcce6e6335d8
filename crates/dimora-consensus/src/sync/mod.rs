//! Makes whatever one correct node holds reach all (I2).
//!
//! [`Synchronizer`] fetches what this node lacks, [`FetchServer`] answers the peers' fetches, and
//! [`Forwarder`] sends the master's primary the certificates that it lacks. They only read the other
//! components: an answer arrives as an ordinary message, and is checked like any other.

mod answers;
mod batch_repair;
mod block_sync;
mod flow_control;
mod forwarding;
mod repair;
mod repair_timer;
mod server;
#[cfg(test)]
mod tests;
mod tip_search;

use dimora_types::{FetchId, NodeId, SignedBatch};

use crate::environment::Environment;
use crate::lanes::Lane;
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use block_sync::BlockSync;
pub use block_sync::MAX_QUEUED_RANGE_COUNT;
use flow_control::{FlowControl, FlowControls, send_fetch};
pub use forwarding::Forwarder;
use repair::Repair;
pub use server::FetchServer;

#[derive(Debug)]
pub struct Synchronizer {
    /// Fills small gaps from the peers' memory.
    repair: Repair,
    /// Fetches ranges of blocks from their disks.
    block_sync: BlockSync,
    flow_controls: FlowControls,
}

impl Synchronizer {
    pub fn new(env: &Environment) -> Self {
        let node_count = env.committee.node_count();
        Self {
            repair: Repair::new(env),
            block_sync: BlockSync::new(node_count),
            flow_controls: FlowControls::new(node_count),
        }
    }

    pub fn block_sync(&self) -> &BlockSync {
        &self.block_sync
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        self.block_sync.set_paused(is_paused);
    }

    /// Call it at each tick.
    pub fn fetch_blocks(&mut self, local: LocalState, outbox: &mut Outbox) {
        self.block_sync
            .fetch_blocks(local, &mut self.flow_controls, outbox);
        self.block_sync.update_declined_lanes(local);
    }

    /// Call it at each tick, after [`Self::fetch_blocks`].
    pub fn repair_gaps(&mut self, local: LocalState, outbox: &mut Outbox) {
        let uptime = local.env.uptime();
        for (peer, _) in local.peers.get_responsive(uptime) {
            if let Some(fetch) = self.flow_controls[peer].poll_overdue_fetch(uptime) {
                send_fetch(peer, fetch, outbox);
            }
        }
        self.repair
            .fetch_certificates(local, &self.flow_controls, outbox);
        // A declined lane always lacks its newest batch, and each fetch of one would bring all that
        // the peer has in memory, outside its budget for catch-up.
        let block_sync = &self.block_sync;
        let is_gap_on_disk = block_sync.is_active() || !block_sync.declined_lanes().is_empty();
        let is_gap_in_memory = !is_gap_on_disk || local.delivery().is_next_block_recent();
        if is_gap_in_memory && !block_sync.is_paused() {
            let is_advancing =
                block_sync.is_active() || local.execution.is_busy(local.env, local.lanes);
            let skipped_lanes = match is_advancing {
                true => block_sync.declined_lanes(),
                false => &[],
            };
            self.repair
                .fetch_chains(local, skipped_lanes, &mut self.flow_controls, outbox);
        }
    }

    /// The answers on the old connection are lost, whether it has closed or been replaced.
    pub fn handle_link_change(&mut self, peer: NodeId) {
        self.flow_controls[peer] = FlowControl::default();
    }

    pub fn handle_end_of_answer(&mut self, env: &Environment, from: NodeId, id: FetchId) {
        self.flow_controls[from].close_fetch(id, env.uptime());
    }

    /// Notes that a batch from `owner` has extended its lane.
    pub fn record_streaming(&mut self, env: &Environment, owner: NodeId) {
        self.repair.get_lane_repair(owner).record_streaming(env);
    }

    pub fn record_discarded_batch(
        &mut self,
        env: &Environment,
        from: NodeId,
        batch: &SignedBatch,
        lanes: &[Lane],
    ) {
        let lane = &lanes[batch.lane().index()];
        self.repair
            .get_lane_repair(batch.lane())
            .charge_discarded_batch(env, from, batch, lane);
    }
}
