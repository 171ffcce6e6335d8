//! Statements and balances state nothing false, whatever the selection.

use std::os::unix::fs::PermissionsExt as _;

use crate::fixture::{Fixture, Run, format_id};
use crate::gateway::fixture::{Gateway, read_body};

fn export_statement(fixture: &Fixture, options: &str) -> Run {
    let access = "--cluster cluster.toml --key banks/bank-2.key";
    fixture.run(&format!(
        "account statement --format camt053 {access} {options}"
    ))
}

fn list_values<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let tag = format!("<{name}>");
    let values = xml.lines().filter_map(|it| it.trim().strip_prefix(&tag));
    values
        .filter_map(|it| Some(it.split_once('<')?.0))
        .collect()
}

#[test]
fn camt053_ids_and_references_are_distinct() {
    let fixture = Fixture::start_cluster(4);
    for payer in [1, 3] {
        let gateway = Gateway::start(&fixture, payer);
        let transfer = serde_json::json!({
            "id": "INV-1001", "payee": "bank-2", "amount": "1", "currency": "EUR"
        });
        gateway.post_json("/v1/transfers", &transfer, 200);
    }
    let xml = export_statement(&fixture, "").expect_code(0).stdout;
    let (references, ids) = (list_values(&xml, "ClrSysRef"), list_values(&xml, "Ref"));
    assert_ne!(references[0], references[1]);
    assert_eq!(ids[0], ids[1]);

    let get_statement_id = |day: u32| {
        let period = format!("--from 2020-01-0{day} --to 2020-01-0{}", day + 1);
        let xml = export_statement(&fixture, &period).expect_code(0).stdout;
        list_values(&xml, "Id")[0].to_owned()
    };
    assert_ne!(get_statement_id(1), get_statement_id(2));
    assert_eq!(get_statement_id(1), get_statement_id(1));
}

#[test]
fn a_contradictory_selection_is_refused() {
    let fixture = Fixture::start_cluster(4);
    let send = fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1");
    send.expect_code(0);
    export_statement(&fixture, "--from 2999-01-01 --to 2020-01-01").expect_error(2, "later than");
    export_statement(&fixture, "--after 1 --to 2020-01-01").expect_error(2, "`after` is 1");
    let gateway = Gateway::start(&fixture, 2);
    gateway.get_json("/v1/accounts/EUR/statement?after=1&to=2020-01-01", 400);
}

#[test]
fn a_range_of_sequence_numbers_states_no_period() {
    let fixture = Fixture::start_cluster(4);
    for amount in 1..=3 {
        let send = format!("transfer send --to bank-2 --amount {amount}");
        fixture.run_as_bank(1, &send).expect_code(0);
    }
    let xml = export_statement(&fixture, "--after 1 --through 2")
        .expect_code(0)
        .stdout;
    for name in ["FrSeq", "ToSeq", "NtryRef"] {
        assert_eq!(list_values(&xml, name), ["2"], "{name}");
    }
    assert!(
        xml.contains(">1000001.00<") && xml.contains(">1000003.00<") && !xml.contains("FrToDt")
    );
    export_statement(&fixture, "--through 4").expect_error(2, "has 3 entries");
    let gateway = Gateway::start(&fixture, 2);
    let page = gateway.get_json("/v1/accounts/EUR/statement?through=2", 200);
    assert!(
        page["closing_balance"] == "1000003.00" && page["next_after"].is_null(),
        "{page}"
    );
    gateway.get_json("/v1/accounts/EUR/statement?through=2&to=2020-01-01", 400);
}

#[test]
fn an_exported_statement_is_private_and_replaces_no_file() {
    let fixture = Fixture::start_cluster(4);
    export_statement(&fixture, "--output statement.xml").expect_code(0);
    let metadata = fixture.get_path("statement.xml").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    export_statement(&fixture, "--output banks/bank-2.key").expect_error(2, "banks/bank-2.key");
    assert_eq!(fixture.get_balance(2), "1000000.00");
}

