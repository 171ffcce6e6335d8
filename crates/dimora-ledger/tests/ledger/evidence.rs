//! The ledger records why a view ended, and nothing else. Node 0 is the primary of view 0.

use std::sync::Arc;
use std::time::Duration;

use dimora_ledger::ENDORSEMENT_TIMEOUT;
use dimora_ledger::testing::derive_test_key;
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
    evidence.with_endorsement(sign_as_node(fixture, node, evidence.build_endorsement()))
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

/// The complaints of `nodes` about view 0, at the fixture's time.
pub fn build_complaints(fixture: &Fixture, nodes: &[u8], rule: Rule) -> Evidence {
    let finding = Finding {
        rule,
        measured_ms: 9000,
        transfers_per_s: Vec::new(),
        held_batches: Vec::new(),
        banks: Vec::new(),
    };
    let complaint = Complaint {
        view: View(0),
        issued_at: fixture.time,
        finding,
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
    fixture.run_for(ENDORSEMENT_TIMEOUT);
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
    let own = build_complaints(&fixture, &[2], Rule::Unreachable);
    submit_evidence(&mut fixture, 2, &own);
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

#[test]
fn a_node_that_joined_the_votes_endorses_with_its_own_complaint() {
    let mut fixture = Fixture::new();
    let [all, own] =
        [&[0, 1, 2][..], &[2]].map(|nodes| build_complaints(&fixture, nodes, Rule::Lag));
    submit_evidence(&mut fixture, 1, &all);
    assert_eq!(end_view(&mut fixture), None);
    assert_eq!(submit_evidence(&mut fixture, 3, &own), INVALID);
    submit_evidence(&mut fixture, 2, &own);
    assert_eq!(
        get_verdict(&fixture).unwrap().endorsers,
        [NodeId(1), NodeId(2)]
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
