//! Unordered queries to one node. Its answer is a claim, which nothing proves.

use std::sync::Arc;

use dimora_dispatch::NodeFailure;
use dimora_types::{
    Answer, Attestation, ClusterUpdate, Evidence, LinkStatus, NodeId, NodeQuery, ReplicaStatus,
    Signed, Timestamp, View,
};
use tokio::sync::oneshot;

use crate::client::Client;

impl Client {
    /// Returns what `node` says about itself and the cluster. Nothing proves it.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_status(&self, node: NodeId) -> Result<ReplicaStatus, NodeFailure> {
        self.query_status(node, NodeQuery::Status).await
    }

    /// Like [`Self::get_status`], with a problem until `node` has checked all of its stored history.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_history_status(&self, node: NodeId) -> Result<ReplicaStatus, NodeFailure> {
        self.query_status(node, NodeQuery::HistoryStatus).await
    }

    /// Returns what `node` claims about its links to the peers that it is connected to.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_links(&self, node: NodeId) -> Result<Vec<LinkStatus>, NodeFailure> {
        match self.query_node(node, NodeQuery::Links).await? {
            Answer::Links(links) => Ok(links),
            _ => Err(build_answer_failure()),
        }
    }

    /// Returns the nodes that are barred from leading the master, as `node` claims.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_barred_nodes(&self, node: NodeId) -> Result<Vec<NodeId>, NodeFailure> {
        match self.query_node(node, NodeQuery::BarredNodes).await? {
            Answer::BarredNodes(nodes) => Ok(nodes),
            _ => Err(build_answer_failure()),
        }
    }

    /// Returns a page of the unverified updates that `node` has after `after_sequence`.
    pub(crate) async fn get_updates(
        &self,
        node: NodeId,
        after_sequence: u64,
    ) -> Result<Vec<ClusterUpdate>, NodeFailure> {
        let query = NodeQuery::Updates {
            after_sequence,
            includes_pending: false,
        };
        match self.query_node(node, query).await? {
            Answer::Updates(updates) => Ok(updates),
            _ => Err(build_answer_failure()),
        }
    }

    async fn query_status(
        &self,
        node: NodeId,
        query: NodeQuery,
    ) -> Result<ReplicaStatus, NodeFailure> {
        match self.query_node(node, query).await? {
            Answer::Status(status) => Ok(*status),
            _ => Err(build_answer_failure()),
        }
    }

    /// Returns a page of `node`'s evidence from `first_view` on, which is empty after the last.
    /// The caller verifies each item, and asks f+1 nodes, since one can omit an item.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_evidence(
        &self,
        node: NodeId,
        first_view: View,
    ) -> Result<Vec<Evidence>, NodeFailure> {
        match self
            .query_node(node, NodeQuery::Evidence { first_view })
            .await?
        {
            Answer::Evidence(items) => Ok(items),
            _ => Err(build_answer_failure()),
        }
    }

    /// Returns `node`'s attestation of the evidence of `view`, which the caller verifies.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_attestation(
        &self,
        node: NodeId,
        view: View,
    ) -> Result<Arc<Signed<Attestation>>, NodeFailure> {
        match self
            .query_node(node, NodeQuery::Attestation { view })
            .await?
        {
            Answer::Attestation(attestation) => Ok(attestation),
            _ => Err(build_answer_failure()),
        }
    }

    /// Returns the time of the first block after `view`, as `node` claims it.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_takeover_time(
        &self,
        node: NodeId,
        view: View,
    ) -> Result<Timestamp, NodeFailure> {
        match self
            .query_node(node, NodeQuery::TakeoverTime { view })
            .await?
        {
            Answer::TakeoverTime(time) => Ok(time),
            _ => Err(build_answer_failure()),
        }
    }

    /// Asks `node` to resign if it is the master's primary. The client must have that node's key.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn request_handover(&self, node: NodeId) -> Result<(), NodeFailure> {
        match self.query_node(node, NodeQuery::Handover).await? {
            Answer::Handover => Ok(()),
            _ => Err(build_answer_failure()),
        }
    }

    pub(crate) async fn query_node(
        &self,
        node: NodeId,
        query: NodeQuery,
    ) -> Result<Answer, NodeFailure> {
        let (sender, receiver) = oneshot::channel();
        let callback = Box::new(move |result| drop(sender.send(result)));
        self.session().send_query(node, query, callback);
        receiver
            .await
            .map_err(|_| NodeFailure::Unreachable("the client is closed".to_owned()))?
    }
}

pub(crate) fn build_answer_failure() -> NodeFailure {
    NodeFailure::Misbehaving("the answer does not fit the query".to_owned())
}
