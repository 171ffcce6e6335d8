//! Routes each peer message to its component, and counts the invalid ones.

use dimora_types::{NodeId, PeerMessage, Phase};

use super::Replica;
use crate::environment::MessageResult;
use crate::notice::Notices;

impl Replica {
    pub(super) fn handle_message(&mut self, from: NodeId, message: PeerMessage) {
        if !self.is_peer(from) {
            return;
        }
        match self.route_message(from, message) {
            Ok(notices) => self.dispatch(notices),
            // A signature under a key that this node does not know yet looks invalid.
            Err(_) if !self.peers.key_lease().is_complete() => {}
            Err(cause) => (self.peers).report_invalid_message(from, cause, &mut self.outbox),
        }
    }

    /// A message for several components has a handler in `handlers.rs`. That dispatches the notices
    /// of each part at once, since a later part may be invalid.
    fn route_message(&mut self, from: NodeId, message: PeerMessage) -> MessageResult<Notices> {
        let Self {
            env,
            outbox,
            agreement,
            ..
        } = self;
        match message {
            PeerMessage::Batch(batch) => {
                let is_far_behind = self.synchronizer.block_sync().is_far_behind();
                return self.lanes.handle_batch(env, from, batch, is_far_behind);
            }
            PeerMessage::Proposal(proposal) => return agreement.handle_proposal(env, proposal),
            PeerMessage::ViewCertificate(certificate) => {
                return agreement.handle_view_certificate(env, certificate, outbox);
            }
            PeerMessage::NewView(new_view) => {
                return agreement.handle_new_view(env, new_view, &self.peers, outbox);
            }
            PeerMessage::VoteVector(vote_vector) => self.handle_vote_vector(from, vote_vector)?,
            PeerMessage::Reply(reply) => self.execution.handle_reply(env, from, reply, outbox)?,
            PeerMessage::Progress(progress) => self.handle_progress(from, progress)?,
            PeerMessage::CutCertificate(certificate) => {
                self.handle_cut_certificate(&certificate)?
            }
            PeerMessage::PrepareCertificate(certificate) => {
                self.handle_certificate(Phase::Prepare, certificate)?
            }
            PeerMessage::CommitCertificate(certificate) => {
                self.handle_certificate(Phase::Commit, certificate)?
            }
            PeerMessage::ViewChange {
                view_change,
                lock,
                certified,
            } => self.handle_view_change(from, view_change, lock, &certified)?,
            PeerMessage::Complaint {
                complaint,
                receiver_uptime_ms,
            } => self.handle_complaint(from, complaint, receiver_uptime_ms)?,
            PeerMessage::Evidence(evidence) => {
                (self.replacement).handle_evidence(env, evidence, agreement, outbox)?
            }
            PeerMessage::Block {
                proposal,
                certificate,
            } => self.handle_block(&proposal, certificate)?,
            PeerMessage::Fetch(fetch) => self.handle_fetch(from, fetch)?,
            PeerMessage::EndOfAnswer(id) => self.synchronizer.handle_end_of_answer(env, from, id),
            PeerMessage::DeclineBatches => self.peers.record_declined_batches(from),
            PeerMessage::Probe { nonce } => self.handle_probe(from, nonce),
            PeerMessage::ProbeResponse(response) => self.handle_probe_response(from, &response)?,
            // The node's other services handle these.
            PeerMessage::Service { .. }
            | PeerMessage::StateRequest(_)
            | PeerMessage::StateResponse(_)
            | PeerMessage::Prefetch(_)
            | PeerMessage::Prefetched(_) => {}
        }
        Ok(Notices::none())
    }
}
