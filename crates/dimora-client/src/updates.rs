//! Keeps the cluster file current.
//!
//! Every connection follows the node's updates, which arrive before the receipts that need them.
//! A node can withhold an update, but without former keys (see `forks`) can neither forge nor skip one. A short program hears only
//! from its entry node, so the first outcome waits until all nodes have been asked (T2).

use std::sync::Arc;
use std::time::Duration;

use dimora_dispatch::NodeFailures;
use dimora_types::{Receipt, SignedRequest};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Client;
use crate::error::ClientError;
use crate::forks::{
    build_timeout_error, compute_wait_timeout, probe_slow_nodes, wait_for_comparison,
};

/// Nodes need about a round trip to collect the signatures of an update's receipt.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Makes [`Self::cluster`] as current as one correct node's file, by asking at least f+1 nodes.
    pub async fn update_cluster(&self) -> Result<(), ClientError> {
        let result = (self.repeat_until_nodes_are_stable(|| self.ask_for_updates())).await;
        self.check_comparison()?;
        result?;
        // A correct node has answered, so no former key can continue the file any more.
        let context = &self.session().context;
        context.finish_comparison();
        // An error means that it is set already.
        let _ = context.first_update.set(());
        Ok(())
    }

    /// Fails with a timeout while [`Self::cluster`] has updates that may still turn out to be a fork.
    /// Such a file must be neither stored nor trusted.
    pub fn check_comparison(&self) -> Result<(), ClientError> {
        let context = &self.session().context;
        if context.has_uncompared_updates() {
            return Err(build_timeout_error(context, self.timeout()));
        }
        Ok(())
    }

    /// Runs `ask_nodes` again whenever a node's key or address has changed during it, since it may
    /// have failed at that node only for lack of the update. The result holds only if
    /// [`Self::check_comparison`] then succeeds.
    pub async fn repeat_until_nodes_are_stable<F: Future>(
        &self,
        ask_nodes: impl Fn() -> F,
    ) -> F::Output {
        loop {
            let context = &self.session().context;
            let (previous, previous_check) = (self.cluster(), context.check_fork());
            let result = ask_nodes().await;
            let deadline = Instant::now() + compute_wait_timeout(self.session());
            wait_for_comparison(self.session(), deadline).await;
            if context.has_uncompared_updates() {
                return result;
            }
            let cluster = self.cluster();
            if cluster.nodes() == previous.nodes() && context.check_fork() == previous_check {
                return result;
            }
            for node in cluster.committee().nodes() {
                if cluster.nodes()[node.index()] != previous.nodes()[node.index()] {
                    (self.session()).update(|dispatcher, _| dispatcher.handle_node_change(node));
                }
            }
        }
    }

    async fn ask_for_updates(&self) -> Result<(), ClientError> {
        let cluster = self.cluster();
        let committee = cluster.committee();
        // A node sends its updates before any answer.
        let ask_node = async |node| (node, self.get_status(node).await);
        let mut answers: FuturesUnordered<_> = committee.nodes().map(ask_node).collect();
        let (mut answer_count, mut failures) = (0, NodeFailures::default());
        while answer_count < committee.quorum()
            && let Some((node, result)) = answers.next().await
        {
            match result {
                Ok(_) => answer_count += 1,
                Err(failure) => failures.0.push((node, failure)),
            }
        }
        if answer_count < committee.weak_quorum() {
            return Err(failures.into_outage_error(committee.weak_quorum()).into());
        }
        Ok(())
    }

    /// Calls `callback` with a receipt that is valid under the updates of all nodes that answer.
    pub(crate) fn confirm_receipt(
        self,
        request: Arc<SignedRequest>,
        receipt: Receipt,
        callback: impl FnOnce(Result<Receipt, ClientError>) + Send + 'static,
    ) {
        self.session().runtime.clone().spawn(async move {
            let context = &self.session().context;
            let deadline = Instant::now() + self.timeout();
            // Hostile nodes cannot make it fail, but a bank's network may reach few nodes.
            let ask_nodes = async || self.update_cluster().await.unwrap_or_default();
            if !context.first_attempt.initialized() {
                context.first_attempt.get_or_init(ask_nodes).await;
            } else if let Ok(guard) = context.retry_lock.clone().try_lock_owned() {
                // Each attempt can take a timeout, so only the first one delays receipts.
                let client = self.clone();
                tokio::spawn(async move {
                    client.update_cluster().await.unwrap_or_default();
                    drop(guard);
                });
            }
            if !context.has_uncompared_updates()
                && let Err(error) = probe_slow_nodes(self.session()).await
            {
                return callback(Err(error));
            }
            wait_for_comparison(self.session(), deadline).await;
            if let Err(error) = self.check_comparison() {
                return callback(Err(error));
            }
            let (certificate, proof) = (receipt.certificate.clone(), receipt.proof.clone());
            match context.verify_receipts(certificate, vec![proof]) {
                Ok(_) => callback(Ok(receipt)),
                Err(_) => self.session().submit_request(request, Box::new(callback)),
            }
        });
    }

    /// Waits until [`Self::cluster`] has every update up to command `sequence`.
    pub async fn wait_for_update(&self, sequence: u64) -> Result<(), ClientError> {
        let mut failures = NodeFailures::default();
        let poll_nodes = async {
            loop {
                if let Err(ClientError::NoQuorum { failures: latest }) = self.update_cluster().await
                {
                    failures = latest;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let context = &self.session().context;
        let arrival = context.wait_for_cluster(|it| it.chain().last_sequence() >= sequence);
        tokio::select! {
            result = timeout(self.timeout(), arrival) => result,
            () = poll_nodes => Ok(()),
        }
        .map_err(|_| ClientError::Timeout {
            timeout: self.timeout(),
            failures,
        })
    }
}
