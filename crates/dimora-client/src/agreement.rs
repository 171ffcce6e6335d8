//! Unordered queries about immutable data, whose answer counts once f+1 nodes give it.
//!
//! Invariant: an answer counts only while the key under which it arrived is its node's current key.
//! At most f nodes are hostile at a time, so the answers of successive ones must not add up.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_dispatch::{NodeFailure, NodeFailures, find_most_common};
use dimora_types::{Answer, NodeId, NodeQuery, PublicKey, Refusal, Timestamp};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::Client;
use crate::cursor::AccountId;
use crate::error::ClientError;
use crate::node_queries::build_answer_failure;

/// The delay before a node that failed is asked again. It doubles with each attempt.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The growth of the time before f more nodes are asked. Slow answers mostly come from busy nodes
/// or a slow link, which further copies delay further.
const WIDENING_DELAY_FACTOR: u32 = 4;

/// Answers share a slow link unequally, so the last one gets this multiple of the time of the first.
const LINK_TIME_FACTOR: u32 = 3;
const MAX_POSTPONEMENT: Duration = Duration::from_secs(60);

/// Answers show no progress until their first TLS records are complete, which takes 13 nodes this long at 1 Mbit/s.
const MAX_FIRST_RECORD_TIME: Duration = Duration::from_secs(2);

/// When a query ends with [`Refusal::Pruned`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PruningQuorum {
    /// Once the remaining nodes cannot agree on an answer.
    Conclusive,
    /// Once f+1 nodes have pruned the data, although f+1 others may hold it.
    Weak,
}

struct Attempt<T> {
    node: NodeId,
    key: Option<PublicKey>,
    delay: Option<Duration>,
    result: Result<T, NodeFailure>,
}

/// One query to several nodes. A node whose failure can pass is asked again.
struct QueryRound<'a, T> {
    client: &'a Client,
    query: NodeQuery,
    extract: fn(Answer) -> Option<T>,
    /// The nodes to ask next, each with the delay before that.
    candidates: VecDeque<(NodeId, Option<Duration>)>,
    attempts: FuturesUnordered<BoxFuture<'a, Attempt<T>>>,
    /// The node of each attempt in progress, with its download time at the start of the attempt.
    start_download_times: Vec<(NodeId, Duration)>,
    /// For how long f+1 answers have been arriving. One of them is a correct node's, so the link is the cause.
    link_time: Duration,
    answers: Vec<(NodeId, Option<PublicKey>, T)>,
    failures: NodeFailures,
}

