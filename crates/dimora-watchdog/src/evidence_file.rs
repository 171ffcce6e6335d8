//! The form in which evidence leaves the cluster: the signed proof beside its verdict.
//!
//! The verdict is a convenience for readers. Verification recomputes it, so no field of the file
//! can be altered.

use dimora_types::{Committee, Digest, Evidence, Proof};
use serde::{Deserialize, Serialize};

use crate::verdict::{EvidenceError, Verdict, find_commonest_rule, verify_evidence};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    #[serde(rename = "dimora-evidence-1")]
    Version1,
    #[serde(rename = "dimora-evidence-2")]
    Version2,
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
            format: Format::Version2,
            cluster_id: *committee.cluster_id(),
            verdict,
            evidence,
        })
    }

    /// Returns the verdict to show. That of a format 1 file may name a rule that fewer than f+1
    /// nodes support.
    pub fn verify(&self, committee: &Committee) -> Result<Verdict, EvidenceError> {
        if self.cluster_id != *committee.cluster_id() {
            return Err(EvidenceError::WrongCluster(self.cluster_id));
        }
        let verdict = verify_evidence(&self.evidence, committee)?;
        let mut expected = verdict.clone();
        if let (Format::Version1, Some((_, rule))) =
            (self.format, find_commonest_rule(&verdict.witnesses))
            && matches!(self.evidence.proof, Proof::Complaints(_))
        {
            expected.rule = rule;
        }
        (expected == self.verdict)
            .then_some(verdict)
            .ok_or(EvidenceError::WrongVerdict)
    }
}
