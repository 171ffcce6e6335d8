//! The floors of a node that has lost data: bounds on the acks and votes that it may have forgotten.
//!
//! The answers of 2f+1 other nodes give the bounds. The node acks a lane or votes in an instance
//! only once that has passed its floor.

use std::time::Duration;

use dimora_types::{Height, NodeId, get_rank};

use super::Recovery;
use crate::agreement::{Agreement, Instance};
use crate::environment::Environment;
use crate::lanes::Lanes;
use crate::local_state::LocalState;
use crate::notice::{Notice, Notices};
use crate::peers::Peers;
use crate::tally::find_nth_highest;

/// The height of a floor until this node holds a lock of the floor's view.
const UNKNOWN_HEIGHT: Height = Height::MAX;

/// How long a recovery waits for the last f lanes, whose owners may be hostile.
const LAST_LANES_TIMEOUT: Duration = Duration::from_secs(10);

impl Recovery {
    pub(super) fn advance_floors(
        &mut self,
        env: &Environment,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
    ) -> Notices {
        let mut notices = Notices::none();
        if self.has_lost_data
            && self.derive_floors(env, lanes, agreement)
            && agreement.master().is_memory_complete()
            && self.check_lane_floors(env, lanes, peers)
        {
            self.has_lost_data = false;
            self.is_awaiting_checkpoint = true;
            notices.push(Notice::SigningResumed {
                shown_sequence: self.current_key_sequence,
            });
            notices.push(Notice::RecoveryChanged);
        }
        set_floor_heights(env, agreement);
        notices
    }

    /// Sets the floors and returns true, once 2f+1 peers have answered with their vote vectors.
    fn derive_floors(
        &mut self,
        env: &Environment,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
    ) -> bool {
        let vote_vectors = self
            .answers
            .values()
            .filter_map(|it| it.floor_vote_vector.as_ref());
        let Some(spare_count) = vote_vectors
            .clone()
            .count()
            .checked_sub(env.committee.quorum())
        else {
            return false;
        };
        if !self.has_floors {
            let locked_cut = agreement.master().lock().map(|lock| &lock.proposal.cut);
            lanes.derive_floors(env, locked_cut);
        }
        // This node can have signed for a view only after 2f others had entered it, and every 2f+1 peers
        // include a correct one of those. Further answers lower a bound that a false one has raised.
        for id in env.committee.instances() {
            let views = vote_vectors.clone().map(|it| it.votes[id.index()].view);
            let view = find_nth_highest(views, spare_count + 1).unwrap_or_default();
            let floor = agreement.instances()[id.index()].vote_floor();
            if !self.has_floors || floor.is_none_or(|(floor_view, _)| floor_view != view) {
                agreement.set_vote_floor(id, Some((view, UNKNOWN_HEIGHT)));
            }
        }
        self.has_floors = true;
        true
    }

    /// Returns true if the lanes of the voting peers have passed their floors. A node that votes
    /// counts towards the quorum margin, so it must be able to stand in for any other node.
    fn check_lane_floors(&mut self, env: &Environment, lanes: &Lanes, peers: &Peers) -> bool {
        let uptime = env.uptime();
        let owners = lanes.list_recovering(env).into_iter();
        let lane_count = owners
            .filter(|owner| peers[*owner].is_voting(uptime))
            .count();
        if lane_count == 0 {
            return true;
        }
        lane_count <= env.committee.max_faulty()
            && uptime >= *self.last_lanes_since.get_or_insert(uptime) + LAST_LANES_TIMEOUT
    }

    /// Returns the lanes in which this node needs empty batches to pass its floors. An instance advances
    /// with any lane. A lane whose owner is down stays on the list, which costs the other lanes nothing.
    pub fn list_heartbeat_lanes(local: LocalState) -> Vec<NodeId> {
        let is_floor_in_view = |instance: &Instance| {
            !instance.is_memory_complete()
                && (instance.vote_floor()).is_some_and(|(view, _)| view <= instance.view())
        };
        if local.agreement.instances().iter().any(is_floor_in_view) {
            local.env.committee.nodes().collect()
        } else {
            local.lanes.list_recovering(local.env)
        }
    }
}

/// Only a lock of the floor's own view bounds the votes of that view. Its base may be higher
/// than any lock of an earlier view that the peers hold.
fn set_floor_heights(env: &Environment, agreement: &mut Agreement) {
    for id in env.committee.instances() {
        let instance = &agreement.instances()[id.index()];
        let (view, height) = get_rank(instance.lock());
        if instance.vote_floor() == Some((view, UNKNOWN_HEIGHT)) {
            agreement.set_vote_floor(id, Some((view, height + 2 * env.config.proposal_window)));
        }
    }
}
