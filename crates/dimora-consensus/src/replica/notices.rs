//! Routes each notice to the components that it concerns.

use super::Replica;

use crate::notice::{Notice, Notices};

impl Replica {
    /// Handles `notices`, and those that they cause, in order.
    pub(crate) fn dispatch(&mut self, mut notices: Notices) {
        while let Some(notice) = notices.pop() {
            notices.append(self.handle_notice(notice));
        }
    }

    fn handle_notice(&mut self, notice: Notice) -> Notices {
        match notice {
            Notice::BatchStored(batch) => {
                let transfer_count = batch.transfer_count() as u64;
                let submitters =
                    (batch.requests().iter()).filter_map(|it| it.submitter().as_bank());
                let payees = batch.requests().iter().flat_map(|it| it.banks());
                self.watchdog.record_batch(
                    batch.lane(),
                    batch.height(),
                    transfer_count,
                    submitters,
                    payees,
                );
            }
            Notice::BatchDiscarded { from, batch } => {
                self.synchronizer
                    .record_discarded_batch(&self.env, from, &batch, &self.lanes)
            }
            Notice::LaneStreaming(owner) => {
                self.synchronizer.record_streaming(&self.env, owner);
            }
            Notice::LanesCertified => {
                self.mempool.record_certified(&self.env, &self.lanes);
                self.watchdog
                    .record_certified(&self.lanes.get_certified_heights(), self.env.uptime());
            }
            Notice::EpochEnding(owner) => {
                self.mempool
                    .release_resends_of_epoch(&self.env, owner, &self.lanes)
            }
            Notice::ProposalCounted(proposal) => self
                .watchdog
                .record_proposal(&proposal.cut.heights(), self.env.uptime()),
            Notice::MasterCertified(certificate) => {
                return self.execution.record_certificate(
                    &self.env,
                    &certificate,
                    &self.agreement,
                    &mut self.lanes,
                    &mut self.outbox,
                );
            }
            Notice::MasterCommitted(proposal) => {
                let (id, heights, uptime) =
                    (proposal.instance, proposal.cut.heights(), self.env.uptime());
                match proposal.view < self.master().view() {
                    true => self.watchdog.record_committed_cut(id, &heights, uptime),
                    false => self.watchdog.record_commit(id, &heights, uptime),
                }
                self.prune_master_proposals();
            }
            Notice::BlockDelivered(block) => {
                self.forget_ordered_evidence(&block);
                self.mempool.record_block(block);
                self.prune_master_proposals();
            }
            Notice::RecoveryChanged => self.committer.request_checkpoint(),
            Notice::SigningResumed { shown_sequence } => self.signer.resume_statements(
                &self.env,
                shown_sequence,
                &self.peers,
                &mut self.outbox,
            ),
            Notice::BatchAbandoned(batch) => self.mempool.requeue_requests(&self.env, &batch),
            Notice::BackupCommitted(proposal) => {
                let pairs = proposal.cut.0.iter().zip(self.lanes.iter());
                let heights: Vec<_> = pairs
                    .map(|(tip, lane)| tip.height.min(lane.certified().height))
                    .collect();
                self.watchdog
                    .record_commit(proposal.instance, &heights, self.env.uptime());
            }
            Notice::ViewEntered {
                instance,
                previous_view,
            } => {
                let view = self.master().view().master;
                if instance.is_master() && view > previous_view.master {
                    self.submit_evidence_on_leaving(previous_view.master);
                    self.watchdog.record_view(view, self.env.uptime());
                    self.journal_cooldown();
                }
                self.replacement.reset_instance(instance);
                if instance.is_master() {
                    self.send_progress();
                }
            }
            Notice::MisbehaviorFound(proof) => self.report_misbehavior(proof),
        }
        Notices::none()
    }

    fn prune_master_proposals(&mut self) {
        let durable_height = self.committer.durable_height();
        let height = self
            .execution
            .get_prunable_height(&self.env, durable_height);
        self.agreement
            .prune_master_proposals(height, durable_height);
    }
}
