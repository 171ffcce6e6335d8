use crate::support::*;

fn build_single_transfer(other_elements: &str) -> String {
    build_pacs008(
        "",
        &build_transaction(&format!("<UETR>{UETR}</UETR>"), "12.5", other_elements),
    )
}

fn build_numbered_transactions(numbers: &[u32]) -> String {
    let build = |number| build_transaction(&format!("<TxId>T{number}</TxId>"), "1.25", "");
    numbers.iter().map(build).collect()
}

#[test]
fn versions_and_envelopes_give_the_same_transfer() {
    let bare =
        build_single_transfer("<RmtInf><Ustrd>a &amp; b</Ustrd><Ustrd>&#233;</Ustrd></RmtInf>");
    let prefixed = bare
        .replace('<', "<p:")
        .replace("<p:/", "</p:")
        .replace("xmlns", "xmlns:p");
    let forms = [
        format!("\u{feff}<?xml version='1.0'?>\n<!-- comment -->{bare}"),
        format!("<Envelope><AppHdr><BizMsgIdr>1</BizMsgIdr></AppHdr>{prefixed}</Envelope>"),
        format!("<DataPDU><Header><Message/></Header><Body>{bare}</Body></DataPDU>"),
        bare.replace("Document", "Message"),
        bare.replace("001.08", "001.02").replace("BICFI", "BIC"),
        bare.replace("pacs.008", "pacs.009")
            .replace("FIToFICstmrCdtTrf", "FICdtTrf"),
        bare.replace("12.5", "\n 1<!-- comment --><![CDATA[2.50]]>0\n"),
    ];
    for form in forms {
        let expected = [format!("{UETR}|BBBBDEFF|12.50 EUR|a & b é")];
        assert_eq!(list_payments(&import_file(&form)), expected, "{form}");
    }
}

#[test]
fn payee_is_the_instructed_agent_before_the_creditor_agent() {
    let get_payee = |header: &str, elements: &str| {
        import_file(build_pacs008(header, &build_transaction("", "1", elements)))[0]
            .payee
            .to_string()
    };
    let group_agent = build_agent("InstdAgt", "GGGGDEFF");
    let member = "<InstdAgt><FinInstnId><ClrSysMmbId><MmbId>0042</MmbId></ClrSysMmbId>\
                  </FinInstnId></InstdAgt>";
    assert_eq!(get_payee("", ""), "BBBBDEFF");
    assert_eq!(get_payee(&group_agent, ""), "GGGGDEFF");
    assert_eq!(get_payee(&group_agent, member), "0042");
    let unidentified = "<InstdAgt><FinInstnId><LEI>1</LEI></FinInstnId></InstdAgt>";
    assert_refused(
        build_single_transfer(unidentified),
        "CdtTrfTxInf[1]: InstdAgt: BIC",
    );
}

#[test]
fn cover_payment_pays_the_creditor_and_ignores_the_underlying_transfer() {
    let underlying = format!(
        "<UndrlygCstmrCdtTrf>{}</UndrlygCstmrCdtTrf>",
        build_agent("CdtrAgt", "UUUUDEFF")
    );
    let input = build_single_transfer("@")
        .replace("CdtrAgt", "Cdtr")
        .replace('@', &underlying);
    assert_refused(&input, "InstdAgt or CdtrAgt: the value is missing");
    let input = input
        .replace("pacs.008", "pacs.009")
        .replace("FIToFICstmrCdtTrf", "FICdtTrf");
    assert_eq!(import_file(input)[0].payee.as_str(), "BBBBDEFF");
}

#[test]
fn derived_id_depends_only_on_the_identifiers() {
    let list_ids = |input: &str| {
        import_file(input)
            .iter()
            .map(|item| item.id)
            .collect::<Vec<_>>()
    };
    let input = build_pacs008("", &build_numbered_transactions(&[1, 2]));
    let ids = list_ids(&input);
    assert_eq!(ids[0].to_string(), "003c0410-c39e-5b69-b1cb-7eefca5f17c1");
    assert_eq!(
        list_ids(&input.replace("001.08", "001.02").replace("1.25", "9")),
        ids
    );
    assert_eq!(
        list_ids(&build_pacs008("", &build_numbered_transactions(&[2]))),
        ids[1..]
    );
    assert_ne!(list_ids(&input.replace("M1", "M2"))[0], ids[0]);

    let anonymous = build_transaction("<EndToEndId>NOTPROVIDED</EndToEndId>", "1", "");
    let ids = list_ids(&build_pacs008("", &anonymous.repeat(2)));
    assert_ne!(ids[0], ids[1]);
    let repeated = build_pacs008("", &build_numbered_transactions(&[1, 1]));
    assert_refused(repeated, "already used by CdtTrfTxInf[1]");
}

