//! Everything that a message states about an earlier payment is compared with that payment.

use dimora_client::read_wall_clock;
use dimora_gateway::time::format_time;
use rustix::process::Signal;
use serde_json::json;

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id, wait_until};
use crate::gateway::fixture::Gateway;
use crate::import::dates::start_cluster_with_short_id_window;
use crate::iso20022::fixture::*;
use crate::storage::retention::{
    send_payment, start_cluster_with_pruning_nodes, wait_until_pruned,
};

fn build_answer(id: &str, original: &str) -> String {
    build_recall_answer(&format!(
        "<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>{id}</CxlStsId>{original}</TxInfAndSts></CxlDtls>"
    ))
}

fn build_decisions(content: &str) -> String {
    build_pacs("pacs.002.001.10", "FIToFIPmtStsRpt", content)
}

fn quote_amount(currency: &str, amount: &str) -> String {
    format!("<OrgnlTxRef><IntrBkSttlmAmt Ccy='{currency}'>{amount}</IntrBkSttlmAmt></OrgnlTxRef>")
}

#[test]
fn every_stated_difference_refuses_every_kind_of_message() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    // It has delivered nothing, so it reads each original from the ledger.
    let other_payee = Gateway::start(&fixture, 2);
    let payment = build_payment(1, PAYEE, INSTANT).replace("<UETR>", "<TxId>T1</TxId><UETR>");
    assert_eq!(payer.send_transaction(&build_pacs008(&payment)), "ACSP");
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    // The original is many pages from the end of the account.
    let transfers = (100..1500).map(
        |it| json!({"id": format_id(it), "payee": "bank-2", "amount": "1", "currency": "EUR"}),
    );
    payer.post_json(
        "/v1/bulk-transfers",
        &json!({"transfers": Vec::from_iter(transfers)}),
        200,
    );

    let group = build_original_group(&delivered);
    let differences = [
        "<OrgnlEndToEndId>E2</OrgnlEndToEndId>".to_owned(),
        "<OrgnlTxId>T2</OrgnlTxId>".into(),
        "<OrgnlInstrId>I1</OrgnlInstrId>".into(),
        format_uetr(2),
        format!(
            "<ClrSysRef>{0}</ClrSysRef><OrgnlClrSysRef>{0}</OrgnlClrSysRef>",
            format_id(2)
        ),
        "<OrgnlIntrBkSttlmAmt Ccy='EUR'>11</OrgnlIntrBkSttlmAmt>".into(),
        quote_amount("EUR", "10.01"),
        quote_amount("USD", "10"),
    ];
    let correct = format!(
        "{group}<OrgnlInstrId>NOTPROVIDED</OrgnlInstrId><OrgnlEndToEndId>E1</OrgnlEndToEndId>\
         <OrgnlTxId>T1</OrgnlTxId>{}<ClrSysRef>{}</ClrSysRef>{}",
        format_uetr(1),
        delivered.get_text("ClrSysRef"),
        quote_amount("EUR", "10.0")
    );
    for original in differences.iter().map(|it| group.clone() + it) {
        for gateway in [&payee, &other_payee] {
            for message in [
                build_decision(&original, "ACCP", ""),
                build_status_request(&original),
            ] {
                assert_eq!(gateway.send_transaction(&message), "PDNG NOOR", "{message}");
            }
        }
    }
    assert_eq!(
        payee.send_transaction(&build_status_request(&correct)),
        "ACSP"
    );
    assert_eq!(
        other_payee.send_transaction(&build_decision(&correct, "ACCP", "")),
        "ACSC"
    );
    for (index, difference) in differences.iter().enumerate() {
        let (id, original) = (format!("X{index}"), group.clone() + difference);
        let recall = build_recall(&original).replace("C1", &id);
        for (gateway, message) in [
            (&payer, recall),
            (&payee, build_answer(&id, &original)),
            (&other_payee, build_return(&id, &original, "1")),
        ] {
            assert_eq!(gateway.send_transaction(&message), "RJCT NOOR", "{message}");
        }
    }
    let to_other_bank = build_recall(&format_uetr(1)).replace(PAYEE, "DIMOZZ03");
    assert_eq!(payer.send_transaction(&to_other_bank), "RJCT NOOR");
    assert_eq!(payer.send_transaction(&build_recall(&correct)), "ACTC");
    assert_eq!(
        other_payee.send_transaction(&build_answer("S1", &correct)),
        "ACTC"
    );
    assert_eq!(
        other_payee.send_transaction(&build_return("R1", &correct, "1")),
        "ACSC"
    );
    assert_eq!(fixture.get_balance(2), "1001409.00");
}

