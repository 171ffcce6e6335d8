//! Passes the peers' vote vectors and this node's own to the lanes and the instances.

use std::sync::Arc;

use dimora_types::{NodeId, PeerMessage, SignedVoteVector};

use super::Replica;
use crate::api::Recipient;
use crate::environment::MessageResult;
use crate::journal::JournalRecord;
use crate::timers::Timer;

impl Replica {
    pub(super) fn handle_vote_vector(
        &mut self,
        from: NodeId,
        vote_vector: Arc<SignedVoteVector>,
    ) -> MessageResult {
        if vote_vector.signer() != self.env.node {
            let newer = self
                .inbox
                .handle_vote_vector(&self.env, from, vote_vector, &self.peers)?;
            self.serve_messages(from, newer);
        } else if self.recovery.may_sign_vote_vectors(&self.env) {
            self.signer.handle_returned_vote_vector(
                &self.env,
                &vote_vector,
                &self.peers,
                &mut self.outbox,
            )?;
        }
        Ok(())
    }

    pub(super) fn check_vote_vectors(&mut self) {
        for vote_vector in
            self.inbox
                .check_vote_vectors(&self.env, &mut self.peers, &mut self.outbox)
        {
            self.record_vote_vector(vote_vector);
        }
    }

    /// Counts every ack and vote of a node's newest vote vector.
    pub(super) fn record_vote_vector(&mut self, vote_vector: Arc<SignedVoteVector>) {
        self.lanes.record_acks(&vote_vector);
        self.agreement.record_votes(&vote_vector);
        self.peers.record_vote_vector(vote_vector);
        self.needs_advance = true;
    }

    /// This node's own acks count once they are durable, so a lane's certificate can always be sent at once (L2).
    pub(super) fn record_durable_acks(&mut self) {
        if let Some(vote_vector) = self.unsynced_vote_vector.take() {
            self.lanes.record_acks(&vote_vector);
            self.needs_advance = true;
        }
    }

    /// Sends this node's last vote vector again in case it was lost or skipped, unless a new one is
    /// on its way.
    pub(super) fn repeat_vote_vector(&mut self) {
        let uptime = self.env.uptime();
        let Self { env, outbox, .. } = self;
        let is_idle = self.recovery.may_sign_vote_vectors(env)
            && !outbox.is_vote_vector_due()
            && self.committer.get_wait(env).is_zero();
        let Some(vote_vector) = self.peers[env.node].vote_vector().filter(|_| is_idle) else {
            return;
        };
        if self.timers.is_expired(Timer::VoteVectorRepeat, uptime) {
            outbox.send_after_commit(Recipient::All, PeerMessage::VoteVector(vote_vector.clone()));
            self.restart_timer(Timer::VoteVectorRepeat);
        } else {
            (self.recipients).send_missed_vote_vector(env, vote_vector, &self.peers, outbox);
        }
    }

    /// Signs a vote vector if one is due and allowed, and adds it to the journal `records`.
    pub(super) fn sign_due_vote_vector(&mut self, records: &mut Vec<JournalRecord>) {
        let Self { env, outbox, .. } = self;
        if !outbox.is_vote_vector_due() || !self.recovery.may_sign_vote_vectors(env) {
            return;
        }
        let vote_vector = (self.signer).sign_vote_vector(env, &self.lanes, &self.agreement, outbox);
        (self.recipients).send_vote_vector(env, &vote_vector, &self.peers, outbox);
        self.restart_timer(Timer::VoteVectorRepeat);
        self.agreement.record_votes(&vote_vector);
        self.previous_vote_vector = self.peers[self.env.node].vote_vector().cloned();
        self.peers.record_vote_vector(vote_vector.clone());
        self.unsynced_vote_vector = Some(vote_vector.clone());
        self.needs_advance = true;
        records.push(JournalRecord::VoteVector(vote_vector));
        records.extend(self.signer.build_withheld_record());
    }
}
