//! The ways in which the master's primary gives up its view.
//!
//! Only a view change withdraws a proposal, and the master never keeps its primary across one. So a
//! primary resigns if it holds a proposal that voters cannot accept.

use std::time::Duration;

use dimora_types::{
    Evidence, ForcedResignation, Height, Proof, Resignation, ResignationReason, View,
};

use crate::replica::Replica;

/// How long a quorum gets to form lost certificates again.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_millis(500);

impl Replica {
    /// Hands the master over on the owner's request, if this node leads it.
    pub(crate) fn resign(&mut self) {
        self.end_own_view(|replica, view| Proof::Handover(replica.env.sign(Resignation { view })));
    }

    pub(crate) fn resign_with_reason(&mut self, reason: ResignationReason) {
        self.end_own_view(|replica, view| {
            Proof::Resignation(replica.env.sign(ForcedResignation { view, reason }))
        });
    }

    fn end_own_view(&mut self, sign_proof: impl FnOnce(&Self, View) -> Proof) {
        if self.master().primary() == self.env.node {
            let view = self.master().view().master;
            let proof = sign_proof(self, view);
            self.vote_on_evidence(Evidence { view, proof });
        }
    }

    /// A restart loses the lanes' certificates, and a forked lane cannot form them again. A new key
    /// voids the unprepared proposals. Otherwise this never fires: a primary keeps the proofs of its tips.
    pub(super) fn resign_if_chain_is_unprovable(&mut self) {
        let uptime = self.env.uptime();
        let is_unproven = self.master().primary() == self.env.node
            && self.env.has_quorum
            && (self.lacks_certificate() || self.agreement.holds_retiring_proposal(&self.env));
        let since = &mut self.replacement.unproven_since;
        *since = since.or(Some(uptime)).filter(|_| is_unproven);
        if since.is_some_and(|since| uptime >= since + CERTIFICATE_TIMEOUT) {
            self.resign_with_reason(ResignationReason::UnprovableProposal);
        }
    }

    /// Returns true if this node cannot prove a tip that it has proposed or that it must cover.
    fn lacks_certificate(&self) -> bool {
        let (master, progress) = (self.master(), self.master().get_progress());
        let required_heights =
            (progress.proposed_height).and_then(|height| master.get_required_heights(height));
        let mut pairs = self.lanes.iter().zip(required_heights.unwrap_or_default());
        let mut tips =
            master.list_unproven_tips(progress.prepared_height, Height::MAX, &self.lanes);
        pairs.any(|(lane, height)| lane.certified().height < height) || tips.next().is_some()
    }

    pub(crate) fn resign_if_proposal_is_stale(&mut self) {
        if self.master().primary() == self.env.node
            && self.env.is_voting()
            && self.env.has_quorum
            && let Some(reason) = self.agreement.find_stale_proposal(
                &self.env,
                self.watchdog.get_excess_latency(),
                &self.peers,
            )
        {
            self.resign_with_reason(reason);
        }
    }
}
