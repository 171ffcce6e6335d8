//! The end of a transfer's path: from a committed master proposal to a certified block.

mod log_check;
mod signing;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use dimora_types::{
    Block, BlockCertificate, Committee, Height, InstanceId, SignedProposal, Timestamp,
    admit_certificate, admit_proposal,
};

use crate::agreement::Agreement;
use crate::api::Effect;
use crate::committed::CommitProof;
use crate::config::Config;
use crate::context::{Context, MessageResult, Notice};
use crate::delivery::{Delivery, MAX_ATTESTED_DISTANCE};
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::replies::ReplyCollector;

/// Half a window of blocks, and at least this many, may be on their way to the disk or in the
/// executor's queue. With fewer, a node with slow syncs logs less than a quorum may commit (W8).
const MIN_UNEXECUTED_BLOCK_LIMIT: u64 = 64;

#[derive(Debug)]
pub struct Execution {
    delivery: Delivery,
    replies: ReplyCollector,
    /// The height of the last block that is on disk.
    durable_height: Height,
    /// The time of the last executed block.
    ledger_time: Timestamp,
}

impl Execution {
    pub fn new(last_proposal: Option<&SignedProposal>, config: &Config) -> Self {
        let delivery = Delivery::new(last_proposal, config);
        Self {
            replies: ReplyCollector::new(delivery.height()),
            durable_height: delivery.height(),
            ledger_time: Timestamp::default(),
            delivery,
        }
    }

    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    pub fn replies(&self) -> &ReplyCollector {
        &self.replies
    }

    pub fn durable_height(&self) -> Height {
        self.durable_height
    }

    pub fn ledger_time(&self) -> Timestamp {
        self.ledger_time
    }

    /// Passes the blocks of a completed group commit to the executor.
    pub fn execute_blocks(&mut self, blocks: Vec<Arc<Block>>, context: &mut Context) {
        for block in blocks {
            self.durable_height += 1;
            assert_eq!(block.height(), self.durable_height, "the log has no gap");
            context.outbox.push_effect(Effect::Execute(block));
        }
    }

    /// Checks the highest commit certificate again under the current keys, and releases its replies.
    pub fn record_trusted_commit(
        &mut self,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        if peers.has_key_lease(context)
            && let Some(certificate) = agreement.get_trusted_commit(context).cloned()
        {
            self.record_committed(
                &certificate.proposal,
                CommitProof::Votes,
                lanes,
                agreement,
                context,
            );
        }
    }

    pub fn record_committed(
        &mut self,
        proposal: &Arc<SignedProposal>,
        proof: CommitProof,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        let store = &agreement.master().proposals;
        if let Err(reason) = (self.delivery).record_committed(proposal, proof, store, lanes) {
            return context.outbox.halt(reason);
        }
        context.post_notice(Notice::LanesCertified);
        let heights = proposal.cut.heights();
        context.post_notice(if proposal.view.master < agreement.view() {
            Notice::OldViewCutCommitted(heights)
        } else {
            Notice::CutCommitted(InstanceId::MASTER, heights)
        });
        self.prune_proposals(agreement, context);
    }

    /// T2: the commit certificates for the blocks after a revocation were checked before it. One that
    /// needs the revoked key may cover a proposal that too few correct nodes are locked on.
    pub fn handle_keys_changed(
        &mut self,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        self.delivery
            .discard_agreement(self.replies.executed_height());
        self.record_trusted_commit(lanes, agreement, peers, context);
    }

    fn prune_proposals(&self, agreement: &mut Agreement, context: &Context) {
        agreement.prune_master_proposals(
            self.delivery.committed_height(),
            self.durable_height,
            context,
        );
    }

    pub fn handle_block(
        &mut self,
        proposal: &Arc<SignedProposal>,
        offered: Option<Arc<BlockCertificate>>,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        context: &mut Context,
    ) -> MessageResult {
        agreement.extend_ancestry(proposal);
        if !self.delivery.is_missing(proposal.block_height()) {
            return Ok(());
        }
        let admit =
            |committee: &Committee| admit_certificate(committee, proposal, offered.clone()?);
        let certificate = admit(&context.committee);
        let inherited = self.delivery.committed().find_proof(proposal.tip());
        let is_attested = certificate.is_some()
            && proposal.block_height() <= self.delivery.height() + MAX_ATTESTED_DISTANCE;
        let Some(proof) = inherited.or(is_attested.then_some(CommitProof::Replies)) else {
            // A correct peer's certificate may be older than a revocation.
            let is_forged =
                offered.is_some() && admit(&context.committee.with_all_keys()).is_none();
            return if is_forged {
                Err("invalid block certificate")
            } else {
                Ok(())
            };
        };
        admit_proposal(&context.committee, proposal)
            .map_err(|_| "block without its primary's signature")?;
        if let Some(certificate) = certificate {
            self.replies.record_certificate(certificate);
        }
        self.record_committed(proposal, proof, lanes, agreement, context);
        Ok(())
    }

    /// A voter holds the proposals that are not in its log, even those that `delivery` has dropped.
    fn record_stored_ancestors(
        &mut self,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        if let Some(tip) = self.delivery.find_missing_ancestor()
            && let Some(proof) = self.delivery.committed().find_proof(tip)
            && let Some(proposal) = agreement.master().proposals.find(tip).cloned()
        {
            self.record_committed(&proposal, proof, lanes, agreement, context);
        }
    }

    pub fn is_execution_busy(&self, context: &Context) -> bool {
        let limit = MIN_UNEXECUTED_BLOCK_LIMIT.max(context.config.proposal_window / 2);
        self.delivery.height() >= self.replies.executed_height() + limit
    }

    pub fn deliver_blocks(
        &mut self,
        lanes: &mut Lanes,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        self.record_stored_ancestors(lanes, agreement, context);
        while !context.outbox.is_halted() && !self.is_execution_busy(context) {
            match self
                .delivery
                .deliver_block(lanes, &mut context.outbox.writes)
            {
                Ok(Some(block)) => {
                    let abandoned = lanes.take_abandoned_batches();
                    context.post_notice(Notice::BlockDelivered { block, abandoned });
                }
                Ok(None) => break,
                Err(reason) => return context.outbox.halt(reason),
            }

            self.prune_proposals(agreement, context);
        }
        self.send_replies(context);
    }
}
