//! One lane as one node sees it: which batches it stores, acks and knows to be certified.
//!
//! A batch is certified when 2f+1 nodes have acked it or a descendant, and f+1 of them have
//! verified it. At most one batch per height is certified (L1), and whatever the owner sends stays
//! within this lane's window and byte budget (L3).

mod proof;
mod store;

use std::sync::Arc;

use dimora_types::{Ack, Committee, Height, NodeId, SignedBatch, SignedStatement, Timestamp, Tip};

use crate::chain::Chain;
use crate::config::Config;
use crate::tally::{Tally, Vote};
use proof::Proof;
pub use proof::{adopt_cut_certificate, build_cut_certificate};
pub use store::{BatchStore, StoredBatch, Verification};

/// The ack floor of a node's own lane after a loss of data. Its next batch may fork the lane, and
/// its forgotten acks may support the other branch. The floor is lifted once the other nodes alone
/// have certified a new batch, because no other branch can be certified after that.
pub const OWNER_ACK_FLOOR: Height = Height::MAX;

#[derive(Debug)]
pub struct Lane {
    id: NodeId,
    pub store: BatchStore,
    /// Rooted at the highest tip known to be certified.
    chain: Chain,
    acks: Tally,
    /// The highest certificate, which is below the root if a committed cut moved the root.
    proof: Option<Proof>,
    own_ack: Ack,
    /// After a loss of data, the greatest height that this node may have acked and forgotten.
    pub ack_floor: Height,
    /// The batch on the chain whose certificate will lift [`OWNER_ACK_FLOOR`].
    floor_batch: Option<Tip>,
    /// The lane's height in the next block, whose batches are exempt from the byte budget.
    next_block_height: Height,
}

