//! Routes the peers' messages and the components' notices.

use std::sync::Arc;

use dimora_types::{
    FetchResponse, InstanceId, NodeId, PeerMessage, Phase, Progress, SignedBatch, SignedVoteVector,
    admit_batch,
};

use super::Replica;
use crate::context::{MessageResult, Notice};
use crate::lane::{StoredBatch, Verification};
use crate::outbox::Outbox;
use crate::sync::{SyncView, Synchronizer};

impl Replica {
    pub(super) fn handle_message(&mut self, from: NodeId, message: PeerMessage) {
        if from == self.context.node || from.index() >= self.context.committee.node_count() {
            return;
        }
        if let PeerMessage::Progress(progress) = &message {
            self.peers[from].is_in_other_era =
                progress.era != self.context.committee.era().record.era;
        }
        // Its unsigned claims would add to those of the f hostile nodes.
        if self.peers[from].is_in_other_era {
            return;
        }
        if let PeerMessage::Batch(batch) = &message {
            self.sync
                .record_live_batch(from, batch, self.context.now.uptime);
        }
        if let Err(cause) = self.route_message(from, message) {
            self.peers
                .report_invalid_message(from, cause, &mut self.context);
        }
    }

    fn route_message(&mut self, from: NodeId, message: PeerMessage) -> MessageResult {
        match message {
            PeerMessage::Batch(batch) => self.handle_batch(from, batch),
            PeerMessage::BatchLink(link) => {
                self.lanes.insert_link(from, *link, &self.context.config);
                Ok(())
            }
            PeerMessage::VoteVector(vote_vector) => {
                self.peers
                    .handle_vote_vector(from, vote_vector, &self.context)
            }
            PeerMessage::Proposal(proposal) => {
                self.agreement.handle_proposal(proposal, &mut self.context)
            }
            PeerMessage::Reply(reply) => {
                self.execution.handle_reply(from, reply, &mut self.context)
            }
            PeerMessage::Progress(progress) => self.handle_progress(from, progress),
            PeerMessage::CutCertificate(certificate) => self
                .lanes
                .handle_cut_certificate(&certificate, &mut self.context),
            PeerMessage::PrepareCertificate(certificate) => self.agreement.handle_certificate(
                Phase::Prepare,
                certificate,
                &self.lanes,
                &self.peers,
                &mut self.context,
            ),
            PeerMessage::CommitCertificate(certificate) => self.agreement.handle_certificate(
                Phase::Commit,
                certificate,
                &self.lanes,
                &self.peers,
                &mut self.context,
            ),
            PeerMessage::ViewCertificate(certificate) => self.agreement.handle_view_certificate(
                certificate,
                &self.lanes,
                &self.peers,
                &mut self.context,
            ),
            PeerMessage::ViewChange {
                view_change,
                lock,
                certified,
            } => self.agreement.handle_view_change(
                from,
                view_change,
                lock,
                &certified,
                &mut self.lanes,
                &self.peers,
                &mut self.context,
            ),
            PeerMessage::NewView(new_view) => self.agreement.handle_new_view(
                new_view,
                &self.lanes,
                &self.peers,
                &mut self.context,
            ),
            PeerMessage::Complaint {
                complaint,
                receiver_uptime_ms,
            } => self.replacement.handle_complaint(
                from,
                complaint,
                receiver_uptime_ms,
                &mut self.agreement,
                &self.peers,
                &mut self.context,
            ),
            PeerMessage::Evidence(evidence) => {
                self.replacement
                    .handle_evidence(evidence, &mut self.agreement, &mut self.context)
            }
            PeerMessage::Block {
                proposal,
                certificate,
            } => self.execution.handle_block(
                &proposal,
                certificate,
                &mut self.lanes,
                &mut self.agreement,
                &mut self.context,
            ),
            PeerMessage::Fetch(fetch) => {
                let (sync, view, outbox) = self.borrow_sync();
                sync.server.handle_fetch(from, fetch, view, outbox)
            }
            PeerMessage::FetchResponse(response) => self.handle_fetch_response(from, &response),
            PeerMessage::RecoveryRequest { nonce } => {
                if self.sync.server.has_budget(from, self.context.now.uptime) {
                    // The sender's last vote vector may be all that shows its loss.
                    self.check_vote_vectors();
                    self.recovery.handle_recovery_request(
                        from,
                        nonce,
                        &self.lanes,
                        &self.agreement,
                        &self.peers,
                        &self.committer,
                        &mut self.context,
                    );
                }
                Ok(())
            }
            PeerMessage::RecoveryResponse(response) => self.recovery.handle_recovery_response(
                from,
                &response,
                &self.lanes,
                &mut self.agreement,
                &self.peers,
                &mut self.committer,
                &mut self.context,
            ),
            PeerMessage::Service(_) => Ok(()),
        }
    }

    /// Each item may rely on those before it, and the first invalid one ends the response.
    fn handle_fetch_response(&mut self, from: NodeId, response: &FetchResponse) -> MessageResult {
        let (sync, view, outbox) = self.borrow_sync();
        if sync.handle_response(from, response, view, outbox)? {
            for item in &response.items {
                self.route_message(from, item.clone())?;
                self.deliver_notices();
            }
        }
        Ok(())
    }

