//! Completes the core's status with what only the node knows: how banks are served here, and what
//! each peer says about its own service.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dimora_storage::ExecutedBlock;
use dimora_types::{
    Height, InstanceMeasurement, NodeId, NodeStatus, PeerMessage, Problem, ReplicaStatus, Role,
    ServiceStatus, convert_to_ms,
};
use parking_lot::Mutex;

use super::activity::{Activity, TransferCounts};
use super::execution_lag::ExecutionLag;
use super::peer_echoes::PeerEchoes;

/// A peer sends its service status each second.
const PEER_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The core publishes its status ten times a second, so a longer gap is a pause of the core.
const CORE_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The watchdog's clock stops without a quorum, and its rates span the last second of that clock.
/// They are wrong until the node has voted in a quorum for longer than that.
const WATCHDOG_WARM_UP: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Default)]
pub struct StorageFigures {
    pub oldest_block_height: Height,
    pub backup_age: Option<Duration>,
    pub awaited_height: Option<Height>,
    pub has_scrubbed_all: bool,
    pub damaged_height: Option<Height>,
    pub is_history_incomplete: bool,
    pub is_refilling: bool,
    pub is_id_log_damaged: bool,
    pub has_missing_file: bool,
    pub is_archive_stalled: bool,
    pub is_pruning_forbidden: bool,
    pub unexecuted_update_sequence: Option<u64>,
}

/// An unbroken period in which the core has reported that it votes in a quorum.
#[derive(Clone, Copy)]
struct VotingPeriod {
    started_at: Instant,
    confirmed_at: Instant,
}

struct PeerReport {
    received_at: Instant,
    status: Arc<ServiceStatus>,
    is_refilling: bool,
}

impl PeerReport {
    fn is_current(&self, now: Instant) -> bool {
        now - self.received_at < PEER_REPORT_TIMEOUT
    }
}

/// Clones share one state.
#[derive(Clone)]
pub struct ServiceMonitor(Arc<Mutex<State>>);

struct State {
    activity: Activity,
    storage: StorageFigures,
    outdated_disk_found_at: Option<Instant>,
    voting_period: Option<VotingPeriod>,
    execution_lag: ExecutionLag,
    peer_echoes: PeerEchoes,
    peer_reports: BTreeMap<NodeId, PeerReport>,
}

impl State {
    fn list_storage_problems(&self, now: Instant) -> impl Iterator<Item = Problem> + use<> {
        let storage = self.storage;
        let reports = self.peer_reports.values();
        let reports = reports.filter(|report| report.is_current(now));
        let oldest_peer_height = reports.map(|it| it.status.oldest_block_height).min();
        let is_pruned = |height| {
            height < storage.oldest_block_height && oldest_peer_height.is_some_and(|it| height < it)
        };
        let block_problem = match storage.awaited_height {
            Some(height) if is_pruned(height) => Some(Problem::BlockUnavailable { height }),
            Some(height) => Some(Problem::AwaitingRepair { height }),
            None => (storage.damaged_height).map(|height| Problem::DamagedLog { height }),
        };
        (block_problem.into_iter())
            .chain((storage.is_history_incomplete).then_some(Problem::IncompleteHistory))
            .chain((storage.is_pruning_forbidden).then_some(Problem::PruningNotPermitted))
            .chain((storage.is_id_log_damaged).then_some(Problem::DamagedIdLog))
            .chain((storage.has_missing_file).then_some(Problem::MissingFile))
            .chain((storage.is_archive_stalled).then_some(Problem::StalledArchive))
            .chain(
                (storage.unexecuted_update_sequence)
                    .map(|sequence| Problem::UnexecutedUpdate { sequence }),
            )
    }

    fn get_voting_period(&self, now: Instant) -> Option<VotingPeriod> {
        self.voting_period
            .filter(|period| now - period.confirmed_at < CORE_REPORT_TIMEOUT)
    }
}

/// Returns the greatest height that f+1 responsive nodes claim.
pub(super) fn find_vouched_height(status: &ReplicaStatus) -> Height {
    let responsive_nodes = status.nodes.iter().filter(|node| node.role.is_some());
    let mut heights: Vec<_> = responsive_nodes.map(|node| node.block_height).collect();
    heights.sort_unstable();
    let vouched_height = heights.into_iter().nth_back(status.nodes.len() / 3);
    vouched_height.unwrap_or(0)
}

/// Returns the voting nodes that do not refill their history.
pub(super) fn list_complete_voters(status: &ReplicaStatus) -> impl Iterator<Item = &NodeStatus> {
    let is_refilling = |node| {
        status
            .problems
            .contains(&Problem::RefillingHistory { node })
    };
    let nodes = (0..).map(NodeId).zip(&status.nodes);
    nodes
        .filter(move |(node, it)| it.role == Some(Role::Voting) && !is_refilling(*node))
        .map(|(_, it)| it)
}

