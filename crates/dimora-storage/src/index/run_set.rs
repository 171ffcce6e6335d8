//! The runs of one index, their resident filters, and the merges that replace them.
//!
//! An index has no manifest of its own: the executor's checkpoint lists the runs. So a run's file
//! is removed only after a checkpoint that does not list it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::merge::{MergePlan, RunMerger};
use super::run::{Filter, Run, RunDescriptor, remove_runs};
use super::run_output::{IndexContext, RunOutput, load_filter};
use super::shard::Shard;
use crate::directory::DataDirectory;
use crate::error::Result;
use crate::worker::{JobHandle, Worker, map_in_parallel};

/// With two, small merges go on during a large one.
const MERGE_WORKER_COUNT: usize = 2;

/// The part of a checkpoint that belongs to one index.
pub(crate) struct RunFlush {
    pub output: RunOutput,
    pub descriptors: Vec<RunDescriptor>,
    /// To remove once the checkpoint is durable.
    pub obsolete_numbers: Vec<u64>,
}

struct RunningMerge {
    replaced_numbers: Vec<u64>,
    shard: Shard,
    output: JobHandle<Run>,
}

struct MergeSlot {
    worker: Worker,
    running: Option<RunningMerge>,
}

pub(crate) struct RunSet {
    context: IndexContext,
    /// The limit on the buckets held in memory. The newest runs have priority.
    max_filter_bytes: u64,
    /// Those of the shards, and then the others from the oldest to the newest.
    runs: Arc<Vec<Run>>,
    /// Runs that are no longer read, but that the last checkpoint may list.
    obsolete_numbers: Vec<u64>,
    is_cancelled: Arc<AtomicBool>,
    merge_slots: Vec<MergeSlot>,
}

