//! The bounds on the acks and batches that this node may have forgotten (see `recovery/floors.rs`).

use std::sync::Arc;

use dimora_types::{LaneHeight, NodeId, ProposalCertificate, get_next_epoch_origin};

use super::Lanes;
use crate::context::Context;
use crate::lane::get_uncommitted_limit;

impl Lanes {
    /// The master's highest lock covers every cut that this node can have known to be committed.
    pub fn set_lane_floors(
        &mut self,
        master_lock: Option<&Arc<ProposalCertificate>>,
        context: &Context,
    ) {
        let base_cut = &context.committee.era().record.base_cut;
        let locked_cut = master_lock.map_or(base_cut, |lock| &lock.proposal.cut);
        for (owner, lane) in context.committee.nodes().zip(&mut self.lanes) {
            let locked_height = locked_cut.0[owner.index()].height;
            lane.ack_floor = if owner == context.node {
                get_own_floor(locked_height)
            } else {
                locked_height + get_uncommitted_limit(&context.config)
            };
        }
    }

    /// After damage to the log alone the votes are intact, but a peer may hold a batch that this node
    /// has lost. It has signed batches only in the epoch of `lane_height` or an earlier one, because
    /// it acks the origin of each of its epochs.
    pub fn end_own_epoch(&mut self, lane_height: LaneHeight, context: &Context) {
        let lane = &mut self.lanes[context.node.index()];
        lane.ack_floor = lane.ack_floor.max(get_own_floor(lane_height));
    }

    /// Returns the lanes whose floor is still ahead.
    pub fn list_recovering_lanes(&self, context: &Context) -> Vec<NodeId> {
        let lanes = context.committee.nodes().zip(&self.lanes);
        let recovering = lanes.filter(|(_, lane)| lane.certified().height < lane.ack_floor);
        recovering.map(|(owner, _)| owner).collect()
    }

    pub fn restore_ack_floors(&mut self, floors: Vec<LaneHeight>) {
        for (lane, floor) in self.lanes.iter_mut().zip(floors) {
            lane.ack_floor = floor;
        }
    }
}

/// Returns the height of the origin that follows `lane_height`.
fn get_own_floor(lane_height: LaneHeight) -> LaneHeight {
    get_next_epoch_origin(lane_height).map_or(LaneHeight::MAX, |origin| origin.height)
}
