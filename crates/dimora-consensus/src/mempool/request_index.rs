//! Finds a request in the unexecuted batches of one lane.
//!
//! An entry is only a hint: a lookup compares it with the batch that the lane now has at that height.
//! So no entry is ever removed or updated, and a request costs one insertion. The entries are in two
//! generations, and the older one is cleared as a whole once its batches are executed.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{Digest, Height, SignedBatch, Tip};

use crate::lanes::Lane;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Stored,
    Certified,
}

#[derive(Clone, Copy, Debug)]
struct Position {
    height: Height,
    request_index: usize,
}

/// The map is never iterated.
#[derive(Debug, Default)]
struct Generation {
    positions: foldhash::HashMap<u64, Position>,
    last_height: Height,
}

#[derive(Debug, Default)]
pub struct RequestIndex {
    newer: Generation,
    older: Generation,
    /// The delivered batches that await execution, in ascending order.
    delivered: VecDeque<Arc<SignedBatch>>,
    executed_height: Height,
    /// The certified batches up to this height have been indexed.
    certified_height: Height,
    /// The batches above `certified_height` that have been indexed, in ascending order.
    stored_tips: VecDeque<Tip>,
}

/// A collision only hides the earlier of two requests, whose resend then gets a copy.
fn derive_key(digest: Digest) -> u64 {
    u64::from_le_bytes(digest.truncate())
}

impl RequestIndex {
    pub fn executed_height(&self) -> Height {
        self.executed_height
    }

    pub fn record_delivery(&mut self, batch: Arc<SignedBatch>) {
        self.delivered.push_back(batch);
    }

    /// `height` is that of the lane's tip in the executed block.
    pub fn record_execution(&mut self, height: Height) {
        self.executed_height = height;
        while (self.delivered.pop_front_if(|it| it.height() <= height)).is_some() {}
        if self.older.last_height > height {
            return;
        }
        if self.newer.positions.is_empty() {
            // Without resends the index holds no memory.
            (self.newer, self.older) = Default::default();
        } else {
            self.older.positions.clear();
            std::mem::swap(&mut self.newer, &mut self.older);
        }
    }

    /// Returns the stage and the tip of the batch that holds the request with `digest`.
    pub fn find_request(&mut self, digest: Digest, lane: &Lane) -> Option<(Stage, Tip)> {
        self.index_new_batches(lane);
        let key = derive_key(digest);
        let position = (self.newer.positions.get(&key)).or_else(|| self.older.positions.get(&key));
        let position = position.filter(|it| it.height > self.executed_height)?;
        let batch = self.find_batch(position.height, lane)?;
        let request = batch.requests().get(position.request_index)?;
        let stage = if lane.is_certified(batch.tip()) {
            Stage::Certified
        } else {
            Stage::Stored
        };
        (request.digest() == digest).then(|| (stage, batch.tip()))
    }

    fn find_batch<'a>(&'a self, height: Height, lane: &'a Lane) -> Option<&'a Arc<SignedBatch>> {
        if height > lane.store().delivered().height {
            return lane.store().get(height);
        }
        let index = self
            .delivered
            .binary_search_by_key(&height, |it| it.height());
        self.delivered.get(index.ok()?)
    }

    fn index_new_batches(&mut self, lane: &Lane) {
        let store = lane.store();
        if self.certified_height < store.delivered().height {
            let start = (self.delivered).partition_point(|it| it.height() <= self.certified_height);
            for index in start..self.delivered.len() {
                self.index_certified_batch(&self.delivered[index].clone());
            }
            self.certified_height = store.delivered().height;
        }
        while let Some(tip) = store.get_certified_tip(self.certified_height + 1)
            && let Some(batch) = store.find(tip)
        {
            self.index_certified_batch(batch);
        }
        let get_next_height = |index: &Self| {
            let stored_height = index.stored_tips.back().map_or(0, |tip| tip.height);
            stored_height.max(index.certified_height) + 1
        };
        while let Some(batch) = store.get(get_next_height(self)) {
            self.insert_requests(batch);
            self.stored_tips.push_back(batch.tip());
        }
    }

    /// A fork may have been indexed at the height of `batch`, instead of `batch` itself.
    fn index_certified_batch(&mut self, batch: &SignedBatch) {
        let mut is_indexed = false;
        while let Some(tip) = (self.stored_tips).pop_front_if(|it| it.height <= batch.height()) {
            is_indexed = tip == batch.tip();
        }
        if !is_indexed {
            self.insert_requests(batch);
        }
        self.certified_height = batch.height();
    }

    fn insert_requests(&mut self, batch: &SignedBatch) {
        let height = batch.height();
        let entries = batch.requests().iter().enumerate();
        self.newer
            .positions
            .extend(entries.map(|(request_index, request)| {
                let position = Position {
                    height,
                    request_index,
                };
                (derive_key(request.digest()), position)
            }));
        self.newer.last_height = self.newer.last_height.max(height);
    }
}
