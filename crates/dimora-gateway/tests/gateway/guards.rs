//! A rewritten id clashes with the guards of its original, and the ids of a series do not clash.

use std::collections::HashMap;

use dimora_gateway::guards::{GuardClashes, Guards, IdSource, derive_id_guards};
use dimora_gateway::import::{derive_text_id, is_convertible};
use dimora_types::{Amount, BankId, Currency, GuardMode, Timestamp, Transfer};
use encoding_rs::UTF_8;

const SHEET: IdSource = IdSource::Sheet(UTF_8);

fn derive_guards(id: &str, reference: &str, source: IdSource) -> Guards {
    let transfer = Transfer {
        reference: reference.parse().unwrap(),
        ..Transfer::new(
            derive_text_id(id),
            BankId(2),
            Amount(100),
            Currency::EUR,
            Timestamp(0),
        )
    };
    derive_id_guards(&transfer, id, source)
}

/// The ledger's rule, for transfers of one payee and amount that all have cover.
#[derive(Default)]
struct GuardTable(HashMap<[u8; 16], [u8; 8]>);

impl GuardTable {
    /// Returns false for `similar_id`.
    fn execute_transfer(&mut self, guards: Guards) -> bool {
        let guards = guards.into_iter().flatten();
        let is_new =
            (guards.clone()).all(|it| self.0.get(&it.key).is_none_or(|old| *old == it.value));
        if is_new {
            let written = guards.filter(|guard| guard.mode != GuardMode::CheckOnly);
            self.0.extend(written.map(|guard| (guard.key, guard.value)));
        }
        is_new
    }

    /// Returns the ids that get `similar_id`.
    fn execute_file<'a>(&mut self, ids: &[&'a str]) -> Vec<&'a str> {
        let rows = ids.iter().map(|id| derive_guards(id, "", SHEET));
        let clashes = GuardClashes::find(rows.clone().map(Ok)).unwrap();
        let conflicts = ids.iter().zip(rows).filter_map(|(id, mut guards)| {
            clashes.resolve_guards(&mut guards);
            (!self.execute_transfer(guards)).then_some(*id)
        });
        conflicts.collect()
    }
}

fn is_repeat(first_id: &str, second_id: &str) -> bool {
    let mut table = GuardTable::default();
    table.execute_file(&[first_id]);
    !table.execute_file(&[second_id]).is_empty()
}

#[test]
fn rewritten_id_is_a_repeat_in_either_order() {
    for (original, saved) in [
        ("0042", "42"),
        ("000", "0"),
        ("+4711", "4711"),
        ("548-", "-548"),
        ("(123456)", "-123456"),
        ("0000000000000000004711", "4711"),
        ("00000000000000000000000000004711", "4711"),
        ("17.2", "17.20"),
        ("191,1500", "191.15"),
        (".5", "0.5"),
        ("123456.5", "123,456.50"),
        ("2027.001", "2027001"),
        ("2027.010", "2027.01"),
        ("13/01/2027", "1/13/2027"),
        ("05/01/27", "01/05/2027"),
        ("1E5", "100000"),
        ("25e-1", "2.5"),
        ("inv-0042", "INV-42"),
        ("27-01-05", "2027-01-05"),
        ("1/5/27", "01/05/2027"),
        ("1/5/2027", "2027-01-05"),
        ("05-01-2027", "2027-01-05"),
        ("2027-01-05", "46392"),
        ("2027-01", "2027-01-01"),
        ("2027-01-05", "5-Jan-27"),
        ("3-2", "03-févr"),
        ("1-5", "1月5日"),
        ("1.2", "01.02.2027"),
        ("OKT-1", "2027-10-01"),
        ("MÄR 2027", "01.03.2027"),
        ("17OCT", "10/17/2027"),
        ("10:30", "10:30:00"),
        ("12:10:12.768", "12:10:12.77"),
        ("17:11", "05:11:00 PM"),
        ("2027-01-07T10:30", "2027-01-07 10:30:00"),
        ("2027-01-08 09:30:00", "1/8/2027 9:30"),
        ("2027-01-08 09:30:15.250", "2027-01-08 09:30:15"),
    ] {
        assert!(is_repeat(original, saved), "{original} to {saved}");
        assert!(is_repeat(saved, original), "{saved} to {original}");
    }
}

