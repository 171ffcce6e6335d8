//! The gateway's statements under clock errors and pruning.

use std::time::Duration;

use dimora_client::{Client, ClientError};
use dimora_gateway::banks::BankResolver;
use dimora_gateway::export::{
    EntrySelection, StatementError, StatementExport, StatementFormat, StatementRange,
};
use dimora_gateway::time::parse_time;
use dimora_types::*;

use crate::mock::{Lie, MockCluster, create_transfer};

const HOUR: Duration = Duration::from_secs(3600);

/// Returns the entry count and the `ToDtTm` of a camt.053 that starts at `from`.
async fn export_camt(
    client: &Client,
    from: Option<Timestamp>,
) -> Result<(usize, Timestamp), StatementError> {
    let banks = BankResolver::new(client.clone());
    let selection = EntrySelection {
        from,
        ..EntrySelection::default()
    };
    let export = StatementExport::open(&banks, Currency::EUR, selection, StatementFormat::Camt053);
    let (mut export, mut xml) = (export.await?, String::new());
    while let Some(text) = export.read_text().await? {
        xml += &text;
    }
    let end = xml.split_once("<ToDtTm>").unwrap().1;
    let end = parse_time(end.split_once('<').unwrap().0).unwrap();
    Ok((xml.matches("<NtryRef>").count(), end))
}

async fn add_entry(client: &Client, id: u128) {
    let transfer = create_transfer(id, 2, 1);
    client.send_transfer(transfer).await.unwrap();
}

#[tokio::test]
async fn camt_is_refused_after_a_fall_while_the_clocks_of_the_nodes_are_slow() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    add_entry(&client, 1).await;
    mock.set_clock_lag(HOUR);
    let result = export_camt(&client, None).await;
    assert!(
        matches!(
            result,
            Err(StatementError::Client(ClientError::SlowLedgerTime { .. }))
        ),
        "{result:?}"
    );
    mock.set_clock_lag(Duration::ZERO);
    assert_eq!(export_camt(&client, None).await.unwrap().0, 1);
}

/// A constant offset of the nodes' clocks is equivalent to the opposite offset of the client's.
#[tokio::test]
async fn consecutive_camts_are_complete_if_only_the_clock_of_the_client_is_wrong() {
    let offset = Duration::from_secs(60);
    for (lead, lag) in [(offset, Duration::ZERO), (Duration::ZERO, offset)] {
        let mock = MockCluster::start().await;
        mock.set_certified_clock_lead(lead);
        mock.set_clock_lag(lag);
        let (client, mut from) = (mock.create_client(1), None);
        for id in 1..=2 {
            add_entry(&client, id).await;
            let (entry_count, end) = export_camt(&client, from).await.unwrap();
            assert_eq!(entry_count, 1, "lead {lead:?}, lag {lag:?}, id {id}");
            from = Some(end);
        }
    }
}

/// A known issue. The first export cannot distinguish fast nodes from a slow client.
#[tokio::test]
#[should_panic(expected = "an entry is in neither statement")]
async fn consecutive_camts_are_complete_if_one_is_read_under_fast_clocks() {
    let mock = MockCluster::start().await;
    let client = mock.create_client(1);
    add_entry(&client, 1).await;
    mock.set_certified_clock_lead(HOUR);
    let (first_count, end) = export_camt(&client, None).await.unwrap();
    mock.set_certified_clock_lead(Duration::ZERO);
    add_entry(&client, 2).await;
    let (second_count, _) = export_camt(&client, Some(end)).await.unwrap();
    assert!(
        first_count + second_count == 2,
        "an entry is in neither statement"
    );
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
        let (from, to) = (Some(Timestamp(1)), None);
        let selection = EntrySelection { after, from, to };
        match (
            after,
            StatementRange::open(&client, Currency::EUR, selection).await,
        ) {
            (..5, Err(StatementError::Client(ClientError::PeriodPruned { .. }))) => {}
            (5.., Ok(range)) => assert_eq!(range.reader.position(), after),
            (_, result) => panic!("after {after}: {:?}", result.err()),
        }
    }
}
