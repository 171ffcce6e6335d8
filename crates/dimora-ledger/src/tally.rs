//! What the nodes have submitted about the end of one view (R5).
//!
//! A valid proof does not show why a view ended: a primary can sign a resignation and stay, and old
//! complaints can be stored. So each node signs only what it knows first hand, and a record states
//! only what f+1 nodes have signed, of which one is correct. That holds for every subset and order
//! of the submissions, so no primary can make a record false by its choice of blocks or stamps.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Cause, Committee, Complaint, Endorsement, NodeId, Proof, Signed, Timestamp};
use dimora_watchdog::Thresholds;

use crate::limits::ENDORSEMENT_TIMEOUT;

/// A complaint is left out if those of a quorum are all newer by this much.
const MAX_COMPLAINT_AGE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    /// The time of the first block of a later view that found this tally. From rule version 3 on it
    /// is running time, which no outage advances, and each further view starts it anew.
    pub ended_at: Option<Timestamp>,
    pub endorsements: BTreeMap<NodeId, Arc<Signed<Endorsement>>>,
    /// The newest complaint of each signer, so that a stored one never displaces a live one.
    complaints: BTreeMap<NodeId, Arc<Signed<Complaint>>>,
    /// The first proof of each statement of the primary. The last is the most severe.
    proofs: BTreeMap<Cause, Proof>,
}

impl Tally {
    /// The caller has verified the signatures of both.
    pub fn add_submission(&mut self, endorsement: Arc<Signed<Endorsement>>, proof: Proof) {
        self.endorsements.insert(endorsement.signer(), endorsement);
        let Proof::Complaints(complaints) = proof else {
            self.proofs.entry(proof.get_cause()).or_insert(proof);
            return;
        };
        for complaint in complaints {
            let known = self.complaints.get(&complaint.signer());
            if known.is_none_or(|known| known.issued_at < complaint.issued_at) {
                self.complaints.insert(complaint.signer(), complaint);
            }
        }
    }

    /// Returns the proof to record after a wait of `elapsed`, or `None` while further endorsements
    /// may change it. A record without a cause needs a wait of `unconfirmed_timeout`.
    pub fn build_proof(
        &self,
        committee: &Committee,
        thresholds: Thresholds,
        elapsed: Duration,
        unconfirmed_timeout: Duration,
    ) -> Option<Proof> {
        let weak_quorum = committee.weak_quorum();
        let statement = self.proofs.values().next_back();
        let statement_count = statement.map_or(0, |proof| self.count_endorsers(proof.get_cause()));
        let findings = (self.endorsements.values()).filter_map(|it| it.finding.as_ref());
        let finding_count = findings.filter(|it| thresholds.is_violation(it)).count();
        let missing_count = committee.node_count() - self.endorsements.len();
        // The missing nodes can then confirm neither complaints as the cause nor further findings.
        let is_decided = statement_count >= committee.quorum()
            && (finding_count >= weak_quorum || finding_count + missing_count < weak_quorum);
        let proof = if self.count_endorsers(Cause::Complaints) >= weak_quorum {
            Proof::Complaints(self.select_complaints(committee.quorum()))
        } else if is_decided
            || (elapsed >= ENDORSEMENT_TIMEOUT && statement_count >= weak_quorum)
            || (elapsed >= unconfirmed_timeout && finding_count >= weak_quorum)
        {
            statement.cloned().unwrap_or(Proof::Complaints(Vec::new()))
        } else {
            return None;
        };
        Some(Proof::Endorsed {
            proof: Box::new(proof),
            endorsements: self.endorsements.values().cloned().collect(),
        })
    }

    fn count_endorsers(&self, cause: Cause) -> usize {
        let endorsements = self.endorsements.values();
        endorsements.filter(|it| it.supports(cause)).count()
    }

    /// An endorsement of complaints brings `quorum` of them.
    fn select_complaints(&self, quorum: usize) -> Vec<Arc<Signed<Complaint>>> {
        let mut times: Vec<_> = self.complaints.values().map(|it| it.issued_at).collect();
        times.sort_unstable_by_key(|time| Reverse(*time));
        let oldest_time = times[quorum - 1].saturating_sub(MAX_COMPLAINT_AGE);
        self.complaints
            .values()
            .filter(|it| it.issued_at >= oldest_time)
            .cloned()
            .collect()
    }
}
