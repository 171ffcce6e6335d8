//! Turns committed master proposals into blocks, in order and without gaps.
//!
//! Agreement does not wait for data. A node can know a proposal to be committed while it still
//! lacks the proposal's ancestors or batches, and this module holds it until they arrive.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{Block, GroupCommit, Height, ProposalTip, RuleVersion, SignedProposal, Tip};

use crate::api::HaltReason;
use crate::committed::{CommitProof, CommittedProposals};
use crate::config::Config;
use crate::instance::ProposalStore;
use crate::lane::get_uncommitted_limit;
use crate::lanes::Lanes;

/// Committed proposals are kept for two windows above the last block and below the newest one, and
/// for at least the ranges that a node fetches at once.
const MIN_KEPT_PROPOSAL_COUNT: u64 = 256;

/// No fetch relies on replies further above the last block. A forged block there would keep the node
/// from voting, and no commit would ever contradict it.
pub const MAX_ATTESTED_DISTANCE: u64 = 1024;

/// The limits on the delivered blocks that stay in memory for peers that are slightly behind.
const RECENT_BLOCK_COUNT: usize = 192;
const RECENT_BLOCK_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Delivery {
    /// The proposal of the last block.
    tip: ProposalTip,
    /// The highest rule version of a committed proposal.
    rule_version: RuleVersion,
    /// Committed proposals above `tip`.
    committed: CommittedProposals,
    /// The highest delivered block that a commit certificate is known to cover.
    agreed_height: Height,
    /// The proposal and the size of each recent block.
    recent: VecDeque<(Arc<SignedProposal>, usize)>,
    recent_bytes: usize,
    /// The limit on a lane's certificates of delivered batches.
    max_proof_count: usize,
}

impl Delivery {
    pub fn new(last_proposal: Option<&SignedProposal>, config: &Config) -> Self {
        let kept_count = MIN_KEPT_PROPOSAL_COUNT.max(2 * config.proposal_window);
        Self {
            tip: last_proposal.map_or(Tip::GENESIS, SignedProposal::tip),
            rule_version: last_proposal.map_or(RuleVersion::V1, |last| last.rule_version()),
            committed: CommittedProposals::new(kept_count),
            agreed_height: Height(0),
            recent: VecDeque::new(),
            recent_bytes: 0,
            max_proof_count: get_uncommitted_limit(config) as usize,
        }
    }

    pub fn height(&self) -> Height {
        self.tip.block_height()
    }

    /// Returns the committed proposals above the last block.
    pub fn committed(&self) -> &CommittedProposals {
        &self.committed
    }

    pub fn count_recent_blocks(&self) -> usize {
        self.recent.len()
    }

    /// Returns the mean payload of the recent blocks, or 0 if there are none.
    pub fn compute_mean_block_bytes(&self) -> usize {
        self.recent_bytes / self.recent.len().max(1)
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
        self.committed.get_last_height().unwrap_or(self.height())
    }

    /// Returns how many proposals above the last block are kept, and may be proven by replies alone.
    pub fn get_lookahead_count(&self) -> u64 {
        self.committed.kept_count().min(MAX_ATTESTED_DISTANCE)
    }

    pub fn find_proposal(&self, tip: ProposalTip) -> Option<&Arc<SignedProposal>> {
        self.get_proposal(tip.block_height())
            .filter(|found| found.tip() == tip)
    }

    fn get_proposal(&self, height: Height) -> Option<&Arc<SignedProposal>> {
        if height > self.height() {
            return self.committed.get(height);
        }
        let depth = self.height() - height;
        let (proposal, _) = self.recent.iter().rev().nth(usize::try_from(depth).ok()?)?;
        Some(proposal)
    }

    /// Returns true if the block at `height` is neither delivered nor known to be committed.
    pub fn is_missing(&self, height: Height) -> bool {
        height > self.height() && self.committed.get(height).is_none()
    }

    /// Returns the proposal from which the gap above the last block can be filled, if there is a gap.
    pub fn find_missing_ancestor(&self) -> Option<ProposalTip> {
        self.committed.find_missing_ancestor(self.height())
    }

    /// Records a committed proposal, and those of its ancestors that `store` holds.
    pub fn record_committed(
        &mut self,
        proposal: &Arc<SignedProposal>,
        proof: CommitProof,
        store: &ProposalStore,
        lanes: &mut Lanes,
    ) -> Result<(), HaltReason> {
        self.rule_version = self.rule_version.max(proposal.rule_version());
        let (mut tip, mut next) = (proposal.tip(), Some(proposal));
        while let Some(proposal) = next.filter(|_| self.is_missing(tip.block_height())) {
            self.committed.insert(proposal.clone(), proof);
            lanes.mark_cut(&proposal.cut, proof);
            (tip, next) = (proposal.parent, store.find(proposal.parent));
        }
        if proof == CommitProof::Votes {
            self.confirm_tip(tip, lanes)?;
        }
        self.committed.prune(self.height());
        Ok(())
    }

    /// Compares a tip that a commit certificate covers with what the log or replies have supplied.
    fn confirm_tip(&mut self, tip: ProposalTip, lanes: &mut Lanes) -> Result<(), HaltReason> {
        let height = tip.block_height();
        let known = self.get_proposal(height).cloned();
        let known_tip = known.as_ref().map(|proposal| proposal.tip());
        match known_tip.or((height == self.height()).then_some(self.tip)) {
            None => return Ok(()),
            Some(known_tip) if known_tip != tip => return Err(HaltReason::Forked { height }),
            Some(_) => {}
        }
        if height <= self.height() {
            self.agreed_height = self.agreed_height.max(height);
        } else if let Some(proposal) = known {
            lanes.mark_cut(&proposal.cut, CommitProof::Votes);
            self.committed.insert(proposal, CommitProof::Votes);
        }
        Ok(())
    }

    /// Returns the next block if its proposal and batches are in memory, and adds it to `writes`.
    pub fn deliver_block(
        &mut self,
        lanes: &mut Lanes,
        writes: &mut GroupCommit,
    ) -> Result<Option<Arc<Block>>, HaltReason> {
        let height = self.height() + 1;
        let Some(proposal) = self.committed.get(height).cloned() else {
            return Ok(None);
        };
        let mut is_complete = true;
        for (index, tip) in proposal.cut.0.iter().enumerate() {
            let end = lanes.prepare_delivery(index, *tip);
            let delivered = lanes[index].store.delivered();
            if proposal.parent != self.tip || (end.height <= delivered.height && end != delivered) {
                return Err(HaltReason::Forked { height });
            }
            is_complete &= end == delivered;
        }
        if !is_complete {
            return Ok(None);
        }
        let batches = lanes.deliver_cut(&proposal.cut, self.max_proof_count, &mut writes.batches);
        let block = Arc::new(Block::assemble(proposal, batches));
        if self.committed.remove(height) == Some(CommitProof::Votes) {
            self.agreed_height = height;
        }
        self.tip = block.proposal.tip();
        self.retain_recent(&block, lanes);
        writes.blocks.push(block.clone());
        Ok(Some(block))
    }

    fn retain_recent(&mut self, block: &Block, lanes: &mut Lanes) {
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
            lanes.drop_recent_batches(&proposal.cut);
        }
    }
}
