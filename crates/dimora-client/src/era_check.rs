//! Detects that a resumption has rolled back updates of the cluster file, which then cannot follow the era.

use std::ops::ControlFlow;

use dimora_dispatch::{NodeFailure, NodeFailures};
use dimora_transport::{Endpoint, UpdateSource};
use dimora_types::{ClusterFile, ClusterUpdate, EraSearch, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::client::Client;
use crate::error::ClientError;

impl Client {
    /// Fails with [`ClientError::Incompatible`] if f+1 nodes run in an era that [`Self::cluster`] cannot
    /// follow, because a resumption has rolled back some of its updates. Call [`Self::update_cluster`] first.
    pub async fn check_era(&self) -> Result<(), ClientError> {
        let cluster = self.cluster();
        let committee = cluster.committee();
        let ask_node = async |node| (node, self.find_conflicting_era(&cluster, node).await);
        let mut answers: FuturesUnordered<_> = committee.nodes().map(ask_node).collect();
        let (mut answer_count, mut failures) = (0, NodeFailures::default());
        let mut conflicts = NodeFailures::default();
        while answer_count < committee.quorum()
            && let Some((node, result)) = answers.next().await
        {
            match result {
                Ok(None) => answer_count += 1,
                Ok(Some(era)) => {
                    let cause = format!(
                        "it runs in era {era}, which lacks updates that this cluster file has; \
                         replace the file with the operators', and compare its digest"
                    );
                    conflicts.0.push((node, NodeFailure::Incompatible(cause)));
                }
                Err(failure) => failures.0.push((node, failure)),
            }
            if conflicts.0.len() >= committee.weak_quorum() {
                return Err(ClientError::Incompatible {
                    failures: conflicts,
                });
            }
        }
        if answer_count < committee.weak_quorum() {
            failures.0.append(&mut conflicts.0);
            return Err(failures.into_outage_error(committee.weak_quorum()).into());
        }
        Ok(())
    }

    /// Returns the number of an era that `node` claims to run in, and that does not continue `cluster`.
    async fn find_conflicting_era(
        &self,
        cluster: &ClusterFile,
        node: NodeId,
    ) -> Result<Option<u32>, NodeFailure> {
        let update = match self.find_unknown_era(cluster, node).await {
            // The era's later updates look invalid, and so end every connection that follows them.
            Err(failure @ NodeFailure::Misbehaving(_)) => {
                let search = async {
                    let endpoints = Endpoint::list_for_node(cluster, node);
                    let source = UpdateSource::connect(&self.session().dialer, &endpoints).await;
                    source.ok()?.find_unknown_era(cluster).await.ok()?
                };
                let update = timeout(self.timeout(), search).await;
                Some(update.ok().flatten().ok_or(failure)?)
            }
            result => result?,
        };
        let conflicting = update.filter(|it| cluster.extend(std::slice::from_ref(it)).is_err());
        Ok(conflicting.and_then(|it| Some(it.command.action.as_era_record()?.era)))
    }

    /// Like [`UpdateSource::find_unknown_era`], on the authenticated connection to `node`.
    async fn find_unknown_era(
        &self,
        cluster: &ClusterFile,
        node: NodeId,
    ) -> Result<Option<ClusterUpdate>, NodeFailure> {
        let Some(mut search) = EraSearch::new(cluster) else {
            return Ok(None);
        };
        loop {
            let page = self.get_updates(node, search.get_after_sequence()).await?;
            if let ControlFlow::Break(update) = search.add_page(page) {
                return Ok(update);
            }
        }
    }
}
