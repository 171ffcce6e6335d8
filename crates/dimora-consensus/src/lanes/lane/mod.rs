//! One lane as one node sees it: which batches it stores, acks and knows to be certified.
//!
//! A batch is certified when 2f+1 nodes have acked it or a descendant, and f+1 of them have
//! verified it. At most one batch per height is certified (L1), and whatever the owner sends stays
//! within this lane's window and byte budget (L3).

mod acks;
mod attested;
mod epoch;
mod pacing;
mod proof;
mod restored_ack;
mod store;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{Ack, Committee, Height, NodeId, SignedVoteVector, Tip, get_epoch_origin};

use crate::chain::Chain;
use crate::config::Config;
use crate::tally::{Tally, Vote};
pub use acks::get_uncommitted_limit;
pub use pacing::{Load, Pacing};
use proof::Proof;
pub use proof::{adopt_cut_certificate, build_cut_certificate, build_tip_certificates};
use restored_ack::RestoredAck;
pub use store::{BatchStore, StoredBatch, Verification, compute_batch_size};

#[derive(Debug)]
pub struct Lane {
    id: NodeId,
    pub(super) store: BatchStore,
    /// Rooted at the highest tip known to be certified.
    chain: Chain,
    /// The log can hold more acked batches above its last block. A certificate names every link up to
    /// its highest ack, so those wait in the store until the node has learned of the commits again.
    max_link_count: Height,
    acks: Tally,
    /// By height, every certificate above `committed_height`, and always the highest one. That is
    /// below the root if a committed cut moved the root.
    proofs: BTreeMap<Height, Proof>,
    /// The highest tip that this node has taken from its log or from f+1 replies.
    attested_height: Height,
    /// Unset while only the log or replies show that the root is certified.
    is_root_proven: bool,
    own_ack: Ack,
    /// Set from a start until the log is known to hold the acked batches.
    restored_ack: Option<RestoredAck>,
    /// After a loss of data, a height that no forgotten ack or batch of this node exceeds.
    pub(super) ack_floor: Height,
    /// The lane's height in the highest cut that the master is known to have committed.
    committed_height: Height,
    /// The lane's height in the next block, whose batches are exempt from the byte budget.
    next_block_height: Height,
    pub(super) pacing: Pacing,
    /// The size of the batches whose signatures the driver has yet to answer for.
    verifying_bytes: usize,
}

impl Lane {
    pub fn new(
        id: NodeId,
        node_count: usize,
        delivered: Tip,
        own_ack: Ack,
        config: &Config,
    ) -> Self {
        Self {
            id,
            store: BatchStore::new(delivered),
            chain: Chain::new(delivered),
            max_link_count: get_uncommitted_limit(config),
            acks: Tally::new(node_count),
            proofs: BTreeMap::new(),
            own_ack,
            restored_ack: None,
            attested_height: delivered.height,
            is_root_proven: delivered == Tip::GENESIS,
            ack_floor: 0,
            committed_height: delivered.height,
            next_block_height: 0,
            pacing: Pacing::default(),
            verifying_bytes: 0,
        }
    }

    pub fn store(&self) -> &BatchStore {
        &self.store
    }

    pub fn ack_floor(&self) -> Height {
        self.ack_floor
    }

    /// Returns the size of the lane's delivered batches that await execution.
    pub fn count_unexecuted_bytes(&self) -> usize {
        self.pacing.count_unexecuted_bytes()
    }

    /// Returns the numbers of certificates, and of links in the acked chain.
    pub fn count_entries(&self) -> (usize, usize) {
        (
            self.proofs.len(),
            (self.chain.tip().height - self.chain.root().height) as usize,
        )
    }

    pub fn certified(&self) -> Tip {
        self.chain.root()
    }

    pub fn tip(&self) -> Tip {
        self.chain.tip()
    }

    pub fn own_ack(&self) -> Ack {
        self.own_ack
    }

