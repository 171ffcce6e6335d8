//! Puts the cause for which this node left a view in the ledger (R5).
//!
//! Invariant: a vote to end a view never outlives the knowledge of its cause. The complaints behind a
//! vote are journaled with it, and an endorsement is journaled until a block holds it.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Block, Complaint, Endorsement, Evidence, Operation, Proof, Signed, Submitter, View,
};

use super::Replacement;
use crate::agreement::Agreement;
use crate::context::{Context, Notice};
use crate::journal::JournalRecord;
use crate::timers::RESPONSE_TIMEOUT;

/// The complaints that were live while this node's vote to end `view` stood: those of 2f+1 nodes,
/// verified, or else only its own.
pub(super) struct VoteComplaints {
    pub view: View,
    pub complaints: Vec<Arc<Signed<Complaint>>>,
    /// The uptime at which they were last live, or at which this node last lacked a quorum.
    pub renewed_at: Duration,
}

impl VoteComplaints {
    pub fn has_quorum(&self, context: &Context) -> bool {
        self.complaints.len() >= context.committee.quorum()
    }

    fn is_expired(&self, context: &Context) -> bool {
        context.has_quorum && context.now.uptime >= self.renewed_at + RESPONSE_TIMEOUT
    }
}

impl Replacement {
    /// Keeps `complaints` as the cause of this node's vote. A renewal is not journaled.
    pub(super) fn set_vote_complaints(
        &mut self,
        view: View,
        complaints: Vec<Arc<Signed<Complaint>>>,
        context: &mut Context,
    ) {
        let renewed_at = context.now.uptime;
        let current = VoteComplaints {
            view,
            complaints,
            renewed_at,
        };
        let previous_kind = (self.vote_complaints.as_ref()).map(|it| it.has_quorum(context));
        let is_renewal = previous_kind == Some(current.has_quorum(context));
        self.vote_complaints = Some(current);
        if !is_renewal {
            context.outbox.records.push(self.build_complaints_record());
        }
    }

    /// A node that has followed other votes has seen no cause, and keeps only its own complaint.
    pub(super) fn retain_own_complaint(&mut self, agreement: &Agreement, context: &mut Context) {
        let has_cause = (self.vote_complaints.as_ref()).is_some_and(|it| it.has_quorum(context));
        if agreement.master().is_leaving_view()
            && !has_cause
            && let Some(complaint) = self.find_own_complaint(agreement.view(), context)
        {
            self.set_vote_complaints(agreement.view(), vec![complaint], context);
        }
    }

    fn find_own_complaint(&self, view: View, context: &Context) -> Option<Arc<Signed<Complaint>>> {
        let mut complaints = self.list_live_complaints(view, context).into_iter();
        complaints.find(|it| it.signer() == context.node)
    }

    /// If the view outlives the complaints, they are not what ends it. Time without a quorum does
    /// not count, since no view can end in it.
    pub(super) fn expire_vote_complaints(&mut self, context: &mut Context) {
        if let Some(retained) = &mut self.vote_complaints
            && !context.has_quorum
        {
            retained.renewed_at = context.now.uptime;
        }
        if (self.vote_complaints.take_if(|it| it.is_expired(context))).is_some() {
            context.outbox.records.push(self.build_complaints_record());
        }
    }

    /// Endorses only now, because a vote alone ends no view.
    pub(super) fn endorse_on_leaving(&mut self, view: View, context: &mut Context) {
        let retained =
            (self.vote_complaints.take()).filter(|it| it.view == view && !it.is_expired(context));
        let own_complaint = self.find_own_complaint(view, context).or_else(|| {
            let mut complaints = retained.iter().flat_map(|it| &it.complaints);
            complaints.find(|it| it.signer() == context.node).cloned()
        });
        let accepted = match retained.filter(|it| it.has_quorum(context)) {
            Some(retained) => Some(Proof::Complaints(retained.complaints)),
            None => self.get_proof(view).map(|it| it.proof.clone()),
        };
        // A crash can keep the endorsement and lose the vote vector that leaves the view.
        let has_endorsed = self.unordered_evidence.contains_key(&view);
        if has_endorsed || (accepted.is_none() && own_complaint.is_none()) {
            return;
        }
        let endorsement = context.sign(Endorsement {
            view,
            cause: accepted.as_ref().map(Proof::get_cause),
            finding: own_complaint.map(|it| it.finding.clone()),
        });
        let proof = accepted.unwrap_or(Proof::Complaints(Vec::new()));
        let evidence = Arc::new(Evidence { view, proof }.with_endorsement(endorsement));
        let record = JournalRecord::EndorsedEvidence(evidence.clone());
        context.outbox.records.push(record);
        self.submit_evidence(evidence, context);
    }

    /// Queues `evidence` in this node's lane. The ledger ignores a second copy, as after a restart.
    ///
    /// A view needs no commit to end, so only one round of the succession is retained (T4).
    pub(super) fn submit_evidence(&mut self, evidence: Arc<Evidence>, context: &mut Context) {
        let request = context.sign_request(&Operation::RecordEvidence(Evidence::clone(&evidence)));
        context.post_notice(Notice::RequestSigned(request));
        self.unordered_evidence.insert(evidence.view, evidence);
        if self.unordered_evidence.len() > context.committee.node_count() {
            self.unordered_evidence.pop_first();
        }
    }

    pub(super) fn remove_ordered_evidence(&mut self, block: &Block, context: &Context) {
        if self.unordered_evidence.is_empty() {
            return;
        }
        let own_batches = block.batches.iter().filter(|it| it.lane() == context.node);
        for request in own_batches.flat_map(|batch| batch.requests()) {
            if request.submitter() == Submitter::Node(context.node)
                && let Operation::RecordEvidence(evidence) = request.decode_operation()
            {
                self.unordered_evidence.remove(&evidence.view);
            }
        }
    }

    pub(super) fn build_complaints_record(&self) -> JournalRecord {
        let complaints = self.vote_complaints.as_ref().map(|it| &it.complaints);
        JournalRecord::VoteComplaints(complaints.cloned().unwrap_or_default())
    }
}
