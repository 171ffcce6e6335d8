//! One queue of requests per member. The member that has been served the fewest bytes in about the last
//! second goes first, so one below its fair share does not wait for a round of the others.
//!
//! A busy member uses f+2 nodes, so its requests in all lanes count. Otherwise a member with one entry node
//! would get only a part of that share. A hostile lane can order a member's old requests again, so the
//! usage is at most f+2 times what this node has served.

use std::collections::{BTreeMap, VecDeque};

use dimora_types::Submitter;
use foldhash::HashMap;

use crate::effect::Barrier;
use crate::submission::Submission;

/// A member's usage loses this fraction per period.
const DECAY_DIVISOR: usize = 10;

/// Small requests go before large ones of equally busy members. Without the limit a large one would starve.
const MAX_SIZE_PENALTY_BYTES: usize = 1024;

/// A member that is not served in this many periods of an overload has all of its requests refused.
const MAX_UNSERVED_PERIOD_COUNT: u32 = 4;

/// A member keeps the requests that it is served in this many periods.
const KEPT_PERIOD_COUNT: usize = 2;

/// A further barrier of a member is returned at once. A client has a few per connection.
const MAX_BARRIER_COUNT: usize = 256;

#[derive(Default)]
struct MemberQueue {
    submissions: VecDeque<Submission>,
    /// Each waits until `total_served_count` has reached its number.
    barriers: VecDeque<(usize, Barrier)>,
    total_served_count: usize,
    usage_bytes: usize,
    /// The same for its executed requests of all lanes, each of which counts as `last_request_bytes`.
    cluster_usage_bytes: usize,
    last_request_bytes: usize,
    /// The requests that have waited since the previous period.
    old_count: usize,
    /// In the current period, and in the previous one. Certificates come in bursts, so the greater counts.
    served_count: usize,
    previous_served_count: usize,
    unserved_period_count: u32,
}

#[derive(Default)]
pub struct FairQueue {
    /// The members that have requests or a usage.
    members: HashMap<Submitter, MemberQueue>,
    /// The members that have requests, by rank and then by turn.
    schedule: BTreeMap<(usize, u64), Submitter>,
    turn_count: u64,
    /// The number of nodes that a busy member uses.
    max_node_count: usize,
    byte_count: usize,
    has_served: bool,
    /// The barriers whose requests have left the queue.
    passed_barriers: VecDeque<Barrier>,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.schedule.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns true if a request has been served in the current period.
    pub fn has_served(&self) -> bool {
        self.has_served
    }

    pub fn push_submission(&mut self, submission: Submission) {
        self.byte_count += submission.request.encoded_len();
        let submitter = submission.request.submitter();
        let member = self.members.entry(submitter).or_default();
        member.submissions.push_back(submission);
        if member.submissions.len() == 1 {
            self.schedule_member(submitter);
        }
    }

    /// Puts `barrier` behind the requests of `submitter`.
    pub fn push_barrier(&mut self, submitter: Option<Submitter>, barrier: Barrier) {
        match submitter.and_then(|it| self.members.get_mut(&it)) {
            Some(member)
                if !member.submissions.is_empty() && member.barriers.len() < MAX_BARRIER_COUNT =>
            {
                let served_count = member.total_served_count + member.submissions.len();
                member.barriers.push_back((served_count, barrier));
            }
            _ => self.passed_barriers.push_back(barrier),
        }
    }

    pub fn set_quorum(&mut self, quorum: usize) {
        self.max_node_count = quorum / 2 + 2;
    }

    /// Takes the submitter of each request of an executed block.
    pub fn record_executions(&mut self, submitters: impl Iterator<Item = Submitter>) {
        if self.members.is_empty() {
            return;
        }
        for submitter in submitters {
            if let Some(member) = self.members.get_mut(&submitter) {
                member.cluster_usage_bytes += member.last_request_bytes;
            }
        }
    }

    pub fn pop_passed_barrier(&mut self) -> Option<Barrier> {
        self.passed_barriers.pop_front()
    }

    /// Returns the window bytes of the request that is served next.
    pub fn get_next_bytes(&self) -> Option<usize> {
        let (_, submitter) = self.schedule.first_key_value()?;
        let next = self.members.get(submitter)?.submissions.front()?;
        Some(next.get_window_bytes())
    }

