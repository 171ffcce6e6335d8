//! The creation time of an imported transfer makes a repeat safe, and never blocks its payment.

use std::fs::{self, File};
use std::time::{Duration, Instant, SystemTime};

use dimora_client::read_wall_clock;
use dimora_gateway::import::generate_dated_id;
use dimora_gateway::time::format_time;
use dimora_types::Timestamp;
use serde_json::{Value, json};

use crate::administration::commands::execute_command;
use crate::deduplication::repeats::build_message;
use crate::deduplication::similar_ids::{build_file, import_rows};
use crate::fixture::{Fixture, Run, format_id, wait_until};
use crate::gateway::fixture::{Gateway, read_body};

const HEADER: &str = "id,payee,amount,currency,value date\n";
const HOUR: Duration = Duration::from_hours(1);

pub fn start_cluster_with_short_id_window() -> Fixture {
    start_cluster_with_id_window(5)
}

fn start_cluster_with_id_window(id_window_s: u64) -> Fixture {
    let fixture = Fixture::start_cluster(4);
    fixture.run("local stop --dir .").expect_code(0);
    let text = fixture.read_file("cluster.toml");
    fixture.write_file(
        "cluster.toml",
        &text.replace(
            "id_window_s = 604800",
            &format!("id_window_s = {id_window_s}"),
        ),
    );
    for node in 0..4 {
        fs::remove_dir_all(fixture.get_path(&format!("node-{node}/data"))).unwrap();
    }
    fixture.run("local start --dir .").expect_code(0);
    fixture
}

/// Repeats `command` until it settles, because a slow attempt can miss a short id window.
pub fn run_until_settled(mut command: impl FnMut() -> Run) -> Run {
    let mut settled_run = None;
    wait_until("the transfer settles", || {
        settled_run = Some(command()).filter(|run| run.code == 0);
        settled_run.is_some()
    });
    settled_run.unwrap()
}

/// Waits until the ledger has dropped every id that is dated now or earlier.
pub fn wait_for_id_expiry(fixture: &Fixture) {
    let send = || fixture.run_as_bank(1, "transfer send --to bank-3 --amount 1");
    let id = run_until_settled(send).expect_json(0)["id"].take();
    wait_until("the id is dropped", || {
        let run = fixture.run_as_bank(1, &format!("transfer show {}", id.as_str().unwrap()));
        run.stdout.contains("not_found")
    });
}

fn set_modification_time(fixture: &Fixture, name: &str, time: SystemTime) {
    let file = File::open(fixture.get_path(name)).unwrap();
    file.set_modified(time).unwrap();
}

#[test]
fn repeat_after_the_id_window_pays_nothing() {
    let fixture = start_cluster_with_short_id_window();
    let import = |arguments: &str| fixture.run_as_bank(1, &format!("transfer import {arguments}"));
    fixture.write_file("future.csv", &format!("{HEADER}A,bank-2,1.00,EUR,\n"));
    set_modification_time(&fixture, "future.csv", SystemTime::now() + 25 * HOUR);
    import("future.csv").expect_error(2, "pass --created-at");
    set_modification_time(&fixture, "future.csv", SystemTime::now() + HOUR);
    run_until_settled(|| import("future.csv"));

    let local_time = format_time(read_wall_clock().saturating_add(HOUR));
    let message = build_message(local_time.trim_end_matches('Z'), "10", "Ann");
    let import_copy = || {
        fixture.write_file("local.xml", &message);
        import("local.xml")
    };
    run_until_settled(import_copy);

    fixture.write_file(
        "old.csv",
        &format!("{HEADER}B,bank-2,100.00,EUR,2021-01-01\n"),
    );
    run_until_settled(|| import("old.csv --allow-old-file"));
    assert_eq!(fixture.get_balance(2), "1000111.00");

    wait_for_id_expiry(&fixture);
    import("future.csv").expect_code(0);
    run_until_settled(import_copy);
    import("old.csv --allow-old-file").expect_error(4, "id_reused");
    assert_eq!(fixture.get_balance(2), "1000111.00");
}

