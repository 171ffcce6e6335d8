//! The handlers of the peer messages that concern several components.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    BlockCertificate, Complaint, CutCertificate, Fetch, InstanceId, NodeId, PeerMessage, Phase,
    ProbeResponse, Progress, ProposalCertificate, Signed, SignedProposal, ViewChange,
};

use super::Replica;
use crate::environment::MessageResult;
use crate::local_state::borrow_local_state;
use crate::notice::Notice;
use crate::peers::Peers;
use crate::timers::Timer;

impl Replica {
    pub(super) fn handle_progress(
        &mut self,
        from: NodeId,
        progress: Arc<Progress>,
    ) -> MessageResult {
        Peers::check_progress(&self.env, &progress)?;
        let master_progress = &progress.instances[InstanceId::MASTER.index()];
        self.serve_messages(from, self.agreement.find_refutation(master_progress));
        self.agreement
            .record_announced_tip(&self.env, from, master_progress);
        let previous = self.peers[from].last_progress();
        if self.peers.key_lease().is_affected_by(previous, &progress) {
            self.timers.expire(Timer::KeyLease);
        }
        self.peers.record_progress(&self.env, from, progress);
        Ok(())
    }

    pub(super) fn handle_cut_certificate(&mut self, certificate: &CutCertificate) -> MessageResult {
        let result = self
            .lanes
            .adopt_certificate(&self.env, certificate, &self.peers);
        self.dispatch(Notice::LanesCertified.into());
        result
    }

    pub(super) fn handle_certificate(
        &mut self,
        phase: Phase,
        certificate: Arc<ProposalCertificate>,
    ) -> MessageResult {
        let notices = self.agreement.handle_certificate(
            &self.env,
            phase,
            certificate,
            &self.peers,
            &mut self.outbox,
        )?;
        self.dispatch(notices);
        Ok(())
    }

    pub(super) fn handle_view_change(
        &mut self,
        from: NodeId,
        view_change: Arc<Signed<ViewChange>>,
        lock: Option<Arc<ProposalCertificate>>,
        certified: &CutCertificate,
    ) -> MessageResult {
        if !self
            .agreement
            .check_view_change(&self.env, from, &view_change)?
        {
            return Ok(());
        }
        if let Some(lock) = lock {
            self.handle_certificate(Phase::Prepare, lock.clone())?;
            self.agreement
                .offer_base(&self.env, view_change.instance, lock);
        }
        self.handle_cut_certificate(certified)?;
        self.agreement.record_view_change(view_change, &self.lanes);
        Ok(())
    }

    pub(super) fn handle_complaint(
        &mut self,
        from: NodeId,
        complaint: Arc<Signed<Complaint>>,
        receiver_uptime_ms: u64,
    ) -> MessageResult {
        let issued_after = Duration::from_millis(receiver_uptime_ms);
        let is_current = self.replacement.handle_complaint(
            &self.env,
            from,
            complaint,
            issued_after,
            &mut self.agreement,
            &mut self.outbox,
        )?;
        if is_current
            && let Some(progress) = self.replacement.poll_complaint_answer(
                &self.env,
                from,
                &self.agreement,
                &self.peers,
            )
        {
            let instance = InstanceId::MASTER;
            self.handle_fetch(from, Fetch::Instance { instance, progress })?;
        }
        Ok(())
    }

    pub(super) fn handle_block(
        &mut self,
        proposal: &Arc<SignedProposal>,
        certificate: Option<Arc<BlockCertificate>>,
    ) -> MessageResult {
        self.agreement.extend_base_ancestry(proposal);
        let max_height = self
            .synchronizer
            .block_sync()
            .get_max_attested_height(self.execution.delivery());
        if let Some(proof) =
            self.execution
                .admit_block(&self.env, proposal, certificate, max_height, &self.peers)?
        {
            let notices = self.execution.record_committed(
                proposal,
                proof,
                &self.agreement,
                &mut self.lanes,
                &mut self.outbox,
            );
            self.dispatch(notices);
        }
        Ok(())
    }

    pub(super) fn handle_fetch(&mut self, from: NodeId, fetch: Fetch) -> MessageResult {
        let local = borrow_local_state!(self);
        (self.server).handle_fetch(local, from, fetch, &self.committer, &mut self.outbox)
    }

    pub(super) fn handle_probe(&mut self, from: NodeId, nonce: u128) {
        if self.server.has_budget(&self.env, from) {
            let local = borrow_local_state!(self);
            let response = self.recovery.answer_probe(local, from, nonce, &self.signer);
            self.serve_messages(from, [response]);
        }
    }

    pub(super) fn handle_probe_response(
        &mut self,
        from: NodeId,
        response: &ProbeResponse,
    ) -> MessageResult {
        if !self.recovery.check_response(&self.env, from, response)? {
            return Ok(());
        }
        for lock in &response.locks {
            // A lock that is refused only keeps the response from bounding the floors.
            let _ = self.handle_certificate(Phase::Prepare, lock.clone());
        }
        let notices = self.recovery.record_response(
            &self.env,
            from,
            response,
            self.signer.sequence(),
            self.agreement.master(),
        );
        self.dispatch(notices);
        Ok(())
    }

    /// Sends what a peer lacks, within its budget.
    pub(super) fn serve_messages(
        &mut self,
        peer: NodeId,
        messages: impl IntoIterator<Item = PeerMessage>,
    ) {
        self.server
            .serve_messages(&self.env, peer, messages, &self.committer, &mut self.outbox);
    }
}
