use dimora_gateway::details::CustomerDetails;
use dimora_gateway::export::*;
use dimora_gateway::import::derive_text_id;
use dimora_gateway::report::{StatusCounts, TransferReport};
use dimora_gateway::resolved_entry::ResolvedEntry;
use dimora_types::*;

use crate::support::*;

const TIME: Timestamp = Timestamp(1_800_000_000_000);

/// Removes indentation and line breaks.
pub fn flatten_xml(xml: &str) -> String {
    xml.lines().map(str::trim).collect()
}

fn build_report(input: &str, format: ReportFormat, status: Option<TransferStatus>) -> String {
    let instruction = &import_file(input)[0];
    let report = match status {
        Some(status) => {
            let result = TransferResult {
                status,
                height: 9,
                is_duplicate: false,
                is_replay: false,
            };
            TransferReport::from_result(instruction.id, &result)
        }
        None => TransferReport::from_failure(instruction.id, "timeout", "no receipt".into()),
    };
    let mut builder = ReportBuilder::new(format, TIME);
    builder.add_transfer(instruction, &report);
    builder.finish_report(&StatusCounts::default());
    builder.take_output()
}

#[test]
fn pacs002_never_reports_an_unknown_outcome_as_rejected() {
    let ids = format!("<EndToEndId>a&lt;b</EndToEndId><UETR>{UETR}</UETR>");
    let input = build_pacs008("", &build_transaction(&ids, "1", ""));
    let too_old = TransferStatus::Unknown(UnknownReason::CreatedTooLongAgo);
    let uncovered = TransferStatus::Rejected(RejectReason::InsufficientFunds);
    for (status, expected) in [
        (Some(TransferStatus::Settled), "ACSC</TxSts><ClrSysRef>"),
        (Some(uncovered), "RJCT</TxSts><StsRsnInf><Rsn><Cd>AM04<"),
        (Some(too_old), "PDNG</TxSts><StsRsnInf><Rsn><Cd>DT01<"),
        (
            None,
            "PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>timeout<",
        ),
    ] {
        let xml = flatten_xml(&build_report(&input, ReportFormat::Pacs002, status));
        let expected = format!(
            "<OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>\
             <OrgnlEndToEndId>a&lt;b</OrgnlEndToEndId><OrgnlUETR>{UETR}</OrgnlUETR><TxSts>{expected}"
        );
        assert!(
            xml.contains(&expected) && xml.ends_with("</FIToFIPmtStsRpt></Document>"),
            "{xml}"
        );
    }
}

#[test]
fn csv_report_escapes_formulas() {
    let report = build_report(
        "id,payee,amount,currency\n=1+1,@b,1,EUR",
        ReportFormat::Csv,
        None,
    );
    let expected = format!(
        "2,'=1+1,{},'@b,1.00,EUR,unknown,timeout,false,,no receipt",
        derive_text_id("=1+1")
    );
    assert_eq!(report.lines().nth(1), Some(expected.as_str()));
}

#[test]
fn no_separator_exposes_a_formula() {
    for (id, expected) in [
        ("a;=1+1;b", "a;'=1+1;b"),
        ("a| @b|-c", "a|' @b|'-c"),
        ("a;\"\"=1", "a;'\"\"=1"),
        ("a;'b", "a;''b"),
        ("a-b;c=d", "a-b;c=d"),
    ] {
        let input = format!("id,payee,amount,currency\n\"{id}\",b,1,EUR\n");
        let report = build_report(&input, ReportFormat::Csv, None);
        assert!(report.contains(expected), "{report}");
    }
}

fn build_statement(format: StatementFormat) -> String {
    build_statement_with_details(format, None)
}

pub fn build_statement_with_details(
    format: StatementFormat,
    details: Option<CustomerDetails>,
) -> String {
    let owner = Bank {
        id: BankId(1),
        name: "A & B".parse().unwrap(),
        bic: None,
        member_id: None,
        public_key: SecretKey::from_seed([1; 32]).public_key(),
        is_suspended: false,
    };
    let summary = StatementSummary {
        owner: owner.clone(),
        currency: Currency::EUR,
        first_sequence: 1,
        last_sequence: 2,
        opening_balance: Balance(100),
        closing_balance: Balance(-150),
        opening_time: TIME,
        closing_time: TIME,
        is_closing_time_pinned: true,
        created_at: TIME,
    };
    let entry = AccountEntry {
        sequence: 2,
        height: 9,
        time: TIME,
        kind: EntryKind::Transfer,
        direction: Direction::Debit,
        counterparty: Some(owner.id),
        id: TransferId::from(7),
        amount: Amount(250),
        currency: Currency::EUR,
        balance: Balance(-150),
        reference: "=A(\"<b>\",1)".parse().unwrap(),
        extras: Default::default(),
    };
    let mut builder = StatementBuilder::new(format, &summary);
    let reservation = AccountEntry {
        sequence: 1,
        kind: EntryKind::Reservation,
        ..entry.clone()
    };
    for entry in [reservation, entry] {
        builder.add_entry(&ResolvedEntry {
            entry,
            counterparty: Some(owner.clone()),
            details: details.clone().map(Ok),
            text_id: None,
            business_day: Some(dimora_types::Day::from_time(TIME).next()),
        });
    }
    builder.finish_statement();
    builder.take_output()
}

#[test]
fn csv_statement_lists_booked_entries_with_references_as_text() {
    let expected = "2,2027-01-15T08:00:00.000Z,transfer,debit,00000000-0000-0000-0000-000000000007,\
                    A & B,-2.50,EUR,-1.50,\"'=A(\"\"<b>\"\",1)\",";
    assert_eq!(
        build_statement(StatementFormat::Csv)
            .lines()
            .skip(1)
            .collect::<Vec<_>>(),
        [expected]
    );
}

#[test]
fn camt053_has_unsigned_amounts_and_escaped_text() {
    let xml = flatten_xml(&build_statement(StatementFormat::Camt053));
    for expected in [
        "</Id><RptgSeq><FrToSeq><FrSeq>1</FrSeq><ToSeq>2</ToSeq></FrToSeq></RptgSeq><CreDtTm>",
        "OPBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">1.00</Amt><CdtDbtInd>CRDT<",
        "CLBD</Cd></CdOrPrtry></Tp><Amt Ccy=\"EUR\">1.50</Amt><CdtDbtInd>DBIT<",
        "<NtryRef>2</NtryRef><Amt Ccy=\"EUR\">2.50</Amt><CdtDbtInd>DBIT<",
        "<Nm>A &amp; B</Nm>",
        "<ValDt><Dt>2027-01-16</Dt></ValDt>",
        "<Ustrd>=A(&quot;&lt;b&gt;&quot;,1)</Ustrd>",
    ] {
        assert!(xml.contains(expected), "expected {expected} in {xml}");
    }
    assert_eq!(xml.matches("<Ntry>").count(), 1);
    assert!(
        !xml.contains("<UETR>"),
        "an id that is not a version 4 UUID is not a valid UETR"
    );
}
