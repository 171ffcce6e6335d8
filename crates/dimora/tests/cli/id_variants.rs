//! A file whose ids have changed without a visible sign is not paid again.

use std::ops::Range;

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;

use crate::fixture::{Fixture, Run};
use crate::gateway_fixture::{Gateway, read_body};

fn build_file(rows: &[(&str, u32)]) -> String {
    let rows = (rows.iter()).map(|(id, amount)| format!("{id},bank-2,{amount}.00,EUR\n"));
    "id,payee,amount,currency\n".to_owned() + &rows.collect::<String>()
}

fn import_rows(fixture: &Fixture, rows: &[(&str, u32)]) -> Run {
    fixture.write_file("rows.csv", &build_file(rows));
    fixture.run_as_bank(1, "transfer import rows.csv --timeout 60s")
}

#[test]
fn file_that_has_lost_its_leading_zeros_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("1000", 1), ("0042", 2)]).expect_code(0);
    let repeat = [("1000", 1), ("42", 2)];
    import_rows(&fixture, &repeat).expect_error(2, "row 3: the id \"0042\" has paid");
    let gateway = Gateway::start(&fixture, 1);
    let response = gateway.send_request("POST", "/v1/files", &[], &build_file(&repeat));
    assert!(read_body(response, 400).contains("0042"));
    assert_eq!(fixture.get_balance(2), "1000003.00");

    // Other details, a rejection, or both forms in one file are no such repeat.
    import_rows(&fixture, &[("42", 10)]).expect_code(0);
    import_rows(&fixture, &[("07", 9_000_000)]).expect_code(1);
    import_rows(&fixture, &[("7", 9_000_000)]).expect_code(1);
    for _ in 0..2 {
        import_rows(&fixture, &[("08", 100), ("8", 100)]).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000213.00");
}

/// The first run has ended before the shortest id, and the first id had no zeros to lose.
#[test]
fn partly_paid_file_that_has_lost_its_zeros_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    for (paid_ids, saved_ids) in [
        (["100", "099"], ["100", "99", "9"]),
        (["7.0009", "7.0010"], ["7.0009", "7.001", "7.01"]),
    ] {
        import_rows(&fixture, &paid_ids.map(|id| (id, 1))).expect_code(0);
        import_rows(&fixture, &saved_ids.map(|id| (id, 1))).expect_error(2, "row 3");
    }
}

#[test]
fn partly_paid_file_with_two_spellings_as_ids_is_resumed() {
    let fixture = Fixture::start_cluster(4);
    for ids in [["5.90", "5.9"], ["08", "8"]] {
        import_rows(&fixture, &[(ids[0], 1)]).expect_code(0);
        import_rows(&fixture, &ids.map(|id| (id, 1))).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000004.00");
}

#[test]
fn file_whose_decimal_ids_have_lost_their_zeros_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    for (ids, saved_ids) in [
        (["2027.0009", "2027.0010"], ["2027.0009", "2027.001"]),
        (["01.19", "01.20"], ["1.19", "1.2"]),
        (["18.15", "18.16"], ["\"18,15\"", "\"18,16\""]),
        (["\"17,19\"", "\"17,20\""], ["\"17,19\"", "\"17,2\""]),
    ] {
        import_rows(&fixture, &ids.map(|id| (id, 1))).expect_code(0);
        import_rows(&fixture, &saved_ids.map(|id| (id, 1))).expect_error(2, "has paid");
    }
    // A counter without padding reaches the longer id later.
    for id in ["5.1", "5.10", "5.1"] {
        import_rows(&fixture, &[(id, 10)]).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000028.00");
}

#[test]
fn id_that_a_spreadsheet_has_completed_to_a_date_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("JAN-1", 1)]).expect_code(0);
    import_rows(&fixture, &[("01/01/27", 1)]).expect_error(2, "is a date");
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

/// Replaces `YYYY` and `YY` with the current year.
fn fill_year(id: &str) -> String {
    let time = format_time(read_wall_clock());
    id.replace("YYYY", &time[..4]).replace("YY", &time[2..4])
}

