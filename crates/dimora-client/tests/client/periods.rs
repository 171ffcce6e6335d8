//! Statements that share their time bounds hold each entry once, whatever the clocks do.
//!
//! The mock changes only the nodes' clocks. Where the client's clock is wrong too, a lead of the nodes
//! stands for the true time, and its end for the error.

use std::ops::Range;
use std::time::Duration;

use dimora_client::{
    Client, ClientError, DetailsKeyring, EntrySelection, SelectionError, read_wall_clock,
};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::export::{StatementError, StatementExport, StatementFormat};
use dimora_gateway::time::parse_time;
use dimora_types::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::mock::{Lie, MockCluster, create_transfer};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

fn select_period(from: Option<Timestamp>, to: Option<Timestamp>) -> EntrySelection {
    EntrySelection {
        from,
        to,
        ..EntrySelection::default()
    }
}

fn list_texts<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let elements: Vec<_> = xml.split(&format!("<{name}>")).skip(1).collect();
    elements
        .iter()
        .map(|it| it.split_once('<').unwrap().0)
        .collect()
}

/// Returns the indexes of the entries, and the `ToDtTm`, of a camt.053 that starts at `from`.
async fn export_camt(
    client: &Client,
    from: Option<Timestamp>,
) -> Result<(Range<u64>, Timestamp), StatementError> {
    let banks = BankResolver::new(DetailsKeyring::new(
        client.clone(),
        "unused.secret".into(),
        None,
    ));
    let selection = select_period(from, None);
    let export = StatementExport::open(&banks, Currency::EUR, &selection, StatementFormat::Camt053);
    let mut export = export.await?;
    let mut xml = String::new();
    while let Some(text) = export.read_text().await? {
        xml += &text;
    }
    let [first, last] =
        ["FrSeq", "ToSeq"].map(|name| list_texts(&xml, name)[0].parse::<u64>().unwrap());
    let sequences = list_texts(&xml, "NtryRef").into_iter();
    assert!(
        sequences
            .map(|it| it.parse::<u64>().unwrap())
            .eq(first..=last)
    );
    Ok((
        first - 1..last,
        parse_time(list_texts(&xml, "ToDtTm")[0]).unwrap(),
    ))
}

/// Returns the indexes of the entries of a period that has ended, or that has no `to`.
async fn read_period(
    client: &Client,
    from: Option<Timestamp>,
    to: Option<Timestamp>,
) -> Result<Range<u64>, ClientError> {
    let period = client
        .open_period(Currency::EUR, &select_period(from, to))
        .await?;
    assert_eq!(period.end_time(), to);
    Ok(period.statement().position()..period.last_sequence())
}

async fn add_entry(client: &Client, id: u128) {
    let result = client.send_transfer(create_transfer(id, 2, 1)).await;
    assert_eq!(result.unwrap().value.status, TransferStatus::Settled);
}

#[tokio::test]
async fn consecutive_camts_are_complete_if_one_is_read_under_fast_or_slow_clocks() {
    for (lead, lag) in [(HOUR, Duration::ZERO), (Duration::ZERO, HOUR)] {
        let mock = MockCluster::start().await;
        let client = mock.create_client(1);
        add_entry(&client, 1).await;
        mock.set_certified_clock_lead(lead);
        mock.set_clock_lag(lag);
        let (first, end) = export_camt(&client, None).await.unwrap();
        mock.set_certified_clock_lead(Duration::ZERO);
        mock.set_clock_lag(Duration::ZERO);
        add_entry(&client, 2).await;
        let (second, end) = export_camt(&client, Some(end)).await.unwrap();
        assert_eq!([first, second], [0..1, 1..2]);
        assert!(
            end < read_wall_clock().saturating_add(MINUTE),
            "the error outlasts its cause"
        );
    }
}

/// A constant offset of the nodes' clocks is equivalent to the opposite offset of the client's.
#[tokio::test]
async fn consecutive_camts_are_complete_if_only_the_clock_of_the_client_is_wrong() {
    for (lead, lag) in [(MINUTE, Duration::ZERO), (Duration::ZERO, MINUTE)] {
        let mock = MockCluster::start().await;
        mock.set_certified_clock_lead(lead);
        mock.set_clock_lag(lag);
        let client = mock.create_client(1);
        let mut from = None;
        for index in 0..2 {
            add_entry(&client, u128::from(index) + 1).await;
            let (indexes, end) = export_camt(&client, from).await.unwrap();
            assert_eq!(indexes, index..index + 1, "lead {lead:?}, lag {lag:?}");
            from = Some(end);
        }
    }
}

