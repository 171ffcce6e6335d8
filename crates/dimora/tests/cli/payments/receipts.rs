//! What `verify receipt` says about each kind of outcome.

use std::collections::BTreeSet;

use crate::administration::commands::{CLUSTER, execute_command, run_as_operator};
use crate::fixture::{Fixture, format_id};

#[test]
fn each_outcome_has_its_own_text_and_json() {
    let cluster = Fixture::start_cluster(4);
    let (id, other_id) = (format_id(1), format_id(2));
    let reserve = format!("send --id {id} --to bank-2 --two-phase --expires-in 1h --amount");
    let calls = [
        (1, format!("{reserve} 3"), "from bank-1 to bank-2, pending"),
        (
            2,
            format!("accept {id} --from bank-1"),
            "bank-2 asked to accept it, and it is settled",
        ),
        (
            1,
            format!("{reserve} 4"),
            "conflict: another transfer under this id is settled",
        ),
        (
            1,
            format!("show {id}"),
            "3.00 EUR from bank-1 to bank-2, settled in block",
        ),
        (1, format!("show {other_id}"), "holds no transfer"),
    ];
    let mut expected_texts = Vec::new();
    for (index, (bank, arguments, text)) in calls.into_iter().enumerate() {
        cluster.run_as_bank(
            bank,
            &format!("transfer {arguments} --receipt {index}.json"),
        );
        expected_texts.push(text);
    }
    for (sequence, action, text) in [
        (
            1,
            "fund --bank bank-1 --amount 5+EUR",
            "Command 1 executed in block",
        ),
        (
            2,
            "withdraw --bank bank-1 --amount 5+USD",
            "Command 2 rejected (the account has only",
        ),
    ] {
        execute_command(&cluster, action);
        let index = expected_texts.len();
        run_as_operator(
            &cluster,
            1,
            &format!("submit command-{sequence}.json --receipt {index}.json"),
        );
        expected_texts.push(text);
    }

    let mut outcomes = BTreeSet::new();
    for (index, expected) in expected_texts.iter().enumerate() {
        let verify = format!("verify receipt {index}.json {CLUSTER}");
        let text = cluster.run(&verify).expect_code(0).stdout;
        assert!(text.contains(expected) && !text.contains('{'), "{text}");
        let report = cluster.run(&format!("{verify} --json")).expect_json(0);
        let (outcome, transfer) = (&report["outcome"], &report["transfers"][0]);
        let fields = [&outcome["kind"], &outcome["status"], &transfer["status"]];
        assert!(outcomes.insert(fields.map(ToString::to_string)), "{report}");
    }
}

#[test]
fn receipt_path_is_checked_before_sending_and_serves_every_repeat() {
    let fixture = Fixture::start_cluster(4);
    let send = "transfer send --to bank-2 --amount 1 --id A --two-phase --expires-in 1h";
    for path in ["receipts/", "receipts/.", &"r".repeat(300)] {
        (fixture.run_as_bank(1, &format!("{send} --receipt {path}")))
            .expect_error(2, "cannot write");
    }
    assert_eq!(
        fixture.run_as_bank(1, send).expect_json(0)["is_duplicate"],
        false
    );
    for (bank, command) in [(1, "show A"), (2, "accept A --from bank-1")] {
        for _ in 0..2 {
            let command = format!("transfer {command} --receipt {bank}.json");
            fixture.run_as_bank(bank, &command).expect_code(0);
        }
        assert!(fixture.get_path(&format!("{bank}.json.1")).exists());
    }
    (fixture.run_as_bank(1, "transfer show B --receipt 1.json")).expect_error(2, "it exists");
}
