//! A cursor works only in the history that it counts.

use std::ops::RangeInclusive;

use dimora_client::{Client, ClientError, Cursor, EntrySelection, SelectionError};
use dimora_types::*;

use crate::mock::{Lie, MockCluster, create_transfer};

/// Pays bank 2 once per id, each in its own block.
async fn send_credits(mock: &MockCluster, ids: RangeInclusive<u128>, amount: u64) {
    let payer = mock.create_client(1);
    for id in ids {
        payer
            .send_transfer(create_transfer(id, 2, amount))
            .await
            .unwrap();
    }
}

/// Returns the cursor as a consumer would read it from its database.
async fn store_latest_cursor(client: &Client) -> Cursor {
    let text = client.get_latest_cursor().await.unwrap().to_string();
    text.parse().unwrap()
}

/// Returns the id of the first entry after `cursor`, by the feed and by a statement.
async fn read_next_ids(client: &Client, cursor: &Cursor) -> [Result<TransferId, ClientError>; 2] {
    let credit = client.watch_credits(cursor.clone()).read_credit().await;
    let selection = EntrySelection {
        cursor: cursor.clone(),
        ..EntrySelection::default()
    };
    let read_statement = async {
        let mut period = client.open_period(Currency::EUR, &selection).await?;
        Ok(period.read_page(1).await?.entries[0].id)
    };
    [credit.map(|it| it.entry.id), read_statement.await]
}

async fn assert_rolled_back(client: &Client, cursor: &Cursor) {
    for result in read_next_ids(client, cursor).await {
        assert_eq!(result.unwrap_err().reason(), "rolled_back");
    }
}

#[tokio::test]
async fn cursor_of_another_cluster_or_bank_is_refused() {
    let old_cluster = MockCluster::start().await;
    send_credits(&old_cluster, 1..=2, 10).await;
    let cursor = store_latest_cursor(&old_cluster.create_client(2)).await;
    let new_cluster = MockCluster::start_with_banks(4).await;
    for mock in [&old_cluster, &new_cluster] {
        send_credits(mock, 1..=3, 10).await;
    }
    for client in [new_cluster.create_client(2), old_cluster.create_client(1)] {
        for result in read_next_ids(&client, &cursor).await {
            let is_refused = matches!(
                result,
                Err(ClientError::InvalidSelection(
                    SelectionError::ForeignCursor { .. }
                ))
            );
            assert!(is_refused, "{result:?}");
        }
    }
}

#[tokio::test]
async fn cursor_is_refused_after_a_rollback_however_long_the_account_grows() {
    let mock = MockCluster::start().await;
    let payee = mock.create_client(2);
    send_credits(&mock, 1..=1, 10).await;
    let kept_cursor = store_latest_cursor(&payee).await;
    let height = mock.get_height();
    send_credits(&mock, 2..=3, 10).await;
    let lost_cursor = store_latest_cursor(&payee).await;
    mock.roll_back(height);
    // The amounts are the same, so the balances are too.
    for id in 12..=14 {
        send_credits(&mock, id..=id, 10).await;
        assert_rolled_back(&payee, &lost_cursor).await;
    }
    assert_eq!(
        read_next_ids(&payee, &kept_cursor)
            .await
            .map(Result::unwrap),
        [12.into(); 2]
    );
}

#[tokio::test]
async fn running_feed_fails_after_a_rollback() {
    for cursor in ["start", "EUR:1"] {
        let mock = MockCluster::start().await;
        send_credits(&mock, 1..=2, 10).await;
        let mut feed = mock.create_client(2).watch_credits(cursor.parse().unwrap());
        while feed.read_credit().await.unwrap().entry.sequence < 2 {}
        mock.roll_back(0);
        send_credits(&mock, 11..=13, 10).await;
        assert_eq!(
            feed.read_credit().await.unwrap_err().reason(),
            "rolled_back"
        );
    }
}

#[tokio::test]
async fn cursor_at_a_pruned_entry_is_checked_by_its_balance() {
    let mock = MockCluster::start().await;
    let payee = mock.create_client(2);
    send_credits(&mock, 1..=2, 10).await;
    let full_cursor = store_latest_cursor(&payee).await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(2)));
    let cursors = [full_cursor, store_latest_cursor(&payee).await];
    send_credits(&mock, 3..=3, 10).await;
    for cursor in &cursors {
        assert_eq!(
            read_next_ids(&payee, cursor).await.map(Result::unwrap),
            [3.into(); 2]
        );
    }
    mock.roll_back(0);
    send_credits(&mock, 11..=13, 20).await;
    for cursor in &cursors {
        assert_rolled_back(&payee, cursor).await;
    }
}

#[tokio::test]
async fn cursor_of_an_earlier_release_resumes_and_gains_checks() {
    let mock = MockCluster::start().await;
    send_credits(&mock, 1..=2, 10).await;
    let payee = mock.create_client(2);
    let cursor = "EUR:1,USD:0".parse().unwrap();
    assert_eq!(
        read_next_ids(&payee, &cursor).await.map(Result::unwrap),
        [2.into(); 2]
    );
    let credit = payee.watch_credits(cursor).read_credit().await.unwrap();
    let expected = format!("{},USD:0", store_latest_cursor(&payee).await);
    assert_eq!(credit.cursor.to_string(), expected);
    assert_eq!(expected.len(), "EUR:2-,USD:0".len() + 24);
}
