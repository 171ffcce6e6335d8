//! The reads and waits of a message do not grow with the number of its transactions.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::fixture::{Fixture, format_id};
use crate::import::agents::register_branch;
use crate::iso20022::fixture::*;

#[test]
fn branches_of_one_message_take_one_lookup() {
    let fixture = Fixture::start_cluster(4);
    let [payer, _payee] = start_gateways(&fixture);
    let read_height = |number| {
        let report = payer.get_json(&format!("/v1/transfers/{}", format_id(number)), 200);
        report["height"].as_u64().unwrap()
    };
    assert_eq!(
        payer.send_transaction(&build_pacs008(&build_payment(1000, PAYEE, ""))),
        "ACSC"
    );
    let payments = (0..999).map(|it| build_payment(it + 1, &format!("{PAYEE}{it:03}"), ""));
    let report = payer.post_message("", &build_pacs008(&String::from_iter(payments)), 200);
    assert_eq!(report.list_statuses(), ["ACSC"; 999]);
    // 32 lookups at a time took a block each.
    assert!(read_height(1) - read_height(1000) < 999 / 32);
}

#[test]
fn decisions_of_one_message_are_compared_without_a_read_of_each() {
    const COUNT: u32 = 4096;
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let read_height = |number| {
        let report = payer.get_json(&format!("/v1/transfers/{}", format_id(number)), 200);
        report["height"].as_u64().unwrap()
    };
    let payments = (1..=COUNT).map(|number| build_payment(number, PAYEE, INSTANT));
    payer.post_message("", &build_pacs008(&String::from_iter(payments)), 200);
    let marker = build_pacs008(&build_payment(COUNT + 1, PAYEE, ""));
    assert_eq!(payer.send_transaction(&marker), "ACSC");
    // The last one describes another payment.
    let decisions = (1..=COUNT).map(|number| {
        format!(
            "<TxInfAndSts><OrgnlEndToEndId>E{}</OrgnlEndToEndId>{}<TxSts>ACCP</TxSts>{}</TxInfAndSts>",
            number.min(COUNT - 1),
            format_uetr(number),
            build_agent("InstdAgt", PAYER)
        )
    });
    let message = build_pacs(
        "pacs.002.001.10",
        "FIToFIPmtStsRpt",
        &String::from_iter(decisions),
    );
    let mut statuses = payee.post_message("", &message, 200).list_statuses();
    assert_eq!(statuses.pop().unwrap(), "PDNG NOOR");
    assert_eq!(statuses, ["ACSC"; COUNT as usize - 1]);
    // 256 reads at a time took a block each.
    assert!(read_height(1) - read_height(COUNT + 1) < u64::from(COUNT / 256));
}

#[test]
fn message_after_the_receipt_of_a_registration_pays_the_branch() {
    let fixture = Fixture::start_cluster(4);
    let [payer, _payee] = start_gateways(&fixture);
    let send =
        |number| payer.send_transaction(&build_pacs008(&build_payment(number, "DIMOZZ02ROM", "")));
    let is_registered = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (2..)
                .take_while(|_| !is_registered.load(Ordering::Relaxed))
                .for_each(|number| drop(send(number)))
        });
        register_branch(&fixture);
        is_registered.store(true, Ordering::Relaxed);
        // The branch has no details key.
        assert_eq!(send(1), "RJCT AG03");
    });
}

#[test]
fn status_requests_of_one_message_share_one_wait() {
    const COUNT: u32 = 2048;
    let fixture = Fixture::start_cluster(4);
    let [payer, _payee] = start_gateways(&fixture);
    let payments = (1..=COUNT).map(|number| build_payment(number, PAYEE, INSTANT));
    payer.post_message("", &build_pacs008(&String::from_iter(payments)), 200);
    let requests = Vec::from_iter((1..=COUNT).map(format_uetr)).join("</TxInf><TxInf>");
    let started_at = Instant::now();
    let report = payer.post_message("?wait_s=7", &build_status_request(&requests), 200);
    assert_eq!(report.list_statuses(), ["ACSP"; COUNT as usize]);
    // A wait for every 256 takes at least this long.
    assert!(started_at.elapsed() < Duration::from_secs(7) * (COUNT / 256));
}
