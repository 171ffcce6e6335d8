use std::time::Duration;

use dimora_client::{Client, ClientError, Cursor, read_wall_clock};
use dimora_types::*;

use crate::mock::{Lie, MockCluster, create_transfer};

#[tokio::test]
async fn statement_is_complete_and_pinned_while_a_node_lies() {
    for lie in [Lie::AlteredHistory, Lie::ConcealedHistory] {
        let mock = MockCluster::start().await;
        mock.set_lie(0, lie);
        let client = mock.create_client(1);
        client
            .send_transfers((1..=1500).map(|id| create_transfer(id, 2, 1)).collect())
            .await
            .unwrap();
        let mut statement = client.open_statement(Currency::EUR).await.unwrap();
        client
            .send_transfer(create_transfer(2000, 2, 1))
            .await
            .unwrap();

        let first = statement.read_page(usize::MAX).await.unwrap();
        let second = statement.read_page(usize::MAX).await.unwrap();
        assert!(statement.is_finished());
        assert_eq!(first.closing_balance, second.opening_balance);
        assert_eq!(first.opening_balance.0 - second.closing_balance.0, 1500);
        let entries = [first.entries, second.entries].concat();
        assert!(
            entries
                .iter()
                .map(|entry| entry.id)
                .eq((1..=1500).map(TransferId::from))
        );
        assert!(
            entries.iter().all(|entry| entry.reference.is_empty()),
            "{lie:?}"
        );

        let time = entries[0].time;
        assert_eq!(statement.count_entries_before(time).await.unwrap(), 0);
        assert_eq!(
            statement
                .count_entries_before(Timestamp(time.0 + 1))
                .await
                .unwrap(),
            1500
        );
    }
}

#[tokio::test]
async fn node_that_ignores_history_queries_is_not_asked_for_later_pages() {
    let mock = MockCluster::start().await;
    mock.set_lie(0, Lie::IgnoredHistory);
    let client = mock.create_client(1);
    let transfers = (1..=10).map(|id| create_transfer(id, 2, 1));
    client.send_transfers(transfers.collect()).await.unwrap();
    let mut statement = client.open_statement(Currency::EUR).await.unwrap();
    while !statement.is_finished() {
        statement.read_page(1).await.unwrap();
    }
    // On a busy machine a correct node can be late too, and the silent one is then asked again.
    assert!((1..5).contains(&mock.count_ignored_queries()));
}

#[tokio::test]
async fn history_that_the_nodes_refuse_is_an_error() {
    let mock = MockCluster::start().await;
    (0..3).for_each(|index| mock.set_lie(index, Lie::ConcealedHistory));
    let client = mock.create_client(1);
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    let page = client
        .open_statement(Currency::EUR)
        .await
        .unwrap()
        .read_page(1)
        .await;
    assert!(
        matches!(page, Err(ClientError::Refused(Refusal::NotAuthorized))),
        "{page:?}"
    );
}

#[tokio::test]
async fn feed_resumes_from_each_cursor_without_gap_or_repeat() {
    let mock = MockCluster::start().await;
    mock.set_lie(0, Lie::AlteredHistory);
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    for id in 1..=5 {
        payer
            .send_transfer(create_transfer(id, 2, 10))
            .await
            .unwrap();
        payee
            .send_transfer(create_transfer(100 + id, 3, 1))
            .await
            .unwrap();
    }
    let mut cursor = Cursor::default().to_string();
    for id in 1..=5 {
        let credit = payee
            .watch_credits(cursor.parse().unwrap())
            .read_credit()
            .await
            .unwrap();
        assert_eq!(
            (credit.entry.id, credit.entry.reference),
            (id.into(), Reference::EMPTY)
        );
        cursor = credit.cursor.to_string();
    }
    assert!(cursor.starts_with("EUR:9-"), "{cursor}");
}

#[tokio::test]
async fn entry_node_cannot_conceal_a_credit_from_a_waiting_feed() {
    let mock = MockCluster::start().await;
    mock.set_lie(0, Lie::ConcealedHistory);
    let payee = mock.create_client(2);
    let mut feed = payee.watch_credits(payee.get_latest_cursor().await.unwrap());
    let wait = tokio::time::timeout(std::time::Duration::from_millis(300), feed.read_credit());
    assert!(wait.await.is_err());
    mock.create_client(1)
        .send_transfer(create_transfer(7, 2, 10))
        .await
        .unwrap();
    assert_eq!(feed.read_credit().await.unwrap().entry.id, 7.into());
}

#[tokio::test]
async fn invalid_cursor_is_refused() {
    for text in [
        "",
        "EUR",
        "EUR:-1",
        "EUR:1,EUR:2",
        "XYZ:1",
        "EUR:1,",
        "EUR:1-",
        "EUR:1-5f0c1a",
        "EUR:0-5f0c1a9e",
    ] {
        assert!(text.parse::<Cursor>().is_err(), "{text:?}");
    }
    let client = MockCluster::start().await.create_client(1);
    for text in ["EUR:1", "USD:1"] {
        let credit = client
            .watch_credits(text.parse().unwrap())
            .read_credit()
            .await;
        assert!(
            matches!(
                credit,
                Err(ClientError::CursorBeyondEnd { sequence: 1, .. })
            ),
            "{text}"
        );
    }
}

#[tokio::test]
async fn search_by_time_ignores_a_clock_error_that_was_undone() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    for (id, lead_hours) in (1..).zip([0, 8, 8, 8, 0]) {
        mock.set_clock_lead(HOUR * lead_hours);
        client
            .send_transfer(create_transfer(id, 2, 1))
            .await
            .unwrap();
    }
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    let time = statement.time().saturating_add(HOUR);
    assert_eq!(statement.count_entries_before(time).await.unwrap(), 5);
}

/// Returns the number of entries that a new statement counts before `time`.
async fn count_entries_before(client: &Client, time: Timestamp) -> Result<u64, ClientError> {
    let statement = client.open_statement(Currency::EUR).await?;
    statement.count_entries_before(time).await
}

#[tokio::test]
async fn search_by_time_is_refused_near_a_fall_while_the_clocks_of_the_nodes_are_slow() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let time = read_wall_clock().saturating_sub(Duration::from_secs(60));
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    mock.set_clock_lag(Duration::from_secs(3600));
    let result = count_entries_before(&client, time).await;
    assert!(
        matches!(result, Err(ClientError::SlowLedgerTime { .. })),
        "{result:?}"
    );
    for (other_time, expected) in [(time.0 - 7_200_000, 0), (time.0 + 7_200_000, 1)] {
        let count = count_entries_before(&client, Timestamp(other_time)).await;
        assert_eq!(count.unwrap(), expected);
    }
    mock.set_clock_lag(Duration::ZERO);
    assert_eq!(count_entries_before(&client, time).await.unwrap(), 0);
}

#[tokio::test]
async fn search_by_time_is_refused_if_time_falls_after_the_statement_was_opened() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let time = read_wall_clock().saturating_sub(Duration::from_secs(60));
    let transfer = create_transfer(1, 2, 1);
    client.send_transfer(transfer).await.unwrap();
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    mock.set_clock_lag(Duration::from_secs(3600));
    let result = statement.count_entries_before(time).await;
    assert!(
        matches!(result, Err(ClientError::SlowLedgerTime { .. })),
        "{result:?}"
    );
}
