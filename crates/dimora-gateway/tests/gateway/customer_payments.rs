//! Customer details, instant payments and returns in files and in JSON.

use dimora_gateway::details::CustomerDetails;
use dimora_gateway::time::parse_time;
use serde_json::json;

use crate::support::*;

const INSTANT: &str = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>";

fn build_message(header: &str, elements: &str) -> String {
    build_pacs008(header, &build_transaction("<TxId>T1</TxId>", "1", elements))
}

fn build_return(message_id: &str, elements: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09'><PmtRtr>\
         <GrpHdr><MsgId>{message_id}</MsgId></GrpHdr><TxInf><RtrId>R1</RtrId>{elements}\
         <RtrdIntrBkSttlmAmt Ccy='EUR'>1</RtrdIntrBkSttlmAmt>{}</TxInf></PmtRtr></Document>",
        build_agent("InstdAgt", "AAAADEFF")
    )
}

/// A change of this form would turn the resend of a stored payment into a conflict.
#[test]
fn xml_and_json_give_the_same_canonical_details() {
    let expected = concat!(
        r#"{"Cdtr":{"Nm":"A & B"},"CdtrAgt":{"FinInstnId":{"BICFI":"BBBBDEFF"}},"#,
        r#""InstdAmt":"2.5 USD","PmtId":{"TxId":"T1"},"RmtInf":{"Ustrd":["Rent"]}}"#
    );
    let elements = "<InstdAmt Ccy='USD'>2.5</InstdAmt><Dbtr/><Cdtr>\n<Nm> A &amp; B </Nm></Cdtr>\
        <SttlmPrty>HIGH</SttlmPrty><RmtInf><Ustrd>Rent</Ustrd></RmtInf>";
    let details = import_file(build_message("", elements)).remove(0).details;
    assert_eq!(String::from_utf8(details.unwrap()).unwrap(), expected);
    let value = json!({
        "RmtInf": {"Ustrd": "Rent "}, "PmtId": {"TxId": "T1"}, "InstdAmt": "2.5 USD", "Dbtr": {},
        "CdtrAgt": {"FinInstnId": {"BICFI": "BBBBDEFF"}}, "Cdtr": [{"Nm": "A & B"}],
    });
    assert_eq!(
        CustomerDetails::from_json(&value).unwrap().to_bytes(),
        expected.as_bytes()
    );
}

