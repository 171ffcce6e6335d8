//! The floors of a node that has lost data: bounds on the acks and votes that it may have forgotten.
//!
//! The answers of 2f+1 other nodes give the bounds. The node acks a lane or votes in an instance
//! only once that has passed its floor.

use std::time::Duration;

use dimora_types::{Height, NodeId, Rank, get_rank};

use super::Replica;
use crate::agreement::Instance;
use crate::journal::JournalRecord;
use crate::tally::find_nth_highest;

/// The height of a floor until this node holds a lock of the floor's view.
const UNKNOWN_HEIGHT: Height = Height::MAX;

/// How long a recovery waits for the last f lanes, whose owners may be hostile.
const LAST_LANES_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    pub(super) fn update_floors(&mut self) {
        let statements: Vec<_> = self
            .recovery
            .responses
            .values()
            .flatten()
            .cloned()
            .collect();
        let Some(spare_count) = statements.len().checked_sub(self.env.committee.quorum()) else {
            return;
        };
        let is_first_update = !std::mem::replace(&mut self.recovery.has_floors, true);
        if is_first_update {
            let lock = self.agreement.instances()[0].lock();
            self.lanes
                .derive_floors(&self.env, lock.map(|it| &it.proposal.cut));
        }
        // This node can have signed for a view only after 2f others had entered it, and every 2f+1 peers
        // include a correct one of those. Further answers lower a bound that a false one has raised.
        for id in self.env.committee.instances() {
            let instance = &self.agreement.instances()[id.index()];
            let views = (statements.iter()).map(|s| s.votes[instance.id().index()].view);
            let view = find_nth_highest(views, spare_count + 1).unwrap_or_default();
            if is_first_update || instance.vote_floor().is_none_or(|floor| floor.0 != view) {
                self.agreement
                    .set_vote_floor(id, Some((view, UNKNOWN_HEIGHT)));
            }
        }
        if self.master().is_memory_complete() && self.check_lane_floors() {
            self.recovery.has_lost_data = false;
            self.recovery.is_awaiting_checkpoint = true;
            self.signer.resume_statements(
                &self.env,
                self.recovery.current_key_sequence,
                &self.peers,
                &mut self.outbox,
            );
            self.committer.request_checkpoint();
        }
    }

    /// Returns true if the lanes of the voting peers have passed their floors. A node that votes
    /// counts towards the quorum margin, so it must be able to stand in for any other node.
    fn check_lane_floors(&mut self) -> bool {
        let uptime = self.env.uptime();
        let lanes = self.lanes.list_recovering(&self.env).into_iter();
        let lane_count = lanes
            .filter(|owner| self.peers[*owner].is_voting(uptime))
            .count();
        lane_count == 0
            || (lane_count <= self.env.committee.max_faulty()
                && uptime
                    >= *self.recovery.last_lanes_since.get_or_insert(uptime) + LAST_LANES_TIMEOUT)
    }

    /// Only a lock of the floor's own view bounds the votes of that view. Its base may be higher
    /// than any lock of an earlier view that the peers hold.
    pub(super) fn set_floor_heights(&mut self) {
        for id in self.env.committee.instances() {
            let instance = &self.agreement.instances()[id.index()];
            let (view, height) = get_rank(instance.lock());
            if instance.vote_floor() == Some((view, UNKNOWN_HEIGHT)) {
                self.agreement.set_vote_floor(
                    id,
                    Some((view, height + 2 * self.env.config.proposal_window)),
                );
            }
        }
    }

    /// An instance advances with any lane. A lane whose owner is down stays on the list until the
    /// owner is back, which costs the other lanes nothing.
    pub(super) fn list_heartbeat_lanes(&self) -> Vec<NodeId> {
        let is_floor_in_view = |instance: &Instance| {
            !instance.is_memory_complete()
                && instance
                    .vote_floor()
                    .is_some_and(|floor| floor.0 <= instance.view())
        };
        if self.agreement.instances().iter().any(is_floor_in_view) {
            self.env.committee.nodes().collect()
        } else {
            self.lanes.list_recovering(&self.env)
        }
    }

    pub(super) fn build_recovery_record(&self) -> JournalRecord {
        if self.recovery.has_lost_data {
            return JournalRecord::DataLost;
        }
        JournalRecord::Floors {
            lanes: self.lanes.iter().map(|lane| lane.ack_floor()).collect(),
            instances: self
                .agreement
                .instances()
                .iter()
                .map(|instance| instance.vote_floor())
                .collect(),
        }
    }

    pub(super) fn set_floors(&mut self, ack_floors: Vec<Height>, vote_floors: Vec<Option<Rank>>) {
        self.lanes.restore_floors(&ack_floors);
        for (id, floor) in self.env.committee.instances().zip(vote_floors) {
            self.agreement.set_vote_floor(id, floor);
        }
    }
}
