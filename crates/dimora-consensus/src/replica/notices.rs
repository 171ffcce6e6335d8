//! Routes each notice to the components that it concerns.

use super::Replica;
use crate::notice::{Notice, Notices};

impl Replica {
    /// Most steps return no notice, and then cost no call.
    #[inline]
    pub(super) fn dispatch(&mut self, notices: Notices) {
        if !notices.is_empty() {
            self.drain_notices(notices);
        }
    }

    /// Handles `notices`, and those that they cause, in order.
    fn drain_notices(&mut self, mut notices: Notices) {
        while let Some(notice) = notices.pop() {
            notices.append(self.handle_notice(notice));
        }
    }

    fn handle_notice(&mut self, notice: Notice) -> Notices {
        let Self {
            env,
            outbox,
            peers,
            lanes,
            agreement,
            execution,
            mempool,
            replacement,
            synchronizer,
            ..
        } = self;
        match notice {
            Notice::BatchStored(batch) => replacement.record_batch(&batch),
            Notice::BatchDiscarded { from, batch } => {
                synchronizer.record_discarded_batch(env, from, &batch, lanes)
            }
            Notice::LaneStreaming(owner) => synchronizer.record_streaming(env, owner),
            Notice::LanesCertified => {
                mempool.record_certified(env, lanes);
                replacement.record_certified(env, lanes);
            }
            Notice::EpochEnding(owner) => mempool.release_resends_of_epoch(env, owner, lanes),

            Notice::ProposalCounted(proposal) => replacement.record_proposal(env, &proposal),
            Notice::MasterCertified(certificate) => {
                return execution.record_certificate(env, &certificate, agreement, lanes, outbox);
            }
            Notice::MasterCommitted(proposal) => {
                replacement.record_master_commit(env, &proposal, agreement);
                self.prune_master_proposals();
            }
            Notice::BackupCommitted(proposal) => {
                replacement.record_backup_commit(env, &proposal, lanes)
            }
            Notice::ViewEntered {
                instance,
                previous_view,
            } => {
                let notices = replacement.handle_view_entered(
                    env,
                    instance,
                    previous_view.master,
                    agreement,
                    outbox,
                );
                replacement.leave_barred_view(env, agreement, outbox);
                // The peers' locks in the new view wait for this node to confirm their keys in that view.
                if instance.is_master() {
                    self.send_progress();
                }
                return notices;
            }
            Notice::MisbehaviorFound(proof) => {
                replacement.vote_on_proof(env, proof, agreement, outbox)
            }

            Notice::BlockDelivered(block) => {
                replacement.record_block(env, &block);
                mempool.record_block(&block);
                self.prune_master_proposals();
            }
            Notice::BatchAbandoned(batch) => mempool.requeue_requests(env, &batch),
            Notice::EvidenceSigned(request) => mempool.queue_request(env, request),

            Notice::RecoveryChanged => self.committer.request_checkpoint(),
            Notice::SigningResumed { shown_sequence } => {
                self.signer
                    .resume_vote_vectors(env, shown_sequence, peers, outbox)
            }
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