#[test]
fn answers_may_quote_the_recall_of_a_payment_without_identifiers() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let body = json!({"id": format_id(1), "payee": "bank-2", "amount": "10", "currency": "EUR"});
    payer.post_json("/v1/transfers", &body, 200);
    let original = format!("<OrgnlEndToEndId>INV-1</OrgnlEndToEndId>{}", format_uetr(1));
    assert_eq!(payer.send_transaction(&build_recall(&original)), "ACTC");
    let original = original + &build_agent("InstdAgt", PAYER);
    let other_amount = original.clone() + &quote_amount("EUR", "11");
    for (message, expected) in [
        (build_answer("S1", &original), "ACTC"),
        (build_return("R1", &other_amount, "10"), "RJCT NOOR"),
        (build_return("R2", &original, "10"), "ACSC"),
        (build_status_request(&original), "PDNG NOOR"),
    ] {
        assert_eq!(payee.send_transaction(&message), expected, "{message}");
    }
}

#[test]
fn return_may_quote_a_recall_that_preceded_its_payment_in_another_currency() {
    let fixture = Fixture::start_cluster(4);
    execute_command(&fixture, "fund --bank bank-1 --amount 50+USD").expect_code(0);
    let [payer, payee] = start_gateways(&fixture);
    let original = format!("<OrgnlEndToEndId>INV-1</OrgnlEndToEndId>{}", format_uetr(1));
    assert_eq!(payer.send_transaction(&build_recall(&original)), "ACTC");
    let body = json!({"id": format_id(1), "payee": "bank-2", "amount": "10", "currency": "USD"});
    payer.post_json("/v1/transfers", &body, 200);
    let original = original + &build_agent("InstdAgt", PAYER);
    let message = build_return("R1", &original, "10").replace("EUR", "USD");
    assert_eq!(payee.send_transaction(&message), "ACSC");
}

#[test]
fn original_whose_identifiers_cannot_be_read_has_a_status_and_can_be_returned() {
    let fixture = start_cluster_with_pruning_nodes(2);
    let [payer, payee] = start_gateways(&fixture);
    let payment = build_pacs008(&build_payment(1, PAYEE, ""));
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    let original = format!("<OrgnlEndToEndId>E1</OrgnlEndToEndId>{}", format_uetr(1));
    let request = build_status_request(&original);

    (fixture.run_as_bank(1, "account details-key --rotate")).expect_code(0);
    let options = "--key banks/bank-1.key --details-secret absent.secret";
    let without_secret = Gateway::start_with_options(&fixture, options);
    assert_eq!(without_secret.send_transaction(&request), "ACSC");

    // Then only node 2 has the payment's block.
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    let height = send_payment(&fixture);
    (0..2).for_each(|node| wait_until_pruned(&fixture, node, height));
    fixture.signal_node(3, Signal::KILL);
    // The other nodes may first have to replace a master.
    send_payment(&fixture);
    assert_eq!(payer.send_transaction(&request), "ACSC");
    let original = original + &build_agent("InstdAgt", PAYER);
    // Without the amount, nothing shows that the identifier and the UETR name one payment.
    let message = build_return("R1", &original, "1");
    assert_eq!(payee.send_transaction(&message), "PDNG NOOR");
    let message = build_return("R1", &(original + &quote_amount("EUR", "10")), "1");
    assert_eq!(payee.send_transaction(&message), "ACSC");
}

