//! Turns committed master proposals into blocks, in order and without gaps.
//!
//! Agreement does not wait for data. A node can know a proposal to be committed while it still
//! lacks the proposal's ancestors or batches, and this module holds it until they arrive.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{
    BatchFilter, Block, Height, NodeId, RuleVersion, SignedBatch, SignedProposal, Tip,
};

use super::committed::{CommitProof, CommittedProposals};
use crate::agreement::ProposalStore;
use crate::api::HaltReason;
use crate::config::Config;
use crate::environment::Environment;
use crate::lanes::{Availability, Lane, Lanes};
use crate::outbox::Outbox;

/// Committed proposals are kept for two windows above the last block and below the newest one, and
/// for at least the ranges that a node fetches at once.
const MIN_KEPT_PROPOSAL_COUNT: Height = 256;

/// The limits on the delivered blocks that stay in memory for peers that are slightly behind.
const RECENT_BLOCK_COUNT: usize = 192;
const RECENT_BLOCK_BYTES: usize = 32 << 20;

/// The last blocks, whose mean size shows a rise of the load.
const MEAN_BLOCK_COUNT: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct BlockSize {
    pub total_bytes: usize,
    /// The part of the lane that has the most bytes in the block.
    pub max_lane_bytes: usize,
}

impl BlockSize {
    fn measure_lanes(lanes: &[Vec<Arc<SignedBatch>>]) -> Self {
        let lane_sizes = lanes
            .iter()
            .map(|batches| batches.iter().map(|it| it.payload_bytes()).sum());
        Self {
            total_bytes: lane_sizes.clone().sum(),
            max_lane_bytes: lane_sizes.max().unwrap_or(0),
        }
    }
}

#[derive(Debug)]
pub struct Delivery {
    /// The proposal of the last block.
    tip: Tip,
    /// The highest rule version of a committed proposal.
    rule_version: RuleVersion,
    /// Committed proposals above `tip`.
    committed: CommittedProposals,
    /// The highest delivered block that a commit certificate is known to cover.
    agreed_height: Height,
    /// The proposal and the size of each recent block.
    recent: VecDeque<(Arc<SignedProposal>, BlockSize)>,
    recent_bytes: usize,
}

impl Delivery {
    pub fn new(last_proposal: Option<&SignedProposal>, config: &Config) -> Self {
        let kept_count = MIN_KEPT_PROPOSAL_COUNT.max(2 * config.proposal_window);
        Self {
            tip: last_proposal.map_or(Tip::GENESIS, SignedProposal::tip),
            rule_version: last_proposal.map_or(RuleVersion::V1, |last| last.rule_version),
            committed: CommittedProposals::new(kept_count),
            agreed_height: 0,
            recent: VecDeque::new(),
            recent_bytes: 0,
        }
    }

    pub fn height(&self) -> Height {
        self.tip.height
    }

    /// Returns the numbers of committed proposals that await their data, and of recent blocks.
    pub fn count_proposals(&self) -> (usize, usize) {
        (self.committed.count_proposals(), self.recent.len())
    }

    pub fn agreed_height(&self) -> Height {
        self.agreed_height
    }

    /// Leaves the blocks above `height` without a commit certificate. They are still executed.
    pub fn discard_agreement(&mut self, height: Height) {
        self.agreed_height = self.agreed_height.min(height);
        self.committed.downgrade_proofs();
    }

    pub fn rule_version(&self) -> RuleVersion {
        self.rule_version
    }

    /// The greatest height known to be committed.
    pub fn committed_height(&self) -> Height {
        self.committed.get_last_height().unwrap_or(self.tip.height)
    }

    /// Returns true if the peers may still hold the next block in memory.
    pub fn is_next_block_recent(&self) -> bool {
        self.committed_height() < self.tip.height + self.estimate_recent_block_count()
    }

