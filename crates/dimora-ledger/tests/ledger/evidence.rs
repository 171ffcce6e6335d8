//! The ledger records why a view ended, and nothing else. Node 0 is the primary of view 0.

use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::testing::derive_test_key;
use dimora_ledger::{ENDORSEMENT_TIMEOUT, UNCONFIRMED_TIMEOUT};
use dimora_types::*;
use dimora_watchdog::{Verdict, verify_evidence};

use crate::authorization::build_evidence;
use crate::fixture::*;

const INVALID: Outcome = Outcome::Failed(RequestFailure::InvalidEvidence);

fn sign_as_node<T: Signable>(fixture: &Fixture, node: u8, content: T) -> Arc<Signed<T>> {
    let key = derive_test_key(Submitter::Node(NodeId(node)));
    Arc::new(Signed::sign(
        content,
        NodeId(node),
        &key,
        fixture.cluster.file.cluster_id(),
    ))
}

pub fn endorse_evidence(fixture: &Fixture, node: u8, evidence: &Evidence) -> Evidence {
    let endorsement = Endorsement {
        needs_attestations: fixture.cluster.rule_version >= RuleVersion::V3,
        ..evidence.build_endorsement()
    };
    evidence.with_endorsement(sign_as_node(fixture, node, endorsement))
}

fn send_evidence(fixture: &mut Fixture, node: u8, evidence: Evidence) -> Outcome {
    let operation = Operation::RecordEvidence(evidence);
    fixture.execute_request(
        fixture
            .cluster
            .sign_request(Submitter::Node(NodeId(node)), &operation),
    )
}

pub fn submit_evidence(fixture: &mut Fixture, node: u8, evidence: &Evidence) -> Outcome {
    send_evidence(fixture, node, endorse_evidence(fixture, node, evidence))
}

fn build_finding(rule: Rule) -> Finding {
    Finding {
        rule,
        measured_ms: 9000,
        transfers_per_s: Vec::new(),
        held_batches: Vec::new(),
        banks: vec![BankId(2)],
    }
}

/// `node` leaves view 0 while it complains under `rule`, and has accepted `evidence` or no proof.
fn submit_finding(
    fixture: &mut Fixture,
    node: u8,
    rule: Rule,
    evidence: Option<&Evidence>,
) -> Outcome {
    let endorsement = Endorsement {
        view: View(0),
        cause: evidence.map(|it| it.proof.get_cause()),
        finding: Some(build_finding(rule)),
        needs_attestations: true,
    };
    let endorsement = sign_as_node(fixture, node, endorsement);
    let no_proof = build_complaints(fixture, &[], rule);
    let evidence = evidence.unwrap_or(&no_proof).with_endorsement(endorsement);
    send_evidence(fixture, node, evidence)
}

fn list_witness_rules(verdict: &Verdict) -> Vec<Rule> {
    verdict.witnesses.iter().map(|it| it.rule).collect()
}

/// The complaints of `nodes` about view 0, at the fixture's time.
pub fn build_complaints(fixture: &Fixture, nodes: &[u8], rule: Rule) -> Evidence {
    let complaint = Complaint {
        view: View(0),
        issued_at: fixture.time,
        finding: build_finding(rule),
    };
    let complaints = nodes
        .iter()
        .map(|node| sign_as_node(fixture, *node, complaint.clone()));
    Evidence {
        view: View(0),
        proof: Proof::Complaints(complaints.collect()),
    }
}

pub fn get_verdict(fixture: &Fixture) -> Option<Verdict> {
    let evidence = fixture.store.evidence.get(&View(0))?;
    Some(verify_evidence(evidence, fixture.cluster.file.committee()).unwrap())
}

/// Executes blocks of view 1 until f+1 endorsements suffice.
pub fn end_view(fixture: &mut Fixture) -> Option<Verdict> {
    fixture.cluster.view = View(1);
    fixture.run_for(UNCONFIRMED_TIMEOUT);
    get_verdict(fixture)
}

#[test]
fn a_primary_cannot_bury_complaints_under_its_own_resignation() {
    let mut fixture = Fixture::new();
    let resignation = build_evidence(&fixture, 0, 0);
    submit_evidence(&mut fixture, 0, &resignation);
    let complaints = build_complaints(&fixture, &[1, 2, 3], Rule::Overtake);
    for node in [1, 2, 3] {
        submit_evidence(&mut fixture, node, &complaints);
        fixture.restart();
    }
    fixture.run_for(ENDORSEMENT_TIMEOUT * 2);
    assert_eq!(get_verdict(&fixture), None, "the view has not ended");
    fixture.cluster.view = View(1);
    fixture.execute_block(Vec::new());
    let verdict = get_verdict(&fixture).unwrap();
    assert_eq!(
        (verdict.rule, verdict.endorsers),
        (Rule::Overtake, [1, 2, 3].map(NodeId).to_vec())
    );
}

