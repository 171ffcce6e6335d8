//! Verifies evidence and recomputes the verdict from the signed measurements alone (R5).
//!
//! Up to f complaints are lies. So a complaint counts only if its measurement reaches its rule's
//! threshold, and the rule and every figure and bank in the verdict is backed by f+1 complaints, of which at
//! least one is correct. The verdict shows a shortfall, not intent.
//!
//! Endorsed evidence names its cause only if f+1 nodes endorse that cause. Beside any other cause
//! than complaints, it lists the nodes that were complaining as they left, if they are f+1.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dimora_types::{
    BankId, Committee, Complaint, Digest, Endorsement, Evidence, Finding, InstanceId, NodeId,
    Proof, ResignationReason, Rule, Signed, Timestamp, View, are_contradictory,
};
use serde::{Deserialize, Serialize};

use crate::thresholds::Thresholds;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the signature of node {0} is not valid in this cluster")]
    InvalidSignature(NodeId),
    #[error("node {signer} signed for view {found}, but the evidence is for view {expected}")]
    WrongView {
        signer: NodeId,
        found: View,
        expected: View,
    },
    #[error("node {0} complains more than once")]
    DuplicateSigner(NodeId),
    #[error("a replacement needs {required} complaints, and the evidence has {found}")]
    TooFewComplaints { found: usize, required: usize },
    #[error("{found} measurements reach the threshold of their rule, and {required} are required")]
    TooFewViolations { found: usize, required: usize },
    #[error("the signer is node {signer}, but the master's primary was node {primary}")]
    NotPrimary { signer: NodeId, primary: NodeId },
    #[error("the proposals are not contradictory proposals of the master instance")]
    NoContradiction,
    #[error("the new-view messages are not two different ones of the master for one view")]
    NoConflict,
    #[error("node {0} endorses more than once")]
    DuplicateEndorser(NodeId),
    #[error("{found} nodes endorse the evidence, and {required} are required")]
    TooFewEndorsements { found: usize, required: usize },
    #[error("an endorsed proof holds another one")]
    NestedEndorsement,
    #[error("the evidence belongs to another cluster, {0}")]
    WrongCluster(Digest),
    #[error("the stated verdict is not the one that follows from the signed messages")]
    WrongVerdict,
    #[error("the file's format is not that of its content")]
    WrongFormat,
    #[error("the file needs the attestations of exactly {0} nodes, in ascending order")]
    WrongAttestationCount(usize),
    #[error("the signed messages are not those that node {0} attests to be the ledger's record")]
    WrongAttestation(NodeId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Verdict {
    pub view: View,
    pub old_primary: NodeId,
    pub new_primary: NodeId,
    /// For complaints, the rule under which most nodes complained, if at least f+1 did.
    pub rule: Rule,
    /// The median of the complaints' wall clocks. A proof has none.
    pub time: Option<Timestamp>,
    /// Ordered by node. Unless complaints ended the view, the nodes that were complaining at its end.
    pub witnesses: Vec<Witness>,
    /// The lanes on which f+1 nodes saw a batch held.
    pub lanes: Vec<NodeId>,
    /// The banks that f+1 nodes name, worst first.
    pub banks: Vec<BankId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resignation_reason: Option<ResignationReason>,
    /// The nodes that left the view for this cause, or for a less severe statement of the primary.
    /// Without them the evidence shows only that the view could have been ended for it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endorsers: Vec<NodeId>,
    /// Under [`Rule::Unconfirmed`], the most severe statement that the primary signed for the view.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub primary_statement: Option<Rule>,
}

/// The summary of one complaint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Witness {
    pub node: NodeId,
    pub rule: Rule,
    pub measured_ms: u64,
    pub max_batch_delay_ms: u64,
    pub master_transfers_per_s: u64,
    pub best_backup_transfers_per_s: u64,
}

/// Verifies evidence of the current rule version.
pub fn verify_evidence(
    evidence: &Evidence,
    committee: &Committee,
) -> Result<Verdict, EvidenceError> {
    verify_evidence_with(evidence, committee, Thresholds::CURRENT)
}

