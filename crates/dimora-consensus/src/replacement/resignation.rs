//! The ways in which the master's primary gives up its view.
//!
//! Only a view change withdraws a proposal, and the master never keeps its primary across one. So a
//! primary resigns if it holds a proposal that voters cannot accept.

use dimora_types::{
    Evidence, ForcedResignation, Proof, ProposalHeight, Resignation, ResignationReason, Role, View,
};

use super::Replacement;
use crate::agreement::Agreement;
use crate::context::Context;
use crate::lanes::Lanes;
use crate::peers::Peers;
use crate::timers::{FAULT_TIMEOUT, RESPONSE_TIMEOUT};

impl Replacement {
    /// Hands the master over, if this node leads it.
    pub fn resign(&mut self, agreement: &mut Agreement, context: &mut Context) {
        self.end_own_view(
            |signer, view| Proof::Handover(signer.sign(Resignation { view })),
            agreement,
            context,
        );
    }

    /// Hands over if the master commits while this primary hears nothing from f+2 peers.
    /// The others then have a quorum, and reach it only through relays. With f+1 peers, f hostile nodes
    /// and one bad link would suffice (R1).
    ///
    /// After a partition that stalled the master, its links return one by one, and a commit can precede
    /// them. So commits count only once the links have had the time to return.
    pub(super) fn hand_over_if_relayed(
        &mut self,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        let master = agreement.master();
        let responsive_count = peers.get_responsive(context.now.uptime).count();
        let silent_count = context.committee.node_count() - 1 - responsive_count;
        let is_leading = master.primary() == context.node && context.role == Role::Voting;
        if self.term.is_stalled {
            self.reconnecting_until = context.now.uptime + FAULT_TIMEOUT;
        }
        let is_reconnecting = context.now.uptime < self.reconnecting_until;
        if !is_leading || is_reconnecting || silent_count <= context.committee.weak_quorum() {
            self.term.cut_off_height = None;
            return;
        }
        let cut_off_height = *self
            .term
            .cut_off_height
            .get_or_insert(master.committed_height());
        if master.committed_height() > cut_off_height {
            self.resign(agreement, context);
        }
    }

    pub(super) fn resign_with_reason(
        &mut self,
        reason: ResignationReason,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        self.end_own_view(
            |signer, view| Proof::Resignation(signer.sign(ForcedResignation { view, reason })),
            agreement,
            context,
        );
    }

    fn end_own_view(
        &mut self,
        sign_proof: impl FnOnce(&Context, View) -> Proof,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        if agreement.master().primary() == context.node {
            let view = agreement.view();
            let proof = sign_proof(context, view);
            self.vote_on_evidence(Evidence { view, proof }, agreement, context);
        }
    }

    /// A restart loses the lanes' certificates, and a forked lane cannot form them again. Without a
    /// restart this never fires: a primary adds only tips that it can prove, and keeps the proofs.
    pub(super) fn resign_if_chain_is_unprovable(
        &mut self,
        lanes: &Lanes,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        let uptime = context.now.uptime;
        let is_unproven = agreement.master().primary() == context.node
            && context.has_quorum
            && self.lacks_certificate(lanes, agreement);
        let timer = &mut self.term.unproven;
        timer.update_subject((), |()| is_unproven, uptime);
        // A quorum first gets the time to form the lost certificates again.
        if timer.find_overdue(RESPONSE_TIMEOUT / 2, uptime).is_some() {
            self.resign_with_reason(ResignationReason::UnprovableProposal, agreement, context);
        }
    }

    /// Returns true if this node cannot prove a tip that it has proposed or that it must cover.
    fn lacks_certificate(&self, lanes: &Lanes, agreement: &Agreement) -> bool {
        let (master, progress) = (agreement.master(), agreement.master().get_progress());
        let required_heights =
            (progress.proposed_height).and_then(|height| master.get_required_heights(height));
        let mut pairs = lanes.iter().zip(required_heights.unwrap_or_default());
        let mut tips =
            master.list_unproven_tips(progress.prepared_height, ProposalHeight::MAX, lanes);
        pairs.any(|(lane, height)| lane.certified().height < height) || tips.next().is_some()
    }
}
