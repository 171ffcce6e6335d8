//! The batches of one lane that are in memory, and what is known to be certified.
//!
//! Invariants: there is at most one batch per height; a batch whose height has a certified digest
//! has that digest; and a batch that this node has acked is dropped only when a block holds it or
//! ends its epoch, or when another digest is certified at its height or at that of an ancestor.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use dimora_types::{Digest, Height, Link, SignedBatch, Tip};

/// Charged for each batch on top of its requests, so that empty batches are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 512;

/// This many certified digests are kept from the next block on, and below the newest certified tip.
/// A node that is hours behind thus holds no digests for the time between.
const KEPT_DIGEST_COUNT: Height = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verification {
    NotStarted,
    /// In progress, or failed: a batch with an invalid signature never leaves this state.
    Started,
    Valid,
}

#[derive(Debug)]
pub struct StoredBatch {
    pub batch: Arc<SignedBatch>,
    /// Set once the batch is in a group commit.
    pub is_persisted: bool,
    pub verification: Verification,
    size_bytes: usize,
}

/// Returns what `batch` counts against a lane's byte budget.
pub fn compute_batch_size(batch: &SignedBatch) -> usize {
    batch.payload_bytes() + BATCH_OVERHEAD_BYTES
}

impl StoredBatch {
    pub fn new(batch: Arc<SignedBatch>, is_persisted: bool, verification: Verification) -> Self {
        let size_bytes = compute_batch_size(&batch);
        Self {
            batch,
            is_persisted,
            verification,
            size_bytes,
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Adds the batch to `writes` unless it was added before.
    pub fn persist(&mut self, writes: &mut Vec<Arc<SignedBatch>>) {
        if !std::mem::replace(&mut self.is_persisted, true) {
            writes.push(self.batch.clone());
        }
    }
}

#[derive(Debug)]
pub struct BatchStore {
    /// The lane's tip in the last block.
    delivered: Tip,
    /// Batches above `delivered`.
    pending: BTreeMap<Height, StoredBatch>,
    pending_bytes: usize,
    /// Batches of recent blocks, for peers that are slightly behind.
    recent: BTreeMap<Height, Arc<SignedBatch>>,
    /// Certified digests above `delivered`, with their links where a certificate supplied them.
    certified: BTreeMap<Height, (Digest, Option<Link>)>,
    abandoned: Vec<Arc<SignedBatch>>,
}

impl BatchStore {
    /// Returns the numbers of delivered or abandoned batches, and of certified digests.
    pub fn count_entries(&self) -> (usize, usize) {
        (
            self.recent.len() + self.abandoned.len(),
            self.certified.len(),
        )
    }

    pub fn new(delivered: Tip) -> Self {
        Self {
            delivered,
            pending: BTreeMap::new(),
            pending_bytes: 0,
            recent: BTreeMap::new(),
            certified: BTreeMap::new(),
            abandoned: Vec::new(),
        }
    }

    pub fn delivered(&self) -> Tip {
        self.delivered
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    /// Returns the undelivered batches up to `height`.
    pub fn list_pending(&self, height: Height) -> impl Iterator<Item = &Arc<SignedBatch>> {
        self.pending
            .range(..=height)
            .map(|(_, stored)| &stored.batch)
    }

    pub fn get(&self, height: Height) -> Option<&Arc<SignedBatch>> {
        self.pending
            .get(&height)
            .map(|stored| &stored.batch)
            .or_else(|| self.recent.get(&height))
    }

    pub fn find(&self, tip: Tip) -> Option<&Arc<SignedBatch>> {
        self.get(tip.height)
            .filter(|batch| batch.digest() == tip.digest)
    }

    pub fn get_pending_mut(&mut self, height: Height) -> Option<&mut StoredBatch> {
        self.pending.get_mut(&height)
    }

    pub fn get_certified_tip(&self, height: Height) -> Option<Tip> {
        self.certified
            .get(&height)
            .map(|&(digest, _)| Tip { height, digest })
    }

    pub fn find_link(&self, tip: Tip) -> Option<Link> {
        let supplied = self
            .certified
            .get(&tip.height)
            .filter(|entry| entry.0 == tip.digest);
        self.find(tip)
            .map(|batch| batch.link())
            .or(supplied.and_then(|entry| entry.1))
    }

    /// Stores a batch above the delivered tip, in place of any other at its height.
    pub fn insert(&mut self, stored: StoredBatch) {
        let tip = stored.batch.tip();
        let parent = stored.batch.parent();
        self.remove(tip.height);
        self.pending_bytes += stored.size_bytes;
        self.pending.insert(tip.height, stored);
        if self.get_certified_tip(tip.height) == Some(tip) {
            self.mark_certified(parent, None);
        }
    }

    /// Drops the highest batches in `heights` that this node has not acked, until at most
    /// `limit_bytes` are pending.
    pub fn evict_batches(&mut self, heights: Range<Height>, limit_bytes: usize) {
        while self.pending_bytes > limit_bytes
            && !heights.is_empty()
            && let Some((&height, _)) = self
                .pending
                .range(heights.clone())
                .rfind(|(_, stored)| !stored.is_persisted)
        {
            self.remove(height);
        }
    }

    pub(super) fn remove(&mut self, height: Height) -> Option<StoredBatch> {
        self.pending
            .remove(&height)
            .inspect(|stored| self.pending_bytes -= stored.size_bytes)
    }

    /// Marks `tip`, whose link is `link` if known, and each ancestor that can be identified.
    pub fn mark_certified(&mut self, mut tip: Tip, mut link: Option<Link>) {
        while tip.height > self.delivered.height {
            if link.is_none() && self.certified.contains_key(&tip.height) {
                return;
            }
            self.certified.insert(tip.height, (tip.digest, link.take()));
            if self.find(tip).is_none() {
                self.remove(tip.height);
            }
            match self.find_link(tip) {
                Some(found) => tip = found.parent,
                None => return,
            }
        }
    }

    /// Drops the digests that are far from both the next block and the newest certified tip.
    pub fn prune_digests(&mut self, next_block_height: Height, certified_height: Height) {
        // The heights of two epochs are far apart, however few digests lie between them.
        if self.certified.len() as Height <= 2 * KEPT_DIGEST_COUNT {
            return;
        }
        let height = next_block_height.max(self.delivered.height);
        let next_block_count = self.certified.range(..=height).count() as Height;
        let start = height + KEPT_DIGEST_COUNT.saturating_sub(next_block_count).max(1);
        let end = certified_height.saturating_sub(KEPT_DIGEST_COUNT);
        if start < end {
            self.certified
                .extract_if(start..end, |_, _| true)
                .for_each(drop);
        }
    }

    /// Returns the greatest height up to which every batch is certified and in memory.
    pub fn find_complete_height(&self) -> Height {
        let pairs = self.certified.keys().zip(self.pending.keys());
        let heights = (self.delivered.height + 1..).zip(pairs);
        let complete = heights.take_while(|(height, pair)| *pair == (height, height));
        complete
            .last()
            .map_or(self.delivered.height, |(height, _)| height)
    }

    /// Follows the parents from `tip`, and returns the first that is delivered or not in memory.
    pub fn find_chain_end(&self, mut tip: Tip) -> Tip {
        while tip.height > self.delivered.height
            && let Some(batch) = self.find(tip)
        {
            tip = batch.parent();
        }
        tip
    }

    /// Moves the delivered tip to `tip`, whose ancestors must all be in memory, and returns the
    /// batches passed. Those not yet written are added to `writes`.
    pub fn deliver(
        &mut self,
        tip: Tip,
        writes: &mut Vec<Arc<SignedBatch>>,
    ) -> Vec<Arc<SignedBatch>> {
        let mut batches = Vec::new();
        if tip.is_epoch_origin() && tip != self.delivered {
            self.abandon_epoch(tip);
        }
        for height in self.delivered.height + 1..=tip.height {
            let mut stored = self
                .remove(height)
                .expect("the caller has found the whole chain");
            stored.persist(writes);
            self.certified.remove(&height);
            self.recent.insert(height, stored.batch.clone());
            batches.push(stored.batch);
        }
        self.delivered = tip;
        batches
    }

    fn abandon_epoch(&mut self, next_origin: Tip) {
        for (height, stored) in self.pending.extract_if(..=next_origin.height, |_, _| true) {
            self.pending_bytes -= stored.size_bytes;
            if stored.verification == Verification::Valid || self.certified.contains_key(&height) {
                self.abandoned.push(stored.batch);
            }
        }
        self.certified
            .retain(|height, _| *height > next_origin.height);
        self.delivered = next_origin;
    }

    /// Returns the batches with valid requests that blocks have abandoned since the last call.
    pub fn take_abandoned(&mut self) -> Vec<Arc<SignedBatch>> {
        std::mem::take(&mut self.abandoned)
    }

    /// Forgets the delivered batches up to `height`.
    pub fn drop_recent(&mut self, height: Height) {
        while let Some(entry) = self
            .recent
            .first_entry()
            .filter(|entry| *entry.key() <= height)
        {
            entry.remove();
        }
    }
}
