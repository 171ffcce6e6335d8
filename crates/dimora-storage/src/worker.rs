//! Runs jobs in order, either on a background thread or at once on the caller's, or in parallel.

use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::thread::{self, JoinHandle};

use rayon::prelude::*;

use crate::error::{IoContext, Result, StorageError};

/// At this limit `submit` blocks. Each user waits for one job before it submits the next.
const MAX_QUEUED_JOB_COUNT: usize = 1;

/// Bounds the memory of [`map_in_parallel`]. More threads would wait for the disk.
const MAX_PARALLEL_JOB_COUNT: usize = 8;

/// A background thread gets a third of the share of a foreground one, so it is never starved.
const BACKGROUND_NICE_INCREMENT: i32 = 5;

type Job = Box<dyn FnOnce() + Send>;

/// Dropping a worker waits for its jobs, so none writes to a directory that is opened again.
pub(crate) struct Worker {
    thread: Option<(SyncSender<Job>, JoinHandle<()>)>,
}

/// The future result of a job.
pub(crate) struct JobHandle<T>(Receiver<Result<T>>);

/// Lets the process's other threads run before the calling one, and before those that it starts.
pub fn lower_thread_priority() {
    // Only Linux keeps the value per thread. A failure costs latency when the cores are full, and no more.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT);
    }
}

impl Worker {
    pub fn start(name: &str, uses_thread: bool) -> Result<Self> {
        Self::start_with_setup(name, uses_thread, lower_thread_priority)
    }

    /// For jobs that votes wait for.
    pub fn start_in_foreground(name: &str, uses_thread: bool) -> Result<Self> {
        Self::start_with_setup(name, uses_thread, || {})
    }

    fn start_with_setup(name: &str, uses_thread: bool, set_up_thread: fn()) -> Result<Self> {
        if !uses_thread {
            return Ok(Self { thread: None });
        }
        let (sender, jobs) = sync_channel::<Job>(MAX_QUEUED_JOB_COUNT);
        let builder = thread::Builder::new().name(name.to_owned());
        let handle = builder.spawn(move || {
            set_up_thread();
            jobs.into_iter().for_each(|job| job());
        });
        Ok(Self {
            thread: Some((sender, handle.add_context("start thread", name)?)),
        })
    }

    pub fn submit<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> JobHandle<T> {
        let (sender, receiver) = sync_channel(1);
        // A send fails only if its receiver is gone, which the handle reports as `Stopped`.
        let job = move || drop(sender.send(job()));
        match &self.thread {
            Some((jobs, _)) => drop(jobs.send(Box::new(job))),
            None => job(),
        }
        JobHandle(receiver)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some((jobs, handle)) = self.thread.take() {
            drop(jobs);
            drop(handle.join());
        }
    }
}

impl<T> JobHandle<T> {
    pub fn wait_for_result(&self) -> Result<T> {
        self.0.recv().unwrap_or(Err(StorageError::Stopped))
    }

    /// Returns `None` while the job runs.
    pub fn poll_result(&self) -> Result<Option<T>> {
        match self.0.try_recv() {
            Ok(result) => result.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(StorageError::Stopped),
        }
    }
}

/// Returns the results in the order of `inputs`, or an error of one.
pub(crate) fn map_in_parallel<I: Send, T: Send>(
    uses_threads: bool,
    inputs: Vec<I>,
    job: impl Fn(I) -> Result<T> + Send + Sync,
) -> Result<Vec<T>> {
    if !uses_threads || inputs.len() < 2 {
        return inputs.into_iter().map(job).collect();
    }
    let builder = rayon::ThreadPoolBuilder::new().thread_name(|_| "storage-bulk".to_owned());
    let pool = builder
        .num_threads(inputs.len().min(MAX_PARALLEL_JOB_COUNT))
        .build();
    let pool = pool.map_err(std::io::Error::other);
    let jobs = inputs.into_par_iter().with_max_len(1);
    (pool.add_context("start thread", "storage-bulk")?).install(|| jobs.map(job).collect())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const MAX_NICE_VALUE: i32 = 19;

    fn read_nice_value() -> i32 {
        rustix::process::getpriority_process(None).unwrap()
    }

    #[test]
    fn only_a_background_worker_has_a_lower_priority_than_its_caller() {
        let own_value = read_nice_value();
        let workers = [
            Worker::start("background", true),
            Worker::start_in_foreground("foreground", true),
        ];
        let values = workers.map(|worker| {
            let job = worker.unwrap().submit(|| Ok(read_nice_value()));
            job.wait_for_result().unwrap()
        });
        let background_value = MAX_NICE_VALUE.min(own_value + BACKGROUND_NICE_INCREMENT);
        assert_eq!(values, [background_value, own_value]);
        assert_eq!(read_nice_value(), own_value);
    }
}