#[test]
fn one_node_records_nothing() {
    let mut fixture = Fixture::new();
    let resignation = build_evidence(&fixture, 0, 0);
    let borrowed = endorse_evidence(&fixture, 0, &resignation);
    assert_eq!(send_evidence(&mut fixture, 1, borrowed), INVALID);
    assert_eq!(send_evidence(&mut fixture, 1, resignation.clone()), INVALID);
    let future = build_evidence(&fixture, 4, 0);
    assert_eq!(submit_evidence(&mut fixture, 0, &future), INVALID);
    for _ in 0..3 {
        submit_evidence(&mut fixture, 0, &resignation);
    }
    end_view(&mut fixture);
    assert!(fixture.store.evidence.is_empty());
    fixture.cluster.view = View(40);
    assert_eq!(submit_evidence(&mut fixture, 1, &resignation), INVALID);
}

#[test]
fn stored_complaints_do_not_turn_a_handover_into_a_replacement() {
    let mut fixture = Fixture::new();
    let stored = build_complaints(&fixture, &[1, 2, 3], Rule::Unreachable);
    submit_evidence(&mut fixture, 3, &stored);
    fixture.advance_time(Duration::from_secs(600));
    let resignation = build_evidence(&fixture, 0, 0);
    for node in [0, 1] {
        submit_evidence(&mut fixture, node, &resignation);
    }
    assert_eq!(end_view(&mut fixture).unwrap().rule, Rule::Handover);
}

/// Node 2 was cut off and complained, and then followed the votes for the handover.
#[test]
fn stored_complaints_and_a_follower_do_not_outweigh_a_handover() {
    let mut fixture = Fixture::new();
    let stored = build_complaints(&fixture, &[1, 2, 3], Rule::NoProgress);
    submit_evidence(&mut fixture, 3, &stored);
    submit_finding(&mut fixture, 2, Rule::Unreachable, None);
    let resignation = build_evidence(&fixture, 0, 0);
    for node in [0, 1] {
        submit_evidence(&mut fixture, node, &resignation);
    }
    assert_eq!(end_view(&mut fixture).unwrap().rule, Rule::Handover);
}

#[test]
fn stored_complaints_do_not_displace_live_ones() {
    for order in [[0, 1], [1, 0]] {
        let mut fixture = Fixture::new();
        let stored = build_complaints(&fixture, &[0, 1, 2], Rule::Unreachable);
        fixture.advance_time(Duration::from_secs(600));
        let (time, live) = (
            fixture.time,
            build_complaints(&fixture, &[1, 2, 3], Rule::Lag),
        );
        for node in order {
            submit_evidence(&mut fixture, node, if node == 0 { &stored } else { &live });
        }
        let verdict = end_view(&mut fixture).unwrap();
        assert_eq!(
            (verdict.rule, verdict.time, verdict.witnesses.len()),
            (Rule::Lag, Some(time), 3)
        );
    }
}

/// Node 3 is hostile, and node 2 has followed the votes for a handover that only node 0 endorses. In
/// the control, node 2 has itself heard the complaints of a quorum.
#[test]
fn only_nodes_that_heard_a_quorum_confirm_complaints_as_the_cause() {
    for has_heard_quorum in [false, true] {
        let mut fixture = Fixture::new();
        let handover = build_evidence(&fixture, 0, 0);
        let complaints = build_complaints(&fixture, &[1, 2, 3], Rule::NoProgress);
        submit_evidence(&mut fixture, 0, &handover);
        submit_finding(&mut fixture, 3, Rule::Lag, Some(&complaints));
        let accepted = has_heard_quorum.then_some(&complaints);
        submit_finding(&mut fixture, 2, Rule::Unreachable, accepted);
        let verdict = end_view(&mut fixture).unwrap();
        let expected = match has_heard_quorum {
            true => (Rule::NoProgress, None, vec![Rule::NoProgress; 3]),
            false => (
                Rule::Unconfirmed,
                Some(Rule::Handover),
                vec![Rule::Unreachable, Rule::Lag],
            ),
        };
        let rules = list_witness_rules(&verdict);
        assert_eq!((verdict.rule, verdict.primary_statement, rules), expected);
    }
}

/// The next primary orders only two submissions before the timeout. The control orders all at once.
#[test]
fn a_successor_that_withholds_endorsements_records_no_stored_complaint() {
    for is_withheld in [true, false] {
        let mut fixture = Fixture::new();
        let stored = build_complaints(&fixture, &[1, 2, 3], Rule::NoProgress);
        let handover = build_evidence(&fixture, 0, 0);
        submit_finding(&mut fixture, 1, Rule::Lag, Some(&stored));
        submit_finding(&mut fixture, 2, Rule::Unreachable, None);
        if is_withheld {
            end_view(&mut fixture);
        }
        for node in [0, 3] {
            submit_evidence(&mut fixture, node, &handover);
        }
        let verdict = end_view(&mut fixture).unwrap();
        let expected = match is_withheld {
            true => Rule::Unconfirmed,
            false => Rule::Handover,
        };
        assert_eq!(
            (verdict.rule, list_witness_rules(&verdict)),
            (expected, vec![Rule::Lag, Rule::Unreachable])
        );
    }
}

