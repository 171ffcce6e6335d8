//! The text that a bank's programs read: payment files, ISO 20022 messages, tables, the details that another
//! bank has written, and single values.

use std::hint::black_box;

use dimora_client::Cursor;
use dimora_gateway::details::CustomerDetails;
use dimora_gateway::export::{build_incoming_message, build_notification};
use dimora_gateway::guards::{IdSource, derive_id_guards};
use dimora_gateway::import::{
    ImportOptions, IsoMessage, PaymentFile, TableLayout, WrittenId, read_table,
};
use dimora_gateway::resolved_entry::ResolvedEntry;
use dimora_gateway::time::{format_time, parse_period_bound, parse_time};
use dimora_types::*;
use quick_xml::events::Event;

use crate::Target;
use crate::samples::*;

macro_rules! include_seeds {
    ($($name:literal),*) => {
        || vec![$(include_bytes!(concat!("../seeds/", $name)).to_vec()),*]
    };
}

pub const PAYMENT_FILE: Target = Target {
    name: "payment_file",
    check_input: check_payment_file,
    build_seeds: include_seeds!(
        "payments.csv",
        "titled-payments.csv",
        "pacs.008.xml",
        "pacs.009.xml"
    ),
};

pub const ISO_MESSAGE: Target = Target {
    name: "iso_message",
    check_input: |input| is_ok(IsoMessage::read(input, &ImportOptions::default())),
    build_seeds: include_seeds!(
        "pacs.008.xml",
        "pacs.009.xml",
        "pacs.002.xml",
        "pacs.004.xml",
        "pacs.028.xml",
        "camt.056.xml",
        "camt.029.xml"
    ),
};

pub const CSV_TABLE: Target = Target {
    name: "csv_table",
    check_input: check_table,
    build_seeds: include_seeds!("table.csv"),
};

pub const CUSTOMER_DETAILS: Target = Target {
    name: "customer_details",
    check_input: check_customer_details,
    build_seeds: include_seeds!("payment-details.json", "notice-details.json"),
};

pub const TEXT_VALUE: Target = Target {
    name: "text_value",
    check_input: |input| str::from_utf8(input).is_ok_and(check_text_value),
    build_seeds: || TEXT_SEEDS.map(Vec::from).into(),
};

const TEXT_SEEDS: [&str; 9] = [
    "EUR:17,USD:4@1",
    "EUR:17-0123456789abcdef0123456789abcdef",
    "2027-01-09T10:30:00.123+01:00",
    "1250.50 EUR",
    "INV-007",
    "2027-01-09",
    "12345678901234567890",
    "5.10",
    "0198c1e5-5d4a-7e6f-9a7b-0c1d2e3f4a5b",
];

/// Formats an error too, since its message quotes the input.
fn is_ok<T>(result: Result<T, impl ToString>) -> bool {
    result.map_err(|error| black_box(error.to_string())).is_ok()
}

fn check_payment_file(input: &[u8]) -> bool {
    let file = PaymentFile::read(input, &ImportOptions::default());
    is_ok(file.map(|file| {
        let expected_count = file.transfer_count();
        let mut ids = std::collections::BTreeSet::new();
        for instruction in file.into_instructions().expect("the spool works") {
            let instruction = instruction.expect("the spool decodes");
            assert!(ids.insert(instruction.id), "two transfers have one id");
            assert!(instruction.amount > Amount(0), "a transfer has no amount");
            if let Some(json) = instruction.details {
                assert!(
                    check_customer_details(json.as_bytes()),
                    "the payee cannot read {json}"
                );
            }
        }
        assert_eq!(ids.len() as u64, expected_count);
    }))
}

fn check_table(input: &[u8]) -> bool {
    let layout = TableLayout {
        columns: &["name", "member_id", "key", "balances", "amount", "currency"],
        bank_column: "name",
        amount_columns: &["amount", "balances"],
        text_columns: &[],
        is_founding: false,
    };
    is_ok(
        read_table(input, &layout, &ImportOptions::default(), |cell| {
            cell.len() == 16
        })
        .map(|table| {
            for row in table.rows {
                is_ok(row.parse_identifier("member_id"));
                is_ok(row.parse_amounts("balances"));
                is_ok(row.parse_money());
            }
        }),
    )
}

/// The payer chooses these bytes, and the payee's gateway turns them into XML.
fn check_customer_details(input: &[u8]) -> bool {
    let Some(details) = CustomerDetails::from_bytes(input) else {
        return false;
    };
    if let Ok(json) = details.to_checked_json() {
        let canonical = CustomerDetails::from_bytes(json.as_bytes()).expect("the JSON is valid");
        assert_eq!(
            canonical.to_checked_json().ok(),
            Some(json),
            "the JSON is not canonical"
        );
    }
    let [payer, payee] = [0, 1].map(|index| &CLUSTER.file.directory().banks()[index]);
    let return_of = Return {
        original_id: 1.into(),
        reason: ReasonCode::UNSPECIFIED,
    };
    for (kind, return_of) in [
        (EntryKind::Transfer, None),
        (EntryKind::Reservation, None),
        (EntryKind::Transfer, Some(return_of)),
        (EntryKind::Notice, Some(return_of)),
    ] {
        let entry = AccountEntry {
            sequence: 1,
            height: 1,
            time: TIME,
            kind,
            direction: Direction::Credit,
            counterparty: Some(payer.id),
            id: 2.into(),
            amount: Amount(1),
            currency: Currency::EUR,
            balance: Balance(1),
            reference: Reference::EMPTY,
            extras: EntryExtras {
                return_of,
                ..EntryExtras::default()
            },
        };
        let resolved = ResolvedEntry {
            entry,
            counterparty: Some(payer.clone()),
            details: Some(Ok(details.clone())),
            text_id: None,
            business_day: Some(dimora_types::Day::from_time(TIME)),
        };
        check_xml(&build_incoming_message(&resolved, payee).document);
        check_xml(&build_notification(&resolved, payee).document);
    }
    true
}

/// Requires one line of well-formed XML.
fn check_xml(document: &str) {
    let is_forbidden = |it: char| it < ' ' && it != '\t' || matches!(it, '\u{fffe}' | '\u{ffff}');
    assert!(
        !document.trim_end().contains(is_forbidden),
        "a character is forbidden in {document:?}"
    );
    let mut reader = quick_xml::Reader::from_str(document);
    while reader.read_event().expect("the document is well-formed") != Event::Eof {}
}

/// Returns true if `text` is a cursor, a time, an amount or an id.
fn check_text_value(text: &str) -> bool {
    let cursor = text.parse::<Cursor>().map(|cursor| {
        assert_eq!(cursor.to_string().parse::<Cursor>().ok(), Some(cursor));
    });
    let time = parse_time(text).map(|time| {
        assert_eq!(parse_time(&format_time(time)).ok(), Some(time));
    });
    let money = text.parse::<Money>().map(|money| {
        assert_eq!(money.to_string().parse::<Money>().ok(), Some(money));
    });
    let id = text.parse::<WrittenId>().map(|written| {
        let transfer = Transfer::new(written.id, BankId(2), Amount(1), Currency::EUR, TIME);
        black_box(derive_id_guards(
            &transfer,
            text,
            IdSource::Sheet(encoding_rs::WINDOWS_1252),
        ));
        black_box(written.complete_transfer(transfer, None, "bank-2", None));
    });
    is_ok(cursor) | is_ok(time) | is_ok(parse_period_bound(text)) | is_ok(money) | is_ok(id)
}
