//! A feed advances under cancellation, pruning and slow nodes.

use std::time::{Duration, Instant};

use dimora_client::{ClientConfig, ClientError, CreditFeed, Cursor, FeedEvent, OutcomeWatch};
use dimora_types::{
    AdminAction, BankId, Currency, Decision, RejectReason, Transfer, TransferKey, TransferStatus,
};
use tokio::time::timeout;

use crate::mock::{Lie, MockCluster, create_transfer};

/// It only ends a test that hangs.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn feed_advances_while_the_nodes_answer_only_small_queries_in_time() {
    let mock = MockCluster::start().await;
    let transfers = (1..=300).map(|id| create_transfer(id, 2, 1)).collect();
    mock.create_client(1)
        .send_transfers(transfers)
        .await
        .unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::SlowHistory(16)));
    let config = ClientConfig {
        timeout: Duration::from_secs(2),
        ..ClientConfig::default()
    };
    let mut feed = (mock.create_client_with(2, config)).watch_credits(Cursor::default());
    let read_credits = async {
        let mut sequences = Vec::new();
        while sequences.len() < 40 {
            match feed.read_credit().await {
                Ok(credit) => sequences.push(credit.entry.sequence),
                Err(error) => assert!(error.is_retryable(), "{error}"),
            }
        }
        sequences
    };
    let sequences = timeout(TEST_TIMEOUT, read_credits).await;
    assert!(sequences.expect("the feed stalls").into_iter().eq(1..=40));
}

/// Returns once `feed` waits for a credit.
async fn wait_until_idle(mock: &MockCluster, feed: &mut CreditFeed) {
    while mock.count_polls() == 0 {
        let read = timeout(Duration::from_millis(500), feed.read_credit());
        assert!(read.await.is_err());
    }
}

#[tokio::test]
async fn feed_that_is_cancelled_periodically_delivers_a_credit() {
    let mock = MockCluster::start().await;
    mock.set_lie(0, Lie::ConcealedHistory);
    let mut feed = mock
        .create_client(2)
        .watch_credits("EUR:0".parse().unwrap());
    wait_until_idle(&mock, &mut feed).await;
    let payer = mock.create_client(1);
    payer.send_transfer(create_transfer(7, 2, 1)).await.unwrap();
    let poll = async {
        loop {
            if let Ok(credit) = timeout(Duration::from_millis(20), feed.read_credit()).await {
                return credit.unwrap();
            }
        }
    };
    let credit = timeout(TEST_TIMEOUT, poll).await.expect("the feed stalls");
    assert_eq!(credit.entry.id, 7.into());
}

#[tokio::test]
async fn idle_feeds_of_a_client_share_one_rate_of_polls() {
    let mock = MockCluster::start().await;
    let (client, started_at) = (mock.create_client(2), Instant::now());
    let cursor: Cursor = "CHF:0,EUR:0,GBP:0,JPY:0,USD:0".parse().unwrap();
    for _ in 0..10 {
        let mut feed = client.watch_credits(cursor.clone());
        tokio::spawn(async move { feed.read_credit().await });
    }
    while mock.count_polls() < 60 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let polls_per_s = mock.count_polls() as f64 / started_at.elapsed().as_secs_f64();
    assert!(polls_per_s <= 40.0, "{polls_per_s} polls per second");
}

#[tokio::test]
async fn feed_reports_the_cursor_after_debits_and_names_the_lowest_usable_one() {
    let mock = MockCluster::start().await;
    let (client, other) = (mock.create_client(1), mock.create_client(2));
    other.send_transfer(create_transfer(1, 1, 1)).await.unwrap();
    client
        .send_transfer(create_transfer(2, 2, 1))
        .await
        .unwrap();
    let mut feed = client.watch_credits(Cursor::default());
    let credit_cursor = feed.read_credit().await.unwrap().cursor;
    let event = timeout(TEST_TIMEOUT, feed.read_event()).await;
    let Ok(Ok(FeedEvent::Cursor(debit_cursor))) = event else {
        panic!("{event:?}");
    };

    mock.set_clock_lead(Duration::from_secs(1));
    other.send_transfer(create_transfer(3, 1, 1)).await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(2)));
    let credit = client.watch_credits(debit_cursor).read_credit().await;
    assert_eq!(credit.unwrap().entry.id, 3.into());
    let error = client
        .watch_credits(credit_cursor)
        .read_credit()
        .await
        .unwrap_err();
    assert!(matches!(error, ClientError::CursorPruned { .. }), "{error}");
    assert!(error.to_string().contains("`EUR:2`"), "{error}");
}

