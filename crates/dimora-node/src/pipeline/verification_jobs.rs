//! The jobs that wait for a signature check, and their division into rounds.
//!
//! Every lane and the node's own admissions have a queue each, and a round takes equal shares
//! from all of them, so a flood on one lane delays the others by at most one round (L3). The core
//! bounds each lane's queue by its byte budget, and the pending table bounds the admissions.
//!
//! A signature costs less in a larger round. So one thread takes all jobs for as long as it keeps up,
//! its rounds grow with the load, and further threads join only for a backlog. A thread that would be
//! over half busy lengthens the interval between its rounds (journal/capacity-cost.md).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::Submission;
use dimora_types::SignedBatch;

/// The signatures that one queue contributes to a round at a time, rounded up to whole batches.
pub const SHARE_SIGNATURE_COUNT: usize = 256;

/// A round of this size has amortized its wake-up and its fixed arithmetic, so it waits half the interval.
const MEDIUM_ROUND_SIGNATURE_COUNT: usize = 128;

/// The interval after a round is this multiple of its duration, up to `MAX_BUSY_INTERVAL`.
const BUSY_INTERVAL_FACTOR: u32 = 2;

/// With the round that follows, it stays well within the 50 ms that bound the admissions' backlog.
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(12);

/// After a round has run for this long, a further thread starts for one share of signatures.
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Round {
    pub batches: Vec<Arc<SignedBatch>>,
    pub submissions: Vec<Submission>,
}

pub struct Jobs {
    lanes: Vec<VecDeque<Arc<SignedBatch>>>,
    submissions: VecDeque<(Submission, Instant)>,
    signature_count: usize,
    /// The least time between the starts of two small rounds.
    round_interval: Duration,
    /// The least time between the starts of two medium rounds, from the duration of the last round.
    busy_interval: Duration,
    /// The cost per signature falls little beyond this size, so a round this large starts at once.
    full_signature_count: usize,
    last_round_at: Instant,
    running_round_count: usize,
}

impl Jobs {
    pub fn new(
        lane_count: usize,
        round_interval: Duration,
        full_signature_count: usize,
        now: Instant,
    ) -> Self {
        Self {
            lanes: vec![VecDeque::new(); lane_count],
            submissions: VecDeque::new(),
            signature_count: 0,
            round_interval,
            busy_interval: Duration::ZERO,
            full_signature_count,
            last_round_at: now,
            running_round_count: 0,
        }
    }

    pub fn push_batch(&mut self, batch: Arc<SignedBatch>) {
        self.signature_count += count_signatures(&batch);
        let index = batch.lane().index() % self.lanes.len();
        self.lanes[index].push_back(batch);
    }

    pub fn push_submission(&mut self, submission: Submission, now: Instant) {
        self.signature_count += 1;
        self.submissions.push_back((submission, now));
    }

    /// Returns when an idle thread should start a round, unless the jobs can wait for a running one.
    pub fn get_deadline(&self) -> Option<Instant> {
        let delay = if self.signature_count >= self.full_signature_count {
            Duration::ZERO
        } else if self.signature_count >= MEDIUM_ROUND_SIGNATURE_COUNT
            && self.running_round_count == 0
        {
            self.busy_interval.max(self.round_interval / 2)
        } else if self.signature_count > 0 && self.running_round_count == 0 {
            self.round_interval
        } else if self.signature_count >= SHARE_SIGNATURE_COUNT {
            self.busy_interval.max(MAX_BACKLOG_DELAY)
        } else {
            return None;
        };
        Some(self.last_round_at + delay)
    }

    /// Returns the deadline that a single further job would get.
    pub fn get_interval_end(&self) -> Instant {
        self.last_round_at + self.round_interval
    }

    /// Returns how long the oldest submission has waited.
    pub fn get_admission_delay(&self, now: Instant) -> Duration {
        let oldest = self.submissions.front();
        oldest.map_or(Duration::ZERO, |(_, queued_at)| now - *queued_at)
    }

    /// The caller calls [`Self::finish_round`] once it has verified the round.
    pub fn start_round(&mut self, now: Instant) -> Round {
        self.last_round_at = now;
        self.running_round_count += 1;
        let mut round = Round::default();
        let remaining_count = (self.signature_count).saturating_sub(self.full_signature_count);
        while self.signature_count > remaining_count {
            self.take_shares(&mut round);
        }
        round
    }

    pub fn finish_round(&mut self, duration: Duration) {
        self.busy_interval = (duration * BUSY_INTERVAL_FACTOR).min(MAX_BUSY_INTERVAL);
        self.running_round_count -= 1;
    }