    /// Returns the mean size of the recent blocks, or that of the last few if the load has risen.
    pub fn get_mean_block_size(&self) -> Option<BlockSize> {
        let compute_mean = |get_bytes: fn(&BlockSize) -> usize| {
            let means = [MEAN_BLOCK_COUNT, RECENT_BLOCK_COUNT].map(|max_count| {
                let sizes = self.recent.iter().rev().take(max_count);
                let block_count = sizes.len();
                let total_bytes: usize = sizes.map(|(_, size)| get_bytes(size)).sum();
                total_bytes.checked_div(block_count)
            });
            means.into_iter().flatten().max()
        };
        Some(BlockSize {
            total_bytes: compute_mean(|size| size.total_bytes)?,
            max_lane_bytes: compute_mean(|size| size.max_lane_bytes)?,
        })
    }

    /// Returns how many blocks of the recent size a node keeps in memory for its peers.
    pub fn estimate_recent_block_count(&self) -> Height {
        let mean_bytes = self.recent_bytes / self.recent.len().max(1);
        RECENT_BLOCK_COUNT.min(RECENT_BLOCK_BYTES / mean_bytes.max(1)) as Height
    }

    pub fn kept_proposal_count(&self) -> Height {
        self.committed.kept_count()
    }

    pub fn find_proposal(&self, tip: Tip) -> Option<&Arc<SignedProposal>> {
        self.get_proposal(tip.height)
            .filter(|found| found.tip() == tip)
    }

    fn get_proposal(&self, height: Height) -> Option<&Arc<SignedProposal>> {
        let Some(depth) = self.tip.height.checked_sub(height) else {
            return self.committed.get(height);
        };
        let (proposal, _) = self.recent.iter().rev().nth(usize::try_from(depth).ok()?)?;
        Some(proposal)
    }

    /// Returns the tip of `lane` in each committed proposal above the last block, in ascending order.
    pub fn list_committed_tips(&self, lane: NodeId) -> impl Iterator<Item = Tip> {
        let proposals = self.committed.iter();
        proposals.map(move |proposal| proposal.cut.0[lane.index()])
    }

    /// Returns true if the block at `height` lacks no batch of its own or of an earlier block.
    pub fn has_data(&self, height: Height, lanes: &[Lane]) -> bool {
        self.committed.get(height).is_some_and(|proposal| {
            let mut pairs = lanes.iter().zip(&proposal.cut.0);
            pairs.all(|(lane, tip)| lane.store().find_complete_height() >= tip.height)
        })
    }

    /// Selects, in each lane, the lowest to the highest batch that the blocks up to `height` may lack.
    pub fn build_batch_filter(&self, height: Height, lanes: &[Lane]) -> BatchFilter {
        let ranges = lanes.iter().enumerate().map(|(index, lane)| {
            let end = self.committed.get(height).map_or(Height::MAX, |proposal| {
                lane.store().find_chain_end(proposal.cut.0[index]).height + 1
            });
            lane.store().find_complete_height() + 1..end
        });
        BatchFilter(ranges.collect())
    }

    /// Returns the proof that `tip` has as the ancestor of a committed proposal.
    pub fn find_inherited_proof(&self, tip: Tip) -> Option<CommitProof> {
        self.committed.find_proof(tip)
    }

    /// Returns true if the block at `height` is neither delivered nor known to be committed.
    pub fn is_missing(&self, height: Height) -> bool {
        height > self.tip.height && self.committed.get(height).is_none()
    }

    /// Returns the proposal from which the gap above the last block can be filled, if there is a gap.
    pub fn find_missing_ancestor(&self) -> Option<Tip> {
        self.committed.find_missing_ancestor(self.tip.height)
    }

    /// Returns true if the gap above the last block is no longer than the distance between two anchors.
    pub fn has_near_gap(&self) -> bool {
        let max_height = self.tip.height + 2 * self.committed.kept_count();
        (self.find_missing_ancestor()).is_some_and(|tip| tip.height <= max_height)
    }

