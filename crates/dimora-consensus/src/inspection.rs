//! A read-only picture of the master's state, against which the simulator checks its invariants.

use std::sync::Arc;

use dimora_types::{Height, InstanceView, LaneHeight, ProposalTip, Role, SignedProposal};

#[derive(Clone, Debug)]
pub struct Inspection {
    pub role: Role,
    pub has_quorum: bool,
    pub view: InstanceView,
    /// Set once the node has voted to end the view.
    pub is_leaving_view: bool,
    pub accepted_tip: Option<ProposalTip>,
    /// The last proposal that the watchdog has counted, in any view.
    pub counted_tip: ProposalTip,
    /// The proposal of the highest prepare certificate.
    pub lock: Option<Arc<SignedProposal>>,
    /// The greatest height known to be committed.
    pub committed_height: Height,
    /// The height of the last block that was passed to the log.
    pub logged_height: Height,
    /// For each lane, the certified height, the height in the last block and the bytes above that.
    pub certified_heights: Vec<LaneHeight>,
    pub logged_lane_heights: Vec<LaneHeight>,
    pub pending_lane_bytes: Vec<usize>,
    /// The entries in each instance's store of proposals.
    pub proposal_counts: Vec<usize>,
}

/// The entries of the tables that a peer can grow, apart from the proposals and the pending batches.
/// A table that exists per lane or per instance is represented by the largest one.
#[derive(Clone, Copy, Debug)]
pub struct TableSizes {
    /// How far from the last executed block replies are kept.
    pub reply_distance: u64,
    pub committed_proposal_count: usize,
    pub recent_block_count: usize,
    pub unexecuted_block_count: usize,
    pub view_change_count: usize,
    pub recent_batch_count: usize,
    pub certified_digest_count: usize,
    pub lane_certificate_count: usize,
    pub acked_link_count: usize,
}
