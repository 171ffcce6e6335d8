//! The ways in which the master's primary gives up its view.
//!
//! Only a view change withdraws a proposal, and the master never keeps its primary across one. So a
//! primary resigns if it holds a proposal that voters cannot accept.

use std::time::Duration;

use dimora_types::{ForcedResignation, Height, Proof, Resignation, ResignationReason};
use dimora_watchdog::Latencies;

use super::Replacement;
use crate::agreement::{Agreement, ExcessLatency, Instance};
use crate::environment::Environment;
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How long a quorum gets to form lost certificates again.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_millis(500);

impl Replacement {
    /// Hands the master over to the next primary, if this node leads it.
    pub fn resign(&mut self, env: &Environment, agreement: &mut Agreement, outbox: &mut Outbox) {
        if agreement.master().primary() == env.node {
            let resignation = env.sign(Resignation {
                view: agreement.get_view(),
            });
            self.vote_on_proof(env, Proof::Handover(resignation), agreement, outbox);
        }
    }

    fn resign_with_reason(
        &mut self,
        env: &Environment,
        reason: ResignationReason,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        let resignation = env.sign(ForcedResignation {
            view: agreement.get_view(),
            reason,
        });
        self.vote_on_proof(env, Proof::Resignation(resignation), agreement, outbox);
    }

    /// A restart loses the lanes' certificates, and a forked lane cannot form them again. A new key
    /// voids the unprepared proposals. Otherwise this never fires: a primary keeps the proofs of its tips.
    pub(super) fn resign_if_chain_is_unprovable(
        &mut self,
        env: &Environment,
        agreement: &mut Agreement,
        lanes: &Lanes,
        outbox: &mut Outbox,
    ) {
        let master = agreement.master();
        let is_unproven = master.primary() == env.node
            && env.has_quorum
            && (lacks_certificate(master, lanes) || agreement.holds_retiring_proposal(env));
        let timer = &mut self.unproven_timer;
        timer.update_subject((), |()| is_unproven, env.running_time());
        if timer
            .find_overdue(CERTIFICATE_TIMEOUT, env.running_time())
            .is_some()
        {
            self.resign_with_reason(
                env,
                ResignationReason::UnprovableProposal,
                agreement,
                outbox,
            );
        }
    }

    pub(super) fn resign_if_proposal_is_stale(
        &mut self,
        env: &Environment,
        latencies: Latencies,
        agreement: &mut Agreement,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let is_leading =
            agreement.master().primary() == env.node && env.is_voting() && env.has_quorum;
        let excess_latency = ExcessLatency {
            worst: self.get_excess_latency(),
            current: latencies.get_round_allowance(1),
        };
        if is_leading
            && let Some(reason) = agreement.find_stale_proposal(env, excess_latency, peers)
        {
            self.resign_with_reason(env, reason, agreement, outbox);
        }
    }
}

/// Returns true if this node cannot prove a tip that it has proposed in `master` or that it must cover.
fn lacks_certificate(master: &Instance, lanes: &Lanes) -> bool {
    let progress = master.get_progress();
    let required_heights =
        (progress.proposed_height).and_then(|height| master.get_required_heights(height));
    let mut pairs = lanes.iter().zip(required_heights.unwrap_or_default());
    let mut tips = master.list_unproven_tips(progress.prepared_height, Height::MAX, lanes);
    pairs.any(|(lane, height)| lane.certified().height < height) || tips.next().is_some()
}
