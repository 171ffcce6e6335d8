//! The master proposals that are known to be committed and are not yet in a block.
//!
//! A node that is far behind keeps only the proposals near its last block and near the newest commit.
//! Of those in between it keeps one digest per `kept_count` heights, an anchor. The proposals below an
//! anchor can be fetched again from any source, and checked by their digests alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{Height, SignedProposal, Tip};

/// What shows that a proposal is committed. A proposal inherits it from its child.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitProof {
    /// f+1 replies. They suffice to fetch and execute a block, but not to sign anything (T1): a node
    /// that is behind cannot know which of their keys have been revoked since.
    Replies,
    /// A commit certificate of the master.
    Votes,
}

#[derive(Debug)]
pub struct CommittedProposals {
    kept_count: Height,
    proposals: BTreeMap<Height, (Arc<SignedProposal>, CommitProof)>,
    /// The lowest known tip of each span of `kept_count` heights, by the index of the span.
    anchors: BTreeMap<Height, (Tip, CommitProof)>,
}

impl CommittedProposals {
    pub fn new(kept_count: Height) -> Self {
        Self {
            kept_count,
            proposals: BTreeMap::new(),
            anchors: BTreeMap::new(),
        }
    }

    pub fn kept_count(&self) -> Height {
        self.kept_count
    }

    pub fn get(&self, height: Height) -> Option<&Arc<SignedProposal>> {
        self.proposals.get(&height).map(|(proposal, _)| proposal)
    }

    pub fn count_proposals(&self) -> usize {
        self.proposals.len()
    }

    pub fn get_last_height(&self) -> Option<Height> {
        self.proposals.keys().next_back().copied()
    }

    /// Returns the proposals in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<SignedProposal>> {
        self.proposals.values().map(|(proposal, _)| proposal)
    }

    /// Returns the proof that `tip` inherits from a committed child or from an anchor.
    pub fn find_proof(&self, tip: Tip) -> Option<CommitProof> {
        let child = (tip.height.checked_add(1)).and_then(|height| self.proposals.get(&height));
        let parent = child.map(|(child, proof)| (child.parent, *proof));
        let anchor = self.anchors.get(&(tip.height / self.kept_count)).copied();
        let mut known = parent.into_iter().chain(anchor);
        known.find_map(|(known_tip, proof)| (known_tip == tip).then_some(proof))
    }

    /// Returns the highest proposal of the gap above `block_height` whose digest is known.
    pub fn find_missing_ancestor(&self, block_height: Height) -> Option<Tip> {
        let parent = self.iter().next()?.parent;
        let mut anchors = self.anchors.values().map(|(tip, _)| *tip);
        let anchor = anchors.find(|tip| tip.height > block_height);
        let lowest = anchor.filter(|tip| tip.height < parent.height);
        (parent.height > block_height).then(|| lowest.unwrap_or(parent))
    }

    pub fn insert(&mut self, proposal: Arc<SignedProposal>, proof: CommitProof) {
        self.proposals.insert(proposal.height(), (proposal, proof));
    }

    /// Makes every proof count no more than replies do.
    pub fn downgrade_proofs(&mut self) {
        let proofs = (self.proposals.values_mut().map(|(_, proof)| proof))
            .chain(self.anchors.values_mut().map(|(_, proof)| proof));
        proofs.for_each(|proof| *proof = CommitProof::Replies);
    }

    pub fn remove(&mut self, height: Height) -> Option<CommitProof> {
        while let Some(entry) = self.anchors.first_entry()
            && entry.get().0.height <= height
        {
            entry.remove();
        }
        self.proposals.remove(&height).map(|(_, proof)| proof)
    }

    /// Replaces the proposals that are far from both `block_height` and the newest one by anchors.
    pub fn prune(&mut self, block_height: Height) {
        let start = block_height + self.kept_count + 1;
        let end = (self.get_last_height().unwrap_or(0)).saturating_sub(self.kept_count);
        for (_, (proposal, proof)) in self
            .proposals
            .extract_if(start..end.max(start), |_, _| true)
        {
            let parent = (proposal.parent, proof);
            let span = proposal.parent.height / self.kept_count;
            let anchor = self.anchors.entry(span).or_insert(parent);
            if parent.0.height < anchor.0.height {
                *anchor = parent;
            }
        }
    }
}
