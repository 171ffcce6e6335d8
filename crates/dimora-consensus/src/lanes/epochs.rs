//! Decides when a lane moves to a new epoch (see `lane/epoch.rs`).
//!
//! After a loss of data a peer may hold a batch that the owner has forgotten, so the owner never
//! continues the old epoch. If the loss went unnoticed and the lane has forked, the owner sees it
//! from the conflicting acks. An epoch also frees a lane that too many repaired nodes do not ack
//! yet, since its origin is above all their floors.

use dimora_types::Role;

use super::Lanes;
use crate::context::{Context, Notice};
use crate::peers::Peers;
use crate::timers::FAULT_TIMEOUT;

impl Lanes {
    pub fn advance_epochs(&mut self, peers: &Peers, context: &mut Context) {
        let is_own_epoch_over = self.check_own_epoch(peers, context);
        for (owner, lane) in context.committee.nodes().zip(&mut self.lanes) {
            let is_requested = if owner == context.node {
                is_own_epoch_over
            } else {
                // Otherwise an owner could abandon a batch on which resends have waited for seconds.
                lane.certified().height <= lane.committed_height()
                    && peers[owner]
                        .vote_vector
                        .as_ref()
                        .is_some_and(|vote_vector| {
                            Some(vote_vector.acks[owner.index()].stored) == lane.get_next_origin()
                        })
            };
            if is_requested && context.role == Role::Voting && lane.ack_next_origin() {
                context.outbox.has_new_votes = true;
            }
            lane.certify_next_origin(peers.get_vote_vectors(), &context.committee);
        }
        context.post_notice(Notice::LanesCertified);
    }

    /// Returns true if this node's own lane needs a new epoch. Conflicting or withheld acks count only
    /// after `FAULT_TIMEOUT`, since the lane may still advance, and a hostile peer can claim either at any time.
    fn check_own_epoch(&mut self, peers: &Peers, context: &Context) -> bool {
        let (lane, uptime) = (&self.lanes[context.node.index()], context.now.uptime);
        let certified_height = lane.certified().height;
        let has_conflict = (peers.get_vote_vectors())
            .any(|vote_vector| lane.conflicts_with(vote_vector.acks[context.node.index()].stored));
        let has_floor_ahead = (peers.get_responsive(uptime))
            .any(|(_, progress)| progress.heartbeat_lanes.contains(&context.node));
        let is_blocked = context.has_quorum
            && lane.own_ack().stored.height > certified_height
            && (has_conflict || has_floor_ahead);
        let timer = &mut self.blocked_height;
        let is_pending = |height: &_| is_blocked && *height == certified_height;
        timer.update_subject(certified_height, is_pending, uptime);
        certified_height < lane.ack_floor || timer.find_overdue(FAULT_TIMEOUT, uptime).is_some()
    }
}