pub fn verify_evidence_with(
    evidence: &Evidence,
    committee: &Committee,
    thresholds: Thresholds,
) -> Result<Verdict, EvidenceError> {
    let committee = &*committee.at_view(evidence.view);
    let view = evidence.view;
    let primary = committee.get_master_primary(view);
    let mut verdict = Verdict {
        view,
        old_primary: primary,
        new_primary: committee.get_master_primary(view.next()),
        rule: Rule::Misbehavior,
        time: None,
        witnesses: Vec::new(),
        lanes: Vec::new(),
        banks: Vec::new(),
        resignation_reason: None,
        endorsers: Vec::new(),
        primary_statement: None,
    };
    let check_primary = |signer| {
        (signer == primary)
            .then_some(())
            .ok_or(EvidenceError::NotPrimary { signer, primary })
    };
    let (proof, endorsements) = evidence.proof.split_endorsements();
    let is_endorsed = matches!(evidence.proof, Proof::Endorsed { .. });
    verdict.endorsers = find_endorsers(evidence, endorsements, committee)?;
    let found = verdict.endorsers.len();
    let required = committee.weak_quorum();
    let is_unconfirmed = is_endorsed && found < required;
    match proof {
        // Nothing shows when these complaints were live, so none may be present.
        Proof::Complaints(complaints) if is_unconfirmed => {
            if !complaints.is_empty() {
                return Err(EvidenceError::TooFewEndorsements { found, required });
            }
        }
        Proof::Complaints(complaints) => {
            judge_complaints(complaints, committee, thresholds, &mut verdict)?
        }
        Proof::Misbehavior { first, second } => {
            for proposal in [first, second] {
                check_message(proposal, proposal.view.master, view, committee)?;
                check_primary(proposal.signer())?;
            }
            if first.instance != InstanceId::MASTER || !are_contradictory(first, second) {
                return Err(EvidenceError::NoContradiction);
            }
        }
        Proof::Handover(resignation) => {
            check_message(resignation, resignation.view, view, committee)?;
            check_primary(resignation.signer())?;
            verdict.rule = Rule::Handover;
        }
        Proof::Resignation(resignation) => {
            check_message(resignation, resignation.view, view, committee)?;
            check_primary(resignation.signer())?;
            verdict.rule = Rule::Resignation;
            verdict.resignation_reason = Some(resignation.reason);
        }
        Proof::ConflictingNewViews { first, second } => {
            for message in [first, second] {
                check_message(message, message.view.master, view, committee)?;
                check_primary(message.signer())?;
            }
            let is_conflict = [first.instance, second.instance] == [InstanceId::MASTER; 2]
                && first.view == second.view
                && first.digest() != second.digest();
            if !is_conflict {
                return Err(EvidenceError::NoConflict);
            }
        }
        Proof::Endorsed { .. } => return Err(EvidenceError::NestedEndorsement),
    }
    if verdict.witnesses.is_empty() {
        let findings = endorsements
            .iter()
            .filter_map(|it| Some((it.signer(), it.content().finding.as_ref()?)));
        // At most f findings may all be false, so they are left out.
        let has_findings =
            add_findings(findings.collect(), committee, thresholds, &mut verdict).is_ok();
        if is_unconfirmed && !has_findings {
            return Err(EvidenceError::TooFewEndorsements { found, required });
        }
    }
    if is_unconfirmed {
        let is_statement = !matches!(proof, Proof::Complaints(_));
        verdict.primary_statement = is_statement.then_some(verdict.rule);
        verdict.rule = Rule::Unconfirmed;
    }
    Ok(verdict)
}

/// Checks all `endorsements`, and returns the signers of those that support the evidence's cause.
fn find_endorsers(
    evidence: &Evidence,
    endorsements: &[Arc<Signed<Endorsement>>],
    committee: &Committee,
) -> Result<Vec<NodeId>, EvidenceError> {
    let mut by_signer = BTreeMap::new();
    for endorsement in endorsements {
        check_message(endorsement, endorsement.view, evidence.view, committee)?;
        if by_signer
            .insert(endorsement.signer(), endorsement)
            .is_some()
        {
            return Err(EvidenceError::DuplicateEndorser(endorsement.signer()));
        }
    }
    by_signer.retain(|_, endorsement| endorsement.supports(evidence.proof.get_cause()));
    Ok(by_signer.into_keys().collect())
}

/// Returns the rule under which most `witnesses` complained, and their number.
pub(crate) fn find_commonest_rule(witnesses: &[Witness]) -> Option<(usize, Rule)> {
    let count_rule = |rule| witnesses.iter().filter(|other| other.rule == rule).count();
    let rules = witnesses.iter().map(|witness| witness.rule);
    rules.map(|rule| (count_rule(rule), rule)).max()
}

