//! The maintenance thread's tasks: pruning, the scrub and its repairs, the history's rebuild, and the
//! disk space warning. Each does one step and says when its next is due.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::{LOW_SPACE_PERCENT, Maintenance, Reader, ScrubStep, StorageError};
use dimora_types::Height;
use tokio_util::sync::CancellationToken;

use super::lagging_peers::LaggingPeers;
use super::pacing::{IDLE_INTERVAL, STOP_POLL_INTERVAL};
use super::peer_repairs::PeerRepairs;
use crate::context::Context;

const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const EVIDENCE_REREAD_INTERVAL: Duration = Duration::from_secs(30);
/// How long the history's rebuild works before the other tasks run.
const REBUILD_TIME_SLICE: Duration = Duration::from_millis(200);
/// A search for damaged pages that has found none is followed by a pause of this many times its duration.
const PAGE_SEARCH_FACTOR: u32 = 4;

/// The delay after a scrub pass. It is the shorter one while damage remains, doubling each time.
const MIN_PASS_DELAY: Duration = Duration::from_secs(1);
const MAX_PASS_DELAY: Duration = Duration::from_secs(3600);

/// The blocks before the log wait while the node lacks more of the newest ones than this.
const MAX_BACKFILL_LAG: Height = 256;

pub(super) struct MaintenanceTasks {
    context: Arc<Context>,
    maintenance: Maintenance,
    repairs: PeerRepairs,
    reader: Reader,
    lagging_peers: LaggingPeers,
    scrub_bytes_per_s: f64,
    unrepaired_count: i64,
    retry_delay: Duration,
    /// After a failure to fetch the blocks before the log: when to try again, and the delay until then.
    backfill_retry: Option<(Instant, Duration)>,
    /// Set if the next step reads a segment that has just been written.
    is_after_repair: bool,
}

/// Does one step of work and returns the time until the next.
type Task = fn(&mut MaintenanceTasks) -> Result<Duration, StorageError>;

const SCRUB_TASK_INDEX: usize = 2;

impl MaintenanceTasks {
    pub fn new(
        context: Arc<Context>,
        maintenance: Maintenance,
        repairs: PeerRepairs,
        reader: Reader,
        scrub_bytes_per_s: f64,
    ) -> Self {
        Self {
            context,
            maintenance,
            repairs,
            reader,
            lagging_peers: LaggingPeers::default(),
            scrub_bytes_per_s,
            unrepaired_count: 0,
            retry_delay: MIN_PASS_DELAY,
            backfill_retry: None,
            is_after_repair: false,
        }
    }

