//! A copy of a transaction neither pays again nor reads as rejected, and follows its payment.

use serde_json::json;

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, format_id};
use crate::gateway::fixture::Gateway;
use crate::iso20022::fixture::*;
use crate::storage::released_formats::start_format;

#[test]
fn copy_that_cannot_be_identified_gets_no_final_rejection() {
    let fixture = Fixture::start_cluster(4);
    let [payer, _payee] = start_gateways(&fixture);
    let build_message =
        |number| remove_uetr(&build_pacs008(&build_payment(number, PAYEE, "")), number);
    let message = build_message(1).replace("E1", "É1");
    assert_eq!(payer.send_transaction(&message), "ACSC");
    for flag in ["<PssblDplct>true</PssblDplct>", "<CpyDplct>DUPL</CpyDplct>"] {
        let add_flag = |message: &str| format!("<E><AppHdr>{flag}</AppHdr>{message}</E>");
        assert_eq!(payer.send_transaction(&add_flag(&message)), "ACSC DUPL");
        let renamed = message.replace("<MsgId>M1", "<MsgId>M2");
        for (copy, expected) in [
            (renamed.clone(), "PDNG FF01"),
            (renamed.replace(PAYEE, "NOBANKXX"), "PDNG CNOR"),
            (renamed.replace(">10<", ">0.001<"), "PDNG AM12"),
            (build_message(2), "PDNG FF01"),
        ] {
            assert_eq!(payer.send_transaction(&add_flag(&copy)), expected);
        }
    }
    for altered_id in ["E\u{301}1", "Ã‰1", "É\u{200b}1"] {
        assert_eq!(
            payer.send_transaction(&message.replace("É1", altered_id)),
            "PDNG FF01"
        );
    }
    assert_eq!(fixture.get_balance(2), "1000010.00");
    assert_eq!(payer.send_transaction(&build_message(2)), "ACSC");
}

#[test]
fn payment_that_gains_or_loses_its_uetr_is_one_and_two_uetrs_are_two() {
    let fixture = Fixture::start_cluster(4);
    let [payer, _payee] = start_gateways(&fixture);
    let build_equal =
        |number| build_payment(number, PAYEE, "").replace(&format!("E{number}<"), "NOTPROVIDED<");
    let send = |payments: [String; 2]| {
        let report = payer.post_message("", &build_pacs008(&payments.concat()), 200);
        report.list_statuses()
    };
    assert_eq!(send([1, 2].map(build_equal)), ["ACSC"; 2]);
    assert_eq!(send([3, 4].map(build_equal)), ["ACSC"; 2]);
    assert_eq!(
        send([1, 2].map(|it| remove_uetr(&build_equal(it), it))),
        ["PDNG AM05"; 2]
    );
    let build_other = |number| build_equal(number).replace(">10<", ">11<");
    assert_eq!(
        send([5, 6].map(|it| {
            remove_uetr(&build_other(it), it).replace("<PmtId>", "<PmtId><TxId>NOTPROVIDED</TxId>")
        })),
        ["ACSC"; 2]
    );
    assert_eq!(send([5, 6].map(build_other)), ["PDNG AM05"; 2]);
    assert_eq!(fixture.get_balance(2), "1000062.00");
}

#[test]
fn conflict_with_a_pending_transfer_follows_its_rejection() {
    let fixture = Fixture::start_cluster(4);
    let payer =
        Gateway::start_with_options(&fixture, "--key banks/bank-1.key --instant-timeout 10min");
    let payee = Gateway::start(&fixture, 2);
    let message = remove_uetr(&build_pacs008(&build_payment(1, PAYEE, INSTANT)), 1);
    let copy = message.replace("<MsgId>M1", "<MsgId>M2");
    assert_eq!(payer.send_transaction(&message), "ACSP");
    assert_eq!(payer.send_transaction(&copy), "PDNG AM05");
    let (delivered, _) = payee.watch_messages("").next().unwrap();
    let reason = build_reason("StsRsnInf", "AC04");
    let rejection = build_decision(&build_original_group(&delivered), "RJCT", &reason);
    assert!(payee.send_transaction(&rejection).starts_with("RJCT"));
    assert!(
        payer.send_transaction(&copy).starts_with("RJCT"),
        "the conflict still names a pending transfer"
    );
}

#[test]
fn recall_without_an_amount_follows_its_payment_in_the_feed() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    execute_command(&fixture, "fund --bank bank-1 --amount 50+USD").expect_code(0);
    let payment = build_pacs008(&build_payment(1, PAYEE, "").replace("EUR", "USD"));
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    assert_eq!(
        payer.send_transaction(&build_recall(&format_uetr(1))),
        "ACTC"
    );
    let names = payee
        .watch_messages("?limit=2")
        .map(|it| it.0.get_name().to_owned());
    assert_eq!(
        Vec::from_iter(names),
        ["pacs.008.001.08", "camt.056.001.09"]
    );
}

#[test]
fn two_phase_transfer_from_before_rule_version_4_is_booked_once() {
    let fixture = start_format(3);
    let payee = Gateway::start(&fixture, 3);
    // Bank 3 has accepted this transfer.
    let messages = payee.watch_messages("?limit=2").map(|it| it.0);
    let [reservation, settlement] = Vec::from_iter(messages).try_into().unwrap();
    assert_eq!(reservation.get_text("UETR"), format_id(3));
    assert_eq!(reservation.get_text("LclInstrm"), "<Cd>INST</Cd>");
    assert_eq!(settlement.get_name(), "camt.054.001.08");
    assert_eq!(
        settlement.get_text("ClrSysRef"),
        reservation.get_text("ClrSysRef")
    );
}

#[test]
fn nested_array_and_a_huge_tree_are_refused_as_details() {
    let fixture = Fixture::start_cluster(4);
    let payer = Gateway::start(&fixture, 1);
    let details = json!({"Dbtr": [[{"FinInstnId": {"BICFI": PAYER}}]]});
    let body =
        json!({"id": "A", "payee": "bank-2", "amount": "1", "currency": "EUR", "details": details});
    payer.post_json("/v1/transfers", &body, 400);
    let mut body = body;
    body["details"] = json!({"Unknown": vec![json!({"a": "b"}); 100_000]});
    let refusal = payer.post_json("/v1/transfers", &body, 400);
    assert!(
        refusal["message"]
            .as_str()
            .unwrap()
            .contains("the limit is 4096"),
        "{refusal}"
    );
}
