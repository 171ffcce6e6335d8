//! Remembers the priority and the holder of the requests that an outage or an overload has failed.
//!
//! A caller submits such a request again. If it then queued behind the younger ones, the oldest payment of
//! a long outage could wait for the whole backlog. If it went to another node, both would order it.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{NodeId, RequestTag, SignedRequest, TransferId};

use crate::table::PendingRequest;

/// A caller that signs the same transfers again gets another digest.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RetryKey {
    FirstTransfer(TransferId),
    Request(RequestTag),
}

impl From<&SignedRequest> for RetryKey {
    fn from(request: &SignedRequest) -> Self {
        let first_id = request.transfer_ids().next();
        first_id.map_or_else(
            || Self::Request(request.digest().into()),
            Self::FirstTransfer,
        )
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FailedAttempt {
    pub priority: u64,
    pub holder: Option<NodeId>,
    failed_at: Duration,
}

pub(crate) struct RetryTable {
    attempts: foldhash::HashMap<RetryKey, FailedAttempt>,
    /// Oldest first. It may name a key that has been taken since.
    failures: VecDeque<(RetryKey, Duration)>,
    max_count: usize,
    lifetime: Duration,
}

impl RetryTable {
    pub fn new(max_count: usize, lifetime: Duration) -> Self {
        Self {
            attempts: foldhash::HashMap::default(),
            failures: VecDeque::new(),
            max_count,
            lifetime,
        }
    }

    pub fn record_failure(&mut self, pending: &PendingRequest, now: Duration) {
        let key = pending.request.as_ref().into();
        let attempt = FailedAttempt {
            priority: pending.queue_key.priority,
            holder: pending.holders().last().map(|it| it.link.node),
            failed_at: now,
        };
        self.attempts.insert(key, attempt);
        self.failures.push_back((key, now));
        self.expire_failures(now);
    }

    pub fn take_attempt(
        &mut self,
        request: &SignedRequest,
        now: Duration,
    ) -> Option<FailedAttempt> {
        self.expire_failures(now);
        if self.attempts.is_empty() {
            return None;
        }
        self.attempts.remove(&request.into())
    }

    fn expire_failures(&mut self, now: Duration) {
        while let Some(&(key, failed_at)) = self.failures.front()
            && (self.failures.len() > self.max_count || now - failed_at >= self.lifetime)
        {
            self.failures.pop_front();
            if self
                .attempts
                .get(&key)
                .is_some_and(|it| it.failed_at == failed_at)
            {
                self.attempts.remove(&key);
            }
        }
    }
}
