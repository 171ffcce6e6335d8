//! Queries for history while nodes prune, fail or lose their keys.

use std::sync::Arc;
use std::time::Duration;

use dimora_client::{ClientConfig, ClientError, ClusterContext, StatementReader};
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
    let search_error = statement.count_entries_before(times[0]).await.unwrap_err();
    statement.seek_after(2).unwrap();
    for error in [search_error, statement.explain_pruning().await] {
        let ClientError::PeriodPruned {
            last_sequence: 29,
            oldest_time,
        } = error
        else {
            panic!("{error}");
        };
        let count = statement.count_entries_before(oldest_time).await.unwrap();
        assert_eq!(count, 31);
    }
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
    let page_error = statement.explain_pruning().await;
    let search_error = statement.count_entries_before(times[0]).await.unwrap_err();
    for error in [page_error, search_error] {
        let is_named = matches!(
            error,
            ClientError::PeriodPruned {
                last_sequence: 29,
                ..
            }
        );
        assert!(is_named, "{error}");
    }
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
        let search_error = statement.count_entries_before(times[0]).await.unwrap_err();
        for error in [search_error, statement.explain_pruning().await] {
            let ClientError::PeriodPruned { last_sequence, .. } = error else {
                panic!("{error}");
            };
            assert_eq!(last_sequence, 40, "stored_count is {stored_count}");
        }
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
#[should_panic(expected = "last_sequence 25 skips stored entries")]
async fn pruning_error_skips_no_stored_entry_between_two_losses() {
    let (mock, statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::LateBound));
    let error = statement.count_entries_before(times[0]).await.unwrap_err();
    let ClientError::PeriodPruned { last_sequence, .. } = error else {
        panic!("{error}");
    };
    assert!(
        last_sequence == 10,
        "last_sequence {last_sequence} skips stored entries"
    );
}

/// A known issue. The named start is correct, and a statement has no way to skip the second loss.
#[tokio::test]
#[should_panic(expected = "the statement after entry 10 fails")]
async fn statement_from_the_named_start_is_readable_after_two_losses() {
    let (mock, mut statement, times) = start_with_entries().await;
    (0..4).for_each(|index| mock.set_lie(index, Lie::TwoLosses));
    let error = statement.count_entries_before(times[0]).await.unwrap_err();
    let ClientError::PeriodPruned { last_sequence, .. } = error else {
        panic!("{error}");
    };
    statement.seek_after(last_sequence).unwrap();
    let page = statement.read_page(40).await;
    assert!(
        !matches!(page, Err(ClientError::Refused(Refusal::Pruned))),
        "the statement after entry {last_sequence} fails"
    );
}

/// A known issue. The nodes bound a pruned entry by the uncorrected time of a stored one.
#[tokio::test]
#[should_panic(expected = "oldest_time is in the future")]
async fn pruning_error_names_a_past_time_after_fast_clocks() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    for (id, lead_hours) in (1..).zip([0, 8, 8, 0, 0]) {
        mock.set_clock_lead(HOUR * lead_hours);
        let transfer = create_transfer(id, 2, 1);
        client.send_transfer(transfer).await.unwrap();
    }
    let statement = client.open_statement(Currency::EUR).await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(2)));
    let error = statement.explain_pruning().await;
    let ClientError::PeriodPruned { oldest_time, .. } = error else {
        panic!("{error}");
    };
    assert!(
        oldest_time < statement.time().saturating_add(HOUR),
        "oldest_time is in the future"
    );
}
