//! The owner's side of a lane: admits requests and seals them into batches.
//!
//! Backpressure acts here and in the bank service before it, and nowhere else (L4). An admitted request is never dropped while
//! the process lives, whatever happens to the instances (R4).

mod congestion;
mod lane_reporter;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Batch, MAX_BATCH_REQUEST_COUNT, NodeId, PeerMessage, Role, SignedBatch, SignedRequest,
    SignedVoteVector, Submitter,
};

use crate::api::{Admission, Effect, LaneNews, Recipient};
use crate::config::Config;
use crate::context::Context;
use crate::lane::{StoredBatch, Verification, get_uncommitted_limit};
use crate::lanes::Lanes;
use crate::peers::Peers;
use congestion::CongestionMeter;
pub use congestion::PathDelays;
use lane_reporter::LaneReporter;

/// A batch takes no further request beyond this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;

/// How far a node's own evidence may take the queue beyond the lane's budget. Each view can add a
/// request, and a view needs no commit to end (T4).
const MAX_EVIDENCE_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
struct AdmissionQueue {
    requests: VecDeque<Arc<SignedRequest>>,
    queued_bytes: usize,
    /// The uptime at which the newest request was queued.
    queued_at: Duration,
    sealed_at: Duration,
    /// The uptime at which the last block was delivered.
    delivered_at: Duration,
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
        assert_eq!(
            self.queued_bytes == 0,
            count == self.requests.len(),
            "`queued_bytes` is the size of `requests`"
        );
        self.requests.drain(..count).collect()
    }
}

#[derive(Debug)]
pub struct Mempool {
    admission: AdmissionQueue,
    congestion: CongestionMeter,
    pub reporter: LaneReporter,
}

impl Mempool {
    pub fn new(lane_count: usize) -> Self {
        Self {
            admission: AdmissionQueue::default(),
            congestion: CongestionMeter::new(lane_count),
            reporter: LaneReporter::new(lane_count),
        }
    }

    pub fn congestion(&self) -> &CongestionMeter {
        &self.congestion
    }

    /// Takes only an ack that counts towards a certificate.
    pub fn record_ack(&mut self, vote_vector: &SignedVoteVector, lanes: &Lanes, context: &Context) {
        let tip = vote_vector.acks[context.node.index()].stored;
        if lanes[context.node.index()].contains_tip(tip) {
            (self.congestion).record_ack(vote_vector.signer(), tip.height, context.now.uptime);
        }
    }

    pub fn record_certified(
        &mut self,
        lanes: &Lanes,
        peers: &Peers,
        own_sync_time: Duration,
        context: &mut Context,
    ) {
        let height = lanes[context.node.index()].certified().height;
        if self.congestion.is_new_certificate(height) {
            let path = peers.estimate_path_delays(own_sync_time, context);
            let baselines = (self.congestion).record_certified(height, &path, context.now.uptime);
            let news = LaneNews::Baselines(baselines);
            context.outbox.push_effect(Effect::Lanes(news));
        }
    }

    pub fn measure_queueing_delay(
        &mut self,
        peers: &Peers,
        own_sync_time: Duration,
        context: &Context,
    ) -> Duration {
        let path = peers.estimate_path_delays(own_sync_time, context);
        (self.congestion).update_queueing_delay(&path, context.now.uptime);
        self.congestion.get_queueing_delay()
    }

    pub fn record_block(&mut self, abandoned: &[Arc<SignedBatch>], context: &mut Context) {
        self.admission.delivered_at = context.now.uptime;
        self.reporter.report_abandoned(abandoned, context);
        let own_batches = abandoned
            .iter()
            .filter(|batch| batch.lane() == context.node);
        for request in own_batches.flat_map(|batch| batch.requests()) {
            self.queue_request(request.clone(), context);
        }
    }

