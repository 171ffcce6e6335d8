//! Starts the node's threads and stops them together.
//!
//! Invariant: once any thread fails or panics, every other thread stops, so a node never goes on
//! voting or replying with a part missing.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use dimora_storage::lower_thread_priority;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use crate::error::NodeError;

/// These threads go first when the cores are full. Votes and acks wait for the first three, which do little
/// work. A queue ahead of the last would delay all banks alike, whereas admission spares the small ones.
const URGENT_THREAD_NAMES: [&str; 4] = ["core", "commit", "links", "banks"];

#[derive(Default)]
pub struct Threads {
    stop_signal: CancellationToken,
    first_failure: Arc<Mutex<Option<NodeError>>>,
    handles: Vec<(&'static str, JoinHandle<()>)>,
}

impl Threads {
    /// Is cancelled when the node begins to stop.
    pub fn stop_signal(&self) -> &CancellationToken {
        &self.stop_signal
    }

    /// Runs `work` on a new thread. The node stops when `work` returns.
    pub fn spawn(
        &mut self,
        name: &'static str,
        work: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let stop_guard = self.stop_signal.clone().drop_guard();
        let first_failure = self.first_failure.clone();
        let run = move || {
            if !URGENT_THREAD_NAMES.contains(&name) {
                lower_thread_priority();
            }
            let _stop_guard = stop_guard;
            if let Err(error) = work() {
                tracing::error!(thread = name, %error, "the node stops");
                first_failure.lock().get_or_insert(error);
            }
        };
        let handle = thread::Builder::new().name(name.to_owned()).spawn(run);
        self.handles.push((name, handle.map_err(NodeError::Spawn)?));
        Ok(())
    }

    /// Calls [`Self::spawn_paced_runtime`] with a constant interval.
    pub fn spawn_runtime(
        &mut self,
        name: &'static str,
        wake_interval: Duration,
        main_task: impl Future<Output = Result<(), NodeError>> + Send + 'static,
    ) -> Result<Handle, NodeError> {
        self.spawn_paced_runtime(name, move || wake_interval, main_task)
    }

    /// Runs `main_task` on a new single-threaded runtime until it returns or the node stops. The
    /// runtime's other tasks are then dropped, which closes their sockets.
    ///
    /// The thread polls its sockets at most once per `get_wake_interval()` unless it has work left or is
    /// unparked. A wake-up costs more than a small message does, so under load one should serve several.
    pub fn spawn_paced_runtime(
        &mut self,
        name: &'static str,
        get_wake_interval: impl Fn() -> Duration + Send + Sync + 'static,
        main_task: impl Future<Output = Result<(), NodeError>> + Send + 'static,
    ) -> Result<Handle, NodeError> {
        let next_wake_at = Mutex::new(Instant::now());
        let runtime = Builder::new_current_thread()
            .enable_all()
            // Other threads wake tasks through a queue that by default gets one turn in 31. Blocks and
            // answers arrive that way, and would wait for many rounds of the busy sockets.
            .global_queue_interval(2)
            .on_thread_park(move || {
                let mut next_wake_at = next_wake_at.lock();
                // Even a timeout of 0 suspends the thread, because the kernel adds its timer slack.
                if let Some(pause) = next_wake_at.checked_duration_since(Instant::now()) {
                    thread::park_timeout(pause);
                }
                *next_wake_at = Instant::now() + get_wake_interval();
            })
            .thread_name("read")
            .build();
        let runtime = runtime.map_err(NodeError::Spawn)?;
        let (handle, stop_signal) = (runtime.handle().clone(), self.stop_signal.clone());
        self.spawn(name, move || {
            // The main task is spawned, so that it takes turns with the other tasks.
            let main_task = runtime.spawn(main_task);
            match runtime.block_on(stop_signal.run_until_cancelled(main_task)) {
                None => Ok(()),
                Some(result) => result.map_err(|_| NodeError::Panicked(name))?,
            }
        })?;
        Ok(handle)
    }

    /// Stops every thread, waits for them and returns the first failure.
    pub fn stop(&mut self) -> Result<(), NodeError> {
        self.stop_signal.cancel();
        for (name, handle) in self.handles.drain(..) {
            if handle.join().is_err() {
                self.first_failure
                    .lock()
                    .get_or_insert(NodeError::Panicked(name));
            }
        }
        self.first_failure.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // Each failure has been logged by its thread.
        let _ = self.stop();
    }
}
