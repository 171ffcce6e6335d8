//! Statements by date and repairs on nodes that have pruned the earlier blocks.

use std::os::unix::fs::FileExt as _;

use dimora_client::{Client, ClientError};
use dimora_node::NodeConfig;
use dimora_storage::Retention;
use dimora_types::{
    BankId, Currency, HistoryRange, NodeQuery, Problem, Refusal, Timestamp, Transfer,
};

use crate::fixture::{Cluster, create_transfer, get_bank_key, wait_until};
use crate::monitoring::endpoints::read_metric;

async fn pay(client: &Client, payee: u32) -> Timestamp {
    let result = client.send_transfer(create_transfer(payee, 1)).await;
    result.unwrap().receipt.time()
}

async fn count_entries_before(client: &Client, time: Timestamp) -> Result<u64, ClientError> {
    let statement = client.open_statement(Currency::EUR).await?;
    statement.count_entries_before(time).await
}

async fn start_pruning_cluster() -> Cluster {
    Cluster::start_with(|_, config, _| {
        config.storage.segment_bytes = 4000;
        config.storage.checkpoint_block_count = 4;
        config.retention = Retention::Prune {
            local_segment_count: 1,
        };
    })
    .await
}

/// The peers have pruned the blocks, and have written no checkpoint with the last pages.
#[tokio::test]
async fn lost_page_files_come_from_a_peer_although_all_nodes_prune() {
    let mut cluster = start_pruning_cluster().await;
    let payer = cluster.create_client(1);
    for index in 0..4 {
        wait_until("the node has pruned", async || {
            pay(&payer, 2).await;
            read_metric(&cluster, index, "dimora_oldest_block_height").await > 1.0
        })
        .await;
    }
    (0..4).for_each(|index| cluster.stop_node(index));
    // The stop of a node that has pruned writes no checkpoint while its last block lacks a certificate.
    for index in 0..2 {
        cluster.start_node_with(index, |config, _| config.storage.checkpoint_block_count = 4);
    }
    (2..4).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready().await;
    let mut transfers: Vec<_> = (0..500).map(|_| create_transfer(2, 1)).collect();
    (transfers.iter_mut()).for_each(|it| it.repeat_checks.is_undated = true);
    payer.send_transfers(transfers).await.unwrap();
    let height = payer.get_accounts().await.unwrap().height();
    wait_until("all have executed them", async || {
        (0..4).all(|index| cluster.get_node(index).get_status().block_height >= height)
    })
    .await;
    let page_paths = [(0, "ids"), (1, "permanent")].map(|(index, prefix)| {
        let directory = cluster.build_config(index).data_directory;
        directory.join(format!("{prefix}-000000000000.pages"))
    });
    wait_until("the nodes 0 and 1 have written their pages", async || {
        pay(&payer, 2).await;
        page_paths.iter().all(|path| path.exists())
    })
    .await;
    let height = payer.get_accounts().await.unwrap().height();
    (0..2).for_each(|index| cluster.stop_node(index));
    (page_paths.iter()).for_each(|path| std::fs::remove_file(path).unwrap());
    // It has one peer, and the ledger is stalled, since only the nodes 0 and 2 run.
    cluster.stop_node(3);
    cluster.start_node(0);
    wait_until("node 0 has its file", async || {
        let problems = &cluster.get_node(0).get_status().problems;
        assert!(!problems.contains(&Problem::BlockUnavailable { height: 1 }));
        page_paths[0].exists()
    })
    .await;
    cluster.start_node(1);
    wait_until("both execute again", async || {
        (0..2).all(|index| cluster.get_node(index).get_status().block_height > height + 2)
    })
    .await;
    pay(&payer, 2).await;
    assert!(page_paths[1].exists());
}

#[tokio::test]
async fn search_by_date_needs_only_the_entries_of_its_period() {
    let mut cluster = start_pruning_cluster().await;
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
            Err(ClientError::PeriodPruned { .. })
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
    let is_named = matches!(
        error,
        ClientError::PeriodPruned {
            first_sequence: 1,
            last_sequence: 8,
            ..
        }
    );
    assert!(is_named, "{error}");
}

