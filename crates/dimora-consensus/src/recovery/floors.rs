//! The floors of a node that has lost data: bounds on the acks and votes that it may have forgotten.
//!
//! The answers of 2f+1 other nodes give the bounds. The node acks a lane or votes in an instance
//! only once that has passed its floor.

use std::time::Duration;

use dimora_types::{InstanceView, NodeId, ProposalHeight, Rank, get_rank};

use super::Recovery;
use super::responses::Responses;
use crate::agreement::Agreement;
use crate::context::Context;
use crate::group_commit::GroupCommitter;
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::tally::find_nth_highest;
use crate::timers::FAULT_MEMORY;

/// The height of a floor until this node holds a lock of the floor's view.
const UNKNOWN_HEIGHT: ProposalHeight = ProposalHeight::MAX;

#[derive(Debug, Default)]
pub struct Rejoin {
    pub(super) responses: Responses,
    /// The rank of the master's lock when 2f+1 peers had answered, which set the floors.
    first_lock_rank: Option<Rank>,
    /// Since when only the floors of at most f other lanes have kept the node from voting.
    last_lanes_since: Option<Duration>,
    /// Set once this node has voted for the view of its master floor. Its vote vectors then carry
    /// that vote, and no new ack or vote on a proposal.
    has_voted_for_floor: bool,
}

impl Rejoin {
    pub(super) fn new(responses: Responses) -> Self {
        Self {
            responses,
            ..Self::default()
        }
    }

    /// Returns true if the lanes of the voting peers have passed their floors. A node that votes
    /// counts towards the quorum margin, so it must be able to stand in for any other node. The owners
    /// of the last f lanes may be hostile, so the wait for those is limited.
    fn check_lane_floors(&mut self, lanes: &Lanes, peers: &Peers, context: &Context) -> bool {
        let uptime = context.now.uptime;
        let owners = lanes.list_recovering_lanes(context).into_iter();
        let lane_count = owners
            .filter(|owner| peers[*owner].is_voting(uptime))
            .count();
        lane_count == 0
            || (lane_count <= context.committee.max_faulty()
                && uptime >= *self.last_lanes_since.get_or_insert(uptime) + FAULT_MEMORY)
    }
}

impl Recovery {
    pub(super) fn update_floors(
        &mut self,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        committer: &mut GroupCommitter,
        context: &mut Context,
    ) {
        let Self::Recovering(rejoin) = self else {
            return;
        };
        let response_count = rejoin.responses.list_vote_vectors().count();
        let Some(spare_count) = response_count.checked_sub(context.committee.quorum()) else {
            return;
        };
        let is_first_update = rejoin.first_lock_rank.is_none();
        if is_first_update {
            lanes.set_lane_floors(agreement.master().lock(), context);
            rejoin.first_lock_rank = Some(get_rank(agreement.master().lock()));
        }
        // This node can have entered a view only if 2f others had voted for it, and every 2f+1 peers
        // include a correct one of those. Further answers lower a bound that a false one has raised.
        for id in context.committee.instances() {
            let views = rejoin
                .responses
                .list_vote_vectors()
                .map(|it| it.votes[id.index()].voted_view);
            let view = find_nth_highest(views, spare_count + 1).unwrap_or_default();
            if is_first_update
                || agreement[id.index()]
                    .vote_floor
                    .is_none_or(|floor| floor.0 != view)
            {
                agreement.set_vote_floor(id, Some((view, UNKNOWN_HEIGHT)));
            }
        }
        if agreement.master().is_memory_complete()
            && rejoin.check_lane_floors(lanes, peers, context)
        {
            assert!(
                agreement
                    .iter()
                    .all(|instance| instance.vote_floor.is_some()),
                "the node would vote in an instance that has no vote_floor"
            );
            rejoin
                .responses
                .resume_vote_vectors(peers, committer, context);
            committer.request_compaction();
            *self = Self::Complete;
        }
    }

    pub fn has_voted_for_floor(&self) -> bool {
        matches!(self, Self::Recovering(rejoin) if rejoin.has_voted_for_floor)
    }

    /// Only a lock of the floor's own view bounds the votes of that view. Its base may be higher
    /// than any lock of an earlier view that the peers hold.
    pub(super) fn set_floor_heights(&self, agreement: &mut Agreement, context: &Context) {
        for id in context.committee.instances() {
            let (view, height) = get_rank(agreement[id.index()].lock());
            if agreement[id.index()].vote_floor == Some((view, UNKNOWN_HEIGHT)) {
                agreement.set_vote_floor(
                    id,
                    Some((view, height + 2 * context.config.proposal_window)),
                );
            }
        }
    }

    /// Returns true while this node has lost its votes, and has not seen the others order without it.
    pub fn is_recovery_stalled(&self, agreement: &Agreement) -> bool {
        let lock_rank = get_rank(agreement.master().lock());
        matches!(self, Self::Recovering(rejoin) if rejoin.first_lock_rank.is_none_or(|first| lock_rank <= first))
    }

    /// A floor can lie in a view that too few nodes have voted for, and that the cluster would never
    /// enter. This node's vote makes f+1 once every peer has answered. It is cast for the next view
    /// only, so that false answers cost at most one view change.
    ///
    /// The vote cannot end a stall, and its vote vector would outdate the old directory that can.
    pub(super) fn vote_for_floor_views(
        &mut self,
        agreement: &mut Agreement,
        peers: &Peers,
        committer: &mut GroupCommitter,
        context: &mut Context,
    ) {
        if self.is_recovery_stalled(agreement) {
            return;
        }
        for id in context.committee.instances() {
            let view = agreement[id.index()].view();
            let is_next = |floor_view: &InstanceView| match id.is_master() {
                true => *floor_view > view && floor_view.master <= view.master.next(),
                false => *floor_view == view.next_rotation(),
            };
            let floor = agreement[id.index()].vote_floor;
            if let Some(next_view) = floor.map(|floor| floor.0).filter(is_next) {
                agreement.vote_for_view(id, next_view, context);
                if id.is_master()
                    && let Self::Recovering(rejoin) = self
                    && !rejoin.has_voted_for_floor
                {
                    rejoin.has_voted_for_floor = true;
                    rejoin
                        .responses
                        .resume_vote_vectors(peers, committer, context);
                }
            }
        }
    }

    /// An instance advances with any lane. A lane whose owner is down stays on the list until the
    /// owner is back, which costs the other lanes nothing.
    pub fn list_heartbeat_lanes(
        &self,
        lanes: &Lanes,
        agreement: &Agreement,
        context: &Context,
    ) -> Vec<NodeId> {
        let is_floor_in_view = |instance: &Instance| {
            !instance.is_memory_complete()
                && instance
                    .vote_floor
                    .is_some_and(|floor| floor.0 <= instance.view())
        };
        if agreement.iter().any(is_floor_in_view) {
            context.committee.nodes().collect()
        } else {
            lanes.list_recovering_lanes(context)
        }
    }

    pub fn build_recovery_record(&self, lanes: &Lanes, agreement: &Agreement) -> JournalRecord {
        if self.has_lost_data() {
            return JournalRecord::DataLost;
        }
        JournalRecord::Floors {
            lanes: lanes.iter().map(|lane| lane.ack_floor).collect(),
            instances: agreement
                .iter()
                .map(|instance| instance.vote_floor)
                .collect(),
        }
    }
}
