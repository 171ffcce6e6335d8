//! Customer payments between two gateways, in ISO 20022 alone.

use serde_json::json;

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id, wait_until};
use crate::gateway::fixture::Gateway;
use crate::iso20022::fixture::*;

#[test]
fn each_transaction_has_its_own_final_status_and_reaches_the_payee_once() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let valid = |number| build_payment(number, PAYEE, "");
    let transactions = [
        valid(1),
        build_payment(2, "NOBANKXX", ""),
        build_payment(3, PAYEE, "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt>"),
        build_payment(
            4,
            PAYEE,
            "<InstrForNxtAgt><InstrInf>x</InstrInf></InstrForNxtAgt>",
        ),
        build_payment(5, PAYEE, &build_agent("InstgAgt", "DIMOZZ03")),
        valid(6).replace(">10<", ">0.001<"),
        valid(7).replace(">10<", ">99999999<"),
        valid(8).replace(&format_id(8), "no-uuid"),
        valid(9),
    ];
    let message = build_pacs008(&transactions.concat());
    let expected = [
        "ACSC",
        "RJCT CNOR",
        "RJCT DT04",
        "RJCT FF01",
        "RJCT RC01",
        "RJCT AM12",
        "RJCT AM04",
        "PDNG FF01",
        "ACSC",
    ];
    let report = payer.post_message("", &message, 200);
    assert_eq!(report.list_statuses(), expected);
    assert_eq!(report.list_texts("OrgnlEndToEndId")[8], "E9");
    let repeat = payer.post_message("", &message, 200).list_statuses();
    assert_eq!(repeat[..2], ["ACSC DUPL", "RJCT CNOR"]);
    // A rejection is final, and an invalid copy of a paid transaction is no rejection.
    assert_eq!(
        payer.send_transaction(&build_pacs008(&valid(2))),
        "RJCT AM05"
    );
    let invalid_copy = build_pacs008(&build_payment(1, "NOBANKXX", ""));
    assert_eq!(payer.send_transaction(&invalid_copy), "PDNG AM05");
    assert_eq!(fixture.get_balance(2), "1000020.00");

    let delivered: Vec<_> = payee.watch_messages("?limit=2").collect();
    let mut uetrs: Vec<_> = delivered.iter().map(|it| it.0.get_text("UETR")).collect();
    uetrs.sort_unstable();
    assert_eq!(uetrs, [1, 9].map(format_id));
    let (first, cursor) = &delivered[0];
    assert_eq!(first.get_name(), "pacs.008.001.08");
    assert_eq!(first.get_text("IntrBkSttlmAmt"), "10.00");
    assert_eq!(
        first.get_text("Dbtr"),
        "<Nm>Rossi &lt;/Nm&gt; &amp;&#10;Co</Nm>"
    );
    assert_eq!(first.get_text("IBAN"), "DE89370400440532013000");
    assert!(first.get_text("InstgAgt").contains(PAYER));
    assert!(first.list_texts("SplmtryData").is_empty());
    let resumed: Vec<_> = payee
        .watch_messages(&format!("?cursor={cursor}&limit=1"))
        .collect();
    assert_eq!(resumed, delivered[1..]);

    let notifications = payer.watch_messages("?type=camt.054&limit=2");
    let indicators = notifications.map(|(it, _)| it.get_text("CdtDbtInd").to_owned());
    assert!(indicators.eq(["DBIT"; 2]));
}

#[test]
fn message_that_cannot_be_carried_out_gets_admi002_and_pays_nothing() {
    let fixture = Fixture::start_cluster(4);
    let mut payer = Gateway::start(&fixture, 1);
    let payment = build_payment(1, PAYEE, "");
    let valid = build_pacs008(&payment);
    let uetr = format_uetr(1);
    for (body, cause) in [
        ("id,payee\n".to_owned(), "is not the value of an element"),
        (valid[..valid.len() - 30].to_owned(), "malformed"),
        (
            valid.replace("</GrpHdr>", "<NbOfTxs>2</NbOfTxs></GrpHdr>"),
            "control total 2",
        ),
        (build_pacs008(&payment.repeat(2)), "already used"),
        (
            build_pacs("pacs.003.001.08", "FIToFICstmrDrctDbt", ""),
            "found pacs.003",
        ),
        (build_decision(&uetr, "PDNG", ""), "no decision"),
        (build_decision(&uetr, "ACCP", ""), "InstdAgt"),
        (build_status_request(""), "does not identify"),
        (
            build_return(
                "R1",
                &(uetr.clone() + &build_agent("InstdAgt", "NOBANKXX")),
                "1",
            ),
            "NOBANKXX",
        ),
    ] {
        payer.expect_refusal(&body, cause);
    }
    let refusal = payer.post_message("?wait_s=61", &valid, 400);
    assert!(
        refusal.get_text("RsnDesc").contains("0 to 60"),
        "{refusal:?}"
    );
    payer.token = "wrong".into();
    assert_eq!(
        payer.post_message("", &valid, 401).get_text("RjctgPtyRsn"),
        "unauthorized"
    );
    assert_eq!(fixture.get_balance(2), "1000000.00");
}

