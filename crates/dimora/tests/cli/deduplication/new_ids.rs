//! An id that cannot tell payments apart is refused as a new id, and still answers its repeats.

use dimora_client::read_wall_clock;
use dimora_gateway::import::derive_text_id;
use dimora_types::{Amount, BankId, Currency, Transfer};
use serde_json::json;

use crate::deduplication::similar_ids::{build_file, import_with_options};
use crate::fixture::{Fixture, Run};
use crate::gateway::answers::{create_client, read_key};
use crate::iso20022::fixture::*;

fn import_ids(fixture: &Fixture, ids: &[&str], options: &str) -> Run {
    let rows: Vec<_> = ids.iter().map(|id| (*id, 1)).collect();
    import_with_options(fixture, &rows, options)
}

#[test]
fn id_that_a_spreadsheet_would_convert_is_refused_unless_it_is_a_repeat() {
    let fixture = Fixture::start_cluster(4);
    let ids = ["A", "1/8/2027", "20270109000012367"];
    import_ids(&fixture, &ids, "").expect_error(2, "row 3: id: \"1/8/2027\" is new");
    import_ids(&fixture, &ids, "--allow-ambiguous-ids").expect_code(0);
    assert_eq!(
        import_ids(&fixture, &ids, "").expect_json(0)["counts"]["duplicate"],
        3
    );
    for saved_ids in [
        ["A", "08/01/2027", ids[2]],
        ["A", ids[1], "20270109000012400"],
    ] {
        import_ids(&fixture, &saved_ids, "").expect_error(2, "is new");
    }
    assert_eq!(fixture.get_balance(2), "1000003.00");
}

#[test]
fn rewrite_that_a_guard_recognises_is_a_conflict_and_no_new_id() {
    let fixture = Fixture::start_cluster(4);
    import_ids(&fixture, &["OKT-1"], "").expect_code(0);
    fixture.write_file(
        "rows.csv",
        &build_file(&[("1/8/2027", 2), ("02.10.2027", 1)]),
    );
    (fixture.run_as_bank(1, "transfer import rows.csv"))
        .expect_error(2, "row 3: a transfer with a similar id");
    let report = import_ids(&fixture, &["01.10.2027"], "").expect_json(4);
    assert_eq!(report["transfers"][0]["reason"], "similar_id");
    assert_eq!(report["transfers"][0]["first_status"], "settled");
    assert_eq!(fixture.get_balance(2), "1000001.00");
}

#[test]
fn placeholder_is_refused_on_every_interface_unless_it_is_a_repeat() {
    let fixture = Fixture::start_cluster(4);
    let [payer, payee] = start_gateways(&fixture);
    let send_everywhere = |exit_code, http_status| {
        import_ids(&fixture, &["NONREF"], "").expect_code(exit_code);
        (fixture.run_as_bank(1, "transfer send --id NONREF --to bank-2 --amount 1"))
            .expect_code(exit_code);
        let body = json!({"id": "NONREF", "payee": "bank-2", "amount": "1", "currency": "EUR"});
        payer.post_json("/v1/transfers", &body, http_status);
        payer.post_json(
            "/v1/bulk-transfers",
            &json!({"transfers": [body]}),
            http_status,
        );
    };
    send_everywhere(2, 400);
    let id = derive_text_id("NONREF");
    let transfer = Transfer::new(id, BankId(2), Amount(100), Currency::EUR, read_wall_clock());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = create_client(&fixture, read_key(&fixture));
        client.send_transfer(transfer).await.unwrap();
    });
    send_everywhere(0, 200);

    let payment = build_pacs008(&build_payment(1, PAYEE, ""));
    let unnamed = remove_uetr(&payment, 1)
        .replace(">M1<", ">NONREF<")
        .replace(">E1<", ">NONREF<");
    assert_eq!(payer.send_transaction(&unnamed), "RJCT FF01");
    assert_eq!(payer.send_transaction(&payment), "ACSC");
    let original = format_uetr(1) + &build_agent("InstdAgt", PAYER);
    assert_eq!(
        payee.send_transaction(&build_return("NONREF", &original, "1")),
        "RJCT FF01"
    );
    assert_eq!(fixture.get_balance(2), "1000011.00");
}

/// Only the directory shows that the fourth cell is a payee.
#[test]
fn amount_that_is_joined_to_the_id_of_the_next_row_is_not_paid() {
    let fixture = Fixture::start_cluster(4);
    fixture.write_file(
        "rows.csv",
        "id,payee,amount,reference,cost centre\n1,bank-2,10.52,bank-3,20\n",
    );
    (fixture.run_as_bank(1, "transfer import rows.csv --currency EUR"))
        .expect_error(2, "as two rows");
}
