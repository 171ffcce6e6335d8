//! The probe with which a starting node learns what its peers have seen of it.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{NodeId, PeerMessage, Phase, ProbeResponse, SignedVoteVector};

use super::Recovery;
use crate::agreement::Instance;
use crate::api::{Event, Recipient};
use crate::environment::{Environment, MessageResult};
use crate::lanes::Lanes;
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_highest;

/// How long the remaining peers may take to answer once 2f have.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(750);

impl Recovery {
    /// Returns true while the node needs its peers' answers.
    fn is_probing(&self) -> bool {
        !self.is_probe_complete || self.has_lost_data
    }

    /// Probes each peer that has not answered, or whose answer lacks a vote vector that this node
    /// needs.
    pub fn send_probes(&self, env: &Environment, outbox: &mut Outbox) {
        if !self.is_probing() {
            return;
        }
        let needs_vote_vectors = self.has_lost_data || self.is_awaiting_founding(env);
        for peer in env.committee.nodes().filter(|node| *node != env.node) {
            let answer = self.answers.get(&peer);
            if answer.is_none_or(|answer| needs_vote_vectors && answer.floor_vote_vector.is_none())
            {
                let probe = PeerMessage::Probe { nonce: self.nonce };
                outbox.send_now(Recipient::Node(peer), probe);
            }
        }
    }

    /// Returns true if `response` is authentic and still matters. Its locks must then be offered to the
    /// instances before [`Self::record_response`].
    pub fn check_response(
        &self,
        env: &Environment,
        from: NodeId,
        response: &ProbeResponse,
    ) -> MessageResult<bool> {
        if response.nonce != self.nonce || !self.is_probing() {
            return Ok(false);
        }
        let all_keys = env.committee.with_all_keys();
        let is_forged = |vote_vector: &Option<Arc<SignedVoteVector>>, signer| {
            (vote_vector.iter()).any(|it| it.signer() != signer || !it.is_authentic(&all_keys))
        };
        if is_forged(&response.newest_vote_vector, env.node)
            || is_forged(&response.own_vote_vector, from)
        {
            return Err("probe response with an invalid vote vector");
        }
        Ok(true)
    }

    pub fn record_response(
        &mut self,
        env: &Environment,
        from: NodeId,
        response: &ProbeResponse,
        stored_sequence: u64,
        master: &Instance,
    ) -> Notices {
        // A correct peer's lock can hold a revoked or unconfirmed key, and is then not adopted. Its answer
        // still shows whether the disk is current, but bounds no floor, and is requested again.
        let lacks_master_lock = response.locks.iter().any(|lock| {
            lock.proposal.instance.is_master()
                && master.is_new_certificate(Phase::Prepare, &lock.proposal)
        });
        let answer = self.answers.entry(from).or_default();
        if let Some(vote_vector) = &response.own_vote_vector {
            let acked_height = vote_vector.acks[env.node.index()].stored.height;
            answer.acked_height.get_or_insert(acked_height);
            if !lacks_master_lock {
                answer.floor_vote_vector.get_or_insert(vote_vector.clone());
            }
        }
        match &response.newest_vote_vector {
            Some(vote_vector) if vote_vector.verify(&env.committee) => {
                self.record_own_vote_vector(env, vote_vector, stored_sequence)
            }
            _ => Notices::none(),
        }
    }

    fn record_own_vote_vector(
        &mut self,
        env: &Environment,
        vote_vector: &SignedVoteVector,
        stored_sequence: u64,
    ) -> Notices {
        self.peer_sequence = self.peer_sequence.max(vote_vector.sequence);
        if vote_vector.verify_under_current_key(&env.committee) {
            self.current_key_sequence = self.current_key_sequence.max(vote_vector.sequence);
        }
        if self.peer_sequence > stored_sequence && !self.has_lost_data {
            self.has_lost_data = true;
            // The peer may have forgotten that vote vector by the next start, so the loss is
            // journaled now.
            return Notice::RecoveryChanged.into();
        }
        Notices::none()
    }

    /// Any 2f+1 nodes with intact disks can restart the cluster alone, so 2f answers suffice.
    pub(super) fn has_enough_answers(&mut self, env: &Environment, peers: &Peers) -> bool {
        let node_count = self.answers.len() + 1;
        if node_count < env.committee.quorum()
            || self.is_awaiting_founding(env)
            || peers.read_clocks(env).get_attested_time().is_none()
        {
            return false;
        }
        let deadline = *self.enough_answers_at.get_or_insert(env.uptime()) + STRAGGLER_TIMEOUT;
        node_count == env.committee.node_count() || env.uptime() >= deadline
    }

    pub(super) fn complete_probe(
        &mut self,
        env: &Environment,
        stored_sequence: u64,
        lanes: &Lanes,
        outbox: &mut Outbox,
    ) -> Notices {
        self.is_probe_complete = true;
        // An ack carries no proof, so it takes f+1 of them to show batches that the disk lacks.
        let acked_height =
            find_nth_highest(self.list_acked_heights(), env.committee.weak_quorum()).unwrap_or(0);
        // Below its floor the lane is known to lack batches, which says nothing about the votes.
        self.has_lost_data |=
            acked_height > self.stored_lane_height && acked_height >= lanes.own(env).ack_floor();
        let mut notices = Notices::from(Notice::RecoveryChanged);
        if self.has_lost_data {
            outbox.report(Event::DiskOutdated {
                is_damaged: self.is_damaged,
                stored_sequence,
                peer_sequence: self.peer_sequence,
            });
        } else {
            notices.push(Notice::SigningResumed {
                shown_sequence: self.current_key_sequence,
            });
        }
        notices
    }
}
