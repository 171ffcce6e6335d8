//! Transfers whose references do not fit in one signed request.

use dimora_types::MAX_REQUEST_TRANSFER_COUNT;
use serde_json::json;

use crate::fixture::Fixture;
use crate::gateway::fixture::{Gateway, read_body};

#[test]
fn longest_references_are_refused_in_bulk_and_split_in_a_file() {
    let fixture = Fixture::start_cluster(4);
    let gateway = Gateway::start(&fixture, 1);
    let reference = "𠮷".repeat(140);
    let ids = (0..MAX_REQUEST_TRANSFER_COUNT).map(|index| format!("T{index}"));
    let transfers: Vec<_> = (ids.clone())
        .map(|id| json!({ "id": id, "payee": "bank-2", "amount": "1", "currency": "EUR", "reference": reference }))
        .collect();
    let answer = gateway.post_json(
        "/v1/bulk-transfers",
        &json!({ "transfers": transfers }),
        413,
    );
    assert!(answer["message"].to_string().contains("a request holds"));
    assert_eq!(fixture.get_balance(2), "1000000.00");

    let rows = (ids.take(2000)).map(|id| format!("{id},bank-2,1,EUR,{reference}\n"));
    let file = "id,payee,amount,currency,reference\n".to_owned() + &rows.collect::<String>();
    read_body(gateway.send_request("POST", "/v1/files", &[], &file), 200);
    assert_eq!(fixture.get_balance(2), "1002000.00");
}