#[tokio::test]
async fn feed_delivers_every_stored_credit_before_lost_entries() {
    let mock = MockCluster::start().await;
    let transfers = (1..=40).map(|id| create_transfer(id, 2, 1)).collect();
    let payer = mock.create_client(1);
    payer.send_transfers(transfers).await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::LostHistory(18, 25)));
    let mut feed = mock.create_client(2).watch_credits(Cursor::default());
    for sequence in 1..18 {
        assert_eq!(feed.read_credit().await.unwrap().entry.sequence, sequence);
    }
    let error = feed.read_credit().await.unwrap_err();
    let is_named = matches!(
        error,
        ClientError::CursorPruned {
            first_sequence: 18,
            last_sequence: 25,
            ..
        }
    );
    assert!(is_named, "{error}");
}

#[tokio::test]
async fn waiting_feed_gets_true_entries_from_its_polls_although_a_node_lies() {
    for lie in [Lie::AlteredHistory, Lie::ConcealedHistory, Lie::Unreachable] {
        let mock = MockCluster::start().await;
        mock.set_lie(1, lie);
        let mut feed = mock.create_client(2).watch_credits(Cursor::default());
        wait_until_idle(&mock, &mut feed).await;
        let payer = mock.create_client(1);
        // The second request exceeds what one poll returns.
        for ids in [1..=2, 3..=400, 401..=401] {
            let transfers = ids.clone().map(|id| create_transfer(id, 2, 1)).collect();
            payer.send_transfers(transfers).await.unwrap();
            for id in ids {
                let credit = timeout(TEST_TIMEOUT, feed.read_credit()).await;
                let entry = credit.expect("the feed stalls").unwrap().entry;
                assert_eq!((entry.id, entry.reference.as_str()), (id.into(), ""));
            }
        }
    }
}

#[tokio::test]
async fn outcome_watch_has_the_payees_reason_whether_its_feed_starts_before_or_after_it() {
    let mock = MockCluster::start().await;
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    let watch = OutcomeWatch::new(payer.clone());
    let reason = "AC04".parse().unwrap();
    for id in [1, 2] {
        let key = TransferKey {
            payer: BankId(1),
            id: id.into(),
        };
        let early_subscription = (id == 2).then(|| watch.subscribe(key));
        let transfer = Transfer {
            is_two_phase: true,
            ..create_transfer(id, 2, 1)
        };
        let reservation = payer.send_transfer(transfer).await.unwrap().value;
        let decision = payee.resolve_transfer(key, Decision::RejectFor(reason));
        decision.await.unwrap();
        let subscription = early_subscription.unwrap_or_else(|| watch.subscribe(key));
        let outcome = timeout(
            TEST_TIMEOUT,
            subscription.wait_for_outcome(reservation.height),
        );
        let outcome = outcome.await.expect("the outcome does not arrive");
        assert_eq!(
            (outcome.result.status, outcome.payee_reason),
            (
                TransferStatus::Rejected(RejectReason::RejectedByPayee),
                Some(reason)
            )
        );
    }
}

#[tokio::test]
async fn feed_that_misses_updates_delivers_the_credit_of_a_quiet_currency() {
    let mock = MockCluster::start().await;
    let (payer, payee) = (mock.create_client(1), mock.create_client(2));
    let funding = AdminAction::Fund {
        bank: BankId(1),
        amount: "1.00 USD".parse().unwrap(),
    };
    mock.execute_requests(vec![mock.cluster.sign_command(1, funding)]);
    let [mut slow_feed, mut fast_feed] = [(); 2].map(|()| payee.watch_credits(Cursor::default()));
    // Reservations make the polls fast.
    let mut send_credit = async |id, currency| {
        let transfer = Transfer {
            currency,
            is_two_phase: true,
            ..create_transfer(id, 2, 1)
        };
        payer.send_transfer(transfer).await.unwrap();
        assert_eq!(fast_feed.read_credit().await.unwrap().entry.id, id.into());
    };
    send_credit(1, Currency::EUR).await;
    slow_feed.read_credit().await.unwrap();
    send_credit(2, Currency::USD).await;
    for id in 3..=50 {
        send_credit(id, Currency::EUR).await;
    }
    // The feed is never idle, so it makes no periodic ordered read.
    let mut ids = Vec::new();
    for id in 51..=53 {
        send_credit(id, Currency::EUR).await;
        while !ids.contains(&id.into()) {
            ids.push(slow_feed.read_credit().await.unwrap().entry.id);
        }
    }
    assert!(ids.contains(&2.into()));
}

/// As while the nodes rebuild their history after a resumption.
#[tokio::test]
#[should_panic(expected = "the new credit is withheld")]
async fn feed_delivers_a_new_credit_while_the_entry_at_its_cursor_is_not_ready() {
    let mock = MockCluster::start().await;
    let payer = mock.create_client(1);
    payer.send_transfer(create_transfer(1, 2, 1)).await.unwrap();
    let cursor = mock.create_client(2).get_latest_cursor().await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::DamagedHistory(1)));
    payer.send_transfer(create_transfer(2, 2, 1)).await.unwrap();
    let credit = mock
        .create_client(2)
        .watch_credits(cursor)
        .read_credit()
        .await;
    credit.expect("the new credit is withheld");
}
