//! The lanes' floors: bounds on the acks and batches that this node may have forgotten.
//! `recovery/floors.rs` decides when they are set.

use dimora_types::{Cut, Height, NodeId, get_next_epoch_origin};

use super::Lanes;
use super::lane::get_uncommitted_limit;
use crate::environment::Environment;

impl Lanes {
    /// `locked_cut` is that of the master's highest lock, which covers every cut that this node can
    /// have known to be committed. No ack is more than the uncommitted limit above such a cut.
    pub fn derive_floors(&mut self, env: &Environment, locked_cut: Option<&Cut>) {
        let locked_cut = locked_cut.unwrap_or(&env.committee.era().record.base_cut);
        for (owner, lane) in env.committee.nodes().zip(&mut self.lanes) {
            let locked_height = locked_cut.0[owner.index()].height;
            lane.ack_floor = if owner == env.node {
                get_own_floor(locked_height)
            } else {
                locked_height + get_uncommitted_limit(&env.config)
            };
        }
    }

    /// Makes this node start a new epoch above `lane_height`. After damage to the log alone the votes
    /// are intact, but a peer may hold a batch that this node has lost. Such a batch is in the epoch of
    /// `lane_height` or an earlier one, because the node acks the origin of each of its epochs.
    pub fn end_own_epoch(&mut self, env: &Environment, lane_height: Height) {
        let lane = &mut self.lanes[env.node.index()];
        lane.ack_floor = lane.ack_floor.max(get_own_floor(lane_height));
    }

    pub fn restore_floors(&mut self, floors: &[Height]) {
        for (lane, floor) in self.lanes.iter_mut().zip(floors) {
            lane.ack_floor = *floor;
        }
    }

    /// Returns the lanes whose floor is still ahead.
    pub fn list_recovering(&self, env: &Environment) -> Vec<NodeId> {
        let lanes = env.committee.nodes().zip(&self.lanes);
        let recovering = lanes.filter(|(_, lane)| lane.certified().height < lane.ack_floor);
        recovering.map(|(owner, _)| owner).collect()
    }
}

/// Returns the height of the origin that follows `lane_height`.
fn get_own_floor(lane_height: Height) -> Height {
    get_next_epoch_origin(lane_height).map_or(Height::MAX, |origin| origin.height)
}
