//! The end of a transfer's path: from a committed master proposal to a certified block.

use std::sync::Arc;

use dimora_types::{
    BlockCertificate, BlockHeader, Committee, Height, InstanceId, NodeId, PeerMessage, Reply,
    SignedProposal, admit_certificate, admit_proposal,
};

use super::Replica;
use crate::api::{Effect, Recipient};
use crate::committed::CommitProof;
use crate::environment::MessageResult;
use crate::notice::Notice;

/// Half a window of blocks, and at least this many, may be on their way to the disk or in the
/// executor's queue. With fewer, a node with slow syncs logs less than a quorum may commit (W8).
const MIN_UNEXECUTED_BLOCK_LIMIT: Height = 64;

impl Replica {
    pub(super) fn record_committed(&mut self, proposal: &Arc<SignedProposal>, proof: CommitProof) {
        let store = self.agreement.master().proposals();
        if let Err(reason) =
            (self.delivery).record_committed(proposal, proof, store, &mut self.lanes)
        {
            return self.outbox.halt(reason);
        }
        self.dispatch(Notice::LanesCertified.into());
        let (id, heights, uptime) = (
            InstanceId::MASTER,
            proposal.cut.heights(),
            self.env.uptime(),
        );
        match proposal.view < self.master().view() {
            true => self.watchdog.record_committed_cut(id, &heights, uptime),
            false => self.watchdog.record_commit(id, &heights, uptime),
        }
        self.prune_master_proposals();
    }

    pub(super) fn record_trusted_commit(&mut self) {
        if let Some(certificate) = self.agreement.get_trusted_commit(&self.env).cloned() {
            self.record_committed(&certificate.proposal, CommitProof::Votes);
        }
    }

    /// A proposal's voters are its only source until it is in their logs, however far behind those are.
    fn prune_master_proposals(&mut self) {
        let logged_height = self.committer.durable_height();
        let height =
            (self.delivery.committed_height()).saturating_sub(self.env.config.proposal_window);
        self.agreement
            .prune_master_proposals(height.max(logged_height), logged_height);
    }

    pub(super) fn handle_block(
        &mut self,
        proposal: &Arc<SignedProposal>,
        offered: Option<Arc<BlockCertificate>>,
    ) -> MessageResult {
        self.agreement.extend_base_ancestry(proposal);
        if !self.delivery.is_missing(proposal.height()) {
            return Ok(());
        }
        let admit =
            |committee: &Committee| admit_certificate(committee, proposal, offered.clone()?);
        let certificate = admit(&self.env.committee);
        let inherited = self.delivery.find_inherited_proof(proposal.tip());
        if inherited.is_none()
            && (certificate.as_ref()).is_some_and(|it| {
                !self
                    .peers
                    .key_lease()
                    .admits_replies(it, &self.env.committee)
            })
        {
            return Ok(());
        }
        let is_attested =
            certificate.is_some() && proposal.height() <= self.get_max_attested_height();
        let Some(proof) = inherited.or(is_attested.then_some(CommitProof::Replies)) else {
            return self
                .env
                .check_revoked_signers("invalid block certificate", |keys| {
                    offered.is_none() || admit(keys).is_some()
                });
        };
        admit_proposal(&self.env.committee, proposal)
            .map_err(|_| "block without its primary's signature")?;
        if let Some(certificate) = certificate {
            self.replies.record_certificate(certificate);
        }
        self.record_committed(proposal, proof);
        Ok(())
    }

    /// A voter holds the proposals that are not in its log, even those that `delivery` has dropped.
    fn record_stored_ancestors(&mut self) {
        if let Some(tip) = self.delivery.find_missing_ancestor()
            && let Some(proof) = self.delivery.find_inherited_proof(tip)
            && let Some(proposal) = self.master().proposals().find(tip).cloned()
        {
            self.record_committed(&proposal, proof);
        }
    }

    /// A node that catches up acks nothing, so its unexecuted bytes need the same bound here (L5).
    pub(super) fn is_execution_busy(&self) -> bool {
        let lane_bytes = (self.lanes.iter()).map(|lane| lane.count_unexecuted_bytes());
        let limit = MIN_UNEXECUTED_BLOCK_LIMIT.max(self.env.config.proposal_window / 2);
        self.delivery.height() >= self.replies.executed_height() + limit
            || lane_bytes.sum::<usize>() >= self.lanes.len() * self.env.config.lane_budget_bytes
    }

    pub(super) fn deliver_blocks(&mut self) {
        self.record_stored_ancestors();
        while !self.outbox.is_halted() && !self.is_execution_busy() {
            match self
                .delivery
                .deliver_block(&self.env, &mut self.lanes, &mut self.outbox)
            {
                Ok(Some(block)) => {
                    self.admission.delivered_at = self.env.uptime();
                    self.forget_ordered_evidence(&block);
                    self.resends.record_block(block);
                }
                Ok(None) => break,
                Err(reason) => return self.outbox.halt(reason),
            }
            for batch in self.lanes.take_abandoned_batches().collect::<Vec<_>>() {
                self.requeue_requests(&batch);
            }
            self.prune_master_proposals();
        }
        self.send_replies();
    }

    pub(super) fn handle_executed(&mut self, header: BlockHeader) {
        self.announcements.ledger_time = header.time;
        self.resends.record_execution();
        self.lanes.record_execution();
        // Peers may still need the reply for a recent block, even if its certificate is here.
        if self.replies.record_execution(header) || !self.block_sync.is_active() {
            self.replies.queue_own_reply(header);
        }
        self.send_replies();
        self.certify_block(header.height);
    }

    /// T1: signs the headers of the executed blocks that a commit certificate covers, under confirmed keys.
    fn send_replies(&mut self) {
        let signable_height = self.update_signable_height();
        while !self.outbox.is_halted()
            && let Some(header) = self.replies.pop_own_reply(signable_height)
        {
            let reply = self.env.sign(header);
            self.replies.record_reply(reply.clone());
            self.outbox
                .send_now(Recipient::All, PeerMessage::Reply(reply));
            self.certify_block(header.height);
        }
    }

    pub(super) fn handle_reply(&mut self, from: NodeId, reply: Arc<Reply>) -> MessageResult {
        if reply.signer() != from {
            return Err("reply signed by another node");
        }
        let height = reply.height;
        self.replies.record_reply(reply);
        self.certify_block(height);
        Ok(())
    }

    fn certify_block(&mut self, height: Height) {
        match self.replies.poll_certificate(height, &self.env.committee) {
            Ok(Some(certificate)) => {
                self.outbox
                    .writes_mut()
                    .certificates
                    .push(certificate.clone());
                self.outbox.push_effect(Effect::Certified(certificate));
            }
            Ok(None) => {}
            Err(reason) => self.outbox.halt(reason),
        }
    }
}
