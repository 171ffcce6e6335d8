//! Collects from all components what the next group commit carries.

use std::time::Duration;

use super::Replica;
use crate::agreement::ProposalPacing;
use crate::group_commit::PendingWork;
use crate::journal::JournalRecord;
use crate::local_state::borrow_local_state;

impl Replica {
    pub(super) fn get_commit_deadline(&self) -> Option<Duration> {
        if self.committer.is_in_flight() {
            return None;
        }
        let work = self.find_pending_work();
        self.committer.get_deadline(&self.env, work, &self.outbox)
    }

    fn find_pending_work(&self) -> PendingWork<impl FnOnce() -> Option<Duration>> {
        let Self { env, agreement, .. } = self;
        let pacing = self.get_proposal_pacing();
        let get_proposal_deadline =
            move |instance| agreement.get_proposal_deadline(env, instance, pacing, &self.lanes);
        PendingWork {
            may_sign_vote_vectors: self.recovery.may_sign_vote_vectors(env),
            has_unchecked_vote_vectors: self.inbox.has_unchecked(),
            master_proposal_at: get_proposal_deadline(agreement.master()),
            find_paced_work: move || {
                let backup_deadlines = agreement.backups().iter().filter_map(get_proposal_deadline);
                let seal_deadline = self.mempool.get_seal_deadline(borrow_local_state!(self));
                backup_deadlines.chain(seal_deadline).min()
            },
            pacing_delay: self.peers.queues().get_pacing_delay(),
        }
    }

    fn get_proposal_pacing(&self) -> ProposalPacing {
        ProposalPacing {
            has_unchecked_vote_vectors: self.inbox.has_unchecked(),
            master_interval: self.replacement.get_proposal_interval(),
            sync_duration: self.committer.get_lasting_duration(),
        }
    }

    /// Batches and proposals are made just before the write, so that this node's own ack and vote for
    /// them are in the same vote vector.
    pub(super) fn start_group_commit(&mut self) {
        let work = self.find_pending_work();
        if !(self.committer).are_messages_due(&self.env, work, &self.outbox) {
            return self.committer.persist_blocks(&self.env, &mut self.outbox);
        }
        self.seal_batches();
        self.propose_cuts();
        self.advance();
        if self.outbox.is_halted() {
            return;
        }
        let mut records = self.outbox.take_journal_records();
        records.extend(self.agreement.take_journal_records());
        self.sign_due_vote_vector(&mut records);
        if self.committer.is_checkpoint_due(&self.env) {
            let records = self.build_checkpoint();
            self.recovery.record_checkpoint();
            (self.committer).persist_checkpoint(&self.env, &records, &mut self.outbox);
        } else {
            (self.committer).persist_records(&self.env, &records, &mut self.outbox);
        }
    }

    fn seal_batches(&mut self) {
        let deadline = self.mempool.get_seal_deadline(borrow_local_state!(self));
        if deadline.is_some_and(|deadline| deadline <= self.env.uptime()) {
            let Self { env, peers, .. } = self;
            let recipients = peers.list_batch_recipients(env);
            let notices =
                (self.mempool).seal_batches(env, &mut self.lanes, &recipients, &mut self.outbox);
            self.dispatch(notices);
        }
    }

    fn propose_cuts(&mut self) {
        let pacing = self.get_proposal_pacing();
        let Self { env, outbox, .. } = self;
        if self.committer.permits_proposals(env) {
            (self.agreement).propose_cuts(env, pacing, &self.lanes, &self.peers, outbox);
        }
    }

    /// Returns the journal records that still matter. `restore.rs` reads them.
    fn build_checkpoint(&self) -> Vec<JournalRecord> {
        let mut records = vec![
            (self.recovery).build_floor_record(&self.lanes, &self.agreement),
            self.replacement.build_cooldown_record(&self.env),
            self.replacement.build_handover_record(&self.env),
        ];
        records.extend(self.recovery.build_start_record());
        records.extend(self.replacement.build_proof_records(&self.agreement));
        let vote_vectors = self.peers.get_vote_vectors().cloned();
        records.extend(vote_vectors.map(JournalRecord::VoteVector));
        records.extend(self.signer.build_withheld_record());
        records.extend(self.agreement.build_checkpoint());
        records
    }
}