impl<'a, T: Send + 'a> QueryRound<'a, T> {
    fn new(client: &'a Client, query: NodeQuery, extract: fn(Answer) -> Option<T>) -> Self {
        let session = client.session();
        let ranking = session.inspect(|dispatcher, now| dispatcher.rank_query_nodes(now));
        Self {
            client,
            query,
            extract,
            candidates: ranking.into_iter().map(|node| (node, None)).collect(),
            attempts: FuturesUnordered::new(),
            start_download_times: Vec::new(),
            link_time: Duration::ZERO,
            answers: Vec::new(),
            failures: NodeFailures::default(),
        }
    }

    /// Asks further nodes until `attempt_count` attempts are in progress.
    fn start_attempts(&mut self, attempt_count: usize) {
        while self.attempts.len() < attempt_count
            && let Some((node, delay)) = self.candidates.pop_front()
        {
            let (client, query, extract) = (self.client, self.query.clone(), self.extract);
            let attempt = async move {
                if let Some(delay) = delay {
                    sleep(delay).await;
                }
                let key = client.cluster().committee().get_key(node).copied();
                let result = client.query_node(node, query).await;
                Attempt {
                    node,
                    key,
                    delay,
                    result: result.and_then(|it| extract(it).ok_or_else(build_answer_failure)),
                }
            };
            self.attempts.push(attempt.boxed());
            let session = self.client.session();
            let download_time = session.inspect(|dispatcher, _| dispatcher.get_download_time(node));
            self.start_download_times.push((node, download_time));
        }
    }

    fn update_link_time(&mut self) {
        let mut times: Vec<_> = self.client.session().inspect(|dispatcher, _| {
            let attempts = self.start_download_times.iter();
            let times = attempts.map(|(node, start)| dispatcher.get_download_time(*node) - *start);
            times.collect()
        });
        times.sort();
        let weak_quorum = self.client.cluster().committee().weak_quorum();
        let link_time = times.into_iter().nth_back(weak_quorum - 1);
        self.link_time = self.link_time.max(link_time.unwrap_or_default());
    }

    fn postpone(&self, deadline: Instant) -> Instant {
        deadline + (LINK_TIME_FACTOR * self.link_time).min(MAX_POSTPONEMENT)
    }

    /// Records the next result. Returns false if none has arrived by `deadline`, which a slow link postpones.
    async fn receive_result(&mut self, deadline: Instant) -> bool {
        let attempt = loop {
            let result = timeout_at(self.postpone(deadline), self.attempts.next()).await;
            self.update_link_time();
            match result {
                Ok(Some(attempt)) => break attempt,
                Err(_) if Instant::now() < self.postpone(deadline) => {}
                _ => return false,
            }
        };
        let node = attempt.node;
        self.start_download_times
            .retain(|(other, _)| *other != node);
        self.failures.0.retain(|(other, _)| *other != node);
        match attempt.result {
            Ok(answer) => self.answers.push((node, attempt.key, answer)),
            Err(failure) => {
                if extract_final_refusal(&failure).is_none() {
                    let delay = attempt.delay.map_or(INITIAL_RETRY_DELAY, |delay| 2 * delay);
                    (self.candidates).push_back((node, Some(delay.min(MAX_RETRY_DELAY))));
                }
                self.failures.0.push((node, failure));
            }
        }
        let cluster = self.client.cluster();
        let replaced = (self.answers).extract_if(.., |(node, key, _)| {
            cluster.committee().get_key(*node) != key.as_ref()
        });
        (self.candidates).extend(replaced.map(|(node, ..)| (node, None)));
        true
    }

    /// Returns the number of nodes that can still answer.
    fn count_open_nodes(&self) -> usize {
        self.attempts.len() + self.candidates.len()
    }

    fn count_pruned_nodes(&self) -> usize {
        let is_pruned = |(_, it): &&_| *it == NodeFailure::Refused(Refusal::Pruned);
        self.failures.0.iter().filter(is_pruned).count()
    }

    /// Returns the most common refusal that a retry does not remove.
    fn find_final_refusal(&self) -> Option<Refusal> {
        let failures = self.failures.0.iter();
        let refusals = failures.filter_map(|(_, failure)| extract_final_refusal(failure));
        find_most_common(&refusals.cloned().collect::<Vec<_>>())
    }

    fn into_error(self) -> ClientError {
        let (open_count, refusal) = (self.count_open_nodes(), self.find_final_refusal());
        let (timeout, failures) = (self.client.timeout(), self.failures);
        match (open_count, refusal) {
            (0, Some(refusal)) => ClientError::Refused(refusal),
            (0, None) => ClientError::NoQuorum { failures },
            _ => ClientError::Timeout { timeout, failures },
        }
    }
}

impl Client {
    /// Returns the answer that f+1 nodes send alike, so that one of them is correct.
    ///
    /// It asks only as many nodes as could complete the agreement, and f more after the resend
    /// delay. A node that is behind is asked again.
    pub(crate) async fn fetch_agreed_answer<T: PartialEq + Send>(
        &self,
        query: NodeQuery,
        extract: fn(Answer) -> Option<T>,
        pruning_quorum: PruningQuorum,
        deadline: Instant,
    ) -> Result<T, ClientError> {
        let weak_quorum = self.cluster().committee().weak_quorum();
        let mut round = QueryRound::new(self, query, extract);
        let round_trip = (self.session()).inspect(|dispatcher, _| dispatcher.get_min_round_trip());
        let last_link_time = &self.session().last_link_time;
        let first_record_time =
            (LINK_TIME_FACTOR * last_link_time.load()).min(MAX_FIRST_RECORD_TIME);
        let (mut spare_count, mut widening_delay) = (0, self.resend_delay());
        let mut widen_at = Instant::now() + round_trip + first_record_time + widening_delay;
        loop {
            let answers = || round.answers.iter().map(|(.., answer)| answer);
            let counts = answers().map(|answer| answers().filter(|it| *it == answer).count());
            let (match_count, index) = counts.zip(0..).max().unwrap_or_default();
            if match_count >= weak_quorum {
                last_link_time.store(round.link_time);
                return Ok(round.answers.swap_remove(index).2);
            }
            if pruning_quorum == PruningQuorum::Weak && round.count_pruned_nodes() >= weak_quorum {
                return Err(ClientError::Refused(Refusal::Pruned));
            }
            if match_count + round.count_open_nodes() < weak_quorum
                && let Some(refusal) = round.find_final_refusal()
            {
                return Err(ClientError::Refused(refusal));
            }
            round.start_attempts(weak_quorum + spare_count - match_count);
            if !round.receive_result(widen_at.min(deadline)).await {
                if round.count_open_nodes() == 0 || Instant::now() >= round.postpone(deadline) {
                    return Err(round.into_error());
                }
                spare_count += weak_quorum - 1;
                widening_delay *= WIDENING_DELAY_FACTOR;
                widen_at += widening_delay;
            }
        }
    }