impl RunSet {
    pub fn open(
        context: IndexContext,
        max_filter_bytes: u64,
        descriptors: &[RunDescriptor],
        open_run: fn(&DataDirectory, RunDescriptor) -> Result<Run>,
    ) -> Result<Self> {
        let mut filter_bytes = 0u64;
        let select_resident = |descriptor: &RunDescriptor| {
            filter_bytes = filter_bytes.saturating_add(descriptor.filter_bytes());
            (*descriptor, filter_bytes <= max_filter_bytes)
        };
        let selected = descriptors.iter().rev().map(select_resident).collect();
        let mut runs = map_in_parallel(
            context.uses_threads,
            selected,
            |(descriptor, is_resident)| {
                let run = open_run(&context.directory, descriptor)?;
                load_filter(run, u64::from(is_resident) * max_filter_bytes)
            },
        )?;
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

    /// Returns true if the output of a running merge replaces `run`.
    pub fn is_busy(&self, run: &Run) -> bool {
        let mut merges = self.list_running_merges();
        merges.any(|merge| merge.replaced_numbers.contains(&run.descriptor.number))
    }

    pub fn is_merging_shard(&self) -> bool {
        self.list_running_merges().any(|it| !it.shard.is_whole())
    }

    fn list_running_merges(&self) -> impl Iterator<Item = &RunningMerge> {
        self.merge_slots.iter().filter_map(|it| it.running.as_ref())
    }

    /// Drops the runs that pass `is_obsolete` and are not busy.
    pub fn drop_runs(&mut self, is_obsolete: impl Fn(&Run) -> bool) {
        let runs = self.runs.iter();
        let dropped = runs.filter(|run| is_obsolete(run) && !self.is_busy(run));
        self.retire_runs(dropped.map(|run| run.descriptor.number).collect());
    }

    /// Drops the runs that expired before `horizon`, and returns what a checkpoint must record.
    pub fn start_flush(&mut self, horizon: u64) -> RunFlush {
        self.drop_runs(|run| run.descriptor.retain_until < horizon);
        RunFlush {
            output: self.allocate_output(),
            descriptors: self.runs.iter().map(|run| run.descriptor).collect(),
            obsolete_numbers: self.take_obsolete_numbers(),
        }
    }

    /// `run` must be the newest, or belong to a shard.
    pub fn add_run(&mut self, run: Run) {
        let index = usize::from(run.descriptor.shard.is_whole()) * self.runs.len();
        self.insert_run(index, run);
    }

    /// Installs the finished merges. For each idle worker, `plan_merge` may return a merge that
    /// replaces no busy run.
    pub fn advance_merges<M: RunMerger>(
        &mut self,
        plan_merge: impl Fn(&Self) -> Option<(MergePlan, M)>,
    ) -> Result<()> {
        for index in 0..self.merge_slots.len() {
            if let Some(merge) = &self.merge_slots[index].running {
                let Some(result) = merge.output.poll_result().transpose() else {
                    continue;
                };
                let replaced_numbers = merge.replaced_numbers.clone();
                self.merge_slots[index].running = None;
                self.install_merge(replaced_numbers, result?);
            }
            self.merge_slots[index].running = plan_merge(self).map(|(plan, merger)| {
                let (output, is_cancelled) = (self.allocate_output(), self.is_cancelled.clone());
                RunningMerge {
                    replaced_numbers: plan.list_replaced_numbers(),
                    shard: plan.shard,
                    output: (self.merge_slots[index].worker)
                        .submit(move || merger.merge_runs(&plan, &output, &is_cancelled)),
                }
            });
        }
        Ok(())
    }

    /// Waits for the running merge of a shard, if there is one, and installs it.
    pub fn wait_for_shard(&mut self) -> Result<()> {
        let mut slots = self.merge_slots.iter_mut();
        if let Some(merge) = slots.find_map(|slot| slot.running.take_if(|it| !it.shard.is_whole()))
        {
            self.install_merge(merge.replaced_numbers, merge.output.wait_for_result()?);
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
        self.is_cancelled.store(true, Ordering::Relaxed);
        for merge in (self.merge_slots.iter_mut()).filter_map(|slot| slot.running.take()) {
            let output = merge.output.wait_for_result().ok();
            (self.obsolete_numbers).extend(output.map(|run| run.descriptor.number));
        }
        let mut numbers = self.take_obsolete_numbers();
        numbers.extend(self.runs.iter().map(|run| run.descriptor.number));
        remove_runs(&self.context.directory, &numbers)
    }

    pub fn add_obsolete_numbers(&mut self, numbers: Vec<u64>) {
        self.obsolete_numbers.extend(numbers);
    }

    pub fn take_obsolete_numbers(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.obsolete_numbers)
    }

    pub fn allocate_output(&self) -> RunOutput {
        RunOutput::allocate(&self.context, self.max_filter_bytes)
    }

    fn install_merge(&mut self, replaced_numbers: Vec<u64>, output: Run) {
        let is_replaced = |run: &Run| replaced_numbers.contains(&run.descriptor.number);
        let index = self.runs.iter().position(is_replaced).unwrap_or(0);
        self.retire_runs(replaced_numbers);
        self.insert_run(index, output);
    }

    fn retire_runs(&mut self, numbers: Vec<u64>) {
        if !numbers.is_empty() {
            Arc::make_mut(&mut self.runs).retain(|run| !numbers.contains(&run.descriptor.number));
            self.obsolete_numbers.extend(numbers);
        }
    }

    fn insert_run(&mut self, index: usize, run: Run) {
        let runs = Arc::make_mut(&mut self.runs);
        runs.insert(index, run);
        let mut filter_bytes = 0;
        for run in runs.iter_mut().rev() {
            if let Filter::Buckets(_) = run.filter {
                filter_bytes += run.descriptor.filter_bytes();
                if filter_bytes > self.max_filter_bytes {
                    run.filter = Filter::OnDisk;
                }
            }
        }
    }
}

impl Drop for RunSet {
    fn drop(&mut self) {
        self.stop_merges();
    }
}
