//! Bare sequence numbers and signed requests from before a resumption.

mod details_keys;
mod running_feed;

use std::sync::Arc;

use dimora_client::{Client, ClientConfig, ClusterContext};
use dimora_types::{ClusterFile, Operation, Query, ReceiptFile, SecretKey};
use serde_json::Value;

use super::{DATA_DIRECTORIES, create_backup, read_credit, remove_directories, send_transfer};
use crate::fixture::{Fixture, Run};
use crate::gateway::fixture::Gateway;

fn read_statement(cluster: &Fixture, selection: &str) -> Run {
    cluster.run_as_bank(2, &format!("account statement {selection}"))
}

fn get_first_amount(run: Run) -> Value {
    run.expect_json(0)["entries"][0]["amount"].take()
}

#[test]
fn bare_sequence_number_after_the_base_is_refused() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    send_transfer(&cluster, 20);
    assert_eq!(
        read_credit(&cluster, "EUR:1").expect_json(0)["amount"],
        "20.00"
    );
    remove_directories(&cluster, &DATA_DIRECTORIES);
    (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);

    // A reader at the lost entry 2 must not skip the new one, however long the account has become.
    for number in [3, 4, 5] {
        read_credit(&cluster, "EUR:2").expect_error(2, "rolled back");
        read_statement(&cluster, "--after 2").expect_error(2, "rolled back");
        send_transfer(&cluster, number);
    }
    read_statement(&cluster, "--cursor EUR:2").expect_error(2, "`EUR:2@1`");
    assert_eq!(
        read_credit(&cluster, "EUR:1").expect_json(0)["amount"],
        "3.00"
    );
    assert_eq!(
        get_first_amount(read_statement(&cluster, "--after 1")),
        "3.00"
    );
    assert_eq!(
        read_credit(&cluster, "EUR:2@1").expect_json(0)["amount"],
        "4.00"
    );

    let gateway = Gateway::start(&cluster, 2);
    let path = "/v1/accounts/EUR/statement?limit=1";
    let error = gateway.get_json(&format!("{path}&after=2"), 409);
    assert!(error.to_string().contains("rolled_back"), "{error}");
    let mut cursor = "start".to_owned();
    for expected in ["1.00", "3.00", "4.00", "5.00"] {
        let page = gateway.get_json(&format!("{path}&cursor={cursor}"), 200);
        assert_eq!(page["entries"][0]["amount"], expected);
        cursor = page["cursor"].as_str().unwrap().to_owned();
    }

    // A second resumption makes the numbers of era 1 ambiguous too.
    remove_directories(&cluster, &DATA_DIRECTORIES);
    (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);
    for number in [6, 7] {
        send_transfer(&cluster, number);
    }
    read_credit(&cluster, "EUR:2@1").expect_error(2, "`EUR:2@2`");
}

#[test]
fn text_statement_names_a_continuation_that_works_after_a_resumption() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    create_backup(&cluster);
    remove_directories(&cluster, &DATA_DIRECTORIES);
    (cluster.run("local resume --dir . --backup backup --last-command 0")).expect_code(0);
    for number in [2, 3] {
        send_transfer(&cluster, number);
    }

    let command = "account statement --limit 2 --key banks/bank-2.key --cluster cluster.toml";
    let page = cluster.run(command).expect_code(0).stdout;
    let (_, selection) = page.split_once("More follows: ").unwrap();
    let next_page = read_statement(&cluster, selection.trim());
    assert_eq!(get_first_amount(next_page), "3.00");
}

#[test]
fn bare_sequence_number_stays_valid_after_a_resumption_that_is_proved_complete() {
    let cluster = Fixture::start_cluster(4);
    send_transfer(&cluster, 1);
    remove_directories(&cluster, &["node-3/data"]);
    let report = cluster.run("local resume --dir . --json").expect_json(0);
    assert_eq!(report["resumption"]["is_complete"], true);
    for number in [2, 3] {
        send_transfer(&cluster, number);
    }
    assert_eq!(
        get_first_amount(read_statement(&cluster, "--after 2")),
        "3.00"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn request_of_an_earlier_era_is_signed_again() {
    let cluster = Fixture::start_cluster(4);
    let read_cluster_file = || ClusterFile::from_toml(&cluster.read_file("cluster.toml")).unwrap();
    let key = SecretKey::from_text(&cluster.read_file("banks/bank-1.key")).unwrap();
    let context = ClusterContext::new(read_cluster_file());
    let client = Client::new(context, key, ClientConfig::default()).unwrap();
    let requests = [[1; 16], [2; 16]].map(|nonce| {
        let query = Query::Accounts;
        client.sign(&Operation::Query { nonce, query }).unwrap()
    });
    send_transfer(&cluster, 1);
    remove_directories(&cluster, &["node-2/data", "node-3/data"]);
    cluster.run("local resume --dir .").expect_code(0);

    // The client learns of the era during the first call, and knows it before the second.
    let resumed = read_cluster_file();
    for request in requests {
        let receipt = client.submit(Arc::clone(&request)).await.unwrap();
        let file = ReceiptFile::new(*resumed.cluster_id(), request, &receipt);
        file.verify(&resumed).unwrap();
    }
}
