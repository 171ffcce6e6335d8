use std::process::Stdio;

use serde_json::Value;

use crate::fixture::{Fixture, format_id};

#[test]
fn transfer_settles_once_and_its_receipt_verifies_offline() {
    let cluster = Fixture::start_cluster(4);
    let id = format_id(1);
    let send = format!("transfer send --to bank-2 --amount 12.50 --id {id} --receipt receipt.json");
    for is_duplicate in [false, true] {
        let result = cluster.run_as_bank(1, &send).expect_json(0);
        assert_eq!(
            (&result["id"], &result["status"]),
            (&id.as_str().into(), &"settled".into())
        );
        assert_eq!(
            (&result["reason"], &result["is_duplicate"]),
            (&Value::Null, &is_duplicate.into())
        );
    }
    let conflict = format!("transfer send --to bank-2 --amount 13 --id {id}");
    assert_eq!(
        cluster.run_as_bank(1, &conflict).expect_json(4)["reason"],
        "id_conflict"
    );
    let uncovered = cluster.run_as_bank(1, "transfer send --to DIMOZZ03 --amount 1000000");
    assert_eq!(uncovered.expect_json(1)["reason"], "insufficient_funds");
    assert_eq!(
        [1, 2].map(|bank| cluster.get_balance(bank)),
        ["999987.50", "1000012.50"]
    );

    let show = format!("transfer show {id} --from bank-1");
    for bank in [1, 2] {
        assert_eq!(
            cluster.run_as_bank(bank, &show).expect_json(0)["amount"],
            "12.50"
        );
    }
    assert_eq!(
        cluster.run_as_bank(3, &show).expect_json(3)["reason"],
        "not_found"
    );

    cluster.run("local stop --dir .").expect_code(0);
    let verify = "verify receipt receipt.json --cluster cluster.toml --json";
    assert_eq!(
        cluster.run(verify).expect_json(0)["transfers"][0]["status"],
        "settled"
    );
    cluster.write_file(
        "receipt.json",
        &cluster.read_file("receipt.json").replace("12.50", "92.50"),
    );
    cluster
        .run(verify)
        .expect_error(1, "differs from the signed request");
}

#[test]
fn receipt_of_a_resend_does_not_pass_for_a_second_payment() {
    let cluster = Fixture::start_cluster(4);
    let id = format_id(1);
    let send = format!("transfer send --to bank-2 --amount 5 --id {id} --receipt receipt.json");
    let verify = "verify receipt receipt.json --cluster cluster.toml --json";
    let [first, second] = [(); 2].map(|()| {
        cluster.run_as_bank(1, &send).expect_json(0);
        cluster.run(verify).expect_json(0)
    });
    assert_ne!(first["height"], second["height"]);
    for (report, is_duplicate) in [(&first, false), (&second, true)] {
        assert_eq!(report["transfers"][0]["is_duplicate"], is_duplicate);
        assert_eq!(report["transfers"][0]["height"], first["height"]);
    }
}

#[test]
fn two_phase_transfer_waits_for_its_payee() {
    let cluster = Fixture::start_cluster(4);
    for (number, decision, status) in [(1, "accept", "settled"), (2, "reject", "rejected")] {
        let id = format_id(number);
        let send =
            format!("transfer send --to bank-2 --amount 5 --id {id} --two-phase --expires-in 1h");
        assert_eq!(
            cluster.run_as_bank(1, &send).expect_json(0)["status"],
            "pending"
        );
        assert_eq!(
            cluster.run_as_bank(1, "account balance").expect_json(0)[0]["reserved"],
            "5.00"
        );
        let resolve = format!("transfer {decision} {id} --from bank-1");
        assert_eq!(
            cluster.run_as_bank(3, &resolve).expect_json(3)["reason"],
            "not_found"
        );
        assert_eq!(
            cluster.run_as_bank(2, &resolve).expect_json(0)["status"],
            status
        );
    }
    let late_rejection = format!("transfer reject {} --from bank-1", format_id(1));
    assert_eq!(
        cluster.run_as_bank(2, &late_rejection).expect_json(1)["status"],
        "settled"
    );
    assert_eq!(cluster.get_balance(2), "1000005.00");
}

#[test]
fn statement_and_feed_list_every_entry_once() {
    let cluster = Fixture::start_cluster(4);
    let watch = "account watch --count 2 --json --cluster cluster.toml --key banks/bank-2.key";
    let watcher = cluster
        .build_command(watch)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    for (payer, payee, amount) in [(1, 2, 1), (2, 3, 20), (3, 2, 300), (1, 2, 4000)] {
        let send =
            format!("transfer send --to bank-{payee} --amount {amount} --reference r{amount}");
        cluster.run_as_bank(payer, &send).expect_code(0);
    }
    let lines = String::from_utf8(watcher.wait_with_output().unwrap().stdout).unwrap();
    let credits: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(
        credits
            .iter()
            .map(|it| &it["reference"])
            .collect::<Vec<_>>(),
        ["r1", "r300"]
    );
    let resume = format!(
        "account watch --count 1 --cursor {}",
        credits[1]["cursor"].as_str().unwrap()
    );
    assert_eq!(
        cluster.run_as_bank(2, &resume).expect_json(0)["amount"],
        "4000.00"
    );

    let first = cluster
        .run_as_bank(2, "account statement --limit 3")
        .expect_json(0);
    assert_eq!(first["opening_balance"], "1000000.00");
    assert_eq!(first["entries"][1]["direction"], "debit");
    let rest = format!("account statement --after {}", first["next_after"]);
    let rest = cluster.run_as_bank(2, &rest).expect_json(0);
    assert_eq!(rest["opening_balance"], first["closing_balance"]);
    assert_eq!(
        (&rest["closing_balance"], &rest["next_after"]),
        (&"1004281.00".into(), &Value::Null)
    );
}
