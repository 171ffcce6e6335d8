//! Hands rounds of signature checks to a pool of threads.
//!
//! The idle threads form a stack, and only its top watches the deadline of the next round. So a light
//! load stays on one thread, whose caches are warm, however many there are.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_service::{Limit, Submission};
use dimora_types::SignedBatch;
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::verification_jobs::{Jobs, Round};

pub struct VerificationQueue {
    state: Mutex<State>,
    admission_delay_ms: Limit,
}

struct State {
    jobs: Jobs,
    /// What each idle thread waits on.
    idle_threads: Vec<Arc<Condvar>>,
    is_closed: bool,
}

impl VerificationQueue {
    pub fn new(lane_count: usize, round_interval: Duration, admission_delay_ms: Limit) -> Self {
        let state = State {
            jobs: Jobs::new(lane_count, round_interval, Instant::now()),
            idle_threads: Vec::new(),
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
        let previous_deadline = state.jobs.get_deadline();
        push(&mut state.jobs);
        if state.jobs.get_deadline() != previous_deadline {
            state.wake_top_thread();
        }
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
            let Some(deadline) = state.jobs.get_deadline().filter(|_| is_top) else {
                signal.wait(&mut state);
                continue;
            };
            let now = Instant::now();
            if now < deadline {
                signal.wait_until(&mut state, deadline);
                continue;
            }
            state.idle_threads.pop();
            let round = state.jobs.start_round(now);
            let delay = state.jobs.get_admission_delay(now);
            self.admission_delay_ms
                .set_usage(delay.as_millis() as usize);
            if state.jobs.get_deadline().is_some() {
                state.wake_top_thread();
            }
            MutexGuard::unlocked(&mut state, || verify(round));
            state.jobs.finish_round();
            state.idle_threads.push(signal.clone());
        }
    }
}

impl State {
    fn wake_top_thread(&self) {
        if let Some(signal) = self.idle_threads.last() {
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
        let batch = create_batch(0, 1024);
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
