//! What the nodes have submitted about the end of one view (R5).
//!
//! A valid proof does not show why a view ended: a primary can sign a resignation and stay, and old
//! complaints can be stored. So a cause counts only once f+1 nodes have endorsed it, of which one is
//! correct and left the view for it. Each node endorses one cause per view. The primary's own
//! statements count together: see [`Cause::supports`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Cause, Committee, Complaint, Endorsement, NodeId, Proof, Signed, Timestamp};

use crate::limits::ENDORSEMENT_TIMEOUT;

/// A complaint is left out if those of a quorum are all newer by this much.
const MAX_COMPLAINT_AGE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    /// The time of the first block of a later view that found this tally.
    pub ended_at: Option<Timestamp>,
    pub endorsements: BTreeMap<NodeId, Arc<Signed<Endorsement>>>,
    /// The endorsers that had only their own complaint. They followed other votes, whose cause they
    /// could not see.
    followers: BTreeSet<NodeId>,
    /// The newest complaint of each signer, so that a stored one never displaces a live one.
    complaints: BTreeMap<NodeId, Arc<Signed<Complaint>>>,
    /// The first proof of each other cause.
    proofs: BTreeMap<Cause, Proof>,
}

impl Tally {
    /// The caller has verified the signatures of both.
    pub fn add_submission(&mut self, endorsement: Arc<Signed<Endorsement>>, proof: Proof) {
        let endorser = endorsement.signer();
        self.endorsements.insert(endorser, endorsement);
        let Proof::Complaints(complaints) = proof else {
            self.proofs.entry(proof.get_cause()).or_insert(proof);
            return;
        };
        if complaints.len() == 1 {
            self.followers.insert(endorser);
        }
        for complaint in complaints {
            let known = self.complaints.get(&complaint.signer());
            if known.is_none_or(|known| known.issued_at < complaint.issued_at) {
                self.complaints.insert(complaint.signer(), complaint);
            }
        }
    }

    /// Returns the proof to record at `time`: that of a cause whose endorsements are a quorum, or are
    /// f+1 after [`ENDORSEMENT_TIMEOUT`]. Of several, it is the one that the most nodes saw proven.
    pub fn build_proof(&self, committee: &Committee, time: Timestamp) -> Option<Proof> {
        let waited = Duration::from_millis(time.0.abs_diff(self.ended_at?.0));
        let required = if waited < ENDORSEMENT_TIMEOUT {
            committee.quorum()
        } else {
            committee.weak_quorum()
        };
        let list_endorsements = |cause: Cause| {
            self.endorsements
                .values()
                .filter(move |it| it.cause.supports(cause))
        };
        let has_complaints = self.complaints.len() >= committee.quorum();
        let causes = self
            .proofs
            .keys()
            .copied()
            .chain(has_complaints.then_some(Cause::Complaints));
        let count_witnesses = |cause| {
            list_endorsements(cause)
                .filter(|it| !self.followers.contains(&it.signer()))
                .count()
        };
        let cause = causes
            .filter(|cause| list_endorsements(*cause).count() >= required)
            .max_by_key(|cause| (count_witnesses(*cause), *cause))?;
        let proof = match self.proofs.get(&cause) {
            Some(proof) => proof.clone(),
            None => Proof::Complaints(self.select_complaints(committee.quorum())),
        };
        Some(Proof::Endorsed {
            proof: Box::new(proof),
            endorsements: list_endorsements(cause).cloned().collect(),
        })
    }

    /// There must be at least `quorum` complaints.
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
