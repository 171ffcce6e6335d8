//! Requests that wait for a shared resource, in start-time fair queueing by member.
//!
//! Each member gets the same work per unit of virtual time. One that has sent little goes first, and
//! one that has sent a large request owes the excess.

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;

use foldhash::HashMap;

/// The unused share that a member keeps, in work. A busy bank spreads over all nodes and waits for its
/// receipts, so its queue is often empty. Without this it would then rank equal to a small bank.
const MAX_SAVED_WORK: u64 = 1024;

pub struct FairQueue<K, T> {
    virtual_time: u64,
    flows: HashMap<K, Flow<T>>,
    /// The start tags of the flows that have requests.
    ready: BTreeSet<(u64, K)>,
}

struct Flow<T> {
    /// The virtual time at which the next request may start.
    start_tag: u64,
    requests: VecDeque<T>,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self {
            virtual_time: 0,
            flows: HashMap::default(),
            ready: BTreeSet::new(),
        }
    }
}

impl<T> Default for Flow<T> {
    fn default() -> Self {
        Self {
            start_tag: 0,
            requests: VecDeque::new(),
        }
    }
}

impl<K: Copy + Hash + Ord, T> FairQueue<K, T> {
    /// A resend is older than the member's other requests, so it goes before them.
    pub fn push_request(&mut self, member: K, request: T, is_resend: bool) {
        let flow = self.flows.entry(member).or_default();
        if flow.requests.is_empty() {
            flow.start_tag = flow
                .start_tag
                .max(self.virtual_time.saturating_sub(MAX_SAVED_WORK));
            self.ready.insert((flow.start_tag, member));
        }
        if is_resend {
            flow.requests.push_front(request);
        } else {
            flow.requests.push_back(request);
        }
    }

    /// Passes the next request to `serve`, which returns its work. Returns false if there is none.
    pub fn serve_next(&mut self, serve: impl FnOnce(T) -> u64) -> bool {
        let Some((start_tag, member)) = self.ready.pop_first() else {
            return false;
        };
        self.virtual_time = self.virtual_time.max(start_tag);
        let flow = self.flows.entry(member).or_default();
        flow.start_tag += flow.requests.pop_front().map_or(0, serve);
        if !flow.requests.is_empty() {
            self.ready.insert((flow.start_tag, member));
        }
        true
    }

    /// Visits every request in a deterministic order, and drops those that `is_kept` denies.
    pub fn retain_requests(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        self.ready.retain(|(_, member)| {
            let flow = self.flows.entry(*member).or_default();
            flow.requests.retain(&mut is_kept);
            !flow.requests.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::{BankId, Digest, Submitter};

    use super::*;

    #[test]
    fn members_get_equal_work_and_a_large_request_is_owed() {
        let mut queue = FairQueue::default();
        // The digest holds the work.
        let mut push = |bank, work| {
            queue.push_request(Submitter::Bank(BankId(bank)), Digest([work; 32]), false);
        };
        (0..2).for_each(|_| push(1, 30));
        (0..5).for_each(|_| push(2, 10));
        let mut order = Vec::new();
        while queue.serve_next(|digest| {
            order.push(digest.0[0]);
            digest.0[0].into()
        }) {}
        assert_eq!(order, [30, 10, 10, 10, 30, 10, 10]);
    }

    #[test]
    fn small_member_overtakes_busy_ones_whose_queues_were_empty() {
        let (mut queue, mut order) = (FairQueue::default(), Vec::new());
        for member in [1, 1, 1, 2, 2, 2, 2, 2, 2] {
            queue.push_request(member, member, false);
            queue.serve_next(|_| 100);
        }
        (1..=3).for_each(|member| queue.push_request(member, member, false));
        while queue.serve_next(|member| {
            order.push(member);
            100
        }) {}
        assert_eq!(order, [3, 1, 2]);
    }
}
