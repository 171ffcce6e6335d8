//! The maintenance thread: retention, the scrub and its repairs, the history's rebuild, and the
//! disk space warning.
//!
//! Nothing here is needed for ordering, so a failure is logged and retried, and never stops the
//! node.

mod peer_source;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_consensus::NodeSet;
use dimora_storage::{
    LOW_SPACE_PERCENT, Maintenance, Reader, RepairError, ScrubStep, StorageError,
};
use dimora_types::Height;
use peer_source::PeerSource;
pub use peer_source::{SegmentChannel, SegmentItemSender, create_segment_channel};
use tokio_util::sync::CancellationToken;

use crate::config::NodeConfig;
use crate::error::NodeError;
use crate::lifecycle::Threads;
use crate::membership::Membership;
use crate::monitor::metrics::Metrics;

/// How often the thread looks for the stop signal.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETENTION_INTERVAL: Duration = Duration::from_secs(1);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// How long the history's rebuild works before the other tasks get a turn.
const REBUILD_TURN: Duration = Duration::from_millis(200);
/// How long the scrub of one segment may be stretched before the other tasks get a turn.
const MAX_SCAN_TIME: Duration = Duration::from_secs(4);
const MIN_SCAN_SLEEP: Duration = Duration::from_millis(5);

/// The delay after a scrub pass that leaves damage. It doubles each time, up to `scrub_interval`.
const MIN_PASS_DELAY: Duration = Duration::from_secs(1);

struct MaintenanceThread {
    membership: Arc<Membership>,
    metrics: Arc<Metrics>,
    segment_channel: SegmentChannel,
    stop_signal: CancellationToken,
    maintenance: Maintenance,
    reader: Reader,
    scrub_bytes_per_s: f64,
    /// The rate within one segment.
    scan_bytes_per_s: f64,
    scrub_interval: Duration,
    unrepaired_count: i64,
    retry_delay: Duration,
}

/// Does one step of work and returns the time until the next.
type Task = fn(&mut MaintenanceThread) -> Result<Duration, StorageError>;

pub fn spawn_maintenance(
    threads: &mut Threads,
    membership: Arc<Membership>,
    metrics: Arc<Metrics>,
    segment_channel: SegmentChannel,
    config: &NodeConfig,
    reader: Reader,
) -> Result<(), NodeError> {
    let scrub_bytes_per_s = config.scrub_bytes_per_s.max(1) as f64;
    let min_scan_bytes_per_s = config.storage.segment_bytes as f64 / MAX_SCAN_TIME.as_secs_f64();
    let thread = MaintenanceThread {
        membership,
        metrics,
        segment_channel,
        stop_signal: threads.stop_signal().clone(),
        maintenance: Maintenance::new(reader.clone(), config.retention)?,
        reader,
        scrub_bytes_per_s,
        scan_bytes_per_s: scrub_bytes_per_s.max(min_scan_bytes_per_s),
        scrub_interval: config.scrub_interval,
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
        let tasks: [Task; 5] = [
            Self::check_space,
            Self::apply_retention,
            Self::scrub_segment,
            Self::repair_awaited_block,
            Self::rebuild_history,
        ];
        let mut schedule = tasks.map(|task| (task, Instant::now()));
        while !self.stop_signal.is_cancelled() {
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
        let metrics = &self.metrics;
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

    fn apply_retention(&mut self) -> Result<Duration, StorageError> {
        self.maintenance.read_backup_time()?;
        let has_moved = self.maintenance.process_sealed_segments()?;
        Ok(if has_moved {
            Duration::ZERO
        } else {
            RETENTION_INTERVAL
        })
    }

    fn repair_awaited_block(&mut self) -> Result<Duration, StorageError> {
        if self.maintenance.prioritize_awaited_block()
            && let ScrubStep::Damaged(heights) = self.maintenance.scrub_next_segment()?
        {
            if self.repair_blocks(heights.clone())? {
                return Ok(Duration::ZERO);
            }
            tracing::warn!(
                ?heights,
                "execution waits for these blocks; if no node has them, restore a backup"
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

    fn scrub_segment(&mut self) -> Result<Duration, StorageError> {
        let start = Instant::now();
        let get_delay = |size_bytes: u64, bytes_per_s: f64| {
            Duration::from_secs_f64(size_bytes as f64 / bytes_per_s).saturating_sub(start.elapsed())
        };
        // A segment that is read at the disk's speed delays the log's syncs.
        let limit_rate = |offset| {
            let delay = get_delay(offset, self.scan_bytes_per_s);
            if delay >= MIN_SCAN_SLEEP
                && !self.stop_signal.is_cancelled()
                && self.reader.get_awaited_height().is_none()
            {
                std::thread::sleep(delay.min(STOP_POLL_INTERVAL));
            }
        };
        match self.maintenance.scrub_next_segment_with(&limit_rate)? {
            ScrubStep::Intact { size_bytes } => Ok(get_delay(size_bytes, self.scrub_bytes_per_s)),
            ScrubStep::Damaged(heights) => {
                self.unrepaired_count += i64::from(!self.repair_blocks(heights)?);
                Ok(Duration::ZERO)
            }
            ScrubStep::AwaitingSeal => Ok(MIN_PASS_DELAY),
            ScrubStep::PassComplete => {
                let unrepaired_count = std::mem::take(&mut self.unrepaired_count);
                self.metrics.damaged_segments.set(unrepaired_count);
                if unrepaired_count == 0 {
                    self.retry_delay = MIN_PASS_DELAY;
                    return Ok(self.scrub_interval);
                }
                self.retry_delay = self.scrub_interval.min(2 * self.retry_delay);
                Ok(self.retry_delay)
            }
        }
    }

    /// Starts again after a wrong block, without its suppliers. Returns true on success.
    fn repair_blocks(&mut self, heights: Range<Height>) -> Result<bool, StorageError> {
        let committee = &self.membership.current_nodes.borrow().committee().clone();
        let mut excluded_peers = NodeSet::default();
        for _ in 0..=committee.max_faulty() {
            let mut source = PeerSource::new(
                &self.segment_channel,
                &self.stop_signal,
                excluded_peers,
                heights.end,
            );
            match self
                .maintenance
                .repair_blocks(heights.clone(), committee, &mut source)
            {
                Ok(()) => {
                    tracing::info!(?heights, "a damaged or missing log segment is repaired");
                    self.metrics.repaired_segments.inc();
                    return Ok(true);
                }
                Err(RepairError::Storage(error)) if error.is_damage() => break,
                Err(RepairError::Storage(error)) => return Err(error),
                Err(_) if self.stop_signal.is_cancelled() => return Ok(false),
                Err(RepairError::Unavailable(_)) => break,
                Err(error) => tracing::debug!(?heights, %error, "a repair failed"),
            }
            excluded_peers = excluded_peers.union(source.get_last_suppliers());
        }
        tracing::warn!(
            ?heights,
            "a log segment is damaged or missing, and no peer could supply it"
        );
        Ok(false)
    }
}
