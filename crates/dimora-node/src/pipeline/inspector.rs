//! Runs reads of the ledger's state on the executor thread, between two blocks.
//!
//! Invariant: at most one read is queued, and all reads together take at most a fifth of that thread's
//! time, however many are requested.

use std::sync::{Arc, Weak, mpsc};

use dimora_storage::Executor;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep_until};

use super::preparation::{BlockQueue, Job, Task};

/// The pause after a read, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 4;

#[derive(Clone)]
pub struct Inspector {
    /// It is weak, because the thread ends when the driver drops its sender.
    tasks: Weak<mpsc::Sender<Task>>,
    /// The earliest start of the next read.
    next_start: Arc<Mutex<Instant>>,
}

impl Inspector {
    pub fn new(queue: &BlockQueue) -> Self {
        Self {
            tasks: Arc::downgrade(&queue.tasks),
            next_start: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// Returns `None` while the node stops.
    pub async fn inspect<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Executor) -> T + Send + 'static,
    ) -> Option<T> {
        let mut next_start = self.next_start.clone().lock_owned().await;
        sleep_until(*next_start).await;
        let (sender, receiver) = oneshot::channel();
        // The job holds the lock, so that a cancelled query counts too.
        let job = Job::Inspect(Box::new(move |executor| {
            let started_at = Instant::now();
            let result = read(executor);
            *next_start = Instant::now() + PAUSE_FACTOR * started_at.elapsed();
            let _ = sender.send(result);
        }));
        self.tasks.upgrade()?.send(Task::PassJob(job)).ok()?;
        receiver.await.ok()
    }
}