    /// Returns the certified batch at `height`, if its digest is known.
    pub fn find_certified_tip(&self, height: Height) -> Option<Tip> {
        let delivered = self
            .store
            .get(height)
            .filter(|_| height <= self.store.delivered().height);
        (Some(self.certified()).filter(|tip| tip.height == height))
            .or_else(|| self.store.get_certified_tip(height))
            .or_else(|| delivered.map(|batch| batch.tip()))
    }

    /// Returns true if a cut may name `tip`. A delivered height no longer affects any block.
    pub fn is_certified(&self, tip: Tip) -> bool {
        tip.height <= self.store.delivered().height
            || self.store.get_certified_tip(tip.height) == Some(tip)
    }

    /// Returns true if the lane has a use and room for `stored`.
    pub fn is_admissible(&self, stored: &StoredBatch, config: &Config) -> bool {
        let batch = &stored.batch;
        let height = stored.batch.height();
        if height <= self.store.delivered().height || self.store.find(batch.tip()).is_some() {
            return false;
        }
        if let Some(certified) = self.store.get_certified_tip(height) {
            return certified == batch.tip();
        }
        // A batch that does not link to the chain gives way to one that does, unless it is acked.
        let is_height_free = self.store.get(height).is_none()
            || (batch.parent() == self.tip() && height > self.own_ack.stored.height);
        // The last batch may exceed the budget, since a node's evidence is admitted whatever its size.
        is_height_free
            && height <= self.certified().height + config.lane_window
            && (self.count_free_bytes(config) > 0
                || (batch.parent() == self.certified() && self.is_below_budget(height, config)))
    }

    /// Ignores the batches above `height`. They may have arrived first, and wait for the one there.
    fn is_below_budget(&self, height: Height, config: &Config) -> bool {
        let load: Load = self.store.list_pending(height).collect();
        load.bytes < self.get_max_pending_bytes(config)
    }

    fn get_max_pending_bytes(&self, config: &Config) -> usize {
        2 * config.lane_budget_bytes + self.allowance_bytes()
    }

    /// Returns the room for uncertified batches, on the owner as on its peers.
    pub fn count_free_bytes(&self, config: &Config) -> usize {
        self.get_max_pending_bytes(config)
            .saturating_sub(self.store.pending_bytes())
    }

    /// A certified batch is taken even if the lane is full, because it identifies its parent. The
    /// highest ones then give way, so that a node that catches up keeps what it needs next.
    pub fn insert(&mut self, stored: StoredBatch, config: &Config) {
        self.store.insert(stored);
        let evictable = self.next_block_height + 1..self.certified().height + 1;
        let limit_bytes = (4 * config.lane_budget_bytes).max(self.get_max_pending_bytes(config));
        self.store.evict_batches(evictable, limit_bytes);
        self.prune_digests();
        self.extend_chain();
    }

    fn extend_chain(&mut self) {
        while self.tip().height - self.certified().height < self.max_link_count
            && let Some(batch) = self.store.get(self.tip().height + 1)
            && self.chain.append(batch.link(), batch.digest())
        {}
        self.acks.resolve_pending(&self.chain);
    }

    pub fn mark_certified(&mut self, tip: Tip) {
        self.confirm_root(tip);
        if tip.height > self.certified().height {
            self.abandon_fork(tip);
        }
        self.record_tip(tip);
    }

    fn record_tip(&mut self, tip: Tip) {
        self.store.mark_certified(tip, None);
        if tip.height > self.certified().height {
            self.chain.advance_root(tip);
            self.extend_chain();
        }
        self.prune_digests();
    }

    /// Must follow whatever can identify a certified batch: a tip, a stored child or a link.
    fn prune_digests(&mut self) {
        self.store
            .prune_digests(self.next_block_height, self.certified().height);
    }

    /// Notes that a committed master proposal names `tip`.
    pub fn mark_committed(&mut self, tip: Tip) {
        self.committed_height = self.committed_height.max(tip.height);
        self.prune_proofs();
        self.mark_certified(tip);
    }