    pub(super) fn borrow_sync(&mut self) -> (&mut Synchronizer, SyncView<'_>, &mut Outbox) {
        let uptime = self.context.now.uptime;
        let view = SyncView {
            config: &self.context.config,
            committee: &self.context.committee,
            role: self.context.role,
            peers: &self.peers,
            lanes: &self.lanes,
            instances: &self.agreement,
            delivery: self.execution.delivery(),
            durable_height: self.execution.durable_height(),
            is_disk_stalled: self.committer.is_disk_stalled(uptime),
            uptime,
        };
        (&mut self.sync, view, &mut self.context.outbox)
    }

    pub(super) fn poll_sync(&mut self) {
        let (sync, view, outbox) = self.borrow_sync();
        sync.poll(view, outbox);
    }

    pub(super) fn handle_link(&mut self, peer: NodeId, is_connected: bool) {
        if peer != self.context.node && peer.index() < self.context.committee.node_count() {
            self.peers[peer].is_connected = is_connected;
            self.sync.record_link_change(peer);
        }
    }

    fn handle_progress(&mut self, from: NodeId, progress: Arc<Progress>) -> MessageResult {
        if progress.certified_heights.len() != self.lanes.len()
            || progress.instances.len() != self.agreement.len()
        {
            return Err("progress with the wrong number of lanes or instances");
        }
        self.agreement.refute_master_progress(
            from,
            &progress.instances[InstanceId::MASTER.index()],
            &mut self.context,
        );
        let had_lease = self.peers.has_key_lease(&self.context);
        self.peers.renew_key_lease(from, &progress, &self.context);
        self.peers.record_ping(from, &progress, &self.context);
        if !had_lease {
            self.execution.record_trusted_commit(
                &mut self.lanes,
                &mut self.agreement,
                &self.peers,
                &mut self.context,
            );
        }
        self.sync
            .record_progress(from, &progress, self.context.now.uptime);
        self.peers[from].record_progress(progress, self.context.now.uptime);
        Ok(())
    }

    fn handle_batch(&mut self, from: NodeId, batch: Arc<SignedBatch>) -> MessageResult {
        let batch = admit_batch(&self.context.committee, batch)
            .map_err(|_| "batch for an unknown lane, or over the size limit")?;
        let lane = &self.lanes[batch.lane().index()];
        let stored = StoredBatch::new(batch, false, Verification::NotStarted);
        let batch = &stored.batch;
        // A node that is far behind needs its byte budget for the blocks that it is fetching.
        let is_useful = !self.sync.is_far_behind() || lane.is_certified(batch.tip());
        if !is_useful || !lane.is_admissible(&stored, &self.context.config) {
            return Ok(());
        }
        // The connection or a certificate usually authenticates the batch. A relay is not to blame
        // for an invalid signature, since it has not had to check it either.
        let is_authenticated = from == batch.lane() || lane.is_certified(batch.tip());
        if !is_authenticated && !batch.verify(&self.context.committee) {
            return Ok(());
        }
        self.lanes.store_batch(stored, &mut self.context);
        Ok(())
    }

    pub(super) fn check_vote_vectors(&mut self) {
        for vote_vector in self.peers.check_vote_vectors(&mut self.context) {
            self.record_vote_vector(vote_vector);
        }
    }

    /// Counts every ack and vote of a node's newest vote vector.
    pub(super) fn record_vote_vector(&mut self, vote_vector: Arc<SignedVoteVector>) {
        self.lanes.record_acks(&vote_vector);
        self.mempool
            .record_ack(&vote_vector, &self.lanes, &self.context);
        self.agreement.record_votes(&vote_vector);
        self.peers.set_vote_vector(vote_vector);
        self.needs_advance = true;
    }

    pub(super) fn deliver_notices(&mut self) {
        while let Some(notice) = self.context.notices.pop_front() {
            self.replacement.handle_notice(
                &notice,
                &self.lanes,
                &mut self.agreement,
                &mut self.context,
            );
            match notice {
                Notice::LanesCertified => self.mempool.record_certified(
                    &self.lanes,
                    &self.peers,
                    self.committer.get_sync_time(self.context.now.uptime),
                    &mut self.context,
                ),
                Notice::ProposalCommitted(proposal, proof) => self.execution.record_committed(
                    &proposal,
                    proof,
                    &mut self.lanes,
                    &mut self.agreement,
                    &mut self.context,
                ),
                Notice::BlockDelivered { abandoned, .. } => {
                    self.mempool.record_block(&abandoned, &mut self.context)
                }
                Notice::RequestSigned(request) => {
                    self.mempool.queue_request(request, &self.context)
                }
                Notice::Serve(peer, message) => {
                    let (sync, view, outbox) = self.borrow_sync();
                    sync.server.send_messages(peer, [message], view, outbox);
                }
                Notice::PeerIsBehind(peer, progress) => {
                    let (sync, view, outbox) = self.borrow_sync();
                    sync.server.send_master_state(peer, progress, view, outbox);
                }
                // These concern only the watchdog.
                Notice::BatchStored(_)
                | Notice::CutAccepted(_)
                | Notice::CutCommitted(..)
                | Notice::OldViewCutCommitted(_)
                | Notice::ViewEntered { .. }
                | Notice::ViewVoteFollowed
                | Notice::MisbehaviorFound(_) => {}
            }
        }
    }
}
