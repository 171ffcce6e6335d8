//! The receivers' side of the lanes: stores, verifies, acks and certifies batches.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{CutCertificate, Height, MAX_BATCH_BYTES, NodeId, Role, SignedBatch};

use super::{MessageResult, Replica};
use crate::api::Effect;
use crate::config::VerificationPolicy;
use crate::lane::{Lane, StoredBatch, Verification, adopt_cut_certificate};

/// How long a batch may be stored by a quorum and not certified before every node verifies it.
const VERIFIER_TIMEOUT: Duration = Duration::from_millis(75);

/// How long every node then keeps verifying that lane, so that a verifier that withholds its work
/// delays the lane at most once in this time.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);

/// A node takes on the work of others only while fewer of its own checks are outstanding. Otherwise
/// an overload would make every node verify everything, and deepen itself.
const MAX_SPARE_SIGNATURE_COUNT: usize = 512;

/// A node verifies whatever it has acked and not seen certified for this long. It may not see the
/// quorum: after a restart has lost the certificates, a peer's ack can lie beyond its window.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
struct LaneDuty {
    is_verifier: bool,
    /// A height that a quorum has stored and that is not certified, and since when.
    unverified: Option<(Height, Duration)>,
    /// The same for a height that this node has acked.
    uncertified: Option<(Height, Duration)>,
    fallback_until: Duration,
}

/// Keeps timing the height in `sample` until it is certified, and then times `height`. Returns for
/// how long the timed height has waited.
fn update_wait(
    sample: &mut Option<(Height, Duration)>,
    height: Height,
    lane: &Lane,
    uptime: Duration,
) -> Duration {
    *sample = sample
        .or(Some((height, uptime)))
        .filter(|(height, _)| *height > lane.certified().height);
    sample.map_or(Duration::ZERO, |(_, since)| uptime - since)
}

/// Which lanes this node verifies at present.
#[derive(Debug)]
pub struct VerificationDuty {
    lanes: Vec<LaneDuty>,
    /// The signatures that the driver has been asked to check and has not answered for.
    outstanding_count: usize,
}

impl VerificationDuty {
    pub fn new(lane_count: usize) -> Self {
        Self {
            lanes: vec![LaneDuty::default(); lane_count],
            outstanding_count: 0,
        }
    }
}

impl Replica {
    pub(super) fn handle_batch(&mut self, from: NodeId, batch: Arc<SignedBatch>) -> MessageResult {
        let lane = self
            .lanes
            .get(batch.lane().index())
            .ok_or("batch for an unknown lane")?;
        let stored = StoredBatch::new(batch, false, Verification::NotStarted);
        let batch = &stored.batch;
        // A node that is far behind needs its byte budget for the blocks that it is fetching.
        let is_useful = !self.block_sync.is_far_behind || lane.is_certified(batch.tip());
        if !is_useful || !lane.is_admissible(&stored, &self.config) {
            return Ok(());
        }
        if batch.signer() != batch.lane() {
            return Err("batch signed by another node than its owner");
        }
        // The connection or a certificate usually vouches for the batch. A relay is not to blame
        // for an invalid signature, since it has not had to check it either.
        let is_vouched_for = from == batch.lane() || lane.is_certified(batch.tip());
        if !is_vouched_for && !batch.verify(&self.committee) {
            return Ok(());
        }
        if batch.payload_bytes() > MAX_BATCH_BYTES {
            return Err("batch over the size limit");
        }
        if from != batch.lane() {
            self.peers[from].unanswered_fetch_count = 0;
        }
        self.store_batch(stored);
        Ok(())
    }

    pub(super) fn store_batch(&mut self, stored: StoredBatch) {
        let batch = &stored.batch;
        let requests = batch.requests().iter();
        let transfer_count = requests
            .clone()
            .map(|request| request.transfer_count() as u64)
            .sum();
        let banks = requests.flat_map(|request| request.banks());
        self.watchdog
            .record_batch(batch.lane(), batch.height(), transfer_count, banks);
        self.lanes[batch.lane().index()].insert(stored, &self.config);
    }

    /// An invalid batch is never counted as verified, so its lane stops there (L3).
    pub(super) fn handle_verified(&mut self, batch: &SignedBatch, is_valid: bool) {
        let count = &mut self.verification.outstanding_count;
        *count = count.saturating_sub(batch.requests().len());
        if is_valid {
            self.lanes[batch.lane().index()].record_valid(batch.tip());
        } else {
            self.report_invalid_message(batch.lane(), "batch with an invalid bank signature");
        }
    }

    pub(super) fn handle_cut_certificate(&mut self, certificate: &CutCertificate) -> MessageResult {
        let result = adopt_cut_certificate(&mut self.lanes, certificate, &self.committee);
        self.report_certified_heights();
        result
    }

    pub(super) fn report_certified_heights(&mut self) {
        self.watchdog
            .record_certified(&self.get_certified_heights(), self.now.uptime);
    }

    pub(super) fn advance_lanes(&mut self) {
        let time_limit = self.now.wall.max(self.peers.attested_clock);
        let mut has_certified = false;
        for (lane, duty) in self.lanes.iter_mut().zip(&self.verification.lanes) {
            has_certified |= lane.certify(&self.committee);
            if self.role != Role::Voting {
                continue;
            }
            if duty.is_verifier {
                for batch in lane.start_verification() {
                    self.verification.outstanding_count += batch.requests().len();
                    self.outbox.effects.push_back(Effect::VerifyBatch(batch));
                }
            }
            if lane.advance_ack(time_limit, &self.config, &mut self.outbox.writes.batches) {
                self.commits.has_new_votes = true;
            }
        }
        if has_certified {
            self.report_certified_heights();
        }
    }

    /// Decides which lanes this node verifies. Safety does not depend on the choice, since every
    /// certificate needs f+1 verifiers.
    pub(super) fn assign_verification(&mut self) {
        let (uptime, node_count) = (self.now.uptime, self.committee.node_count());
        let has_spare_capacity = self.verification.outstanding_count < MAX_SPARE_SIGNATURE_COUNT;
        for (owner, (lane, duty)) in self
            .lanes
            .iter()
            .zip(&mut self.verification.lanes)
            .enumerate()
        {
            let stored_height = lane.find_stored_height(&self.committee);
            let wait = update_wait(&mut duty.unverified, stored_height, lane, uptime);
            let ack_wait = update_wait(
                &mut duty.uncertified,
                lane.own_ack().stored.height,
                lane,
                uptime,
            );
            if wait >= VERIFIER_TIMEOUT {
                duty.fallback_until = uptime + FALLBACK_DURATION;
            }
            let ring = (owner..owner + node_count).map(|index| NodeId((index % node_count) as u8));
            let is_designated = ring
                .filter(|node| *node == self.node || self.peers[*node].is_voting(uptime))
                .take(self.committee.weak_quorum())
                .any(|node| node == self.node);
            duty.is_verifier = self.config.verification == VerificationPolicy::All
                || is_designated
                || (uptime < duty.fallback_until && has_spare_capacity)
                || ack_wait >= STARVATION_TIMEOUT;
        }
    }
}
