//! The runs of one index, their resident filters, and the merges that replace them.
//!
//! An index has no manifest of its own: the executor's checkpoint lists the runs. So a run's file
//! is removed only after a checkpoint that does not list it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::IndexContext;
use super::run::{READ_BUCKET_COUNT, Run, RunDescriptor, remove_runs};
use super::run_writer::RunWriter;
use crate::directory::DataDirectory;
use crate::error::{Result, StorageError};
use crate::worker::{JobHandle, Worker};

/// With two, small merges go on during a large one.
const MERGE_WORKER_COUNT: usize = 2;

/// A run that is yet to be written.
pub(crate) struct RunOutput {
    context: IndexContext,
    number: u64,
    max_filter_bytes: u64,
}

/// The part of a checkpoint that belongs to one index.
pub(crate) struct RunFlush {
    pub output: RunOutput,
    pub descriptors: Vec<RunDescriptor>,
    /// To remove once the checkpoint is durable.
    pub obsolete_numbers: Vec<u64>,
}

pub(crate) struct MergeJob {
    /// Adjacent, oldest first.
    pub inputs: Vec<Run>,
    pub output: RunOutput,
    is_cancelled: Arc<AtomicBool>,
}

struct MergeSlot {
    worker: Worker,
    /// The numbers of the inputs, and the output.
    running: Option<(Vec<u64>, JobHandle<Run>)>,
}

pub(crate) struct RunSet {
    context: IndexContext,
    /// The limit on the buckets held in memory. The newest runs have priority.
    max_filter_bytes: u64,
    /// Oldest first.
    runs: Arc<Vec<Run>>,
    /// Runs that are no longer read, but that the last checkpoint may list.
    obsolete_numbers: Vec<u64>,
    is_cancelled: Arc<AtomicBool>,
    merge_slots: Vec<MergeSlot>,
}

/// Loads the buckets of `run`, unless they would displace most others.
fn load_filter(mut run: Run, max_filter_bytes: u64) -> Result<Run> {
    if run.filter_bytes() <= max_filter_bytes / 3 {
        run.load_buckets()?;
    }
    Ok(run)
}

impl RunOutput {
    pub fn directory(&self) -> &DataDirectory {
        &self.context.directory
    }

    pub fn create_writer(&self, max_entry_count: u64) -> Result<RunWriter> {
        RunWriter::create(&self.context.directory, self.number, max_entry_count)
    }

    /// Removes a run that will not be finished.
    pub fn discard_run(&self) -> Result<()> {
        let directory = &self.context.directory;
        directory.remove_temporary_file(&directory.run_names.format_name(self.number))
    }

    /// Makes the run durable.
    pub fn finish_run(&self, writer: RunWriter, tier: u8, retain_until: u64) -> Result<Run> {
        let run = writer.finish(&self.context.directory, tier, retain_until)?;
        load_filter(run, self.max_filter_bytes)
    }
}

impl MergeJob {
    pub fn create_writer(&self) -> Result<RunWriter> {
        let counts = self.inputs.iter().map(|run| run.descriptor.entry_count);
        self.output.create_writer(counts.sum())
    }

    /// Appends the entries of the buckets from `next_index` to `entries`, and advances the index.
    pub fn read_entries(
        &self,
        run: &Run,
        next_index: &mut u64,
        entries: &mut Vec<u8>,
    ) -> Result<()> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(StorageError::Stopped);
        }
        let index = std::mem::replace(next_index, *next_index + READ_BUCKET_COUNT);
        run.read_entries(index, entries)
    }

    pub fn finish_run(&self, writer: RunWriter, tier: u8) -> Result<Run> {
        let limits = self.inputs.iter().map(|run| run.descriptor.retain_until);
        self.output
            .finish_run(writer, tier, limits.max().unwrap_or(0))
    }
}

impl RunSet {
    pub fn open(
        context: IndexContext,
        max_filter_bytes: u64,
        descriptors: &[RunDescriptor],
        open_run: fn(&DataDirectory, RunDescriptor) -> Result<Run>,
    ) -> Result<Self> {
        let (mut runs, mut filter_bytes) = (Vec::new(), 0);
        for descriptor in descriptors.iter().rev() {
            let run = open_run(&context.directory, *descriptor)?;
            filter_bytes += run.filter_bytes();
            runs.push(if filter_bytes <= max_filter_bytes {
                load_filter(run, max_filter_bytes)?
            } else {
                run
            });
        }
        runs.reverse();
        let start_slot = |_| {
            let worker = Worker::start("storage-merge", context.uses_threads)?;
            Ok(MergeSlot {
                worker,
                running: None,
            })
        };
        Ok(Self {
            merge_slots: (0..MERGE_WORKER_COUNT)
                .map(start_slot)
                .collect::<Result<_>>()?,
            context,
            max_filter_bytes,
            runs: Arc::new(runs),
            obsolete_numbers: Vec::new(),
            is_cancelled: Arc::default(),
        })
    }

    pub fn runs(&self) -> &Arc<Vec<Run>> {
        &self.runs
    }

