//! Votes on evidence, spreads the kinds that need no complaints, and puts it in the ledger (R5).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Block, Cause, Endorsement, Evidence, Height, InstanceId, Operation, PeerMessage, Proof, Role,
    SignedRequest, Submitter,
};
use dimora_watchdog::verify_evidence;

use super::complaints::LIFETIME;
use crate::api::{Event, Recipient};
use crate::environment::MessageResult;
use crate::journal::JournalRecord;
use crate::replica::Replica;
use dimora_types::View;

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

/// The complaints on which this node has voted to end a view.
#[derive(Debug)]
pub(super) struct ComplaintVote {
    evidence: Arc<Evidence>,
    /// The last uptime at which the node heard a quorum of complaints, or could not have heard one.
    renewed_at: Duration,
    /// The master's committed height when the complaints were last live.
    committed_height: Height,
}

impl Replica {
    pub(crate) fn report_misbehavior(&mut self, proof: Proof) {
        let view = self.master().view().master;
        self.vote_on_evidence(Evidence { view, proof });
    }

    pub(crate) fn handle_evidence(&mut self, evidence: Arc<Evidence>) -> MessageResult {
        // Complaints count only while they are live, which evidence cannot show.
        if matches!(
            evidence.proof,
            Proof::Complaints(_) | Proof::Endorsed { .. }
        ) {
            return Err("relayed complaints or endorsements");
        }
        self.vote_on_evidence(Arc::unwrap_or_clone(evidence));
        Ok(())
    }

    /// Acts on the content of a [`JournalRecord::Proof`], when it is written and at a start.
    pub(crate) fn set_proof(&mut self, evidence: Arc<Evidence>) {
        let uptime = self.env.uptime();
        match evidence.proof {
            Proof::Complaints(_) => {
                self.replacement.complaint_vote = Some(ComplaintVote {
                    evidence,
                    renewed_at: uptime,
                    committed_height: self.master().committed_height(),
                });
            }
            Proof::Endorsed { .. } => self.submit_evidence(evidence),
            _ => {
                // If the view has outlived the complaints, this proof is what ends it. The journal
                // does not show their age.
                self.replacement.complaint_vote.take_if(|vote| {
                    self.env.role == Role::Starting || uptime >= vote.renewed_at + LIFETIME
                });
                self.replacement.proof = Some((evidence, uptime));
            }
        }
    }

    fn journal_proof(&mut self, evidence: Evidence) {
        let evidence = Arc::new(evidence);
        self.outbox
            .push_journal_record(JournalRecord::Proof(evidence.clone()));
        self.set_proof(evidence);
    }

    /// A commit after the complaints have ended shows that the view has outlived them. Time alone
    /// does not, since the end of the view may wait for an outage.
    pub(super) fn expire_complaint_vote(&mut self) {
        let (view, uptime) = (self.master().view().master, self.env.uptime());
        let committed_height = self.master().committed_height();
        let can_hear_quorum = self.env.is_voting() && self.env.has_quorum;
        self.replacement.complaint_vote.take_if(|vote| {
            if !can_hear_quorum {
                vote.renewed_at = uptime;
            }
            if uptime < vote.renewed_at + LIFETIME {
                vote.committed_height = committed_height;
            }
            vote.evidence.view != view || vote.committed_height < committed_height
        });
    }

    fn get_current_proof(&self) -> Option<&Arc<Evidence>> {
        self.get_proof(self.master().view().master)
    }

    fn get_proof(&self, view: View) -> Option<&Arc<Evidence>> {
        let (evidence, _) = self.replacement.proof.as_ref()?;
        (evidence.view == view).then_some(evidence)
    }

    pub(crate) fn build_proof_record(&self) -> Vec<JournalRecord> {
        let vote = self
            .replacement
            .complaint_vote
            .iter()
            .map(|it| &it.evidence);
        (vote.chain(self.get_current_proof()))
            .chain(self.replacement.unordered_evidence.values())
            .map(|evidence| JournalRecord::Proof(evidence.clone()))
            .collect()
    }