/// The second file has the bytes of the next payment of a bank that reuses its ids.
#[test]
#[should_panic(expected = "the repeat has paid again")]
fn repeat_with_another_date_pays_nothing_after_the_id_window() {
    let fixture = start_cluster_with_short_id_window();
    let header = HEADER.replace("value date", "created_at");
    // A date ahead keeps the row inside so short a window on a slow machine.
    let import = || {
        let time = format_time(read_wall_clock().saturating_add(Duration::from_secs(5)));
        fixture.write_file("dated.csv", &format!("{header}A,bank-2,1.00,EUR,{time}\n"));
        fixture.run_as_bank(1, "transfer import dated.csv")
    };
    run_until_settled(import);
    wait_until("the id is dropped", || {
        (fixture.run_as_bank(1, "transfer show A").stdout).contains("not_found")
    });
    run_until_settled(import);
    assert_eq!(
        fixture.get_balance(2),
        "1000001.00",
        "the repeat has paid again"
    );
}

/// The retry has the creation time of a second attempt, and reaches the ledger after the id window.
#[test]
fn retry_that_is_dated_inside_the_id_window_pays_nothing_after_it() {
    let fixture = start_cluster_with_id_window(25);
    let send = |options: &str| {
        let command =
            format!("transfer send --to bank-2 --amount 1 --id A --timeout 60s {options}");
        fixture.run_as_bank(1, &command)
    };
    let window_end = read_wall_clock().saturating_add(Duration::from_secs(25));
    run_until_settled(|| send(&format!("--created-at {}", format_time(read_wall_clock()))));
    // That takes 40 s, and each gap of over 10 s between blocks can add a window.
    let deadline = Instant::now() + Duration::from_mins(10);
    while !(fixture.run_as_bank(1, "transfer show A").stdout).contains("not_found") {
        assert!(Instant::now() < deadline, "the id is never dropped");
        std::thread::sleep(Duration::from_millis(500));
    }
    // On a slow machine the retry can itself be too old, which pays nothing either.
    let run = send(&format!("--created-at {}", format_time(window_end)));
    assert!(matches!(run.code, 0 | 3), "{run:?}");
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn copy_of_an_undated_file_is_not_paid_after_the_id_window() {
    let fixture = start_cluster_with_short_id_window();
    let gateway = Gateway::start(&fixture, 1);
    let uuid = format_id(1);
    let rows = [("A", 1), ("007", 1), (&uuid, 1), ("B", 9_000_000)];
    wait_until("the file is decided", || {
        import_rows(&fixture, &rows).code == 1
    });
    wait_for_id_expiry(&fixture);

    let run = import_rows(&fixture, &rows);
    assert!(
        run.stderr.contains("give it another id, or a date"),
        "{run:?}"
    );
    let report = run.expect_json(4);
    for (index, expected) in ["settled", "settled", "settled", "rejected"]
        .into_iter()
        .enumerate()
    {
        let fields = ["reason", "first_status"].map(|name| &report["transfers"][index][name]);
        assert_eq!(fields, ["id_reused", expected]);
    }
    let response = gateway.send_request("POST", "/v1/files", &[], &build_file(&rows));
    assert_eq!(
        read_body(response, 200).matches("id_reused").count(),
        rows.len()
    );
    for (id, expected) in [
        ("A", "id_reused"),
        (&uuid, "id_reused"),
        ("7", "similar_id"),
    ] {
        let body = json!({ "id": id, "payee": "bank-2", "amount": "1", "currency": "EUR" });
        let bulk = json!({ "transfers": [body] });
        assert_eq!(
            gateway.post_json("/v1/transfers", &body, 409)["reason"],
            expected
        );
        assert_eq!(
            gateway.post_json("/v1/bulk-transfers", &bulk, 200)["counts"]["conflict"],
            1
        );
        let send = format!("transfer send --to bank-2 --amount 1 --id {id}");
        fixture.run_as_bank(1, &send).expect_code(4);
    }
    assert_eq!(
        gateway.get_json("/v1/transfers/A", 200)["first_status"],
        "settled"
    );
    assert_eq!(fixture.get_balance(2), "1000003.00");

    // With a date, the id is that of another payment.
    run_until_settled(|| {
        let now = format_time(read_wall_clock());
        fixture.run_as_bank(
            1,
            &format!("transfer send --to bank-2 --amount 1 --id A --created-at {now}"),
        )
    });
}

#[test]
fn undated_transfer_past_the_marker_limit_is_paid_with_a_date() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    execute_command(&fixture, "set-marker-limit --limit 0").expect_code(0);
    let send = "transfer send --to bank-2 --amount 1";
    for run in [
        import_rows(&fixture, &[("A", 1)]),
        fixture.run_as_bank(1, &format!("{send} --id A")),
    ] {
        assert!(!run.stderr.contains("same command again"), "{run:?}");
        run.expect_error(3, "the same command with --created-at");
    }
    let body = json!({ "id": "A", "payee": "bank-2", "amount": "1", "currency": "EUR" });
    let answer = gateway.post_json("/v1/transfers", &body, 409);
    assert_eq!(
        [&answer["status"], &answer["reason"]],
        ["unknown", "date_required"]
    );

    // Each way to date a transfer needs no marker, and neither does a generated id.
    let now = read_wall_clock();
    gateway.post_json("/v1/transfers", &build_body("A", now), 200);
    fixture.run_as_bank(1, send).expect_code(0);
    import_rows(&fixture, &[(&generate_dated_id(now).to_string(), 1)]).expect_code(0);
    fixture.write_file(
        "dated.csv",
        &format!("{HEADER}B,bank-2,1.00,EUR,{}\n", format_time(now)),
    );
    fixture
        .run_as_bank(1, "transfer import dated.csv")
        .expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000004.00");
}

