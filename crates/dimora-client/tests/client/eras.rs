//! Feeds and statements across a resumption that rolls entries back.

use std::time::Duration;

use dimora_client::{Client, ClientError, CreditFeed, Cursor, OutcomeWatch};
use dimora_types::*;
use tokio::time::timeout;

use crate::mock::{Misbehavior, MockCluster, create_transfer};

const IDLE_TIME: Duration = Duration::from_millis(500);
const TEST_TIMEOUT: Duration = Duration::from_secs(20);

pub async fn pay_bank_2(payer: &Client, id: u128) {
    (payer.send_transfer(create_transfer(id, 2, 10)).await).unwrap();
}

pub async fn read_id(feed: &mut CreditFeed) -> Result<TransferId, ClientError> {
    let credit = timeout(TEST_TIMEOUT, feed.read_credit()).await;
    Ok(credit.expect("the feed has stalled")?.entry.id)
}

pub async fn assert_idle(feed: &mut CreditFeed) {
    let result = timeout(IDLE_TIME, feed.read_credit()).await;
    assert!(result.is_err(), "the feed has returned {result:?}");
}

#[tokio::test]
async fn node_of_an_earlier_era_confirms_no_rolled_back_credit() {
    for has_stale_node in [false, true] {
        let mock = MockCluster::start().await;
        pay_bank_2(&mock.create_client(1), 1).await;
        mock.resume_at_genesis();
        mock.set_misbehavior(0, Misbehavior::RolledBackHistory);
        if has_stale_node {
            mock.set_misbehavior(1, Misbehavior::EarlierEra);
        }
        let payee = mock.create_client(2);
        let mut feed = payee.watch_credits(payee.get_latest_cursor().await.unwrap());
        assert_idle(&mut feed).await;
        pay_bank_2(&mock.create_client(1), 2).await;
        assert_eq!(read_id(&mut feed).await.unwrap(), 2.into());
    }
}

#[tokio::test]
async fn waiting_feed_reports_a_rollback_without_a_further_entry() {
    let mock = MockCluster::start().await;
    pay_bank_2(&mock.create_client(1), 1).await;
    let mut feed = mock.create_client(2).watch_credits(Cursor::default());
    assert_eq!(read_id(&mut feed).await.unwrap(), 1.into());
    mock.resume_at_genesis();
    let result = read_id(&mut feed).await;
    assert!(
        matches!(&result, Err(ClientError::CursorRolledBack { cursor, .. }) if cursor == "EUR:0@1"),
        "{result:?}"
    );
}

#[tokio::test]
async fn feed_forgets_the_counts_of_an_earlier_era() {
    let mock = MockCluster::start().await;
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    let mut feed = payee.watch_credits(Cursor::default());
    assert_idle(&mut feed).await;
    let transfers = (1..=3).map(|id| create_transfer(id, 2, 10)).collect();
    (0..4).for_each(|index| mock.set_misbehavior(index, Misbehavior::IgnoredHistory));
    payer.send_transfers(transfers).await.unwrap();
    while mock.count_ignored_queries() == 0 {
        assert_idle(&mut feed).await;
    }
    mock.resume_at_genesis();
    payee.get_accounts().await.unwrap();
    assert_idle(&mut feed).await;
    pay_bank_2(&payer, 4).await;
    assert_eq!(read_id(&mut feed).await.unwrap(), 4.into());
}

#[tokio::test]
async fn statement_of_a_rolled_back_block_gets_no_entry_of_the_next_era() {
    let mock = MockCluster::start().await;
    pay_bank_2(&mock.create_client(1), 1).await;
    let payee = mock.create_client(2);
    let mut statement = payee.open_statement(Currency::EUR).await.unwrap();
    let page = statement.clone().read_page(1).await.unwrap();
    assert_eq!(page.entries[0].id, 1.into());
    mock.resume_at_genesis();
    pay_bank_2(&mock.create_client(3), 2).await;
    let result = statement.read_page(1).await;
    assert!(
        matches!(result, Err(ClientError::InvalidAnswer(_))),
        "{result:?}"
    );
}

