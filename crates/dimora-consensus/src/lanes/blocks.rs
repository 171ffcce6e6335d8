//! Hands the batches of the master's committed cuts over to their blocks.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Block, Cut, SignedBatch};

use super::Lanes;
use super::lane::get_uncommitted_limit;
use crate::environment::Environment;
use crate::outbox::Outbox;

/// Whether the lanes can supply the block of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Availability {
    Complete,
    MissingBatches,
    /// The cut does not extend the last delivered one.
    Forked,
}

impl Lanes {
    /// Notes that a commit certificate covers `cut`.
    pub fn mark_committed(&mut self, cut: &Cut) {
        for (lane, tip) in self.lanes.iter_mut().zip(&cut.0) {
            lane.mark_committed(*tip);
        }
    }

    /// Notes that f+1 replies cover `cut`, which lets this node execute it but not ack above it (T1).
    pub fn mark_attested(&mut self, cut: &Cut) {
        for (lane, tip) in self.lanes.iter_mut().zip(&cut.0) {
            lane.mark_attested(*tip);
        }
    }

    /// Notes that `cut` is the next block's, whose batches no lane evicts.
    pub fn prepare_delivery(&mut self, cut: &Cut) -> Availability {
        let availabilities = self.lanes.iter_mut().zip(&cut.0).map(|(lane, tip)| {
            let chain_end = lane.prepare_delivery(*tip);
            let delivered = lane.store.delivered();
            if chain_end == delivered {
                Availability::Complete
            } else if chain_end.height > delivered.height {
                Availability::MissingBatches
            } else {
                Availability::Forked
            }
        });
        availabilities.fold(Availability::Complete, Availability::max)
    }

    /// Returns each lane's batches up to `cut`, which must be complete, and writes those that the log lacks.
    pub fn deliver_cut(
        &mut self,
        env: &Environment,
        cut: &Cut,
        outbox: &mut Outbox,
    ) -> Vec<Vec<Arc<SignedBatch>>> {
        let max_proof_count = get_uncommitted_limit(&env.config) as usize;
        let lane_batches = self.lanes.iter_mut().zip(&cut.0).map(|(lane, tip)| {
            // An ack writes its batch, so those that the log lacks have none of this node.
            let mut unacked_batches = Vec::new();
            let batches = lane.store.deliver(*tip, &mut unacked_batches);
            (self.ack_pacer).charge_unacked_batches(&mut lane.pacing, &unacked_batches);
            outbox.writes_mut().batches.append(&mut unacked_batches);
            lane.limit_delivered_proofs(max_proof_count);
            lane.pacing.unexecuted.push_back(batches.iter().collect());
            batches
        });
        lane_batches.collect()
    }

    /// Notes the block of a delivered cut, from which the verifiers are balanced.
    pub fn record_block(&mut self, block: &Block) {
        self.verifier.record_block(block);
    }

    /// Returns the batches of the epochs that the last delivered cut has ended.
    pub fn take_abandoned_batches(&mut self) -> impl Iterator<Item = Arc<SignedBatch>> {
        self.lanes
            .iter_mut()
            .flat_map(|lane| lane.store.take_abandoned())
    }

    /// Notes that `block_count` further delivered blocks have been passed to the executor.
    pub fn record_durable_blocks(&mut self, block_count: usize, running_time: Duration) {
        self.ack_pacer
            .executor
            .record_blocks(block_count, running_time);
    }

    /// Notes that the oldest delivered block that awaited execution is executed.
    pub fn record_execution(&mut self, running_time: Duration) {
        let loads = (self.lanes.iter_mut()).filter_map(|lane| lane.pacing.unexecuted.pop_front());
        let operation_count = loads.map(|load| load.operation_count).sum();
        self.ack_pacer
            .executor
            .record_execution(operation_count, running_time);
    }

    /// Frees the delivered batches up to `cut`, which were kept for peers that are slightly behind.
    pub fn drop_delivered(&mut self, cut: &Cut) {
        for (lane, tip) in self.lanes.iter_mut().zip(&cut.0) {
            lane.store.drop_recent(tip.height);
        }
    }
}