    /// Moves one share of each queue to `round`.
    fn take_shares(&mut self, round: &mut Round) {
        for lane in &mut self.lanes {
            let mut taken_count = 0;
            while taken_count < SHARE_SIGNATURE_COUNT
                && let Some(batch) = lane.pop_front()
            {
                taken_count += count_signatures(&batch);
                round.batches.push(batch);
            }
            self.signature_count -= taken_count;
        }
        let taken_count = self.submissions.len().min(SHARE_SIGNATURE_COUNT);
        let taken = self.submissions.drain(..taken_count);
        round.submissions.extend(taken.map(|(job, _)| job));
        self.signature_count -= taken_count;
    }
}

/// An empty batch counts as one signature, since it needs an answer too.
fn count_signatures(batch: &SignedBatch) -> usize {
    batch.requests().len().max(1)
}

#[cfg(test)]
pub(super) mod tests {
    use dimora_ledger::testing::{TestCluster, derive_test_key};
    use dimora_types::{
        BankId, Batch, NodeId, Operation, Query, Signed, Submitter, Timestamp, Tip,
    };

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(3);

    pub fn create_batch(lane: u8, request_count: usize) -> Arc<SignedBatch> {
        create_cluster_batch(&TestCluster::new(4, 1), lane, request_count)
    }

    pub fn create_cluster_batch(
        cluster: &TestCluster,
        lane: u8,
        request_count: usize,
    ) -> Arc<SignedBatch> {
        let operation = Operation::Query {
            nonce: [0; 16],
            query: Query::Accounts,
        };
        let request = cluster.sign_request(Submitter::Bank(BankId(1)), &operation);
        let lane = NodeId(lane);
        let batch = Batch::new(
            lane,
            Tip::default(),
            Timestamp(1),
            vec![request; request_count],
        );
        let key = derive_test_key(Submitter::Node(lane));
        Arc::new(Signed::sign(batch, lane, &key, cluster.file.era_id()))
    }

    #[test]
    fn backlog_of_one_lane_delays_no_other_and_fills_the_rest_of_a_round() {
        let now = Instant::now();
        let mut jobs = Jobs::new(4, INTERVAL, 1024, now);
        let flood = create_batch(0, 100);
        (0..100).for_each(|_| jobs.push_batch(flood.clone()));
        jobs.push_batch(create_batch(3, 100));
        let round = jobs.start_round(now);
        let lanes: Vec<_> = round.batches.iter().map(|batch| batch.lane().0).collect();
        assert_eq!(lanes, [0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(jobs.signature_count, 8800);
    }

    #[test]
    fn small_round_waits_only_for_the_interval_since_the_last_one() {
        let start = Instant::now();
        let mut jobs = Jobs::new(4, INTERVAL, 1024, start);
        assert_eq!(jobs.get_deadline(), None);
        jobs.push_batch(create_batch(0, 0));
        assert_eq!(jobs.get_deadline(), Some(start + INTERVAL));
        assert_eq!(jobs.start_round(start + INTERVAL).batches.len(), 1);
        jobs.finish_round(Duration::ZERO);
        assert_eq!(jobs.get_deadline(), None);
    }

    #[test]
    fn medium_round_halves_the_interval() {
        let start = Instant::now();
        let mut jobs = Jobs::new(4, INTERVAL, 1024, start);
        let deadlines = [127, 1].map(|request_count| {
            jobs.push_batch(create_batch(1, request_count));
            jobs.get_deadline()
        });
        assert_eq!(
            deadlines,
            [start + INTERVAL, start + INTERVAL / 2].map(Some)
        );
    }

    #[test]
    fn long_round_lengthens_the_next_interval_unless_the_round_is_small_or_full() {
        let start = Instant::now();
        for (duration_ms, expected_ms) in [(1, [3, 2, 0]), (4, [3, 8, 0]), (500, [3, 12, 0])] {
            let mut jobs = Jobs::new(4, INTERVAL, 1024, start);
            jobs.start_round(start);
            jobs.finish_round(Duration::from_millis(duration_ms));
            let delays_ms = [127, 1, 896].map(|request_count| {
                jobs.push_batch(create_batch(1, request_count));
                (jobs.get_deadline().unwrap() - start).as_millis()
            });
            assert_eq!(delays_ms, expected_ms, "after {duration_ms} ms");
        }
    }

    #[test]
    fn further_thread_starts_for_a_late_share_or_a_full_round() {
        let start = Instant::now();
        let mut jobs = Jobs::new(4, INTERVAL, 1024, start);
        jobs.push_batch(create_batch(0, 1));
        jobs.start_round(start);
        let deadlines = [255, 1, 767, 1].map(|request_count| {
            jobs.push_batch(create_batch(1, request_count));
            jobs.get_deadline()
        });
        let late = Some(start + MAX_BACKLOG_DELAY);
        assert_eq!(deadlines, [None, late, late, Some(start)]);
    }
}
