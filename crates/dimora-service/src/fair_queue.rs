//! The order of the waiting requests. The member that has been served the fewest bytes in about the last
//! second goes first, so one below its fair share does not wait for a round of the others.
//!
//! A busy member uses f+2 nodes, so its requests in all lanes count. Otherwise a member with one entry node
//! would get only a part of that share. A hostile lane can order a member's old requests again, so the
//! usage is at most f+2 times what this node has served.
//!
//! A reservation also charges its payer for the resolution. That is then **prepaid**, and goes ahead of other
//! requests, so an overload sheds new payments and completes those that it has begun. A member's resolutions have a
//! queue of their own, so that they do not wait behind its other requests.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use dimora_consensus::compute_window_bytes;
use dimora_storage::ExecutedBlock;
use dimora_types::{NodeId, ReplicaStatus, Submitter, TransferResult};
use foldhash::HashMap;

use crate::effect::Barrier;
use crate::request_queue::RequestQueue;
use crate::resolution_credits::ResolutionCredits;
use crate::submission::Submission;

/// A member's usage loses this fraction per period.
const DECAY_DIVISOR: usize = 10;

/// Small requests go before large ones of equally busy members. Without the limit a large one would starve.
const MAX_SIZE_PENALTY_BYTES: usize = 1024;

/// Prepaid resolutions get at most this many times the bytes of the other requests, while both wait.
const PREPAID_WEIGHT: usize = 3;

#[derive(Default)]
struct MemberState {
    /// Indexed by whether the requests are resolutions.
    queues: [RequestQueue; 2],
    usage_bytes: usize,
    /// The same for its executed requests of all lanes, each of which counts as `last_request_bytes`.
    cluster_usage_bytes: usize,
    last_request_bytes: usize,
    /// Its executed transfers and acceptances of all lanes that are not prepaid and have moved or reserved money, which no copy of a request does.
    new_transfer_bytes: usize,
    /// The charge for the resolutions of its executed reservations.
    reservation_bytes: usize,
    /// Its prepaid resolutions, which rank it only among those.
    prepaid_bytes: usize,
}

/// The queues that have requests, by rank and then by turn. Each is a member and an index of its `queues`.
type Schedule = BTreeMap<(usize, u64), (Submitter, usize)>;

