//! Unordered queries to one named node. They are never resent: the caller asks other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use dimora_types::{Answer, ClientMessage, NodeId, NodeQuery, Refusal};

use super::health::ConnectionState;
use super::{AnswerCallback, Dispatcher, Effect};
use crate::error::NodeFailure;

/// The limit on unanswered queries. Further ones fail at once.
pub const MAX_QUERY_COUNT: usize = 4096;

/// For this long after a late answer, a node is asked for history only when the others do not suffice.
const SLOW_QUERY_DEMOTION: Duration = Duration::from_secs(600);

pub(super) struct PendingQuery {
    pub node: NodeId,
    sent_at: Duration,
    is_long_poll: bool,
    callback: AnswerCallback,
}

#[derive(Default)]
pub(crate) struct QueryTable {
    pending: BTreeMap<u64, PendingQuery>,
    next_id: u64,
}

impl Dispatcher {
    /// Returns every node, with those first that answer queries in time, then those that are
    /// connected, then those that have not failed, and then the nearest. One that has never answered
    /// counts as the nearest, so that it is measured.
    pub fn rank_query_nodes(&self, now: Duration) -> Vec<NodeId> {
        let mut ranking = self.failover.ranking().to_vec();
        ranking.sort_by_cached_key(|node| {
            let health = self.pool.health(*node);
            let oldest_query = self
                .queries
                .pending
                .values()
                .find(|query| query.node == *node && !query.is_long_poll);
            (
                now < health.slow_query_until
                    || oldest_query.is_some_and(|it| self.is_late(it, now)),
                health.connection != ConnectionState::Open,
                health.failed_at().is_some(),
                health.min_query_latency,
            )
        });
        ranking
    }

    fn is_late(&self, query: &PendingQuery, now: Duration) -> bool {
        !query.is_long_poll && now.saturating_sub(query.sent_at) >= self.config.resend_delay
    }

    /// A node that has held a query cannot regain its rank by answering, refusing or disconnecting.
    fn complete_query(
        &mut self,
        query: PendingQuery,
        result: Result<Answer, NodeFailure>,
        now: Duration,
    ) {
        if self.is_late(&query, now) {
            self.pool.health_mut(query.node).slow_query_until = now + SLOW_QUERY_DEMOTION;
        }
        if !query.is_long_poll {
            let (health, latency) = (self.pool.health_mut(query.node), now - query.sent_at);
            health.min_query_latency =
                Some(latency.min(health.min_query_latency.unwrap_or(latency)));
        }
        self.pool.release(query.node);
        self.pool
            .effects
            .push(Effect::Answer(query.callback, result));
    }

    pub fn query(
        &mut self,
        node: NodeId,
        query: NodeQuery,
        callback: AnswerCallback,
        now: Duration,
    ) {
        let health = self.pool.health(node);
        let is_backing_off = health.connection == ConnectionState::Closed && health.is_blocked(now);
        let failure = match health.get_failure(now) {
            Some(failure) if is_backing_off => failure.clone(),
            _ if self.queries.pending.len() >= MAX_QUERY_COUNT => {
                NodeFailure::Refused(Refusal::Overloaded)
            }
            _ => {
                let id = self.queries.next_id;
                self.queries.next_id += 1;
                self.queries.pending.insert(
                    id,
                    PendingQuery {
                        node,
                        sent_at: now,
                        is_long_poll: query.is_long_poll(),
                        callback,
                    },
                );
                return self
                    .pool
                    .send(node, ClientMessage::Query { id, query }, now);
            }
        };
        self.pool
            .effects
            .push(Effect::Answer(callback, Err(failure)));
    }

    pub(crate) fn handle_answer(
        &mut self,
        node: NodeId,
        id: u64,
        result: Result<Answer, Refusal>,
        now: Duration,
    ) {
        if self
            .queries
            .pending
            .get(&id)
            .is_some_and(|query| query.node == node)
            && let Some(query) = self.queries.pending.remove(&id)
        {
            self.complete_query(query, result.map_err(NodeFailure::Refused), now);
        }
    }

    pub(super) fn expire_queries(&mut self, now: Duration) {
        let timeout = self.config.timeout;
        if !self.queries.pending.is_empty() {
            let failure = NodeFailure::Unreachable(format!("no answer within {timeout:?}"));
            self.fail_queries(
                |query| now.saturating_sub(query.sent_at) >= timeout,
                &failure,
                now,
            );
        }
    }

    pub(super) fn fail_queries(
        &mut self,
        is_selected: impl Fn(&PendingQuery) -> bool,
        failure: &NodeFailure,
        now: Duration,
    ) {
        let selected = self
            .queries
            .pending
            .extract_if(.., |_, query| is_selected(query));
        for (_, query) in selected.collect::<Vec<_>>() {
            self.complete_query(query, Err(failure.clone()), now);
        }
    }
}