impl Lane {
    pub fn new(id: NodeId, node_count: usize, delivered: Tip, own_ack: Ack) -> Self {
        Self {
            id,
            store: BatchStore::new(delivered),
            chain: Chain::new(delivered),
            acks: Tally::new(node_count),
            proof: None,
            own_ack,
            ack_floor: 0,
            floor_batch: None,
            next_block_height: 0,
        }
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

    /// Returns the parent of the owner's next batch, unless half of the window is in use or the
    /// chain lacks a batch that the owner has signed.
    pub fn get_batch_parent(&self, config: &Config) -> Option<Tip> {
        let has_room = self.tip().height < self.certified().height + config.lane_window / 2;
        (has_room && self.chain.permits_vote_after(self.own_ack.stored)).then(|| self.tip())
    }

    /// Returns true if the owner must sign a batch before it can ack its lane again.
    pub fn needs_floor_batch(&self) -> bool {
        self.ack_floor == OWNER_ACK_FLOOR && self.floor_batch.is_none()
    }

    /// Notes that the owner has just signed the batch at the tip.
    pub fn record_own_batch(&mut self) {
        if self.needs_floor_batch() {
            self.floor_batch = Some(self.tip());
        }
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
        let (batch, height) = (&stored.batch, stored.batch.height());
        if height <= self.store.delivered().height || self.store.find(batch.tip()).is_some() {
            return false;
        }
        let total_bytes = self.store.pending_bytes() + stored.size_bytes();
        if let Some(certified) = self.store.get_certified_tip(height) {
            return certified == batch.tip();
        }
        // A batch that does not link to the chain gives way to one that does, unless it is acked.
        let is_height_free = self.store.get(height).is_none()
            || (batch.parent() == self.tip() && height > self.own_ack.stored.height);
        is_height_free
            && height <= self.certified().height + config.lane_window
            && total_bytes <= 2 * config.lane_budget_bytes
    }

    /// A certified batch is taken even if the lane is full, because it identifies its parent. The
    /// highest ones then give way, so that a node that catches up keeps what it needs next.
    pub fn insert(&mut self, stored: StoredBatch, config: &Config) {
        self.store.insert(stored);
        let evictable = self.next_block_height + 1..self.certified().height + 1;
        self.store
            .evict_batches(evictable, 4 * config.lane_budget_bytes);
        self.extend_chain();
    }

    fn extend_chain(&mut self) {
        while let Some(batch) = self.store.get(self.tip().height + 1)
            && self.chain.append(batch.link(), batch.digest())
        {}
        self.acks.resolve_pending(&self.chain);
    }

    pub fn mark_certified(&mut self, tip: Tip) {
        self.store.mark_certified(tip, None);
        if tip.height > self.certified().height {
            self.abandon_fork(tip);
            self.lift_owner_floor(tip);
            self.chain.advance_root(tip);
            self.extend_chain();
            self.store.prune_digests(self.next_block_height, tip.height);
        }
    }

    fn lift_owner_floor(&mut self, certified: Tip) {
        if !self.chain.contains(certified) {
            self.floor_batch = None;
        } else if (self
            .floor_batch
            .take_if(|tip| tip.height <= certified.height))
        .is_some()
        {
            self.ack_floor = 0;
        }
    }

    /// If this node has acked a branch that conflicts with `certified`, that branch can never be
    /// certified, so the node is free to ack the other one at once. Otherwise an owner that has
    /// forked its lane after a loss of data would wait for its own dead batches for ever.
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
    /// delivered or missing.
    pub fn prepare_delivery(&mut self, tip: Tip) -> Tip {
        self.next_block_height = tip.height;
        let end = self.store.find_chain_end(tip);
        self.store.mark_certified(end, None);
        end
    }

    pub fn record_ack(&mut self, statement: &Arc<SignedStatement>) {
        self.acks.record(
            statement.acks[self.id.index()].stored,
            statement,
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
        let stored_height = self.find_stored_height(committee);
        if stored_height <= self.certified().height {
            return false;
        }
        let get_verified_height = |vote: &Vote| {
            vote.statement.acks[self.id.index()]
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
        let (statements, links) =
            self.acks
                .collect_support(&self.chain, height, committee.quorum(), is_verifier);
        self.proof = Some(Proof {
            tip,
            statements,
            links,
        });
        self.mark_certified(tip);
        true
    }

    /// Advances this node's ack over the batches stamped no later than `time_limit`, adds them to
    /// `writes`, and returns whether the ack says anything new.
    pub fn advance_ack(
        &mut self,
        time_limit: Timestamp,
        writes: &mut Vec<Arc<SignedBatch>>,
    ) -> bool {
        let root = self.certified();
        if root.height < self.ack_floor || !self.chain.permits_vote_after(self.own_ack.stored) {
            return false;
        }
        let previous = self.own_ack;
        for height in root.height.max(previous.stored.height) + 1..=self.tip().height {
            let stored = self
                .store
                .get_pending_mut(height)
                .expect("the chain is in the store");
            if stored.batch.timestamp() > time_limit {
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
        self.own_ack != previous
    }

    /// Returns the uncertified batches of the chain whose verification has not been started.
    pub fn start_verification(&mut self) -> Vec<Arc<SignedBatch>> {
        let first_height = self.certified().height.max(self.own_ack.verified_height) + 1;
        let mut batches = Vec::new();
        for height in first_height..=self.tip().height {
            let stored = self
                .store
                .get_pending_mut(height)
                .expect("the chain is in the store");
            if stored.verification == Verification::NotStarted {
                stored.verification = Verification::Started;
                batches.push(stored.batch.clone());
            }
        }
        batches
    }

    pub fn record_valid(&mut self, tip: Tip) {
        if let Some(stored) = self.store.get_pending_mut(tip.height)
            && stored.batch.tip() == tip
        {
            stored.verification = Verification::Valid;
        }
    }

    /// Returns the height up to which this node holds every batch, and the highest certified batch
    /// that it lacks, if any.
    pub fn find_gap(&self) -> (Height, Option<Tip>) {
        let end = self.store.find_chain_end(self.certified());
        if end.height <= self.store.delivered().height {
            (self.tip().height, None)
        } else {
            (self.store.find_complete_height(), Some(end))
        }
    }
}