#[test]
fn number_that_is_rounded_to_zeros_is_a_repeat_only_in_a_sheet_without_its_original() {
    let (original, rounded) = ("2027010900001234", "2027010900001230");
    assert!(is_repeat(original, rounded));
    assert!(is_repeat("1000000000000000017", "1000000000000000000"));
    assert!(!is_repeat(rounded, original));
    let mut table = GuardTable::default();
    assert!(table.execute_file(&[original, rounded]).is_empty());
    assert!(table.execute_transfer(derive_guards(rounded, "", IdSource::Call)));
}

#[test]
fn reference_separates_forms_unless_it_can_be_rewritten_too() {
    for (first, second, expected) in [
        ("Rent", "Fees", true),
        ("Rent", "Rent", false),
        ("007", "7", false),
    ] {
        let mut table = GuardTable::default();
        table.execute_transfer(derive_guards("OKT-1", first, SHEET));
        let is_paid = table.execute_transfer(derive_guards("2027-10-01", second, SHEET));
        assert_eq!(is_paid, expected, "{first} and {second}");
    }
}

#[test]
fn rows_of_one_file_never_conflict_and_each_stays_guarded() {
    let ids = ["5.1", "5.10", "5.100", "INV-1", "2027-01-05", "1/5/2027"];
    assert!(GuardTable::default().execute_file(&ids).is_empty());

    // An English spreadsheet rewrites only the second of these.
    let mut table = GuardTable::default();
    table.execute_file(&["OKT-1", "SEP-1"]);
    assert!(
        table
            .execute_file(&["OKT-1", "2027-09-01"])
            .contains(&"2027-09-01")
    );

    let mut table = GuardTable::default();
    table.execute_file(&["08", "8"]);
    assert_eq!(table.execute_file(&["0008", "008"]), ["0008", "008"]);
}

#[test]
fn clash_is_found_in_a_file_that_takes_several_passes() {
    let ids: Vec<_> = (0..500_000)
        .map(|it| format!("{:0width$}", it / 2, width = 7 + it % 2))
        .collect();
    let ids: Vec<_> = ids.iter().map(String::as_str).collect();
    assert!(GuardTable::default().execute_file(&ids).is_empty());
}

fn format_day(index: u64, format: &str) -> String {
    let start = jiff::civil::datetime(2026, 12, 1, 0, 0, 0, 0);
    let time = start
        + jiff::Span::new()
            .days(index as i64)
            .seconds(index as i64 * 37);
    time.strftime(format).to_string()
}

fn format_base_62(number: u64) -> String {
    let digits: Vec<_> = ('0'..='9').chain('a'..='z').chain('A'..='Z').collect();
    [number / 3844, number / 62 % 62, number % 62]
        .map(|it| digits[it as usize])
        .iter()
        .collect()
}