#[test]
fn id_that_has_become_a_date_with_a_long_year_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    let dates = [
        "YYYY-01-02",
        "1/2/YYYY",
        "02.01.YYYY",
        "YY-01-02",
        "02-01-YY",
        "2-Jan-YY",
    ];
    for (original, forms) in [
        ("JAN-2", &dates[..]),
        ("March-05", &["YYYY-03-05", "\"03/05/YY\""]),
        ("17-OCT", &["10/17/YYYY"]),
    ] {
        import_rows(&fixture, &[(original, 1)]).expect_code(0);
        for id in forms {
            let expected = format!("{original:?} has paid");
            import_rows(&fixture, &[(&fill_year(id), 1)]).expect_error(2, &expected);
        }
    }
    import_rows(&fixture, &[(&fill_year("YYYY-01-03"), 1)]).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000004.00");
}

/// The saved id is also an ordinary one, and only English names of months are looked up.
#[test]
#[should_panic(expected = "an id that gained a year was paid again")]
fn id_with_a_german_month_that_has_become_a_date_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("OKT-1", 1)]).expect_code(0);
    let run = import_rows(&fixture, &[(&fill_year("YYYY-10-01"), 1)]);
    assert!(run.code == 2, "an id that gained a year was paid again");
}

#[test]
fn file_whose_ids_have_become_dates_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    let completed_date = format!("\"01/27/{}\"", &format_time(read_wall_clock())[2..4]);
    let dates = [
        "1/5/2027",
        "\"05.01.27\"",
        "5-Jan-27",
        "2027/1/5",
        "1/5/2027 0:00",
    ];
    for (original, forms) in [
        ("2027-01-05", &dates[..]),
        ("3-2", &["03-févr"]),
        ("\"06.01.27\"", &["6/1/2027"]),
        ("2027-1-8", &["2027-01-08"]),
        ("1/27", &[&completed_date]),
        ("2027/01/07 10:30", &["1/7/2027 10:30"]),
    ] {
        import_rows(&fixture, &[(original, 1)]).expect_code(0);
        for id in forms {
            let expected = format!("{:?} has paid", original.trim_matches('"'));
            import_rows(&fixture, &[(id, 1)]).expect_error(2, &expected);
        }
    }
    let rows = [("2027-03-01", 1), ("6/1/2027", 1)];
    import_rows(&fixture, &rows).expect_error(2, "row 3");
    for invoice_number in ["1/02/2027", "2/01/2027", "12-3", "12-3-10"] {
        import_rows(&fixture, &[(invoice_number, 10)]).expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000046.00");
}

/// Imports each original id and then its saved form. Returns the original ids that were paid twice.
fn list_ids_paid_twice<'a>(id_pairs: &[(&'a str, &str)]) -> Vec<&'a str> {
    let fixture = Fixture::start_cluster(4);
    let mut repeated_ids = Vec::new();
    for (amount, &(original, saved)) in (1..).zip(id_pairs) {
        import_rows(&fixture, &[(original, amount)]).expect_code(0);
        let run = import_rows(&fixture, &[(saved, amount)]);
        match run.code {
            0 => repeated_ids.push(original),
            _ => run.expect_error(2, &format!("{original:?} has paid")),
        }
    }
    repeated_ids
}

#[test]
fn id_that_has_lost_its_plus_sign_or_gained_a_century_or_seconds_is_not_paid_again() {
    let repeated_ids = list_ids_paid_twice(&[
        ("+4711", "4711"),
        ("27-01-05", "2027-01-05"),
        ("2027-01-07 10:30", "2027-01-07 10:30:00"),
        ("2027-01-07T10:30", "2027-01-07T10:30:00"),
        ("10:30", "10:30:00"),
    ]);
    assert!(repeated_ids.is_empty(), "paid twice: {repeated_ids:?}");
}

#[test]
#[should_panic(expected = "7 ids were paid twice")]
fn id_in_a_spelling_that_is_not_looked_up_is_not_paid_again() {
    let repeated_ids = list_ids_paid_twice(&[
        ("17.2", "17.20"),
        ("1/5/2027", "2027-01-05"),
        ("2027-01-08 09:30:00", "1/8/2027 9:30"),
        ("1E5", "100000"),
        ("-0042", "-42"),
        ("0000000000000000004711", "4711"),
        ("2027010900001234", "2027010900001230"),
    ]);
    let count = repeated_ids.len();
    assert!(count == 0, "{count} ids were paid twice: {repeated_ids:?}");
}