#[test]
fn return_with_another_identifier_is_refused_beside_pruned_entries() {
    let fixture = start_cluster_with_pruning_nodes(4);
    let [payer, payee] = start_gateways(&fixture);
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    let height = send_payment(&fixture);
    (0..4).for_each(|node| wait_until_pruned(&fixture, node, height));
    execute_command(&fixture, "set-retention --keep-log-mib 1024").expect_code(0);
    execute_command(&fixture, "fund --bank bank-1 --amount 50+USD").expect_code(0);
    // The pruned account is dormant for the first payment, and holds the second.
    for (number, currency) in [(1, "USD"), (2, "EUR")] {
        let id = format_id(number);
        let body = json!({"id": id, "payee": "bank-2", "amount": "10", "currency": currency});
        payer.post_json("/v1/transfers", &body, 200);
        let uetr = format_uetr(number);
        let original = format!("<OrgnlEndToEndId>INV-{number}</OrgnlEndToEndId>{uetr}");
        let recall = build_recall(&original).replace(">C1<", &format!(">C{number}<"));
        let original = original + &build_agent("InstdAgt", PAYER) + &quote_amount("EUR", "10");
        let message = build_return(&format!("R{number}"), &original, "10").replace("EUR", currency);
        assert_eq!(payee.send_transaction(&message), "RJCT NOOR", "{currency}");
        assert_eq!(payer.send_transaction(&recall), "ACTC");
        // The first return id keeps its rejection.
        let message = build_return(&format!("S{number}"), &original, "10").replace("EUR", currency);
        assert_eq!(payee.send_transaction(&message), "ACSC", "{currency}");
    }
}

/// Nothing that the nodes still hold has the identifiers of either payment.
#[test]
#[should_panic(expected = "a return that names two pruned payments has settled")]
fn return_that_names_two_pruned_payments_of_one_amount_is_refused() {
    let fixture = start_cluster_with_pruning_nodes(4);
    let [payer, payee] = start_gateways(&fixture);
    for number in [1, 2] {
        let payment = build_pacs008(&build_payment(number, PAYEE, ""));
        assert_eq!(payer.send_transaction(&payment), "ACSC");
    }
    execute_command(&fixture, "set-retention --keep-log-mib 0").expect_code(0);
    let height = send_payment(&fixture);
    (0..4).for_each(|node| wait_until_pruned(&fixture, node, height));
    let original = format!(
        "<OrgnlEndToEndId>E2</OrgnlEndToEndId>{}{}{}",
        format_uetr(1),
        build_agent("InstdAgt", PAYER),
        quote_amount("EUR", "10")
    );
    assert_ne!(
        payee.send_transaction(&build_return("R1", &original, "10")),
        "ACSC",
        "a return that names two pruned payments has settled"
    );
}

#[test]
fn original_just_after_the_pruned_entries_is_compared() {
    let fixture = start_cluster_with_pruning_nodes(4);
    let [payer, payee] = start_gateways(&fixture);
    let heights: Vec<_> = (0..20).map(|_| send_payment(&fixture)).collect();
    let payment = build_pacs008(&build_payment(1, PAYEE, ""));
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    // The original is in the first half of the page in which pruning ends.
    let transfers = (100..200).map(
        |it| json!({"id": format_id(it), "payee": "bank-2", "amount": "1", "currency": "EUR"}),
    );
    let body = json!({"transfers": Vec::from_iter(transfers)});
    payer.post_json("/v1/bulk-transfers", &body, 200);
    let action = format!("set-retention --prune-below-height {}", heights[19]);
    execute_command(&fixture, &action).expect_code(0);
    (0..4).for_each(|node| wait_until_pruned(&fixture, node, heights[0]));

    let original = format_uetr(1) + &build_agent("InstdAgt", PAYER);
    for (id, expected) in [("E2", "RJCT NOOR"), ("E1", "ACSC")] {
        let original = format!("<OrgnlEndToEndId>{id}</OrgnlEndToEndId>{original}");
        let message = build_return(id, &original, "1");
        assert_eq!(payee.send_transaction(&message), expected);
    }
}