/// Each id is sent by itself, with a constant payee and amount and no reference.
#[test]
fn ids_of_an_ordinary_series_do_not_conflict() {
    let series: [fn(u64) -> String; 27] = [
        |it| it.to_string(),
        |it| format!("{it:08}"),
        |it| (2_027_010_900_000_000 + it).to_string(),
        |it| (it.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1).to_string(),
        |it| format!("INV-{it}"),
        |it| format!("inv-{it:04}"),
        |it| format!("INV{it}"),
        |it| format!("{it}-inv"),
        |it| format!("INV-2027-{it}"),
        |it| format!("INV/27/{it:04}"),
        |it| format!("2027-{it:03}"),
        |it| format!("{it}/2027"),
        |it| format!("2027-01-{it}"),
        |it| format!("27-01-{it:04}"),
        |it| format!("2027.{it:04}"),
        |it| format!("{}.{}.{}", it / 400, it / 20 % 20, it % 20),
        |it| format!("order:{}:{}", it / 100, it % 100),
        |it| format!("Счет-{it}"),
        |it| format!("{}-202701", char::from_u32(0x4e00 + it as u32).unwrap()),
        |it| format!("{:08x}", it.wrapping_mul(0x9e37_79b9) as u32),
        |it| format!("k{}", format_base_62(it)),
        |it| format!("{}.{:03}", 2020 + it / 1000, it % 1000),
        |it| format_day(it, "%Y-%m-%d"),
        |it| format_day(it, "%-m/%-d/%Y"),
        |it| format_day(it, "%d-%b-%Y"),
        |it| format_day(it, "%Y-%m-%dT%H:%M:%S"),
        |it| format_day(it, "RENT-%Y-%m-%d"),
    ];
    let mut conflicts = Vec::new();
    for format_id in series {
        let mut table = GuardTable::default();
        let is_conflict = |id: &String| !table.execute_transfer(derive_guards(id, "", SHEET));
        conflicts.extend((0..10_000).map(format_id).filter(is_conflict).take(9));
    }
    assert!(conflicts.is_empty(), "{conflicts:?}");
}

/// Each has the bytes of a rewrite, or of its input and output.
#[test]
fn new_id_that_could_be_a_rewrite_is_taken_for_one() {
    for (first_id, second_id) in [("5.1", "5.10"), ("10", "1e1"), ("INV-1", "2027-01-05")] {
        assert!(is_repeat(first_id, second_id), "{first_id} and {second_id}");
    }
    for other_id in [
        "2027-001",
        "INV-100",
        "T1",
        "20270109-1030-0001-01",
        "order:1:5",
    ] {
        assert!(
            !is_repeat(other_id, "2027-01-05") && !is_repeat("INV-1", other_id),
            "{other_id}"
        );
    }
}

/// The ledger keeps these for good, so another derivation would forget earlier payments.
#[test]
fn guards_never_change() {
    let ids = ["0042", "INV-7", "2027-01-05", "Größe", "2027010900001234"];
    let guards = ids
        .iter()
        .flat_map(|id| derive_guards(id, "Rent", SHEET))
        .flatten();
    let parts: Vec<_> = guards.map(|it| (it.key, it.value, it.mode as u8)).collect();
    assert_eq!(
        dimora_types::hash_value("test", &parts).to_string(),
        "a616939e907145efccf256b98dda37716ed3f13adb2a9dce3ca925c184dd19ed"
    );
}

/// A guard for one of these would also refuse ordinary series; see `journal/id-guards.md`.
#[test]
fn id_whose_rewrite_no_guard_recognises_is_refused_from_its_first_use() {
    let rewrites = [
        ("1/8/2027", "08/01/2027"),
        ("JAN-1", "46388"),
        ("1-10", "46397"),
        ("20270109000012367", "20270109000012400"),
        ("3 P", "3:00 PM"),
        ("1 2/6", "1 1/3"),
        ("0E5", "0"),
    ];
    for (original, _) in rewrites {
        assert!(is_convertible(original), "{original}");
    }
    for id in [
        "2027-01", "5.10", "March 5", "sep2027", "10:30", "1 25/100", "9-9-08",
    ] {
        assert!(is_convertible(id), "{id}");
    }
    for id in [
        "INV-1",
        "INV-2027-01",
        "T17",
        "0042",
        "46388",
        "2027-001",
        "2027.001",
        "13-45",
        "12e3",
        "MARKET-1",
        "202701090000123",
        "20270109-1030-0001-01",
        "PAYMENT-1/8/2027",
        "PAYMENT 20270109000012367",
    ] {
        assert!(!is_convertible(id), "{id}");
    }
}
