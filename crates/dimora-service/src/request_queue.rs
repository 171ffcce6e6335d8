//! One member's waiting requests of one class, with the barriers between them.

use std::collections::VecDeque;

use crate::effect::Barrier;
use crate::submission::Submission;

/// A queue that is not served in this many periods of an overload has all of its requests refused.
const MAX_UNSERVED_PERIOD_COUNT: u32 = 4;

/// A queue keeps the requests that it is served in this many periods.
const KEPT_PERIOD_COUNT: usize = 2;

/// A further barrier is returned at once. A client has a few per connection.
const MAX_BARRIER_COUNT: usize = 256;

#[derive(Default)]
pub struct RequestQueue {
    submissions: VecDeque<Submission>,
    byte_count: usize,
    /// Each waits until `total_served_count` has reached its number.
    barriers: VecDeque<(usize, Barrier)>,
    total_served_count: usize,
    /// The requests that have waited since the previous period.
    old_count: usize,
    /// In the current period, and in the previous one. Certificates come in bursts, so the greater counts.
    served_count: usize,
    previous_served_count: usize,
    unserved_period_count: u32,
}

impl RequestQueue {
    pub fn get_next(&self) -> Option<&Submission> {
        self.submissions.front()
    }

    pub fn is_empty(&self) -> bool {
        self.submissions.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn push_submission(&mut self, submission: Submission) {
        self.byte_count += submission.request.encoded_len();
        self.submissions.push_back(submission);
    }

    /// Returns false if `barrier` has to be returned at once.
    pub fn push_barrier(&mut self, barrier: Barrier) -> bool {
        let has_to_wait = !self.is_empty() && self.barriers.len() < MAX_BARRIER_COUNT;
        if has_to_wait {
            let served_count = self.total_served_count + self.submissions.len();
            self.barriers.push_back((served_count, barrier));
        }
        has_to_wait
    }

    pub fn pop_submission(&mut self) -> Option<Submission> {
        let mut submission = self.submissions.pop_front()?;
        self.byte_count -= submission.request.encoded_len();
        // Its bank may have sent it to another node meanwhile.
        submission.is_resend |= self.old_count > 0;
        self.old_count = self.old_count.saturating_sub(1);
        self.served_count += 1;
        self.total_served_count += 1;
        self.unserved_period_count = 0;
        Some(submission)
    }

    pub fn pass_barriers(&mut self, passed_barriers: &mut VecDeque<Barrier>) {
        while let Some((_, barrier)) =
            (self.barriers).pop_front_if(|(count, _)| *count <= self.total_served_count)
        {
            passed_barriers.push_back(barrier);
        }
    }

    /// If `is_overloaded` and a request has waited for the whole period, it keeps twice as many as it is served
    /// per period, and moves the newer ones to `excess`.
    pub fn finish_period(&mut self, is_overloaded: bool, excess: &mut Vec<Submission>) {
        if is_overloaded && self.old_count > 0 {
            self.unserved_period_count += u32::from(self.served_count == 0);
            let min_count = usize::from(self.unserved_period_count < MAX_UNSERVED_PERIOD_COUNT);
            let max_count = KEPT_PERIOD_COUNT * self.served_count.max(self.previous_served_count);
            self.truncate(max_count.max(min_count), excess);
            self.unserved_period_count %= MAX_UNSERVED_PERIOD_COUNT;
        }
        self.old_count = self.submissions.len();
        self.previous_served_count = std::mem::take(&mut self.served_count);
    }

    /// Moves the newer half of the requests to `excess`, and at least one.
    pub fn halve(&mut self, excess: &mut Vec<Submission>) {
        self.truncate(self.submissions.len() / 2, excess);
    }

    /// Moves all but the oldest `max_count` requests to `excess`.
    pub fn truncate(&mut self, max_count: usize, excess: &mut Vec<Submission>) {
        let kept_count = max_count.min(self.submissions.len());
        let removed = self.submissions.drain(kept_count..);
        excess.extend(removed.inspect(|it| self.byte_count -= it.request.encoded_len()));
        self.old_count = self.old_count.min(kept_count);
        for (served_count, _) in &mut self.barriers {
            *served_count = (self.total_served_count + kept_count).min(*served_count);
        }
    }
}