#[test]
fn gateway_without_the_details_secret_executes_nothing_that_it_cannot_compare() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    for number in [1, 2] {
        let payment = build_pacs008(&build_payment(number, PAYEE, INSTANT));
        assert_eq!(payer.send_transaction(&payment), "ACSP");
    }
    (fixture.run_as_bank(2, "account details-key --rotate")).expect_code(0);
    let options = "--key banks/bank-2.key --details-secret absent.secret";
    let without_secret = Gateway::start_with_options(&fixture, options);
    let address = build_agent("InstdAgt", PAYER);
    let [correct, ambiguous] = ["E1", "E2"].map(|id| {
        let uetr = format_uetr(1);
        format!("<OrgnlEndToEndId>{id}</OrgnlEndToEndId>{uetr}{address}")
    });
    let expect_pending = |message: String| {
        let report = without_secret.post_message("", &message, 200);
        assert_eq!(report.get_text("TxSts"), "PDNG", "{report:?}");
        assert!(report.0.contains("details_secret_unusable"), "{report:?}");
    };
    expect_pending(build_decision(&ambiguous, "ACCP", ""));
    expect_pending(build_decision(&ambiguous, "RJCT", ""));
    let opposite_decisions = build_decisions(&format!(
        "<TxInfAndSts>{correct}<TxSts>ACCP</TxSts></TxInfAndSts>\
         <TxInfAndSts>{}{address}<TxSts>RJCT</TxSts></TxInfAndSts>",
        format_uetr(1)
    ));
    let report = without_secret.post_message("", &opposite_decisions, 200);
    assert_eq!(report.list_statuses(), ["PDNG FF01"; 2]);
    let request = build_status_request(&format_uetr(1));
    assert_eq!(payer.send_transaction(&request), "ACSP");
    let without_identifiers = build_decision(&(format_uetr(2) + &address), "ACCP", "");
    assert_eq!(
        without_secret.send_transaction(&without_identifiers),
        "ACSC"
    );

    // Neither the payment nor the `RtrId` has a final status from those refusals.
    let decision = build_decision(&correct, "ACCP", "");
    assert_eq!(payee.send_transaction(&decision), "ACSC");
    let return_message = build_return("R1", &correct, "1");
    expect_pending(return_message.clone());
    assert_eq!(payee.send_transaction(&return_message), "ACSC");
}

#[test]
fn return_with_the_end_to_end_id_of_another_payment_is_refused() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let body = json!({"id": format_id(1), "payee": "bank-2", "amount": "10", "currency": "EUR"});
    payer.post_json("/v1/transfers", &body, 200);
    let payment = build_pacs008(&build_payment(2, PAYEE, ""));
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    assert_eq!(delivered.get_text("EndToEndId"), "NOTPROVIDED");
    let original = build_original_group(&delivered) + "<OrgnlEndToEndId>E2</OrgnlEndToEndId>";
    let status = payee.send_transaction(&build_return("R1", &original, "10"));
    assert_ne!(
        status, "ACSC",
        "a return that names two payments has settled"
    );
    assert_eq!(status, "RJCT NOOR");

    // Only a recall of this payment counts, however many pages follow it, and only for what it states.
    assert_eq!(
        payer.send_transaction(&build_recall(&format!(
            "<OrgnlEndToEndId>E2</OrgnlEndToEndId>{}",
            format_uetr(2)
        ))),
        "ACTC"
    );
    let recall = build_recall(&format!(
        "<OrgnlEndToEndId>E3</OrgnlEndToEndId>{}",
        format_uetr(1)
    ));
    assert_eq!(payer.send_transaction(&recall), "ACTC");
    for start in [100, 6100] {
        let transfers = (start..start + 6000).map(
            |it| json!({"id": format_id(it), "payee": "bank-2", "amount": "1", "currency": "EUR"}),
        );
        let body = json!({"transfers": Vec::from_iter(transfers)});
        payer.post_json("/v1/bulk-transfers", &body, 200);
    }
    assert_eq!(
        payee.send_transaction(&build_answer("S1", &original)),
        "RJCT NOOR"
    );
    assert_eq!(
        payee.send_transaction(&build_return("R2", &original, "10")),
        "RJCT NOOR"
    );
    let quotation = original.replace(">E2<", ">E3<");
    assert_eq!(
        payee.send_transaction(&build_return("R3", &quotation, "10")),
        "ACSC"
    );
}

