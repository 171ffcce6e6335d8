//! Queries for history while nodes prune, fail or lose their keys.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dimora_client::{ClientConfig, ClientError, ClusterContext, EntrySelection, StatementReader};
use dimora_types::*;

use crate::mock::{Lie, MockCluster, create_transfer};

/// Returns a statement of 40 entries, each with a later time than the last, and those times.
async fn start_with_entries() -> (Arc<MockCluster>, StatementReader, Vec<Timestamp>) {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    for id in 1..=40 {
        mock.set_clock_lead(Duration::from_millis(100) * id);
        let transfer = create_transfer(id.into(), 2, 1);
        client.send_transfer(transfer).await.unwrap();
    }
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    let entries = statement.clone().read_page(40).await.unwrap().entries;
    (mock, statement, entries.iter().map(|it| it.time).collect())
}

/// Returns the sequence numbers that `result` names as missing.
fn get_missing_range<T: Debug>(result: Result<T, ClientError>) -> RangeInclusive<u64> {
    match result {
        Err(ClientError::PeriodPruned {
            first_sequence,
            last_sequence,
            ..
        }) => first_sequence..=last_sequence,
        result => panic!("expected PeriodPruned, found {result:?}"),
    }
}

#[tokio::test]
async fn search_needs_no_pruned_entry_from_a_node_that_is_down() {
    let (mock, _, times) = start_with_entries().await;
    (1..3).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(32)));
    mock.set_lie(3, Lie::Unreachable);
    let statement = mock
        .create_client(1)
        .open_statement(Currency::EUR)
        .await
        .unwrap();
    assert_eq!(statement.count_entries_before(times[35]).await.unwrap(), 35);
}

#[tokio::test]
async fn search_finds_an_entry_that_only_a_weak_quorum_holds() {
    let (mock, statement, times) = start_with_entries().await;
    (0..2).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(29)));
    assert_eq!(statement.count_entries_before(times[10]).await.unwrap(), 10);
}

#[tokio::test]
async fn query_for_the_time_of_a_pruned_entry_is_repeated_after_overload() {
    let (mock, statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(29)));
    mock.refuse_entry_time_queries(2);
    let time = times[29].saturating_add(Duration::from_millis(1));
    let error = statement.count_entries_before(times[0]).await.unwrap_err();
    assert!(!error.is_retryable(), "{error}");
    assert_eq!(statement.count_entries_before(time).await.unwrap(), 30);
}

#[tokio::test]
async fn pruning_error_names_the_last_pruned_entry_although_earlier_ones_are_readable() {
    let (mock, mut statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(30)));
    assert_eq!(
        get_missing_range(statement.count_entries_before(times[0]).await),
        1..=29
    );
    statement.seek_after(2).unwrap();
    assert_eq!(get_missing_range(statement.read_page(40).await), 4..=29);
    statement.seek_after(29).unwrap();
    assert_eq!(statement.read_page(40).await.unwrap().entries.len(), 11);
}

#[tokio::test]
async fn pruning_error_names_a_start_if_a_restored_node_answers_before_the_last_one() {
    let (mock, _, times) = start_with_entries().await;
    mock.set_lie(0, Lie::RestoredHistory);
    (1..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(29)));
    let config = ClientConfig {
        resend_delay: Duration::from_secs(10),
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    mock.refuse_entry_time_queries_at(3, 4);
    assert_eq!(
        get_missing_range(statement.clone().read_page(40).await),
        1..=29
    );
    assert_eq!(
        get_missing_range(statement.count_entries_before(times[0]).await),
        1..=29
    );
}

#[tokio::test]
async fn pruning_error_is_final_if_one_node_is_restored_and_another_is_down() {
    let (mock, _, times) = start_with_entries().await;
    mock.set_lie(0, Lie::RestoredHistory);
    (1..3).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(29)));
    mock.set_lie(3, Lie::Unreachable);
    let client = mock.create_client(1);
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    let error = statement.count_entries_before(times[0]).await.unwrap_err();
    assert!(error.is_pruned(), "{error}");
}

#[tokio::test]
async fn answer_under_a_key_that_was_replaced_since_does_not_count() {
    let mock = MockCluster::start().await;
    let context = ClusterContext::new(mock.cluster.file.clone());
    let config = ClientConfig {
        timeout: Duration::from_secs(120),
        ..ClientConfig::default()
    };
    let create_client = || mock.create_client_in(context.clone(), 1, config.clone());
    let client = create_client();
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    let mut statement = client.open_statement(Currency::EUR).await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::LaggingHistory));
    mock.set_lie(1, Lie::AlteredHistory);
    let page = tokio::spawn(async move { statement.read_page(1).await });
    let wait_for_queries = async |node_index, count| {
        let target = mock.count_history_queries(node_index) + count;
        while mock.count_history_queries(node_index) < target && !page.is_finished() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    wait_for_queries(1, 1).await;
    wait_for_queries(2, 1).await;

    let (node, public_key) = (NodeId(1), SecretKey::from_seed([8; 32]).public_key());
    mock.add_update(AdminAction::SetNodeKey { node, public_key });
    create_client().get_accounts().await.unwrap();
    assert_eq!(client.cluster().chain().last_sequence(), 1);
    mock.set_lie(0, Lie::AlteredHistory);
    wait_for_queries(2, 3).await;
    (2..4).for_each(|index| mock.clear_lie(index));
    let entries = page.await.unwrap().unwrap().entries;
    assert_eq!(entries[0].reference, Reference::EMPTY);
}

