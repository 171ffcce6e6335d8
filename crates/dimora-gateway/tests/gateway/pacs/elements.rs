//! An element that could change a payment is obeyed or refused.

use dimora_gateway::import::ImportOptions;

use crate::support::*;

/// Returns the elements of `path` around `text`.
fn nest(path: &str, text: &str) -> String {
    let wrap = |inner, name| format!("<{name}>{inner}</{name}>");
    path.rsplit('/').fold(text.to_owned(), wrap)
}

fn build_message(header: &str, elements: &str) -> String {
    build_pacs008(header, &build_transaction("", "1", elements))
}

#[test]
fn element_that_changes_the_settlement_is_refused() {
    let shared = [
        ("PmtTpInf/LclInstrm/Cd", "INST"),
        ("PmtTpInf/LclInstrm/Prtry", "ADV"),
        ("PmtTpInf/LclInstrm", "INST"),
        ("PmtTpInf/SvcLvl/Cd", "G005"),
        ("PmtTpInf/ClrChanl", "BOOK"),
        ("XpryDtTm", "2021-01-01T00:00:00Z"),
        ("InstdAgt/FinInstnId/Route", "X"),
        ("Hold", "true"),
    ];
    let group_only = [
        ("SttlmInf/SttlmMtd", "COVE"),
        ("SttlmInf/SttlmMtd", "INGA"),
        ("SttlmInf/ClrSys/Cd", "TGT"),
        ("SttlmInf/SttlmAcct/Id/IBAN", "X"),
        ("SttlmInf/InstdRmbrsmntAgt/FinInstnId/BICFI", "AAAADEFF"),
    ];
    let transaction_only = [
        ("SttlmTmReq/FrTm", "23:00:00"),
        ("SttlmTmReq/RjctTm", "01:00:00"),
        ("SttlmTmIndctn/CdtDtTm", "2021-01-01T00:00:00Z"),
        ("InstrForNxtAgt/InstrInf", "wait for our call"),
        ("InstrForCdtrAgt/Cd", "HOLD"),
        ("SplmtryData/Envlp/Any", "X"),
    ];
    for (path, text) in shared.iter().chain(&group_only) {
        assert_refused(build_message(&nest(path, text), ""), path);
    }
    for (path, text) in shared.iter().chain(&transaction_only) {
        assert_refused(build_message("", &nest(path, text)), path);
    }
    let input = build_pacs008("", &(build_transaction("", "1", "") + "<SplmtryData/>"));
    assert_refused(input, "SplmtryData");
}

#[test]
fn harmless_elements_change_nothing_in_the_settlement() {
    let header = nest("SttlmInf/SttlmMtd", "CLRG") + &nest("BtchBookg", "true");
    let elements = [
        ("PmtTpInf/SvcLvl/Cd", "SEPA"),
        ("PmtTpInf/CtgyPurp/Cd", "SUPP"),
        ("InstdAmt", "9"),
        ("ChrgsInf/Amt", "8"),
        ("Cdtr/PstlAdr/AnyNewElement", "X"),
        ("CdtrAcct/Id/IBAN", "X"),
        ("InstrForCdtrAgt/InstrInf", "X"),
        ("RmtInf/Strd/RfrdDocInf/Nb", "7"),
    ];
    let elements = elements.map(|(path, text)| nest(path, text)).concat();
    // The creditor's account is part of the customer digest and the details, which have their own tests.
    let import_without_digest = |input| {
        let mut instructions = import_file(input);
        for instruction in &mut instructions {
            instruction.customer_digest = None;
            instruction.details = None;
            instruction.original.content.clear();
        }
        instructions
    };
    assert_eq!(
        import_without_digest(build_message(&header, &elements)),
        import_without_digest(build_message("", ""))
    );
}

