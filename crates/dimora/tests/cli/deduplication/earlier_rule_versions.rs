//! A payment from before rule version 4 has no repeat checks, and is still not paid again.

use dimora_client::read_wall_clock;
use dimora_gateway::import::derive_text_id;
use dimora_gateway::time::format_time;
use dimora_types::{Amount, BankId, Currency, Transfer};

use crate::deduplication::repeats::build_message;
use crate::deduplication::similar_ids::{build_file, import_ambiguous_rows, import_rows};
use crate::fixture::Fixture;
use crate::gateway::answers::{create_client, read_key};
use crate::gateway::fixture::{Gateway, read_body};
use crate::storage::released_formats::start_format;

/// The fixture's id window is 100 years, so it holds ids from before the upgrade.
fn start_upgraded_cluster() -> Fixture {
    start_format(2)
}

/// Sends each id and amount in EUR to bank 2 as the programs before rule version 4 did.
fn send_without_checks(fixture: &Fixture, rows: &[(&str, u32)]) {
    let transfers = rows.iter().map(|(id, amount)| {
        let amount = Amount(u64::from(*amount) * 100);
        Transfer::new(
            derive_text_id(id),
            BankId(2),
            amount,
            Currency::EUR,
            read_wall_clock(),
        )
    });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = create_client(fixture, read_key(fixture));
        client.send_transfers(transfers.collect()).await.unwrap();
    });
}

#[test]
fn new_ledger_looks_up_no_other_spelling() {
    let fixture = Fixture::start_cluster(4);
    send_without_checks(&fixture, &[("0042", 1)]);
    import_rows(&fixture, &[("42", 1)]).expect_code(0);
}

#[test]
fn file_that_has_lost_its_leading_zeros_is_not_paid_again() {
    let fixture = start_upgraded_cluster();
    send_without_checks(
        &fixture,
        &[("1000", 1), ("0042", 2), ("07", 9_000_000), ("08", 100)],
    );
    let balance = fixture.get_balance(2);
    let repeat = [("41", 1), ("1000", 1), ("42", 2)];
    import_rows(&fixture, &repeat).expect_error(2, "row 4: the id \"0042\" has paid");
    let gateway = Gateway::start(&fixture, 1);
    let response = gateway.send_request("POST", "/v1/files", &[], &build_file(&repeat));
    assert!(read_body(response, 400).contains("0042"));
    assert_eq!(fixture.get_balance(2), balance);

    // Other details, a rejection, or both forms in one file are no such repeat.
    import_rows(&fixture, &[("42", 10)]).expect_code(0);
    import_rows(&fixture, &[("7", 9_000_000)]).expect_code(1);
    for _ in 0..2 {
        import_rows(&fixture, &[("08", 100), ("8", 100)]).expect_code(0);
    }
}

#[test]
fn id_in_a_spelling_that_is_looked_up_is_not_paid_again() {
    let fixture = start_upgraded_cluster();
    let year = &format_time(read_wall_clock())[..4];
    let cases: [(&str, &[&str]); 18] = [
        ("+4711", &["4711"]),
        ("2027.0010", &["2027.001"]),
        ("17.2", &["17.20", "17.2000000"]),
        ("01.20", &["1.2"]),
        ("18.15", &["\"18,15\""]),
        ("17,20", &["\"17,2\""]),
        (
            "JAN-2",
            &[
                "YYYY-01-02",
                "1/2/YYYY",
                "02.01.YYYY",
                "YY-01-02",
                "02-01-YY",
                "2-Jan-YY",
            ],
        ),
        ("March-05", &["YYYY-03-05", "\"03/05/YY\""]),
        ("17-OCT", &["10/17/YYYY"]),
        (
            "2027-01-05",
            &[
                "1/5/2027",
                "\"05.01.27\"",
                "5-Jan-27",
                "2027/1/5",
                "1/5/2027 0:00",
            ],
        ),
        ("3-2", &["03-févr"]),
        ("06.01.27", &["6/1/2027"]),
        ("2027-1-8", &["2027-01-08"]),
        ("1/27", &["\"01/27/YY\""]),
        ("27-01-09", &["2027-01-09"]),
        ("2027/01/07 10:30", &["1/7/2027 10:30"]),
        ("2027-01-07T10:30", &["2027-01-07T10:30:00"]),
        ("10:30", &["10:30:00"]),
    ];
    for ((original, saved_ids), amount) in cases.into_iter().zip(1..) {
        send_without_checks(&fixture, &[(original, amount)]);
        for id in saved_ids {
            let id = id.replace("YYYY", year).replace("YY", &year[2..]);
            import_rows(&fixture, &[(&id, amount)])
                .expect_error(2, &format!("{original:?} has paid"));
        }
    }
    import_rows(&fixture, &[("01/01/27", 1)]).expect_error(2, "is a date");
    send_without_checks(&fixture, &[("1/02/2027", 20)]);
    import_ambiguous_rows(&fixture, &[("2/01/2027", 20)]).expect_code(0);
}

#[test]
fn file_is_not_paid_again_in_another_encoding() {
    let fixture = start_upgraded_cluster();
    send_without_checks(&fixture, &[("Op³ata-1", 1)]);
    let content = b"id,payee,amount,currency\nOp\xb3ata-1,bank-2,1.00,EUR\n";
    std::fs::write(fixture.get_path("rows.csv"), content).unwrap();
    let import = "transfer import rows.csv --timeout 60s --encoding windows-1250";
    (fixture.run_as_bank(1, import)).expect_error(2, "\"Op³ata-1\" has paid");
}

/// Each file has 999 ids, out of order, of which only a sample is looked up.
#[test]
fn partly_paid_large_file_that_has_lost_its_zeros_is_not_paid_again() {
    let fixture = start_upgraded_cluster();
    for (first_id, paid_offsets, amount, expected) in [
        (1000, 1..2, 1, "\"01001\" has paid"),
        (2000, 999..1000, 1, "\"02999\" has paid"),
        (3000, 900..999, 1, "has paid"),
        (4000, 1..2, 9_000_000, "\"04001\" was rejected"),
    ] {
        let paid_ids: Vec<_> = paid_offsets
            .map(|it| format!("0{}", first_id + it))
            .collect();
        let rows: Vec<_> = paid_ids.iter().map(|id| (id.as_str(), amount)).collect();
        send_without_checks(&fixture, &rows);
        let ids: Vec<_> = ((500..1000)
            .chain(1..500)
            .map(|it| (first_id + it).to_string()))
        .collect();
        let rows: Vec<_> = ids.iter().map(|id| (id.as_str(), 1)).collect();
        import_rows(&fixture, &rows).expect_error(2, expected);
    }
}

#[test]
fn transaction_from_before_the_upgrade_is_neither_paid_again_nor_accepted() {
    let fixture = start_upgraded_cluster();
    let balance = fixture.get_balance(2);
    let now = format_time(read_wall_clock());
    // The fixture has paid 12.50 EUR under this UETR.
    let message = build_message(&now, "12.50", "Ben").replace(
        "</CdtTrfTxInf>",
        "<RmtInf><Ustrd>Zahlung für März</Ustrd></RmtInf></CdtTrfTxInf>",
    );
    fixture.write_file("message.xml", &message);
    let run =
        fixture.run("transfer import message.xml --cluster cluster.toml --key banks/bank-1.key");
    let report = run.expect_code(4).stdout;
    assert!(
        report.contains(">customers_unknown<") && !report.contains("ACSC"),
        "{report}"
    );
    assert_eq!(fixture.get_balance(2), balance);
}
