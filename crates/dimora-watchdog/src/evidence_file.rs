//! The form in which evidence leaves the cluster: the signed proof beside its verdict.
//!
//! The verdict is a convenience for readers. Verification recomputes it, and f+1 nodes attest
//! that the proof is the ledger's record, so no field of the file can be altered.

use std::sync::Arc;

use dimora_types::{Attestation, Committee, Digest, Evidence, Proof, Signed};
use serde::{Deserialize, Serialize};

use crate::thresholds::Thresholds;
use crate::verdict::{EvidenceError, Verdict, find_commonest_rule, verify_evidence_with};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    #[serde(rename = "dimora-evidence-1")]
    Version1,
    #[serde(rename = "dimora-evidence-2")]
    Version2,
    #[serde(rename = "dimora-evidence-3")]
    Version3,
}

impl Format {
    fn get_thresholds(self) -> Thresholds {
        match self {
            Self::Version1 | Self::Version2 | Self::Version3 => Thresholds::Version1,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceFile {
    format: Format,
    cluster_id: Digest,
    pub verdict: Verdict,
    pub evidence: Evidence,
    /// Empty before format 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    attestations: Vec<Arc<Signed<Attestation>>>,
}

impl EvidenceFile {
    /// Returns a file of format 2, which [`Self::add_attestation`] turns into one of format 3.
    pub fn new(evidence: Evidence, committee: &Committee) -> Result<Self, EvidenceError> {
        let verdict =
            verify_evidence_with(&evidence, committee, Format::Version2.get_thresholds())?;
        Ok(Self {
            format: Format::Version2,
            cluster_id: *committee.cluster_id(),
            verdict,
            evidence,
            attestations: Vec::new(),
        })
    }

    /// Adds `attestation` if it is valid and from a further node. Returns true once f+1 nodes attest.
    pub fn add_attestation(
        &mut self,
        attestation: Arc<Signed<Attestation>>,
        committee: &Committee,
    ) -> bool {
        self.format = Format::Version3;
        let signer = attestation.signer();
        if let Err(index) = (self.attestations).binary_search_by_key(&signer, |it| it.signer())
            && self.attestations.len() < committee.weak_quorum()
            && *attestation.content() == self.evidence.build_attestation()
            && attestation.verify(committee)
        {
            self.attestations.insert(index, attestation);
        }
        self.attestations.len() == committee.weak_quorum()
    }

    /// Returns true if a verified file is shown to be the ledger's record, and not a selection from it.
    pub fn is_attested(&self) -> bool {
        !self.attestations.is_empty()
    }

    /// Returns true if a verified file rests on a revoked key, whose thief could have made it (T2).
    pub fn needs_revoked_key(&self, committee: &Committee) -> bool {
        let committee = committee.without_revoked_keys();
        if self.is_attested() {
            !self.attestations.iter().all(|it| it.verify(&committee))
        } else {
            self.verify(&committee).is_err()
        }
    }

    /// Returns the verdict to show. That of a format 1 file may name a rule that fewer than f+1
    /// nodes support.
    pub fn verify(&self, committee: &Committee) -> Result<Verdict, EvidenceError> {
        if self.cluster_id != *committee.cluster_id() {
            return Err(EvidenceError::WrongCluster(self.cluster_id));
        }
        let verdict =
            verify_evidence_with(&self.evidence, committee, self.format.get_thresholds())?;
        let mut expected = verdict.clone();
        if let (Format::Version1, Some((_, rule))) =
            (self.format, find_commonest_rule(&verdict.witnesses))
            && matches!(self.evidence.proof, Proof::Complaints(_))
        {
            expected.rule = rule;
        }
        if expected != self.verdict {
            return Err(EvidenceError::WrongVerdict);
        }
        self.check_format(committee).map(|()| verdict)
    }

    fn check_format(&self, committee: &Committee) -> Result<(), EvidenceError> {
        let (_, endorsements) = self.evidence.proof.split_endorsements();
        let has_later_content = match self.format {
            Format::Version1 => !endorsements.is_empty(),
            Format::Version2 => endorsements.iter().any(|it| it.needs_attestations),
            Format::Version3 => return self.check_attestations(&committee.with_all_keys()),
        };
        (!has_later_content && !self.is_attested())
            .then_some(())
            .ok_or(EvidenceError::WrongFormat)
    }

    fn check_attestations(&self, committee: &Committee) -> Result<(), EvidenceError> {
        let required_count = committee.weak_quorum();
        if self.attestations.len() != required_count
            || !(self.attestations).is_sorted_by(|left, right| left.signer() < right.signer())
        {
            return Err(EvidenceError::WrongAttestationCount(required_count));
        }
        let expected = self.evidence.build_attestation();
        for attestation in &self.attestations {
            if !attestation.verify(committee) {
                return Err(EvidenceError::InvalidSignature(attestation.signer()));
            }
            if *attestation.content() != expected {
                return Err(EvidenceError::WrongAttestation(attestation.signer()));
            }
        }
        Ok(())
    }
}
