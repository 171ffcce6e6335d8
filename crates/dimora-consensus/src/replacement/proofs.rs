//! Votes on evidence, and the two kinds of evidence that need no complaints: a proof of
//! misbehaviour and a resignation.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Evidence, InstanceId, Operation, PeerMessage, Proof, Resignation, SignedProposal,
    SignedRequest, Submitter,
};
use dimora_watchdog::verify_evidence;

use crate::api::{Event, Recipient};
use crate::journal::JournalRecord;
use crate::replica::{MessageResult, Replica};

const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

impl Replica {
    pub(crate) fn report_misbehavior(
        &mut self,
        first: Arc<SignedProposal>,
        second: Arc<SignedProposal>,
    ) {
        let view = first.view.master;
        self.vote_on_evidence(Evidence {
            view,
            proof: Proof::Misbehavior { first, second },
        });
    }

    pub(crate) fn resign(&mut self) {
        if self.master().primary() == self.node {
            let view = self.master().view().master;
            self.vote_on_evidence(Evidence {
                view,
                proof: Proof::Handover(self.sign(Resignation { view })),
            });
        }
    }

    pub(crate) fn handle_evidence(&mut self, evidence: Arc<Evidence>) -> MessageResult {
        // Complaints count only while they are live, which evidence cannot show.
        if matches!(evidence.proof, Proof::Complaints(_)) {
            return Err("relayed complaints");
        }
        self.vote_on_evidence(Arc::unwrap_or_clone(evidence));
        Ok(())
    }

    pub(crate) fn set_proof(&mut self, evidence: Arc<Evidence>) {
        self.replacement.proof = Some((evidence, self.now.uptime));
    }

    pub(crate) fn build_proof_record(&self) -> Option<JournalRecord> {
        let (evidence, _) = self.replacement.proof.as_ref()?;
        let is_current = evidence.view == self.master().view().master;
        is_current.then(|| JournalRecord::Proof(evidence.clone()))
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

    /// If `evidence` is valid and concerns the current view, votes to end that view and puts the
    /// evidence in the ledger (R5).
    pub(super) fn vote_on_evidence(&mut self, evidence: Evidence) {
        let votes = self.master().votes();
        if evidence.view != votes.view.master || votes.voted_view.master > votes.view.master {
            return;
        }
        let Ok(verdict) = verify_evidence(&evidence, &self.committee) else {
            return;
        };
        self.vote_for_view(InstanceId::MASTER, evidence.view.next().into());
        self.outbox.report(Event::ReplacementVoted {
            view: evidence.view,
            rule: Some(verdict.rule),
        });
        if !matches!(evidence.proof, Proof::Complaints(_)) {
            self.set_proof(Arc::new(evidence.clone()));
            let record = self.build_proof_record();
            self.instances[InstanceId::MASTER.index()]
                .journal
                .extend(record);
            self.send_proof();
        }
        let evidence = evidence.with_endorsement(self.sign(evidence.build_endorsement()));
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