    pub fn run_tasks(mut self, stop_signal: &CancellationToken) {
        let tasks: [Task; 8] = [
            Self::check_space,
            Self::apply_retention,
            Self::scrub_segment,
            Self::repair_pages,
            Self::repair_awaited_block,
            Self::rebuild_history,
            Self::execute_pruned_blocks,
            Self::reread_evidence,
        ];
        let mut schedule = tasks.map(|task| (task, Instant::now()));
        let mut damage_count = 0;
        let mut needs_blocks = false;
        while !stop_signal.is_cancelled() {
            // The archiver waits for the repair of a segment that it cannot read.
            if std::mem::replace(&mut damage_count, self.reader.get_damage_count()) < damage_count {
                schedule[SCRUB_TASK_INDEX].1 = Instant::now();
            }
            // A new retention rule can demand blocks that the node has deleted.
            let needed_blocks =
                std::mem::replace(&mut needs_blocks, self.reader.needs_unreleased_blocks());
            if needs_blocks && !needed_blocks {
                schedule[SCRUB_TASK_INDEX].1 = Instant::now();
            }
            for (task, due_at) in schedule
                .iter_mut()
                .filter(|entry| entry.1 <= Instant::now())
            {
                let delay = task(&mut self).unwrap_or_else(|error| {
                    tracing::warn!(%error, "storage maintenance failed and will be retried");
                    IDLE_INTERVAL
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
        let quorum = self.context.cluster.committee().quorum();
        let replicated_height = self.context.metrics.service.find_replicated_height(quorum);
        self.maintenance.set_replicated_height(replicated_height);
        let nodes = &self.context.get_status().nodes;
        let next_height = self.lagging_peers.find_next_height(nodes, Instant::now());
        self.maintenance.set_peer_next_height(next_height);
        let has_moved = self.maintenance.process_sealed_segments()?;
        Ok(if has_moved {
            Duration::ZERO
        } else {
            IDLE_INTERVAL
        })
    }

    fn repair_awaited_block(&mut self) -> Result<Duration, StorageError> {
        if !self.maintenance.prioritize_awaited_block() {
            return Ok(IDLE_INTERVAL);
        }
        let result = self.repair_next_segment();
        self.maintenance.resume_pass();
        result
    }

    fn repair_next_segment(&mut self) -> Result<Duration, StorageError> {
        if let ScrubStep::Damaged(heights) = self.run_scrub_step()? {
            if self.repair_damage(heights.clone())? {
                return Ok(Duration::ZERO);
            }
            if !self.reader.is_awaiting_pages() {
                tracing::warn!(
                    ?heights,
                    "execution or a query waits for these blocks; if no node has them, restore a backup"
                );
            }
        }
        Ok(IDLE_INTERVAL)
    }

    /// Returns true on success.
    fn repair_damage(&mut self, heights: Range<Height>) -> Result<bool, StorageError> {
        let is_repaired = (self.repairs).repair_blocks(&mut self.maintenance, heights.clone())?;
        match is_repaired {
            true => tracing::info!(?heights, "a damaged or missing log segment is repaired"),
            false => tracing::warn!(
                ?heights,
                "a log segment is damaged or missing, and no peer could supply it"
            ),
        }
        Ok(is_repaired)
    }

    fn rebuild_history(&mut self) -> Result<Duration, StorageError> {
        let start = Instant::now();
        while self.maintenance.rebuild_history()? {
            if start.elapsed() >= REBUILD_TIME_SLICE {
                return Ok(Duration::ZERO);
            }
        }
        Ok(IDLE_INTERVAL)
    }

    fn execute_pruned_blocks(&mut self) -> Result<Duration, StorageError> {
        self.repairs.execute_pruned_blocks(&mut self.maintenance)
    }

    fn repair_pages(&mut self) -> Result<Duration, StorageError> {
        let start = Instant::now();
        let Some(pages) = self.maintenance.find_damaged_pages()? else {
            return Ok(IDLE_INTERVAL.max(start.elapsed() * PAGE_SEARCH_FACTOR));
        };
        if self.repairs.repair_pages(&mut self.maintenance, &pages)? {
            return Ok(Duration::ZERO);
        }
        // Silent peers must leave half of the time to the other tasks.
        Ok(IDLE_INTERVAL.max(start.elapsed()))
    }

    fn run_scrub_step(&mut self) -> Result<ScrubStep, StorageError> {
        let committee = self.context.current_nodes.borrow().committee().clone();
        self.maintenance.set_committee(committee);
        self.maintenance.scrub_next_segment()
    }

    /// Returns true if the node needs its link and the peers' queues for the newest blocks.
    fn is_catching_up(&self) -> bool {
        let status = self.context.get_status();
        let max_height = status.block_height + MAX_BACKFILL_LAG;
        let peers_ahead = status
            .nodes
            .iter()
            .filter(|it| it.block_height > max_height);
        peers_ahead.count() >= self.context.cluster.committee().weak_quorum()
            && self.reader.get_awaited_height().is_none()
    }

    /// Fetches `heights`, which the node lacks without damage. A failure is retried within the pass, whose
    /// remaining files can take hours.
    fn backfill_log(&mut self, heights: Range<Height>) -> Result<Duration, StorageError> {
        if self.is_catching_up() {
            self.maintenance.return_to_backfill();
            return Ok(IDLE_INTERVAL);
        }
        let result = (self.repairs).repair_blocks(&mut self.maintenance, heights.clone());
        self.is_after_repair = matches!(result, Ok(true));
        match result {
            Ok(true) => tracing::info!(?heights, "older blocks are fetched"),
            Ok(false) => tracing::info!(?heights, "no peer has supplied these older blocks yet"),
            Err(_) => {}
        }
        let previous_delay = self
            .backfill_retry
            .map_or(MIN_PASS_DELAY, |(_, delay)| delay);
        let delay = MAX_PASS_DELAY.min(2 * previous_delay);
        self.backfill_retry = (!self.is_after_repair).then(|| (Instant::now() + delay, delay));
        result.map(|_| Duration::ZERO)
    }

    fn scrub_segment(&mut self) -> Result<Duration, StorageError> {
        if (self.backfill_retry).is_some_and(|(retry_at, _)| retry_at <= Instant::now()) {
            self.maintenance.return_to_backfill();
        }
        let is_after_repair = std::mem::take(&mut self.is_after_repair);
        let result = self.run_scrub_step();
        // The pass goes on behind a segment that it cannot open.
        match result.inspect_err(|_| self.unrepaired_count += 1)? {
            ScrubStep::Intact { .. } if is_after_repair => Ok(Duration::ZERO),
            ScrubStep::Intact { size_bytes } => Ok(Duration::from_secs_f64(
                size_bytes as f64 / self.scrub_bytes_per_s,
            )),
            ScrubStep::Damaged(heights) if self.reader.is_backfill(&heights) => {
                self.backfill_log(heights)
            }
            ScrubStep::Damaged(heights) => {
                let result = self.repair_damage(heights);
                self.is_after_repair = matches!(result, Ok(true));
                self.unrepaired_count += i64::from(!self.is_after_repair);
                result.map(|_| Duration::ZERO)
            }
            ScrubStep::AwaitingSeal => Ok(MIN_PASS_DELAY),
            ScrubStep::PassComplete => {
                self.unrepaired_count += i64::from(self.backfill_retry.take().is_some());
                // A repair that a query has started may have failed outside the pass.
                let unrepaired_count = std::mem::take(&mut self.unrepaired_count)
                    .max(self.reader.get_damaged_height().is_some().into());
                self.context.metrics.damaged_segments.set(unrepaired_count);
                if unrepaired_count == 0 && !self.reader.has_history_read_error() {
                    self.retry_delay = MIN_PASS_DELAY;
                    self.repairs.reset_timeouts();
                    return Ok(MAX_PASS_DELAY);
                }
                self.retry_delay = MAX_PASS_DELAY.min(2 * self.retry_delay);
                Ok(self.retry_delay)
            }
        }
    }
}
