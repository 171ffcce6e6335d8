//! Routes each peer message to its handler, and counts the invalid ones.

use dimora_types::{NodeId, PeerMessage, Phase};

use super::Replica;
use crate::environment::MessageResult;
use crate::local_state::LocalState;
use crate::notice::Notice;
use dimora_types::CutCertificate;
use dimora_types::Fetch;
use dimora_types::ProbeResponse;
use dimora_types::{BlockCertificate, SignedProposal};
use dimora_types::{Complaint, InstanceId};
use dimora_types::{ProposalCertificate, Signed, ViewChange};
use std::sync::Arc;
use std::time::Duration;

impl Replica {
    pub(super) fn handle_message(&mut self, from: NodeId, message: PeerMessage) {
        if from == self.env.node || from.index() >= self.env.committee.node_count() {
            return;
        }
        let result = match message {
            PeerMessage::Batch(batch) => self
                .lanes
                .handle_batch(
                    &self.env,
                    from,
                    batch,
                    self.synchronizer.block_sync().is_far_behind(),
                )
                .map(|notices| self.dispatch(notices)),
            PeerMessage::Statement(statement) => self.handle_statement(from, statement),
            PeerMessage::Proposal(proposal) => self
                .agreement
                .handle_proposal(&self.env, proposal)
                .map(|notices| self.dispatch(notices)),
            PeerMessage::Reply(reply) => {
                self.execution
                    .handle_reply(&self.env, from, reply, &mut self.outbox)
            }
            PeerMessage::Progress(progress) => self.handle_progress(from, progress),
            PeerMessage::CutCertificate(certificate) => self.handle_cut_certificate(&certificate),
            PeerMessage::PrepareCertificate(certificate) => {
                self.handle_certificate(Phase::Prepare, certificate)
            }
            PeerMessage::CommitCertificate(certificate) => {
                self.handle_certificate(Phase::Commit, certificate)
            }
            PeerMessage::ViewCertificate(certificate) => self
                .agreement
                .handle_view_certificate(&self.env, certificate, &mut self.outbox)
                .map(|notices| self.dispatch(notices)),
            PeerMessage::ViewChange {
                view_change,
                lock,
                certified,
            } => self.handle_view_change(from, view_change, lock, &certified),
            PeerMessage::NewView(new_view) => self
                .agreement
                .handle_new_view(&self.env, new_view, &self.peers, &mut self.outbox)
                .map(|notices| self.dispatch(notices)),
            PeerMessage::Complaint {
                complaint,
                receiver_uptime_ms,
            } => self.handle_complaint(from, complaint, receiver_uptime_ms),
            PeerMessage::Evidence(evidence) => self.replacement.handle_evidence(
                &self.env,
                evidence,
                &mut self.agreement,
                &mut self.outbox,
            ),
            PeerMessage::Block {
                proposal,
                certificate,
            } => self.handle_block(&proposal, certificate),
            PeerMessage::Fetch(fetch) => self.handle_fetch(from, fetch),
            PeerMessage::EndOfAnswer(id) => {
                self.synchronizer.handle_end_of_answer(&self.env, from, id);
                Ok(())
            }
            PeerMessage::Probe { nonce } => self.handle_probe(from, nonce),
            PeerMessage::ProbeResponse(response) => self.handle_probe_response(from, &response),
            PeerMessage::Service(_) => Ok(()),
        };
        // A signature under a key that this node does not know yet looks invalid.
        if let Err(cause) = result
            && self.peers.key_lease().is_complete()
        {
            self.peers
                .report_invalid_message(from, cause, &mut self.outbox);
        }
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

    fn handle_view_change(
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

    fn handle_block(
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

    pub(crate) fn handle_fetch(&mut self, from: NodeId, fetch: Fetch) -> MessageResult {
        let local = LocalState {
            env: &self.env,
            peers: &self.peers,
            lanes: &self.lanes,
            agreement: &self.agreement,
            execution: &self.execution,
        };
        self.server
            .handle_fetch(local, from, fetch, &self.committer, &mut self.outbox)
    }

    pub(super) fn serve_messages(
        &mut self,
        peer: NodeId,
        messages: impl IntoIterator<Item = PeerMessage>,
    ) {
        self.server
            .serve_messages(&self.env, peer, messages, &self.committer, &mut self.outbox);
    }

    fn handle_probe(&mut self, from: NodeId, nonce: u128) -> MessageResult {
        if self.server.has_budget(&self.env, from) {
            let response =
                self.recovery
                    .answer_probe(self.get_local_state(), from, nonce, &self.signer);
            self.serve_messages(from, [response]);
        }
        Ok(())
    }

    fn handle_probe_response(&mut self, from: NodeId, response: &ProbeResponse) -> MessageResult {
        if !self.recovery.check_response(&self.env, from, response)? {
            return Ok(());
        }
        for lock in &response.locks {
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

    fn handle_complaint(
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
}
