//! The maintenance thread: retention, the scrub and its repairs, the history's rebuild, and the
//! disk space warning.
//!
//! Nothing here is needed for ordering, so a failure is logged and retried, and never stops the
//! node.

mod archiving;
mod file_checks;
mod pacing;
mod peer_source;
mod rebuild_backoff;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::{
    FileMonitor, LOW_SPACE_PERCENT, Maintenance, Reader, RepairError, ScrubStep, StorageError,
};
use dimora_types::Height;
use pacing::STOP_POLL_INTERVAL;
pub use peer_source::RepairInbox;
use peer_source::{PeerPlan, PeerSource};
use rand::seq::SliceRandom as _;
use rebuild_backoff::RebuildBackoff;
use tokio_util::sync::CancellationToken;

use crate::config::NodeConfig;
use crate::context::Context;
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::peers::OutboundLinks;

const RETENTION_INTERVAL: Duration = Duration::from_secs(1);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const EVIDENCE_REREAD_INTERVAL: Duration = Duration::from_secs(30);
/// How long the history's rebuild works before the other tasks get a turn.
const REBUILD_TURN: Duration = Duration::from_millis(200);
/// The same for its pruned blocks.
const PRUNED_BLOCKS_TURN: Duration = Duration::from_secs(2);

/// The delay after a scrub pass. It is the shorter one while damage remains, doubling each time.
const MIN_PASS_DELAY: Duration = Duration::from_secs(1);
const MAX_PASS_DELAY: Duration = Duration::from_secs(3600);

/// A repair's timeouts double up to this factor while every peer is too slow for them.
const MAX_TIMEOUT_FACTOR: u32 = 64;

struct MaintenanceThread {
    context: Arc<Context>,
    outbound: Arc<OutboundLinks>,
    stop_signal: CancellationToken,
    maintenance: Maintenance,
    reader: Reader,
    scrub_bytes_per_s: f64,
    plan: PeerPlan,
    /// The size of the rebuild's last request for pruned blocks.
    pruned_block_count: u16,
    rebuild_backoff: RebuildBackoff,
    unrepaired_count: i64,
    retry_delay: Duration,
}

/// Does one step of work and returns the time until the next.
type Task = fn(&mut MaintenanceThread) -> Result<Duration, StorageError>;

const SCRUB_TASK_INDEX: usize = 2;

pub fn spawn_maintenance(
    threads: &mut Threads,
    context: &Arc<Context>,
    config: &NodeConfig,
    reader: Reader,
    outbound: Arc<OutboundLinks>,
) -> Result<(), NodeError> {
    let monitor = FileMonitor::new(reader.clone());
    let stop_signal = threads.stop_signal().clone();
    threads.spawn("check-files", move || {
        file_checks::run_file_checks(&monitor, &stop_signal);
        Ok(())
    })?;
    let mut maintenance = Maintenance::new(reader.clone(), config.retention)?;
    if let Some(archiver) = maintenance.take_archiver() {
        let context = context.clone();
        let stop_signal = threads.stop_signal().clone();
        threads.spawn("archive", move || {
            archiving::run_archiver(archiver, &context.metrics, &stop_signal);
            Ok(())
        })?;
    }
    let mut peers: Vec<_> = context.cluster.committee().nodes().collect();
    peers.rotate_left(context.node.index());
    peers.remove(0);
    let thread = MaintenanceThread {
        context: context.clone(),
        outbound,
        stop_signal: threads.stop_signal().clone(),
        maintenance,
        reader,
        scrub_bytes_per_s: config.scrub_bytes_per_s.max(1) as f64,
        plan: PeerPlan {
            peers,
            timeout_factor: 1,
        },
        pruned_block_count: 1,
        rebuild_backoff: RebuildBackoff::default(),
        unrepaired_count: 0,
        retry_delay: MIN_PASS_DELAY,
    };
    threads.spawn("maintain", move || {
        thread.run_tasks();
        Ok(())
    })
}

/// Repeats `execute` while it waits for a damaged block. Returns `None` if the node stops meanwhile.
pub fn wait_for_repair<T>(
    stop_signal: &CancellationToken,
    mut execute: impl FnMut() -> Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    loop {
        match execute() {
            Err(StorageError::AwaitingRepair(_)) if stop_signal.is_cancelled() => return Ok(None),
            Err(StorageError::AwaitingRepair(_)) => std::thread::sleep(STOP_POLL_INTERVAL),
            result => return result.map(Some),
        }
    }
}