    pub fn admit_request(
        &mut self,
        request: Arc<SignedRequest>,
        lanes: &Lanes,
        peers: &Peers,
        context: &Context,
    ) -> Admission {
        // The status reports the same count, so a node that shows a quorum also admits requests.
        let voting_node_count = peers.count_voting_nodes(context.role, context.now.uptime);
        if context.outbox.is_halted()
            || context.role != Role::Voting
            || voting_node_count < context.committee.quorum()
        {
            return Admission::Unavailable {
                role: context.role,
                voting_node_count,
            };
        }
        // L5: only this node's own lane counts, so the other lanes cannot make it refuse a bank.
        let lane = &lanes[context.node.index()];
        let total_bytes = lane.store.pending_bytes()
            + lane.pacing.count_unexecuted_bytes()
            + self.admission.queued_bytes
            + request.encoded_len();
        if total_bytes > context.config.lane_budget_bytes {
            return Admission::Overloaded;
        }
        self.queue_request(request, context);
        Admission::Accepted
    }

    pub fn queue_request(&mut self, request: Arc<SignedRequest>, context: &Context) {
        self.admission.queued_at = context.now.uptime;
        (self.admission).push_request(request, context.node, context.config.lane_budget_bytes);
    }

    /// Returns the uptime at which this node next seals a batch, if it has a reason to.
    pub fn get_seal_deadline(&self, lanes: &Lanes, context: &Context) -> Option<Duration> {
        let lane = &lanes[context.node.index()];
        lane.get_batch_parent(&context.config)?;
        if context.role != Role::Voting || !context.has_quorum {
            return None;
        }
        let sealed_at = self.admission.sealed_at;
        if !self.admission.requests.is_empty() || self.reporter.needs_batch() {
            let uncommitted_count = lane.tip().height.count_above(lane.committed_height());
            return Some(sealed_at + compute_batch_interval(uncommitted_count, &context.config));
        }
        // An empty batch takes the same path as any other, so it exposes a dead primary (I5) and
        // keeps ledger time current. The nodes' turns are staggered, so that one usually suffices.
        let undelivered_count = lane.tip().height - lane.store.delivered().height;
        if context.are_heartbeats_requested && undelivered_count < context.config.lane_window {
            return Some(sealed_at + context.config.batch_interval);
        }
        let interval = context.config.heartbeat_interval;
        let idle_limit = interval + interval / 4 * u32::from(context.node.0);
        let is_idle = context.now.uptime > self.admission.delivered_at + idle_limit;
        (is_idle && undelivered_count == 0).then_some(sealed_at + interval)
    }

    /// Seals the queued requests into batches, or one empty batch if there are none. The master's
    /// `primary` also gets their links.
    pub fn seal_batches(
        &mut self,
        recipients: Recipient,
        primary: NodeId,
        lanes: &mut Lanes,
        context: &mut Context,
    ) {
        self.admission.sealed_at = context.now.uptime;
        let sealing_delay = (!self.admission.requests.is_empty())
            .then(|| context.now.uptime - self.admission.queued_at);
        while let Some(parent) = lanes[context.node.index()].get_batch_parent(&context.config) {
            let free_bytes = lanes[context.node.index()].count_free_bytes(&context.config);
            let requests = self.admission.take_batch_requests(free_bytes);
            let batch = context.sign(Batch::new(context.node, parent, context.now.wall, requests));
            let mut stored = StoredBatch::new(batch.clone(), false, Verification::Valid);
            stored.persist(&mut context.outbox.writes.batches);
            lanes.store_batch(stored, context);
            self.reporter.record_own_batch(batch.height());
            self.congestion
                .record_batch(batch.height(), sealing_delay, context.now.uptime);
            let link = PeerMessage::BatchLink(Arc::new(batch.link()));
            (context.outbox).send_after_commit(Recipient::Node(primary), link);
            context
                .outbox
                .send_after_commit(recipients, PeerMessage::Batch(batch));
            if self.admission.requests.is_empty() {
                break;
            }
        }
    }
}

/// A lane stops at a number of batches above the master's commit. Beyond a quarter of that, the interval
/// doubles with each eighth, so that the lane keeps flowing through a long stall (R4).
fn compute_batch_interval(uncommitted_count: u64, config: &Config) -> Duration {
    let eighth_count = (8 * uncommitted_count / get_uncommitted_limit(config)).min(8);
    config.batch_interval * (1 << eighth_count.saturating_sub(2))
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
