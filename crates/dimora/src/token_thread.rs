//! The thread that makes the calls to a hardware token, which can hang.
//!
//! Invariant: no caller waits longer than the timeout, and none keeps a runtime's other tasks from running.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tokio::runtime::{Handle, RuntimeFlavor};

type Call<S> = Box<dyn FnOnce(&mut S) + Send>;

/// Runs calls on a state `S`, one at a time.
pub struct TokenThread<S> {
    /// `None` only during the drop.
    worker: Option<(mpsc::Sender<Call<S>>, JoinHandle<()>)>,
    call_start: CallStart,
    timeout: Duration,
}

/// The start of the call in progress.
#[derive(Clone, Default)]
struct CallStart(Arc<Mutex<Option<Instant>>>);

impl CallStart {
    fn lock(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<S: Default + 'static> TokenThread<S> {
    pub fn start(timeout: Duration) -> Result<Self> {
        let (sender, calls) = mpsc::channel::<Call<S>>();
        let thread = thread::Builder::new().spawn(move || {
            let mut state = S::default();
            calls.into_iter().for_each(|call| call(&mut state));
        })?;
        Ok(Self {
            worker: Some((sender, thread)),
            call_start: CallStart::default(),
            timeout,
        })
    }

    /// The timeout runs from the start of any call in progress, so behind one that hangs the others fail at once.
    pub fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut S) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (timeout, queued_at) = (self.timeout, Instant::now());
        let build_error = || anyhow!("the token has not answered within {timeout:?}");
        let elapsed = self.call_start.lock().map(|start| start.elapsed());
        let remaining = timeout.checked_sub(elapsed.unwrap_or_default());
        let remaining = remaining.ok_or_else(build_error)?;
        let (sender, receiver) = mpsc::channel();
        let call_start = self.call_start.clone();
        let timed_call = move |state: &mut S| {
            if queued_at.elapsed() < remaining {
                *call_start.lock() = Some(Instant::now());
                let result = call(state);
                *call_start.lock() = None;
                // The caller may have timed out.
                let _ = sender.send(result);
            }
        };
        let (calls, _) = self.worker.as_ref().expect("it is not dropped");
        (calls.send(Box::new(timed_call))).expect("the thread runs until the drop");
        let wait_for_result = || receiver.recv_timeout(remaining);
        let result = match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
            Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(wait_for_result),
            _ => wait_for_result(),
        };
        result.unwrap_or_else(|_: RecvTimeoutError| Err(build_error()))
    }
}

/// The thread closes its session before the process unloads the module, unless a call hangs.
impl<S> Drop for TokenThread<S> {
    fn drop(&mut self) {
        if let Some((calls, thread)) = self.worker.take()
            && self.call_start.lock().is_none()
        {
            drop(calls);
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_fail_while_one_hangs_and_succeed_after_it() {
        let token = TokenThread::<u32>::start(Duration::from_secs(2)).unwrap();
        let (release, signal) = mpsc::channel::<()>();
        let hung = token.run_call(move |_| Ok(signal.recv()));
        assert!(hung.unwrap_err().to_string().contains("within 2s"));
        let increment_count = |count: &mut u32| {
            *count += 1;
            Ok(*count)
        };
        assert!(token.run_call(increment_count).is_err());

        drop(release);
        let mut results = std::iter::repeat_with(|| token.run_call(increment_count));
        assert_eq!(results.find_map(Result::ok), Some(1));
    }

    /// The call ends only once another task has run, on a runtime with one worker.
    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn other_tasks_run_while_a_caller_waits() {
        let token = TokenThread::<()>::start(Duration::from_secs(60)).unwrap();
        let caller = tokio::spawn(async move {
            let (sender, receiver) = mpsc::channel();
            tokio::spawn(async move { sender.send(7) });
            token.run_call(move |()| Ok(receiver.recv()?))
        });
        assert_eq!(caller.await.unwrap().unwrap(), 7);
    }
}