    pub fn pop_submission(&mut self) -> Option<Submission> {
        let (_, submitter) = self.schedule.pop_first()?;
        let member = self.members.get_mut(&submitter)?;
        let submission = member.pop_submission()?;
        member.pass_barriers(&mut self.passed_barriers);
        self.schedule_member(submitter);
        self.byte_count -= submission.request.encoded_len();
        self.has_served = true;
        Some(submission)
    }

    /// Starts a new period. If `is_overloaded`, a member with a request that has waited for the whole
    /// period keeps twice as many as it is served per period. Returns the newer ones, each member's oldest first.
    pub fn finish_period(&mut self, is_overloaded: bool) -> Vec<Submission> {
        self.has_served = false;
        self.members.retain(|_, member| {
            member.usage_bytes -= member.usage_bytes.div_ceil(DECAY_DIVISOR);
            member.cluster_usage_bytes -= member.cluster_usage_bytes.div_ceil(DECAY_DIVISOR);
            if member.submissions.is_empty() {
                member.previous_served_count = std::mem::take(&mut member.served_count);
            }
            member.usage_bytes > 0 || !member.submissions.is_empty()
        });
        let mut excess = Vec::new();
        for submitter in std::mem::take(&mut self.schedule).into_values() {
            if let Some(member) = self.members.get_mut(&submitter) {
                member.finish_period(is_overloaded, &mut excess);
                member.pass_barriers(&mut self.passed_barriers);
            }
            self.schedule_member(submitter);
        }
        self.byte_count -= (excess.iter().map(|it| it.request.encoded_len())).sum::<usize>();
        excess
    }

    pub fn take_all(&mut self) -> Vec<Submission> {
        let mut queue = std::mem::take(self);
        self.passed_barriers = queue.passed_barriers;
        let mut submissions = Vec::new();
        let submitters = queue.schedule.values();
        for member in submitters.filter_map(|submitter| queue.members.remove(submitter)) {
            submissions.extend(member.submissions);
            (self.passed_barriers).extend(member.barriers.into_iter().map(|(_, it)| it));
        }
        submissions
    }

    /// Does nothing if the member has no request.
    fn schedule_member(&mut self, submitter: Submitter) {
        if let Some(member) = self.members.get(&submitter)
            && let Some(next) = member.submissions.front()
        {
            let usage_bytes = (member.cluster_usage_bytes)
                .min(member.usage_bytes * self.max_node_count)
                .max(member.usage_bytes);
            let rank = usage_bytes + next.get_window_bytes().min(MAX_SIZE_PENALTY_BYTES);
            self.turn_count += 1;
            self.schedule.insert((rank, self.turn_count), submitter);
        }
    }
}

impl MemberQueue {
    fn pop_submission(&mut self) -> Option<Submission> {
        let mut submission = self.submissions.pop_front()?;
        // Its bank may have sent it to another node meanwhile.
        submission.is_resend |= self.old_count > 0;
        self.last_request_bytes = submission.get_window_bytes();
        self.usage_bytes += self.last_request_bytes;
        self.old_count = self.old_count.saturating_sub(1);
        self.served_count += 1;
        self.total_served_count += 1;
        self.unserved_period_count = 0;
        Some(submission)
    }

    fn pass_barriers(&mut self, passed_barriers: &mut VecDeque<Barrier>) {
        while let Some((_, barrier)) =
            (self.barriers).pop_front_if(|(count, _)| *count <= self.total_served_count)
        {
            passed_barriers.push_back(barrier);
        }
    }

    fn finish_period(&mut self, is_overloaded: bool, excess: &mut Vec<Submission>) {
        if is_overloaded && self.old_count > 0 {
            self.unserved_period_count += u32::from(self.served_count == 0);
            let min_count = usize::from(self.unserved_period_count < MAX_UNSERVED_PERIOD_COUNT);
            let max_count = (KEPT_PERIOD_COUNT * self.served_count.max(self.previous_served_count))
                .max(min_count);
            let kept_count = max_count.min(self.submissions.len());
            excess.extend(self.submissions.drain(kept_count..));
            for (served_count, _) in &mut self.barriers {
                *served_count = (self.total_served_count + kept_count).min(*served_count);
            }
            self.unserved_period_count %= MAX_UNSERVED_PERIOD_COUNT;
        }
        self.old_count = self.submissions.len();
        self.previous_served_count = std::mem::take(&mut self.served_count);
    }
}