/// The last finding arrives after a quorum has endorsed the handover. One finding proves nothing.
#[test]
fn a_handover_is_recorded_with_the_findings_of_f_plus_1_nodes() {
    for (is_complaining, witness_count, banks) in [(true, 2, vec![BankId(2)]), (false, 0, vec![])] {
        let mut fixture = Fixture::new();
        fixture.cluster.view = View(1);
        let handover = build_evidence(&fixture, 0, 0);
        submit_evidence(&mut fixture, 0, &handover);
        submit_evidence(&mut fixture, 1, &handover);
        submit_finding(&mut fixture, 2, Rule::Lag, Some(&handover));
        match is_complaining {
            true => submit_finding(&mut fixture, 3, Rule::Lag, Some(&handover)),
            false => submit_evidence(&mut fixture, 3, &handover),
        };
        let verdict = get_verdict(&fixture).unwrap();
        assert_eq!(
            (verdict.rule, verdict.witnesses.len(), verdict.banks),
            (Rule::Handover, witness_count, banks)
        );
    }
}

#[test]
fn a_node_that_joined_the_votes_endorses_only_its_own_finding() {
    let mut fixture = Fixture::new();
    let [all, own] =
        [&[0, 1, 2][..], &[2]].map(|nodes| build_complaints(&fixture, nodes, Rule::Lag));
    submit_finding(&mut fixture, 1, Rule::Lag, Some(&all));
    assert_eq!(end_view(&mut fixture), None);
    for node in [2, 3] {
        assert_eq!(submit_evidence(&mut fixture, node, &own), INVALID);
    }
    submit_finding(&mut fixture, 2, Rule::Lag, None);
    let verdict = get_verdict(&fixture).unwrap();
    assert_eq!(
        (verdict.rule, verdict.witnesses.len(), verdict.banks),
        (Rule::Unconfirmed, 2, vec![BankId(2)])
    );
}

#[test]
fn a_primary_cannot_split_the_endorsements_among_its_own_statements() {
    let mut fixture = Fixture::new();
    let [most_severe, other] = [
        ResignationReason::StaleTime,
        ResignationReason::OldRuleVersion,
    ]
    .map(|reason| {
        let view = View(0);
        let resignation = sign_as_node(&fixture, 0, ForcedResignation { view, reason });
        let proof = Proof::Resignation(resignation);
        Evidence { view, proof }
    });
    let handover = build_evidence(&fixture, 0, 0);
    for (node, evidence) in [(1, handover), (2, most_severe), (3, other)] {
        submit_evidence(&mut fixture, node, &evidence);
    }
    let verdict = end_view(&mut fixture).unwrap();
    assert_eq!(
        (verdict.resignation_reason, verdict.endorsers.len()),
        (Some(ResignationReason::StaleTime), 3)
    );
}

#[test]
fn endorsements_of_a_handover_do_not_count_for_complaints() {
    let mut fixture = Fixture::new();
    let stored = build_complaints(&fixture, &[1, 2, 3], Rule::Unreachable);
    let handover = build_evidence(&fixture, 0, 0);
    submit_evidence(&mut fixture, 3, &stored);
    submit_evidence(&mut fixture, 1, &handover);
    assert_eq!(end_view(&mut fixture), None);
}

#[test]
fn a_block_verifies_no_more_evidence_of_a_node_after_two_failures() {
    let mut fixture = Fixture::new();
    let sign_submission = |node, evidence: &Evidence| {
        let operation = Operation::RecordEvidence(endorse_evidence(&fixture, node, evidence));
        (fixture.cluster).sign_request(Submitter::Node(NodeId(node)), &operation)
    };
    let [first, second] = [1, 2].map(|signer| build_evidence(&fixture, 0, signer));
    let valid = build_evidence(&fixture, 0, 0);
    let submissions = [
        (1, &first),
        (1, &second),
        (1, &valid),
        (2, &first),
        (2, &valid),
    ];
    let requests = submissions.map(|(node, evidence)| sign_submission(node, evidence));
    assert_eq!(
        fixture.execute_block(requests.to_vec()),
        [
            INVALID,
            INVALID,
            INVALID,
            INVALID,
            Outcome::EvidenceRecorded
        ]
    );
}

/// The second endorsement of the complaints arrives after an outage, or after two primaries have
/// each withheld it for as long as P3 allows.
#[test]
fn a_delayed_endorsement_still_confirms_the_cause() {
    for is_outage in [true, false] {
        let mut fixture = Fixture::new();
        let complaints = build_complaints(&fixture, &[1, 2, 3], Rule::Lag);
        fixture.cluster.view = View(1);
        submit_finding(&mut fixture, 1, Rule::Lag, Some(&complaints));
        submit_finding(&mut fixture, 2, Rule::Lag, None);
        for view in [1, 2] {
            if is_outage {
                fixture.advance_time(Duration::from_secs(60));
                fixture.execute_block(Vec::new());
            } else {
                fixture.cluster.view = View(view);
                fixture.run_for(Duration::from_secs(31));
            }
            fixture.restart();
        }
        submit_finding(&mut fixture, 3, Rule::Lag, Some(&complaints));
        assert_eq!(get_verdict(&fixture).unwrap().rule, Rule::Lag);
    }
}