/// Time does not fall here, so only the client's clock shows that the caller expects a whole period.
#[tokio::test]
async fn period_that_has_ended_for_the_client_is_not_shortened_under_slow_clocks() {
    let mock = MockCluster::start().await;
    mock.set_clock_lag(2 * MINUTE);
    let client = mock.create_client(1);
    add_entry(&client, 1).await;
    let past = select_period(None, Some(read_wall_clock().saturating_sub(MINUTE)));
    let result = client.open_pinned_period(Currency::EUR, &past).await;
    assert!(
        matches!(result, Err(ClientError::PeriodEndNotReached { .. })),
        "{:?}",
        result.map(|period| period.end_time())
    );
    let future = select_period(None, Some(read_wall_clock().saturating_add(HOUR)));
    let period = client.open_pinned_period(Currency::EUR, &future).await;
    assert!(period.unwrap().end_time() < past.to);

    add_entry(&client, 2).await;
    mock.set_clock_lag(Duration::from_secs(55));
    let period = client.open_pinned_period(Currency::EUR, &past).await;
    let period = period.unwrap();
    assert_eq!((period.last_sequence(), period.end_time()), (2, past.to));
}

#[tokio::test]
async fn period_is_complete_while_the_clocks_of_the_nodes_and_the_client_are_slow() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    mock.set_certified_clock_lead(4 * MINUTE);
    let bound = Some(read_wall_clock().saturating_add(3 * MINUTE));
    add_entry(&client, 1).await;
    assert_eq!(read_period(&client, None, bound).await.unwrap(), 0..0);
    mock.set_certified_clock_lead(Duration::ZERO);
    assert_eq!(read_period(&client, bound, None).await.unwrap(), 0..1);
    assert_eq!(read_period(&client, None, bound).await.unwrap(), 0..0);
}

/// Rises of at most 10 s are no jumps, so the ledger dates the entry at the fall, before the bound, for good.
#[tokio::test]
async fn entry_keeps_its_period_if_slow_clocks_are_corrected_gradually() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let bound = Some(read_wall_clock());
    add_entry(&client, 1).await;
    assert_eq!(read_period(&client, None, bound).await.unwrap(), 0..0);
    for lag_s in (0..=30).rev().step_by(2) {
        mock.set_clock_lag(Duration::from_secs(lag_s));
        client.get_accounts().await.unwrap();
    }
    assert_eq!(read_period(&client, bound, None).await.unwrap(), 0..1);
    let new_bound = bound.map(|time| time.saturating_sub(Duration::from_millis(1)));
    assert_eq!(read_period(&client, new_bound, None).await.unwrap(), 1..1);
}

#[tokio::test]
async fn consecutive_periods_partition_an_account_under_random_clocks() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mock = MockCluster::start().await;
        let client = mock.create_client(1);
        let mut periods = Vec::new();
        let mut from = None;
        let mut entry_count = 0;
        for id in 1..=20 {
            let lead_s = [0, 0, 15, 25, 240, 86_400][rng.random_range(0..6)];
            mock.set_certified_clock_lead(Duration::from_secs(lead_s));
            // The date follows the nodes' clocks, so that the transfer is in their id window.
            let created_at = client.get_accounts().await.unwrap().receipt.time();
            let transfer = Transfer {
                created_at,
                ..create_transfer(id, 2, 1)
            };
            let status = client.send_transfer(transfer).await.unwrap().value.status;
            entry_count += u64::from(status == TransferStatus::Settled);
            let to = created_at.saturating_sub(Duration::from_secs(rng.random_range(0..20)));
            let (indexes, to) = if rng.random() && Some(to) >= from && lead_s < 300 {
                (read_period(&client, from, Some(to)).await.unwrap(), to)
            } else {
                export_camt(&client, from).await.unwrap()
            };
            periods.push((from, to, indexes));
            from = Some(to);
        }
        let rest = read_period(&client, from, None).await.unwrap();
        let indexes = periods.iter().flat_map(|(.., indexes)| indexes.clone());
        assert!(
            entry_count >= 10 && indexes.chain(rest).eq(0..entry_count),
            "seed {seed}: {periods:?}"
        );
        for (from, to, indexes) in periods
            .into_iter()
            .filter(|(from, to, _)| *from <= Some(*to))
        {
            assert_eq!(
                read_period(&client, from, Some(to)).await.unwrap(),
                indexes,
                "seed {seed}"
            );
        }
    }
}

#[tokio::test]
async fn bounds_that_were_pinned_apart_in_reverse_order_are_refused() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let [from, to] = [1, 2].map(|count| Some(read_wall_clock().saturating_add(2 * MINUTE * count)));
    mock.set_certified_clock_lead(HOUR);
    assert_eq!(read_period(&client, None, to).await.unwrap(), 0..0);
    mock.set_certified_clock_lead(Duration::ZERO);
    add_entry(&client, 1).await;
    mock.set_certified_clock_lead(3 * MINUTE);
    assert_eq!(read_period(&client, None, from).await.unwrap(), 0..1);
    let result = read_period(&client, from, to).await;
    let expected = SelectionError::ReversedPins {
        from_sequence: 1,
        to_sequence: 0,
    };
    assert!(
        matches!(&result, Err(ClientError::InvalidSelection(it)) if *it == expected),
        "{result:?}"
    );
}

