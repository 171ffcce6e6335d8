//! Remembers the requests that have just failed, to recognize one that the bank submits again.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Digest;

use crate::config::DispatchConfig;

/// What a retry inherits from the submissions before it.
#[derive(Clone, Copy)]
pub(crate) struct EarlierAttempt {
    pub first_sequence: u64,
    /// If set, the request may be in a lane already, and a node must not order it again unchecked.
    pub may_be_ordered: bool,
}

/// Holds at most `max_pending_count` failures, each for the client's timeout.
#[derive(Default)]
pub(crate) struct FailedRequests {
    /// Each with the time of its last failure.
    attempts: foldhash::HashMap<Digest, (EarlierAttempt, Duration)>,
    /// Oldest first. It includes the requests that have been submitted again.
    failures: VecDeque<(Digest, Duration)>,
}

impl FailedRequests {
    pub fn record_failure(&mut self, digest: Digest, attempt: EarlierAttempt, now: Duration) {
        self.attempts.insert(digest, (attempt, now));
        self.failures.push_back((digest, now));
    }

    pub fn take_attempt(&mut self, digest: &Digest) -> Option<EarlierAttempt> {
        self.attempts.remove(digest).map(|(attempt, _)| attempt)
    }

    pub fn forget_old_failures(&mut self, config: &DispatchConfig, now: Duration) {
        while let Some(&(digest, failed_at)) = self.failures.front()
            && (now >= failed_at + config.timeout || self.failures.len() > config.max_pending_count)
        {
            self.failures.pop_front();
            if (self.attempts.get(&digest)).is_some_and(|(_, time)| *time == failed_at) {
                self.attempts.remove(&digest);
            }
            if self.failures.is_empty() {
                *self = Self::default();
            }
        }
    }
}
