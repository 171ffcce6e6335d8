//! Votes on evidence, spreads the kinds that need no complaints, and puts it in the ledger (R5).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Cause, Endorsement, Evidence, InstanceId, Operation, PeerMessage, Proof, SignedRequest,
    Submitter,
};
use dimora_watchdog::verify_evidence;

use super::complaints::LIFETIME;
use crate::api::{Event, Recipient};
use crate::journal::JournalRecord;
use crate::replica::{MessageResult, Replica};

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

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

    pub(crate) fn set_proof(&mut self, evidence: Arc<Evidence>) {
        self.replacement.proof = Some((evidence, self.now.uptime));
    }

    fn get_current_proof(&self) -> Option<&Arc<Evidence>> {
        let (evidence, _) = self.replacement.proof.as_ref()?;
        (evidence.view == self.master().view().master).then_some(evidence)
    }

    pub(crate) fn build_proof_record(&self) -> Option<JournalRecord> {
        self.get_current_proof().cloned().map(JournalRecord::Proof)
    }

    /// Repeats the proof until the view ends. If it were lost, this node's vote would stand alone.
    pub(super) fn send_proof(&mut self) {
        let (view, uptime) = (self.master().view().master, self.now.uptime);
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
        let is_redundant = has_voted && (!is_proof || self.get_current_proof().is_some());
        if evidence.view != votes.view.master || is_redundant {
            return;
        }
        let Ok(verdict) = verify_evidence(&evidence, &self.committee) else {
            return;
        };
        if self.vote_for_view(InstanceId::MASTER, evidence.view.next().into()) {
            self.outbox.report(Event::ReplacementVoted {
                view: evidence.view,
                rule: Some(verdict.rule),
            });
        }
        let uptime = self.now.uptime;
        if !is_proof {
            self.replacement.complaint_vote = Some((evidence, uptime));
            return;
        }
        // The view has outlived those complaints, so this proof is what ends it.
        (self.replacement.complaint_vote).take_if(|(_, voted_at)| uptime >= *voted_at + LIFETIME);
        self.set_proof(Arc::new(evidence));
        let record = self.build_proof_record();
        self.instances[InstanceId::MASTER.index()]
            .journal
            .extend(record);
        self.send_proof();
    }

    /// Endorses only now, because a vote alone ends no view. A node that has only followed other
    /// votes has seen no cause, and submits just its own finding.
    pub(crate) fn submit_evidence_on_leaving(&mut self) {
        let view = self.master().view().master;
        let accepted = match self.replacement.complaint_vote.take() {
            Some((evidence, _)) => Some(evidence.proof),
            None => self.get_current_proof().map(|it| it.proof.clone()),
        };
        let complaints = self.list_live_complaints();
        let own_complaint = complaints.iter().find(|it| it.signer() == self.node);
        if accepted.is_none() && own_complaint.is_none() {
            return;
        }
        let endorsement = self.sign(Endorsement {
            view,
            cause: accepted.as_ref().map(Proof::get_cause),
            finding: own_complaint.map(|it| it.finding.clone()),
            needs_attestations: true,
        });
        let proof = accepted.unwrap_or(Proof::Complaints(Vec::new()));
        let evidence = Evidence { view, proof }.with_endorsement(endorsement);
        let (submitter, operation) = (
            Submitter::Node(self.node),
            Operation::RecordEvidence(evidence),
        );
        let request = SignedRequest::sign(
            self.committee.cluster_id(),
            submitter,
            &self.key,
            &operation,
        );
        self.queue_request(Arc::new(
            request.expect("the limits on evidence keep it within a request"),
        ));
    }
}