#[tokio::test]
async fn period_with_pruned_entries_is_refused_although_the_oldest_block_had_slow_clocks() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    for (id, lead_hours) in (1..).zip([8, 8, 0, 0, 8, 8]) {
        mock.set_clock_lead(HOUR * lead_hours);
        client
            .send_transfer(create_transfer(id, 2, 1))
            .await
            .unwrap();
    }
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    let time = dimora_client::read_wall_clock().saturating_add(7 * HOUR);
    assert_eq!(statement.count_entries_before(time).await.unwrap(), 0);
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(2)));
    let result = statement.count_entries_before(time).await;
    assert!(
        result.as_ref().is_err_and(ClientError::is_pruned),
        "{result:?}"
    );
}

#[tokio::test]
async fn unlimited_timeout_is_accepted() {
    let mock = MockCluster::start().await;
    let config = ClientConfig {
        timeout: Duration::MAX,
        ..ClientConfig::default()
    };
    let client = mock.create_client_with(1, config);
    client
        .send_transfer(create_transfer(1, 2, 1))
        .await
        .unwrap();
    let mut statement = client.open_statement(Currency::EUR).await.unwrap();
    assert_eq!(statement.read_page(1).await.unwrap().entries.len(), 1);
}

#[tokio::test]
async fn search_needs_no_old_entry_while_only_a_weak_quorum_holds_the_period() {
    let (mock, statement, times) = start_with_entries().await;
    (0..2).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(35)));
    mock.set_lie(3, Lie::DamagedHistory(20));
    assert_eq!(statement.count_entries_before(times[25]).await.unwrap(), 25);
}

#[tokio::test]
async fn pruning_error_skips_no_entry_of_an_oldest_block_with_several_pages() {
    // The stored entries are below, at and above a multiple of the page size.
    for stored_count in [999, 1000, 1001, 2000, 2500] {
        let (mock, _, times) = start_with_entries().await;
        let client = mock.create_client(1);
        mock.set_clock_lead(Duration::from_secs(10));
        let transfers = (41..41 + stored_count).map(|id| create_transfer(id, 2, 1));
        client.send_transfers(transfers.collect()).await.unwrap();
        let statement = client.open_statement(Currency::EUR).await.unwrap();
        assert_eq!(
            u128::from(statement.account().entry_count),
            40 + stored_count
        );
        (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(40)));
        let search_range = get_missing_range(statement.count_entries_before(times[0]).await);
        let page_range = get_missing_range(statement.clone().read_page(40).await);
        assert_eq!(
            [search_range, page_range],
            [1..=40, 1..=40],
            "stored_count is {stored_count}"
        );
    }
}

#[tokio::test]
async fn search_finds_every_stored_entry_around_lost_ones() {
    let (mock, statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::LostHistory(18, 25)));
    for (index, time) in (0..).zip(times) {
        // Entry 26 bounds the lost ones, so they may have its time.
        match (index, statement.count_entries_before(time).await) {
            (17..=25, Err(ClientError::PeriodPruned { last_sequence, .. })) => {
                assert_eq!(last_sequence, 25);
            }
            (..17 | 26.., Ok(count)) => assert_eq!(count, index),
            (_, result) => panic!("index {index}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn pruning_error_skips_no_stored_entry_between_two_losses() {
    let (mock, statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::LateBound));
    assert_eq!(
        get_missing_range(statement.count_entries_before(times[0]).await),
        1..=10
    );
}

/// No query lists the stored entries, and the search passes over this one.
#[tokio::test]
#[should_panic(expected = "a stored entry is named as lost")]
async fn pruning_error_skips_no_single_entry_between_two_losses_with_one_bound() {
    let (mock, mut statement, _) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::OneKeptEntry(11)));
    let range = get_missing_range(statement.read_page(1).await);
    assert_eq!(range, 1..=10, "a stored entry is named as lost");
}

#[tokio::test]
async fn statement_from_the_named_start_is_readable_after_two_losses() {
    let (mock, mut statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::TwoLosses));
    assert_eq!(
        get_missing_range(statement.count_entries_before(times[0]).await),
        1..=10
    );
    statement.seek_after(10).unwrap();
    assert_eq!(get_missing_range(statement.read_page(40).await), 20..=25);

    let client = mock.create_client(1);
    for (after, through) in [(10, 19), (25, 40)] {
        let selection = EntrySelection {
            after,
            through: Some(through),
            ..EntrySelection::default()
        };
        let mut period = client.open_period(Currency::EUR, &selection).await.unwrap();
        let entries = period.read_page(40).await.unwrap().entries;
        assert!(entries.iter().map(|it| it.sequence).eq(after + 1..=through));
    }
}

/// The nodes bound a pruned entry by the time of their oldest block, which is 8 hours ahead here.
#[tokio::test]
async fn pruning_error_skips_no_stored_entry_and_names_no_time_after_fast_clocks() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    for (id, lead_hours) in (1..).zip([0, 8, 8, 0, 0]) {
        mock.set_clock_lead(HOUR * lead_hours);
        let transfer = create_transfer(id, 2, 1);
        client.send_transfer(transfer).await.unwrap();
    }
    let mut statement = client.open_statement(Currency::EUR).await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(2)));
    assert_eq!(
        statement.read_page(5).await.unwrap_err().to_string(),
        "the cluster no longer stores entries 1 to 2 of this account; the next usable `after` is 2"
    );
}
