//! The three ways in which a batch enters a lane: from a peer, from this node, and from the log.

use std::sync::Arc;

use dimora_types::{NodeId, SignedBatch, admit_batch};

use super::Lanes;
use super::lane::{StoredBatch, Verification};
use crate::environment::{Environment, MessageResult};
use crate::notice::{Notice, Notices};
use crate::outbox::Outbox;

impl Lanes {
    /// A node that `is_far_behind` takes only certified batches, since it needs the lanes' byte
    /// budgets for the blocks that it is fetching.
    pub fn handle_batch(
        &mut self,
        env: &Environment,
        from: NodeId,
        batch: Arc<SignedBatch>,
        is_far_behind: bool,
    ) -> MessageResult<Notices> {
        let batch = admit_batch(&env.committee, batch)
            .map_err(|_| "batch for an unknown lane, or over the size limit")?;
        let owner = batch.lane();
        let lane = &self.lanes[owner.index()];
        let is_certified = lane.is_certified(batch.tip());
        let stored = StoredBatch::new(batch, false, Verification::NotStarted);
        // The connection or a certificate usually vouches for the owner's signature. A relay is not to
        // blame for an invalid one, since it has not had to check it either.
        let is_accepted = (is_certified || !is_far_behind)
            && lane.is_admissible(&stored, &env.config)
            && (from == owner || is_certified || stored.batch.verify(&env.committee));
        if !is_accepted {
            let batch = stored.batch;
            return Ok(Notice::BatchDiscarded { from, batch }.into());
        }
        let previous_height = lane.tip().height;
        let mut notices = self.store_batch(env, stored);
        if from == owner && self.lanes[owner.index()].tip().height > previous_height {
            notices.push(Notice::LaneStreaming(owner));
        }
        Ok(notices)
    }

    /// Adds a batch that this node has just sealed, from requests that its driver has verified.
    pub fn append_own_batch(
        &mut self,
        env: &Environment,
        batch: Arc<SignedBatch>,
        outbox: &mut Outbox,
    ) -> Notices {
        let mut stored = StoredBatch::new(batch, false, Verification::Valid);
        stored.persist(&mut outbox.writes_mut().batches);
        self.store_batch(env, stored)
    }

    /// Adds a batch that the log holds above its last block.
    pub fn restore_batch(&mut self, env: &Environment, batch: Arc<SignedBatch>) -> Notices {
        self.store_batch(env, StoredBatch::new(batch, true, Verification::NotStarted))
    }

    fn store_batch(&mut self, env: &Environment, stored: StoredBatch) -> Notices {
        let batch = stored.batch.clone();
        let upload_bytes = stored.size_bytes() * (env.committee.node_count() - 1);
        self.upload_time.record_batch(upload_bytes, env.uptime());
        self.lanes[batch.lane().index()].insert(stored, &env.config);
        Notice::BatchStored(batch).into()
    }
}
