//! Resumes this node's own lane after a loss of data.
//!
//! A peer may hold a lost batch, so the next one may fork the lane. For safety the owner does not
//! ack the lane until its peers alone have certified a new batch ([`OWNER_ACK_FLOOR`]). No node
//! leaves a branch before the other one is certified, so for liveness the owner signs that batch
//! only when 2f+1 peers have reached its tip and hold no child of it.

use dimora_types::{NodeId, PeerMessage, Progress, Role};

use super::Replica;
use crate::lane::OWNER_ACK_FLOOR;

impl Replica {
    pub(super) fn may_extend_own_lane(&self) -> bool {
        let uptime = self.now.uptime;
        let ready_peers = (self.peers.get_responsive(uptime))
            .filter(|(peer, progress)| self.is_at_own_lane_tip(*peer, progress));
        uptime >= self.recovery.lane_resumes_at
            && (!self.lanes[self.node.index()].needs_floor_batch()
                || ready_peers.count() >= self.committee.quorum())
    }

    fn is_at_own_lane_tip(&self, peer: NodeId, progress: &Progress) -> bool {
        let (index, statement) = (self.node.index(), &self.peers[peer].statement);
        let tip = self.lanes[index].tip();
        let is_tip_certified = progress.certified_heights[index] == tip.height;
        progress.role == Role::Voting
            && !progress.heartbeat_lanes.contains(&self.node)
            && statement.as_ref().is_some_and(|statement| {
                let acked = statement.acks[index].stored;
                acked == tip || (is_tip_certified && acked.height <= tip.height)
            })
    }

    /// Peers fetch a batch only when some node has acked it, so the owner repeats the uncertified
    /// batches that it may not ack.
    pub(super) fn repeat_unacked_batches(&mut self) {
        let lane = &self.lanes[self.node.index()];
        if lane.ack_floor != OWNER_ACK_FLOOR {
            return;
        }
        let batches: Vec<_> = (lane.certified().height + 1..=lane.tip().height)
            .filter_map(|height| lane.store.get(height).cloned())
            .collect();
        for peer in self.committee.nodes() {
            if let Some(statement) = &self.peers[peer].statement
                && peer != self.node
            {
                let acked_height = statement.acks[self.node.index()].stored.height;
                let missing = batches.iter().filter(|batch| batch.height() > acked_height);
                self.serve_messages(peer, missing.cloned().map(PeerMessage::Batch));
            }
        }
    }
}
