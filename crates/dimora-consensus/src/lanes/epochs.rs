//! Decides when a lane moves to a new epoch (see `lane/epoch.rs`).
//!
//! After a loss of data a peer may hold a batch that the owner has forgotten, so the owner never
//! continues the old epoch. If the loss went unnoticed and the lane has forked, the owner sees it
//! from the conflicting acks. An epoch also frees a lane that too many repaired nodes do not ack
//! yet, since its origin is above all their floors.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{NodeId, SignedVoteVector};

use super::{Lane, Lanes};
use crate::environment::Environment;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How long conflicting or withheld acks may block the owner's lane before it asks for a new epoch.
/// The lane may still advance, and a hostile peer can claim either cause at any time.
const FORK_TIMEOUT: Duration = Duration::from_secs(2);

impl Lanes {
    /// Acks and certifies the origins of the epochs that their owners ask for.
    ///
    /// A lane's certificate may be sent during a group commit (L2). So this node's own ack counts only
    /// in `durable_vote_vector`, whereas `peers` holds its newest one from the moment of signing.
    pub fn advance_epochs(
        &mut self,
        env: &Environment,
        peers: &Peers,
        durable_vote_vector: Option<&Arc<SignedVoteVector>>,
        outbox: &mut Outbox,
    ) -> Notices {
        let is_own_epoch_over = self.check_own_epoch(env, peers);
        let mut notices = Notices::from(Notice::LanesCertified);
        for (owner, lane) in env.committee.nodes().zip(&mut self.lanes) {
            let is_requested = if owner == env.node {
                is_own_epoch_over
            } else {
                may_follow_owner(lane, owner, peers)
            };
            if is_requested && env.is_voting() && lane.ack_next_origin() {
                outbox.request_vote_vector();
            }
            let durable_vote_vectors = peers.get_vote_vectors().filter_map(|vote_vector| {
                if vote_vector.signer() == env.node {
                    durable_vote_vector
                } else {
                    Some(vote_vector)
                }
            });
            lane.certify_next_origin(durable_vote_vectors, &env.committee);
            if lane.is_epoch_ending(peers.get_vote_vectors(), &env.committee) {
                notices.push(Notice::EpochEnding(owner));
            }
        }
        notices
    }

    /// Returns true if this node's own lane needs a new epoch.
    fn check_own_epoch(&mut self, env: &Environment, peers: &Peers) -> bool {
        let lane = &self.lanes[env.node.index()];
        let certified_height = lane.certified().height;
        let has_conflict = (peers.get_vote_vectors())
            .any(|vote_vector| lane.conflicts_with(vote_vector.acks[env.node.index()].stored));
        let has_floor_ahead = (peers.get_responsive(env.uptime()))
            .any(|(_, progress)| progress.heartbeat_lanes.contains(&env.node));
        let is_blocked = env.has_quorum
            && lane.own_ack().stored.height > certified_height
            && (has_conflict || has_floor_ahead);
        let is_pending = |height: &_| is_blocked && *height == certified_height;
        self.blocked_height
            .update_subject(certified_height, is_pending, env.uptime());
        let overdue_height = self.blocked_height.find_overdue(FORK_TIMEOUT, env.uptime());
        certified_height < lane.ack_floor || overdue_height.is_some()
    }
}

/// Returns true if `owner` has acked the next origin of its lane, and every certified batch is committed.
/// Without the second condition an owner could abandon a batch on which resends have waited for seconds.
fn may_follow_owner(lane: &Lane, owner: NodeId, peers: &Peers) -> bool {
    let owner_ack = peers[owner]
        .vote_vector()
        .map(|vote_vector| vote_vector.acks[owner.index()].stored);
    lane.certified().height <= lane.committed_height()
        && owner_ack.is_some()
        && owner_ack == lane.get_next_origin()
}
