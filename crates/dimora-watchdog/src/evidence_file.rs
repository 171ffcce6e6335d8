//! The form in which evidence leaves the cluster: the signed proof beside its verdict.
//!
//! The verdict is a convenience for readers. Verification recomputes it, so no field of the file
//! can be altered.

use dimora_types::{Committee, Digest, Evidence};
use serde::{Deserialize, Serialize};

use crate::verdict::{EvidenceError, Verdict, verify_evidence};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    #[serde(rename = "dimora-evidence-1")]
    Version1,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceFile {
    format: Format,
    cluster_id: Digest,
    pub verdict: Verdict,
    pub evidence: Evidence,
}

impl EvidenceFile {
    pub fn new(evidence: Evidence, committee: &Committee) -> Result<Self, EvidenceError> {
        let verdict = verify_evidence(&evidence, committee)?;
        Ok(Self {
            format: Format::Version1,
            cluster_id: *committee.cluster_id(),
            verdict,
            evidence,
        })
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), EvidenceError> {
        if self.cluster_id != *committee.cluster_id() {
            return Err(EvidenceError::WrongCluster(self.cluster_id));
        }
        let is_equal = verify_evidence(&self.evidence, committee)? == self.verdict;
        is_equal.then_some(()).ok_or(EvidenceError::WrongVerdict)
    }
}
