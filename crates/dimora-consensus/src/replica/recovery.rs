//! Finds out at every start whether the disk is current, and rejoins safely if it is not.
//!
//! A node cannot tell an old disk from a current one, so it asks its peers for the newest statement
//! that it has signed. If it has lost data, it may have forgotten votes. The locks of 2f+1 other
//! nodes bound those, and the node signs nothing until the cluster has passed that floor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Height, InstanceView, NodeId, PeerMessage, Phase, ProbeResponse, Rank, Role, SignedStatement,
    Timestamp, get_next_epoch_origin, get_rank,
};

use super::{MessageResult, Replica};
use crate::api::{Event, Recipient};
use crate::instance::Instance;
use crate::journal::JournalRecord;
use crate::lane::{build_cut_certificate, get_uncommitted_limit};
use crate::tally::find_nth_highest;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// How long the remaining peers may take to answer once 2f have.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(750);

/// The height of a floor until this node holds a lock of the floor's view.
const UNKNOWN_HEIGHT: Height = Height::MAX;

/// Sequence numbers follow the cluster's clock at this rate. No node signs statements that fast.
const SEQUENCES_PER_MS: u64 = 1 << 10;

#[derive(Debug, Default)]
pub struct Recovery {
    nonce: u128,
    is_damaged: bool,
    pub has_lost_data: bool,
    is_probe_complete: bool,
    /// Each peer that has answered, with its own statement unless it is recovering too.
    responses: BTreeMap<NodeId, Option<Arc<SignedStatement>>>,
    /// The highest sequence number of this node that a peer has shown.
    peer_sequence: u64,
    /// The same under the current key alone. The thief of a former key may have signed any number.
    current_key_sequence: u64,
    /// The height of this node's own lane on its disk, at the start.
    pub stored_lane_height: Height,
    next_probe_at: Duration,
    enough_responses_at: Option<Duration>,
    /// Set when 2f+1 peers have answered.
    has_floors: bool,
    /// Set once this node has voted for the view of its master floor. Its statements then carry
    /// that vote, and no new ack or vote on a proposal.
    pub has_voted_for_floor: bool,
}

impl Recovery {
    pub fn new(nonce: u128, is_damaged: bool) -> Self {
        Self {
            nonce,
            is_damaged,
            has_lost_data: is_damaged,
            ..Self::default()
        }
    }

    /// Returns the node's role, or `None` once it is free to vote.
    pub fn get_role(&self) -> Option<Role> {
        if self.is_probe_complete {
            self.has_lost_data.then_some(Role::Recovering)
        } else {
            Some(Role::Starting)
        }
    }
}

impl Replica {
    pub(super) fn handle_probe(&mut self, from: NodeId, nonce: u128) -> MessageResult {
        if !self.peers[from].has_fetch_budget(self.now.uptime) {
            return Ok(());
        }
        let own_statement = self.peers[self.node].statement.clone();
        let response = ProbeResponse {
            nonce,
            newest_statement: self.peers[from].statement.clone(),
            own_statement: own_statement.filter(|_| !self.recovery.has_lost_data),
            certified: build_cut_certificate(&self.lanes, &vec![0; self.lanes.len()]),
            locks: self
                .instances
                .iter()
                .filter_map(|instance| instance.lock().cloned())
                .collect(),
        };
        self.serve_messages(from, [PeerMessage::ProbeResponse(Arc::new(response))]);
        Ok(())
    }

    pub(super) fn handle_probe_response(
        &mut self,
        from: NodeId,
        response: &ProbeResponse,
    ) -> MessageResult {
        if response.nonce != self.recovery.nonce || self.recovery.get_role().is_none() {
            return Ok(());
        }
        for (statement, signer) in [
            (&response.newest_statement, self.node),
            (&response.own_statement, from),
        ] {
            if statement.as_ref().is_some_and(|s| {
                s.signer() != signer || !s.is_authentic(&self.committee.with_all_keys())
            }) {
                return Err("probe response with an invalid statement");
            }
        }
        self.handle_cut_certificate(&response.certified)?;
        for lock in &response.locks {
            self.handle_certificate(Phase::Prepare, lock.clone())?;
        }
        // A peer journals its locks at once, but the newest statements only at a checkpoint, so
        // after a restart its certificates may show more.
        let statements = (response.newest_statement.iter())
            .chain(&response.certified.statements)
            .chain(response.locks.iter().flat_map(|lock| &lock.statements));
        for statement in statements.filter(|statement| statement.signer() == self.node) {
            let (recovery, sequence) = (&mut self.recovery, statement.sequence);
            if sequence > recovery.current_key_sequence && statement.verify(&self.committee) {
                recovery.peer_sequence = recovery.peer_sequence.max(sequence);
                if statement.verify_under_current_key(&self.committee) {
                    recovery.current_key_sequence = sequence;
                }
            }
        }
        let statement = self.recovery.responses.entry(from).or_default();
        *statement = statement.take().or(response.own_statement.clone());
        Ok(())
    }

    pub(super) fn advance_recovery(&mut self) {
        if !self.recovery.is_probe_complete {
            self.complete_probe();
        }
        if self.recovery.get_role() == Some(Role::Recovering) {
            self.update_floors();
        }
        if self.recovery.is_probe_complete {
            self.set_floor_heights();
            self.vote_for_floor_views();
        }
        if self.now.uptime < self.recovery.next_probe_at {
            return;
        }
        self.recovery.next_probe_at = self.now.uptime + PROBE_INTERVAL;
        if self.recovery.get_role().is_some() {
            for node in self.committee.nodes().filter(|node| *node != self.node) {
                let response = self.recovery.responses.get(&node);
                if response
                    .is_none_or(|statement| statement.is_none() && self.recovery.has_lost_data)
                {
                    let probe = PeerMessage::Probe {
                        nonce: self.recovery.nonce,
                    };
                    self.outbox.send_now(Recipient::Node(node), probe);
                }
            }
        }
    }

