//! Feeds, cursors and waits that span a resumption.

use std::ops::RangeInclusive;
use std::time::Duration;

use dimora_client::{
    Client, ClientConfig, ClusterContext, DetailsKeyring, OutcomeWatch, Payment, read_wall_clock,
};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::feed::{EntryFeed, EntryFeedEvent, select_filter};
use dimora_storage::Retention;
use dimora_types::{
    Amount, BankId, ClusterFile, Currency, SecretKey, Transfer, TransferKey, TransferStatus,
    UnknownReason,
};

use crate::administration::commands::execute_command;
use crate::fixture::{Fixture, wait_until};
use crate::resume::running_watch::resume_from_backup;
use crate::resume::{create_backup, read_credit, remove_directories};
use crate::statements::pruned_entries::{pay, start_nodes};

pub fn create_keyring(cluster: &Fixture, bank: u32) -> DetailsKeyring {
    let file = ClusterFile::from_toml(&cluster.read_file("cluster.toml")).unwrap();
    let key = SecretKey::from_text(&cluster.read_file(&format!("banks/bank-{bank}.key"))).unwrap();
    let config = ClientConfig {
        timeout: Duration::from_secs(60),
        ..ClientConfig::default()
    };
    let client = Client::new(ClusterContext::new(file), key, config).unwrap();
    let secret_path = cluster.get_path(&format!("banks/details-{bank}.secret"));
    DetailsKeyring::new(client, secret_path, None)
}

/// Returns a payment to bank 2.
pub fn build_payment(id: u128, amount: u64) -> Payment {
    let (payee, amount) = (BankId(2), Amount(amount));
    Payment {
        transfer: Transfer::new(id.into(), payee, amount, Currency::EUR, read_wall_clock()),
        details: Some(br#"{"Dbtr":{"Nm":"Rossi Bakery"}}"#[..].into()),
    }
}

async fn send_credits(cluster: &Fixture, ids: RangeInclusive<u128>, amount: u64) {
    let payments = ids.map(|id| build_payment(id, amount)).collect();
    let keyring = create_keyring(cluster, 1);
    keyring.send_payments(payments).await.unwrap();
}

/// The timeout only ends a test that hangs.
async fn expect_completion<T>(future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(Duration::from_secs(60), future);
    result.await.expect("the call does not end")
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_fails_although_the_account_regains_its_entry_count_and_balance() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    send_credits(&cluster, 1..=1, 100).await;
    let payee = create_keyring(&cluster, 2).client().clone();
    let mut feed = payee.watch_credits(Default::default());
    feed.read_credit().await.unwrap();
    resume_from_backup(&cluster);
    send_credits(&cluster, 2..=2, 100).await;
    let error = loop {
        let error = expect_completion(feed.read_credit()).await.unwrap_err();
        if !error.is_retryable() {
            break error;
        }
    };
    assert_eq!(error.reason(), "rolled_back");
}

#[tokio::test(flavor = "multi_thread")]
async fn feeds_drop_what_they_have_read_ahead() {
    let cluster = Fixture::start_cluster(4);
    send_credits(&cluster, 1..=2, 1).await;
    create_backup(&cluster);
    send_credits(&cluster, 1003..=1300, 1).await;
    let payee = create_keyring(&cluster, 2);
    let mut client_feed = payee.client().watch_credits(Default::default());
    let (banks, filter) = (BankResolver::new(payee.clone()), select_filter(false));
    let mut gateway_feed = EntryFeed::new(banks, Default::default(), filter, None, |it| it);
    let mut expect_credit = async |id: u128| {
        let credit = expect_completion(client_feed.read_credit()).await.unwrap();
        assert_eq!(credit.entry.id, id.into());
        let event = expect_completion(gateway_feed.read_event()).await.unwrap();
        let EntryFeedEvent::Entry(resolved, cursor) = event else {
            panic!("expected the credit {id}");
        };
        assert_eq!((resolved.entry.id, cursor), (id.into(), credit.cursor));
        assert_eq!(resolved.details.unwrap().err(), None);
    };
    expect_credit(1).await;
    resume_from_backup(&cluster);
    send_credits(&cluster, 3..=300, 5).await;
    while payee.client().get_accounts().await.is_err() {}
    for id in 2..=300 {
        expect_credit(id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_for_a_lost_reservation_ends_with_not_found() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    let payer = create_keyring(&cluster, 1).client().clone();
    let mut transfer = build_payment(1, 1).transfer;
    transfer.is_two_phase = true;
    let subscription = OutcomeWatch::new(payer.clone()).subscribe(TransferKey {
        payer: BankId(1),
        id: transfer.id,
    });
    let result = payer.send_transfer(transfer).await.unwrap().value;
    assert_eq!(result.status, TransferStatus::Pending);
    resume_from_backup(&cluster);
    let outcome = expect_completion(subscription.wait_for_outcome(result.height)).await;
    let expected = TransferStatus::Unknown(UnknownReason::NotFound);
    assert_eq!(outcome.result.status, expected);
}

/// Runs the nodes in this process until they have pruned the entries of bank 2 up to `sequence`.
fn prune_entries(cluster: &Fixture, sequence: u64) {
    execute_command(cluster, "set-retention --keep-log-mib 0").expect_code(0);
    cluster.run("local stop --dir .").expect_code(0);
    let local_segment_count = 1;
    let nodes = start_nodes(
        cluster,
        Retention::Prune {
            local_segment_count,
        },
    );
    let statement = format!("account statement --through {sequence}");
    wait_until("the entries are pruned", || {
        pay(cluster, 3, 1);
        let stderr = cluster.run_as_bank(2, &statement).stderr;
        stderr.contains(&format!("no longer stores entries 1 to {sequence} "))
    });
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    cluster.run("local start --dir .").expect_code(0);
}

fn read_cursor(cluster: &Fixture, cursor: &str) -> String {
    let credit = read_credit(cluster, cursor).expect_json(0);
    credit["cursor"].as_str().unwrap().to_owned()
}

#[test]
fn pruned_positions_keep_their_era() {
    let cluster = Fixture::start_cluster(4);
    create_backup(&cluster);
    pay(&cluster, 1, 2);
    let lost_cursor = read_cursor(&cluster, "start");
    resume_from_backup(&cluster);
    pay(&cluster, 3, 2);
    let new_cursor = read_cursor(&cluster, "start");
    prune_entries(&cluster, 1);
    pay(&cluster, 1, 2);

    // Both entries have the same balance, and neither can be compared any more.
    read_credit(&cluster, &lost_cursor).expect_error(2, "rolled back");
    let next_cursor = read_cursor(&cluster, &new_cursor);
    for command in ["account watch --count 1", "account statement"] {
        let stderr = cluster.run_as_bank(2, command).stderr;
        let advised_cursor = stderr.split('`').nth(1).unwrap();
        assert_eq!(read_cursor(&cluster, advised_cursor), next_cursor);
    }
}

#[test]
fn cursor_whose_entry_was_pruned_before_the_base_continues() {
    let cluster = Fixture::start_cluster(4);
    pay(&cluster, 1, 2);
    let cursor = read_cursor(&cluster, "start");
    prune_entries(&cluster, 1);
    remove_directories(&cluster, &["node-2/data", "node-3/data"]);
    let report = cluster.run("local resume --dir . --json").expect_json(0);
    assert_eq!(report["resumption"]["is_complete"], false);
    pay(&cluster, 1, 2);
    assert_eq!(read_credit(&cluster, &cursor).expect_json(0)["sequence"], 2);
}