#[test]
fn invalid_details_are_refused_with_their_path() {
    for (value, expected) in [
        (json!("text"), "details: "),
        (
            json!({"Cdtr": {"Name": "A"}}),
            "details.Cdtr.Name: expected one of Nm,",
        ),
        (
            json!({"Cdtr": {"Nm": 1}}),
            "details.Cdtr.Nm: invalid type: integer `1`, expected a string",
        ),
        (json!({"Cdtr": {"Nm": "a\u{1}b"}}), "details.Cdtr.Nm: "),
        (
            json!({"CdtrAcct": {"Id": {"IBAN": "12"}}}),
            "details.CdtrAcct.Id.IBAN: ",
        ),
        (
            json!({"RmtInf": {"Ustrd": vec!["x".repeat(140); 30]}}),
            "exceed 4096 bytes",
        ),
    ] {
        let error = CustomerDetails::from_json(&value).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn details_keep_all_remittance_lines_up_to_the_limit() {
    let build_input = |line_count| {
        let lines = format!("<Ustrd>{}</Ustrd>", "y".repeat(140)).repeat(line_count);
        build_message("", &format!("<RmtInf>{lines}</RmtInf>"))
    };
    let details = import_file(build_input(20)).remove(0).details.unwrap();
    assert_eq!(
        details.iter().filter(|byte| **byte == b'y').count(),
        20 * 140
    );
    assert_refused(build_input(30), "4096");
}

#[test]
fn instant_payment_needs_an_exact_acceptance_time() {
    let created = "<CreDtTm>2021-01-01T10:00:00+01:00</CreDtTm>";
    let accepted = "<AccptncDtTm>2021-01-01T08:59:58Z</AccptncDtTm>";
    for (header, elements, expected) in [
        (created.to_owned(), accepted, None),
        (created.to_owned(), INSTANT, Some("2021-01-01T09:00:00Z")),
        (
            [created, INSTANT].concat(),
            accepted,
            Some("2021-01-01T08:59:58Z"),
        ),
    ] {
        let actual = import_file(build_message(&header, elements))[0].accepted_at;
        assert_eq!(actual, expected.map(|text| parse_time(text).unwrap()));
    }
    assert_refused(build_message(INSTANT, ""), "AccptncDtTm");
    assert_refused(build_message(INSTANT, &accepted.replace('Z', "")), "offset");
}

#[test]
fn return_finds_its_original_by_uetr_or_by_identifiers() {
    let by_uetr =
        format!("<OrgnlUETR>{UETR}</OrgnlUETR><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf>");
    let original = import_file(build_return("R", &by_uetr))[0]
        .return_of
        .unwrap();
    assert_eq!(original.original_id.to_string(), UETR);
    assert_eq!(original.reason.as_str(), "AC04");

    let transaction_id = "<OrgnlTxId>T1</OrgnlTxId>";
    let group = "<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId>\
        <OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>";
    let original = import_file(build_return("R", &[group, transaction_id].concat()))[0].return_of;
    assert_eq!(
        original.unwrap().original_id,
        import_file(build_message("", ""))[0].id
    );
    assert_refused(build_return("R", transaction_id), "OrgnlUETR");
}

#[test]
fn return_id_identifies_a_return_across_messages() {
    let build_input = |message_id, return_id: &str| {
        build_return(message_id, &format!("<OrgnlUETR>{UETR}</OrgnlUETR>")).replace("R1", return_id)
    };
    let derive_id = |message_id, return_id| import_file(build_input(message_id, return_id))[0].id;
    assert_refused(
        build_input("M1", "").replace("<RtrId></RtrId>", ""),
        "RtrId",
    );
    assert_refused(build_input("M1", "NOTPROVIDED"), "RtrId");
    assert_eq!(derive_id("M1", "R1"), derive_id("M2", "R1"));
    assert_ne!(derive_id("M1", "R1"), derive_id("M1", "R2"));
}

#[test]
fn return_that_names_two_original_messages_or_uetrs_is_refused() {
    let build_group = |message_id| {
        format!(
            "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId>\
             <OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
        )
    };
    let message = build_return("R", &(build_group("M1") + "<OrgnlTxId>T1</OrgnlTxId>"));
    let add_group = |message_id| message.replace("<TxInf>", &(build_group(message_id) + "<TxInf>"));
    assert_eq!(
        import_file(add_group("M1"))[0].id,
        import_file(&message)[0].id
    );
    assert_refused(add_group("M2"), "two originals");
    let groups = build_group("M2") + &build_group("M1") + "<TxInf>";
    assert_refused(message.replace("<TxInf>", &groups), "OrgnlGrpInf");

    let uetr = format!("<OrgnlUETR>{UETR}</OrgnlUETR>");
    assert_refused(
        build_return("R", &(uetr.replace("3f2b", "0000") + &uetr)),
        "OrgnlUETR",
    );
}

#[test]
fn return_keeps_its_id_when_another_is_removed() {
    let single = build_return("M1", &format!("<OrgnlUETR>{UETR}</OrgnlUETR>"));
    let transaction = &single[single.find("<TxInf>").unwrap()..single.find("</PmtRtr>").unwrap()];
    let prepend = |other: &str| single.replacen("<TxInf>", &format!("{other}<TxInf>"), 1);
    let both = import_file(prepend(&transaction.replace("3f2b", "0000")));
    assert_eq!(both[1].id, import_file(&single)[0].id);
    assert_refused(prepend(transaction), "its own id");
}

#[test]
fn repeated_json_name_drops_no_value() {
    let parse = |text| CustomerDetails::from_json(&mut serde_json::Deserializer::from_str(text));
    let error = parse(r#"{"Cdtr": {"Nm": "Ann"}, "Cdtr": {"Nm": "Bob"}}"#).unwrap_err();
    assert_eq!(
        error.to_string(),
        "details.Cdtr: the limit is 1 occurrences"
    );
    assert_eq!(
        parse(r#"{"RmtInf": {"Ustrd": "a", "Ustrd": "b"}}"#).unwrap(),
        parse(r#"{"RmtInf": {"Ustrd": ["a", "b"]}}"#).unwrap()
    );
}

#[test]
fn identifier_that_derives_an_id_must_be_in_nfc() {
    let payment = build_message("", "");
    let payment_return = build_return("M1", &format!("<OrgnlUETR>{UETR}</OrgnlUETR>"));
    for (message, identifier) in [(&payment, "M1"), (&payment, "T1"), (&payment_return, "R1")] {
        assert_refused(message.replace(identifier, "Mu\u{308}"), "NFC");
        assert_eq!(import_file(message.replace(identifier, "M\u{fc}")).len(), 1);
    }
}

#[test]
fn return_with_two_reasons_has_the_first() {
    let reasons =
        ["AC04", "AM09"].map(|code| format!("<RtrRsnInf><Rsn><Cd>{code}</Cd></Rsn></RtrRsnInf>"));
    let elements = format!("<OrgnlUETR>{UETR}</OrgnlUETR>{}", reasons.concat());
    let return_of = import_file(build_return("M1", &elements))[0].return_of;
    assert_eq!(return_of.unwrap().reason, "AC04".parse().unwrap());
}