#[test]
fn a_suspended_bank_has_no_money_available() {
    let fixture = Fixture::start_cluster(4);
    let run = |arguments: &str| {
        let run = fixture.run(&format!("admin {arguments} --cluster cluster.toml"));
        run.expect_code(0)
    };
    let get_account = || fixture.run_as_bank(2, "account balance").expect_json(0)[0].clone();
    assert_eq!(get_account()["is_suspended"], false);
    let create = "admin create --cluster cluster.toml --sequence 1 --output suspend.json";
    let create = fixture.run(&format!("{create} suspend-bank --bank bank-2"));
    create.expect_code(0);
    run("sign suspend.json --key operators/operator-1.key");
    run("sign suspend.json --key operators/operator-2.key");
    run("submit suspend.json --key operators/operator-1.key --keep-cluster-file");
    let account = get_account();
    assert_eq!(account["is_suspended"], true);
    assert_eq!(account["available"], "0.00");
    assert_eq!(account["balance"], "1000000.00");
}

#[test]
fn export_outlasts_a_reader_that_pauses_for_longer_than_the_timeout() {
    use std::io::Read as _;

    const ROW_COUNT: usize = 8000;
    let fixture = Fixture::start_cluster(4);
    let rows = (0..ROW_COUNT).map(|index| format!("T{index},bank-2,0.01,EUR\n"));
    fixture.write_file(
        "rows.csv",
        &format!("id,payee,amount,currency\n{}", rows.collect::<String>()),
    );
    (fixture.run_as_bank(1, "transfer import rows.csv --timeout 60s")).expect_code(0);
    let export =
        "account statement --format csv --timeout 4s --cluster cluster.toml --key banks/bank-2.key";
    let mut command = fixture.build_command(export);
    let mut process = command
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    // The second page fills the pipe, while the next ones are being read.
    let mut start = vec![0; 150_000];
    process
        .stdout
        .as_mut()
        .unwrap()
        .read_exact(&mut start)
        .unwrap();
    std::thread::sleep(std::time::Duration::from_secs(5));
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success());
    let text = String::from_utf8([start, output.stdout].concat()).unwrap();
    assert_eq!(text.lines().count(), ROW_COUNT + 1);
}

#[test]
fn a_statement_shows_text_ids_to_their_payer_alone() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let long_id = format!("LONG-{}", "x".repeat(59));
    let send = |id: &str, is_two_phase: bool| {
        let transfer = serde_json::json!({
            "id": id, "payee": "bank-2", "amount": "1", "currency": "EUR", "is_two_phase": is_two_phase
        });
        let expected_status = if is_two_phase { 202 } else { 200 };
        gateway.post_json("/v1/transfers", &transfer, expected_status)["id"].clone()
    };
    send("JSON-Zu\u{308}rich<1>", false);
    send(&long_id, false);
    send(&format!("{long_id}y"), false);
    send(&format_id(1), false);
    let pending_id = send("HELD-7", true);
    let resolution =
        serde_json::json!({ "payer": "bank-1", "id": pending_id, "decision": "accept" });
    Gateway::start(&fixture, 2).post_json("/v1/resolutions", &resolution, 200);
    fixture.write_file(
        "rows.csv",
        "id,payee,amount,currency\nCSV-ROW-2,bank-2,2.00,EUR\n",
    );
    fixture
        .run_as_bank(1, "transfer import rows.csv")
        .expect_code(0);
    // A machine with only the signing key derives the same secret.
    std::fs::copy(
        fixture.get_path("banks/bank-1.key"),
        fixture.get_path("copy.key"),
    )
    .unwrap();
    let command =
        "transfer send --cluster cluster.toml --key copy.key --to bank-2 --amount 3 --currency EUR";
    fixture
        .run(&format!("{command} --id @COMMAND-3"))
        .expect_code(0);

    let list_text_ids = |number| {
        let page = fixture
            .run_as_bank(number, "account statement")
            .expect_json(0);
        let entries = page["entries"].as_array().unwrap().iter();
        let get_text_id = |it: &serde_json::Value| it["text_id"].as_str().unwrap_or("").to_owned();
        entries.map(get_text_id).collect::<Vec<_>>()
    };
    let expected = [
        "JSON-Zürich<1>",
        &long_id,
        "",
        "",
        "HELD-7",
        "HELD-7",
        "CSV-ROW-2",
        "@COMMAND-3",
    ];
    assert_eq!(list_text_ids(1), expected);
    assert_eq!(list_text_ids(2), [""; 8]);

    let export = |format: &str| {
        let path = format!("/v1/accounts/EUR/statement?format={format}");
        read_body(gateway.send_request("GET", &path, &[], ""), 200)
    };
    let csv = export("csv");
    assert!(
        csv.contains(",CSV-ROW-2\n") && csv.ends_with(",'@COMMAND-3\n"),
        "{csv}"
    );
    let xml = export("camt053");
    let references = list_values(&xml, "Ref");
    for part in ["JSON-Zürich&lt;1&gt;", &long_id[..35], &long_id[35..]] {
        assert!(references.contains(&part), "{xml}");
    }

    let command = format!("{command} --id SECRET-4 --receipt receipt.json");
    fixture.run(&command).expect_code(0);
    let receipt: serde_json::Value =
        serde_json::from_str(&fixture.read_file("receipt.json")).unwrap();
    let request = hex::decode(receipt["request"].as_str().unwrap()).unwrap();
    let request: dimora_types::SignedRequest = dimora_types::decode(&request).unwrap();
    let dimora_types::Operation::Transfers(transfers) = request.decode_operation() else {
        panic!("{receipt}");
    };
    let note = transfers[0].note.as_ref().unwrap().as_bytes();
    assert_eq!(note.len(), "SECRET-4".len());
    assert_ne!(note, b"SECRET-4");
}