    /// Repeats the proof until the view ends. If it were lost, this node's vote would stand alone.
    pub(super) fn send_proof(&mut self) {
        let (view, uptime) = (self.master().view().master, self.env.uptime());
        if let Some((evidence, send_at)) = &mut self.replacement.proof
            && evidence.view == view
            && *send_at <= uptime
        {
            *send_at = uptime + REPEAT_INTERVAL;
            self.outbox
                .send_now(Recipient::All, PeerMessage::Evidence(evidence.clone()));
        }
    }

    /// If `evidence` is valid and concerns the current view, votes to end that view. A node that has
    /// voted already still takes a proof, since it may be the only one that can spread it.
    pub(super) fn vote_on_evidence(&mut self, evidence: Evidence) {
        let votes = self.master().votes();
        let is_proof = evidence.proof.get_cause() != Cause::Complaints;
        // A crash can keep the proof and lose the vote, so a proof that is held shows no vote.
        let has_voted = votes.voted_view.master > votes.view.master;
        if evidence.view != votes.view.master {
            return;
        }
        let (has_proof, uptime) = (self.get_current_proof().is_some(), self.env.uptime());
        let vote = (self.replacement.complaint_vote.as_mut())
            .filter(|vote| !is_proof && vote.evidence.view == evidence.view);
        let is_renewal = vote.map(|vote| vote.renewed_at = uptime).is_some();
        if has_voted && (has_proof || is_renewal) {
            return;
        }
        let Ok(verdict) = verify_evidence(&evidence, &self.env.committee) else {
            return;
        };
        if self.agreement.vote_for_view(
            InstanceId::MASTER,
            evidence.view.next().into(),
            &mut self.outbox,
        ) {
            self.outbox.report(Event::ReplacementVoted {
                view: evidence.view,
                rule: Some(verdict.rule),
            });
        }
        self.journal_proof(evidence);
        self.send_proof();
    }

    /// Endorses only now, because a vote alone ends no view. A node that has only followed other
    /// votes has seen no cause, and submits just its own finding.
    pub(crate) fn submit_evidence_on_leaving(&mut self, view: View) {
        let vote = self.replacement.complaint_vote.take().map(|it| it.evidence);
        let accepted = (vote.as_ref().filter(|evidence| evidence.view == view))
            .or(self.get_proof(view))
            .map(|evidence| evidence.proof.clone());
        let complaints = self.list_complaints_at(view, self.env.uptime());
        let own_complaint = complaints.iter().find(|it| it.signer() == self.env.node);
        if accepted.is_none() && own_complaint.is_none() {
            return;
        }
        let endorsement = self.env.sign(Endorsement {
            view,
            cause: accepted.as_ref().map(Proof::get_cause),
            finding: own_complaint.map(|it| it.finding.clone()),
            needs_attestations: true,
        });
        let proof = accepted.unwrap_or(Proof::Complaints(Vec::new()));
        self.journal_proof(Evidence { view, proof }.with_endorsement(endorsement));
    }

    /// The ledger ignores a second copy, as after a restart.
    fn submit_evidence(&mut self, evidence: Arc<Evidence>) {
        let unordered = &mut self.replacement.unordered_evidence;
        unordered.insert(evidence.view, evidence.clone());
        // A view needs no commit to end, so only one round of the succession is kept (T4).
        if unordered.len() > self.env.committee.node_count() {
            unordered.pop_first();
        }
        let (submitter, operation) = (
            Submitter::Node(self.env.node),
            Operation::RecordEvidence(Arc::unwrap_or_clone(evidence)),
        );
        let request = SignedRequest::sign(
            self.env.committee.cluster_id(),
            submitter,
            &self.env.key,
            &operation,
        );
        self.mempool.queue_request(
            &self.env,
            Arc::new(request.expect("the limits on evidence keep it within a request")),
        );
    }

    pub(crate) fn forget_ordered_evidence(&mut self, block: &Block) {
        if self.replacement.unordered_evidence.is_empty() {
            return;
        }
        for request in block.requests() {
            if request.submitter() == Submitter::Node(self.env.node)
                && request.public_key() == self.env.key.public_key()
                && let Operation::RecordEvidence(evidence) = request.decode_operation()
            {
                self.replacement.unordered_evidence.remove(&evidence.view);
            }
        }
    }
}
