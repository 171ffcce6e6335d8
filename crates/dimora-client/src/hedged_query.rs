//! The one rule against lost answers to unordered queries.
//!
//! Only as many nodes are asked as could complete the result. f+1 more, of which one is correct, are
//! asked after each resend delay, and after an answer that brought the result no closer. A node that
//! fails is replaced at once, and is asked again last if a retry can help.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_dispatch::{ClientError, NodeFailure, NodeFailures, find_most_common};
use dimora_types::{NodeId, Refusal};
use futures::StreamExt as _;
use futures::future::{Join, Ready, join, ready};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::client::Client;

/// The delay before a node that failed is asked again. It doubles with each attempt.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Candidate {
    node: NodeId,
    ready_at: Instant,
    retry_delay: Duration,
}

/// Each node gives at most one answer.
pub(crate) struct HedgedQuery<Fetch, Attempt: Future> {
    fetch: Fetch,
    candidates: VecDeque<Candidate>,
    attempts: FuturesUnordered<Join<Ready<Candidate>, Attempt>>,
    failures: NodeFailures,
    weak_quorum: usize,
    previous_missing_count: usize,
    /// The attempts that run beside those that could complete the result.
    spare_count: usize,
    resend_delay: Duration,
    widen_at: Instant,
    timeout: Duration,
    deadline: Instant,
}

impl<T, Fetch, Attempt> HedgedQuery<Fetch, Attempt>
where
    Fetch: Fn(NodeId) -> Attempt,
    Attempt: Future<Output = Result<T, NodeFailure>>,
{
    pub fn new(client: &Client, fetch: Fetch) -> Self {
        let ranking =
            (client.session()).inspect(|dispatcher, now| dispatcher.rank_query_nodes(now));
        let now = Instant::now();
        let build_candidate = |node| Candidate {
            node,
            ready_at: now,
            retry_delay: INITIAL_RETRY_DELAY,
        };
        Self {
            fetch,
            candidates: ranking.into_iter().map(build_candidate).collect(),
            attempts: FuturesUnordered::new(),
            failures: NodeFailures::default(),
            weak_quorum: client.cluster().committee().weak_quorum(),
            previous_missing_count: usize::MAX,
            spare_count: 0,
            resend_delay: client.resend_delay(),
            widen_at: now + client.resend_delay(),
            timeout: client.timeout(),
            deadline: now + client.timeout(),
        }
    }

    /// `missing_count` is the least number of further answers that could complete the result.
    pub async fn receive_answer(&mut self, missing_count: usize) -> Result<T, ClientError> {
        if missing_count >= self.previous_missing_count {
            self.spare_count = self.spare_count.max(self.weak_quorum);
        }
        self.previous_missing_count = missing_count;
        loop {
            if self.attempts.len() + self.candidates.len() < missing_count {
                return Err(self.build_exhaustion_error());
            }
            let retry_at = self.start_attempts(missing_count + self.spare_count);
            let wake_at = retry_at.unwrap_or(self.deadline).min(self.widen_at);
            tokio::select! {
                biased;
                Some((candidate, result)) = self.attempts.next() => {
                    self.failures.0.retain(|(node, _)| *node != candidate.node);
                    match result {
                        Ok(answer) => return Ok(answer),
                        Err(failure) => self.record_failure(candidate, failure),
                    }
                }
                () = sleep_until(wake_at.min(self.deadline)) => {}
            }
            let now = Instant::now();
            if now >= self.deadline {
                let (timeout, failures) = (self.timeout, self.failures.clone());
                return Err(ClientError::Timeout { timeout, failures });
            }
            if now >= self.widen_at {
                self.spare_count += self.weak_quorum;
                self.widen_at = now + self.resend_delay;
            }
        }
    }

    /// Returns the time at which a further one can start, if fewer than `attempt_count` run.
    fn start_attempts(&mut self, attempt_count: usize) -> Option<Instant> {
        let now = Instant::now();
        while self.attempts.len() < attempt_count {
            let Some(index) = self.candidates.iter().position(|it| it.ready_at <= now) else {
                return self.candidates.iter().map(|it| it.ready_at).min();
            };
            let candidate = self.candidates.remove(index)?;
            let attempt = (self.fetch)(candidate.node);
            self.attempts.push(join(ready(candidate), attempt));
        }
        None
    }

    fn record_failure(&mut self, candidate: Candidate, failure: NodeFailure) {
        let is_transient = match &failure {
            NodeFailure::Unreachable(_) => true,
            NodeFailure::Refused(refusal) => refusal.is_transient(),
            NodeFailure::Incompatible(_) | NodeFailure::Misbehaving(_) => false,
        };
        self.failures.0.push((candidate.node, failure));
        if is_transient {
            self.candidates.push_back(Candidate {
                node: candidate.node,
                ready_at: Instant::now() + candidate.retry_delay,
                retry_delay: MAX_RETRY_DELAY.min(2 * candidate.retry_delay),
            });
        }
    }

    /// Too few nodes are left. The cause is their most common final refusal, if they have given one.
    fn build_exhaustion_error(&self) -> ClientError {
        let refusals = self
            .failures
            .0
            .iter()
            .filter_map(|(_, failure)| match failure {
                NodeFailure::Refused(refusal) if !refusal.is_transient() => Some(refusal.clone()),
                _ => None,
            });
        match find_most_common(&refusals.collect::<Vec<Refusal>>()) {
            Some(refusal) => ClientError::Refused(refusal),
            None => self.failures.clone().into_outage_error(self.weak_quorum),
        }
    }
}
