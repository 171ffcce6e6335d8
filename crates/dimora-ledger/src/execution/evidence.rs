//! Evidence: the tally of each recent view, and its record once the view has ended (R5).

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Committee, Digest, Endorsement, Evidence, NodeId, Outcome, Proof, RequestFailure, Signed,
    Submitter, Timestamp, View,
};
use dimora_watchdog::{Thresholds, verify_evidence_with};

use super::Execution;
use crate::limits::{ENDORSEMENT_TIMEOUT, MAX_EVIDENCE_VIEW_AGE, UNCONFIRMED_TIMEOUT};
use crate::store::LedgerStore;

const INVALID: Outcome = Outcome::Failed(RequestFailure::InvalidEvidence);

impl<S: LedgerStore> Execution<'_, S> {
    pub(super) fn submit_evidence(
        &mut self,
        node: NodeId,
        request_digest: Digest,
        evidence: &Evidence,
    ) -> Outcome {
        let (view, submitter) = (evidence.view, Submitter::Node(node));
        if self.ledger.registry.evidence_views.contains(&view) {
            return Outcome::EvidenceRecorded;
        }
        if !self.ledger.rules().tallies_evidence {
            return self.record_first_evidence(submitter, request_digest, evidence);
        }
        // A correct node leaves a view after it began, so no block of an earlier view orders that.
        if !is_recent(view, self.view) {
            return INVALID;
        }
        let tally = self.ledger.tallies.get(&view);
        if tally.is_some_and(|tally| tally.endorsements.contains_key(&node)) {
            return Outcome::EvidenceRecorded;
        }
        let committee = self.build_committee();
        let thresholds = Thresholds::select(self.ledger.version);
        let verify = || {
            verify_submission(
                node,
                evidence,
                &committee.without_revoked_keys(),
                thresholds,
            )
        };
        let Some((endorsement, proof)) = self.failures.verify(submitter, request_digest, verify)
        else {
            return INVALID;
        };
        let tally = self.ledger.tallies.get_mut().entry(view).or_default();
        tally.add_submission(endorsement, proof);
        Outcome::EvidenceRecorded
    }

    /// Records the evidence of each ended view whose tally is decided.
    pub(super) fn close_tallies(&mut self) {
        let ended_views = self
            .ledger
            .tallies
            .range(..self.view)
            .map(|(view, _)| *view);
        let uses_running_time = self.ledger.rules().times_tallies_by_running_time;
        let (time, unconfirmed_timeout) = match uses_running_time {
            true => (
                Timestamp(self.ledger.clock.running_ms()),
                UNCONFIRMED_TIMEOUT,
            ),
            false => (self.ledger.time(), ENDORSEMENT_TIMEOUT),
        };
        // The previous primary may have withheld submissions until it was replaced.
        let is_new_view = uses_running_time
            && std::mem::replace(&mut self.ledger.last_view, self.view) != self.view;
        let thresholds = Thresholds::select(self.ledger.version);
        for view in ended_views.collect::<Vec<_>>() {
            let ended_at = self.ledger.tallies[&view].ended_at.filter(|_| !is_new_view);
            if ended_at.is_none() {
                let tally = self.ledger.tallies.get_mut().entry(view).or_default();
                tally.ended_at = Some(time);
            }
            let elapsed = match uses_running_time && !is_recent(view, self.view) {
                // The ledger accepts no further submission.
                true => Duration::MAX,
                false => time.duration_since(ended_at.unwrap_or(time)),
            };
            let committee = self.ledger.cluster.committee();
            let proof = self.ledger.tallies[&view].build_proof(
                committee,
                thresholds,
                elapsed,
                unconfirmed_timeout,
            );
            if proof.is_some() || !is_recent(view, self.view) {
                self.ledger.tallies.get_mut().remove(&view);
            }
            if let Some(evidence) = proof.map(|proof| Evidence { view, proof })
                && verify_evidence_with(&evidence, &self.build_committee(), thresholds).is_ok()
            {
                self.record_evidence(&evidence);
            }
        }
    }

    /// Rule version 1 keeps the first valid evidence of any view.
    fn record_first_evidence(
        &mut self,
        submitter: Submitter,
        request_digest: Digest,
        evidence: &Evidence,
    ) -> Outcome {
        let committee = self.build_committee();
        let thresholds = Thresholds::select(self.ledger.version);
        let verify =
            || verify_evidence_with(evidence, &committee.without_revoked_keys(), thresholds).ok();
        if self.failures.contains(submitter)
            || self
                .failures
                .verify(submitter, request_digest, verify)
                .is_none()
        {
            return INVALID;
        }
        self.record_evidence(evidence);
        Outcome::EvidenceRecorded
    }

    fn record_evidence(&mut self, evidence: &Evidence) {
        self.ledger
            .registry
            .get_mut()
            .evidence_views
            .insert(evidence.view);
        self.store.put_evidence(evidence.view, evidence);
    }

    /// The cluster file's updates differ between nodes, so the keys must come from the ledger.
    fn build_committee(&self) -> Committee {
        (self
            .ledger
            .cluster
            .committee()
            .at_height(self.ledger.height))
        .with_keys(self.ledger.directory().nodes())
    }
}

fn is_recent(view: View, current_view: View) -> bool {
    (current_view.0.saturating_sub(MAX_EVIDENCE_VIEW_AGE)..=current_view.0).contains(&view.0)
}

/// Returns the endorsement of `node` and the proof of its cause, which is empty if it names none.
fn verify_submission(
    node: NodeId,
    evidence: &Evidence,
    committee: &Committee,
    thresholds: Thresholds,
) -> Option<(Arc<Signed<Endorsement>>, Proof)> {
    let (proof, [endorsement]) = evidence.proof.split_endorsements() else {
        return None;
    };
    let (view, proof) = (evidence.view, proof.clone());
    if endorsement.signer() != node || endorsement.view != view || !endorsement.verify(committee) {
        return None;
    }
    let unendorsed = Evidence { view, proof };
    let is_valid = match (endorsement.cause, &unendorsed.proof) {
        (_, Proof::Endorsed { .. }) => false,
        (None, proof) => *proof == Proof::Complaints(Vec::new()),
        (Some(cause), proof) => {
            cause == proof.get_cause()
                && verify_evidence_with(&unendorsed, committee, thresholds).is_ok()
        }
    };
    is_valid.then(|| (endorsement.clone(), unendorsed.proof))
}
