//! Unordered queries to one named node. They are never resent: the caller asks other nodes.

use std::time::Duration;

use dimora_types::{Answer, ClientMessage, NodeId, NodeQuery, Refusal};

use crate::dispatcher::Dispatcher;
use crate::effect::{CallId, Effect};
use crate::error::NodeFailure;
use crate::health::ConnectionState;
use crate::pending::PendingQuery;

/// The limit on unanswered queries. Further ones fail at once.
pub const MAX_QUERY_COUNT: usize = 4096;

/// A node's queries do not age while its answers arrive at this rate: 1 Mbit/s that 10 connections share.
const MIN_ANSWER_BYTES_PER_S: f64 = 12_500.0;
/// A query ends this long after its timeout at the latest. It is what f+1 of the largest answers can need.
const MAX_RENEWAL: Duration = Duration::from_secs(60);

/// For this long after a late answer, a node is asked for history only when the others do not suffice.
const SLOW_QUERY_DEMOTION: Duration = Duration::from_secs(600);

impl Dispatcher {
    /// Returns every node, with those first that answer queries in time, then those that are
    /// connected, and then those that have not failed.
    pub fn rank_query_nodes(&self, now: Duration) -> Vec<NodeId> {
        let mut ranking = self.router.ranking().to_vec();
        ranking.sort_by_cached_key(|node| {
            let health = self.router.health(*node);
            let oldest_query = (self.queries.values())
                .filter(|query| query.node == *node)
                .min_by_key(|query| query.sent_at + query.max_wait);
            (
                now < health.slow_query_until
                    || oldest_query.is_some_and(|it| self.is_late(it, now)),
                health.connection != ConnectionState::Open,
                health.failed_at().is_some(),
            )
        });
        ranking
    }

    fn is_late(&self, query: &PendingQuery, now: Duration) -> bool {
        now.saturating_sub(query.sent_at) >= query.max_wait + self.config.resend_delay
    }

    /// A node that has held a query cannot regain its rank by answering, refusing or disconnecting.
    fn complete_query(
        &mut self,
        query: PendingQuery,
        result: Result<Answer, NodeFailure>,
        now: Duration,
    ) {
        if self.is_late(&query, now) {
            self.router.health_mut(query.node).slow_query_until = now + SLOW_QUERY_DEMOTION;
        }
        self.router.release(query.node);
        self.router
            .effects
            .push_back(Effect::Answer(query.call, result));
    }

    /// Starts a query, which ends with one [`Effect::Answer`] for `call`, or with the shutdown.
    pub fn handle_query(&mut self, call: CallId, node: NodeId, query: NodeQuery, now: Duration) {
        let health = self.router.health(node);
        let is_backing_off = health.connection == ConnectionState::Closed && health.is_blocked(now);
        let failure = match health.get_failure(now) {
            Some(failure) if is_backing_off => failure.clone(),
            _ if self.queries.len() >= MAX_QUERY_COUNT => NodeFailure::Refused(Refusal::Overloaded),
            _ => {
                let id = self.allocate_sequence();
                let max_wait = match &query {
                    NodeQuery::NewEntries(poll) => Duration::from_millis(poll.max_wait_ms.into()),
                    _ => Duration::ZERO,
                };
                self.queries.insert(
                    id,
                    PendingQuery {
                        node,
                        sent_at: now,
                        start_download_time: self.get_download_time(node),
                        max_wait,
                        call,
                    },
                );
                return self
                    .router
                    .send(node, ClientMessage::Query { id, query }, now);
            }
        };
        self.router
            .effects
            .push_back(Effect::Answer(call, Err(failure)));
    }

    pub fn handle_answer(
        &mut self,
        node: NodeId,
        id: u64,
        result: Result<Answer, Refusal>,
        now: Duration,
    ) {
        self.router.health_mut(node).record_message(now);
        if self
            .queries
            .get(&id)
            .is_some_and(|query| query.node == node)
            && let Some(query) = self.queries.remove(&id)
        {
            self.complete_query(query, result.map_err(NodeFailure::Refused), now);
        }
    }

    /// `byte_count` bytes of a message that is too large to arrive at once have arrived from `node`.
    pub fn handle_download_progress(&mut self, node: NodeId, byte_count: usize, now: Duration) {
        let health = self.router.health_mut(node);
        let allowance = Duration::from_secs_f64(byte_count as f64 / MIN_ANSWER_BYTES_PER_S);
        health.download_time += allowance.min(now.saturating_sub(health.download_progress_at));
        health.download_progress_at = now;
        health.record_message(now);
        self.downloaded_bytes += byte_count;
    }

    /// Returns for how long in all large messages have been arriving from `node` at the minimum rate.
    pub fn get_download_time(&self, node: NodeId) -> Duration {
        self.router.health(node).download_time
    }

    /// Returns the bytes of the large messages of all nodes so far.
    pub fn get_downloaded_bytes(&self) -> usize {
        self.downloaded_bytes
    }

    /// Returns the round trip to the nearest node that has been connected, which no other node can lengthen.
    pub fn get_min_round_trip(&self) -> Duration {
        let nodes = self.router.ranking().iter();
        let round_trips = nodes.map(|node| self.router.health(*node).send_window.get_round_trip());
        round_trips
            .filter(|it| !it.is_zero())
            .min()
            .unwrap_or_default()
    }

    pub(crate) fn expire_queries(&mut self, now: Duration) {
        let timeout = self.config.timeout;
        if !self.queries.is_empty() {
            let failure = NodeFailure::Unreachable(format!("no answer within {timeout:?}"));
            let is_expired = |this: &Self, query: &PendingQuery| {
                let renewal = this.get_download_time(query.node) - query.start_download_time;
                now >= query.sent_at + timeout + renewal.min(MAX_RENEWAL)
            };
            self.fail_queries(is_expired, &failure, now);
        }
    }

    pub(crate) fn fail_queries(
        &mut self,
        is_selected: impl Fn(&Self, &PendingQuery) -> bool,
        failure: &NodeFailure,
        now: Duration,
    ) {
        let selected = (self.queries.iter()).filter(|(_, query)| is_selected(self, query));
        for id in selected.map(|(id, _)| *id).collect::<Vec<_>>() {
            if let Some(query) = self.queries.remove(&id) {
                self.complete_query(query, Err(failure.clone()), now);
            }
        }
    }
}
