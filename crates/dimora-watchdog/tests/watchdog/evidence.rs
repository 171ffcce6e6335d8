use std::sync::Arc;

use dimora_types::*;
use dimora_watchdog::{EvidenceError, EvidenceFile, explain_verdict, verify_evidence};

use crate::observer::{create_committee, create_key};

const VIEW: View = View(2);

fn sign_as<T: Signable>(node: u8, content: T) -> Arc<Signed<T>> {
    let cluster_id = *create_committee().cluster_id();
    Arc::new(Signed::sign(
        content,
        NodeId(node),
        &create_key(NodeId(node)),
        &cluster_id,
    ))
}

fn create_complaint(
    node: u8,
    rule: Rule,
    measured_ms: u64,
    banks: &[u32],
) -> Arc<Signed<Complaint>> {
    let finding = Finding {
        rule,
        measured_ms,
        transfers_per_s: vec![900, 1000, 1010],
        held_batches: vec![HeldBatch {
            lane: NodeId(4),
            height: 9,
            delay_ms: 1100,
        }],
        banks: banks.iter().copied().map(BankId).collect(),
    };
    sign_as(
        node,
        Complaint {
            view: VIEW,
            issued_at: Timestamp(u64::from(node)),
            finding,
        },
    )
}

/// Five correct complaints, and four that name another rule and another bank.
fn create_complaints() -> Vec<Arc<Signed<Complaint>>> {
    let correct = (0..5).map(|node| create_complaint(node, Rule::Overtake, 1020, &[1900, 3]));
    correct
        .chain((5..9).map(|node| create_complaint(node, Rule::Lag, 9000, &[7, 7, 3])))
        .collect()
}

fn wrap_complaints(complaints: Vec<Arc<Signed<Complaint>>>) -> Evidence {
    Evidence {
        view: VIEW,
        proof: Proof::Complaints(complaints),
    }
}

#[test]
fn hostile_complaints_change_neither_the_rule_nor_the_banks() {
    let verdict =
        verify_evidence(&wrap_complaints(create_complaints()), &create_committee()).unwrap();
    assert_eq!(
        (verdict.old_primary, verdict.new_primary),
        (NodeId(2), NodeId(3))
    );
    assert_eq!(verdict.rule, Rule::Overtake);
    assert_eq!(verdict.banks, [BankId(1900), BankId(3)]);
    let text = explain_verdict(&verdict, |bank| format!("bank-{bank}"));
    assert!(text.contains("node 2 was replaced") && text.contains("first: bank-1900, bank-3."));
}

#[test]
fn complaints_must_be_distinct_sufficient_and_substantiated() {
    let verify = |complaints| verify_evidence(&wrap_complaints(complaints), &create_committee());
    let mut complaints = create_complaints();
    complaints.pop();
    let expected = EvidenceError::TooFewComplaints {
        found: 8,
        required: 9,
    };
    assert_eq!(verify(complaints.clone()), Err(expected));
    complaints.push(complaints[0].clone());
    assert_eq!(
        verify(complaints),
        Err(EvidenceError::DuplicateSigner(NodeId(0)))
    );
    let below_threshold = (0..9).map(|node| create_complaint(node, Rule::RequestAge, 4999, &[]));
    let expected = EvidenceError::TooFewViolations {
        found: 0,
        required: 5,
    };
    assert_eq!(verify(below_threshold.collect()), Err(expected));
}

#[test]
fn every_altered_byte_fails_verification() {
    let committee = create_committee();
    let bytes = encode(&wrap_complaints(create_complaints()));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let is_valid = decode::<Evidence>(&altered)
            .is_ok_and(|evidence| verify_evidence(&evidence, &committee).is_ok());
        assert!(!is_valid, "byte {index}");
    }
}

