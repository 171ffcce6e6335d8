//! Collects from all components what the next group commit carries.

use std::time::Duration;

use super::Replica;
use crate::agreement::ProposalPacing;
use crate::group_commit::PendingWork;
use crate::journal::JournalRecord;
use crate::timers::Timer;

impl Replica {
    pub(super) fn get_commit_deadline(&self) -> Option<Duration> {
        if self.committer.is_in_flight() {
            return None;
        }
        self.committer
            .get_deadline(&self.env, &self.find_pending_work(), &self.outbox)
    }

    fn find_pending_work(&self) -> PendingWork {
        let backups = self.agreement.backups().iter();
        PendingWork {
            may_sign_statements: self.recovery.may_sign_statements(&self.env),
            has_unchecked_statements: self.inbox.has_unchecked(),
            master_proposal_at: self.agreement.get_proposal_deadline(
                &self.env,
                self.master(),
                self.get_proposal_pacing(),
                &self.lanes,
            ),
            paced_work_at: backups
                .filter_map(|instance| {
                    self.agreement.get_proposal_deadline(
                        &self.env,
                        instance,
                        self.get_proposal_pacing(),
                        &self.lanes,
                    )
                })
                .chain(self.mempool.get_seal_deadline(self.get_local_state()))
                .min(),
            pacing_delay: self.peers.queues().get_pacing_delay(),
        }
    }

    pub(super) fn start_group_commit(&mut self) {
        let work = self.find_pending_work();
        if !self
            .committer
            .are_messages_due(&self.env, &work, &self.outbox)
        {
            return self.committer.persist_blocks(&self.env, &mut self.outbox);
        }
        if self
            .mempool
            .get_seal_deadline(self.get_local_state())
            .is_some_and(|deadline| deadline <= self.env.uptime())
        {
            let notices = self
                .mempool
                .seal_batches(&self.env, &mut self.lanes, &mut self.outbox);
            self.dispatch(notices);
        }
        if self.committer.permits_proposals(&self.env) {
            self.agreement.propose_cuts(
                &self.env,
                self.get_proposal_pacing(),
                &self.lanes,
                &self.peers,
                &mut self.outbox,
            );
        }
        self.advance();
        if self.outbox.is_halted() {
            return;
        }
        let mut records = self.outbox.take_journal_records();
        records.extend(self.agreement.take_journal_records());
        if self.outbox.is_statement_due() && self.recovery.may_sign_statements(&self.env) {
            let statement = self.signer.sign_statement(
                &self.env,
                &self.lanes,
                &self.agreement,
                &mut self.outbox,
            );
            self.restart_timer(Timer::StatementRepeat);
            self.record_statement(statement.clone());
            records.push(JournalRecord::Statement(statement));
            records.extend(self.signer.build_withheld_record());
        }
        if self.committer.is_checkpoint_due(&self.env) {
            let records = self.build_checkpoint();
            self.recovery.record_checkpoint();
            self.committer
                .persist_checkpoint(&self.env, &records, &mut self.outbox);
        } else {
            self.committer
                .persist_records(&self.env, &records, &mut self.outbox);
        }
    }

    fn build_checkpoint(&self) -> Vec<JournalRecord> {
        [
            self.recovery
                .build_floor_record(&self.lanes, &self.agreement),
            self.replacement.build_cooldown_record(&self.env),
        ]
        .into_iter()
        .chain(self.recovery.build_start_record())
        .chain(self.replacement.build_proof_records(&self.agreement))
        .chain(
            self.peers
                .get_statements()
                .cloned()
                .map(JournalRecord::Statement),
        )
        .chain(self.signer.build_withheld_record())
        .chain(self.agreement.build_checkpoint())
        .collect()
    }

    pub(super) fn handle_durable(&mut self) {
        // A tick restores the role first, or the next group commit would carry no proposal or vote.
        if self.committer.is_disk_stalled(self.env.uptime()) {
            self.timers.expire(Timer::Tick);
        }
        self.recovery.handle_durable();
        self.committer.handle_durable(&self.env, &mut self.outbox);
    }

    fn get_proposal_pacing(&self) -> ProposalPacing {
        ProposalPacing {
            has_unchecked_statements: self.inbox.has_unchecked(),
            master_interval: self.replacement.get_proposal_interval(),
            sync_duration: self.committer.get_lasting_duration(),
        }
    }
}
