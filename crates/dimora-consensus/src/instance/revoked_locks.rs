//! Locks that a revocation has overtaken.
//!
//! A hostile node can sign with its retiring key up to the revocation, and then end the view. Every
//! lock may then hold that key, and no new view could start. Such a lock counts in a view change,
//! but never on the strength of the revoked key (T2): a correct node must have prepared it, and it
//! must lie on one chain with this node's own lock. So the f+1 correct nodes that are locked on a
//! committed proposal accept no base that lacks it.

use dimora_types::{Committee, InstanceView, Phase, ProposalCertificate, SignedProposal};

use super::Instance;

impl Instance {
    /// Returns true if `lock`, which needs a revoked key, may serve as a base of `view`.
    pub fn admits_revoked_lock(
        &self,
        lock: &ProposalCertificate,
        view: InstanceView,
        committee: &Committee,
    ) -> bool {
        let Some(own) = self.lock().map(|own| &own.proposal) else {
            return false;
        };
        let offered = &lock.proposal;
        let unrevoked = (lock.statements.iter()).filter(|statement| statement.verify(committee));
        (own.view..view).contains(&offered.view)
            && (self.is_ancestor(own, offered) || self.is_ancestor(offered, own))
            && lock.verify(Phase::Prepare, &committee.with_all_keys())
            && unrevoked.count() >= committee.weak_quorum()
    }

    /// Returns true if the stored proposals show that `descendant` is `ancestor` or extends it.
    fn is_ancestor(&self, ancestor: &SignedProposal, descendant: &SignedProposal) -> bool {
        let find_parent = |tip: &_| Some(self.proposals.find(*tip)?.parent);
        let parents = std::iter::successors(Some(descendant.parent), find_parent);
        let mut tips = [descendant.tip()].into_iter().chain(parents);
        tips.find(|tip| tip.height <= ancestor.height()) == Some(ancestor.tip())
    }
}