#[tokio::test]
async fn statement_names_a_usable_start_after_all_nodes_have_lost_their_history() {
    let retain_segments = |config: &mut NodeConfig, local_segment_count| {
        config.storage.segment_bytes = 4000;
        config.storage.checkpoint_block_count = 4;
        config.retention = Retention::Prune {
            local_segment_count,
        };
    };
    let mut cluster = Cluster::start_with(|_, config, _| retain_segments(config, 1)).await;
    let [payer, quiet_bank] = [1, 2].map(|bank| cluster.create_client(bank));
    for index in 0..4 {
        wait_until("the node has pruned", async || {
            pay(&payer, 3).await;
            read_metric(&cluster, index, "dimora_oldest_block_height").await > 1.0
        })
        .await;
    }
    let start_nodes = |cluster: &mut Cluster| {
        for index in 0..4 {
            cluster.start_node_with(index, |config, _| retain_segments(config, 10_000));
        }
    };
    (0..4).for_each(|index| cluster.stop_node(index));
    start_nodes(&mut cluster);
    cluster.wait_until_ready().await;
    let lost_time = pay(&payer, 2).await;
    let height = payer.get_accounts().await.unwrap().height();
    // A stop may write no checkpoint, and a replay would restore the entry. Checkpoints begin at most 16 blocks
    // apart, each after the previous one is durable.
    wait_until("every node's checkpoint covers the payment", async || {
        pay(&payer, 3).await;
        (0..4).all(|index| cluster.get_node(index).get_status().block_height > height + 32)
    })
    .await;
    for index in 0..4 {
        cluster.stop_node(index);
        for name in ["history", "history.copy"] {
            let path = cluster.build_config(index).data_directory.join(name);
            std::fs::write(path, [0; 100]).unwrap();
        }
    }
    start_nodes(&mut cluster);
    cluster.wait_until_ready().await;

    wait_until("the refusal names the lost entry", async || {
        matches!(
            count_entries_before(&quiet_bank, lost_time)
                .await
                .unwrap_err(),
            ClientError::PeriodPruned {
                first_sequence: 1,
                last_sequence: 1,
                ..
            }
        )
    })
    .await;
    wait_until("a later period works", async || {
        let later_time = pay(&payer, 3).await;
        matches!(count_entries_before(&quiet_bank, later_time).await, Ok(1))
    })
    .await;
}

const REFERENCE: &str = "a reference that occurs once in the log";

const FIRST_ENTRY_QUERY: NodeQuery = NodeQuery::History(HistoryRange {
    bank: BankId(1),
    currency: Currency::EUR,
    first_sequence: 1,
    entry_count: 1,
});

/// Overwrites the first byte of [`REFERENCE`] in the log of node `index`.
fn overwrite_reference(cluster: &Cluster, index: u8, byte: u8) {
    let directory = cluster.build_config(index).data_directory;
    let path = directory.join("segment-000000000001.log");
    let bytes = std::fs::read(&path).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    for (offset, window) in (0..).zip(bytes.windows(REFERENCE.len())) {
        if window[1..] == REFERENCE.as_bytes()[1..] {
            file.write_all_at(&[byte], offset).unwrap();
        }
    }
}

/// Every copy of the first entry is damaged, so no repair can end the damage.
async fn start_with_damaged_entry() -> Cluster {
    let cluster = Cluster::start().await;
    let transfer = Transfer {
        reference: REFERENCE.parse().unwrap(),
        ..create_transfer(2, 1)
    };
    let client = cluster.create_client(1);
    client.send_transfer(transfer).await.unwrap();
    for index in 0..4 {
        let mut bank = cluster.connect(index, get_bank_key(1)).await;
        wait_until("the node serves the entry", async || {
            bank.query(FIRST_ENTRY_QUERY).await.is_ok()
        })
        .await;
    }
    (0..4).for_each(|index| overwrite_reference(&cluster, index, b'A'));
    cluster
}

#[tokio::test]
async fn damaged_history_is_not_reported_as_pruned() {
    let cluster = start_with_damaged_entry().await;
    let mut bank = cluster.connect(3, get_bank_key(1)).await;
    let refusal = bank.query(FIRST_ENTRY_QUERY).await.err();
    assert_eq!(refusal, Some(Refusal::NotReady));
}

#[tokio::test]
async fn repair_that_a_query_starts_is_repeated_until_a_peer_has_the_block() {
    let cluster = start_with_damaged_entry().await;
    let mut bank = cluster.connect(0, get_bank_key(1)).await;
    wait_until("the failed repair is counted", async || {
        assert!(bank.query(FIRST_ENTRY_QUERY).await.is_err());
        read_metric(&cluster, 0, "dimora_damaged_segments").await > 0.0
    })
    .await;
    overwrite_reference(&cluster, 1, b'a');
    wait_until("the segment is repaired", async || {
        read_metric(&cluster, 0, "dimora_repaired_segments_total").await > 0.0
    })
    .await;
}