#[test]
fn file_is_not_paid_again_in_another_encoding() {
    let fixture = Fixture::start_cluster(4);
    let content = b"id,payee,amount,currency\nOp\xb3ata-1,bank-2,1.00,EUR\n";
    std::fs::write(fixture.get_path("rows.csv"), content).unwrap();
    let import = |encoding| {
        let command = format!("transfer import rows.csv --timeout 60s --encoding {encoding}");
        fixture.run_as_bank(1, &command)
    };
    import("windows-1252").expect_code(0);
    import("windows-1250").expect_error(2, "\"Op³ata-1\" has paid");
    import("windows-1252").expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn row_that_has_lost_its_leading_zeros_is_not_paid_again_among_new_rows() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("0042", 1)]).expect_code(0);
    import_rows(&fixture, &[("41", 10), ("42", 1)]).expect_error(2, "row 3: the id \"0042\"");
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn row_that_has_lost_a_trailing_zero_is_not_paid_again_after_a_short_id() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("17.9", 1), ("17.10", 2)]).expect_code(0);
    import_rows(&fixture, &[("17.9", 1), ("17.1", 2)]).expect_error(2, "\"17.10\" has paid");
    assert_eq!(fixture.get_balance(2), "1000003.00");
}

/// Pays `paid_ids` with a leading zero, and then imports the ids 1000 to 1999 without one.
fn import_large_repeat(paid_ids: Range<u32>) -> Run {
    let fixture = Fixture::start_cluster(4);
    let import_ids = |ids: Range<u32>, width: usize| {
        let ids: Vec<_> = ids.map(|id| format!("{id:0width$}")).collect();
        let rows: Vec<_> = ids.iter().map(|id| (id.as_str(), 1)).collect();
        import_rows(&fixture, &rows)
    };
    import_ids(paid_ids, 5).expect_code(0);
    import_ids(1000..2000, 4)
}

#[test]
fn rows_that_have_lost_their_zeros_are_found_at_the_end_of_a_large_file() {
    import_large_repeat(1980..2000).expect_error(2, "has paid");
}

/// The first run has ended after two rows, and the id 1001 is not in the sample of the second.
#[test]
fn file_that_has_lost_its_zeros_is_not_paid_again_after_its_first_row_was_rejected() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("01000", 9_000_000), ("01001", 1)]).expect_code(1);
    let ids: Vec<_> = (1000..2000).map(|id| id.to_string()).collect();
    let mut rows: Vec<_> = ids.iter().map(|id| (id.as_str(), 1)).collect();
    for first_amount in [9_000_000, 900] {
        rows[0].1 = first_amount;
        import_rows(&fixture, &rows).expect_error(2, "row 2: the id \"01000\" was rejected");
    }
    // In a small file, every id is looked up.
    import_rows(&fixture, &rows[..2]).expect_error(2, "row 3: the id \"01001\" has paid");
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

/// The first run had its ids in ascending or descending order, and ended after one row.
#[test]
fn partly_paid_file_that_has_lost_its_zeros_and_its_order_is_not_paid_again() {
    for paid_id in ["01001", "01999"] {
        let fixture = Fixture::start_cluster(4);
        import_rows(&fixture, &[(paid_id, 1)]).expect_code(0);
        let ids: Vec<_> = ((1500..2000).chain(1001..1500).map(|id| id.to_string())).collect();
        let rows: Vec<_> = ids.iter().map(|id| (id.as_str(), 1)).collect();
        import_rows(&fixture, &rows).expect_error(2, &format!("{paid_id:?} has paid"));
    }
}

/// The id 1001 is not in the sample of this file.
#[test]
#[should_panic(expected = "a row outside the sample was paid again")]
fn single_row_that_has_lost_its_zeros_is_found_in_a_large_file() {
    let run = import_large_repeat(1001..1002);
    assert!(run.code != 0, "a row outside the sample was paid again");
}

/// The two files are also a payment and its repeat without a trailing zero.
#[test]
#[should_panic(expected = "a new id was taken for a repeat")]
fn new_id_that_is_another_spelling_of_a_paid_one_is_paid() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("5.10", 1)]).expect_code(0);
    let run = import_rows(&fixture, &[("5.1", 1)]);
    assert!(run.code == 0, "a new id was taken for a repeat");
}
