//! The settlement date of every message, statement and import is the ledger's business day.

use std::time::Duration;

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, wait_until};
use crate::gateway::fixture::read_body;
use crate::iso20022::fixture::*;

fn read_open_day(fixture: &Fixture) -> String {
    let command = "ledger positions --json --cluster cluster.toml --key operators/operator-1.key";
    fixture.run(command).expect_json(0)["day"]
        .as_str()
        .unwrap()
        .to_owned()
}

#[test]
fn settlement_date_after_the_cut_off_is_the_open_day() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let build_dated = |number, day: &str| {
        let date = format!("<IntrBkSttlmDt>{day}</IntrBkSttlmDt>");
        build_pacs008(&build_payment(number, PAYEE, &date))
    };
    let send = |number, day: &str| payer.post_message("", &build_dated(number, day), 200);
    let first_day = read_open_day(&fixture);
    let first_report = send(1, &first_day);
    let closed_day = first_report.get_text("Dt");
    // A cut-off that has passed when it executes does not close the open day.
    wait_until("the day has closed", || {
        let time = format_time(read_wall_clock().saturating_add(Duration::from_secs(3)));
        execute_command(&fixture, &format!("set-cut-off --time {}", &time[11..19]));
        std::thread::sleep(Duration::from_secs(3));
        read_open_day(&fixture) != closed_day
    });
    let open_day = read_open_day(&fixture);
    for (number, stated_day) in [(2, open_day.as_str()), (3, closed_day)] {
        let report = send(number, stated_day);
        assert_eq!(report.list_statuses(), ["ACSC"]);
        assert_eq!(report.get_text("Dt"), open_day);
    }
    assert_eq!(send(1, &first_day).get_text("Dt"), closed_day);
    let response = payer.send_request("POST", "/v1/files", &[], &build_dated(4, &open_day));
    assert_eq!(
        Document::new(read_body(response, 200)).get_text("Dt"),
        open_day
    );
    let rows = format!("id,payee,amount,currency,value date\nA,bank-2,1,EUR,{open_day}\n");
    fixture.write_file("rows.csv", &rows);
    fixture
        .run_as_bank(1, "transfer import rows.csv")
        .expect_code(0);
    let later_day = format_time(read_wall_clock().saturating_add(Duration::from_hours(72)));
    assert_eq!(send(5, &later_day[..10]).list_statuses(), ["RJCT DT04"]);

    let expected = [closed_day, &open_day, &open_day, &open_day, &open_day];
    let read_dates = |query, name| {
        Vec::from_iter(
            payee
                .watch_messages(query)
                .map(|it| it.0.get_text(name).to_owned()),
        )
    };
    assert_eq!(read_dates("?limit=5", "IntrBkSttlmDt"), expected);
    assert_eq!(read_dates("?limit=5&type=camt.054", "Dt"), expected);
    let statement = fixture
        .run("account statement --format camt053 --cluster cluster.toml --key banks/bank-2.key");
    let statement = Document::new(statement.expect_code(0).stdout);
    let dates = statement.list_texts("ValDt").into_iter().map(str::trim);
    assert_eq!(
        Vec::from_iter(dates),
        expected.map(|day| format!("<Dt>{day}</Dt>"))
    );
}
