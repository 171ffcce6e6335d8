//! An ack from the journal, whose batches the log may have lost.
//!
//! The ack binds the node, since it may have been sent. But the node shows no more than it is known to
//! have shown before until it has written the batches again, or it could certify a batch that no
//! correct node holds.

use std::sync::Arc;

use dimora_types::{Ack, SignedBatch, Tip};

use super::Lane;

#[derive(Clone, Copy, Debug)]
pub struct RestoredAck {
    stored: Tip,
    /// The ack in the last vote vector whose group commit was whole.
    shown: Ack,
}

impl Lane {
    /// Shows `shown` in place of the own ack. The origin of an epoch needs no batch.
    pub fn withhold_ack(&mut self, shown: Ack) {
        let stored = self.own_ack.stored;
        self.restored_ack = (!stored.is_epoch_origin()).then_some(RestoredAck { stored, shown });
    }

    /// Returns the ack for this node's next vote vector.
    pub fn get_shown_ack(&self) -> Ack {
        (self.restored_ack)
            .filter(|restored| restored.stored == self.own_ack.stored)
            .map_or(self.own_ack, |restored| restored.shown)
    }

    /// Once the chain holds the acked batches, adds those that the log lacks to `writes`.
    pub(super) fn persist_restored_batches(&mut self, writes: &mut Vec<Arc<SignedBatch>>) {
        let acked = self.own_ack.stored;
        let restored = self.restored_ack.take_if(|_| self.chain.contains(acked));
        if restored.is_some() {
            for height in self.certified().height + 1..=acked.height {
                let stored = self.store.get_pending_mut(height);
                stored.expect("the chain is in the store").persist(writes);
            }
        }
    }
}
