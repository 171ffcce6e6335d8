//! A payment whose id has changed without a visible sign gets `similar_id`, and is not paid again.

use std::time::Duration;

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;
use serde_json::{Value, json};

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, Run, format_id};
use crate::gateway::fixture::{Gateway, read_body};

pub fn build_file(rows: &[(&str, u32)]) -> String {
    let rows = (rows.iter()).map(|(id, amount)| format!("{id},bank-2,{amount}.00,EUR\n"));
    "id,payee,amount,currency\n".to_owned() + &rows.collect::<String>()
}

pub fn import_rows(fixture: &Fixture, rows: &[(&str, u32)]) -> Run {
    import_with_options(fixture, rows, "")
}

pub fn import_ambiguous_rows(fixture: &Fixture, rows: &[(&str, u32)]) -> Run {
    import_with_options(fixture, rows, "--allow-ambiguous-ids")
}

pub fn import_with_options(fixture: &Fixture, rows: &[(&str, u32)], options: &str) -> Run {
    fixture.write_file("rows.csv", &build_file(rows));
    fixture.run_as_bank(
        1,
        &format!("transfer import rows.csv --timeout 60s {options}"),
    )
}

/// Returns each transfer's reason, or its status if it has none.
pub fn list_reasons(report: &Value) -> Vec<&str> {
    let transfers = report["transfers"].as_array().unwrap().iter();
    let reasons = transfers.map(|it| it["reason"].as_str().or(it["status"].as_str()).unwrap());
    reasons.collect()
}

fn build_body(id: &str) -> Value {
    json!({ "id": id, "payee": "DIMOZZ02", "amount": "1", "currency": "EUR" })
}

#[test]
fn rewritten_id_is_a_conflict_on_every_interface() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let first = gateway.post_json("/v1/transfers", &build_body("42"), 200);
    let send = fixture.run_as_bank(1, "transfer send --to bank-2 --amount 1 --id 042");
    let import = import_rows(&fixture, &[("0042", 1)]);
    for run in [&send, &import] {
        assert!(run.stderr.contains("send it with a UUID"), "{run:?}");
    }
    let bulk = json!({ "transfers": [build_body("00042")] });
    let headers = [("accept", "application/json")];
    let file = gateway.send_request("POST", "/v1/files", &headers, &build_file(&[("+42", 1)]));
    let file: Value = serde_json::from_str(&read_body(file, 200)).unwrap();
    for answer in [
        &send.expect_json(4),
        &import.expect_json(4)["transfers"][0],
        &gateway.post_json("/v1/transfers", &build_body("000042"), 409),
        &gateway.post_json("/v1/bulk-transfers", &bulk, 200)["transfers"][0],
        &file["transfers"][0],
        &gateway.get_json("/v1/transfers/042", 200),
        &fixture.run_as_bank(1, "transfer show 042").expect_json(4),
    ] {
        let fields = ["status", "reason", "first_status"].map(|name| &answer[name]);
        assert_eq!(fields, ["conflict", "similar_id", "settled"]);
        assert_eq!(answer["height"], first["height"]);
    }
    assert_eq!(fixture.get_balance(2), "1000001.00");
    import_rows(&fixture, &[(&format_id(1), 1), ("0000042", 10)]).expect_code(0);
}

#[test]
fn id_in_any_spelling_of_a_spreadsheet_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    let pairs = [
        ("17.2", "17.20"),
        ("1/5/2027", "2027-01-05"),
        ("2027-01-08 09:30:00", "1/8/2027 9:30"),
        ("1E5", "100000"),
        ("-0042", "-42"),
        ("0000000000000000004711", "4711"),
        ("2027010900001234", "2027010900001230"),
        ("OKT-1", "2027-10-01"),
        ("JAN-2", "2-Jan-27"),
        ("3-2", "03-févr"),
        ("18.15", "\"18,15\""),
        ("10:30", "10:30:00"),
    ];
    let (originals, saved): (Vec<_>, Vec<_>) = (pairs.into_iter().zip(1..))
        .map(|((original, saved), amount)| ((original, amount), (saved, amount)))
        .unzip();
    import_ambiguous_rows(&fixture, &originals).expect_code(0);
    for _ in 0..2 {
        let report = import_rows(&fixture, &saved).expect_json(4);
        assert_eq!(list_reasons(&report), ["similar_id"; 12]);
    }
    import_rows(&fixture, &originals).expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000078.00");
}

