//! What a message says outside its transaction's own elements is delivered or refused.
//!
//! `audit/message_elements.py` checks every element of the official schemas.

use serde_json::json;

use crate::fixture::{Fixture, format_id};
use crate::iso20022::fixture::*;

fn build_case(name: &str, id: &str) -> String {
    format!(
        "<{name}><Id>{id}</Id><Cretr>{}</Cretr></{name}>",
        build_agent("Agt", PAYER)
    )
}

#[test]
fn reference_beside_details_is_delivered_once_in_every_message() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let creditor_reference = json!([{"CdtrRefInf": {"Ref": "RF18"}}]);
    let cases = [
        (json!({"Ustrd": ["Rent"]}), "INV-1", &["Rent", "INV-1"][..]),
        (
            json!({"Ustrd": ["Rent", "May"]}),
            "Rent May",
            &["Rent", "May"],
        ),
        (json!({"Strd": creditor_reference}), "INV-3", &["INV-3"]),
        (json!({"Strd": creditor_reference}), "RF18", &[]),
    ];
    for (number, (remittance, reference, _)) in (1..).zip(&cases) {
        let locations = json!([{"RmtId": "L1"}, {"RmtId": "L2"}]);
        let body = json!({"id": format_id(number), "payee": "bank-2", "amount": "1", "currency": "EUR",
            "reference": reference, "details": {"RmtInf": remittance, "RltdRmtInf": locations}});
        payer.post_json("/v1/transfers", &body, 200);
    }
    let statement = fixture
        .run("account statement --format camt053 --cluster cluster.toml --key banks/bank-2.key");
    let statement = Document::new(statement.expect_code(0).stdout);
    let entries = statement.list_texts("Ntry").into_iter();
    let read_feed = |query| Vec::from_iter(payee.watch_messages(query).map(|it| it.0));
    for documents in [
        read_feed("?limit=4"),
        read_feed("?limit=4&type=camt.054"),
        entries.map(|it| Document(it.to_owned())).collect(),
    ] {
        assert_eq!(documents.len(), cases.len());
        for (document, (.., expected)) in documents.iter().zip(&cases) {
            assert_eq!(document.list_texts("Ustrd"), *expected, "{document:?}");
            assert_eq!(document.list_texts("RmtId"), ["L1", "L2"]);
        }
    }

    let body = json!({"id": "R1", "payee": "bank-1", "amount": "1", "currency": "EUR",
        "reference": "Ticket 7", "return_of": {"id": format_id(1), "reason": "AC04"},
        "details": {"RtrRsnInf": [{"AddtlInf": ["Closed in May"]}]}});
    payee.post_json("/v1/transfers", &body, 200);
    let (delivered, _) = payer.watch_messages("").next().unwrap();
    assert_eq!(delivered.list_texts("Cd"), ["AC04"]);
    assert_eq!(
        delivered.list_texts("AddtlInf"),
        ["Ticket 7", "Closed in May"]
    );
}

#[test]
fn case_reason_and_status_of_a_message_or_a_group_reach_each_transaction() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let build_group = |name: &str, content: String| {
        format_original_group("M1", "pacs.008.001.08")
            .replace("</OrgnlGrpInf>", &(content + "</OrgnlGrpInf>"))
            .replace("OrgnlGrpInf", name)
    };
    let group = build_group("OrgnlGrpInfAndCxl", build_reason("CxlRsnInf", "FRAD"));
    let [first, second] = [1, 2].map(|it| format!("<TxInf>{}</TxInf>", format_uetr(it)));
    let case = build_case("Case", "K1");
    let recall = build_recall_message(&format!("{case}<Undrlyg>{group}{first}{second}</Undrlyg>"));
    assert_eq!(
        payer.post_message("", &recall, 200).list_statuses(),
        ["ACTC"; 2]
    );
    for (delivered, _) in payee.watch_messages("?limit=2") {
        assert!(delivered.get_text("Case").starts_with("<Id>K1</Id>"));
        assert_eq!(delivered.list_texts("AddtlInf"), ["See &lt;letter&gt;"]);
    }

    let status = format!(
        "<GrpCxlSts>RJCR</GrpCxlSts>{}",
        build_reason("CxlStsRsnInf", "CUST")
    );
    let answer = build_recall_answer(&format!(
        "{}<Sts><Conf>PDCR</Conf></Sts><CxlDtls>{}{}</CxlDtls>",
        build_case("RslvdCase", "K1"),
        build_group("OrgnlGrpInfAndSts", status),
        first.replace("TxInf", "TxInfAndSts")
    ));
    assert_eq!(payee.send_transaction(&answer), "ACTC");
    let (delivered, _) = payer.watch_messages("").next().unwrap();
    assert!(delivered.get_text("RslvdCase").starts_with("<Id>K1</Id>"));
    assert_eq!(delivered.get_text("TxCxlSts"), "RJCR");
    assert_eq!(delivered.get_text("AddtlInf"), "See &lt;letter&gt;");

    let own_case = first.replace("<TxInf>", &format!("<TxInf>{}", build_case("Case", "K2")));
    let other_group = format_original_group("M2", "pacs.008.001.08");
    let of_other_group = first.replace("<TxInf>", &format!("<TxInf>{other_group}"));
    for (content, cause) in [
        (
            format!("{case}<Undrlyg>{own_case}</Undrlyg>"),
            "two different",
        ),
        (format!("<Undrlyg>{first}</Undrlyg>{case}"), "out of order"),
        (
            format!("<Undrlyg>{group}{of_other_group}</Undrlyg>"),
            "no transaction belongs",
        ),
        (
            format!("<Undrlyg>{group}</Undrlyg><Undrlyg>{first}</Undrlyg>"),
            "does not identify",
        ),
        (
            format!("<CtrlData><NbOfTxs>2</NbOfTxs></CtrlData><Undrlyg>{first}</Undrlyg>"),
            "control total 2",
        ),
    ] {
        payer.expect_refusal(&build_recall_message(&content), cause);
    }
}

