//! The owner's side of a lane: admits requests and seals them into batches.
//!
//! This is the only place where backpressure acts (L4). An admitted request is never dropped while
//! the process lives, whatever happens to the instances (R4).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Batch, MAX_BATCH_REQUEST_COUNT, NodeId, PeerMessage, SignedRequest, Submitter};

use super::Replica;
use super::resends::Stage;
use crate::api::{Admission, Recipient};
use crate::lanes::{Backlog, compute_batch_size};

/// A batch takes no further request beyond this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;

/// How far a node's own evidence may take the queue beyond the lane's budget. Each view can add a
/// request, and a view needs no commit to end (T4).
const MAX_EVIDENCE_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub struct AdmissionQueue {
    requests: VecDeque<Arc<SignedRequest>>,
    queued_bytes: usize,
    sealed_at: Duration,
}

impl AdmissionQueue {
    /// Drops a request of `owner` itself if the queue is full. Other requests have passed admission.
    fn push_request(&mut self, request: Arc<SignedRequest>, owner: NodeId, budget_bytes: usize) {
        if request.submitter() != Submitter::Node(owner)
            || self.queued_bytes < budget_bytes + MAX_EVIDENCE_BYTES
        {
            self.queued_bytes += request.encoded_len();
            self.requests.push_back(request);
        }
    }

    fn take_batch_requests(&mut self, free_bytes: usize) -> Vec<Arc<SignedRequest>> {
        let (mut count, mut bytes) = (0, 0);
        for request in self.requests.iter().take(MAX_BATCH_REQUEST_COUNT) {
            if count > 0 && bytes + request.encoded_len() > TARGET_BATCH_BYTES.min(free_bytes) {
                break;
            }
            count += 1;
            bytes += request.encoded_len();
        }
        self.queued_bytes -= bytes;
        self.requests.drain(..count).collect()
    }
}

