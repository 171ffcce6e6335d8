//! The proposals of one instance that are in memory.
//!
//! A proposal that this node has voted for is kept across views, until its height is in the log:
//! a later view may extend it, and then its voters are the only source.

use std::collections::BTreeMap;
use std::sync::Arc;

use dimora_types::{Cut, Digest, Era, Height, InstanceView, SignedProposal, Tip};

#[derive(Debug)]
struct StoredProposal {
    proposal: Arc<SignedProposal>,
    is_journaled: bool,
}

#[derive(Debug)]
pub struct ProposalStore {
    by_tip: BTreeMap<(Height, Digest), StoredProposal>,
    /// The candidate at each height for the chain of the current view.
    candidates: BTreeMap<Height, Arc<SignedProposal>>,
    era: Arc<Era>,
}

impl ProposalStore {
    pub fn new(era: Arc<Era>) -> Self {
        Self {
            by_tip: BTreeMap::new(),
            candidates: BTreeMap::new(),
            era,
        }
    }

    pub fn find(&self, tip: Tip) -> Option<&Arc<SignedProposal>> {
        self.by_tip
            .get(&(tip.height, tip.digest))
            .map(|stored| &stored.proposal)
    }

    /// Returns the number of proposals in memory. One that is stored and a candidate counts twice.
    pub fn count_entries(&self) -> usize {
        self.by_tip.len() + self.candidates.len()
    }

    pub(super) fn get_cut(&self, tip: Tip) -> Option<&Cut> {
        let record = &self.era.record;
        let base_cut = (tip == record.base_tip()).then_some(&record.base_cut);
        base_cut.or_else(|| self.find(tip).map(|proposal| &proposal.cut))
    }

    pub(super) fn insert(&mut self, proposal: &Arc<SignedProposal>) {
        let entry = self.by_tip.entry((proposal.height(), proposal.digest()));
        entry.or_insert_with(|| StoredProposal {
            proposal: proposal.clone(),
            is_journaled: false,
        });
    }

    /// Marks a stored proposal as journaled, and returns it if it was not before.
    pub(super) fn mark_journaled(&mut self, tip: Tip) -> Option<Arc<SignedProposal>> {
        let stored = self.by_tip.get_mut(&(tip.height, tip.digest))?;
        (!std::mem::replace(&mut stored.is_journaled, true)).then(|| stored.proposal.clone())
    }

    pub(super) fn get_journaled(&self) -> impl Iterator<Item = &Arc<SignedProposal>> {
        self.by_tip
            .values()
            .filter(|stored| stored.is_journaled)
            .map(|stored| &stored.proposal)
    }

    pub(super) fn get_candidate(&self, height: Height) -> Option<&Arc<SignedProposal>> {
        self.candidates.get(&height)
    }

    pub(super) fn set_candidate(&mut self, proposal: Arc<SignedProposal>) {
        self.candidates.insert(proposal.height(), proposal);
    }

    pub(super) fn clear_candidates(&mut self) {
        self.candidates.clear();
    }

    /// Drops every proposal except the journaled ones that `is_needed` selects.
    pub(super) fn retain_journaled(&mut self, is_needed: impl Fn(&SignedProposal) -> bool) {
        self.by_tip
            .retain(|_, stored| stored.is_journaled && is_needed(&stored.proposal));
    }

    /// Drops the proposals above `height` that are of a view before `view`.
    pub(super) fn drop_abandoned(&mut self, view: InstanceView, height: Height) {
        self.by_tip
            .retain(|_, stored| stored.proposal.view >= view || stored.proposal.height() <= height);
    }

    /// Drops the proposals below `height`, except the journaled ones from `logged_height` on.
    pub(super) fn prune(&mut self, height: Height, logged_height: Height) {
        self.by_tip
            .extract_if(..(height, Digest::default()), |(height, _), stored| {
                !stored.is_journaled || *height < logged_height
            })
            .for_each(drop);
        self.candidates
            .extract_if(..height, |_, _| true)
            .for_each(drop);
    }
}