/// Returns how many more nodes may fail, which is negative only without a quorum. A node that refills its history
/// counts as failed.
pub(super) fn compute_quorum_margin(status: &ReplicaStatus) -> i64 {
    let count_spare_nodes = |count: i64| count - i64::from(status.quorum);
    let complete_margin = count_spare_nodes(list_complete_voters(status).count() as i64);
    count_spare_nodes(status.voting_node_count.into()).min(complete_margin.max(0))
}

impl ServiceMonitor {
    pub fn has_scrubbed_all(&self) -> bool {
        self.0.lock().storage.has_scrubbed_all
    }

    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(State {
            activity: Activity::new(Instant::now()),
            storage: StorageFigures::default(),
            outdated_disk_found_at: None,
            voting_period: None,
            execution_lag: ExecutionLag::default(),
            peer_echoes: PeerEchoes::default(),
            peer_reports: BTreeMap::new(),
        })))
    }

    pub fn record_block(&self, block: &ExecutedBlock) {
        let counts = TransferCounts::from_outcomes(
            block.outcomes.iter().map(|it| &it.outcome),
            block.expired_count,
        );
        let activity = &mut self.0.lock().activity;
        activity.record_block(block.header.time, counts, Instant::now());
    }

    /// Records that a member's request was declined for a transient cause.
    pub fn record_refusal(&self) {
        self.0.lock().activity.record_refusal(Instant::now());
    }

    /// Records the time that a request has waited, whether it has its receipt or not.
    pub fn record_wait(&self, wait: Duration) {
        self.0.lock().activity.record_wait(wait, Instant::now());
    }

    /// Keeps `message` if it is a service status, or the echoes of an announcement.
    pub fn offer_message(&self, peer: NodeId, message: &PeerMessage) {
        if let PeerMessage::Service {
            status,
            is_refilling,
        } = message
        {
            let report = PeerReport {
                received_at: Instant::now(),
                status: status.clone(),
                is_refilling: *is_refilling,
            };
            self.0.lock().peer_reports.insert(peer, report);
        } else if let PeerMessage::Progress(progress) = message {
            let echoes = &mut self.0.lock().peer_echoes;
            echoes.record_echoes(peer, &progress.echoed_uptimes_ms, Instant::now());
        }
    }

    /// Returns true if `peer` has just received an announcement of `node`.
    pub fn is_heard_by(&self, node: NodeId, peer: NodeId) -> bool {
        (self.0.lock().peer_echoes).is_heard_by(node, peer, Instant::now())
    }

    /// Returns true unless the node has executed the ledger's height of 3 s ago.
    pub fn is_behind(&self) -> bool {
        self.0.lock().execution_lag.is_behind(Instant::now())
    }

    /// Returns the oldest block that `holder_count` peers claim in their last reports, once `peer_count` peers
    /// have sent one. A peer that is down still counts, since it will return with its blocks.
    pub fn find_oldest_peer_height(
        &self,
        holder_count: usize,
        peer_count: usize,
    ) -> Option<Height> {
        let reports = &self.0.lock().peer_reports;
        let mut heights: Vec<_> = (reports.values())
            .map(|report| report.status.oldest_block_height)
            .collect();
        heights.sort_unstable();
        (heights.get(holder_count - 1).copied()).filter(|_| reports.len() >= peer_count)
    }

    /// Returns the oldest block from which `holder_count` peers claim all history in their last reports, or
    /// `Height::MAX` if there are too few. A peer that is down still counts.
    pub fn find_replicated_height(&self, holder_count: usize) -> Height {
        let reports = &self.0.lock().peer_reports;
        let complete_reports = reports.values().filter(|report| !report.is_refilling);
        let mut heights: Vec<_> = complete_reports
            .map(|it| it.status.oldest_block_height)
            .collect();
        heights.sort_unstable();
        heights
            .get(holder_count - 1)
            .copied()
            .unwrap_or(Height::MAX)
    }

    pub(super) fn is_refilling(&self) -> bool {
        self.0.lock().storage.is_refilling
    }

    pub(super) fn record_outdated_disk(&self) {
        self.0.lock().outdated_disk_found_at = Some(Instant::now());
    }

    pub(super) fn get_outdated_disk_age(&self) -> Option<Duration> {
        self.0.lock().outdated_disk_found_at.map(|at| at.elapsed())
    }

    pub(super) fn set_storage_figures(&self, storage: StorageFigures) {
        self.0.lock().storage = storage;
    }

    /// Must be called for each status that the core publishes.
    pub(super) fn record_core_report(
        &self,
        status: &ReplicaStatus,
        is_available: bool,
        now: Instant,
    ) {
        let mut state = self.0.lock();
        // Without a quorum of peers, this node does not know the ledger's height.
        let ledger_height =
            (status.voting_node_count >= status.quorum).then(|| find_vouched_height(status));
        (state.execution_lag).record_heights(status.block_height, ledger_height, now);
        let previous = state.get_voting_period(now);
        state.voting_period = is_available.then_some(VotingPeriod {
            started_at: previous.map_or(now, |period| period.started_at),
            confirmed_at: now,
        });
    }

    pub(super) fn build_service_status(&self, is_available: bool, now: Instant) -> ServiceStatus {
        let state = self.0.lock();
        let (activity, storage) = (&state.activity, state.storage);
        ServiceStatus {
            version: (env!("CARGO_PKG_VERSION").parse()).expect("a version is a valid label"),
            rates: (is_available && !state.execution_lag.is_behind(now))
                .then(|| activity.compute_rates(now)),
            refused_per_s: activity.compute_refusal_rate(now),
            max_wait_ms: convert_to_ms(activity.find_max_wait(now)),
            last_block_age_ms: convert_to_ms(activity.get_last_block_age(now)),
            oldest_block_height: storage.oldest_block_height,
            backup_age_s: storage.backup_age.map(|age| age.as_secs()),
        }
    }

    pub fn complete_status(&self, status: &mut ReplicaStatus, is_available: bool, now: Instant) {
        status.nodes[status.node.index()].service =
            Some(self.build_service_status(is_available, now));
        let state = self.0.lock();
        status.problems.extend(state.list_storage_problems(now));
        let mut refilling_nodes = Vec::from_iter(state.storage.is_refilling.then_some(status.node));
        for (peer, report) in &state.peer_reports {
            let node = &mut status.nodes[peer.index()];
            if node.role.is_some() && report.is_current(now) {
                node.service = Some(ServiceStatus::clone(&report.status));
                refilling_nodes.extend(report.is_refilling.then_some(*peer));
            }
        }
        (status.problems).extend(
            refilling_nodes
                .into_iter()
                .map(|node| Problem::RefillingHistory { node }),
        );
        let period = state.get_voting_period(now).filter(|_| is_available);
        // Until then a peer's report may be from the time without a quorum.
        if period.is_some_and(|it| now - it.started_at >= PEER_REPORT_TIMEOUT) {
            discount_idle_voters(status);
        }
        status.is_measuring = period.is_some_and(|it| now - it.started_at >= WATCHDOG_WARM_UP);
        if !status.is_measuring {
            status
                .watchdog
                .instances
                .fill(InstanceMeasurement::default());
            status.watchdog.worst_banks.clear();
        }
    }
}