#[test]
fn instant_payment_ends_once_on_both_sides_by_acceptance_rejection_or_expiry() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let (mut payer_feed, mut payee_feed) = (payer.watch_messages(""), payee.watch_messages(""));
    let build_instant = |number| build_pacs008(&build_payment(number, PAYEE, INSTANT));

    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| payer.post_message("?wait_s=60", &build_instant(1), 200));
        let (payment, _) = payee_feed.next().unwrap();
        assert_eq!(payment.get_text("LclInstrm"), "<Cd>INST</Cd>");
        let original = build_original_group(&payment);
        assert_eq!(
            payee.send_transaction(&build_status_request(&original)),
            "ACSP"
        );
        assert_eq!(
            payee.send_transaction(&build_decision(&original, "ACCP", "")),
            "ACSC"
        );
        assert_eq!(waiting.join().unwrap().list_statuses(), ["ACSC"]);
    });
    assert_eq!(payer_feed.next().unwrap().0.list_statuses(), ["ACSC"]);
    let (notification, _) = payee_feed.next().unwrap();
    assert_eq!(notification.get_name(), "camt.054.001.08");
    assert_eq!(notification.get_text("EndToEndId"), "E1");

    assert_eq!(payer.send_transaction(&build_instant(2)), "ACSP");
    assert_eq!(payee_feed.next().unwrap().0.get_text("UETR"), format_id(2));
    let original = format_uetr(2) + &build_agent("InstdAgt", PAYER);
    let rejection = build_decision(&original, "RJCT", &build_reason("StsRsnInf", "AC04"));
    assert_eq!(payee.send_transaction(&rejection), "RJCT AC04");
    let late_acceptance = build_decision(&original, "ACCP", "");
    assert_eq!(payee.send_transaction(&late_acceptance), "RJCT AC04 DUPL");
    for feed in [&mut payer_feed, &mut payee_feed] {
        assert_eq!(feed.next().unwrap().0.list_statuses(), ["RJCT AC04"]);
    }
    assert_eq!(payer.send_transaction(&build_instant(2)), "RJCT AC04 DUPL");
    assert_eq!(
        payer.send_transaction(&build_status_request(&format_uetr(2))),
        "RJCT AC04"
    );
    assert_eq!(
        payer.send_transaction(&build_status_request(&format_uetr(9))),
        "PDNG NOOR"
    );

    let hasty_payer =
        Gateway::start_with_options(&fixture, "--key banks/bank-1.key --instant-timeout 2s");
    let expired = hasty_payer.post_message("?wait_s=60", &build_instant(3), 200);
    assert_eq!(expired.list_statuses(), ["RJCT AB03"]);
    let local_time = "<AccptncDtTm>2027-01-01T10:00:00</AccptncDtTm>";
    let imprecise = build_pacs008(&build_payment(4, PAYEE, &[INSTANT, local_time].concat()));
    assert_eq!(payer.send_transaction(&imprecise), "RJCT DT01");
    assert_eq!(fixture.get_balance(2), "1000010.00");
}