#[tokio::test]
async fn outcome_watch_continues_after_a_rollback() {
    let mock = MockCluster::start().await;
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    let watch = OutcomeWatch::new(payer.clone());
    for id in [1, 2] {
        let transfer = Transfer {
            is_two_phase: true,
            expires_at: Some(dimora_client::read_wall_clock().saturating_add(TEST_TIMEOUT)),
            ..create_transfer(id, 2, 10)
        };
        let key = TransferKey {
            payer: BankId(1),
            id: transfer.id,
        };
        let subscription = watch.subscribe(key);
        let result = payer.send_transfer(transfer).await.unwrap().value;
        assert_eq!(result.status, TransferStatus::Pending);
        payee.resolve_transfer(key, Decision::Accept).await.unwrap();
        let outcome = timeout(TEST_TIMEOUT, subscription.wait_for_outcome(result)).await;
        assert_eq!(outcome.unwrap().status, TransferStatus::Settled);
        if id == 1 {
            mock.resume_at_genesis();
        }
    }
}

/// The nodes that prune nothing are the control.
#[tokio::test]
async fn cursor_whose_last_entry_is_pruned_continues_in_the_next_era() {
    for first_height in [1, 2].map(Height) {
        let mock = MockCluster::start().await;
        pay_bank_2(&mock.create_client(1), 1).await;
        mock.prune_history(first_height);
        mock.add_record(Height(1));
        pay_bank_2(&mock.create_client(1), 2).await;
        let mut feed = mock
            .create_client(2)
            .watch_credits("EUR:1".parse().unwrap());
        let result = read_id(&mut feed).await.map_err(|error| error.to_string());
        assert_eq!(result, Ok(2.into()), "first_height {first_height}");
    }
}

/// The client that sees only the replacement is the control.
#[tokio::test]
async fn replaced_record_with_a_lower_base_rolls_back_no_entry() {
    for has_replaced_record in [false, true] {
        let mock = MockCluster::start().await;
        pay_bank_2(&mock.create_client(1), 1).await;
        if has_replaced_record {
            mock.add_record(Height(0));
        }
        mock.add_record(Height(1));
        pay_bank_2(&mock.create_client(1), 2).await;
        let mut feed = mock
            .create_client(2)
            .watch_credits("EUR:1".parse().unwrap());
        let result = read_id(&mut feed).await.map_err(|error| error.to_string());
        assert_eq!(
            result,
            Ok(2.into()),
            "has_replaced_record {has_replaced_record}"
        );
    }
}

/// Era 0 has committed transfer 1 in block 1. The base is a lock on another block 1, with transfer 2.
/// The control is a complete record, whose lock is on the committed block.
#[tokio::test]
async fn base_on_an_abandoned_branch_rolls_back_a_cursor() {
    for (locked_id, is_complete) in [(1, true), (2, false)] {
        let mock = MockCluster::start().await;
        pay_bank_2(&mock.create_client(1), 1).await;
        let mut feed = mock.create_client(2).watch_credits(Cursor::default());
        assert_eq!(read_id(&mut feed).await.unwrap(), 1.into());
        mock.resume_at_lock(create_transfer(locked_id, 2, 10), is_complete);
        pay_bank_2(&mock.create_client(1), 3).await;
        match read_id(&mut feed).await {
            Ok(id) if is_complete => assert_eq!(id, 3.into()),
            Err(ClientError::CursorRolledBack { cursor, .. }) if !is_complete => {
                let mut feed = mock.create_client(2).watch_credits(cursor.parse().unwrap());
                assert_eq!(read_id(&mut feed).await.unwrap(), 2.into());
            }
            result => panic!("locked_id {locked_id}: the feed has returned {result:?}"),
        }
    }
}

#[tokio::test]
async fn invalid_request_is_not_reported_as_a_rollback() {
    let mock = MockCluster::start().await;
    let result = mock.create_client(1).send_transfers(Vec::new()).await;
    assert_eq!(result.unwrap_err().reason(), "invalid_request");
}