#[test]
fn single_row_that_has_lost_its_zeros_is_found_in_a_large_file() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("01001", 1)]).expect_code(0);
    let ids: Vec<_> = (1000..4000).map(|id| id.to_string()).collect();
    let rows: Vec<_> = ids.iter().map(|id| (id.as_str(), 1)).collect();
    let report = import_rows(&fixture, &rows).expect_json(4);
    assert_eq!(report["transfers"][1]["reason"], "similar_id");
    assert_eq!(fixture.get_balance(2), "1003000.00");
}

/// The bank may have paid that row under a new id since.
#[test]
fn rewritten_id_of_a_rejected_row_has_its_rejection() {
    let fixture = Fixture::start_cluster(4);
    import_rows(&fixture, &[("07", 9_000_000)]).expect_code(1);
    let report = import_rows(&fixture, &[("7", 9_000_000)]).expect_json(4);
    assert_eq!(report["transfers"][0]["first_reason"], "insufficient_funds");
}

#[test]
fn spellings_in_one_file_or_bulk_request_are_distinct_payments() {
    let fixture = Fixture::start_cluster(4);
    import_ambiguous_rows(&fixture, &[("5.90", 1)]).expect_code(0);
    let file = build_file(&[("5.90", 1)]) + "5.9,DIMOZZ02,1.00,EUR\n";
    fixture.write_file("resumed.csv", &file);
    (fixture.run_as_bank(1, "transfer import resumed.csv --allow-ambiguous-ids")).expect_code(0);
    import_ambiguous_rows(&fixture, &[("INV-1", 10), ("2027-01-05", 10)]).expect_code(0);
    let bulk = json!({ "transfers": (["08", "8", "008"].map(build_body)) });
    let report = Gateway::start(&fixture, 1).post_json("/v1/bulk-transfers", &bulk, 200);
    assert_eq!(list_reasons(&report), ["settled"; 3]);
    assert_eq!(fixture.get_balance(2), "1000025.00");
}

#[test]
fn largest_bulk_request_has_room_for_its_guards() {
    let fixture = Fixture::start_cluster(4);
    let build_item = |index: u32| {
        let mut body = build_body(&index.to_string());
        body["reference"] = json!("r".repeat(140));
        body
    };
    let bulk = json!({ "transfers": (0..8192).map(build_item).collect::<Vec<_>>() });
    let report = Gateway::start(&fixture, 1).post_json("/v1/bulk-transfers", &bulk, 200);
    assert_eq!(report["counts"]["settled"], 8192);
}

/// Each transaction is its `EndToEndId` and its creditor.
pub fn build_message(message_id: &str, date: &str, transactions: &[(&str, &str)]) -> String {
    let transactions = transactions.iter().map(|(id, creditor)| {
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>{id}</EndToEndId></PmtId>\
             <IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><Cdtr><Nm>{creditor}</Nm></Cdtr>\
             <CdtrAgt><FinInstnId><BICFI>DIMOZZ02</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>"
        )
    });
    format!(
        "<FIToFICstmrCdtTrf><GrpHdr><MsgId>{message_id}</MsgId>\
         <IntrBkSttlmDt>{date}</IntrBkSttlmDt></GrpHdr>{}</FIToFICstmrCdtTrf>",
        transactions.collect::<String>()
    )
}

pub fn format_past_date(day_count: u64) -> String {
    let time = read_wall_clock().saturating_sub(Duration::from_hours(24 * day_count));
    format_time(time)[..10].to_owned()
}