    pub fn max_filter_bytes(&self) -> u64 {
        self.max_filter_bytes
    }

    /// Returns true if `run` is an input of a running merge.
    pub fn is_busy(&self, run: &Run) -> bool {
        is_busy(&self.merge_slots, run)
    }

    /// Drops the runs that expired before `horizon`, and returns what a checkpoint must record.
    pub fn start_flush(&mut self, horizon: u64) -> RunFlush {
        let slots = &self.merge_slots;
        let is_expired =
            |run: &mut Run| run.descriptor.retain_until < horizon && !is_busy(slots, run);
        let expired = Arc::make_mut(&mut self.runs).extract_if(.., is_expired);
        self.obsolete_numbers
            .extend(expired.map(|run| run.descriptor.number));
        RunFlush {
            output: self.allocate_output(),
            descriptors: self.runs.iter().map(|run| run.descriptor).collect(),
            obsolete_numbers: self.take_obsolete_numbers(),
        }
    }

    pub fn finish_flush(&mut self, run: Option<Run>) {
        Arc::make_mut(&mut self.runs).extend(run);
        self.limit_filters();
    }

    /// Installs the finished merges. For each idle worker, `plan_merge` may return the indexes of
    /// runs that are not busy, and the function that merges them.
    pub fn advance_merges<F: FnOnce(&MergeJob) -> Result<Run> + Send + 'static>(
        &mut self,
        plan_merge: impl Fn(&Self) -> Option<(Range<usize>, F)>,
    ) -> Result<()> {
        for index in 0..self.merge_slots.len() {
            if let Some((input_numbers, handle)) = &self.merge_slots[index].running {
                let Some(result) = handle.poll_result().transpose() else {
                    continue;
                };
                let input_numbers = input_numbers.clone();
                self.merge_slots[index].running = None;
                self.install_merge(input_numbers, result?);
            }
            self.merge_slots[index].running = plan_merge(self).map(|(indexes, merge)| {
                let inputs = self.runs[indexes].iter();
                let numbers = inputs.clone().map(|run| run.descriptor.number).collect();
                let job = MergeJob {
                    inputs: inputs.map(Run::clone_without_filter).collect(),
                    output: self.allocate_output(),
                    is_cancelled: self.is_cancelled.clone(),
                };
                let worker = &self.merge_slots[index].worker;
                (numbers, worker.submit(move || merge(&job)))
            });
        }
        Ok(())
    }

    /// Cancels the running merges and waits for them. No merge starts afterwards.
    pub fn stop_merges(&mut self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
        self.merge_slots.clear();
    }

    /// Takes over the removal of the runs of `replaced`, which is no longer read.
    pub fn supersede(&mut self, replaced: &mut Self) {
        replaced.stop_merges();
        let numbers = replaced.runs.iter().map(|run| run.descriptor.number);
        self.obsolete_numbers.extend(numbers);
        self.obsolete_numbers.append(&mut replaced.obsolete_numbers);
    }

    /// Removes the files of all runs, which no checkpoint may list.
    pub fn remove_files(&mut self) -> Result<()> {
        for slot in &mut self.merge_slots {
            if let Some((_, job)) = slot.running.take() {
                self.is_cancelled.store(true, Ordering::Relaxed);
                let output = job.wait_for_result().ok();
                (self.obsolete_numbers).extend(output.map(|run| run.descriptor.number));
            }
        }
        let mut numbers = self.take_obsolete_numbers();
        numbers.extend(self.runs.iter().map(|run| run.descriptor.number));
        remove_runs(&self.context.directory, &numbers)
    }

    pub fn take_obsolete_numbers(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.obsolete_numbers)
    }

    pub fn allocate_output(&self) -> RunOutput {
        RunOutput {
            context: self.context.clone(),
            number: self.context.next_run_number.fetch_add(1, Ordering::Relaxed),
            max_filter_bytes: self.max_filter_bytes,
        }
    }

    fn install_merge(&mut self, input_numbers: Vec<u64>, output: Run) {
        let runs = Arc::make_mut(&mut self.runs);
        let start = runs
            .iter()
            .position(|run| run.descriptor.number == input_numbers[0]);
        let start = start.expect("the inputs of a merge stay in the index");
        runs.splice(start..start + input_numbers.len(), [output]);
        self.obsolete_numbers.extend(input_numbers);
        self.limit_filters();
    }

    fn limit_filters(&mut self) {
        let mut filter_bytes = 0;
        for run in Arc::make_mut(&mut self.runs).iter_mut().rev() {
            filter_bytes += run.buckets.as_ref().map_or(0, |_| run.filter_bytes());
            run.buckets
                .take_if(|_| filter_bytes > self.max_filter_bytes);
        }
    }
}

impl Drop for RunSet {
    fn drop(&mut self) {
        self.stop_merges();
    }
}

fn is_busy(slots: &[MergeSlot], run: &Run) -> bool {
    let mut running = slots.iter().filter_map(|slot| slot.running.as_ref());
    running.any(|(input_numbers, _)| input_numbers.contains(&run.descriptor.number))
}