#[test]
fn the_largest_bulk_call_settles_with_long_text_ids() {
    let fixture = Fixture::start_cluster(4);
    let build_item = |index| {
        let (id, reference) = (format!("{}-{index}", "x".repeat(59)), "r".repeat(140));
        serde_json::json!({
            "id": id, "payee": "bank-2", "amount": "0.01", "currency": "EUR", "reference": reference
        })
    };
    let bulk = serde_json::json!({ "transfers": (0..8192).map(build_item).collect::<Vec<_>>() });
    let report = Gateway::start(&fixture, 1).post_json("/v1/bulk-transfers", &bulk, 200);
    assert_eq!(report["counts"]["settled"], 8192);
}

#[test]
fn the_last_page_has_the_transfers_that_settled_during_the_paging() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let send_transfer = |number| {
        let transfer = serde_json::json!({
            "id": format_id(number), "payee": "bank-2", "amount": "1", "currency": "EUR"
        });
        gateway.post_json("/v1/transfers", &transfer, 200);
    };
    let read_page = |after: u64, limit: u64| {
        let path = format!("/v1/accounts/EUR/statement?after={after}&limit={limit}");
        let page = gateway.get_json(&path, 200);
        let entries = page["entries"].as_array().unwrap().iter();
        let sequences: Vec<_> = entries.map(|it| it["sequence"].as_u64().unwrap()).collect();
        (
            sequences,
            page["next_after"].as_u64(),
            page["height"].as_u64(),
        )
    };
    (1..=6).for_each(send_transfer);
    let (sequences, next_after, first_height) = read_page(0, 2);
    assert_eq!((sequences, next_after), (vec![1, 2], Some(2)));
    // A request with another limit does not get the page that was read ahead.
    assert_eq!(read_page(2, 3).0, [3, 4, 5]);
    let (sequences, next_after, _) = read_page(2, 2);
    assert_eq!((sequences, next_after), (vec![3, 4], Some(4)));
    send_transfer(7);
    let (sequences, next_after, height) = read_page(4, 2);
    assert_eq!((sequences, next_after), (vec![5, 6], Some(6)));
    assert!(height > first_height);
    assert_eq!(read_page(6, 2).0, [7]);
}
