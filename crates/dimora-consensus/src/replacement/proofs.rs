//! Votes on evidence, and spreads the kinds that need no complaints.

use std::sync::Arc;

use dimora_types::{Cause, Evidence, InstanceId, PeerMessage, Proof, View};
use dimora_watchdog::verify_evidence;

use super::{Replacement, VoteComplaints};
use crate::agreement::Agreement;
use crate::api::{Event, Recipient};
use crate::context::{Context, MessageResult};
use crate::journal::JournalRecord;
use crate::timers::{REBROADCAST_INTERVAL, Rebroadcast};

impl Replacement {
    pub fn handle_evidence(
        &mut self,
        evidence: Arc<Evidence>,
        agreement: &mut Agreement,
        context: &mut Context,
    ) -> MessageResult {
        // Complaints count only while they are live, which evidence cannot show.
        if matches!(
            evidence.proof,
            Proof::Complaints(_) | Proof::Endorsed { .. }
        ) {
            return Err("relayed complaints or endorsements");
        }
        self.vote_on_evidence(Arc::unwrap_or_clone(evidence), agreement, context);
        Ok(())
    }

    pub(super) fn set_proof(&mut self, evidence: Arc<Evidence>, context: &mut Context) {
        self.proof = Some(evidence);
        context.rebroadcasts.reset_interval(Rebroadcast::Proof);
    }

    pub(super) fn get_proof(&self, view: View) -> Option<&Arc<Evidence>> {
        self.proof.as_ref().filter(|evidence| evidence.view == view)
    }

    /// Repeats the proof until the view ends. If it were lost, this node's vote would stand alone.
    pub(super) fn send_proof(&self, agreement: &Agreement, context: &mut Context) {
        if let Some(evidence) = self.get_proof(agreement.view())
            && context
                .rebroadcasts
                .try_send(Rebroadcast::Proof, context.now.uptime)
        {
            context
                .outbox
                .send_now(Recipient::All, PeerMessage::Evidence(evidence.clone()));
        }
    }

    /// If `evidence` is valid and concerns the current view, votes to end that view. A node that has
    /// voted already still takes a proof, since it may be the only one that can spread it.
    pub(super) fn vote_on_evidence(
        &mut self,
        evidence: Evidence,
        agreement: &mut Agreement,
        context: &mut Context,
    ) {
        let is_proof = evidence.proof.get_cause() != Cause::Complaints;
        // A crash can keep the proof and lose the vote, so a proof that is held shows no vote.
        let has_voted = agreement.master().is_leaving_view();
        let is_recent = |it: &VoteComplaints| {
            it.has_quorum(context) && context.now.uptime < it.renewed_at + REBROADCAST_INTERVAL
        };
        let is_known = self.get_proof(evidence.view).is_some()
            || (!is_proof && self.vote_complaints.as_ref().is_some_and(is_recent));
        if evidence.view != agreement.view() || (has_voted && is_known) {
            return;
        }
        let Ok(verdict) = verify_evidence(&evidence, &context.committee) else {
            return;
        };
        if agreement.vote_for_view(InstanceId::MASTER, evidence.view.next().into(), context) {
            context.outbox.report(Event::ReplacementVoted {
                view: evidence.view,
                rule: Some(verdict.rule),
            });
        }
        assert!(
            agreement.master().votes().voted_view.master > evidence.view,
            "the node keeps evidence against view {} without a vote to end it",
            evidence.view
        );
        if let Proof::Complaints(complaints) = evidence.proof {
            return self.set_vote_complaints(evidence.view, complaints, context);
        }
        let evidence = Arc::new(evidence);
        self.set_proof(evidence.clone(), context);
        context.outbox.records.push(JournalRecord::Proof(evidence));
        self.send_proof(agreement, context);
    }
}