    /// Any 2f+1 nodes with intact disks can restart the cluster alone, so 2f answers suffice.
    fn complete_probe(&mut self) {
        let (recovery, uptime) = (&mut self.recovery, self.now.uptime);
        let node_count = recovery.responses.len() + 1;
        if node_count < self.committee.quorum() || self.peers.attested_clock == Timestamp::default()
        {
            return;
        }
        let deadline = *recovery.enough_responses_at.get_or_insert(uptime) + STRAGGLER_TIMEOUT;
        if node_count < self.committee.node_count() && uptime < deadline {
            return;
        }
        recovery.is_probe_complete = true;
        let (stored_sequence, peer_sequence) = (self.commits.sequence, recovery.peer_sequence);
        // An ack carries no proof, so it takes f+1 of them to show batches that the disk lacks.
        let statements = recovery.responses.values().flatten();
        let ack_heights =
            statements.map(|statement| statement.acks[self.node.index()].stored.height);
        let acked_height = find_nth_highest(ack_heights, self.committee.weak_quorum()).unwrap_or(0);
        recovery.has_lost_data |=
            peer_sequence > stored_sequence || acked_height > recovery.stored_lane_height;
        if recovery.has_lost_data {
            let is_damaged = recovery.is_damaged;
            self.outbox.report(Event::DiskOutdated {
                is_damaged,
                stored_sequence,
                peer_sequence,
            });
            self.commits.request_checkpoint();
        } else {
            self.resume_statements();
        }
    }

    fn update_floors(&mut self) {
        let statements: Vec<_> = self
            .recovery
            .responses
            .values()
            .flatten()
            .cloned()
            .collect();
        let Some(spare_count) = statements.len().checked_sub(self.committee.quorum()) else {
            return;
        };
        let is_first_update = !std::mem::replace(&mut self.recovery.has_floors, true);
        if is_first_update {
            self.set_lane_floors();
        }
        // This node can have entered a view only if 2f others had voted for it, and every 2f+1 peers
        // include a correct one of those. Further answers lower a bound that a false one has raised.
        for instance in &mut self.instances {
            let views = statements
                .iter()
                .map(|s| s.votes[instance.id().index()].voted_view);
            let view = find_nth_highest(views, spare_count + 1).unwrap_or_default();
            if is_first_update || instance.vote_floor.is_none_or(|floor| floor.0 != view) {
                instance.vote_floor = Some((view, UNKNOWN_HEIGHT));
            }
        }
        if self.master().is_memory_complete() {
            self.recovery.has_lost_data = false;

            self.resume_statements();
            self.commits.request_checkpoint();
        }
    }

    /// The master's highest lock covers every cut that this node can have known to be committed.
    fn set_lane_floors(&mut self) {
        let locked_cut = self.master().lock().map(|lock| lock.proposal.cut.heights());
        for (owner, lane) in self.committee.nodes().zip(&mut self.lanes) {
            let locked_height = locked_cut
                .as_ref()
                .map_or(0, |heights| heights[owner.index()]);
            lane.ack_floor = if owner == self.node {
                get_next_epoch_origin(locked_height).map_or(Height::MAX, |origin| origin.height)
            } else {
                locked_height + get_uncommitted_limit(&self.config)
            };
        }
    }

    /// Only a lock of the floor's own view bounds the votes of that view. Its base may be higher
    /// than any lock of an earlier view that the peers hold.
    fn set_floor_heights(&mut self) {
        for instance in &mut self.instances {
            let (view, height) = get_rank(instance.lock());
            if instance.vote_floor == Some((view, UNKNOWN_HEIGHT)) {
                instance.vote_floor = Some((view, height + 2 * self.config.proposal_window));
            }
        }
    }

    /// A floor can lie in a view that too few nodes have voted for, and that the cluster would never
    /// enter. This node's vote makes f+1 once every peer has answered. It is cast for the next view
    /// only, so that false answers cost at most one view change.
    fn vote_for_floor_views(&mut self) {
        for id in self.committee.instances() {
            let view = self.instances[id.index()].view();
            let is_next = |floor_view: &InstanceView| match id.is_master() {
                true => *floor_view > view && floor_view.master <= view.master.next(),
                false => *floor_view == view.next_rotation(),
            };
            let floor = self.instances[id.index()].vote_floor;
            if let Some(next_view) = floor.map(|floor| floor.0).filter(is_next) {
                self.vote_for_view(id, next_view);
                if id.is_master()
                    && !std::mem::replace(&mut self.recovery.has_voted_for_floor, true)
                {
                    self.resume_statements();
                }
            }
        }
    }

    /// Schedules a statement, which shows the peers that this node has started with this disk.
    /// Its sequence number passes those of lost statements, even ones that no peer has shown:
    /// a peer that holds a higher one would ignore this node.
    fn resume_statements(&mut self) {
        let known_sequence = self
            .commits
            .sequence
            .max(self.recovery.current_key_sequence);
        let clock_sequence = self.peers.attested_clock.0.saturating_mul(SEQUENCES_PER_MS);
        self.commits.sequence = known_sequence.max(clock_sequence.min(u64::MAX / 2));
        self.commits.has_new_votes = true;
    }

    /// Returns the lanes whose floor is still ahead.
    pub(super) fn list_recovering_lanes(&self) -> Vec<NodeId> {
        let lanes = self.committee.nodes().zip(&self.lanes);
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
            self.committee.nodes().collect()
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