fn check_message<T>(
    message: &Signed<T>,
    found: View,
    expected: View,
    committee: &Committee,
) -> Result<(), EvidenceError> {
    let signer = message.signer();
    if !message.verify(committee) {
        return Err(EvidenceError::InvalidSignature(signer));
    }
    (found == expected)
        .then_some(())
        .ok_or(EvidenceError::WrongView {
            signer,
            found,
            expected,
        })
}

fn judge_complaints(
    complaints: &[Arc<Signed<Complaint>>],
    committee: &Committee,
    thresholds: Thresholds,
    verdict: &mut Verdict,
) -> Result<(), EvidenceError> {
    let mut by_signer = BTreeMap::new();
    for complaint in complaints {
        check_message(complaint, complaint.view, verdict.view, committee)?;
        if by_signer
            .insert(complaint.signer(), &complaint.content().finding)
            .is_some()
        {
            return Err(EvidenceError::DuplicateSigner(complaint.signer()));
        }
    }
    let found = by_signer.len();
    let required = committee.quorum();
    if found < required {
        return Err(EvidenceError::TooFewComplaints { found, required });
    }
    add_findings(by_signer, committee, thresholds, verdict)?;
    let mut times: Vec<_> = complaints
        .iter()
        .map(|complaint| complaint.issued_at)
        .collect();
    times.sort();
    verdict.time = Some(times[times.len() / 2]);
    verdict.rule = match find_commonest_rule(&verdict.witnesses) {
        Some((count, rule)) if count >= committee.weak_quorum() => rule,
        _ => Rule::Mixed,
    };
    Ok(())
}

/// Sets the witnesses, banks and lanes of `verdict`, if f+1 findings reach their rule's threshold.
fn add_findings(
    mut by_signer: BTreeMap<NodeId, &Finding>,
    committee: &Committee,
    thresholds: Thresholds,
    verdict: &mut Verdict,
) -> Result<(), EvidenceError> {
    by_signer.retain(|_, finding| thresholds.is_violation(finding));
    let found = by_signer.len();
    let required = committee.weak_quorum();
    if found < required {
        return Err(EvidenceError::TooFewViolations { found, required });
    }
    let banks = (by_signer.values()).map(|finding| finding.banks.iter().copied());
    verdict.banks = merge_rankings(banks, required);
    let lanes = (by_signer.values()).map(|finding| finding.held_batches.iter().map(|it| it.lane));
    verdict.lanes = merge_rankings(lanes, required);
    verdict.lanes.sort();
    verdict.witnesses = by_signer
        .iter()
        .map(|(node, finding)| summarize_finding(*node, finding))
        .collect();
    Ok(())
}

/// Returns the items that `required` rankings contain, ordered by their `required`-th best index.
/// The other rankings can neither add an item nor push one back.
fn merge_rankings<T: Copy + Ord>(
    rankings: impl Iterator<Item = impl Iterator<Item = T>>,
    required: usize,
) -> Vec<T> {
    let mut indices: BTreeMap<T, Vec<usize>> = BTreeMap::new();
    for ranking in rankings {
        let mut seen = BTreeSet::new();
        for (index, item) in ranking.filter(|item| seen.insert(*item)).enumerate() {
            indices.entry(item).or_default().push(index);
        }
    }
    let mut ranked: Vec<_> = indices
        .into_iter()
        .filter_map(|(item, mut indices)| {
            indices.sort_unstable();
            Some((*indices.get(required - 1)?, Reverse(indices.len()), item))
        })
        .collect();
    ranked.sort();
    ranked.into_iter().map(|(_, _, item)| item).collect()
}

fn summarize_finding(node: NodeId, finding: &Finding) -> Witness {
    let mut rates = finding.transfers_per_s.iter().copied();
    Witness {
        node,
        rule: finding.rule,
        measured_ms: finding.measured_ms,
        max_batch_delay_ms: finding
            .held_batches
            .iter()
            .map(|batch| batch.delay_ms)
            .max()
            .unwrap_or(0),
        master_transfers_per_s: rates.next().unwrap_or(0),
        best_backup_transfers_per_s: rates.max().unwrap_or(0),
    }
}
