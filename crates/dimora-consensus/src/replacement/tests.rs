use dimora_types::{Finding, HeldBatch, Operation, Rule};

use super::*;
use crate::notice::Notice;
use crate::testing::{create_environment, from_ms, sign_as};

fn sign_complaint(env: &Environment, signer: u8, held_height: Height) -> Arc<Signed<Complaint>> {
    let finding = Finding {
        rule: Rule::Unreachable,
        measured_ms: 1000,
        transfers_per_s: Vec::new(),
        held_batches: vec![HeldBatch {
            lane: NodeId(2),
            height: held_height,
            delay_ms: 1000,
        }],
        banks: Vec::new(),
    };
    let complaint = Complaint {
        view: View(0),
        issued_at: env.now.wall,
        finding,
    };
    sign_as(env, NodeId(signer), complaint)
}

/// Returns true if node 0 of 4 votes to end the view, after it hears all three complaints at 5 s.
fn has_voted_on(issued_after_ms: [u64; 3]) -> bool {
    let mut env = create_environment(NodeId(0), 4);
    env.now.uptime = from_ms(5000);
    let mut agreement = Agreement::new(&env, None, None);
    let mut replacement = Replacement::new(&env, &Cut::genesis(4));
    let mut outbox = Outbox::default();
    for (signer, issued_after) in (1..).zip(issued_after_ms.map(from_ms)) {
        let complaint = sign_complaint(&env, signer, 1);
        let from = NodeId(signer);
        replacement
            .handle_complaint(
                &env,
                from,
                complaint,
                issued_after,
                &mut agreement,
                &mut outbox,
            )
            .unwrap();
    }
    agreement.master().votes().voted_view.master == View(1)
}

/// R1
#[test]
fn complaints_count_only_if_a_quorum_was_live_at_one_instant() {
    assert!(has_voted_on([5000, 5000, 5000]));
    assert!(has_voted_on([1000, 1500, 1999]));
    assert!(!has_voted_on([1000, 1500, 2000]));
    // An uptime that this node has not reached cannot have been heard from it.
    assert!(!has_voted_on([5000, 5000, 5001]));
}

/// W5
#[test]
fn batch_is_timed_at_the_height_that_f_plus_1_complaints_reach() {
    let env = create_environment(NodeId(0), 4);
    let mut complaints = Complaints::new(4);
    complaints.record_complaint(sign_complaint(&env, 1, 900), Duration::ZERO);
    assert_eq!(complaints.list_named_batches(&env, View(0)).count(), 0);
    complaints.record_complaint(sign_complaint(&env, 2, 7), Duration::ZERO);
    let named: Vec<_> = complaints.list_named_batches(&env, View(0)).collect();
    assert_eq!(named, [(NodeId(2), 7)]);
}

/// R5
#[test]
fn node_endorses_an_ended_view_only_with_a_cause_or_a_finding_of_its_own() {
    let env = create_environment(NodeId(0), 4);
    let mut endorsements = Endorsements::default();
    let mut outbox = Outbox::default();
    assert!(
        endorsements
            .endorse_view(&env, View(0), None, None, &mut outbox)
            .pop()
            .is_none()
    );

    let finding = sign_complaint(&env, 0, 1).finding.clone();
    let mut notices = endorsements.endorse_view(&env, View(1), None, Some(finding), &mut outbox);
    let Some(Notice::EvidenceSigned(request)) = notices.pop() else {
        panic!("no evidence was submitted");
    };
    assert!(
        matches!(request.decode_operation(), Operation::RecordEvidence(it) if it.view == View(1))
    );
    assert_eq!(outbox.take_journal_records().len(), 1);
}