#[test]
fn message_that_names_two_members_as_its_receiver_is_refused() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let payment = build_pacs008(&build_payment(1, PAYEE, ""));
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    let original = format_uetr(1) + &build_agent("InstdAgt", PAYER);
    let address_header = |message: String, bic| {
        message.replace("</GrpHdr>", &(build_agent("InstdAgt", bic) + "</GrpHdr>"))
    };
    for message in [
        build_return("R1", &original, "1"),
        build_decision(&original, "ACCP", ""),
    ] {
        payee.expect_refusal(&address_header(message, "DIMOZZ03"), "GrpHdr/InstdAgt");
    }
    let recall = build_recall(&(format_uetr(1) + &build_agent("Assgne", "DIMOZZ03")));
    payer.expect_refusal(&recall, "Assgne");
    let to_clearing_system = address_header(build_return("R1", &original, "1"), "NOBANKXX");
    assert_eq!(payee.send_transaction(&to_clearing_system), "ACSC");
}

#[test]
fn pacs009_without_debtor_and_creditor_is_no_customer_payment() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let transaction = format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId></PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>{}</CdtTrfTxInf>",
        build_agent("InstdAgt", PAYEE)
    );
    let message = build_pacs("pacs.009.001.08", "FICdtTrf", &transaction);
    assert_eq!(payer.send_transaction(&message), "ACSC");
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    assert_eq!(delivered.get_name(), "pacs.009.001.08");
}

#[test]
fn status_request_reads_a_return_a_recall_and_an_answer_and_never_their_payment() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let payment = payer.post_message("", &build_pacs008(&build_payment(1, PAYEE, "")), 200);
    let original = format_uetr(1) + &build_agent("InstdAgt", PAYER);
    let answer = build_recall_answer(&format!(
        "<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>S1</CxlStsId>{}</TxInfAndSts></CxlDtls>",
        format_uetr(1)
    ));
    let format_reference =
        |report: &Document| format!("<ClrSysRef>{}</ClrSysRef>", report.get_text("ClrSysRef"));
    for (sender, receiver, message, name, id, expected) in [
        (
            &payer,
            PAYEE,
            build_recall(&format_uetr(1)),
            "camt.056.001.08",
            "C1",
            "ACTC",
        ),
        (&payee, PAYER, answer, "camt.029.001.09", "S1", "ACTC"),
        (
            &payee,
            PAYER,
            build_return("R1", &original, "6"),
            "pacs.004.001.09",
            "R1",
            "ACSC",
        ),
        (
            &payee,
            PAYER,
            build_return("R2", &original, "6"),
            "pacs.004.001.09",
            "R2",
            "RJCT AM09",
        ),
    ] {
        let group = format_original_group("M1", name);
        let request_status = |elements: &str| {
            sender.send_transaction(&build_status_request(&(group.clone() + elements)))
        };
        let identifiers = format!(
            "<OrgnlInstrId>{id}</OrgnlInstrId>{}{}",
            format_uetr(1),
            build_agent("InstdAgt", receiver)
        );
        assert_eq!(request_status(&identifiers), "PDNG NOOR");
        let report = sender.post_message("", &message, 200);
        assert_eq!(request_status(&identifiers), expected);
        assert_eq!(request_status(&format_reference(&report)), expected);
        assert_eq!(request_status(&format_reference(&payment)), "PDNG NOOR");
    }
}