#[test]
fn header_can_say_that_a_message_is_no_order() {
    let message = build_message("", "");
    let wrap = |path, text, message: &str| format!("<E>{}{message}</E>", nest(path, text));
    for (path, text, cause) in [
        ("AppHdr/CpyDplct", "COPY", "a copy"),
        ("AppHdr/CpyDplct", "CODU", "a copy"),
        ("AppHdr/BizSvc", "swift.cbprplus.adv.02", "an advice"),
        ("AppHdr/MsgDefIdr", "pacs.004.001.09", "another type"),
        ("AppHdr/BizPrcgDt", "2999-01-01T00:00:00Z", "DT04"),
        ("AppHdr/Hold", "true", "not known"),
        ("Header/PossibleDuplicate", "true", "possible duplicate"),
        ("Header/PDIndication", "TRUE", "possible duplicate"),
    ] {
        assert_refused(wrap(path, text, &message), cause);
    }
    let with_uetr = build_pacs008("", &build_transaction(&nest("UETR", UETR), "1", ""));
    for (path, text) in [("AppHdr/PssblDplct", "1"), ("AppHdr/CpyDplct", "DUPL")] {
        assert_refused(wrap(path, text, &message), "without a UETR");
        assert_eq!(import_file(wrap(path, text, &with_uetr)).len(), 1);
    }
    assert_eq!(
        import_file(wrap("AppHdr/Rltd/CpyDplct", "COPY", &message)).len(),
        1
    );
    let late_header = format!("<E>{message}{}</E>", nest("AppHdr/PssblDplct", "true"));
    assert_refused(late_header, "no message follows");
}

#[test]
fn intermediary_agent_is_paid_unless_an_agent_is_instructed() {
    let get_payee = |elements: &str| {
        import_file(build_message("", elements))[0]
            .payee
            .to_string()
    };
    let intermediary = build_agent("IntrmyAgt1", "IIIIDEFF");
    assert_eq!(get_payee(&intermediary), "IIIIDEFF");
    assert_eq!(
        get_payee(&(intermediary + &build_agent("InstdAgt", "NNNNDEFF"))),
        "NNNNDEFF"
    );
    let second = build_agent("IntrmyAgt2", "IIIIDEFF");
    assert_refused(
        build_message("", &second),
        "IntrmyAgt1: the value is missing",
    );
}

#[test]
fn identifier_of_another_system_names_no_member() {
    let build = |other: &str, system| {
        let id = nest(
            "ClrSysMmbId",
            &(nest("ClrSysId/Prtry", system) + &nest("MmbId", "3")),
        );
        build_message("", &nest("InstdAgt/FinInstnId", &format!("{other}{id}")))
    };
    assert_refused(build("", "GBDSC"), "\"3\" is an identifier of GBDSC");
    assert_refused(build(&nest("Nm", "bank-2"), "GBDSC"), "of GBDSC");
    assert_eq!(import_file(build("", "DIMORA"))[0].payee.as_str(), "3");
    let with_bic = build(&nest("BICFI", "NNNNDEFF"), "GBDSC");
    assert_eq!(import_file(with_bic)[0].payee.as_str(), "NNNNDEFF");
}

#[test]
fn file_that_its_envelope_marks_as_a_test_is_refused() {
    let transaction = build_transaction("<EndToEndId>E</EndToEndId>", "1.00", "");
    let document = build_pacs008("", &transaction);
    let build = |code| format!("<File><TstCode>{code}</TstCode>{document}</File>");
    assert_refused(build("T"), "it marks a test file");
    assert_eq!(import_file(build("P")).len(), 1);
}

#[test]
fn envelope_that_states_another_use_of_its_message_is_refused() {
    let wrap = |start: &str, end| format!("{start}{}{end}", build_message("", ""));
    for (start, end) in [
        ("<Batch><Rejected>", "</Rejected></Batch>"),
        ("<IncomingMessages>", "</IncomingMessages>"),
        ("<Item status='CANCELLED'>", "</Item>"),
        ("<Item><TxSts>RJCT</TxSts>", "</Item>"),
        (
            "<Item><NotBefore>2099-01-01T09:00:00Z</NotBefore>",
            "</Item>",
        ),
        ("<Item isTest='true'>", "</Item>"),
        ("<Item><Status>Draft</Status>", "</Item>"),
        ("<Item><SubFormat>Output</SubFormat>", "</Item>"),
    ] {
        assert_refused(wrap(start, end), "not payments to make now");
    }
    let input = wrap("<Item><Service>swift.finplus!pc</Service>", "</Item>");
    assert_refused(input, "test file");
    assert_refused(
        wrap("<Item><AmountUnit>minor</AmountUnit>", "</Item>"),
        "a scale",
    );
    let input = wrap(
        "<Item><AppHdr><BizSvc>swift.cbprplus.02!p</BizSvc></AppHdr>",
        "</Item>",
    );
    assert_refused(input, "BizSvc");
    let start = "<Item status='approved' isTest='false'><Header/><SubFormat>Input</SubFormat>";
    assert_eq!(import_file(wrap(start, "</Item>")).len(), 1);
    assert_refused(
        wrap(&start.replace("Header", "Rejected"), "</Item>"),
        "Rejected",
    );
}