    /// Records a committed proposal, and those of its ancestors that `store` holds.
    pub fn record_committed(
        &mut self,
        proposal: &Arc<SignedProposal>,
        proof: CommitProof,
        store: &ProposalStore,
        lanes: &mut Lanes,
    ) -> Result<(), HaltReason> {
        self.rule_version = self.rule_version.max(proposal.rule_version);
        let mut tip = proposal.tip();
        let mut next = Some(proposal);
        while let Some(proposal) = next.filter(|_| self.is_missing(tip.height)) {
            self.committed.insert(proposal.clone(), proof);
            mark_cut(lanes, proposal, proof);
            (tip, next) = (proposal.parent, store.find(proposal.parent));
        }
        if proof == CommitProof::Votes {
            self.confirm_tip(tip, lanes)?;
        }
        self.committed.prune(self.tip.height);
        Ok(())
    }

    /// Compares a tip that a commit certificate covers with what the log or replies have supplied.
    fn confirm_tip(&mut self, tip: Tip, lanes: &mut Lanes) -> Result<(), HaltReason> {
        let height = tip.height;
        let known = self.get_proposal(tip.height).cloned();
        let known_tip = known.as_ref().map(|proposal| proposal.tip());
        match known_tip.or((height == self.tip.height).then_some(self.tip)) {
            None => return Ok(()),
            Some(known_tip) if known_tip != tip => return Err(HaltReason::Forked { height }),
            Some(_) => {}
        }
        if height <= self.tip.height {
            self.agreed_height = self.agreed_height.max(height);
        } else if let Some(proposal) = known {
            mark_cut(lanes, &proposal, CommitProof::Votes);
            self.committed.insert(proposal, CommitProof::Votes);
        }
        Ok(())
    }

    /// Returns the next block if its proposal and batches are in memory, and adds it to the next group commit.
    pub fn deliver_block(
        &mut self,
        env: &Environment,
        lanes: &mut Lanes,
        outbox: &mut Outbox,
    ) -> Result<Option<Arc<Block>>, HaltReason> {
        let height = self.tip.height + 1;
        let Some(proposal) = self.committed.get(height).cloned() else {
            return Ok(None);
        };
        if proposal.parent != self.tip {
            return Err(HaltReason::Forked { height });
        }
        match lanes.prepare_delivery(&proposal.cut) {
            Availability::Complete => {}
            Availability::MissingBatches => return Ok(None),
            Availability::Forked => return Err(HaltReason::Forked { height }),
        }
        let batches = lanes.deliver_cut(env, &proposal.cut, outbox);
        let size = BlockSize::measure_lanes(&batches);
        let block = Arc::new(Block::assemble(proposal, batches));
        if self.committed.remove(height) == Some(CommitProof::Votes) {
            self.agreed_height = height;
        }
        self.tip = block.proposal.tip();
        lanes.record_block(&block);
        self.retain_recent(&block, size, lanes);
        outbox.writes_mut().blocks.push(block.clone());
        Ok(Some(block))
    }

    fn retain_recent(&mut self, block: &Block, size: BlockSize, lanes: &mut Lanes) {
        self.recent.push_back((block.proposal.clone(), size));
        self.recent_bytes += size.total_bytes;
        while (self.recent.len() > RECENT_BLOCK_COUNT || self.recent_bytes > RECENT_BLOCK_BYTES)
            && let Some((proposal, size)) = self.recent.pop_front()
        {
            self.recent_bytes -= size.total_bytes;
            lanes.drop_delivered(&proposal.cut);
        }
    }
}

fn mark_cut(lanes: &mut Lanes, proposal: &SignedProposal, proof: CommitProof) {
    match proof {
        CommitProof::Replies => lanes.mark_attested(&proposal.cut),
        CommitProof::Votes => lanes.mark_committed(&proposal.cut),
    }
}
