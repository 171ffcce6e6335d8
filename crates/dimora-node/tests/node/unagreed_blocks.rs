//! Stored blocks that no commit certificate is known to cover (T1).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dimora_consensus::{Admission, Core, Effect, HaltReason, Input, Now, Replica};
use dimora_ledger::testing::derive_test_key;
use dimora_node::NodeError;
use dimora_storage::Store;
use dimora_types::{
    AdminAction, Answer, BankId, Block, GroupCommit, Height, LedgerAnswer, LedgerQuery, NodeQuery,
    PeerMessage, Refusal, ReplicaStatus, Signed, SignedRequest, Submitter, Timestamp, View,
};
use tokio::time::timeout;

use crate::bank_service::create_history_query;
use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, get_node_key, wait_until};
use crate::monitoring::{fetch_path, read_metric};
use crate::settlement::settle_transfer;

#[tokio::test]
async fn node_with_a_long_forged_log_halts_and_names_the_fork() {
    let mut cluster = Cluster::start().await;
    settle_transfer(&cluster.create_client(1), 1).await;
    wait_until("node 3 has a block", async || {
        cluster.get_node(3).get_status().block_height > Height(0)
    })
    .await;
    cluster.stop_node(3);
    let (config, file) = (cluster.build_config(3), cluster.spec.file.clone());
    let mut store = Store::open_directory(&config.data_directory, &file, config.storage).unwrap();
    let mut proposal = store.recovered.last_proposal.clone().unwrap();
    let (primary, mut content) = (proposal.signer(), proposal.content().clone());
    let key = get_node_key(primary.0);
    content.time = Some(Timestamp(1));
    let mut writes = GroupCommit::default();
    for _ in 0..2000 {
        content.parent = proposal.tip();
        proposal = Arc::new(Signed::sign(
            content.clone(),
            primary,
            &key,
            file.cluster_id(),
        ));
        let (proposal, batches) = (proposal.clone(), Vec::new());
        writes.blocks.push(Arc::new(Block { proposal, batches }));
    }
    store.writer.commit(&writes).unwrap();
    drop(store);

    cluster.start_node(3);
    timeout(TEST_TIMEOUT, cluster.get_node(3).wait_for_stop())
        .await
        .unwrap();
    let error = cluster.take_node(3).stop().unwrap_err();
    assert!(
        matches!(error, NodeError::Halted(HaltReason::Forked { height }) if height < proposal.block_height()),
        "{error}"
    );
}

/// Sends no reply. While `is_status_stale`, its status predates every execution, and has a commit
/// certificate that one of those may have voided.
struct StaleStatusCore {
    core: Replica,
    is_status_stale: Arc<AtomicBool>,
}

impl Core for StaleStatusCore {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.core.handle_input(input, now);
    }

    fn submit_request(&mut self, request: Arc<SignedRequest>, now: Now) -> Admission {
        self.core.submit_request(request, now)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let is_reply = |effect: &Effect| matches!(effect, Effect::Send(it) if matches!(it.message, PeerMessage::Reply(_)));
        std::iter::from_fn(|| self.core.poll_effect(now)).find(|effect| !is_reply(effect))
    }

    fn get_deadline(&self) -> Duration {
        self.core.get_deadline()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        let mut status = self.core.get_status(now);
        if self.is_status_stale.load(Ordering::Relaxed) {
            (status.block_height, status.agreed_height) = (Height(0), Height(u32::MAX.into()));
        }
        status
    }
}

/// The nodes at `indices` know of no agreed block until the returned flag is cleared.
async fn start_with_stale_status(indices: &[u8]) -> (Cluster, Arc<AtomicBool>) {
    let is_status_stale = Arc::new(AtomicBool::new(true));
    let cluster = Cluster::start_with(|index, _, hooks| {
        let is_status_stale = is_status_stale.clone();
        if indices.contains(&index) {
            hooks.wrap_core = Box::new(|core| {
                Box::new(StaleStatusCore {
                    core,
                    is_status_stale,
                })
            });
        }
    })
    .await;
    (cluster, is_status_stale)
}

/// The current status is the control.
#[tokio::test]
async fn history_is_not_served_on_a_status_that_predates_the_execution() {
    let (cluster, is_status_stale) = start_with_stale_status(&[1]).await;
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    let page = bank.query(create_history_query(1, 1)).await;
    assert_eq!(page.unwrap_err(), Refusal::NotReady);
    is_status_stale.store(false, Ordering::Relaxed);
    wait_until("node 1 serves the page", async || {
        bank.query(create_history_query(1, 1)).await.is_ok()
    })
    .await;
}