#[test]
fn transaction_without_a_uetr_is_not_paid_again_under_a_new_message_id() {
    let fixture = Fixture::start_cluster(4);
    let [yesterday, today] = [1, 0].map(format_past_date);
    let import = |message_id, date: &str, transactions: &[(&str, &str)], code| {
        fixture.write_file(
            "message.xml",
            &build_message(message_id, date, transactions),
        );
        (fixture.run_as_bank(1, "transfer import message.xml")).expect_json(code)
    };
    let anonymous = ("NOTPROVIDED", "Ann");
    let transactions = [("0042", "Ann"), ("OKT-1", "Ben"), anonymous, anonymous];
    import("M1", &yesterday, &transactions, 0);
    let report = import("M2", &yesterday, &transactions, 4);
    assert_eq!(list_reasons(&report), ["similar_id"; 4]);
    let report = import("M1", &yesterday, &[("42", "Ann"), ("2027-10-01", "Ben")], 4);
    assert_eq!(list_reasons(&report), ["similar_id"; 2]);
    let run =
        fixture.run("transfer import message.xml --cluster cluster.toml --key banks/bank-1.key");
    for text in [
        "<TxSts>PDNG<",
        "<Cd>AM05<",
        ">similar_id<",
        "do not pay again<",
    ] {
        assert!(run.stdout.contains(text), "{run:?}");
    }
    assert_eq!(fixture.get_balance(2), "1000004.00");

    // A standing order, other customers and another identifier are new payments.
    import("M3", &today, &transactions, 0);
    import("M4", &yesterday, &[("0042", "Cem"), ("0043", "Ann")], 0);
    assert_eq!(fixture.get_balance(2), "1000010.00");
}

#[test]
fn day_of_a_message_without_a_settlement_date_is_that_of_its_sender() {
    let fixture = Fixture::start_cluster(4);
    let import = |message_id, day_count, time: &str| {
        let creation_time = format!("{}T{time}:00+02:00", format_past_date(day_count));
        let message = build_message(message_id, &creation_time, &[("E1", "Ann")]);
        fixture.write_file("message.xml", &message.replace("IntrBkSttlmDt", "CreDtTm"));
        fixture.run_as_bank(1, "transfer import message.xml")
    };
    import("M1", 2, "01:00").expect_code(0);
    // In UTC, the second is on the day after the first, and the third on the day of the second.
    import("M2", 2, "09:00").expect_code(4);
    import("M3", 1, "01:00").expect_code(0);
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

#[test]
fn rejected_transaction_is_paid_once_under_a_new_message_id() {
    let fixture = Fixture::start_cluster(4);
    let today = format_past_date(0);
    let import = |message_id| {
        fixture.write_file(
            "message.xml",
            &build_message(message_id, &today, &[("E1", "Ann")]),
        );
        fixture.run_as_bank(1, "transfer import message.xml")
    };
    execute_command(&fixture, "suspend-bank --bank bank-2").expect_code(0);
    import("M1").expect_code(1);
    execute_command(&fixture, "resume-bank --bank bank-2").expect_code(0);
    import("M2").expect_code(0);
    import("M3").expect_code(4);
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn file_is_not_paid_again_in_another_encoding() {
    let fixture = Fixture::start_cluster(4);
    let message = build_message("M1", &format_past_date(0), &[("Op³ata-2", "Micha³")]);
    for text in [build_file(&[("Op³ata-1", 1)]), message] {
        let latin_1: Vec<_> = text.chars().map(|it| u8::try_from(it).unwrap()).collect();
        std::fs::write(fixture.get_path("file"), latin_1).unwrap();
        let import = |encoding| {
            fixture.run_as_bank(1, &format!("transfer import file --encoding {encoding}"))
        };
        import("windows-1252").expect_code(0);
        assert_eq!(
            list_reasons(&import("windows-1250").expect_json(4)),
            ["similar_id"]
        );
        import("windows-1252").expect_code(0);
    }
    assert_eq!(fixture.get_balance(2), "1000002.00");
}

/// The two files are also a payment and its repeat without a trailing zero.
#[test]
#[should_panic(expected = "a new id was taken for a repeat")]
fn new_id_that_is_another_spelling_of_a_paid_one_is_paid() {
    let fixture = Fixture::start_cluster(4);
    import_ambiguous_rows(&fixture, &[("5.10", 1)]).expect_code(0);
    let run = import_ambiguous_rows(&fixture, &[("5.1", 1)]);
    assert!(run.code == 0, "a new id was taken for a repeat");
}

/// Release 0.3.0 has paid such ids, as does `--allow-ambiguous-ids`. The rewrite is an ordinary id.
#[test]
#[should_panic(expected = "a serial number has paid again")]
fn paid_id_that_becomes_a_serial_number_is_not_paid_again() {
    let fixture = Fixture::start_cluster(4);
    import_ambiguous_rows(&fixture, &[("JAN-1", 1)]).expect_code(0);
    import_rows(&fixture, &[("46388", 1)]);
    assert_eq!(
        fixture.get_balance(2),
        "1000001.00",
        "a serial number has paid again"
    );
}