#[test]
fn control_totals_are_checked_per_message() {
    let totals = "<NbOfTxs>2</NbOfTxs><CtrlSum>2.5</CtrlSum>\
                  <TtlIntrBkSttlmAmt Ccy=\"EUR\">2.50</TtlIntrBkSttlmAmt>";
    let message = build_pacs008(totals, &build_numbered_transactions(&[1, 2]));
    let build_file =
        |second: String| format!("<File>{message}{}</File>", second.replace("M1", "M2"));
    assert_eq!(import_file(build_file(message.clone())).len(), 4);
    for (correct, wrong, cause) in [
        (
            ">2<",
            ">3<",
            "NbOfTxs: control total 3 does not match the transactions, which give 2",
        ),
        (">2.5<", ">2.500001<", "CtrlSum: control total 2.500001"),
        (">2.50<", ">25<", "TtlIntrBkSttlmAmt: control total 25"),
        (
            "\"EUR\"",
            "\"USD\"",
            "TtlIntrBkSttlmAmt: control total currency \"USD\"",
        ),
    ] {
        assert_refused(
            build_file(message.replace(correct, wrong)),
            &format!("\"M2\": {cause}"),
        );
    }
}

#[test]
fn invalid_transaction_is_refused_with_its_element() {
    let input = build_single_transfer("");
    for (correct, wrong, cause) in [
        (
            "12.5",
            "12.505",
            "CdtTrfTxInf[1]: IntrBkSttlmAmt: amount 12.505 has too many decimals",
        ),
        (
            "12.5",
            "12,5",
            "IntrBkSttlmAmt: \"12,5\" is not a positive decimal",
        ),
        ("12.5", "1<a/>2", "IntrBkSttlmAmt/a"),
        (
            " Ccy='EUR'",
            "",
            "IntrBkSttlmAmt: Ccy: the value is missing",
        ),
        (" Ccy='EUR'", " Ccy='EUR' Ccy='USD'", "malformed"),
        (UETR, "123", "PmtId/UETR: \"123\" is not a UUID"),
        ("<MsgId>M1</MsgId>", "", "MsgId: the value is missing"),
        (
            "<CdtrAgt>",
            "<IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><CdtrAgt>",
            "repeated",
        ),
        ("</PmtId>", "</Other>", "malformed"),
        ("</Document>", "", "the file ends before"),
    ] {
        assert_refused(input.replace(correct, wrong), cause);
    }
}

#[test]
fn other_message_types_are_refused() {
    let payment = build_single_transfer("");
    let cancellation = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'><FIToFIPmtCxlReq>\
         <SplmtryData>{payment}</SplmtryData></FIToFIPmtCxlReq></Document>"
    );
    assert_refused(cancellation, "found camt.056.001.08");
    assert_refused(
        format!("<File>{payment}<PmtRtr><GrpHdr/></PmtRtr></File>"),
        "/File/PmtRtr/GrpHdr",
    );
    assert_refused("<html/>", "expected a pacs.008 or pacs.009 message");
}

#[test]
fn entities_depth_and_size_are_limited() {
    let with_reference =
        |text: &str| build_single_transfer(&format!("<RmtInf><Ustrd>{text}</Ustrd></RmtInf>"));
    assert_refused(
        format!("<!DOCTYPE d [<!ENTITY e 'x'>]>{}", with_reference("&e;")),
        "DOCTYPE",
    );
    assert_refused(with_reference("&e;"), "entity &e; is not allowed");
    assert_refused("<a>".repeat(100), "nested more than 64 deep");
    assert_refused(
        format!("<a><!--{}--></a>", "x".repeat(300_000)),
        "exceeds 262144 bytes",
    );
    assert_refused(
        format!("<a>{}</a>", "&amp;".repeat(300_000)),
        "exceeds 262144 bytes",
    );
    assert_refused(
        with_reference(&"x".repeat(141)),
        "RmtInf/Ustrd: the reference has 141 characters",
    );
}

#[test]
fn work_for_one_element_is_limited() {
    let (payment, long_text) = (build_single_transfer(""), "a".repeat(2000));
    let attributes: String = (0..100)
        .map(|index| format!(" xmlns:n{index}='urn:n'"))
        .collect();
    for (start, end, cause) in [
        (long_text.clone(), long_text.as_str(), "exceeds 1024 bytes"),
        (format!("a xmlns='{long_text}'"), "a", "exceeds 1024 bytes"),
        (format!("a{attributes}"), "a", "more than 64 attributes"),
    ] {
        assert_refused(format!("<{start}>{payment}</{end}>"), cause);
    }
}

#[test]
fn two_full_remittance_lines_fit_the_reference() {
    let line = "x".repeat(70);
    let input = build_single_transfer(&format!(
        "<RmtInf><Ustrd>{line}</Ustrd><Ustrd>{line}</Ustrd></RmtInf>"
    ));
    assert_eq!(import_file(input)[0].reference.as_str(), line.repeat(2));
}

#[test]
fn later_transaction_with_placeholders_gets_its_position() {
    let transaction = build_transaction(
        "<EndToEndId>NOTPROVIDED</EndToEndId><TxId>NOTPROVIDED</TxId>",
        "1",
        "",
    );
    let instructions = import_file(build_pacs008("", &transaction.repeat(3)));
    assert_eq!(
        instructions[0].id,
        import_file(build_pacs008("", &transaction))[0].id
    );
}

#[test]
#[should_panic(expected = "a resent transaction got a new id")]
fn transaction_without_a_uetr_keeps_its_id_in_another_message() {
    let input = build_pacs008("", &build_numbered_transactions(&[1]));
    let ids = [input.replace("M1", "M2"), input].map(|it| import_file(it)[0].id);
    assert!(ids[0] == ids[1], "a resent transaction got a new id");
}
