//! Turns committed master proposals into blocks, in order and without gaps.
//!
//! Agreement does not wait for data. A node can know a proposal to be committed while it still
//! lacks the proposal's ancestors or batches, and this module holds it until they arrive.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dimora_types::{
    BatchFilter, Block, GroupCommit, Height, NodeId, RuleVersion, SignedProposal, Tip,
};

use crate::api::HaltReason;
use crate::instance::ProposalStore;
use crate::lane::Lane;

/// Committed proposals are kept this far above the last block and below the newest one.
pub const KEPT_PROPOSAL_COUNT: Height = 1024;

/// The limits on the delivered blocks that stay in memory for peers that are slightly behind.
const RECENT_BLOCK_COUNT: usize = 192;
const RECENT_BLOCK_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Delivery {
    /// The proposal of the last block.
    tip: Tip,
    /// The highest rule version of a committed proposal.
    rule_version: RuleVersion,
    /// Committed proposals above `tip`.
    committed: BTreeMap<Height, Arc<SignedProposal>>,
    /// The proposal and the size of each recent block.
    recent: VecDeque<(Arc<SignedProposal>, usize)>,
    recent_bytes: usize,
}

impl Delivery {
    pub fn new(last_proposal: Option<&SignedProposal>) -> Self {
        Self {
            tip: last_proposal.map_or(Tip::GENESIS, SignedProposal::tip),
            rule_version: last_proposal.map_or(RuleVersion::V1, |last| last.rule_version()),
            committed: BTreeMap::new(),
            recent: VecDeque::new(),
            recent_bytes: 0,
        }
    }

    pub fn height(&self) -> Height {
        self.tip.height
    }

    pub fn rule_version(&self) -> RuleVersion {
        self.rule_version
    }

    /// The greatest height known to be committed.
    pub fn committed_height(&self) -> Height {
        self.committed
            .last_key_value()
            .map_or(self.tip.height, |(height, _)| *height)
    }

    /// Returns true if the peers may still hold the next block in memory.
    pub fn is_next_block_recent(&self) -> bool {
        self.committed_height() < self.tip.height + RECENT_BLOCK_COUNT as Height
    }

    pub fn mean_block_bytes(&self) -> usize {
        self.recent_bytes / self.recent.len().max(1)
    }

    pub fn find_proposal(&self, tip: Tip) -> Option<&Arc<SignedProposal>> {
        let recent = self.tip.height.checked_sub(tip.height).and_then(|depth| {
            self.recent
                .iter()
                .rev()
                .nth(usize::try_from(depth).ok()?)
                .map(|(proposal, _)| proposal)
        });
        recent
            .or_else(|| self.committed.get(&tip.height))
            .filter(|found| found.tip() == tip)
    }

    /// Returns the tip of `lane` in each committed proposal above the last block, in ascending order.
    pub fn list_committed_tips(&self, lane: NodeId) -> impl Iterator<Item = Tip> {
        let proposals = self.committed.values();
        proposals.map(move |proposal| proposal.cut.0[lane.index()])
    }

    /// Returns true if the block at `height` lacks no batch of its own or of an earlier block.
    pub fn has_data(&self, height: Height, lanes: &[Lane]) -> bool {
        self.committed.get(&height).is_some_and(|proposal| {
            let mut pairs = lanes.iter().zip(&proposal.cut.0);
            pairs.all(|(lane, tip)| lane.store.find_complete_height() >= tip.height)
        })
    }

    /// Selects, in each lane, the lowest to the highest batch that the blocks up to `height` may lack.
    pub fn build_batch_filter(&self, height: Height, lanes: &[Lane]) -> BatchFilter {
        let ranges = lanes.iter().enumerate().map(|(index, lane)| {
            let end = self.committed.get(&height).map_or(Height::MAX, |proposal| {
                lane.store.find_chain_end(proposal.cut.0[index]).height + 1
            });
            lane.store.find_complete_height() + 1..end
        });
        BatchFilter(ranges.collect())
    }

