//! The migration of the state at the first block of rule version 2.

use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::accounts::history::{get_history, hash_entries};
use crate::authorization::build_evidence;
use crate::evidence::{build_complaints, end_view, submit_evidence};
use crate::fixture::*;

#[test]
fn a_restart_before_the_upgrade_changes_no_later_hash() {
    let [running, restarted] = [false, true].map(|restarts| {
        let mut fixture = Fixture::with_version_1();
        for (payer, id) in [(3, 9), (1, 5), (3, 2), (1, 7)] {
            let transfer = Transfer {
                is_two_phase: true,
                ..fixture.build_transfer(id, 2, 10)
            };
            fixture.send_transfer(payer, &transfer);
        }
        if restarts {
            fixture.restart();
        }
        fixture.cluster.rule_version = RuleVersion::V2;
        fixture.send_transfer(1, &fixture.build_transfer(1, 2, 10));
        let history = get_history(&fixture, 2);
        assert_eq!((history.uncovered_count, history.entry_count), (4, 5));
        assert_eq!(
            history.hash,
            hash_entries(Digest::default(), &fixture.get_entries(2)[4..])
        );
        fixture.ledger.state_hash()
    });
    assert_eq!(running, restarted);
}

#[test]
fn a_resend_is_compared_by_the_fingerprint_of_its_record() {
    let mut fixture = Fixture::with_version_1();
    let [old, new] = [1, 2].map(|id| Transfer {
        reference: "invoice".parse().unwrap(),
        ..fixture.build_transfer(id, 2, 10)
    });
    fixture.send_transfer(1, &old);
    fixture.cluster.rule_version = RuleVersion::V2;
    fixture.send_transfer(1, &new);
    for (id, transfer, fingerprint_length) in [(1, old, 8), (2, new, 20)] {
        let first = TransferResult {
            status: Settled,
            height: id as Height,
            is_duplicate: true,
            is_replay: false,
        };
        assert_eq!(fixture.send_transfer(1, &transfer), first);
        let other = Transfer {
            reference: "請".repeat(140).parse().unwrap(),
            ..transfer
        };
        assert_eq!(
            fixture.send_transfer(1, &other),
            TransferResult {
                status: Conflict(FirstStatus::Settled),
                ..first
            }
        );
        let record = fixture.store.get_newest_record(&build_key(1, id)).unwrap();
        assert_eq!(
            record.details.fingerprint.as_bytes().len(),
            fingerprint_length
        );
        assert_eq!(decode::<TransferRecord>(&encode(&record)).unwrap(), record);
    }
}

#[test]
fn evidence_that_version_1_recorded_in_advance_is_replaced() {
    let mut fixture = Fixture::with_version_1();
    let operation = Operation::RecordEvidence(build_evidence(&fixture, 0, 0));
    fixture.execute_request(
        fixture
            .cluster
            .sign_request(Submitter::Node(NodeId(0)), &operation),
    );
    fixture.cluster.rule_version = RuleVersion::V2;
    let complaints = build_complaints(&fixture, &[1, 2, 3], Rule::Lag);
    for node in [1, 2] {
        submit_evidence(&mut fixture, node, &complaints);
    }
    assert_eq!(end_view(&mut fixture).unwrap().rule, Rule::Lag);
}

/// Under rule version 1 the programs signed a reference as it was written, and now they trim it.
#[test]
fn a_trimmed_resend_matches_the_padded_reference_of_a_version_1_record() {
    let mut fixture = Fixture::with_version_1();
    let base = fixture.build_transfer(0, 2, 10);
    let build_transfer = |id: u128, reference: &str| Transfer {
        id: id.into(),
        reference: reference.parse().unwrap(),
        ..base.clone()
    };
    let padded = format!("{:35}", "INVOICE 4711");
    fixture.send_transfer(1, &build_transfer(1, &padded));
    fixture.cluster.rule_version = RuleVersion::CURRENT;
    fixture.send_transfer(1, &build_transfer(2, &padded));
    let conflict = Conflict(FirstStatus::Settled);
    for (id, reference, expected) in [
        (1, "INVOICE 4711", Settled),
        (1, "INVOICE 471", conflict),
        (2, "INVOICE 4711", conflict),
    ] {
        let result = fixture.send_transfer(1, &build_transfer(id, reference));
        assert_eq!((result.status, result.is_duplicate), (expected, true));
    }
}

/// The two references have the same 64-bit hash, which is all that the record holds.
#[test]
#[should_panic(expected = "another reference reads as settled")]
fn a_colliding_reference_conflicts_with_a_version_1_record() {
    let mut fixture = Fixture::with_version_1();
    let [first, second] = ["ffca0866c3575d1b", "a7f7b9ceba86b62b"].map(|reference| Transfer {
        reference: reference.parse().unwrap(),
        ..fixture.build_transfer(1, 2, 10)
    });
    fixture.send_transfer(1, &first);
    fixture.cluster.rule_version = RuleVersion::CURRENT;
    let status = fixture.send_transfer(1, &second).status;
    assert_ne!(status, Settled, "another reference reads as settled");
}
