//! A bank upgrades its programs after the nodes, and may run two releases at once.

use dimora_types::TransferStatus::*;
use dimora_types::*;

use crate::fixture::*;
use crate::payments::customer_payments::add_details;

fn has_unguarded_ids(fixture: &mut Fixture, bank: u32) -> bool {
    fixture.execute_query(bank, Query::HasUnguardedIds) == Outcome::HasUnguardedIds(true)
}

fn read_status(fixture: &mut Fixture, bank: u32, id: u128) -> Option<TransferStatus> {
    match fixture.execute_query(bank, Query::Transfer(build_key(1, id))) {
        Outcome::Transfer(record) => record.map(|record| record.status),
        outcome => panic!("expected a record, got {outcome:?}"),
    }
}

#[test]
fn ids_are_unguarded_while_a_record_of_earlier_rules_or_of_an_earlier_program_counts() {
    for (version, is_two_phase) in [
        (RuleVersion::V3, false),
        (RuleVersion::V4, false),
        (RuleVersion::V4, true),
    ] {
        let mut fixture = Fixture::new();
        fixture.cluster.rule_version = version;
        let transfer = Transfer {
            is_two_phase,
            ..fixture.build_transfer(1, 2, 10)
        };
        fixture.send_transfer(1, &transfer);
        fixture.cluster.rule_version = RuleVersion::V4;
        fixture.execute_call(
            2,
            Operation::Transfers(vec![fixture.build_transfer(1, 1, 10)]),
        );
        assert_eq!(
            has_unguarded_ids(&mut fixture, 2),
            version == RuleVersion::V3
        );
        while read_status(&mut fixture, 1, 1).is_some() {
            assert!(has_unguarded_ids(&mut fixture, 1));
            fixture.run_for(ID_WINDOW / 4);
            fixture.restart();
        }
        if is_two_phase {
            fixture.run_for(dimora_ledger::MAX_PENDING_TIMEOUT);
        }
        assert!(!has_unguarded_ids(&mut fixture, 1));
    }
}

#[test]
fn an_earlier_program_gets_only_the_statuses_of_rule_version_3() {
    let mut fixture = Fixture::new();
    let [first, similar] = [1, 2].map(|id| {
        let mut transfer = fixture.build_undated_transfer(id, 2, 10);
        transfer.repeat_checks.guards[0] = Some(Guard::new("key", &id, GuardMode::AnyOutcome));
        transfer
    });
    let [no_key, stale] = [(3, 0), (4, 1)]
        .map(|(id, key_number)| add_details(&fixture.build_transfer(id, 2, 10), 1, 1, key_number));
    fixture.send_transfers(1, &[first, similar, no_key]);
    fixture.send_transfer(1, &stale);

    let rejected = FirstStatus::Rejected(RejectReason::IdConflict);
    let settled_conflict = Conflict(FirstStatus::Settled);
    let statuses = [2, 3, 4].map(|id| read_status(&mut fixture, 1, id));
    let expected = [
        settled_conflict,
        rejected.into(),
        Unknown(UnknownReason::RecordLimit),
    ];
    assert_eq!(statuses, expected.map(Some));
    assert_eq!(read_status(&mut fixture, 2, 3), Some(rejected.into()));
    let repeats = [2, 3].map(|id| fixture.build_transfer(id, 2, 10));
    let results = fixture.send_transfers(1, &repeats);
    assert_eq!(
        extract_statuses(&results),
        [settled_conflict, Conflict(rejected)]
    );
    fixture.pass_id_windows();
    assert_eq!(read_status(&mut fixture, 1, 1), Some(settled_conflict));
}