    /// If this node has acked a branch that conflicts with `certified`, that branch can never be
    /// certified, so the node is free to ack the other one at once. Otherwise it would be
    /// missing from the lane's quorums until the certified branch had overtaken its ack.
    fn abandon_fork(&mut self, certified: Tip) {
        let acked = self.own_ack.stored;
        if acked.height > certified.height
            && self.chain.contains(acked)
            && !self.chain.contains(certified)
        {
            for height in certified.height + 1..=self.tip().height {
                self.store.remove(height);
            }
            self.own_ack = Ack {
                stored: certified,
                verified_height: certified.height,
            };
        }
    }

    /// Notes that the next block ends at `tip`, and returns the first ancestor of `tip` that is
    /// delivered or missing. The origin of a new epoch follows any delivered tip.
    pub fn prepare_delivery(&mut self, tip: Tip) -> Tip {
        self.next_block_height = tip.height;
        if tip.is_epoch_origin() && tip.height > self.store.delivered().height {
            return self.store.delivered();
        }
        let end = self.store.find_chain_end(tip);
        self.store.mark_certified(end, None);
        self.prune_digests();
        end
    }

    pub fn record_ack(&mut self, vote_vector: &Arc<SignedVoteVector>) {
        self.acks.record(
            vote_vector.acks[self.id.index()].stored,
            vote_vector,
            &self.chain,
        );
    }

    /// The greatest height that 2f+1 nodes have stored, verified or not.
    pub fn find_stored_height(&self, committee: &Committee) -> Height {
        self.acks
            .find_height(&self.chain, committee.quorum(), |vote| vote.tip.height)
            .unwrap_or(0)
    }

    /// Certifies as far as the recorded acks allow, and returns whether the certified tip moved.
    pub fn certify(&mut self, committee: &Committee) -> bool {
        if !self.acks.take_new_votes()
            || !(self.acks).may_exceed_height(self.certified().height, committee.quorum())
        {
            return false;
        }
        let stored_height = self.find_stored_height(committee);
        if stored_height <= self.certified().height {
            return false;
        }
        let get_verified_height = |vote: &Vote| {
            vote.vote_vector.acks[self.id.index()]
                .verified_height
                .min(vote.tip.height)
        };
        let verified_height =
            self.acks
                .find_height(&self.chain, committee.weak_quorum(), get_verified_height);
        let height = stored_height.min(verified_height.unwrap_or(0));
        let Some(tip) = self
            .chain
            .get_tip(height)
            .filter(|tip| *tip != self.certified())
        else {
            return false;
        };
        let is_verifier = |vote: &Vote| get_verified_height(vote) >= height;
        let (vote_vectors, links) =
            self.acks
                .collect_support(&self.chain, height, committee.quorum(), is_verifier);
        self.record_proof(Proof {
            tip,
            vote_vectors,
            links,
        });
        self.mark_certified(tip);
        true
    }

    /// Returns the height up to which this node holds every batch, and the highest certified batch
    /// that it lacks in the first epoch with a gap, if any. `committed_tips` ascend. Only they
    /// identify the batches that blocks take from an epoch that has ended.
    pub fn find_gap(&self, committed_tips: impl Iterator<Item = Tip>) -> (Height, Option<Tip>) {
        let mut tips = committed_tips.chain([self.certified()]).peekable();
        while let Some(tip) = tips.next() {
            let origin = get_epoch_origin(tip.height);
            if (tips.peek()).is_some_and(|next| get_epoch_origin(next.height) == origin) {
                continue;
            }
            let end = self.store.find_chain_end(tip);
            if end.height > origin.height.max(self.store.delivered().height) {
                let complete_height = self.store.find_complete_height().max(origin.height);
                return (complete_height, Some(end));
            }
        }
        (self.tip().height, None)
    }
}