    /// Returns true if a committed proposal names `tip` as its parent.
    pub fn has_child(&self, tip: Tip) -> bool {
        let child = tip
            .height
            .checked_add(1)
            .and_then(|height| self.committed.get(&height));
        child.is_some_and(|child| child.parent == tip)
    }

    /// Returns true if the block at `height` is neither delivered nor known to be committed.
    pub fn is_missing(&self, height: Height) -> bool {
        height > self.tip.height && !self.committed.contains_key(&height)
    }

    /// Returns the highest proposal of the gap above the last block, if there is a gap.
    pub fn find_missing_ancestor(&self) -> Option<Tip> {
        let (_, lowest) = self.committed.first_key_value()?;
        (lowest.parent.height > self.tip.height).then_some(lowest.parent)
    }

    /// Records a committed proposal, and those of its ancestors that `store` holds.
    pub fn record_committed(
        &mut self,
        proposal: &Arc<SignedProposal>,
        store: &ProposalStore,
        lanes: &mut [Lane],
    ) {
        self.rule_version = self.rule_version.max(proposal.rule_version());
        for proposal in std::iter::successors(Some(proposal), |child| store.find(child.parent)) {
            if !self.is_missing(proposal.height()) {
                break;
            }
            self.committed.insert(proposal.height(), proposal.clone());
            for (lane, tip) in lanes.iter_mut().zip(&proposal.cut.0) {
                lane.mark_committed(*tip);
            }
        }
        let start = self.tip.height + KEPT_PROPOSAL_COUNT;
        let end = self.committed_height().saturating_sub(KEPT_PROPOSAL_COUNT);
        if start < end {
            self.committed
                .extract_if(start..end, |_, _| true)
                .for_each(drop);
        }
    }

    /// Returns the next block if its proposal and batches are in memory, and adds it to `writes`.
    pub fn deliver_block(
        &mut self,
        lanes: &mut [Lane],
        writes: &mut GroupCommit,
    ) -> Result<Option<Arc<Block>>, HaltReason> {
        let height = self.tip.height + 1;
        let Some(proposal) = self.committed.get(&height).cloned() else {
            return Ok(None);
        };
        let mut is_complete = true;
        for (lane, tip) in lanes.iter_mut().zip(&proposal.cut.0) {
            let (end, delivered) = (lane.prepare_delivery(*tip), lane.store.delivered());
            if proposal.parent != self.tip || (end.height <= delivered.height && end != delivered) {
                return Err(HaltReason::Forked { height });
            }
            is_complete &= end == delivered;
        }
        if !is_complete {
            return Ok(None);
        }
        let batches = (lanes.iter_mut().zip(&proposal.cut.0))
            .map(|(lane, tip)| {
                let batches = lane.store.deliver(*tip, &mut writes.batches);
                lane.pacing.unexecuted.push_back(batches.iter().collect());
                batches
            })
            .collect();
        let block = Arc::new(Block::assemble(proposal, batches));
        self.committed.remove(&height);
        self.tip = block.proposal.tip();
        self.retain_recent(&block, lanes);
        writes.blocks.push(block.clone());
        Ok(Some(block))
    }

    fn retain_recent(&mut self, block: &Block, lanes: &mut [Lane]) {
        let size_bytes = block
            .batches
            .iter()
            .map(|batch| batch.payload_bytes())
            .sum();
        self.recent.push_back((block.proposal.clone(), size_bytes));
        self.recent_bytes += size_bytes;
        while (self.recent.len() > RECENT_BLOCK_COUNT || self.recent_bytes > RECENT_BLOCK_BYTES)
            && let Some((proposal, size_bytes)) = self.recent.pop_front()
        {
            self.recent_bytes -= size_bytes;
            for (lane, tip) in lanes.iter_mut().zip(&proposal.cut.0) {
                lane.store.drop_recent(tip.height);
            }
        }
    }
}