    /// Returns the greatest value that f+1 answers reach. It waits for 2f+1, so that hostile nodes cannot
    /// choose the result, but only for the resend delay once it has f+1.
    pub(crate) async fn fetch_reached_value<T: Ord + Send>(
        &self,
        query: NodeQuery,
        extract: fn(Answer) -> Option<T>,
    ) -> Result<T, ClientError> {
        let cluster = self.cluster();
        let (quorum, weak_quorum) = (
            cluster.committee().quorum(),
            cluster.committee().weak_quorum(),
        );
        let started_at = Instant::now();
        let mut round = QueryRound::new(self, query, extract);
        while round.answers.len() < quorum {
            if round.answers.len() + round.count_open_nodes() < weak_quorum
                && let Some(refusal) = round.find_final_refusal()
            {
                return Err(ClientError::Refused(refusal));
            }
            round.start_attempts(usize::MAX);
            let has_result = round.answers.len() >= weak_quorum;
            let timeout = if has_result {
                self.resend_delay()
            } else {
                self.timeout()
            };
            if !round.receive_result(started_at + timeout).await {
                match has_result {
                    true => break,
                    false => return Err(round.into_error()),
                }
            }
        }
        let mut values: Vec<_> = round.answers.into_iter().map(|(.., value)| value).collect();
        values.sort();
        Ok(values.swap_remove(values.len() - weak_quorum))
    }

    /// Returns true if f+1 nodes know that the entry at `index` is before `time`, and false once 2f+1
    /// do not.
    pub(crate) async fn is_entry_before(
        &self,
        account: &AccountId,
        index: u64,
        time: Timestamp,
    ) -> Result<bool, ClientError> {
        let cluster = self.cluster();
        let committee = cluster.committee();
        let deadline = Instant::now() + self.timeout();
        let mut round = self.query_entry_time(account, index);
        loop {
            let bounds = round.answers.iter().map(|(.., bound)| *bound);
            let match_count = bounds.filter(|bound| *bound < time).count();
            if match_count >= committee.weak_quorum() {
                return Ok(true);
            }
            if round.answers.len() - match_count + round.count_pruned_nodes() >= committee.quorum()
            {
                return Ok(false);
            }
            round.start_attempts(usize::MAX);
            if !round.receive_result(deadline).await {
                return Err(round.into_error());
            }
        }
    }

    /// Returns a time that f+1 nodes know to be after the entry at `index`. A hostile node can make it
    /// late, and a node that was restored from a snapshot may know none.
    pub(crate) async fn fetch_time_after_entry(
        &self,
        account: &AccountId,
        index: u64,
    ) -> Option<Timestamp> {
        let deadline = self.compute_hint_deadline();
        let mut round = self.query_entry_time(account, index);
        while round.answers.len() < self.cluster().committee().weak_quorum() {
            round.start_attempts(usize::MAX);
            round.receive_result(deadline).await.then_some(())?;
        }
        let bound = round.answers.iter().map(|(.., bound)| *bound).max()?;
        Some(bound.saturating_add(Duration::from_millis(1)))
    }

    /// Returns the deadline for an answer that only makes an error more precise.
    pub(crate) fn compute_hint_deadline(&self) -> Instant {
        Instant::now() + (self.resend_delay() * WIDENING_DELAY_FACTOR).min(self.timeout())
    }

    fn query_entry_time(&self, account: &AccountId, index: u64) -> QueryRound<'_, Timestamp> {
        let query = NodeQuery::EntryTime {
            bank: account.bank,
            currency: account.currency,
            sequence: index + 1,
        };
        QueryRound::new(self, query, |answer| match answer {
            Answer::EntryTime(bound) => Some(bound),
            _ => None,
        })
    }
}

fn extract_final_refusal(failure: &NodeFailure) -> Option<&Refusal> {
    match failure {
        NodeFailure::Refused(refusal) if !refusal.is_transient() => Some(refusal),
        _ => None,
    }
}