#[test]
fn recall_is_refused_and_then_answered_by_returns_that_never_exceed_the_payment() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let (mut payer_feed, mut payee_feed) = (payer.watch_messages(""), payee.watch_messages(""));
    // Without a UETR the payer names the payment by its own identifiers.
    let payment =
        build_payment(1, PAYEE, "").replace(&format!("<UETR>{}</UETR>", format_id(1)), "");
    let report = payer.post_message("", &build_pacs008(&payment), 200);
    let (delivered, _) = payee_feed.next().unwrap();
    let original = format!(
        "<OrgnlGrpInf>{}</OrgnlGrpInf><OrgnlEndToEndId>E1</OrgnlEndToEndId>",
        report.get_text("OrgnlGrpInf")
    );
    let recall = build_recall(&original);
    assert_eq!(payer.send_transaction(&recall), "ACTC");
    assert_eq!(payer.send_transaction(&recall), "ACTC DUPL");
    let (recall, _) = payee_feed.next().unwrap();
    assert_eq!(recall.get_name(), "camt.056.001.09");
    assert_eq!(recall.get_text("OrgnlMsgId"), delivered.get_text("MsgId"));
    assert_eq!(recall.get_text("AddtlInf"), "See &lt;letter&gt;");

    let original = build_original_group(&delivered);
    let content = format!(
        "<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>S1</CxlStsId>{original}{}</TxInfAndSts></CxlDtls>",
        build_reason("CxlStsRsnInf", "CUST")
    );
    let refusal = build_recall_answer(&content);
    assert_eq!(payee.send_transaction(&refusal), "ACTC");
    let (refusal, _) = payer_feed.next().unwrap();
    assert_eq!(
        [refusal.get_text("Conf"), refusal.get_text("Cd")],
        ["RJCR", "CUST"]
    );
    assert_eq!(
        refusal.get_text("OrgnlClrSysRef"),
        report.get_text("ClrSysRef")
    );
    assert_eq!(fixture.get_balance(2), "1000010.00");

    for (return_id, amount, expected) in [
        ("R1", "6", "ACSC"),
        ("R1", "6", "ACSC DUPL"),
        ("R2", "6", "RJCT AM09"),
        ("R3", "4", "ACSC"),
    ] {
        assert_eq!(
            payee.send_transaction(&build_return(return_id, &original, amount)),
            expected
        );
    }
    let unknown = format_uetr(9) + &build_agent("InstdAgt", PAYER);
    assert_eq!(
        payee.send_transaction(&build_return("R4", &unknown, "1")),
        "RJCT NOOR"
    );
    for (expected_id, (delivered, _)) in ["R1", "R3"].into_iter().zip(payer_feed) {
        assert_eq!(
            [delivered.get_text("RtrId"), delivered.get_text("Cd")],
            [expected_id, "FOCR"]
        );
        assert_eq!(
            delivered.get_text("OrgnlClrSysRef"),
            report.get_text("ClrSysRef")
        );
    }
    assert_eq!(fixture.get_balance(2), "1000000.00");
    let statement = fixture
        .run("account statement --format camt053 --cluster cluster.toml --key banks/bank-1.key");
    let statement = Document::new(statement.expect_code(0).stdout);
    assert_eq!(statement.list_texts("Ntry").len(), 3);
    assert_eq!(statement.list_texts("RtrInf").len(), 2);
}

#[test]
fn every_other_credit_is_a_valid_message_that_loses_no_detail() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let body = json!({"id": "T1", "payee": "bank-2", "amount": "1", "currency": "EUR", "reference": "a < b"});
    payer.post_json("/v1/transfers", &body, 200);
    let underlying = format!(
        "<UndrlygCstmrCdtTrf><Dbtr><Nm>Ann</Nm></Dbtr>{}{}<Cdtr><Nm>Ben</Nm></Cdtr></UndrlygCstmrCdtTrf>",
        build_agent("DbtrAgt", PAYER),
        build_agent("CdtrAgt", PAYEE)
    );
    let cover = format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>C1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy='EUR'>2</IntrBkSttlmAmt>{}{}{underlying}</CdtTrfTxInf>",
        build_agent("Dbtr", PAYER),
        build_agent("Cdtr", PAYEE)
    );
    assert_eq!(
        payer.send_transaction(&build_pacs("pacs.009.001.08", "FICdtTrf", &cover)),
        "ACSC"
    );
    let long_id = "L".repeat(36);
    let invalid_values = build_payment(3, PAYEE, "<ChrgBr>NONE</ChrgBr>")
        .replace("DE89370400440532013000", "no IBAN")
        .replace("E3", &long_id);
    assert_eq!(
        payer.send_transaction(&build_pacs008(&invalid_values)),
        "ACSC"
    );
    execute_command(&fixture, "fund --bank bank-2 --amount 5+EUR").expect_code(0);

    let messages: Vec<_> = payee.watch_messages("?limit=4").map(|it| it.0).collect();
    let names: Vec<_> = messages.iter().map(|it| &it.get_name()[..8]).collect();
    assert_eq!(names, ["pacs.009", "pacs.009", "pacs.008", "camt.054"]);
    assert_eq!(messages[0].get_text("Ustrd"), "a &lt; b");
    assert!(
        messages[1]
            .get_text("UndrlygCstmrCdtTrf")
            .contains("<Nm>Ben</Nm>")
    );
    assert!(messages[2].list_texts("IBAN").is_empty());
    let details = messages[2].get_text("Details");
    assert!(
        details.contains("no IBAN") && details.contains(&long_id),
        "{details}"
    );
    assert_eq!(payee.watch_messages("?cursor=now&wait_s=1").count(), 0);
}

