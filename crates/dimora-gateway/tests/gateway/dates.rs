//! Every date in the input dates its transfer.

use std::time::Duration;

use dimora_gateway::import::{IdForm, TimeRange, find_creation_time, generate_dated_id};
use dimora_gateway::time::parse_time;
use dimora_types::{Timestamp, TransferId};

use crate::support::*;

fn build_csv(column: &str, date: &str) -> String {
    format!("id;payee;amount;currency;{column}\nA;b;1;EUR;{date}\n")
}

#[track_caller]
fn assert_dated(input: &str, expected: &str) {
    let actual = import_file(input)[0].dates.unwrap().start;
    assert_eq!(actual, parse_time(expected).unwrap(), "{input}");
}

#[test]
fn date_column_is_read_if_it_has_one_meaning() {
    for date in [
        "2021-03-25",
        "20210325",
        "25.03.2021",
        "3/25/2021",
        "25/03/2021",
        "25-Mar-2021",
    ] {
        assert_dated(&build_csv("Value Date", date), "2021-03-25");
    }
    assert_dated(
        &build_csv("date", "25.03.2021 09:30"),
        "2021-03-25T09:30:00Z",
    );
    assert_dated(
        &build_csv("created_at", "2021-03-25T09:30:00+01:00"),
        "2021-03-25T08:30:00Z",
    );
    assert_dated(
        &build_csv("created_at", "2021-03-25 15:00"),
        "2021-03-25T01:00:00Z",
    );
    for time in ["2021-03-25 10:30:00 +0100", "2021-03-25 09:30:00 UTC"] {
        assert_dated(&build_csv("created_at", time), "2021-03-25T09:30:00Z");
    }
    for date in ["3/4/2021", "25.03.21", "44280", "tomorrow"] {
        assert_refused(build_csv("date", date), "is not a date with one meaning");
    }
    assert_refused(build_csv("Datum", "01.01.2999"), "DT04");
    assert_refused(build_csv("created_at", "2999-01-01"), "DT01");
}

#[test]
fn transaction_takes_the_earliest_date_of_its_message() {
    let build = |header: &str, elements: &str| {
        let header = format!("<CreDtTm>2021-03-25T09:00:00Z</CreDtTm>{header}");
        build_pacs008(&header, &build_transaction("", "1", elements))
    };
    assert_dated(&build("", ""), "2021-03-25T09:00:00Z");
    for date in ["2021-03-20", "2021-03-20Z", "2021-03-20+01:00"] {
        let element = format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>");
        assert_dated(&build(&element, ""), "2021-03-20");
        assert_dated(&build("", &element), "2021-03-20");
    }
    let header = "<AppHdr><CreDt>2021-03-24T00:00:00Z</CreDt></AppHdr>";
    assert_dated(&format!("<E>{header}{}</E>", build("", "")), "2021-03-24");
    let future = "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt>";
    assert_refused(build(future, ""), "DT04");
    assert_refused(build("", future), "DT04");
}

#[test]
fn version_7_id_dates_its_transfer() {
    let [early, late, now] = [1, 2, 3].map(|day| Timestamp(1_800_000_000_000 + day * 86_400_000));
    let id = generate_dated_id(late);
    for form in [IdForm::Hyphenated, IdForm::Compact] {
        assert_eq!(find_creation_time(id, form, None, now), Some(late));
        assert_eq!(find_creation_time(id, form, Some(now), now), Some(late));
        assert_eq!(find_creation_time(id, form, Some(early), now), Some(early));
        for undated_id in [
            TransferId::generate(),
            generate_dated_id(Timestamp(1 << 47)),
        ] {
            assert_eq!(find_creation_time(undated_id, form, None, now), None);
        }
    }
}

#[test]
fn version_7_id_dates_its_transfer_unless_it_is_probably_a_hash() {
    let now = parse_time("2027-01-09").unwrap();
    for (date, is_compact_id_dated) in [
        ("1987-09-01", false),
        ("2022-04-01", true),
        ("2026-11-30", true),
        ("2027-02-09", false),
        ("2028-01-09", false),
    ] {
        let time = parse_time(date).unwrap();
        let text = generate_dated_id(time).to_string();
        for (text, is_dated) in [(text.replace('-', ""), is_compact_id_dated), (text, true)] {
            let row = &import_file(format!("id,payee,amount,currency\n{text},b,1.00,EUR\n"))[0];
            let actual = find_creation_time(row.id, row.id_form, None, now);
            assert_eq!(actual, is_dated.then_some(time), "{text}");
        }
    }
    // A stated date protects a repeat too, and lets a hyphenated hash pay.
    let hash = generate_dated_id(parse_time("1987-09-01").unwrap());
    assert_eq!(
        find_creation_time(hash, IdForm::Hyphenated, Some(now), now),
        Some(now)
    );
}

#[test]
fn day_stands_for_its_start_unless_the_id_window_is_shorter() {
    let [start, end] = [0, 24].map(|hour| Timestamp(hour * 3_600_000));
    let choose = |hours| TimeRange { start, end }.choose_time(Duration::from_hours(hours));
    assert_eq!(choose(7 * 24), start);
    assert_eq!(choose(1), end);
}

#[test]
fn time_without_an_offset_dates_a_repeat_in_a_short_id_window() {
    let instructions = import_file(build_csv("created_at", "2021-03-25T09:30:00"));
    let created_at = parse_time("2021-03-25T09:30:00Z").unwrap();
    let actual = (instructions[0].dates.unwrap()).choose_time(Duration::from_hours(1));
    assert_eq!(actual, created_at);
}

#[test]
#[should_panic(expected = "a hash dated its transfer")]
fn hash_with_the_bits_of_a_recent_version_7_id_dates_nothing() {
    let now = parse_time("2028-01-01").unwrap();
    let hash = "01a3185c50007f10b45c6e0d9a3f8b21".parse().unwrap();
    assert!(
        find_creation_time(hash, IdForm::Compact, Some(now), now) == Some(now),
        "a hash dated its transfer"
    );
}
