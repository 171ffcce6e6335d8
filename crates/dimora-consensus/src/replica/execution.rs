//! The end of a transfer's path: from a committed master proposal to a certified block.

use std::sync::Arc;

use dimora_types::{
    BlockCertificate, BlockHeader, Height, InstanceId, NodeId, PeerMessage, Reply, SignedProposal,
};

use super::{MessageResult, Replica};
use crate::api::{Effect, Recipient};

/// The most blocks that are on their way to the disk or in the executor's queue.
const MAX_UNEXECUTED_BLOCK_COUNT: Height = 64;

impl Replica {
    pub(super) fn record_committed(&mut self, proposal: &Arc<SignedProposal>) {
        let store = &self.instances[InstanceId::MASTER.index()].proposals;
        self.delivery
            .record_committed(proposal, store, &mut self.lanes);
        self.report_certified_heights();
        self.watchdog
            .record_commit(InstanceId::MASTER, &proposal.cut.heights(), self.now.uptime);
        self.prune_master_proposals();
    }

    /// A proposal's voters are its only source until it is in their logs, however far behind those are.
    fn prune_master_proposals(&mut self) {
        let logged_height = self.get_durable_height();
        let height = (self.delivery.committed_height()).saturating_sub(self.config.proposal_window);
        let master = &mut self.instances[InstanceId::MASTER.index()];
        master.prune_proposals(height.max(logged_height), logged_height);
    }

    pub(super) fn handle_block(
        &mut self,
        proposal: &Arc<SignedProposal>,
        certificate: Option<Arc<BlockCertificate>>,
    ) -> MessageResult {
        if !self.delivery.is_missing(proposal.height()) {
            return Ok(());
        }
        if let Some(certificate) = &certificate {
            let header = &certificate.header;
            if (header.height, header.chain_hash) != (proposal.height(), proposal.digest())
                || certificate
                    .verify(&self.committee.at_height(certificate.header.height))
                    .is_err()
            {
                return Err("invalid block certificate");
            }
        } else if !self.delivery.has_child(proposal.tip()) {
            return Ok(());
        }
        if !proposal.is_authentic(&self.committee.with_all_keys()) {
            return Err("block without its primary's signature");
        }
        if let Some(certificate) = certificate {
            self.replies.record_certificate(certificate);
        }
        self.record_committed(proposal);
        Ok(())
    }

    pub(super) fn is_execution_busy(&self) -> bool {
        self.delivery.height() >= self.replies.executed_height() + MAX_UNEXECUTED_BLOCK_COUNT
    }

    pub(super) fn deliver_blocks(&mut self) {
        while !self.is_execution_busy() {
            match self
                .delivery
                .deliver_block(&mut self.lanes, &mut self.outbox.writes)
            {
                Ok(Some(block)) => {
                    self.admission.delivered_at = self.now.uptime;
                    self.resends.record_block(block);
                }
                Ok(None) => return,
                Err(reason) => return self.halt(reason),
            }
            for index in 0..self.lanes.len() {
                for batch in self.lanes[index].store.take_abandoned() {
                    self.requeue_requests(&batch);
                }
            }
            self.prune_master_proposals();
        }
    }

    pub(super) fn handle_executed(&mut self, header: BlockHeader) {
        self.announcements.ledger_time = header.time;
        self.resends.record_execution();
        for lane in &mut self.lanes {
            lane.pacing.unexecuted.pop_front();
        }
        // Peers may still need the reply for a recent block, even if its certificate is here.
        if self.replies.record_execution(header) || !self.block_sync.is_active() {
            let reply = self.sign(header);
            self.replies.record_reply(reply.clone());
            self.outbox
                .send_now(Recipient::All, PeerMessage::Reply(reply));
        }
        self.certify_block(header.height);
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
        match self.replies.poll_certificate(height, &self.committee) {
            Ok(Some(certificate)) => {
                self.outbox.writes.certificates.push(certificate.clone());
                self.outbox
                    .effects
                    .push_back(Effect::Certified(certificate));
            }
            Ok(None) => {}
            Err(reason) => self.halt(reason),
        }
    }
}
