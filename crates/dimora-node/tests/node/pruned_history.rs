//! Statements by date on nodes that have pruned the earlier entries.

use dimora_client::{Client, ClientError};
use dimora_storage::Retention;
use dimora_types::{Currency, Refusal, Timestamp};

use crate::fixture::{Cluster, create_transfer, wait_until};
use crate::monitoring::read_metric;

async fn pay(client: &Client, payee: u32) -> Timestamp {
    let result = client.send_transfer(create_transfer(payee, 1)).await;
    result.unwrap().receipt.time()
}

async fn count_entries_before(client: &Client, time: Timestamp) -> Result<u64, ClientError> {
    let statement = client.open_statement(Currency::EUR).await?;
    statement.count_entries_before(time).await
}

#[tokio::test]
async fn search_by_date_needs_only_the_entries_of_its_period() {
    let mut cluster = Cluster::start_with(|_, config, _| {
        config.storage.segment_bytes = 4000;
        config.storage.checkpoint_block_count = 4;
        config.retention = Retention::Prune {
            local_segment_count: 1,
        };
    })
    .await;
    let [payer, quiet_bank, other_bank] = [1, 2, 3].map(|bank| cluster.create_client(bank));
    let first_time = pay(&payer, 2).await;
    for _ in 1..8 {
        pay(&payer, 2).await;
    }
    // A node that still had these blocks would supply them to the others after the restart.
    let last_height = payer.get_accounts().await.unwrap().height();
    for index in 0..4 {
        wait_until("the node has pruned the 8 payments", async || {
            pay(&other_bank, 1).await;
            read_metric(&cluster, index, "dimora_oldest_block_height").await > last_height as f64
        })
        .await;
    }
    wait_until("all 8 entries are pruned", async || {
        pay(&other_bank, 1).await;
        let mut statement = quiet_bank.open_statement(Currency::EUR).await.unwrap();
        statement.seek_after(7).unwrap();
        matches!(
            statement.read_page(1).await,
            Err(ClientError::Refused(Refusal::Pruned))
        )
    })
    .await;
    // The nodes keep what they have from now on.
    (0..4).for_each(|index| cluster.stop_node(index));
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready().await;

    let earlier_time = pay(&other_bank, 1).await;
    wait_until("ledger time advances", async || {
        pay(&other_bank, 1).await > earlier_time
    })
    .await;
    let time = pay(&payer, 2).await;
    assert_eq!(count_entries_before(&quiet_bank, time).await.unwrap(), 8);
    let later_time = Timestamp(time.0 + 1);
    assert_eq!(
        count_entries_before(&quiet_bank, later_time).await.unwrap(),
        9
    );
    let error = count_entries_before(&quiet_bank, first_time)
        .await
        .unwrap_err();
    let ClientError::PeriodPruned {
        last_sequence: 8,
        oldest_time,
    } = error
    else {
        panic!("{error}");
    };
    let count = count_entries_before(&quiet_bank, oldest_time).await;
    assert_eq!(count.unwrap(), 8);
}
