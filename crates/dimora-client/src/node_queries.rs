//! Unordered queries: one node's claims, and immutable data on which f+1 nodes agree.

use dimora_dispatch::{ClientError, NodeFailure, NodeFailures};
use dimora_types::{
    AccountEntry, Answer, ClusterFile, Currency, Evidence, HistoryRange, NodeId, NodeQuery,
    Refusal, ReplicaStatus, Timestamp, View,
};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;

use crate::client::Client;
use crate::hedged_query::HedgedQuery;

impl Client {
    /// Returns what `node` says about itself and the cluster. Nothing proves it.
    ///
    /// # Panics
    /// If the cluster has no such node.
    pub async fn get_status(&self, node: NodeId) -> Result<ReplicaStatus, NodeFailure> {
        match self.query_node(node, NodeQuery::Status).await? {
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
        self.session()
            .update(|dispatcher, now| dispatcher.query(node, query, callback, now));
        receiver
            .await
            .map_err(|_| NodeFailure::Unreachable("the client is closed".to_owned()))?
    }

    /// Succeeds if f+1 nodes know that this bank's entry `sequence` is before `time`.
    pub(crate) async fn check_entry_before(
        &self,
        currency: Currency,
        sequence: u64,
        time: Timestamp,
    ) -> Result<(), ClientError> {
        let (bank, cluster) = (self.bank()?, self.cluster());
        let (committee, query) = (
            cluster.committee(),
            NodeQuery::EntryTime {
                bank,
                currency,
                sequence,
            },
        );
        let ask_node = |node| {
            self.query_node(node, query.clone())
                .map(move |result| (node, result))
        };
        let mut answers: FuturesUnordered<_> = committee.nodes().map(ask_node).collect();
        let (mut match_count, mut denial_count, mut failures) = (0, 0, NodeFailures::default());
        let mut bounds = Vec::new();
        while let Some((node, result)) = answers.next().await {
            if let Ok(Answer::EntryTime(bound)) = result {
                bounds.push(bound);
            }
            match result {
                Ok(Answer::EntryTime(bound)) if bound < time => match_count += 1,
                Ok(_) | Err(NodeFailure::Refused(Refusal::Pruned)) => denial_count += 1,
                Err(failure) => failures.0.push((node, failure)),
            }
            if match_count >= committee.weak_quorum() {
                return Ok(());
            }
            if denial_count >= committee.quorum() {
                if bounds.len() < committee.quorum() {
                    return Err(ClientError::Refused(Refusal::Pruned));
                }
                // f+1 nodes accept any later time, and a correct node's bound is at least this one.
                bounds.sort_unstable();
                return Err(ClientError::PeriodPruned {
                    last_sequence: sequence,
                    oldest_time: Timestamp(bounds[committee.weak_quorum() - 1].0 + 1),
                });
            }
        }
        // The nodes that did not answer could still complete the agreement.
        Err(ClientError::Timeout {
            timeout: self.timeout(),
            failures,
        })
    }

    /// Returns the entries that f+1 nodes send alike, so that one of them is correct.
    pub async fn fetch_agreed_entries(
        &self,
        range: HistoryRange,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        self.fetch_agreed_answer(NodeQuery::History(range), |answer| match answer {
            Answer::History(entries) => Some(entries),
            _ => None,
        })
        .await
    }

    /// Returns the value that f+1 nodes send. `extract` returns `None` if an answer does not fit `query`.
    ///
    /// At most f nodes are hostile at a time, so the replacement of a node's key discards all answers
    /// and restarts the query with a new timeout.
    pub(crate) async fn fetch_agreed_answer<T: PartialEq>(
        &self,
        query: NodeQuery,
        extract: fn(Answer) -> Option<T>,
    ) -> Result<T, ClientError> {
        loop {
            let cluster = self.cluster();
            let is_key_replaced = |current: &ClusterFile| {
                let keys = current.nodes().iter().map(|node| node.public_key);
                keys.ne(cluster.nodes().iter().map(|node| node.public_key))
            };
            tokio::select! {
                biased;
                () = self.session().context.wait_for_cluster(is_key_replaced) => {}
                result = self.collect_matching_answers(&query, extract) => return result,
            }
        }
    }

    async fn collect_matching_answers<T: PartialEq>(
        &self,
        query: &NodeQuery,
        extract: fn(Answer) -> Option<T>,
    ) -> Result<T, ClientError> {
        let weak_quorum = self.cluster().committee().weak_quorum();
        let mut hedged_query = HedgedQuery::new(self, |node| {
            (self.query_node(node, query.clone()))
                .map(move |answer| extract(answer?).ok_or_else(build_answer_failure))
        });
        let (mut values, mut max_match_count) = (Vec::new(), 0);
        loop {
            let value = hedged_query
                .receive_answer(weak_quorum - max_match_count)
                .await?;
            let match_count = 1 + values.iter().filter(|other| **other == value).count();
            if match_count >= weak_quorum {
                return Ok(value);
            }
            max_match_count = max_match_count.max(match_count);
            values.push(value);
        }
    }
}

pub(crate) fn build_answer_failure() -> NodeFailure {
    NodeFailure::Misbehaving("the answer does not fit the query".to_owned())
}