#[test]
fn pacs009_delivers_its_debtor_creditor_and_identifiers() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let agents = [
        ("InstgAgt", PAYER),
        ("Dbtr", "INGBROBU"),
        ("CdtrAgt", PAYEE),
        ("Cdtr", "RZBRROBU"),
    ];
    let transaction = format!(
        "<CdtTrfTxInf><PmtId><EndToEndId>FX-77</EndToEndId></PmtId><PmtTpInf><CtgyPurp><Cd>TREA</Cd></CtgyPurp></PmtTpInf>\
         <IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>\
         {}<CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct></CdtTrfTxInf>",
        agents.map(|(name, bank)| build_agent(name, bank)).concat()
    );
    let message = build_pacs("pacs.009.001.08", "FICdtTrf", &transaction);
    assert_eq!(payer.send_transaction(&message), "ACSC");
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    assert_eq!(delivered.get_name(), "pacs.009.001.08");
    assert_eq!(delivered.get_text("EndToEndId"), "FX-77");
    assert_eq!(delivered.get_text("CtgyPurp"), "<Cd>TREA</Cd>");
    assert_eq!(delivered.get_text("IBAN"), "DE89370400440532013000");
    assert!(delivered.get_text("Dbtr").contains("INGBROBU"));
    assert!(delivered.get_text("Cdtr").contains("RZBRROBU"));
}

#[test]
fn message_about_a_recall_or_a_return_neither_decides_nor_reads_the_payment() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let payment = build_pacs008(&build_payment(1, PAYEE, INSTANT));
    assert_eq!(payer.send_transaction(&payment), "ACSP");
    for name in ["camt.056.001.09", "pacs.004.001.09"] {
        let original = format_original_group("X", name) + &format_uetr(1);
        let decision = build_decision(&original, "ACCP", &build_agent("InstdAgt", PAYER));
        payee.expect_refusal(&decision, "must be a payment");
        payer.expect_refusal(&build_status_request(&original), "does not identify the");
    }
    assert_eq!(payer.send_transaction(&payment), "ACSP DUPL");
}

#[test]
fn id_of_a_delivered_recall_names_no_payment() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let payment = build_pacs008(&build_payment(1, PAYEE, INSTANT));
    assert_eq!(payer.send_transaction(&payment), "ACSP");
    let recall = build_recall(&format_uetr(1));
    assert_eq!(payer.send_transaction(&recall), "ACTC");
    let (delivered_recall, _) = payee.watch_messages("").nth(1).unwrap();
    assert_eq!(delivered_recall.get_name(), "camt.056.001.09");
    let original = format_original_group(delivered_recall.list_texts("Id")[0], "pacs.008.001.08");
    for message in [
        build_decision(&original, "ACCP", ""),
        build_status_request(&original),
    ] {
        payee.expect_refusal(&message, "does not identify the original");
    }
    assert_eq!(payer.send_transaction(&payment), "ACSP DUPL");
}

#[test]
fn payments_of_two_banks_under_one_uetr_stay_apart() {
    let fixture = Fixture::start_cluster(4);
    let [first, second] = start_gateways(&fixture);
    let build_instant = |payee| build_pacs008(&build_payment(1, payee, INSTANT));
    let own_report = first.post_message("", &build_instant(PAYEE), 200);
    assert_eq!(second.send_transaction(&build_instant(PAYER)), "ACSP");
    let mut feed = first.watch_messages("");
    let (delivered, _) = feed.next().unwrap();
    let rejection = build_decision(&build_original_group(&delivered), "RJCT", "");
    assert!(first.send_transaction(&rejection).starts_with("RJCT"));
    let (status, _) = feed.next().unwrap();
    assert_eq!(
        status.get_text("ClrSysRef"),
        delivered.get_text("ClrSysRef")
    );
    assert_ne!(
        status.get_text("ClrSysRef"),
        own_report.get_text("ClrSysRef")
    );
    assert!(status.list_texts("OrgnlUETR").is_empty());
    assert!(status.get_text("DbtrAgt").contains(PAYEE));

    let third = Gateway::start(&fixture, 3);
    for (gateway, bic) in [(&first, PAYER), (&third, "DIMOZZ03")] {
        let payment = build_pacs008(&build_payment(2, PAYEE, ""));
        assert_eq!(gateway.send_transaction(&payment), "ACSC");
        let original = format_uetr(2) + &build_agent("InstdAgt", bic);
        assert_eq!(
            second.send_transaction(&build_return("R1", &original, "10")),
            "ACSC"
        );
    }
}

#[test]
fn gateway_is_not_ready_while_its_secret_file_lacks_the_current_key() {
    let fixture = Fixture::start_cluster(4);
    let copy_secret =
        |from, to| std::fs::copy(fixture.get_path(from), fixture.get_path(to)).unwrap();
    let gateway = Gateway::start(&fixture, 1);
    let wait_for_status = |expected: u16| {
        wait_until(&format!("/ready is {expected}"), || {
            gateway.send_request("GET", "/ready", &[], "").status() == expected
        });
    };
    wait_for_status(200);
    copy_secret("banks/details-1.secret", "other.secret");
    (fixture.run_as_bank(
        1,
        "account details-key --rotate --details-secret other.secret",
    ))
    .expect_code(0);
    wait_for_status(503);
    copy_secret("other.secret", "banks/details-1.secret");
    wait_for_status(200);
}
