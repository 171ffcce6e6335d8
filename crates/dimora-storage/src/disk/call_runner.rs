//! Runs blocking calls on a few threads of its own, so that a caller can give up on one.
//!
//! A system call cannot be cancelled, so an abandoned call may take effect later. Invariant: no call starts
//! while an abandoned one runs. So calls take effect in order, and a hang costs one wait and a bounded number of threads.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rayon::{ThreadPool, ThreadPoolBuilder};

const THREAD_COUNT: usize = 8;

/// How long a call may still last once the store stops.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct CallRunner {
    /// Dropping it waits for no thread.
    pool: ThreadPool,
    calls: Arc<RunningCalls>,
    timeout: Duration,
    is_timeout_enabled: AtomicBool,
    is_cancelled: Arc<dyn Fn() -> bool + Send + Sync>,
}

#[derive(Default)]
struct RunningCalls {
    /// By ascending start.
    by_number: Mutex<BTreeMap<u64, Call>>,
    has_call_ended: Condvar,
}

struct Call {
    started_at: Instant,
    is_abandoned: bool,
}

impl CallRunner {
    pub fn new(
        timeout: Duration,
        is_cancelled: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(THREAD_COUNT);
        let pool = builder
            .thread_name(|_| "storage-archive".to_owned())
            .build();
        Ok(Self {
            pool: pool.map_err(io::Error::other)?,
            calls: Arc::default(),
            timeout,
            is_timeout_enabled: AtomicBool::new(false),
            is_cancelled,
        })
    }

    pub fn enable_timeout(&self) {
        self.is_timeout_enabled.store(true, Ordering::Relaxed);
    }

    pub fn is_stalled(&self) -> bool {
        let calls = self.calls.by_number.lock();
        (calls.values()).any(|call| call.started_at.elapsed() >= self.timeout)
    }

    /// Fails with `TimedOut` if it gives up on `call` or on an earlier one. Without `has_timeout` it gives
    /// up only when the store stops.
    pub fn run<T: Send + 'static>(
        &self,
        has_timeout: bool,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let build_error =
            || io::Error::new(io::ErrorKind::TimedOut, "the archive does not respond");
        if (self.calls.by_number.lock().values()).any(|call| call.is_abandoned) {
            return Err(build_error());
        }
        let (sender, receiver) = mpsc::sync_channel(1);
        let start = Instant::now();
        let number = self.spawn(move || drop(sender.send(call())));
        let has_timeout = has_timeout && self.is_timeout_enabled.load(Ordering::Relaxed);
        loop {
            if let Ok(result) = receiver.recv_timeout(STOP_POLL_INTERVAL) {
                return result;
            }
            let elapsed = start.elapsed();
            if (has_timeout && elapsed >= self.timeout)
                || (elapsed >= STOP_TIMEOUT && (self.is_cancelled)())
            {
                let mut calls = self.calls.by_number.lock();
                // The call's number may be reused once its result is sent.
                if let Ok(result) = receiver.try_recv() {
                    return result;
                }
                (calls.entry(number)).and_modify(|call| call.is_abandoned = true);
                return Err(build_error());
            }
        }
    }

    /// Starts `call` without waiting for it, and returns its number.
    pub fn spawn(&self, call: impl FnOnce() + Send + 'static) -> u64 {
        let mut by_number = self.calls.by_number.lock();
        let number = by_number.last_key_value().map_or(0, |(last, _)| last + 1);
        let started = Call {
            started_at: Instant::now(),
            is_abandoned: false,
        };
        by_number.insert(number, started);
        let calls = self.calls.clone();
        self.pool.spawn(move || {
            call();
            calls.by_number.lock().remove(&number);
            calls.has_call_ended.notify_all();
        });
        number
    }
}

impl Drop for CallRunner {
    /// A call keeps its directory locked, so the next start needs it to have ended.
    fn drop(&mut self) {
        let mut calls = self.calls.by_number.lock();
        (self.calls.has_call_ended).wait_while_for(&mut calls, |it| !it.is_empty(), STOP_TIMEOUT);
    }
}
