//! Finds out at every start whether the disk is current, and rejoins safely if it is not.
//!
//! A node cannot tell an old disk from a current one, so it asks its peers for the newest vote vector
//! that it has signed. If it has lost data, it may have forgotten votes. It then signs nothing until
//! the master has passed its floor (see `floors.rs`).

mod floors;
mod responder;
mod responses;
#[cfg(test)]
mod tests;

use std::time::Duration;

use dimora_types::{LaneHeight, NodeId, Phase, RecoveryResponse, Role};

use crate::agreement::Agreement;
use crate::api::Event;
use crate::context::{Context, MessageResult};
use crate::group_commit::GroupCommitter;
use crate::journal::JournalRecord;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::tally::find_nth_highest;
use crate::timers::{RESPONSE_TIMEOUT, Rebroadcast};
use floors::Rejoin;
use responses::Responses;

#[derive(Debug)]
pub enum Recovery {
    /// The node waits for its peers' responses, and signs nothing.
    Starting(Start),
    /// The node has lost data, and waits for the master to pass its floor.
    Recovering(Rejoin),
    /// The node has forgotten no vote in the master. A lane or a backup may still be below its floor.
    Complete,
}

#[derive(Debug, Default)]
pub struct Start {
    responses: Responses,
    is_damaged: bool,
    has_lost_data: bool,
    /// The height of this node's own lane on its disk, at the start.
    stored_lane_height: LaneHeight,
    /// The uptime at which 2f peers had answered.
    quorum_at: Option<Duration>,
}

impl Recovery {
    pub fn new(is_damaged: bool, has_lost_data: bool, stored_lane_height: LaneHeight) -> Self {
        Self::Starting(Start {
            is_damaged,
            has_lost_data: is_damaged || has_lost_data,
            stored_lane_height,
            ..Start::default()
        })
    }

    /// Returns the node's role, or `None` once it is free to vote.
    pub fn get_role(&self) -> Option<Role> {
        match self {
            Self::Starting(_) => Some(Role::Starting),
            Self::Recovering(_) => Some(Role::Recovering),
            Self::Complete => None,
        }
    }

    fn has_lost_data(&self) -> bool {
        match self {
            Self::Starting(start) => start.has_lost_data,
            Self::Recovering(_) => true,
            Self::Complete => false,
        }
    }

    fn get_responses(&mut self) -> Option<&mut Responses> {
        match self {
            Self::Starting(Start { responses, .. })
            | Self::Recovering(Rejoin { responses, .. }) => Some(responses),
            Self::Complete => None,
        }
    }

    pub fn advance_recovery(
        &mut self,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        committer: &mut GroupCommitter,
        context: &mut Context,
    ) {
        self.finish_start(lanes, peers, committer, context);
        self.update_floors(lanes, agreement, peers, committer, context);
        if !matches!(self, Self::Starting(_)) {
            self.set_floor_heights(agreement, context);
            self.vote_for_floor_views(agreement, peers, committer, context);
        }
        let needs_floors = self.has_lost_data();
        if context
            .rebroadcasts
            .try_send(Rebroadcast::RecoveryRequest, context.now.uptime)
            && let Some(responses) = self.get_responses()
        {
            responses.request_missing(needs_floors, context);
        }
    }

    #[expect(
        clippy::too_many_arguments,
        reason = "it names each component that it uses"
    )]
    pub fn handle_recovery_response(
        &mut self,
        from: NodeId,
        response: &RecoveryResponse,
        lanes: &Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        committer: &mut GroupCommitter,
        context: &mut Context,
    ) -> MessageResult {
        let Some(responses) = self
            .get_responses()
            .filter(|_| response.nonce == context.nonce)
        else {
            return Ok(());
        };
        Responses::check_signatures(from, response, context)?;
        // A correct peer's lock can be older than a revocation. The response still shows whether the
        // disk is current, but without its master lock it bounds no floor, and is requested again.
        let mut has_master_lock = true;
        for lock in &response.locks {
            let _ =
                agreement.handle_certificate(Phase::Prepare, lock.clone(), lanes, peers, context);
            has_master_lock &= !lock.proposal.instance.is_master()
                || !agreement
                    .master()
                    .is_new_certificate(Phase::Prepare, &lock.proposal);
        }
        responses.record_response(from, response, has_master_lock, &context.committee);
        // The loss is journaled at once, since the peer may have forgotten that vote vector by the next start.
        if let Self::Starting(start) = self
            && start.responses.may_be_newer_than(committer.sequence())
            && !start.has_lost_data
        {
            start.has_lost_data = true;
            committer.request_compaction();
        }
        Ok(())
    }

    /// Any 2f+1 nodes with intact disks can restart the cluster alone, so 2f answers suffice.
    fn finish_start(
        &mut self,
        lanes: &Lanes,
        peers: &Peers,
        committer: &mut GroupCommitter,
        context: &mut Context,
    ) {
        let Self::Starting(start) = self else { return };
        let attested_time = peers.read_clocks(context).get_attested_time();
        let node_count = start.responses.count_peers() + 1;
        if node_count < context.committee.quorum() || attested_time.is_none() {
            return;
        }
        let uptime = context.now.uptime;
        // The remaining peers get most of the time that a correct one may take.
        let deadline = *start.quorum_at.get_or_insert(uptime) + RESPONSE_TIMEOUT * 3 / 4;
        if node_count < context.committee.node_count() && uptime < deadline {
            return;
        }
        // An ack carries no proof, so it takes f+1 of them to show batches that the disk lacks.
        let own_index = context.node.index();
        let ack_heights = start
            .responses
            .list_vote_vectors()
            .map(|it| it.acks[own_index].stored.height);
        let acked_height =
            find_nth_highest(ack_heights, context.committee.weak_quorum()).unwrap_or_default();
        // Below its floor the lane is known to lack batches, which says nothing about the votes.
        let lacks_batches =
            acked_height > start.stored_lane_height && acked_height >= lanes[own_index].ack_floor;
        if start.has_lost_data || lacks_batches {
            context.outbox.report(Event::DiskOutdated {
                is_damaged: start.is_damaged,
                stored_sequence: committer.sequence(),
                peer_sequence: start.responses.peer_sequence(),
            });
            *self = Self::Recovering(Rejoin::new(std::mem::take(&mut start.responses)));
        } else {
            start
                .responses
                .resume_vote_vectors(peers, committer, context);
            *self = Self::Complete;
        }
        committer.request_compaction();
    }

    pub fn build_start_record(&self) -> Option<JournalRecord> {
        let Self::Starting(start) = self else {
            return None;
        };
        Some(JournalRecord::UnconfirmedStart {
            lane_height: start.stored_lane_height,
        })
    }
}