/// Shows as catching up each peer that has the voting role, but is behind or hears no quorum.
fn discount_idle_voters(status: &mut ReplicaStatus) {
    for (index, node) in status.nodes.iter_mut().enumerate() {
        if index != status.node.index()
            && node.role == Some(Role::Voting)
            && node.service.as_ref().is_some_and(|it| !it.is_voting())
        {
            node.role = Some(Role::CatchingUp);
            status.voting_node_count -= 1;
        }
    }
    // The caller hears a quorum, which nodes that are behind can complete. If none executes blocks,
    // that is a stall.
    status.voting_node_count = status.voting_node_count.max(status.quorum);
}

#[cfg(test)]
mod tests {
    use dimora_ledger::testing::build_test_status;
    use dimora_types::Timestamp;

    use super::*;
    use crate::monitor::health::{Health, HealthState};

    fn build_status(voting_node_count: u32) -> ReplicaStatus {
        let node = NodeStatus {
            role: Some(Role::Voting),
            block_height: 1,
            lane_bytes: 0,
            invalid_message_count: 0,
            service: None,
        };
        ReplicaStatus {
            role: Role::Voting,
            block_height: 1,
            voting_node_count,
            quorum: 3,
            nodes: vec![node; 4],
            ..build_test_status(NodeId(0), Timestamp(0))
        }
    }

    /// Returns the verdict 100 ms after a quorum has returned, before its first block.
    fn assess_after_outage(outage_duration: Duration) -> HealthState {
        let (monitor, start) = (ServiceMonitor::new(), Instant::now());
        monitor.0.lock().activity = Activity::new(start);
        monitor.record_core_report(&build_status(4), true, start);
        let outage_end = start + outage_duration;
        monitor.record_core_report(&build_status(2), false, outage_end);
        let (mut status, now) = (build_status(4), outage_end + Duration::from_millis(100));
        monitor.record_core_report(&status, true, now);
        monitor.complete_status(&mut status, true, now);
        Health::assess(&status).state
    }

    /// The age of the last block includes the time without a quorum.
    #[test]
    #[should_panic(expected = "a recovery shows as a stall")]
    fn quorum_that_has_just_returned_is_no_stall() {
        assert_eq!(
            assess_after_outage(Duration::from_secs(2)),
            HealthState::Flowing
        );
        let state = assess_after_outage(Duration::from_secs(17));
        assert!(state != HealthState::Stalled, "a recovery shows as a stall");
    }
}
