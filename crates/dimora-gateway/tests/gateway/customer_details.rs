//! Customer details: their canonical form in a file, and their output in camt.053.

use dimora_gateway::details::CustomerDetails;
use dimora_gateway::export::StatementFormat;
use serde_json::json;

use crate::export::{build_statement_with_details, flatten_xml};
use crate::support::*;

fn build_message(elements: &str) -> String {
    build_pacs008("", &build_transaction("<TxId>T1</TxId>", "1", elements))
}

/// A change of this form would turn the resend of a stored payment into a conflict.
#[test]
fn canonical_details_omit_layout_and_settlement_elements() {
    let expected = concat!(
        r#"{"Cdtr":{"Nm":"Ü & B"},"CdtrAgt":{"FinInstnId":{"BICFI":"BBBBDEFF"}},"#,
        r#""InstdAmt":"2.5 USD","PmtId":{"TxId":"T1"},"RmtInf":{"Ustrd":["Rent\nMay"]}}"#
    );
    for elements in [
        "<InstdAmt Ccy='USD'>2.5</InstdAmt><Cdtr><Nm>Ü &amp; B</Nm></Cdtr>\
         <RmtInf><Ustrd>Rent\nMay</Ustrd></RmtInf>",
        "<Dbtr/><Cdtr>\n<Nm> U\u{308} &#38; B </Nm></Cdtr><InstdAmt Ccy='USD'>2.5</InstdAmt>\
         <SttlmPrty>HIGH</SttlmPrty><RmtInf><Ustrd>Rent\r\nMay</Ustrd></RmtInf>",
    ] {
        let instruction = import_file(build_message(elements)).remove(0);
        assert_eq!(instruction.details.unwrap(), expected);
    }
}

#[test]
fn details_over_the_limit_are_refused_and_not_cut() {
    let line = format!(
        "<Strd><AddtlRmtInf>{}</AddtlRmtInf></Strd>",
        "y".repeat(140)
    );
    let build_input = |count| build_message(&format!("<RmtInf>{}</RmtInf>", line.repeat(count)));
    let details = import_file(build_input(24)).remove(0).details.unwrap();
    assert_eq!(details.matches('y').count(), 24 * 140);
    for line_count in [26, 1000] {
        assert_refused(build_input(line_count), "details exceed 4096 bytes");
    }
}

#[test]
fn pacs009_has_details_whether_or_not_it_covers_a_customer_payment() {
    let read_details = |elements| {
        let message = build_message(elements).replace("FIToFICstmrCdtTrf", "FICdtTrf");
        import_file(message.replace("pacs.008", "pacs.009"))
            .remove(0)
            .details
    };
    let account = "<CdtrAcct><Id><IBAN>DE89</IBAN></Id></CdtrAcct>";
    assert!(read_details(account).unwrap().contains("DE89"));
    let cover = "<UndrlygCstmrCdtTrf><Cdtr><Nm>Ann</Nm></Cdtr></UndrlygCstmrCdtTrf>";
    assert!(read_details(cover).unwrap().contains("Ann"));
}

#[test]
fn camt053_has_valid_details_as_elements_and_all_as_supplementary_text() {
    let details = json!({
        "Cdtr": {"Nm": "</Nm> & ]]>"},
        "CdtrAcct": {"Id": {"IBAN": "not an IBAN"}},
        "Dbtr": {"Nm": "a\u{1}\u{ffff}"},
        "InstdAmt": "1 \"><x>",
        "<Injected>": "x",
    });
    let details = CustomerDetails::from_bytes(details.to_string().as_bytes());
    let xml = flatten_xml(&build_statement_with_details(
        StatementFormat::Camt053,
        details.clone(),
    ));
    let parties =
        "</Refs><RltdPties><Cdtr><Pty><Nm>&lt;/Nm&gt; &amp; ]]&gt;</Nm></Pty></Cdtr></RltdPties>";
    assert!(xml.contains(parties), "{xml}");
    let (_, text) = xml.split_once("urn:dimora:details:1\">").unwrap();
    let (text, _) = text.split_once('<').unwrap();
    assert!(!text.contains(['\u{1}', '\u{ffff}']), "{text}");
    let json = quick_xml::escape::unescape(text).unwrap();
    assert_eq!(CustomerDetails::from_bytes(json.as_bytes()), details);
}
