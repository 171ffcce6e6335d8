//! Hands rounds of signature checks to a pool of threads.
//!
//! The idle threads form a stack, and only its top watches the deadline of the next round. So a light
//! load stays on one thread, whose caches are warm, however many there are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::{Limit, Submission};
use dimora_types::SignedBatch;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::simd_verifier::get_full_round_size;
use super::verification_jobs::{Jobs, Round};

pub struct VerificationQueue {
    state: Mutex<State>,
    admission_delay_ms: Limit,
}

struct State {
    jobs: Jobs,
    /// What each idle thread waits on.
    idle_threads: Vec<Arc<Condvar>>,
    /// When the top thread wakes without a signal.
    wake_at: Option<Instant>,
    is_closed: bool,
}

impl VerificationQueue {
    pub fn new(lane_count: usize, round_interval: Duration, admission_delay_ms: Limit) -> Self {
        let state = State {
            jobs: Jobs::new(
                lane_count,
                round_interval,
                get_full_round_size(),
                Instant::now(),
            ),
            idle_threads: Vec::new(),
            wake_at: None,
            is_closed: false,
        };
        Self {
            state: state.into(),
            admission_delay_ms,
        }
    }

    pub fn push_batch(&self, batch: Arc<SignedBatch>) {
        self.push_jobs(|jobs| jobs.push_batch(batch));
    }

    pub fn push_submission(&self, submission: Submission) {
        self.push_jobs(|jobs| jobs.push_submission(submission, Instant::now()));
    }

    fn push_jobs(&self, push: impl FnOnce(&mut Jobs)) {
        let mut state = self.state.lock();
        push(&mut state.jobs);
        state.wake_top_thread();
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        for signal in &state.idle_threads {
            signal.notify_one();
        }
    }

    /// Calls `verify` with one round after another, until the queue is closed.
    pub fn process_rounds(&self, mut verify: impl FnMut(Round)) {
        let signal = Arc::new(Condvar::new());
        let mut state = self.state.lock();
        state.idle_threads.push(signal.clone());
        while !state.is_closed {
            let is_top = (state.idle_threads.last()).is_some_and(|top| Arc::ptr_eq(top, &signal));
            if !is_top {
                signal.wait(&mut state);
                continue;
            }
            let now = Instant::now();
            let deadline = state.jobs.get_deadline();
            if deadline.is_none_or(|deadline| now < deadline) {
                // A job is likely to arrive within the interval, and then needs no wake-up of its own.
                let interval_end = Some(state.jobs.get_interval_end()).filter(|end| now < *end);
                state.wake_at = deadline.or(interval_end);
                match state.wake_at {
                    Some(wake_at) => _ = signal.wait_until(&mut state, wake_at),
                    None => signal.wait(&mut state),
                }
                continue;
            }
            state.idle_threads.pop();
            state.wake_at = None;
            let round = state.jobs.start_round(now);
            let delay = state.jobs.get_admission_delay(now);
            self.admission_delay_ms
                .set_usage(delay.as_millis() as usize);
            state.wake_top_thread();
            MutexGuard::unlocked(&mut state, || verify(round));
            state.jobs.finish_round(now.elapsed());
            state.idle_threads.push(signal.clone());
        }
    }
}

impl State {
    /// Does nothing if the thread wakes in time for the next round anyway.
    fn wake_top_thread(&mut self) {
        if let Some(deadline) = self.jobs.get_deadline()
            && self.wake_at.is_none_or(|wake_at| deadline < wake_at)
            && let Some(signal) = self.idle_threads.last()
        {
            self.wake_at = Some(deadline);
            signal.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Barrier, mpsc};
    use std::thread;

    use super::super::verification_jobs::tests::create_batch;
    use super::*;

    const THREAD_COUNT: usize = 4;

    /// It only ends a test that hangs.
    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    /// Returns the queue, and the thread of each round after `verify` has returned for it.
    fn start_pool(
        verify: impl Fn() + Send + Sync + 'static,
    ) -> (Arc<VerificationQueue>, mpsc::Receiver<thread::ThreadId>) {
        let queue = Arc::new(VerificationQueue::new(4, Duration::ZERO, Limit::new(1)));
        let (sender, rounds) = mpsc::channel();
        let verify = Arc::new(verify);
        for _ in 0..THREAD_COUNT {
            let queue = queue.clone();
            let sender = sender.clone();
            let verify = verify.clone();
            thread::spawn(move || {
                queue.process_rounds(|_| {
                    verify();
                    sender.send(thread::current().id()).unwrap();
                });
            });
        }
        wait_until_idle(&queue);
        (queue, rounds)
    }

    fn wait_until_idle(queue: &VerificationQueue) {
        while queue.state.lock().idle_threads.len() < THREAD_COUNT {
            thread::yield_now();
        }
    }

    #[test]
    fn backlog_runs_on_all_threads_at_once_and_closing_ends_them() {
        let barrier = Barrier::new(THREAD_COUNT);
        let (queue, rounds) = start_pool(move || {
            barrier.wait();
        });
        let batch = create_batch(0, get_full_round_size());
        queue.push_jobs(|jobs| (0..THREAD_COUNT).for_each(|_| jobs.push_batch(batch.clone())));
        for _ in 0..THREAD_COUNT {
            rounds.recv_timeout(TEST_TIMEOUT).unwrap();
        }
        queue.close();
        let end = rounds.recv_timeout(TEST_TIMEOUT);
        assert_eq!(end, Err(mpsc::RecvTimeoutError::Disconnected));
    }

    #[test]
    fn light_load_stays_on_one_thread() {
        let (queue, rounds) = start_pool(|| {});
        let batch = create_batch(0, 1);
        let mut threads = HashSet::new();
        for _ in 0..20 {
            queue.push_batch(batch.clone());
            threads.insert(rounds.recv_timeout(TEST_TIMEOUT).unwrap());
            wait_until_idle(&queue);
        }
        queue.close();
        assert_eq!(threads.len(), 1);
    }
}
