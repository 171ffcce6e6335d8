//! All lanes as this node sees them: stores, verifies, acks and certifies their batches.
//!
//! Other components read the lanes as a slice. Only the methods of [`Lanes`] change them.

mod epochs;
mod floors;
mod pacing;
#[cfg(test)]
mod tests;
mod verification;

use std::ops::Deref;
use std::sync::Arc;

use dimora_types::{
    Cut, CutCertificate, LaneHeight, LaneTip, Link, NodeId, ProposalCertificate, Role, SignedBatch,
    SignedVoteVector,
};

use crate::api::Effect;
use crate::committed::CommitProof;
use crate::config::Config;
use crate::context::{Context, MessageResult, Notice};
use crate::lane::{Lane, StoredBatch, adopt_cut_certificate};
use crate::lane_rate::LaneRate;
use crate::timers::ConditionTimer;
use pacing::ExecutorQueue;
use verification::VerificationDuty;

#[derive(Debug)]
pub struct Lanes {
    lanes: Vec<Lane>,
    verification: VerificationDuty,
    executor_queue: ExecutorQueue,
    lane_rate: LaneRate,
    /// The certified height at which this node's own lane is blocked.
    blocked_height: ConditionTimer<LaneHeight>,
}

impl Deref for Lanes {
    type Target = [Lane];

    fn deref(&self) -> &[Lane] {
        &self.lanes
    }
}

impl Lanes {
    pub fn new(lanes: Vec<Lane>, config: &Config) -> Self {
        Self {
            verification: VerificationDuty::new(lanes.len()),
            executor_queue: ExecutorQueue::default(),
            lane_rate: LaneRate::new(config.lane_budget_bytes),
            blocked_height: ConditionTimer::default(),
            lanes,
        }
    }

    pub fn get_certified_heights(&self) -> Vec<LaneHeight> {
        self.lanes
            .iter()
            .map(|lane| lane.certified().height)
            .collect()
    }

    pub fn store_batch(&mut self, stored: StoredBatch, context: &mut Context) {
        context.pace.record_batch(&stored.batch);
        context.post_notice(Notice::BatchStored(stored.batch.clone()));
        self.lanes[stored.batch.lane().index()].insert(stored, &context.config);
    }

    pub fn insert_link(&mut self, owner: NodeId, link: Link<LaneHeight>, config: &Config) {
        self.lanes[owner.index()].insert_link(link, config);
    }

    /// An invalid batch is never counted as verified, so its lane stops there (L3).
    pub fn record_verification(&mut self, batch: &SignedBatch, is_valid: bool) {
        let count = &mut self.verification.outstanding_count;
        *count = count.saturating_sub(batch.requests().len());
        self.lanes[batch.lane().index()].record_verification(batch, is_valid);
    }

    pub fn record_acks(&mut self, vote_vector: &Arc<SignedVoteVector>) {
        for lane in &mut self.lanes {
            lane.record_ack(vote_vector);
        }
    }

    pub fn handle_cut_certificate(
        &mut self,
        certificate: &CutCertificate,
        context: &mut Context,
    ) -> MessageResult {
        let result = adopt_cut_certificate(&mut self.lanes, certificate, &context.committee);
        context.post_notice(Notice::LanesCertified);
        result
    }

    pub fn advance_lanes(
        &mut self,
        master_lock: Option<&Arc<ProposalCertificate>>,
        context: &mut Context,
    ) {
        if let Some(lock) = master_lock {
            for (lane, tip) in self.lanes.iter_mut().zip(&lock.proposal.cut.0) {
                lane.confirm_root(*tip);
            }
        }
        let mut has_certified = false;
        for (lane, duty) in self.lanes.iter_mut().zip(self.verification.lanes.iter()) {
            has_certified |= lane.certify(&context.committee);
            if context.role != Role::Voting {
                continue;
            }
            // A node that is behind would check what needs only its ack, and fall further behind.
            if duty.is_verifier && !lane.is_behind_verifiers(&context.committee) {
                for batch in lane.start_verification(&context.config) {
                    self.verification.outstanding_count += batch.requests().len();
                    context.outbox.push_effect(Effect::VerifyBatch(batch));
                }
            }
            if lane.advance_ack(&context.config, &mut context.outbox.writes.batches) {
                context.outbox.has_new_votes = true;
            }
        }
        if has_certified {
            context.post_notice(Notice::LanesCertified);
        }
    }

    /// Notes that a committed master proposal names the tips of `cut`.
    pub fn mark_cut(&mut self, cut: &Cut, proof: CommitProof) {
        for (lane, tip) in self.lanes.iter_mut().zip(&cut.0) {
            match proof {
                CommitProof::Replies => lane.mark_attested(*tip),
                CommitProof::Votes => lane.mark_committed(*tip),
            }
        }
    }

    /// Notes that the next block ends at `tip`, and returns its first ancestor that is delivered or missing.
    pub fn prepare_delivery(&mut self, index: usize, tip: LaneTip) -> LaneTip {
        self.lanes[index].prepare_delivery(tip)
    }

    /// Returns each lane's batches up to `cut`, which must be in memory. Adds the unwritten ones to `writes`.
    pub fn deliver_cut(
        &mut self,
        cut: &Cut,
        max_proof_count: usize,
        writes: &mut Vec<Arc<SignedBatch>>,
    ) -> Vec<Vec<Arc<SignedBatch>>> {
        let deliver_lane = |(lane, tip): (&mut Lane, &LaneTip)| {
            let batches = lane.store.deliver(*tip, writes);
            lane.limit_delivered_proofs(max_proof_count);
            lane.pacing.unexecuted.push_back(batches.iter().collect());
            batches
        };
        self.lanes
            .iter_mut()
            .zip(&cut.0)
            .map(deliver_lane)
            .collect()
    }

    pub fn take_abandoned_batches(&mut self) -> Vec<Arc<SignedBatch>> {
        self.lanes
            .iter_mut()
            .flat_map(|lane| lane.store.take_abandoned())
            .collect()
    }

    /// Notes that the oldest delivered block has been executed.
    pub fn record_execution(&mut self) {
        for lane in &mut self.lanes {
            lane.pacing.record_execution();
        }
    }

    /// Forgets the delivered batches up to `cut`.
    pub fn drop_recent_batches(&mut self, cut: &Cut) {
        for (lane, tip) in self.lanes.iter_mut().zip(&cut.0) {
            lane.store.drop_recent(tip.height);
        }
    }
}