#[test]
fn old_file_is_paid_if_every_row_has_a_current_date() {
    let fixture = Fixture::start_cluster(4);
    let date = format_time(read_wall_clock());
    for (last_date, code) in [("", 2), (&date, 0)] {
        let rows = format!("{HEADER}A,bank-2,1.00,EUR,{date}\nB,bank-2,1.00,EUR,{last_date}\n");
        fixture.write_file("rows.csv", &rows);
        set_modification_time(&fixture, "rows.csv", SystemTime::now() - 8 * 24 * HOUR);
        (fixture.run_as_bank(1, "transfer import rows.csv --timeout 60s")).expect_code(code);
    }
    // This id was too far ahead to date its transfer when the file was new.
    let id = (generate_dated_id(read_wall_clock()).to_string()).replace('-', "");
    fixture.write_file("rows.csv", &format!("{HEADER}{id},bank-2,1.00,EUR,\n"));
    set_modification_time(&fixture, "rows.csv", SystemTime::now() - 8 * 24 * HOUR);
    (fixture.run_as_bank(1, "transfer import rows.csv")).expect_error(2, "last modified");
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[test]
fn resumed_bank_pays_what_is_dated_during_its_suspension() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "suspend-bank --bank bank-1").expect_code(0);
    let time = read_wall_clock().saturating_sub(HOUR);
    let date = format_time(time);
    let rows = (0..17_000).map(|index| format!("S{index},bank-2,0.01,EUR,{date}\n"));
    fixture.write_file(
        "first.csv",
        &(HEADER.to_owned() + &rows.collect::<String>()),
    );
    let import_first = || fixture.run_as_bank(1, "transfer import first.csv --timeout 60s");
    import_first().expect_error(3, "as long as the bank is suspended");
    execute_command(&fixture, "resume-bank --bank bank-1").expect_code(0);

    fixture.write_file("new.csv", &format!("{HEADER}N,bank-3,1.00,EUR,{date}\n"));
    for _ in 0..2 {
        fixture
            .run_as_bank(1, "transfer import new.csv")
            .expect_code(0);
    }
    let send = format!(
        "transfer send --to bank-3 --amount 10 --id {}",
        generate_dated_id(time)
    );
    fixture.run_as_bank(1, &send).expect_code(0);
    let body = json!({ "id": generate_dated_id(time), "payee": "bank-3", "amount": "100", "currency": "EUR" });
    Gateway::start(&fixture, 1).post_json("/v1/transfers", &body, 200);
    assert_eq!(fixture.get_balance(3), "1000111.00");
    let counts = &import_first().expect_json(1)["counts"];
    assert_eq!(
        (&counts["rejected"], &counts["settled"]),
        (&json!(16_384), &json!(616))
    );
}

#[test]
fn file_that_is_dated_ahead_does_not_block_a_suspended_bank() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "suspend-bank --bank bank-1").expect_code(0);
    let rows = (0..10_000).map(|index| format!("S{index},bank-2,0.01,EUR,\n"));
    fixture.write_file("rows.csv", &(HEADER.to_owned() + &rows.collect::<String>()));
    set_modification_time(&fixture, "rows.csv", SystemTime::now() + HOUR);
    let import = || fixture.run_as_bank(1, "transfer import rows.csv --timeout 60s");
    let first_run = import();
    execute_command(&fixture, "resume-bank --bank bank-1").expect_code(0);
    (fixture.run_as_bank(1, "transfer send --to bank-3 --amount 1")).expect_code(0);
    first_run.expect_error(3, "the bank is suspended");
    import().expect_code(0);
}

