//! Runs whose payments are signed before the load starts.

use std::fs;

use crate::Fixture;

/// Returns the bank, scheduled time, payee and amount of each payment in the history, sorted.
fn read_payments(fixture: &Fixture) -> Vec<[String; 4]> {
    let history = fs::read_to_string(fixture.get_path("history.csv")).unwrap();
    let rows = history.lines().map(|line| Vec::from_iter(line.split(',')));
    let mut payments: Vec<_> = rows
        .filter(|row| row[7] == "transfer")
        .map(|row| [0, 2, 9, 10].map(|column| row[column].to_owned()))
        .collect();
    payments.sort();
    payments
}

#[test]
fn presigned_run_sends_the_same_payments_and_reports_each_thread() {
    let fixture = Fixture::new(2, "", "batching = [{ ranks = [1, 3], size = [1, 5] }]");
    let live_report = fixture.run_scenario("--history history.csv", 0);
    let live_payments = read_payments(&fixture);
    let report = fixture.run_scenario("--history history.csv --presign", 0);
    assert_eq!(live_report["is_presigned"], false);
    assert_eq!(report["is_presigned"], true);
    assert_eq!(read_payments(&fixture), live_payments);
    assert_eq!(report["transfers"]["settled"], live_payments.len());

    let has_thread = |threads: &serde_json::Value, name: &str| {
        let mut threads = threads.as_array().unwrap().iter();
        threads.any(|it| it["name"] == name && it["busy_percent"].is_f64())
    };
    assert!(
        has_thread(&report["nodes"][3]["threads"], "core"),
        "{report}"
    );
    assert!(has_thread(&live_report["generator_threads"], "sign"));
    assert!(!has_thread(&report["generator_threads"], "sign"));
}

/// Each event leaves requests without a valid receipt, which only a resend by the client can get.
#[test]
fn presigned_requests_are_resent_past_forged_receipts_and_a_power_loss() {
    let keys = "event = [
        { at_s = 0, kind = 'forge', nodes = [3] },
        { at_s = 2, until_s = 2.5, kind = 'power_loss', nodes = [0, 1, 2] },
        { at_s = 0, kind = 'bank_fault', payers = [1, 2], mode = 'replay' },
        { at_s = 0, kind = 'bank_fault', payers = [4, 4], mode = 'bad_signatures' },
    ]";
    let bank_keys = "two_phase_ratio = 0.3\nids = 'time_ordered'";
    let report = Fixture::new(4, keys, bank_keys).run_scenario("--presign", 0);
    let transfers = &report["transfers"];
    assert!(transfers["settled"].as_u64().unwrap() > 300, "{transfers}");
    assert_eq!(transfers["settled"], transfers["submitted"]);
}

#[test]
fn transfers_with_customer_details_settle_and_are_stored() {
    let fixture = Fixture::new(2, "", "details_bytes = 4000");
    let report = fixture.run_scenario("--history history.csv --presign", 0);
    let payment_count = read_payments(&fixture).len() as u64;
    assert!(payment_count > 0);
    assert_eq!(report["transfers"]["settled"], payment_count);
    let disk_bytes = report["nodes"][0]["disk_bytes"].as_u64().unwrap();
    assert!(disk_bytes > 4000 * payment_count, "{report}");
}
