//! Locks that a revocation has overtaken.
//!
//! A hostile node can sign with its retiring key up to the revocation, and then end the view. Every
//! lock may then hold that key, and no new view could start. Such a lock can be the base of a view, but
//! never on the strength of the revoked key (T2): a correct node must have prepared it, and in the master
//! it must lie on one chain with this node's highest certificate. So the f+1 correct nodes that are
//! locked on a committed proposal accept no base that lacks it.
//!
//! Such a lock never becomes this node's own. It may be forged, and a node that claimed it in its view
//! changes could join no quorum on another branch.
//!
//! Nor does a node adopt a peer's master lock that holds a retiring key. After the revocation, nodes with
//! a lock on another branch would have to refuse it, and neither side might have a quorum.

use std::sync::Arc;

use dimora_types::{
    Committee, InstanceView, Phase, ProposalCertificate, SignedProposal, Tip, get_rank,
};

use super::Instance;

/// Shows by digests alone that `base` extends `ancestor`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ancestry {
    base: Tip,
    ancestor: Tip,
}

impl Instance {
    /// Returns true unless the valid `lock` is the master's and a revocation can overtake it.
    pub fn may_adopt_lock(&self, lock: &ProposalCertificate, committee: &Committee) -> bool {
        !self.id.is_master()
            || !(lock.proposal.is_under_retiring_key(committee)
                || (lock.vote_vectors.iter()).any(|it| it.is_under_retiring_key(committee)))
    }

    /// Returns true if `lock` may serve as the base of `view`.
    pub fn admits_base(
        &self,
        lock: &ProposalCertificate,
        view: InstanceView,
        committee: &Committee,
    ) -> bool {
        (lock.proposal.instance == self.id && lock.proposal.view < view)
            && (lock.verify(Phase::Prepare, committee) || self.admits_revoked_lock(lock, committee))
    }

    fn admits_revoked_lock(&self, lock: &ProposalCertificate, committee: &Committee) -> bool {
        let offered = &lock.proposal;
        let is_on_own_chain = |own: &SignedProposal| {
            own.view <= offered.view
                && (self.is_ancestor(own, offered) || self.is_ancestor(offered, own))
        };
        let unrevoked =
            (lock.vote_vectors.iter()).filter(|vote_vector| vote_vector.verify(committee));
        // A backup's order is never executed, so it may fork.
        (!self.id.is_master() || self.get_highest_certified().is_some_and(is_on_own_chain))
            && lock.verify(Phase::Prepare, &committee.with_all_keys())
            && unrevoked.count() >= committee.weak_quorum()
    }

    /// Keeps `lock` as a base of the current view, for the case that this node's own is too low.
    pub fn offer_base(&mut self, lock: Arc<ProposalCertificate>, committee: &Committee) {
        if get_rank(Some(&lock)) > get_rank(self.lock()).max(get_rank(self.offered_base.as_ref()))
            && self.admits_base(&lock, self.view(), committee)
        {
            self.offered_base = Some(lock);
        }
    }

    /// Awaits the ancestors of a base that this node has refused, since it may lack some.
    pub fn start_ancestry(&mut self, base: &SignedProposal) {
        if (self.get_open_ancestry()).is_none_or(|ancestry| ancestry.base != base.tip()) {
            let ancestor = base.parent;
            let base = base.tip();
            self.base_ancestry = Some(Ancestry { base, ancestor });
        }
    }

    /// Takes any proposal, and passes it if it is the next ancestor of the refused base.
    pub fn extend_ancestry(&mut self, proposal: &SignedProposal) {
        if let Some(Ancestry { base, ancestor }) = self.get_open_ancestry()
            && ancestor == proposal.tip()
        {
            let ancestor = proposal.parent;
            self.base_ancestry = Some(Ancestry { base, ancestor });
        }
    }

    fn get_open_ancestry(&self) -> Option<Ancestry> {
        let ancestry = self.base_ancestry?;
        (ancestry.ancestor.height > self.get_highest_certified()?.height()).then_some(ancestry)
    }

    fn get_highest_certified(&self) -> Option<&SignedProposal> {
        let certificates = self.lock().into_iter().chain(self.committed());
        Some(&certificates.max_by_key(|it| get_rank(Some(it)))?.proposal)
    }

    /// Returns true if `descendant` is known to be `ancestor` or to extend it.
    fn is_ancestor(&self, ancestor: &SignedProposal, descendant: &SignedProposal) -> bool {
        let base = descendant.tip();
        let ancestor = ancestor.tip();
        let find_parent = |tip: &_| Some(self.proposals.find(*tip)?.parent);
        let parents = std::iter::successors(Some(descendant.parent), find_parent);
        let mut tips = [base].into_iter().chain(parents);
        self.base_ancestry == Some(Ancestry { base, ancestor })
            || tips.find(|tip| tip.height <= ancestor.height) == Some(ancestor)
    }
}