#[test]
fn a_proof_must_come_from_the_masters_primary() {
    let committee = create_committee();
    let verify =
        |proof| verify_evidence(&Evidence { view: VIEW, proof }, &committee).map(|v| v.rule);
    let propose = |node, instance, lane_height| {
        let mut cut = Cut::genesis(13);
        cut.0[0].height = lane_height;
        let (instance, view) = (InstanceId(instance), VIEW.into());
        sign_as(
            node,
            Proposal {
                rule_version: RuleVersion::V1,
                instance,
                view,
                parent: Tip::GENESIS,
                cut,
                time: None,
            },
        )
    };
    let verify_pair = |first, second| verify(Proof::Misbehavior { first, second });
    let not_primary = || {
        Err(EvidenceError::NotPrimary {
            signer: NodeId(3),
            primary: NodeId(2),
        })
    };
    assert_eq!(
        verify_pair(propose(2, 0, 1), propose(2, 0, 2)),
        Ok(Rule::Misbehavior)
    );
    assert_eq!(
        verify_pair(propose(2, 0, 1), propose(2, 0, 1)),
        Err(EvidenceError::NoContradiction)
    );
    assert_eq!(
        verify_pair(propose(2, 1, 1), propose(2, 1, 2)),
        Err(EvidenceError::NoContradiction)
    );
    assert_eq!(
        verify_pair(propose(2, 0, 1), propose(3, 0, 2)),
        not_primary()
    );
    let resign = |node| verify(Proof::Handover(sign_as(node, Resignation { view: VIEW })));
    assert_eq!(resign(2), Ok(Rule::Handover));
    assert_eq!(resign(3), not_primary());
}

/// Five correct complaints under two rules, and four under a third.
fn create_split_complaints() -> Evidence {
    let rules = [
        [Rule::Lag; 3].as_slice(),
        &[Rule::Overtake; 2],
        &[Rule::Unreachable; 4],
    ]
    .concat();
    let complaints = (0..)
        .zip(rules)
        .map(|(node, rule)| create_complaint(node, rule, 9000, &[]));
    wrap_complaints(complaints.collect())
}

#[test]
fn f_complaints_do_not_choose_the_rule() {
    let verdict = verify_evidence(&create_split_complaints(), &create_committee());
    assert_eq!(verdict.unwrap().rule, Rule::Mixed);
}

#[test]
fn a_format_1_file_with_a_plurality_rule_verifies_and_shows_none() {
    let committee = create_committee();
    let file = EvidenceFile::new(create_split_complaints(), &committee).unwrap();
    let verify = |format: &str, rule: &str| {
        let mut json = serde_json::to_value(&file).unwrap();
        (json["format"], json["verdict"]["rule"]) = (format.into(), rule.into());
        let file: EvidenceFile = serde_json::from_value(json).unwrap();
        file.verify(&committee).map(|verdict| verdict.rule)
    };
    assert_eq!(verify("dimora-evidence-1", "unreachable"), Ok(Rule::Mixed));
    assert_eq!(
        verify("dimora-evidence-1", "lag"),
        Err(EvidenceError::WrongVerdict)
    );
    assert_eq!(
        verify("dimora-evidence-2", "unreachable"),
        Err(EvidenceError::WrongVerdict)
    );
}

#[test]
fn endorsements_must_come_from_f_plus_1_nodes_and_name_the_cause() {
    let reason = ResignationReason::StaleTime;
    let resignation = Proof::Resignation(sign_as(2, ForcedResignation { view: VIEW, reason }));
    let endorse = |proof: &Proof, nodes: &[u8], cause| {
        let endorsements = nodes.iter().map(|node| {
            sign_as(
                *node,
                Endorsement {
                    view: VIEW,
                    cause: Some(cause),
                    finding: None,
                    needs_attestations: true,
                },
            )
        });
        Proof::Endorsed {
            proof: Box::new(proof.clone()),
            endorsements: endorsements.collect(),
        }
    };
    let verify = |proof| verify_evidence(&Evidence { view: VIEW, proof }, &create_committee());
    let cause = Cause::Resignation(reason);
    let valid = endorse(&resignation, &[0, 1, 2, 3, 4], cause);
    let verdict = verify(valid.clone()).unwrap();
    assert_eq!(
        (verdict.resignation_reason, verdict.endorsers.len()),
        (Some(reason), 5)
    );
    let nested = endorse(&valid, &[0, 1, 2, 3, 4], cause);
    assert!(decode::<Proof>(&encode(&valid)).is_ok() && decode::<Proof>(&encode(&nested)).is_err());
    for proof in [
        nested,
        endorse(&resignation, &[0, 1, 2, 3], cause),
        endorse(&resignation, &[0, 1, 2, 3, 3], cause),
        endorse(&resignation, &[0, 1, 2, 3, 4], Cause::Misbehavior),
        endorse(&resignation, &[0, 1, 2, 3, 4], Cause::Complaints),
    ] {
        assert!(verify(proof).is_err());
    }
}

