//! The floors of a node that has lost data: bounds on the acks and votes that it may have forgotten.
//!
//! The answers of 2f+1 other nodes give the bounds. The node acks a lane or votes in an instance
//! only once that has passed its floor.

use std::time::Duration;

use dimora_types::{Height, NodeId, Rank, get_next_epoch_origin, get_rank};

use super::Replica;
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lane::get_uncommitted_limit;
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
            self.set_lane_floors();
        }
        // This node can have signed for a view only after 2f others had entered it, and every 2f+1 peers
        // include a correct one of those. Further answers lower a bound that a false one has raised.
        for instance in &mut self.instances {
            let views = (statements.iter()).map(|s| s.votes[instance.id().index()].view);
            let view = find_nth_highest(views, spare_count + 1).unwrap_or_default();
            if is_first_update || instance.vote_floor.is_none_or(|floor| floor.0 != view) {
                instance.vote_floor = Some((view, UNKNOWN_HEIGHT));
            }
        }
        if self.master().is_memory_complete() && self.check_lane_floors() {
            self.recovery.has_lost_data = false;
            self.recovery.is_awaiting_checkpoint = true;
            self.resume_statements();
            self.committer.request_checkpoint();
        }
    }

    /// Returns true if the lanes of the voting peers have passed their floors. A node that votes
    /// counts towards the quorum margin, so it must be able to stand in for any other node.
    fn check_lane_floors(&mut self) -> bool {
        let uptime = self.env.uptime();
        let lanes = self.list_recovering_lanes().into_iter();
        let lane_count = lanes
            .filter(|owner| self.peers[*owner].is_voting(uptime))
            .count();
        lane_count == 0
            || (lane_count <= self.env.committee.max_faulty()
                && uptime
                    >= *self.recovery.last_lanes_since.get_or_insert(uptime) + LAST_LANES_TIMEOUT)
    }

    /// The master's highest lock covers every cut that this node can have known to be committed.
    fn set_lane_floors(&mut self) {
        let locked_cut = self.master().lock().map(|lock| lock.proposal.cut.heights());
        for (owner, lane) in self.env.committee.nodes().zip(&mut self.lanes) {
            let locked_height = locked_cut
                .as_ref()
                .map_or(0, |heights| heights[owner.index()]);
            lane.ack_floor = if owner == self.env.node {
                get_own_floor(locked_height)
            } else {
                locked_height + get_uncommitted_limit(&self.env.config)
            };
        }
    }

    /// After damage to the log alone the votes are intact, but a peer may hold a batch that this node
    /// has lost. It has signed batches only in the epoch of `lane_height` or an earlier one, because
    /// it acks the origin of each of its epochs.
    pub(super) fn end_own_epoch(&mut self, lane_height: Height) {
        let lane = &mut self.lanes[self.env.node.index()];
        lane.ack_floor = lane.ack_floor.max(get_own_floor(lane_height));
    }

    /// Only a lock of the floor's own view bounds the votes of that view. Its base may be higher
    /// than any lock of an earlier view that the peers hold.
    pub(super) fn set_floor_heights(&mut self) {
        for instance in &mut self.instances {
            let (view, height) = get_rank(instance.lock());
            if instance.vote_floor == Some((view, UNKNOWN_HEIGHT)) {
                instance.vote_floor = Some((view, height + 2 * self.env.config.proposal_window));
            }
        }
    }

    /// Returns the lanes whose floor is still ahead.
    pub(super) fn list_recovering_lanes(&self) -> Vec<NodeId> {
        let lanes = self.env.committee.nodes().zip(&self.lanes);
        let recovering = lanes.filter(|(_, lane)| lane.certified().height < lane.ack_floor);
        recovering.map(|(owner, _)| owner).collect()
    }

    /// An instance advances with any lane. A lane whose owner is down stays on the list until the
    /// owner is back, which costs the other lanes nothing.
    pub(super) fn list_heartbeat_lanes(&self) -> Vec<NodeId> {
        let is_floor_in_view = |instance: &Instance| {
            !instance.is_memory_complete()
                && instance
                    .vote_floor
                    .is_some_and(|floor| floor.0 <= instance.view())
        };
        if self.instances.iter().any(is_floor_in_view) {
            self.env.committee.nodes().collect()
        } else {
            self.list_recovering_lanes()
        }
    }

    pub(super) fn build_recovery_record(&self) -> JournalRecord {
        if self.recovery.has_lost_data {
            return JournalRecord::DataLost;
        }
        JournalRecord::Floors {
            lanes: self.lanes.iter().map(|lane| lane.ack_floor).collect(),
            instances: self
                .instances
                .iter()
                .map(|instance| instance.vote_floor)
                .collect(),
        }
    }

    pub(super) fn set_floors(&mut self, ack_floors: Vec<Height>, vote_floors: Vec<Option<Rank>>) {
        for (lane, floor) in self.lanes.iter_mut().zip(ack_floors) {
            lane.ack_floor = floor;
        }
        for (instance, floor) in self.instances.iter_mut().zip(vote_floors) {
            instance.vote_floor = floor;
        }
    }
}

/// Returns the height of the origin that follows `lane_height`.
fn get_own_floor(lane_height: Height) -> Height {
    get_next_epoch_origin(lane_height).map_or(Height::MAX, |origin| origin.height)
}
