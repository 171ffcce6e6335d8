//! This node's own part in a lane: how far it acks and verifies, and where the owner may extend it.

use std::sync::Arc;

use dimora_types::{Height, SignedBatch, Tip};

use super::store::compute_batch_size;
use super::{Lane, Verification};
use crate::config::Config;

/// Returns how far above its height in the last committed cut a lane is extended and acked. Recovery
/// relies on this bound. It also keeps an epoch empty until its origin is committed.
pub fn get_uncommitted_limit(config: &Config) -> Height {
    4 * config.lane_window
}

impl Lane {
    /// Returns the parent of the owner's next batch, unless the lane has no room or the chain may
    /// lack a batch that the owner has signed.
    pub fn get_batch_parent(&self, config: &Config) -> Option<Tip> {
        let limit = self.certified().height + config.lane_window / 2;
        let has_room = self.tip().height < limit.min(self.get_height_limit(config))
            && self.count_free_bytes(config) > 0;
        (has_room && self.may_ack_chain()).then(|| self.tip())
    }

    fn get_height_limit(&self, config: &Config) -> Height {
        self.committed_height + get_uncommitted_limit(config)
    }

    fn may_ack_chain(&self) -> bool {
        self.is_root_proven
            && self.certified().height >= self.ack_floor
            && self.chain.permits_vote_after(self.own_ack.stored)
    }

    /// Advances this node's ack, adds the batches that it passes to `writes`, and returns whether
    /// the ack says anything new.
    pub fn advance_ack(&mut self, config: &Config, writes: &mut Vec<Arc<SignedBatch>>) -> bool {
        if !self.may_ack_chain() {
            return false;
        }
        let shown_ack = self.get_shown_ack();
        self.persist_restored_batches(writes);
        let root = self.certified();
        let previous = self.own_ack;
        let last_height = self.tip().height.min(self.get_height_limit(config));
        for height in root.height.max(previous.stored.height) + 1..=last_height {
            let stored = self
                .store
                .get_pending_mut(height)
                .expect("the chain is in the store");
            if !self.pacing.try_charge_batch(&stored.batch) {
                break;
            }
            stored.persist(writes);
            self.own_ack.stored = stored.batch.tip();
        }
        for height in root.height.max(previous.verified_height) + 1..=self.own_ack.stored.height {
            let stored = self
                .store
                .get_pending_mut(height)
                .expect("the chain is in the store");
            if stored.verification != Verification::Valid {
                break;
            }
            self.own_ack.verified_height = height;
        }
        self.get_shown_ack() != shown_ack
    }

    /// Returns the uncertified batches of the chain whose verification has not been started.
    ///
    /// A batch stays in the driver's queue even if it is certified or abandoned meanwhile, so the
    /// lane's window does not bound that queue. The byte budget does.
    pub fn start_verification(&mut self, config: &Config) -> Vec<Arc<SignedBatch>> {
        let first_height = self.certified().height.max(self.own_ack.verified_height) + 1;
        let mut batches = Vec::new();
        for height in first_height..=self.tip().height {
            if self.verifying_bytes >= config.lane_budget_bytes {
                break;
            }
            let stored = self
                .store
                .get_pending_mut(height)
                .expect("the chain is in the store");
            if stored.verification == Verification::NotStarted {
                stored.verification = Verification::Started;
                self.verifying_bytes += stored.size_bytes();
                batches.push(stored.batch.clone());
            }
        }
        batches
    }

    pub fn record_verification(&mut self, batch: &SignedBatch, is_valid: bool) {
        self.verifying_bytes = (self.verifying_bytes).saturating_sub(compute_batch_size(batch));
        if is_valid
            && let Some(stored) = self.store.get_pending_mut(batch.height())
            && stored.batch.tip() == batch.tip()
        {
            stored.verification = Verification::Valid;
        }
    }
}