impl MaintenanceThread {
    fn run_tasks(mut self) {
        let tasks: [Task; 7] = [
            Self::check_space,
            Self::apply_retention,
            Self::scrub_segment,
            Self::repair_awaited_block,
            Self::rebuild_history,
            Self::execute_pruned_blocks,
            Self::reread_evidence,
        ];
        let mut schedule = tasks.map(|task| (task, Instant::now()));
        let mut damage_count = 0;
        while !self.stop_signal.is_cancelled() {
            // The archiver waits for the repair of a segment that it cannot read.
            if std::mem::replace(&mut damage_count, self.reader.get_damage_count()) < damage_count {
                schedule[SCRUB_TASK_INDEX].1 = Instant::now();
            }
            for (task, due_at) in schedule
                .iter_mut()
                .filter(|entry| entry.1 <= Instant::now())
            {
                let delay = task(&mut self).unwrap_or_else(|error| {
                    tracing::warn!(%error, "storage maintenance failed and will be retried");
                    RETENTION_INTERVAL
                });
                *due_at = Instant::now() + delay;
            }
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
    }

    fn check_space(&mut self) -> Result<Duration, StorageError> {
        let Some(space) = self.maintenance.get_disk_space()? else {
            return Ok(SPACE_CHECK_INTERVAL);
        };
        let metrics = &self.context.metrics;
        metrics
            .disk_available_bytes
            .set(space.available_bytes as i64);
        metrics.disk_size_bytes.set(space.total_bytes as i64);
        if space.available_bytes < space.total_bytes / 100 * LOW_SPACE_PERCENT {
            tracing::warn!(
                available_gib = space.available_bytes >> 30,
                total_gib = space.total_bytes >> 30,
                "the data disk is nearly full, and the node stops when it is: add space, or set \
                 storage.archive_directory"
            );
        }
        Ok(SPACE_CHECK_INTERVAL)
    }

    fn reread_evidence(&mut self) -> Result<Duration, StorageError> {
        self.maintenance.reread_evidence();
        Ok(EVIDENCE_REREAD_INTERVAL)
    }

    fn apply_retention(&mut self) -> Result<Duration, StorageError> {
        self.maintenance.read_backup_time()?;
        let permission = *self.context.pruning_permission.read();
        self.maintenance.set_pruning_permission(permission);
        let has_moved = self.maintenance.process_sealed_segments()?;
        Ok(if has_moved {
            Duration::ZERO
        } else {
            RETENTION_INTERVAL
        })
    }

    fn repair_awaited_block(&mut self) -> Result<Duration, StorageError> {
        if !self.maintenance.prioritize_awaited_block() {
            return Ok(RETENTION_INTERVAL);
        }
        let result = self.repair_next_segment();
        self.maintenance.resume_pass();
        result
    }

    fn repair_next_segment(&mut self) -> Result<Duration, StorageError> {
        if let ScrubStep::Damaged(heights) = self.run_scrub_step()? {
            if self.repair_blocks(heights.clone())? {
                return Ok(Duration::ZERO);
            }
            tracing::warn!(
                ?heights,
                "execution or a query waits for these blocks; if no node has them, restore a backup"
            );
        }
        Ok(RETENTION_INTERVAL)
    }

    fn rebuild_history(&mut self) -> Result<Duration, StorageError> {
        let start = Instant::now();
        while self.maintenance.rebuild_history()? {
            if start.elapsed() >= REBUILD_TURN {
                return Ok(Duration::ZERO);
            }
        }
        Ok(RETENTION_INTERVAL)
    }

    /// It takes at most half of the time, so that slow peers cannot keep the retention from its work.
    fn execute_pruned_blocks(&mut self) -> Result<Duration, StorageError> {
        let heights = self.maintenance.list_pruned_blocks()?;
        if heights.is_empty() {
            self.rebuild_backoff = RebuildBackoff::default();
            return Ok(RETENTION_INTERVAL);
        }
        if heights.start == 1 && self.rebuild_backoff.failed_height != Some(1) {
            // The peer in front may have forged the blocks of an earlier attempt.
            self.plan.peers.shuffle(&mut rand::rng());
        }
        let committee = &self.context.current_nodes.borrow().committee().clone();
        let send = |envelope: &_| self.outbound.send(envelope);
        let mut plan = self.plan.clone();
        plan.timeout_factor = (plan.timeout_factor).max(self.rebuild_backoff.get_timeout_factor());
        let mut source = PeerSource::new(
            &self.context.repair_inbox,
            &send,
            &self.stop_signal,
            plan,
            heights.end,
        );
        // A node that catches up needs the peers' queues for that.
        if self.context.check_availability().is_ok() {
            source.enable_pipelining(self.pruned_block_count);
        }
        let (start, mut result) = (Instant::now(), Ok(()));
        for height in heights {
            let is_turn_over =
                start.elapsed() >= PRUNED_BLOCKS_TURN && !source.has_requested(height);
            if result.is_err() || is_turn_over {
                break;
            }
            result = (self.maintenance).execute_pruned_block(committee, &mut source);
            if result.is_ok() {
                self.rebuild_backoff.failed_height = None;
            }
        }
        (self.plan.peers, self.pruned_block_count) = (source.list_peers(), 1);
        match result {
            Ok(()) => {
                self.pruned_block_count = source.get_request_block_count();
                Ok(start.elapsed())
            }
            Err(RepairError::Storage(error)) => Err(error),
            Err(error @ (RepairError::Unavailable(height) | RepairError::Chain { height, .. })) => {
                tracing::warn!(%error, "the rebuild waits for a block that this node has pruned");
                (self.rebuild_backoff).record_failure(height, &mut self.plan.peers);
                Ok(start.elapsed() + RETENTION_INTERVAL)
            }
        }
    }

    fn run_scrub_step(&mut self) -> Result<ScrubStep, StorageError> {
        let committee = self.context.current_nodes.borrow().committee().clone();
        self.maintenance.set_committee(committee);
        self.maintenance.scrub_next_segment()
    }

    fn scrub_segment(&mut self) -> Result<Duration, StorageError> {
        let result = self.run_scrub_step();
        // The pass goes on behind a segment that it cannot open.
        match result.inspect_err(|_| self.unrepaired_count += 1)? {
            ScrubStep::Intact { size_bytes } => Ok(Duration::from_secs_f64(
                size_bytes as f64 / self.scrub_bytes_per_s,
            )),
            ScrubStep::Damaged(heights) => {
                let result = self.repair_blocks(heights);
                self.unrepaired_count += i64::from(!matches!(result, Ok(true)));
                result.map(|_| Duration::ZERO)
            }
            ScrubStep::AwaitingSeal => Ok(MIN_PASS_DELAY),
            ScrubStep::PassComplete => {
                // A repair that a query has started may have failed outside the pass.
                let unrepaired_count = std::mem::take(&mut self.unrepaired_count)
                    .max(self.reader.get_damaged_height().is_some().into());
                self.context.metrics.damaged_segments.set(unrepaired_count);
                if unrepaired_count == 0 && !self.reader.has_history_read_error() {
                    (self.retry_delay, self.plan.timeout_factor) = (MIN_PASS_DELAY, 1);
                    return Ok(MAX_PASS_DELAY);
                }
                self.retry_delay = MAX_PASS_DELAY.min(2 * self.retry_delay);
                Ok(self.retry_delay)
            }
        }
    }

    /// Starts with each peer once, since any may supply a wrong block. Returns true on success.
    fn repair_blocks(&mut self, heights: Range<Height>) -> Result<bool, StorageError> {
        let committee = &self.context.current_nodes.borrow().committee().clone();
        let send = |envelope: &_| self.outbound.send(envelope);
        let mut has_timed_out = false;
        for _ in 0..self.plan.peers.len() {
            let peer = self.plan.peers[0];
            let mut source = PeerSource::new(
                &self.context.repair_inbox,
                &send,
                &self.stop_signal,
                self.plan.clone(),
                heights.end,
            );
            let result = (self.maintenance).repair_blocks(heights.clone(), committee, &mut source);
            has_timed_out |= source.has_timed_out();
            match result {
                Ok(()) => {
                    // A peer that is down or has pruned the blocks would delay the next repair again.
                    self.plan.peers = source.list_peers();
                    tracing::info!(?heights, "a damaged or missing log segment is repaired");
                    self.context.metrics.repaired_segments.inc();
                    return Ok(true);
                }
                Err(RepairError::Storage(error)) if error.is_damage() => break,
                Err(RepairError::Storage(error)) => return Err(error),
                Err(_) if self.stop_signal.is_cancelled() => return Ok(false),
                Err(RepairError::Unavailable(_)) => break,
                Err(error) => tracing::debug!(?heights, %peer, %error, "a repair failed"),
            }
            self.plan.peers.rotate_left(1);
        }
        if has_timed_out {
            self.plan.timeout_factor = MAX_TIMEOUT_FACTOR.min(2 * self.plan.timeout_factor);
        }
        // With several hostile peers, no rotation may have them all behind the correct ones.
        self.plan.peers.shuffle(&mut rand::rng());
        tracing::warn!(
            ?heights,
            "a log segment is damaged or missing, and no peer could supply it"
        );
        Ok(false)
    }
}
