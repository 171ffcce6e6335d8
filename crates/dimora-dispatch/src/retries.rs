//! Remembers the requests that have just failed, to recognize one that the bank submits again.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Digest, SignedRequest, TransferId};

use crate::config::DispatchConfig;
use crate::node_set::NodeSet;

/// What a retry inherits from the submissions before it.
#[derive(Clone, Copy)]
pub(crate) struct EarlierAttempt {
    pub digest: Digest,
    pub first_sequence: u64,
    /// A node must not order the request again unchecked, unless this is empty.
    pub possible_lanes: NodeSet,
    pub is_rate_limited: bool,
}

/// What a retry has in common with the request that failed, although it is signed with a new nonce.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RetryKey {
    FirstTransfer(TransferId),
    Request(Digest),
}

impl RetryKey {
    fn from_request(request: &SignedRequest) -> Self {
        let first_id = request.transfer_ids().next();
        first_id.map_or(Self::Request(request.digest()), Self::FirstTransfer)
    }
}

/// Holds at most `max_pending_count` failures, each for the client's timeout.
#[derive(Default)]
pub(crate) struct FailedRequests {
    /// Each with the time of its last failure.
    attempts: foldhash::HashMap<RetryKey, (EarlierAttempt, Duration)>,
    /// Oldest first. It includes the requests that have been submitted again.
    failures: VecDeque<(RetryKey, Duration)>,
}

impl FailedRequests {
    pub fn record_failure(
        &mut self,
        request: &SignedRequest,
        attempt: EarlierAttempt,
        now: Duration,
    ) {
        let key = RetryKey::from_request(request);
        self.attempts.insert(key, (attempt, now));
        self.failures.push_back((key, now));
    }

    pub fn take_attempt(&mut self, request: &SignedRequest) -> Option<EarlierAttempt> {
        if self.attempts.is_empty() {
            return None;
        }
        let (mut attempt, _) = self.attempts.remove(&RetryKey::from_request(request))?;
        if attempt.digest != request.digest() {
            attempt.possible_lanes = NodeSet::default();
        }
        Some(attempt)
    }

    pub fn forget_old_failures(&mut self, config: &DispatchConfig, now: Duration) {
        while let Some(&(key, failed_at)) = self.failures.front()
            && (now >= failed_at + config.timeout || self.failures.len() > config.max_pending_count)
        {
            self.failures.pop_front();
            if (self.attempts.get(&key)).is_some_and(|(_, time)| *time == failed_at) {
                self.attempts.remove(&key);
            }
            if self.failures.is_empty() {
                *self = Self::default();
            }
        }
    }
}