#[test]
fn contradicting_statuses_decide_nothing_and_spare_the_other_transactions() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let mut feed = payee.watch_messages("");
    let [first, second] = [1, 2].map(|number| {
        let payment = build_pacs008(&build_payment(number, PAYEE, INSTANT));
        assert_eq!(payer.send_transaction(&payment), "ACSP");
        build_original_group(&feed.next().unwrap().0)
    });
    let reason = "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>";
    let counts =
        "<NbOfTxsPerSts><DtldNbOfTxs>1</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts>";
    let accept = "<TxSts>ACCP</TxSts>";
    for (group, transaction, expected) in [
        ("<GrpSts>RJCT</GrpSts>", accept, "PDNG FF01"),
        ("<GrpSts>ACCP</GrpSts>", "<TxSts>RJCT</TxSts>", "PDNG FF01"),
        ("<GrpSts>ACCP</GrpSts>", reason, "PDNG FF01"),
        (reason, accept, "PDNG FF01"),
        (counts, accept, "PDNG FF01"),
        ("<OrgnlNbOfTxs>2</OrgnlNbOfTxs>", accept, "PDNG NOOR"),
        ("<OrgnlCtrlSum>20</OrgnlCtrlSum>", accept, "PDNG NOOR"),
    ] {
        let group = first.replace("</OrgnlGrpInf>", &format!("{group}</OrgnlGrpInf>"));
        let group = group.replace("OrgnlGrpInf", "OrgnlGrpInfAndSts");
        let message = build_decisions(&format!("{group}<TxInfAndSts>{transaction}</TxInfAndSts>"));
        assert_eq!(payee.send_transaction(&message), expected, "{message}");
    }
    let decisions =
        [(&first, "ACCP"), (&second, "ACCP"), (&first, "RJCT")].map(|(original, code)| {
            format!("<TxInfAndSts>{original}<TxSts>{code}</TxSts></TxInfAndSts>")
        });
    let report = payee.post_message("", &build_decisions(&decisions.concat()), 200);
    assert_eq!(report.list_statuses(), ["PDNG FF01", "ACSC", "PDNG FF01"]);
    assert_eq!(
        payee.send_transaction(&build_status_request(&first)),
        "ACSP"
    );
    let answer = build_answer("S1", &(second + "<TxCxlSts>ACCR</TxCxlSts>"));
    assert_eq!(payee.send_transaction(&answer), "RJCT FF01");
}

#[test]
fn nothing_that_an_answer_quotes_from_the_payer_makes_it_fail() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let mut feed = payee.watch_messages("");
    let foreign_agent = "<DbtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId>\
        <MmbId>1</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>";
    let long_text = format!(
        "<RmtInf>{}</RmtInf>",
        format!("<Ustrd>{}</Ustrd>", "x".repeat(140)).repeat(30)
    );
    let quotations = [
        build_agent("DbtrAgt", "DIMOZZ03"),
        foreign_agent.into(),
        long_text,
    ];
    for (number, quotation) in (1..).zip(quotations) {
        let payment = build_pacs008(&build_payment(number, PAYEE, INSTANT));
        assert_eq!(payer.send_transaction(&payment), "ACSP");
        let (delivered, _) = feed
            .find(|it| it.0.get_name().starts_with("pacs.008"))
            .unwrap();
        let original = format!(
            "{}<OrgnlTxRef>{quotation}</OrgnlTxRef>",
            build_original_group(&delivered)
        );
        assert_eq!(
            payee.send_transaction(&build_decision(&original, "ACCP", "")),
            "ACSC"
        );
        assert_eq!(
            payee.send_transaction(&build_return("R1", &original, "1")),
            "ACSC"
        );
    }
    // The payer chose that agent, so it must not select another bank's payment.
    let original = format!(
        "{}<OrgnlTxRef>{}</OrgnlTxRef>",
        format_uetr(1),
        build_agent("DbtrAgt", PAYER)
    );
    payee.expect_refusal(&build_return("R2", &original, "1"), "InstdAgt");
}

