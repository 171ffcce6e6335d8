//! An id that is reused for another settlement day within the id window never reads `settled`.

use crate::deduplication::similar_ids::{
    build_message, format_past_date, import_rows, list_reasons,
};
use crate::fixture::{Fixture, Run, format_id};

/// Imports one row of 1.00 EUR, which `column` dates `day_count` days ago.
fn import_dated_row(fixture: &Fixture, id: &str, column: &str, day_count: u64) -> Run {
    let date = format_past_date(day_count);
    let file = format!("id,payee,amount,currency,{column}\n{id},bank-2,1.00,EUR,{date}\n");
    fixture.write_file("dated.csv", &file);
    fixture.run_as_bank(1, "transfer import dated.csv")
}

#[test]
fn text_id_with_another_settlement_day_is_a_conflict() {
    let fixture = Fixture::start_cluster(4);
    import_dated_row(&fixture, "1", "value date", 2).expect_code(0);
    let report = import_dated_row(&fixture, "1", "value date", 1).expect_json(4);
    assert_eq!(list_reasons(&report), ["id_conflict"]);
    assert_eq!(report["transfers"][0]["first_status"], "settled");

    import_dated_row(&fixture, "1", "date", 2).expect_code(0);
    import_dated_row(&fixture, "1", "created_at", 1).expect_code(0);
    import_rows(&fixture, &[("1", 1)]).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn row_with_a_settlement_day_is_a_duplicate_of_a_transfer_without_one() {
    let fixture = Fixture::start_cluster(4);
    (fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1 --id A")).expect_code(0);
    let report = import_dated_row(&fixture, "A", "value date", 1).expect_json(0);
    assert_eq!(report["transfers"][0]["is_duplicate"], true);
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn transaction_with_another_settlement_day_is_a_conflict() {
    let fixture = Fixture::start_cluster(4);
    let uetr = format!("<UETR>{}</UETR></PmtId>", format_id(1));
    for (id, end_of_ids) in [("E1", "</PmtId>"), ("E2", &uetr)] {
        let import = |day_count| {
            let message = build_message("M1", &format_past_date(day_count), &[(id, "Ann")]);
            fixture.write_file("message.xml", &message.replace("</PmtId>", end_of_ids));
            fixture.run_as_bank(1, "transfer import message.xml")
        };
        import(2).expect_code(0);
        assert_eq!(list_reasons(&import(1).expect_json(4)), ["id_conflict"]);
        import(2).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

/// A retry may carry any creation time, so it has the bytes of this row.
#[test]
#[should_panic(expected = "the second day's row reads as settled")]
fn text_id_with_only_another_creation_time_is_no_duplicate() {
    let fixture = Fixture::start_cluster(4);
    import_dated_row(&fixture, "1", "created_at", 2).expect_code(0);
    let run = import_dated_row(&fixture, "1", "created_at", 1);
    assert!(
        !run.stdout.contains("\"status\":\"settled\"") || fixture.get_balance(2) == "1000002.00",
        "the second day's row reads as settled"
    );
}
