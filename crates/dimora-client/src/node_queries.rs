//! Unordered queries: one node's claims, and immutable data on which f+1 nodes agree.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    AccountEntry, Answer, Attestation, Currency, Evidence, HistoryRange, NodeId, NodeQuery,
    Refusal, ReplicaStatus, Signed, Timestamp, View,
};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::Client;
use crate::error::{ClientError, NodeFailure, NodeFailures};

/// The delay before a node that failed is asked again. It doubles with each attempt.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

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

    pub(crate) async fn query_history(
        &self,
        node: NodeId,
        range: HistoryRange,
    ) -> Result<Vec<AccountEntry>, NodeFailure> {
        match self.query_node(node, NodeQuery::History(range)).await? {
            Answer::History(entries) => Ok(entries),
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
    ///
    /// It asks only as many nodes as could complete the agreement, and f more after the resend
    /// delay. A node that is behind is asked again.
    pub(crate) async fn fetch_agreed_entries(
        &self,
        range: HistoryRange,
    ) -> Result<Vec<AccountEntry>, ClientError> {
        let weak_quorum = self.cluster().committee().weak_quorum();
        let ranking = self
            .session()
            .inspect(|dispatcher, now| dispatcher.rank_query_nodes(now));
        let mut candidates: VecDeque<_> = ranking.iter().map(|&node| (node, None)).collect();
        let mut attempts = FuturesUnordered::new();
        let mut answers: Vec<Vec<AccountEntry>> = Vec::new();
        let mut failures = NodeFailures::default();
        let (mut match_count, mut spare_count) = (0, 0);
        let deadline = Instant::now() + self.timeout();
        let mut widen_at = Instant::now() + self.resend_delay();
        loop {
            while match_count + attempts.len() < weak_quorum + spare_count
                && let Some((node, delay)) = candidates.pop_front()
            {
                attempts.push(async move {
                    if let Some(delay) = delay {
                        sleep(delay).await;
                    }
                    (node, delay, self.query_history(node, range).await)
                });
            }
            match timeout_at(widen_at.min(deadline), attempts.next()).await {
                Ok(Some((node, _, Ok(entries)))) => {
                    failures.0.retain(|(other, _)| *other != node);
                    let count = 1 + answers.iter().filter(|other| **other == entries).count();
                    if count >= weak_quorum {
                        return Ok(entries);
                    }
                    match_count = match_count.max(count);
                    answers.push(entries);
                }
                Ok(Some((node, delay, Err(failure)))) => {
                    let is_final = matches!(&failure, NodeFailure::Refused(r) if !r.is_transient());
                    if !is_final {
                        let delay = delay.map_or(INITIAL_RETRY_DELAY, |delay| 2 * delay);
                        candidates.push_back((node, Some(delay.min(MAX_RETRY_DELAY))));
                    }
                    failures.0.retain(|(other, _)| *other != node);
                    failures.0.push((node, failure));
                    let open_count = match_count + attempts.len() + candidates.len();
                    if let Some(refusal) = find_final_refusal(&failures)
                        && open_count < weak_quorum
                    {
                        return Err(ClientError::Refused(refusal));
                    }
                }
                Ok(None) => return Err(ClientError::NoQuorum { failures }),
                Err(_) if Instant::now() >= deadline => {
                    return Err(ClientError::Timeout {
                        timeout: self.timeout(),
                        failures,
                    });
                }
                Err(_) => {
                    spare_count += weak_quorum - 1;
                    widen_at += self.resend_delay();
                }
            }
        }
    }
}

/// Returns the most common refusal that a retry does not remove.
fn find_final_refusal(failures: &NodeFailures) -> Option<Refusal> {
    let refusals: Vec<_> = failures
        .0
        .iter()
        .filter_map(|(_, failure)| match failure {
            NodeFailure::Refused(refusal) if !refusal.is_transient() => Some(refusal.clone()),
            _ => None,
        })
        .collect();
    crate::error::find_most_common(&refusals)
}

pub(crate) fn build_answer_failure() -> NodeFailure {
    NodeFailure::Misbehaving("the answer does not fit the query".to_owned())
}