/// Bank 1 uses one id for a payment that expires, and after the id window for one that settles. Returns the
/// gateway of bank 2 that has delivered the first, another one, and the group that quotes that delivery.
fn reuse_expired_id() -> (Fixture, [Gateway; 2], String) {
    let fixture = start_cluster_with_short_id_window();
    let payer =
        Gateway::start_with_options(&fixture, "--key banks/bank-1.key --instant-timeout 10s");
    let [payee, other_payee] = [2, 2].map(|number| Gateway::start(&fixture, number));
    // A date ahead keeps a payment inside so short a window on a slow machine.
    let format_date =
        || format_time(read_wall_clock().saturating_add(std::time::Duration::from_secs(10)));
    let send = |amount: &str, is_instant: bool, expected_status| {
        let body = json!({"id": format_id(1), "payee": "bank-2", "amount": amount, "currency": "EUR",
            "is_instant": is_instant, "created_at": format_date()});
        payer.post_json("/v1/transfers", &body, expected_status)
    };
    send("900", true, 202);
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    let path = format!("/v1/transfers/{}", format_id(1));
    wait_until("the id has left the window", || {
        payer.send_request("GET", &path, &[], "").status() == 404
    });
    send("0.01", false, 200);
    (
        fixture,
        [payee, other_payee],
        build_original_group(&delivered),
    )
}

#[test]
fn payment_that_reuses_an_id_never_confirms_the_expired_one() {
    let (_fixture, [payee, other_payee], group) = reuse_expired_id();
    for (gateway, original) in [
        (&payee, group.clone()),
        (&other_payee, group + &quote_amount("EUR", "900")),
    ] {
        for message in [
            build_decision(&original, "ACCP", ""),
            build_status_request(&original),
        ] {
            assert_eq!(gateway.send_transaction(&message), "PDNG NOOR");
        }
    }
}

/// The decision has the bytes of one on the second payment.
#[test]
#[should_panic(expected = "a decision on the expired payment has the status of the later one")]
fn decision_with_only_a_reused_message_id_confirms_nothing_at_another_gateway() {
    let (_fixture, [_, other_payee], group) = reuse_expired_id();
    let status = other_payee.send_transaction(&build_decision(&group, "ACCP", ""));
    assert!(
        !status.starts_with("ACSC"),
        "a decision on the expired payment has the status of the later one"
    );
}

#[test]
fn status_of_a_forwarded_or_invalid_payment_is_its_own() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    assert_eq!(
        payer.send_transaction(&build_pacs008(&build_payment(1, PAYEE, ""))),
        "ACSC"
    );
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    let forwarded = build_pacs008(&build_payment(1, "DIMOZZ03", ""))
        .replace(">M1<", &format!(">{}<", delivered.get_text("MsgId")));
    assert_eq!(payee.send_transaction(&forwarded), "RJCT FF01");
    let original = build_original_group(&delivered) + &build_agent("InstdAgt", "DIMOZZ03");
    payee.expect_refusal(&build_status_request(&original), "InstdAgt");
    for (address, expected) in [
        ("", "PDNG FF01"),
        (&*build_agent("InstdAgt", PAYER), "ACSC"),
    ] {
        let request = build_status_request(&(build_original_group(&delivered) + address));
        assert_eq!(payee.send_transaction(&request), expected);
    }
    let own_payment = format_uetr(1) + &quote_amount("EUR", "10");
    assert_eq!(
        payee.send_transaction(&build_status_request(&own_payment)),
        "RJCT FF01"
    );
    let lookup = payee.get_json(&format!("/v1/transfers/{}", format_id(1)), 200);
    assert_eq!(
        (&lookup["reason"], &lookup["amount"]),
        (&json!("invalid_transaction"), &json!(null))
    );
    let shown = fixture
        .run_as_bank(2, &format!("transfer show {}", format_id(1)))
        .expect_json(1);
    assert_eq!(
        (&shown["reason"], &shown["amount"]),
        (&json!("invalid_transaction"), &json!(null))
    );
}