#[test]
fn findings_alone_name_no_cause_and_admit_no_stored_complaints() {
    let verify = |complaints, finding_count| {
        let endorsements = (0..finding_count).map(|node| {
            let complaint = create_complaint(node, Rule::Lag, 9000, &[7]);
            let endorsement = Endorsement {
                view: VIEW,
                cause: None,
                finding: Some(complaint.finding.clone()),
                needs_attestations: true,
            };
            sign_as(node, endorsement)
        });
        let proof = Proof::Endorsed {
            proof: Box::new(Proof::Complaints(complaints)),
            endorsements: endorsements.collect(),
        };
        verify_evidence(&Evidence { view: VIEW, proof }, &create_committee())
    };
    let verdict = verify(Vec::new(), 5).unwrap();
    let text = explain_verdict(&verdict, |bank| bank.to_string());
    assert!(
        !text.contains("replaced") && text.contains("5 nodes were complaining"),
        "{text}"
    );
    assert_eq!(
        (verdict.rule, verdict.banks),
        (Rule::Unconfirmed, vec![BankId(7)])
    );
    let stored = (0..9).map(|node| create_complaint(node, Rule::Unreachable, 9000, &[]));
    let error = || {
        Err(EvidenceError::TooFewEndorsements {
            found: 0,
            required: 5,
        })
    };
    assert_eq!(verify(stored.collect(), 5), error());
    assert_eq!(verify(Vec::new(), 4), error());
}

#[test]
fn only_two_different_new_views_of_the_master_are_misbehavior() {
    let announce = |instance, lock_height| {
        let (instance, view) = (InstanceId(instance), VIEW.into());
        let lock_rank = (InstanceView::default(), lock_height);
        let view_change = ViewChange {
            instance,
            view,
            lock_rank,
            certified_heights: Vec::new(),
        };
        sign_as(
            2,
            NewView {
                instance,
                view,
                view_changes: vec![sign_as(5, view_change)],
                base: None,
            },
        )
    };
    let verify = |first, second| {
        let evidence = Evidence {
            view: VIEW,
            proof: Proof::ConflictingNewViews { first, second },
        };
        let evidence = serde_json::from_str(&serde_json::to_string(&evidence).unwrap()).unwrap();
        verify_evidence(&evidence, &create_committee()).map(|verdict| verdict.rule)
    };
    assert_eq!(
        verify(announce(0, 1), announce(0, 2)),
        Ok(Rule::Misbehavior)
    );
    assert_eq!(
        verify(announce(0, 1), announce(0, 1)),
        Err(EvidenceError::NoConflict)
    );
    assert_eq!(
        verify(announce(0, 1), announce(1, 2)),
        Err(EvidenceError::NoConflict)
    );
}

/// Returns evidence with the complaints and the endorsements of `node_count` nodes.
fn create_record(node_count: u8, measured_ms: u64) -> Evidence {
    let complaints =
        (0..node_count).map(|node| create_complaint(node, Rule::Lag, measured_ms, &[7]));
    let (view, proof) = (VIEW, Proof::Complaints(complaints.collect()));
    let endorsement = Evidence {
        view,
        proof: proof.clone(),
    }
    .build_endorsement();
    let proof = Proof::Endorsed {
        proof: Box::new(proof),
        endorsements: (0..node_count)
            .map(|node| sign_as(node, endorsement.clone()))
            .collect(),
    };
    Evidence { view, proof }
}

#[test]
fn no_selection_of_signed_messages_passes_for_the_ledgers_record() {
    let committee = create_committee();
    let (node_count, quorum) = (committee.node_count() as u8, committee.quorum() as u8);
    let mut file = EvidenceFile::new(create_record(node_count, 9000), &committee).unwrap();
    for node in (0..node_count).rev() {
        file.add_attestation(sign_as(node, file.evidence.build_attestation()), &committee);
    }
    let genuine = serde_json::to_value(&file).unwrap();
    let is_valid = |json: &serde_json::Value| {
        let file: EvidenceFile = serde_json::from_value(json.clone()).unwrap();
        file.verify(&committee).is_ok()
    };
    assert!(is_valid(&genuine));
    // Fewer nodes, and other complaints of the same view.
    for evidence in [create_record(quorum, 9000), create_record(node_count, 8000)] {
        let mut json =
            serde_json::to_value(EvidenceFile::new(evidence, &committee).unwrap()).unwrap();
        for attestations in [serde_json::json!([]), genuine["attestations"].clone()] {
            json["attestations"] = attestations;
            for version in 1..=3 {
                json["format"] = format!("dimora-evidence-{version}").into();
                assert!(!is_valid(&json), "format {version}");
            }
        }
    }
}