/// The first poll reads the disk, and the second the counts in memory. The current status is the control.
#[tokio::test]
async fn entry_counts_are_not_served_from_unagreed_blocks() {
    let (cluster, is_status_stale) = start_with_stale_status(&[1]).await;
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    let create_poll = |known_count| NodeQuery::EntryCounts {
        bank: BankId(1),
        known_count,
        max_wait_ms: 1000,
    };
    for known_count in 0..2 {
        bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
        let answer = bank.query(create_poll(known_count)).await;
        assert_eq!(answer.unwrap_err(), Refusal::NotReady);
    }
    is_status_stale.store(false, Ordering::Relaxed);
    wait_until("node 1 serves the counts", async || {
        let answer = bank.query(create_poll(1)).await;
        matches!(answer, Ok(Answer::EntryCounts(counts)) if counts.get_total() == 2)
    })
    .await;
}

/// Node 2 and the current status are the controls.
#[tokio::test]
async fn evidence_is_not_served_from_unagreed_blocks() {
    let (cluster, is_status_stale) = start_with_stale_status(&[1]).await;
    let mut owner = cluster.connect(0, get_node_key(0)).await;
    owner.query(NodeQuery::Handover).await.unwrap();
    let query = NodeQuery::Evidence {
        first_view: View(0),
    };
    let wait_for_evidence = async |index| {
        let mut bank = cluster.connect(index, get_bank_key(1)).await;
        wait_until("the node serves the evidence", async || {
            let answer = bank.query(query.clone()).await;
            matches!(answer, Ok(Answer::Evidence(items)) if !items.is_empty())
        })
        .await;
    };
    wait_for_evidence(2).await;
    // The receipt shows that node 1 has executed the block of the evidence.
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    assert_eq!(
        bank.query(query.clone()).await.unwrap_err(),
        Refusal::NotReady
    );
    let paths = ["/api/evidence/0", "/api/replacements"];
    for path in paths {
        assert_eq!(fetch_path(&cluster, 2, path).await.0, 200, "{path}");
        assert_eq!(fetch_path(&cluster, 1, path).await.0, 503, "{path}");
    }
    let has_marker = async || {
        !fetch_path(&cluster, 1, "/api/overview")
            .await
            .1
            .contains("\"markers\":[]")
    };
    assert!(!has_marker().await);
    is_status_stale.store(false, Ordering::Relaxed);
    wait_for_evidence(1).await;
    for path in paths {
        assert_eq!(fetch_path(&cluster, 1, path).await.0, 200, "{path}");
    }
    wait_until("the overview has a marker", has_marker).await;
}

/// The current status is the control.
#[tokio::test]
async fn update_is_not_signed_from_unagreed_blocks() {
    let (cluster, is_status_stale) = start_with_stale_status(&[0, 1, 2, 3]).await;
    let command = (cluster.spec).sign_command(1, AdminAction::SuspendBank { bank: BankId(2) });
    let mut operator = (cluster.connect(0, derive_test_key(command.submitter()))).await;
    operator.send_request(command).await;
    // The later blocks give the update service its turn.
    let mut payer = cluster.connect(0, get_bank_key(1)).await;
    for request_count in 1..=10 {
        wait_until("node 0 has executed the request", async || {
            read_metric(&cluster, 0, "dimora_executed_requests_total").await
                >= f64::from(request_count)
        })
        .await;
        payer.send_request(cluster.sign_transfer(1, 3)).await;
    }
    let mut bank = cluster.connect(0, get_bank_key(3)).await;
    let mut count_updates = async |includes_pending| {
        let query = NodeQuery::Updates {
            after_sequence: 0,
            includes_pending,
        };
        match bank.query(query).await {
            Ok(Answer::Updates(updates)) => updates.len(),
            other => panic!("expected updates, received {other:?}"),
        }
    };
    assert_eq!(count_updates(true).await, 0);
    is_status_stale.store(false, Ordering::Relaxed);
    wait_until("the update has a receipt", async || {
        count_updates(false).await == 1
    })
    .await;
}

/// A client can check each payer, but not that none is missing. Node 2 and the current status are the controls.
#[tokio::test]
async fn payers_are_not_served_from_unagreed_blocks() {
    let (cluster, is_status_stale) = start_with_stale_status(&[1]).await;
    let request = cluster.sign_transfer(1, 2);
    let id = request.transfer_ids().next().unwrap();
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    let query = NodeQuery::Ledger(LedgerQuery::Payers {
        id,
        first_payer: BankId(1),
        min_height: bank.submit(request).await.unwrap().height(),
    });
    let connect_operator = async |index| {
        cluster
            .connect(index, derive_test_key(Submitter::Operator(0)))
            .await
    };
    let wait_for_payer = async |index| {
        let mut operator = connect_operator(index).await;
        wait_until("the node names the payer", async || {
            let answer = operator.query(query.clone()).await;
            matches!(answer, Ok(Answer::Ledger(LedgerAnswer::Payers(it))) if it == [BankId(1)])
        })
        .await;
    };
    wait_for_payer(2).await;
    let answer = connect_operator(1).await.query(query.clone()).await;
    assert_eq!(answer.unwrap_err(), Refusal::NotReady);
    is_status_stale.store(false, Ordering::Relaxed);
    wait_for_payer(1).await;
}