#[tokio::test]
async fn future_bound_gets_no_pin() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let to = Some(read_wall_clock().saturating_add(2 * MINUTE));
    let period = client
        .open_period(Currency::EUR, &select_period(None, to))
        .await;
    assert_eq!(period.unwrap().end_time(), None);
    assert_eq!(read_period(&client, to, None).await.unwrap(), 0..0);
    add_entry(&client, 1).await;
    mock.set_certified_clock_lead(3 * MINUTE);
    assert_eq!(read_period(&client, None, to).await.unwrap(), 0..1);
}

#[tokio::test]
async fn bound_that_has_passed_only_by_fast_clocks_gets_no_pin() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    let bound = Some(read_wall_clock().saturating_add(HOUR));
    mock.set_certified_clock_lead(2 * HOUR);
    for (from, to) in [(bound, None), (None, bound)] {
        let result = read_period(&client, from, to).await;
        assert!(
            matches!(result, Err(ClientError::FastLedgerTime { .. })),
            "{result:?}"
        );
    }
    mock.set_certified_clock_lead(Duration::ZERO);
    let period = client
        .open_period(Currency::EUR, &select_period(None, bound))
        .await;
    assert_eq!(period.unwrap().end_time(), None);
}

#[tokio::test]
async fn suspended_bank_gets_its_statements() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    add_entry(&client, 1).await;
    let command = mock
        .cluster
        .sign_command(1, AdminAction::SuspendBank { bank: BankId(1) });
    assert!(matches!(
        mock.execute_requests(vec![command])[..],
        [Outcome::Admin(Ok(_))]
    ));
    assert_eq!(
        export_camt(&client, Some(Timestamp(1))).await.unwrap().0,
        0..1
    );
}

#[tokio::test]
async fn bank_at_its_pin_limit_gets_only_statements_that_need_no_new_pin() {
    let mock = MockCluster::start().await;
    // The test must not cross midnight, at which the limit restarts.
    let day_ms = 24 * HOUR.as_millis() as u64;
    mock.set_certified_clock_lead(Duration::from_millis(day_ms - read_wall_clock().0 % day_ms));
    let client = mock.create_client(1);
    add_entry(&client, 1).await;
    let (_, pinned_end) = export_camt(&client, None).await.unwrap();
    let sign_pin = |time_ms: u64| {
        let build_bound = |time_ms| {
            Some(Bound {
                time: Timestamp(time_ms),
                entry_count: Some(0),
            })
        };
        let request = PinRequest {
            currency: Currency::EUR,
            start: build_bound(2 * time_ms).filter(|_| time_ms > 0),
            end: build_bound(2 * time_ms + 1),
        };
        (mock.cluster).sign_request(Submitter::Bank(BankId(1)), &Operation::Pin(request))
    };
    for start in (0..1 << 16).step_by(1 << 10) {
        mock.execute_requests((start..start + (1 << 10)).map(sign_pin).collect());
    }

    let new_bound = Some(Timestamp(1 << 20));
    let error = read_period(&client, new_bound, None).await.unwrap_err();
    assert_eq!(error.reason(), "pin_limit");
    let result = export_camt(&client, Some(pinned_end)).await;
    assert!(matches!(result, Err(StatementError::Client(error)) if error.reason() == "pin_limit"));
    assert_eq!(
        read_period(&client, None, Some(pinned_end)).await.unwrap(),
        0..1
    );
    assert_eq!(read_period(&client, None, None).await.unwrap(), 0..1);
}

#[tokio::test]
async fn pinned_start_needs_no_earlier_entry() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    add_entry(&client, 1).await;
    let (_, end) = export_camt(&client, None).await.unwrap();
    (0..4).for_each(|index| mock.set_lie(index, Lie::RestoredHistory));
    assert_eq!(read_period(&client, Some(end), None).await.unwrap(), 1..1);
}

#[tokio::test]
async fn range_continues_after_a_stored_entry_although_from_is_pruned() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    for id in 1..=8 {
        add_entry(&client, id).await;
    }
    (0..4).for_each(|index| mock.set_lie(index, Lie::PrunedHistory(5)));
    for after in [0, 1, 4, 5, 7, 8] {
        let selection = EntrySelection {
            after,
            ..select_period(Some(Timestamp(1)), None)
        };
        match (after, client.open_period(Currency::EUR, &selection).await) {
            (..5, Err(ClientError::PeriodPruned { .. })) => {}
            (5.., Ok(period)) => assert_eq!(period.statement().position(), after),
            (_, result) => panic!("after {after}: {:?}", result.err()),
        }
    }
}
