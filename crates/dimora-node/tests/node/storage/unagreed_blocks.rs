//! Stored blocks that no commit certificate is known to cover (T1).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dimora_consensus::{Core, CoreWrapper, Effect, HaltReason, Now, Replica};
use dimora_ledger::testing::derive_test_key;
use dimora_node::NodeError;
use dimora_storage::Store;
use dimora_types::{
    AdminAction, Answer, BankId, Block, GroupCommit, Height, NodeId, NodeQuery, PeerMessage,
    Refusal, ReplicaStatus, Signed, Timestamp, View,
};
use tokio::time::timeout;

use crate::banks::account_queries::create_history_query;
use crate::banks::settlement::settle_transfer;
use crate::fixture::{Cluster, TEST_TIMEOUT, get_bank_key, get_node_key, wait_until};

#[tokio::test]
async fn node_with_a_long_forged_log_halts_and_names_the_fork() {
    let mut cluster = Cluster::start().await;
    settle_transfer(&cluster.create_client(1), 1).await;
    wait_until("node 3 has a block", async || {
        cluster.get_node(3).get_status().block_height > 0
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
        matches!(error, NodeError::Halted(HaltReason::Forked { height }) if height < proposal.height()),
        "{error}"
    );
}

/// Sends no reply. While `is_status_stale`, its status predates every execution, and has a commit
/// certificate that one of those may have voided.
struct StaleStatusCore {
    core: Replica,
    is_status_stale: Arc<AtomicBool>,
}

impl CoreWrapper for StaleStatusCore {
    fn inner(&self) -> &dyn Core {
        &self.core
    }

    fn inner_mut(&mut self) -> &mut dyn Core {
        &mut self.core
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        let is_reply = |effect: &Effect| matches!(effect, Effect::Send(it) if matches!(it.message, PeerMessage::Reply(_)));
        std::iter::from_fn(|| self.core.poll_effect(now)).find(|effect| !is_reply(effect))
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        let mut status = self.core.get_status(now);
        if self.is_status_stale.load(Ordering::Relaxed) {
            (status.block_height, status.agreed_height) = (0, Height::from(u32::MAX));
            (status.nodes.iter_mut()).for_each(|node| node.block_height = 0);
        }
        status
    }
}

/// Starts a cluster whose node 1 has a stale status until the flag is cleared.
async fn start_with_stale_status() -> (Cluster, Arc<AtomicBool>) {
    let is_status_stale = Arc::new(AtomicBool::new(true));
    let cluster = Cluster::start_with(|index, _, hooks| {
        let is_status_stale = is_status_stale.clone();
        if index == 1 {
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
    let (cluster, is_status_stale) = start_with_stale_status().await;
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

/// The other nodes' signatures are the control.
#[tokio::test]
async fn update_is_not_signed_on_a_status_that_predates_the_execution() {
    let (cluster, _) = start_with_stale_status().await;
    let mut observer = cluster.connect(1, get_bank_key(1)).await;
    for (sequence, bank) in [(1, BankId(2)), (2, BankId(3))] {
        let command = (cluster.spec).sign_command(sequence, AdminAction::SuspendBank { bank });
        let mut operator = cluster
            .connect(1, derive_test_key(command.submitter()))
            .await;
        operator.submit(command).await.unwrap();
    }
    let query = NodeQuery::Updates {
        after_sequence: 0,
        includes_pending: true,
    };
    let mut control = cluster.connect(0, get_bank_key(1)).await;
    wait_until("node 0 has signed both updates", async || {
        matches!(control.query(query.clone()).await, Ok(Answer::Updates(it)) if it.len() == 2)
    })
    .await;
    let Ok(Answer::Updates(updates)) = observer.query(query).await else {
        panic!("node 1 refuses the query");
    };
    let mut replies = updates
        .iter()
        .flat_map(|it| &it.receipt)
        .flat_map(|it| &it.replies);
    assert!(replies.all(|reply| reply.node != NodeId(1)));
}

/// The current status is the control.
#[tokio::test]
async fn evidence_is_neither_served_nor_attested_on_a_status_that_predates_the_execution() {
    let (cluster, is_status_stale) = start_with_stale_status().await;
    let view = View(0);
    let queries = [
        NodeQuery::Evidence { first_view: view },
        NodeQuery::Attestation { view },
    ];
    let wait_for_attestation = async |index| {
        let mut bank = cluster.connect(index, get_bank_key(1)).await;
        wait_until("the node attests the evidence", async || {
            let _ = cluster
                .connect(0, get_node_key(0))
                .await
                .query(NodeQuery::Handover)
                .await;
            bank.query(queries[1].clone()).await.is_ok()
        })
        .await;
    };
    wait_for_attestation(2).await;
    // The receipt shows that node 1 has executed the block of the evidence.
    let mut bank = cluster.connect(1, get_bank_key(1)).await;
    bank.submit(cluster.sign_transfer(1, 2)).await.unwrap();
    for query in queries.clone() {
        assert_eq!(bank.query(query).await.unwrap_err(), Refusal::NotReady);
    }
    is_status_stale.store(false, Ordering::Relaxed);
    wait_for_attestation(1).await;
}
