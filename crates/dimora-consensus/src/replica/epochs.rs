//! Decides when a lane moves to a new epoch (see `lane/epoch.rs`).
//!
//! After a loss of data a peer may hold a batch that the owner has forgotten, so the owner never
//! continues the old epoch. If the loss went unnoticed and the lane has forked, the owner sees it
//! from the conflicting acks. An epoch also frees a lane that too many repaired nodes do not ack
//! yet, since its origin is above all their floors.

use std::time::Duration;

use dimora_types::Height;

use super::Replica;

/// How long conflicting or withheld acks may block the owner's lane before it asks for a new epoch.
/// The lane may still advance, and a hostile peer can claim either cause at any time.
const FORK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct ForkDetector {
    /// The certified height at which this node's own lane is blocked, and since when.
    blocked: Option<(Height, Duration)>,
}

impl Replica {
    pub(super) fn advance_epochs(&mut self) {
        let is_own_epoch_over = self.check_own_epoch();
        for (owner, lane) in self.env.committee.nodes().zip(&mut self.lanes) {
            let is_requested = if owner == self.env.node {
                is_own_epoch_over
            } else {
                // Otherwise an owner could abandon a batch on which resends have waited for seconds.
                lane.certified().height <= lane.committed_height()
                    && self.peers[owner].statement().is_some_and(|statement| {
                        Some(statement.acks[owner.index()].stored) == lane.get_next_origin()
                    })
            };
            if is_requested && self.env.is_voting() && lane.ack_next_origin() {
                self.outbox.request_statement();
            }
            lane.certify_next_origin(self.peers.get_statements(), &self.env.committee);
        }
        self.report_certified_heights();
        self.requeue_abandonable_resends();
    }

    /// A batch of an epoch that is ending may never be ordered, and a hostile primary decides when
    /// that shows. So the resends that wait for one get their own copy now.
    fn requeue_abandonable_resends(&mut self) {
        for owner in self.env.committee.nodes() {
            let lane = &self.lanes[owner.index()];
            if lane.is_epoch_ending(self.peers.get_statements(), &self.env.committee) {
                for request in self.resends.release_uncommitted_requests(owner, lane) {
                    self.queue_request(request);
                }
            }
        }
    }

    /// Returns true if this node's own lane needs a new epoch.
    fn check_own_epoch(&mut self) -> bool {
        let (lane, uptime) = (&self.lanes[self.env.node.index()], self.env.uptime());
        let certified_height = lane.certified().height;
        let has_conflict = (self.peers.get_statements())
            .any(|statement| lane.conflicts_with(statement.acks[self.env.node.index()].stored));
        let has_floor_ahead = (self.peers.get_responsive(uptime))
            .any(|(_, progress)| progress.heartbeat_lanes.contains(&self.env.node));
        let is_blocked = self.env.has_quorum
            && lane.own_ack().stored.height > certified_height
            && (has_conflict || has_floor_ahead);
        let blocked = &mut self.fork_detector.blocked;
        *blocked = (blocked.filter(|(height, _)| *height == certified_height))
            .or(Some((certified_height, uptime)))
            .filter(|_| is_blocked);
        certified_height < lane.ack_floor
            || blocked.is_some_and(|(_, since)| uptime >= since + FORK_TIMEOUT)
    }
}
