//! Votes on evidence, and remembers why. Evidence that needs no complaints is spread to all.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Cause, Evidence, Height, InstanceId, PeerMessage, Proof, Role, View};
use dimora_watchdog::verify_evidence;

use super::complaints::LIFETIME;
use crate::agreement::Agreement;
use crate::api::{Event, Recipient};
use crate::environment::Environment;
use crate::journal::JournalRecord;
use crate::outbox::Outbox;

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

/// The complaints on which this node has voted to end a view.
#[derive(Debug)]
struct ComplaintVote {
    evidence: Arc<Evidence>,
    /// The last uptime at which the node heard a quorum of complaints, or could not have heard one.
    renewed_at: Duration,
    /// The master's committed height when the complaints were last live.
    committed_height: Height,
}

#[derive(Debug, Default)]
pub struct Proofs {
    complaint_vote: Option<ComplaintVote>,
    /// The resignation or proof of misbehaviour on which this node has voted to end a view.
    proof: Option<Arc<Evidence>>,
    /// When that proof is next sent.
    send_at: Duration,
}

impl Proofs {
    fn get_proof(&self, view: View) -> Option<&Arc<Evidence>> {
        self.proof.as_ref().filter(|evidence| evidence.view == view)
    }

    /// If `evidence` is valid and concerns the current view, votes to end that view. A node that has
    /// voted already still takes a proof, since it may be the only one that can spread it.
    pub fn vote_on_evidence(
        &mut self,
        env: &Environment,
        evidence: Arc<Evidence>,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        let view = agreement.get_view();
        if evidence.view != view {
            return;
        }
        let mut is_renewal = false;
        if evidence.proof.get_cause() == Cause::Complaints
            && let Some(vote) = &mut self.complaint_vote
            && vote.evidence.view == view
        {
            vote.renewed_at = env.uptime();
            is_renewal = true;
        }
        // A crash can keep the proof and lose the vote, so a proof that is held shows no vote.
        let has_voted = agreement.master().votes().voted_view.master > view;
        if has_voted && (is_renewal || self.get_proof(view).is_some()) {
            return;
        }
        let Ok(verdict) = verify_evidence(&evidence, &env.committee) else {
            return;
        };
        if agreement.vote_for_view(InstanceId::MASTER, view.next().into(), outbox) {
            outbox.report(Event::ReplacementVoted {
                view,
                rule: Some(verdict.rule),
            });
        }
        outbox.push_journal_record(JournalRecord::Proof(evidence.clone()));
        self.keep_evidence(env, evidence, agreement);
        self.repeat_proof(env, view, outbox);
    }

    /// Takes the evidence of a vote, when it is cast and from the journal at a start.
    pub fn keep_evidence(
        &mut self,
        env: &Environment,
        evidence: Arc<Evidence>,
        agreement: &Agreement,
    ) {
        if matches!(evidence.proof, Proof::Complaints(_)) {
            self.complaint_vote = Some(ComplaintVote {
                evidence,
                renewed_at: env.uptime(),
                committed_height: agreement.master().committed_height(),
            });
            return;
        }
        // If the view has outlived the complaints, this proof is what ends it. At a start that is
        // assumed, since the journal does not show their age.
        self.complaint_vote.take_if(|vote| {
            env.role == Role::Starting || env.uptime() >= vote.renewed_at + LIFETIME
        });
        self.proof = Some(evidence);
        self.send_at = env.uptime();
    }

    /// A commit after the complaints have ended shows that the view has outlived them. Time alone
    /// does not, since the end of the view may wait for an outage.
    pub fn expire_complaint_vote(&mut self, env: &Environment, agreement: &Agreement) {
        let Some(vote) = &mut self.complaint_vote else {
            return;
        };
        let can_hear_quorum = env.is_voting() && env.has_quorum;
        if !can_hear_quorum {
            vote.renewed_at = env.uptime();
        }
        let committed_height = agreement.master().committed_height();
        if env.uptime() < vote.renewed_at + LIFETIME {
            vote.committed_height = committed_height;
        }
        if vote.evidence.view != agreement.get_view() || vote.committed_height < committed_height {
            self.complaint_vote = None;
        }
    }

    /// Repeats the proof until `view` ends. If it were lost, this node's vote would stand alone.
    pub fn repeat_proof(&mut self, env: &Environment, view: View, outbox: &mut Outbox) {
        if self.send_at <= env.uptime()
            && let Some(evidence) = self.get_proof(view)
        {
            outbox.send_now(Recipient::All, PeerMessage::Evidence(evidence.clone()));
            self.send_at = env.uptime() + REPEAT_INTERVAL;
        }
    }

    /// Returns the complaints or else the proof on which this node has voted to end `view`.
    pub fn take_cause(&mut self, view: View) -> Option<Proof> {
        let complaints = self.complaint_vote.take().map(|vote| vote.evidence);
        let evidence = complaints
            .as_ref()
            .filter(|it| it.view == view)
            .or(self.get_proof(view))?;
        Some(evidence.proof.clone())
    }

    /// Returns the evidence that a checkpoint in `view` must keep.
    pub fn list_evidence(&self, view: View) -> impl Iterator<Item = &Arc<Evidence>> {
        let complaints = self.complaint_vote.iter().map(|vote| &vote.evidence);
        complaints.chain(self.get_proof(view))
    }
}
