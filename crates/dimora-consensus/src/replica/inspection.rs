//! A read-only picture of the master's state, against which the simulator checks its invariants.

use std::sync::Arc;

use dimora_types::{Height, InstanceView, Role, SignedProposal, Tip};

use super::Replica;
use crate::lanes::Lane;

#[derive(Clone, Debug)]
pub struct Inspection {
    pub role: Role,
    pub has_quorum: bool,
    pub view: InstanceView,
    /// Set once the node has voted to end the view.
    pub is_leaving_view: bool,
    pub accepted_tip: Option<Tip>,
    /// The last proposal that the watchdog has counted, in any view.
    pub counted_tip: Tip,
    /// The proposal of the highest prepare certificate.
    pub lock: Option<Arc<SignedProposal>>,
    /// The greatest height known to be committed.
    pub committed_height: Height,
    /// The height of the last block that was passed to the log.
    pub logged_height: Height,
    /// For each lane, the certified height, the height in the last block and the bytes above that.
    pub certified_heights: Vec<Height>,
    pub logged_lane_heights: Vec<Height>,
    pub pending_lane_bytes: Vec<usize>,
    /// The entries in each instance's store of proposals.
    pub proposal_counts: Vec<usize>,
}

/// The entries of the tables that a peer can grow, apart from the proposals and the pending batches.
/// A table that exists per lane or per instance is represented by the largest one.
#[derive(Clone, Copy, Debug)]
pub struct TableSizes {
    /// How far from the last executed block replies are kept.
    pub reply_distance: Height,
    pub committed_proposal_count: usize,
    pub recent_block_count: usize,
    pub unexecuted_block_count: usize,
    pub view_change_count: usize,
    pub recent_batch_count: usize,
    pub certified_digest_count: usize,
    pub lane_certificate_count: usize,
    pub acked_link_count: usize,
}

impl Replica {
    pub fn measure_tables(&self) -> TableSizes {
        let (committed_proposal_count, recent_block_count) =
            self.execution.delivery().count_proposals();
        let find_largest =
            |count: fn(&Lane) -> usize| self.lanes.iter().map(count).fold(0, usize::max);
        let view_change_counts = self
            .agreement
            .instances()
            .iter()
            .map(|it| it.count_view_changes());
        TableSizes {
            reply_distance: self.execution.replies().get_greatest_distance(),
            committed_proposal_count,
            recent_block_count,
            unexecuted_block_count: self.mempool.count_unexecuted_blocks(),
            view_change_count: view_change_counts.fold(0, usize::max),
            recent_batch_count: find_largest(|lane| lane.store().count_entries().0),
            certified_digest_count: find_largest(|lane| lane.store().count_entries().1),
            lane_certificate_count: find_largest(|lane| lane.count_entries().0),
            acked_link_count: find_largest(|lane| lane.count_entries().1),
        }
    }

    pub fn inspect_state(&self) -> Inspection {
        let master = self.agreement.master();
        let stores = self.lanes.iter().map(Lane::store);
        Inspection {
            role: self.env.role,
            has_quorum: self.env.has_quorum,
            view: master.view(),
            is_leaving_view: master.votes().voted_view.master > master.view().master,
            accepted_tip: master.get_accepted().map(|proposal| proposal.tip()),
            counted_tip: self.agreement.counted_tip(),
            lock: master.lock().map(|lock| lock.proposal.clone()),
            committed_height: self.execution.delivery().committed_height(),
            logged_height: self.execution.delivery().height(),
            certified_heights: self.lanes.get_certified_heights(),
            logged_lane_heights: stores.clone().map(|it| it.delivered().height).collect(),
            pending_lane_bytes: stores.map(|it| it.pending_bytes()).collect(),
            proposal_counts: self
                .agreement
                .instances()
                .iter()
                .map(|it| it.proposals().count_entries())
                .collect(),
        }
    }

    /// Returns the master proposal at `tip`, if it is in memory.
    pub fn find_master_proposal(&self, tip: Tip) -> Option<&Arc<SignedProposal>> {
        self.execution.find_master_proposal(tip, &self.agreement)
    }
}