#[derive(Default)]
pub struct FairQueue {
    /// The members that have requests or a usage.
    members: HashMap<Submitter, MemberState>,
    schedule: Schedule,
    /// The queues whose next request is prepaid.
    prepaid_schedule: Schedule,
    /// The prepaid bytes that have gone ahead of `schedule`, less [`PREPAID_WEIGHT`] times what that was served.
    overtaking_bytes: usize,
    credits: ResolutionCredits,
    turn_count: u64,
    own_lane: Option<NodeId>,
    node_count: usize,
    /// The number of nodes that a busy member uses.
    max_node_count: usize,
    byte_count: usize,
    has_served: bool,
    /// The barriers whose requests have left the queue.
    passed_barriers: VecDeque<Barrier>,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.schedule.is_empty() && self.prepaid_schedule.is_empty()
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
        let index = usize::from(submission.count_resolutions() > 0);
        let queue = &mut self.members.entry(submitter).or_default().queues[index];
        let was_empty = queue.is_empty();
        queue.push_submission(submission);
        if was_empty {
            self.schedule_queue(submitter, index);
        }
    }

    /// Puts `barrier` behind the resolutions of `submitter` if it has their flag, and else behind its other requests.
    pub fn push_barrier(&mut self, submitter: Option<Submitter>, barrier: Barrier) {
        let member = submitter.and_then(|it| self.members.get_mut(&it));
        let is_queued = member.is_some_and(|member| {
            // A client without the flag has one send window for both.
            let index = usize::from(barrier.follows_resolutions() || member.queues[0].is_empty());
            member.queues[index].push_barrier(barrier)
        });
        if !is_queued {
            self.passed_barriers.push_back(barrier);
        }
    }

    pub fn record_status(&mut self, status: &ReplicaStatus) {
        self.own_lane = Some(status.node);
        self.max_node_count = status.quorum as usize / 2 + 2;
        self.node_count = status.nodes.len();
        self.credits.set_node_count(self.node_count);
    }

    pub fn record_block(&mut self, block: &ExecutedBlock) {
        for &(payer, payee) in &block.reservations {
            self.credits.record_reservation(payee);
            if let Some(member) = self.members.get_mut(&Submitter::Bank(payer)) {
                member.reservation_bytes += compute_window_bytes(0, 1);
            }
        }
        if self.members.is_empty() {
            return;
        }
        let is_queueing = !self.is_empty();
        let mut resolving_indexes = block.resolving_indexes.iter().peekable();
        for (index, outcome) in (0..).zip(&block.outcomes) {
            let mut prepaid_count = 0;
            while resolving_indexes.next_if_eq(&&index).is_some() {
                let is_in_own_lane = self.own_lane == Some(outcome.lane);
                let is_covered =
                    (self.credits).record_resolution(outcome.submitter, is_in_own_lane);
                prepaid_count += usize::from(is_covered);
            }
            let member = match self.members.entry(outcome.submitter) {
                Entry::Vacant(_) if !is_queueing => continue,
                entry => entry.or_default(),
            };
            if prepaid_count == 0 {
                member.cluster_usage_bytes += member.last_request_bytes;
            }
            let results = outcome.outcome.get_results().unwrap_or_default();
            let is_new = |it: &&TransferResult| it.status.is_success() && !it.is_duplicate;
            let new_count = results.iter().filter(is_new).count();
            member.new_transfer_bytes +=
                compute_window_bytes(0, new_count.saturating_sub(prepaid_count));
        }
    }

    pub fn pop_passed_barrier(&mut self) -> Option<Barrier> {
        self.passed_barriers.pop_front()
    }

    /// Returns the window bytes of the request that is served next.
    pub fn get_next_bytes(&self) -> Option<usize> {
        self.get_first_bytes(match self.is_prepaid_next() {
            true => &self.prepaid_schedule,
            false => &self.schedule,
        })
    }

    pub fn pop_submission(&mut self) -> Option<Submission> {
        let is_prepaid = self.is_prepaid_next();
        let (_, (submitter, index)) = match is_prepaid {
            true => self.prepaid_schedule.pop_first()?,
            false => self.schedule.pop_first()?,
        };
        let member = self.members.get_mut(&submitter)?;
        let submission = member.queues[index].pop_submission()?;
        member.queues[index].pass_barriers(&mut self.passed_barriers);
        let byte_count = submission.get_window_bytes();
        if is_prepaid {
            member.prepaid_bytes += byte_count;
            (self.credits).charge_resolutions(submitter, submission.count_resolutions());
            self.overtaking_bytes += byte_count;
        } else {
            member.last_request_bytes = byte_count;
            // Resolutions overflow to all nodes, so their share on each is smaller.
            member.usage_bytes += match submission.count_resolutions() {
                0 => byte_count,
                _ => byte_count.max(byte_count * self.node_count / self.max_node_count.max(1)),
            };
            self.overtaking_bytes =
                (self.overtaking_bytes).saturating_sub(PREPAID_WEIGHT * byte_count);
        }
        self.schedule_queue(submitter, index);
        if self.schedule.is_empty() {
            self.overtaking_bytes = 0;
        }
        self.byte_count -= submission.request.encoded_len();
        self.has_served = true;
        Some(submission)
    }

    /// Starts a new period. Returns the requests that [`RequestQueue::finish_period`] does not keep.
    pub fn finish_period(&mut self, is_overloaded: bool) -> Vec<Submission> {
        self.has_served = false;
        self.credits.finish_period();
        let mut excess = Vec::new();
        self.members.retain(|_, member| {
            member.decay_usage();
            let empty_queues = member.queues.iter_mut().filter(|it| it.is_empty());
            empty_queues.for_each(|queue| queue.finish_period(false, &mut excess));
            member.usage_bytes + member.new_transfer_bytes + member.prepaid_bytes > 0
                || member.queues.iter().any(|it| !it.is_empty())
        });
        self.update_queues(|queue| queue.finish_period(is_overloaded, &mut excess));
        excess
    }

    /// Removes the newer requests of the queues that hold over half as many bytes as the longest.
    pub fn halve_longest_queues(&mut self) -> Vec<Submission> {
        let queues = self.members.values().flat_map(|member| &member.queues);
        let max_bytes = queues.map(RequestQueue::byte_count).max().unwrap_or(0);
        let mut excess = Vec::new();
        self.update_queues(|queue| {
            if queue.byte_count() > max_bytes / 2 {
                queue.halve(&mut excess);
            }
        });
        excess
    }

    /// Also forgets the members' usage.
    pub fn take_all(&mut self) -> Vec<Submission> {
        let mut submissions = Vec::new();
        self.update_queues(|queue| queue.truncate(0, &mut submissions));
        self.members.clear();
        self.has_served = false;
        submissions
    }

    /// Applies `update` to each queue that has requests, and ranks it again.
    fn update_queues(&mut self, mut update: impl FnMut(&mut RequestQueue)) {
        let schedules = [&mut self.prepaid_schedule, &mut self.schedule].map(std::mem::take);
        for (submitter, index) in schedules.into_iter().flat_map(Schedule::into_values) {
            if let Some(member) = self.members.get_mut(&submitter) {
                let queue = &mut member.queues[index];
                self.byte_count -= queue.byte_count();
                update(queue);
                self.byte_count += queue.byte_count();
                queue.pass_barriers(&mut self.passed_barriers);
            }
            self.schedule_queue(submitter, index);
        }
    }

    /// Another request has its turn once its size is overtaken, so a small one never waits for a large one's share.
    fn is_prepaid_next(&self) -> bool {
        !self.prepaid_schedule.is_empty()
            && (self.get_first_bytes(&self.schedule))
                .is_none_or(|byte_count| self.overtaking_bytes < PREPAID_WEIGHT * byte_count)
    }

    fn get_first_bytes(&self, schedule: &Schedule) -> Option<usize> {
        let (_, (submitter, index)) = schedule.first_key_value()?;
        let next = self.members.get(submitter)?.queues[*index].get_next()?;
        Some(next.get_window_bytes())
    }

    /// Does nothing if the queue has no request.
    fn schedule_queue(&mut self, submitter: Submitter, index: usize) {
        let Some(member) = self.members.get(&submitter) else {
            return;
        };
        let Some(next) = member.queues[index].get_next() else {
            return;
        };
        let resolution_count = next.count_resolutions();
        let (schedule, usage_bytes) =
            if resolution_count > 0 && self.credits.has_credit(submitter, resolution_count) {
                (&mut self.prepaid_schedule, member.prepaid_bytes)
            } else {
                (
                    &mut self.schedule,
                    member.compute_usage_bytes(self.max_node_count),
                )
            };
        let rank = usage_bytes + next.get_window_bytes().min(MAX_SIZE_PENALTY_BYTES);
        self.turn_count += 1;
        schedule.insert((rank, self.turn_count), (submitter, index));
    }
}

impl MemberState {
    fn compute_usage_bytes(&self, max_node_count: usize) -> usize {
        let served_bytes = (self.cluster_usage_bytes)
            .min(self.usage_bytes * max_node_count)
            .max(self.usage_bytes)
            .max(self.new_transfer_bytes);
        served_bytes + self.reservation_bytes
    }

    fn decay_usage(&mut self) {
        for byte_count in [
            &mut self.usage_bytes,
            &mut self.cluster_usage_bytes,
            &mut self.new_transfer_bytes,
            &mut self.reservation_bytes,
            &mut self.prepaid_bytes,
        ] {
            *byte_count -= byte_count.div_ceil(DECAY_DIVISOR);
        }
    }
}