#[test]
fn obeyed_element_in_another_namespace_is_refused() {
    let input = build_message("", "<Cdtr><Nm xmlns='urn:vendor'>X</Nm></Cdtr>");
    assert_eq!(import_file(&input).len(), 1);
    let input = input.replace("Amt Ccy", "Amt xmlns='urn:vendor' Ccy");
    assert_refused(input, "another namespace");
}

#[test]
fn attribute_that_is_not_in_the_standard_is_refused() {
    for name in ["<IntrBkSttlmAmt", "<CdtTrfTxInf"] {
        let input = build_message("", "").replace(name, &format!("{name} unit='cents'"));
        assert_refused(input, "has an attribute");
    }
}

#[test]
fn envelope_flag_that_withholds_its_message_is_refused() {
    let wrap = |flag| format!("<Batch>{flag}{}</Batch>", build_message("", ""));
    for flag in [
        "<Approved>false</Approved>",
        "<IsProduction>N</IsProduction>",
        "<DryRun>true</DryRun>",
        "<Direction>IN</Direction>",
        "<TestIndicator>T</TestIndicator>",
    ] {
        assert_refused(wrap(flag), "not payments to make now");
    }
    for flag in [
        "<Approved>true</Approved>",
        "<Direction>OUT</Direction>",
        "<RejectedCount>1</RejectedCount>",
    ] {
        assert_eq!(import_file(wrap(flag)).len(), 1);
    }
}

#[test]
fn second_message_is_never_dropped() {
    let payment = build_message("", "");
    let cancellation = "<Undrlyg><TxInf><Id>1</Id></TxInf></Undrlyg>";
    for (other, cause) in [
        (
            format!(
                "<Req xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'>{cancellation}</Req>"
            ),
            "found camt.056",
        ),
        (
            format!("<Document xmlns='urn:swift:xsd:camt.056.001.08'>{cancellation}</Document>"),
            "found camt.056",
        ),
        (nest("FIToFIPmtCxlReq", cancellation), "an earlier payment"),
        (
            format!("<Message><![CDATA[{payment}]]></Message>"),
            "another message",
        ),
        (
            format!("<Ref><![CDATA[{payment}]]></Ref>"),
            "another message",
        ),
        (nest("Payload", "PERvY3VtZW50Pg=="), "another message"),
        (
            "{1:F01DIMOZZ01AXXX}{4::32A:270109EUR700,00-}".to_owned(),
            "another message",
        ),
        (
            nest("AppHdr/Sgntr", &payment) + &payment.replace("M1", "M2"),
            "inside another",
        ),
        (
            payment.replace("pacs.008", "pacs.003").replace("M1", "M2"),
            "found pacs.003",
        ),
    ] {
        assert_refused(format!("<Batch>{payment}{other}</Batch>"), cause);
        assert_refused(format!("{payment}{other}"), cause);
    }
}