impl Replica {
    pub(super) fn admit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
    ) -> Admission {
        // The status reports the same count, so a node that shows a quorum also admits requests.
        let voting_node_count = self.peers.count_voting_nodes(&self.env, self.env.uptime());
        if self.outbox.is_halted()
            || !self.env.is_voting()
            || voting_node_count < self.env.committee.quorum()
        {
            return Admission::Unavailable {
                role: self.env.role,
                voting_node_count,
            };
        }
        let stage = is_resend
            .then(|| self.resends.find_request(&request, &self.lanes))
            .flatten();
        if stage == Some(Stage::Certified) {
            self.resends.await_request(&request);
            return Admission::AlreadyCertified;
        }
        // L5: only this node's own lane counts, so the other lanes cannot make it refuse a bank.
        let lane = &self.lanes[self.env.node.index()];
        let (submitter, byte_count) = (request.submitter(), request.encoded_len());
        let unsealed_bytes = self.admission.queued_bytes + self.resends.held_bytes();
        let sealed_bytes = lane.store().pending_bytes() + lane.count_unexecuted_bytes();
        if sealed_bytes + unsealed_bytes + byte_count > self.env.config.lane_budget_bytes
            || !(self.admission_window).try_admit_request(submitter, byte_count, unsealed_bytes)
        {
            return Admission::Overloaded;
        }
        match stage {
            Some(_) => {
                let own_delay = self.congestion.get_queueing_delay(self.env.uptime());
                self.resends
                    .hold_request(request, own_delay, self.env.uptime());
            }
            None => self.queue_request(request),
        }
        Admission::Accepted
    }

    pub(super) fn pace_acks(&mut self) {
        let backlog = Backlog {
            executed_height: self.execution.replies().executed_height(),
            durable_height: self.committer.durable_height(),
            certificate_delay: self.congestion.get_queueing_delay(self.env.uptime()),
            write_delay: self.committer.get_wait(self.env.uptime()),
        };
        self.lanes.pace_acks(&self.env, backlog);
    }

    pub(super) fn release_held_resends(&mut self) {
        for request in self
            .resends
            .take_overdue_requests(&self.lanes, self.env.uptime())
        {
            self.queue_request(request);
        }
    }

    pub(crate) fn queue_request(&mut self, request: Arc<SignedRequest>) {
        (self.admission).push_request(request, self.env.node, self.env.config.lane_budget_bytes);
    }

    /// Queues those requests of an abandoned batch that this node has admitted or is awaiting.
    pub(super) fn requeue_requests(&mut self, batch: &Batch) {
        for request in batch.requests() {
            if self.resends.forget_request(request) || batch.lane() == self.env.node {
                self.queue_request(request.clone());
            }
        }
    }

    /// Returns the uptime at which this node next seals a batch, if it has a reason to.
    pub(super) fn get_seal_deadline(&self) -> Option<Duration> {
        let lane = &self.lanes[self.env.node.index()];
        lane.get_batch_parent(&self.env.config)?;
        if !self.env.is_voting() || !self.env.has_quorum {
            return None;
        }
        let sealed_at = self.admission.sealed_at;
        if !self.admission.requests.is_empty() {
            return Some(sealed_at + self.env.config.batch_interval);
        }
        // An empty batch takes the same path as any other, so it exposes a dead primary (I5) and
        // keeps ledger time current. The voting nodes' turns are staggered, so that one usually suffices.
        let undelivered_count = lane.tip().height - lane.store().delivered().height;
        if self.env.are_heartbeats_requested && undelivered_count < self.env.config.lane_window {
            return Some(sealed_at + self.env.config.batch_interval);
        }
        let interval = self.env.config.heartbeat_interval;
        let earlier_nodes = self.peers.iter().take(self.env.node.index());
        let rank = earlier_nodes
            .filter(|(_, peer)| peer.is_voting(self.env.uptime()))
            .count();
        let idle_limit = interval + interval / 4 * rank as u32;
        let is_idle = self.env.uptime() > self.execution.delivered_at() + idle_limit;
        (is_idle && undelivered_count == 0).then_some(sealed_at + interval)
    }

    /// Seals the queued requests into batches, or one empty batch if there are none.
    pub(super) fn seal_batches(&mut self) {
        self.admission.sealed_at = self.env.uptime();
        while let Some(parent) =
            self.lanes[self.env.node.index()].get_batch_parent(&self.env.config)
        {
            let free_bytes = self.lanes[self.env.node.index()].count_free_bytes(&self.env.config);
            let requests = self.admission.take_batch_requests(free_bytes);
            let batch = self.env.sign(Batch::new(
                self.env.node,
                parent,
                self.env.now.wall,
                requests,
            ));
            (self.admission_window).record_batch(
                batch.height(),
                compute_batch_size(&batch),
                self.env.uptime(),
            );
            let notices = self
                .lanes
                .append_own_batch(&self.env, batch.clone(), &mut self.outbox);
            self.dispatch(notices);
            self.congestion
                .record_batch(batch.height(), self.env.uptime());
            self.outbox
                .send_after_commit(Recipient::All, PeerMessage::Batch(batch));
            if self.admission.requests.is_empty() {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{BankId, Digest, Evidence, Operation, Proof, SecretKey, View};

    use super::*;

    #[test]
    fn full_queue_drops_own_evidence_and_keeps_admitted_requests() {
        let (owner, budget_bytes) = (NodeId(1), 1000);
        let operation = Operation::RecordEvidence(Evidence {
            view: View(0),
            proof: Proof::Complaints(Vec::new()),
        });
        let sign_request = |submitter| {
            let key = SecretKey::from_seed([1; 32]);
            let request = SignedRequest::sign(&Digest::default(), submitter, &key, &operation);
            Arc::new(request.unwrap())
        };
        let mut queue = AdmissionQueue {
            queued_bytes: budget_bytes + MAX_EVIDENCE_BYTES - 1,
            ..AdmissionQueue::default()
        };
        let (own, bank) = (Submitter::Node(owner), Submitter::Bank(BankId(1)));
        for submitter in [own, own, bank] {
            queue.push_request(sign_request(submitter), owner, budget_bytes);
        }
        let submitters: Vec<_> = queue.requests.iter().map(|it| it.submitter()).collect();
        assert_eq!(submitters, [own, bank]);
    }
}
