//! Where each request is that any lane has certified: in a batch, or in one of the last blocks.
//!
//! It answers lookups and resends, so that a delay never has a request ordered twice. The key comes
//! from the request's digest, which each call's nonce makes new.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_storage::ExecutedBlock;
use dimora_types::{
    Block, BlockCertificate, Height, LaneHeight, NodeId, NodeMessage, RequestStage, RequestTag,
    SignedBatch, SignedRequest, Submitter,
};
use foldhash::HashMap;

use crate::gauge::Gauge;

/// A block is kept for this long after its execution, with or without a certificate.
const RETENTION: Duration = Duration::from_secs(2);

/// A block counts as at least one. The first blocks after a stall hold up to all lanes' budgets.
const MAX_OUTCOME_COUNT: usize = 1 << 20;

pub type RequestKey = (Submitter, RequestTag);

pub fn get_request_key(request: &SignedRequest) -> RequestKey {
    (request.submitter(), request.digest().into())
}

#[derive(Default)]
struct Entry {
    /// The copies in unexecuted batches.
    copy_count: u32,
    /// The height and the index of the first outcome.
    position: Option<(Height, u32)>,
}

pub struct BlockOutcomes {
    pub result: ExecutedBlock,
    /// One per outcome.
    pub keys: Vec<RequestKey>,
}

pub struct RecentBlock {
    pub outcomes: Arc<BlockOutcomes>,
    pub certificate: Option<Arc<BlockCertificate>>,
    executed_at: Duration,
}

pub struct RequestIndex {
    entries: HashMap<RequestKey, Entry>,
    /// The certified batches that are not executed. The lanes' budgets bound them.
    batches: BTreeMap<(NodeId, LaneHeight), Arc<SignedBatch>>,
    executing: VecDeque<Arc<Block>>,
    blocks: BTreeMap<Height, RecentBlock>,
    pub outcomes: Gauge,
}

impl Default for RequestIndex {
    fn default() -> Self {
        Self {
            entries: HashMap::default(),
            batches: BTreeMap::new(),
            executing: VecDeque::new(),
            blocks: BTreeMap::new(),
            outcomes: Gauge::new("recent_outcomes", MAX_OUTCOME_COUNT),
        }
    }
}

impl RequestIndex {
    pub fn get_stage(&self, key: &RequestKey) -> RequestStage {
        match self.entries.get(key) {
            None => RequestStage::Absent,
            Some(entry) if self.find_certified_block(entry).is_some() => RequestStage::Executed,
            Some(_) => RequestStage::Certified,
        }
    }

    fn find_certified_block(&self, entry: &Entry) -> Option<&RecentBlock> {
        let block = self.blocks.get(&entry.position?.0);
        block.filter(|block| block.certificate.is_some())
    }

    pub fn find_receipt(&self, request: &SignedRequest) -> Option<NodeMessage> {
        let entry = self.entries.get(&get_request_key(request))?;
        let block = self.find_certified_block(entry)?;
        let proof = block
            .outcomes
            .result
            .build_proof(entry.position?.1 as usize)?;
        (proof.request_digest == request.digest()).then_some(NodeMessage::Receipts {
            certificate: block.certificate.clone()?,
            proofs: vec![proof],
        })
    }

    /// Returns the heights of the first and the last block that are with the executor.
    pub fn get_executing_heights(&self) -> Option<RangeInclusive<Height>> {
        Some(self.executing.front()?.height()..=self.executing.back()?.height())
    }

    /// Returns false if the batch is known already.
    pub fn add_batch(&mut self, batch: &Arc<SignedBatch>) -> bool {
        let is_new = (self
            .batches
            .insert((batch.lane(), batch.height()), batch.clone()))
        .is_none();
        for request in batch.requests().iter().filter(|_| is_new) {
            let entry = self.entries.entry(get_request_key(request)).or_default();
            entry.copy_count += 1;
        }
        is_new
    }

    pub fn remove_batches(&mut self, lane: NodeId, heights: RangeInclusive<LaneHeight>) {
        let range = (lane, *heights.start())..=(lane, *heights.end());
        for (_, batch) in self.batches.extract_if(range, |_, _| true) {
            for key in batch.requests().iter().map(|it| get_request_key(it)) {
                update_entry(&mut self.entries, key, |entry| entry.copy_count -= 1);
            }
        }
    }

    /// The caller has added the block's batches.
    pub fn start_block(&mut self, block: Arc<Block>) {
        self.executing.push_back(block);
    }

    /// `result` is that of the oldest block that is executing.
    pub fn finish_block(&mut self, result: ExecutedBlock, now: Duration) {
        let Some(block) = self.executing.pop_front() else {
            return;
        };
        let keys: Vec<_> = block.requests().map(|it| get_request_key(it)).collect();
        for (key, index) in keys.iter().zip(0..) {
            let entry = self.entries.entry(*key).or_default();
            entry.position.get_or_insert((block.height(), index));
        }
        for (tip, lane) in block.proposal.cut.0.iter().zip((0..).map(NodeId)) {
            self.remove_batches(lane, LaneHeight(0)..=tip.height);
        }
        self.outcomes.usage += keys.len().max(1);
        let recent = RecentBlock {
            outcomes: Arc::new(BlockOutcomes { result, keys }),
            certificate: None,
            executed_at: now,
        };
        self.blocks.insert(block.height(), recent);
    }

    /// Returns the block, unless it has expired or has a certificate already.
    pub fn add_certificate(
        &mut self,
        certificate: Arc<BlockCertificate>,
    ) -> Option<Arc<BlockOutcomes>> {
        let block = self.blocks.get_mut(&certificate.header.height)?;
        let is_new = block.certificate.replace(certificate).is_none();
        is_new.then(|| block.outcomes.clone())
    }

    /// Removes the oldest block if it is too old, or if there are too many outcomes.
    pub fn take_expired_block(&mut self, now: Duration) -> Option<RecentBlock> {
        let oldest = self.blocks.first_entry()?;
        if self.outcomes.usage > self.outcomes.capacity {
            self.outcomes.hit_count += 1;
        } else if now - oldest.get().executed_at < RETENTION {
            return None;
        }
        let (height, block) = oldest.remove_entry();
        self.outcomes.usage -= block.outcomes.keys.len().max(1);
        for key in &block.outcomes.keys {
            update_entry(&mut self.entries, *key, |entry| {
                entry.position.take_if(|position| position.0 == height);
            });
        }
        Some(block)
    }
}

/// Removes the entry once nothing refers to it.
fn update_entry(
    entries: &mut HashMap<RequestKey, Entry>,
    key: RequestKey,
    update: impl FnOnce(&mut Entry),
) {
    if let std::collections::hash_map::Entry::Occupied(mut entry) = entries.entry(key) {
        update(entry.get_mut());
        if entry.get().copy_count == 0 && entry.get().position.is_none() {
            entry.remove();
        }
    }
}