#[test]
fn creation_date_that_has_not_begun_is_refused_in_a_short_id_window() {
    let fixture = start_cluster_with_short_id_window();
    let format_tomorrow =
        || format_time(read_wall_clock().saturating_add(24 * HOUR))[..10].to_owned();
    let date = format_tomorrow();
    fixture.write_file(
        "row.csv",
        &format!("id,payee,amount,currency,created_at\nA,bank-2,1.00,EUR,{date}\n"),
    );
    let run = fixture.run_as_bank(1, "transfer import row.csv");
    let has_date_begun = format_tomorrow() != date;
    assert!(run.code == 2 || has_date_begun, "{run:?}");
}

/// Suspends bank 1, closes the creation time `time` by passing the record limit, and resumes it.
fn close_creation_time(fixture: &Fixture, gateway: &Gateway, time: Timestamp) {
    execute_command(fixture, "suspend-bank --bank bank-1").expect_code(0);
    for request in 0..17 {
        let transfers = (0..1000).map(|index| build_body(&format!("S{request}x{index}"), time));
        let body = json!({ "transfers": transfers.collect::<Vec<_>>() });
        gateway.post_json("/v1/bulk-transfers", &body, 200);
    }
    // The bank's other programs extend the range to the present.
    (fixture.run_as_bank(1, "transfer send --to bank-3 --amount 1 --timeout 60s")).expect_code(3);
    execute_command(fixture, "resume-bank --bank bank-1").expect_code(0);
}

fn build_body(id: &str, created_at: Timestamp) -> Value {
    let created_at = format_time(created_at);
    json!({ "id": id, "payee": "bank-2", "amount": "1", "currency": "EUR", "created_at": created_at })
}

fn send_after_suspension_with_clock_lead(lead: Duration) -> Run {
    let fixture = Fixture::start_cluster(4);
    let time = read_wall_clock().saturating_add(lead);
    close_creation_time(&fixture, &Gateway::start(&fixture, 1), time);
    fixture.run_as_bank(1, "transfer send --to bank-3 --amount 1 --timeout 60s")
}

#[test]
fn clock_that_is_minutes_ahead_does_not_block_a_resumed_bank() {
    send_after_suspension_with_clock_lead(Duration::from_mins(4)).expect_code(0);
}

#[test]
fn clock_that_is_hours_ahead_does_not_block_a_resumed_bank() {
    let run = send_after_suspension_with_clock_lead(2 * HOUR);
    assert!(run.code == 0, "the resumed bank is blocked: {run:?}");
}

#[test]
fn closed_time_fails_no_chain() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let closed_time = read_wall_clock().saturating_sub(HOUR);
    close_creation_time(&fixture, &gateway, closed_time);
    let open_time = closed_time.saturating_sub(HOUR);
    let times = [open_time, closed_time, closed_time, closed_time];
    let mut transfers: Vec<_> = (["A", "B", "C", "D"].iter().zip(times))
        .map(|(id, time)| build_body(id, time))
        .collect();
    transfers[0]["is_linked"] = json!(true);
    transfers[2]["is_linked"] = json!(true);
    transfers[3]["amount"] = json!("99000000");
    let body = json!({ "transfers": transfers });
    let answer = gateway.post_json("/v1/bulk-transfers", &body, 200);
    let reasons = [
        None,
        None,
        Some("linked_transfer_failed"),
        Some("insufficient_funds"),
    ];
    for (index, reason) in reasons.into_iter().enumerate() {
        assert_eq!(
            answer["transfers"][index]["reason"].as_str(),
            reason,
            "{answer}"
        );
    }
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[test]
fn bulk_call_with_a_closed_and_an_open_time_executes_in_order() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let closed_time = read_wall_clock().saturating_sub(HOUR);
    close_creation_time(&fixture, &gateway, closed_time);
    let open_time = closed_time.saturating_sub(HOUR);
    let mut transfers = [build_body("A", closed_time), build_body("B", open_time)];
    transfers[0]["amount"] = json!("900000");
    transfers[1]["amount"] = json!("200000");
    let answer = gateway.post_json(
        "/v1/bulk-transfers",
        &json!({ "transfers": transfers }),
        200,
    );
    assert_eq!(
        answer["transfers"][0]["status"], "settled",
        "the bulk call has executed out of order"
    );
}
