//! The receivers' side of the lanes: stores, verifies, acks and certifies batches.

use std::sync::Arc;

use dimora_types::{CutCertificate, InstanceId, NodeId, SignedBatch, admit_batch};

use super::Replica;
use super::repair::STREAM_TIMEOUT;
use crate::api::Effect;
use crate::environment::MessageResult;

use crate::lane::{StoredBatch, Verification, adopt_cut_certificate};

impl Replica {
    pub(super) fn handle_batch(&mut self, from: NodeId, batch: Arc<SignedBatch>) -> MessageResult {
        let batch = admit_batch(&self.env.committee, batch)
            .map_err(|_| "batch for an unknown lane, or over the size limit")?;
        let lane = &self.lanes[batch.lane().index()];
        let stored = StoredBatch::new(batch, false, Verification::NotStarted);
        let batch = &stored.batch;
        // A node that is far behind needs its byte budget for the blocks that it is fetching.
        let is_useful = !self.block_sync.is_far_behind || lane.is_certified(batch.tip());
        if !is_useful || !lane.is_admissible(&stored, &self.env.config) {
            self.charge_discarded_batch(from, &stored);
            return Ok(());
        }
        // The connection or a certificate usually vouches for the batch. A relay is not to blame
        // for an invalid signature, since it has not had to check it either.
        let is_vouched_for = from == batch.lane() || lane.is_certified(batch.tip());
        if !is_vouched_for && !batch.verify(&self.env.committee) {
            self.charge_discarded_batch(from, &stored);
            return Ok(());
        }
        let (owner, height) = (batch.lane(), lane.tip().height);
        self.store_batch(stored);
        if from == owner && self.lanes[owner.index()].tip().height > height {
            self.repair.streaming_until[owner.index()] = self.env.uptime() + STREAM_TIMEOUT;
        }
        Ok(())
    }

    pub(super) fn store_batch(&mut self, stored: StoredBatch) {
        let batch = &stored.batch;
        let transfer_count = batch.transfer_count() as u64;
        let submitters = (batch.requests().iter()).filter_map(|it| it.submitter().as_bank());
        let payees = batch.requests().iter().flat_map(|it| it.banks());
        self.watchdog.record_batch(
            batch.lane(),
            batch.height(),
            transfer_count,
            submitters,
            payees,
        );
        self.lanes[batch.lane().index()].insert(stored, &self.env.config);
    }

    /// An invalid batch is never counted as verified, so its lane stops there (L3).
    pub(super) fn handle_verified(&mut self, batch: &SignedBatch, is_valid: bool) {
        let count = &mut self.verification.outstanding_count;
        *count = count.saturating_sub(batch.requests().len());
        self.lanes[batch.lane().index()].record_verification(batch, is_valid);
        if !is_valid {
            self.peers.report_invalid_message(
                batch.lane(),
                "batch with an invalid bank signature",
                &mut self.outbox,
            );
        }
    }

    pub(super) fn handle_cut_certificate(&mut self, certificate: &CutCertificate) -> MessageResult {
        let is_admitted = |it: &_| {
            self.peers
                .key_lease()
                .admits_statement(it, &self.env.committee)
        };
        let result = adopt_cut_certificate(
            &mut self.lanes,
            certificate,
            &self.env.committee,
            is_admitted,
        );
        self.report_certified_heights();
        result
    }

    pub(super) fn report_certified_heights(&mut self) {
        let own_height = self.lanes[self.env.node.index()].certified().height;
        self.admission_window.count_certified_bytes(&self.lanes);
        (self.admission_window).record_certified(own_height, self.env.uptime());
        self.congestion
            .record_certified(own_height, self.env.uptime());
        self.watchdog
            .record_certified(&self.get_certified_heights(), self.env.uptime());
    }

    pub(super) fn advance_lanes(&mut self) {
        if let Some(lock) = self.instances[InstanceId::MASTER.index()].lock() {
            for (lane, tip) in self.lanes.iter_mut().zip(&lock.proposal.cut.0) {
                lane.confirm_root(*tip);
            }
        }
        let mut has_certified = false;
        for (lane, duty) in self.lanes.iter_mut().zip(&self.verification.lanes) {
            has_certified |= lane.certify(&self.env.committee);
            if !self.env.is_voting() {
                continue;
            }
            if duty.is_verifier {
                for batch in lane.start_verification(&self.env.config) {
                    self.verification.outstanding_count += batch.requests().len();
                    self.outbox.push_effect(Effect::VerifyBatch(batch));
                }
            }
            if lane.advance_ack(&self.env.config, &mut self.outbox.writes_mut().batches) {
                self.outbox.request_statement();
            }
        }
        if has_certified {
            self.report_certified_heights();
        }
    }
}