#[test]
fn envelope_value_is_refused_unless_it_is_listed_or_ignored_by_name() {
    let wrap = |value: &str| format!("<AcmeOutbox>{value}{}</AcmeOutbox>", build_message("", ""));
    for (name, value) in [
        ("Environment", "<Environment>SIT</Environment>"),
        ("Mode", "<Mode>rehearsal</Mode>"),
        ("Test", "<Test/>"),
        ("Status", "<Status>awaiting second signature</Status>"),
        ("simulate", "<Header simulate='yes'/>"),
        ("RequestType", "<RequestType>camt.056.001.08</RequestType>"),
    ] {
        assert_refused(wrap(value), &format!("--ignore-column {name:?}"));
        let options = ImportOptions {
            ignored_columns: vec![name.to_owned()],
            ..ImportOptions::default()
        };
        import_with_options(wrap(value), &options).unwrap();
    }
    assert_refused(
        wrap(&nest("PyldDesc/PyldData/PssblDplctFlg", "true")),
        "possible duplicate",
    );
    assert_refused(wrap(&nest("CancelRequestId", "7")), "an earlier payment");
    assert_refused(
        wrap(&nest("AppHdr/MsgDefIdr", "pacs.008.001.08ADV")),
        "does not settle",
    );
    let late_sender = build_message("", "") + &nest("Sender", "DIMOZZ03");
    assert_refused(nest("Batch", &late_sender), "no message follows");
    let swift_header = "<Revision>2.0.13</Revision><Header><Message>\
        <SenderReference>R1</SenderReference><MessageIdentifier>pacs.008.001.08</MessageIdentifier>\
        <Format>MX</Format><Sender><DN>ou=xxx,o=dimozz01,o=swift</DN></Sender>\
        <NetworkInfo><Priority>Normal</Priority><IsPossibleDuplicate>false</IsPossibleDuplicate>\
        <Service>swift.finplus</Service></NetworkInfo></Message></Header>";
    assert_eq!(import_file(wrap(swift_header)).len(), 1);
}

#[test]
fn message_count_of_a_business_file_header_is_compared() {
    let build = |count: &str, message_ids: &[&str]| {
        let payloads = message_ids.iter().map(|id| {
            let header = nest("AppHdr/BizMsgIdr", id);
            let message = build_message("", "").replace("M1", id);
            nest("Pyld/BizData", &(header + &message))
        });
        format!(
            "<Xchg xmlns='urn:iso:std:iso:20022:tech:xsd:head.002.001.01'>{}{}</Xchg>",
            nest("PyldDesc/ApplSpcfcs/TtlNbOfDocs", count),
            payloads.collect::<String>()
        )
    };
    let (complete, cut) = (build(" 02 ", &["A", "B"]), build("2", &["C"]));
    assert_eq!(import_file(&complete).len(), 2);
    assert_eq!(import_file(complete.clone() + &build("1", &["C"])).len(), 3);
    let separate_header = "</AppHdr></BizData></Pyld><Pyld><BizData>";
    let build_separate = |count| build(count, &["A", "B"]).replace("</AppHdr>", separate_header);
    assert_eq!(import_file(build_separate("2")).len(), 2);
    for input in [
        build_separate("4"),
        cut.clone(),
        cut.clone() + &complete,
        complete + &cut,
        build("1", &["A", "B"]),
        build("two", &["A", "B"]),
    ] {
        assert_refused(input, "TtlNbOfDocs");
    }
    let options = ImportOptions {
        ignored_columns: vec!["TtlNbOfDocs".to_owned()],
        ..ImportOptions::default()
    };
    assert_eq!(import_with_options(cut, &options).unwrap().len(), 1);
}

#[test]
fn header_elements_may_be_in_their_own_namespace() {
    let header = "<AppHdr xmlns:h='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'>\
                  <h:CpyDplct>COPY</h:CpyDplct></AppHdr>";
    let input = format!(
        "<E xmlns='urn:vendor'>{header}{}</E>",
        build_message("", "")
    );
    assert_refused(&input, "a copy");
    assert_eq!(
        import_file(
            input
                .replace("CpyDplct", "BizMsgIdr")
                .replace("<h:Biz", "<h:BizSvc>x</h:BizSvc><h:Biz")
        )
        .len(),
        1
    );
}

#[test]
fn customer_digest_depends_only_on_who_pays_whom() {
    let get_digest = |elements: &str| import_file(build_message("", elements))[0].customer_digest;
    let (name, account) = (nest("Cdtr/Nm", "Zoë"), nest("CdtrAcct/Id/IBAN", "DE02"));
    let digest = get_digest(&format!("{name}{account}"));
    assert_eq!(digest, Some(2_612_071_266));
    let charges = nest("ChrgBr", "SLEV");
    let decomposed_name = nest("Cdtr/Nm", " Zoe\u{308}\n");
    assert_eq!(
        get_digest(&format!("{charges}{account}{decomposed_name}")),
        digest
    );
    for other in [
        name.clone() + &account.replace("02", "03"),
        name.replace("Cdtr", "Dbtr") + &account,
        name.clone() + &account + &nest("UltmtCdtr/Id/OrgId/LEI", "1"),
    ] {
        assert_ne!(get_digest(&other), digest);
    }
}
