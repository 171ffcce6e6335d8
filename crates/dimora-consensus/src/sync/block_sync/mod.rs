//! Catch-up: fetches ranges of blocks from the disks of several peers at once.
//!
//! Every block is checked against a certificate or a committed child before it is used, so a hostile
//! peer can only be slow. A range that times out goes to another peer.

mod proposal_search;
mod range_size;
mod ranges;
mod sources;
mod stall;

use std::time::Duration;

use dimora_types::{Height, InstanceId, NodeId, Progress};

use super::flow_control::FlowControls;
use crate::execution::Delivery;
use crate::local_state::LocalState;
use crate::outbox::Outbox;
use crate::tally::find_nth_highest;
use crate::timers::ConditionTimer;
use proposal_search::{MAX_ATTESTED_DISTANCE, ProposalSearch};
use range_size::{RangeLimits, RangeSizer};
pub use sources::MAX_QUEUED_RANGE_COUNT;
use sources::{BlockSources, RANGE_TIMEOUT};
use stall::Stall;

/// Ranges are fetched in parallel when f+1 peers are ahead by half of what they keep in memory, from which
/// smaller gaps are filled. That distance stays within these numbers of blocks.
const MIN_START_DISTANCE: Height = 16;
const MAX_START_DISTANCE: Height = 64;

/// Execution that has not advanced for this long may wait for blocks that only a snapshot can replace.
const EXECUTION_TIMEOUT: Duration = Duration::from_secs(2);

/// What the responsive peers announce about the next block.
#[derive(Clone, Copy, Debug, Default)]
struct NextBlockClaims {
    /// Set if f+1 peers have pruned it.
    is_pruned: bool,
    /// Set if a peer has it in its log.
    is_claimed: bool,
}

/// The state of the wait for the oldest range, or without one for the next block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Ended,
    Continuing,
    TimedOut,
}

/// A gap that is too short for parallel ranges, and has timed out.
#[derive(Clone, Copy, Debug)]
struct ShortGap {
    requested_height: Height,
    /// The target height at the timeout. Later blocks arrive live.
    last_height: Height,
}

#[derive(Debug)]
pub struct BlockSync {
    sources: BlockSources,
    sizer: RangeSizer,
    search: ProposalSearch,
    stall: Stall,
    short_gap: Option<ShortGap>,
    claims: NextBlockClaims,
    /// The executed height, while a later block is delivered.
    executed_height: ConditionTimer<Height>,
    /// The height of the last block when the current timeout began, and the uptime then.
    waiting_height: Height,
    waiting_since: Duration,
    /// The block height that f+1 peers claim.
    target_height: Height,
    is_far_behind: bool,
    /// Set from the start, and from being far behind, until the node votes and needs no range.
    is_rejoining: bool,
    needs_ranges: bool,
    /// Set if f+1 peers claim a commit certificate that covers the next block. A restart loses them.
    is_next_block_committed: bool,
    is_pause_requested: bool,
    declined_lanes: Vec<NodeId>,
}

impl BlockSync {
    pub fn new(node_count: usize) -> Self {
        Self {
            sources: BlockSources::new(node_count),
            sizer: RangeSizer::default(),
            search: ProposalSearch::default(),
            stall: Stall::new(node_count),
            short_gap: None,
            claims: NextBlockClaims::default(),
            executed_height: ConditionTimer::default(),
            waiting_height: 0,
            waiting_since: Duration::ZERO,
            target_height: 0,
            is_far_behind: false,
            is_rejoining: true,
            needs_ranges: false,
            is_next_block_committed: false,
            is_pause_requested: false,
            declined_lanes: Vec::new(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.sources.get_oldest_range().is_some() || self.search.get_lookahead_source().is_some()
    }

    /// Returns true while the node is more than two windows behind. It then neither acks nor votes. One
    /// window would not do: one certificate can commit that much, and must not stop a correct node (W8).
    pub fn is_far_behind(&self) -> bool {
        self.is_far_behind
    }

    /// Returns true while the node still fetches the blocks that it has missed. It does not vote meanwhile,
    /// because it could ack no batch, and its peers would count it towards their quorum. It does vote while
    /// no commit certificate covers those blocks: they may have no other proof, and the next commit may need it.
    pub fn is_rejoining(&self) -> bool {
        self.is_rejoining && self.needs_ranges && self.is_next_block_committed
    }

    /// Returns the lanes whose live batches this node would discard and fetch again. Under a high load they would
    /// leave too little of its link to the ranges.
    pub fn declined_lanes(&self) -> &[NodeId] {
        &self.declined_lanes
    }

    /// A full lane stays declined until the ranges reach the peers' last block. A stream that resumed whenever the
    /// lane had room would leave many short gaps, and a range fetches the batches between them too.
    pub(super) fn update_declined_lanes(&mut self, local: LocalState) {
        let is_gap_requested = self.sources.get_requested_height() >= Some(self.target_height);
        let is_declined = |owner: &NodeId| {
            self.is_far_behind
                || local.lanes[owner.index()].count_free_bytes(&local.env.config) == 0
                || !is_gap_requested && self.declined_lanes.contains(owner)
        };
        let owners = local.env.committee.nodes();
        self.declined_lanes = owners
            .filter(|it| self.needs_ranges && is_declined(it))
            .collect();
    }

    pub fn target_height(&self) -> Height {
        self.target_height
    }

    pub fn needs_ranges(&self) -> bool {
        self.needs_ranges
    }

    pub(super) fn set_paused(&mut self, is_paused: bool) {
        self.is_pause_requested = is_paused;
    }

    /// Returns true while the node fetches no block, because its driver fetches a snapshot.
    pub(super) fn is_paused(&self) -> bool {
        self.is_pause_requested && self.needs_ranges
    }

    /// A peer that claims the next block and withholds it must not hide the cause. So it suffices
    /// that f+1 peers have pruned that block, and that no other supplies it.
    pub fn is_next_block_pruned(&self) -> bool {
        self.claims.is_pruned && self.stall.has_received_nothing(self.claims.is_claimed)
    }

    /// Like [`Self::is_next_block_pruned`], but it ignores the walk. A false claim of the next block would
    /// otherwise delay the snapshot until the node has walked the other peers' whole log.
    pub fn is_next_block_withheld(&self) -> bool {
        self.claims.is_pruned && self.stall.is_block_withheld()
    }

    pub fn is_execution_stalled(&self, uptime: Duration) -> bool {
        self.executed_height.get_elapsed(uptime) >= EXECUTION_TIMEOUT
    }

    /// Returns the greatest height at which replies prove a block. A forged block above the true ones would
    /// keep the node from voting, and no commit would ever contradict it.
    pub fn get_max_attested_height(&self, delivery: &Delivery) -> Height {
        let near_height = delivery.height() + MAX_ATTESTED_DISTANCE;
        if self.stall.has_asked_every_peer() {
            near_height.max(self.target_height)
        } else {
            near_height
        }
    }

    pub(super) fn fetch_blocks(
        &mut self,
        local: LocalState,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let delivery = local.delivery();
        let height = delivery.height();
        let window = local.env.config.proposal_window;
        self.target_height = find_claimed_height(local, get_voted_height);
        self.is_far_behind =
            self.target_height.max(delivery.committed_height()) > height + 2 * window;

        self.sizer.record_height(local.env.uptime(), height);
        self.claims = collect_next_block_claims(local);
        let executed_height = local.execution.replies().executed_height();
        let is_unchanged = |it: &Height| *it == executed_height && executed_height < height;
        (self.executed_height).update_subject(executed_height, is_unchanged, local.env.uptime());

        let needs_ranges = self.target_height > height + get_start_distance(delivery).min(window);
        self.needs_ranges = needs_ranges;
        self.is_next_block_committed = find_claimed_height(local, get_committed_height) > height;
        let has_rejoined = local.env.is_voting() && !needs_ranges;
        self.is_rejoining = self.is_far_behind || self.is_rejoining && !has_rejoined;
        if self.is_paused() {
            self.waiting_since = local.env.uptime();
            return;
        }
        let needs_proposals =
            needs_ranges && ranges::is_before_revocation(local) && delivery.is_missing(height + 1);
        let has_near_gap = needs_proposals && delivery.has_near_gap();
        self.search.expire_lookahead(height, needs_proposals);

        let wait = self.update_wait(local);
        if self.claims.is_pruned && !self.claims.is_claimed {
            // No fetch from a log can lead to the next block, and each makes a peer read whole blocks.
            if wait == Wait::TimedOut {
                self.stall.record_timeout(local);
            }
            self.sources.remove_ranges(Height::MAX);
            self.search = ProposalSearch::default();
            return;
        }
        if wait == Wait::TimedOut {
            self.handle_timeout(local, has_near_gap, flow_controls, outbox);
        } else {
            let is_stalled = wait == Wait::Continuing && self.stall.timeout_count() > 1;
            self.search.walk_proposals(
                local,
                is_stalled || has_near_gap,
                &mut self.sources,
                flow_controls,
                outbox,
            );
        }
        if needs_proposals && !has_near_gap {
            self.search
                .fetch_next_proposals(local, &self.sources, flow_controls, outbox);
        }
        if needs_ranges {
            ranges::request_ranges(
                local,
                self.target_height,
                self.compute_range_length(local),
                &mut self.sources,
                flow_controls,
                outbox,
            );
        } else {
            self.continue_short_gap(local, flow_controls, outbox);
        }
    }

    /// Requests the next range of a short gap as soon as the previous one has arrived.
    fn continue_short_gap(
        &mut self,
        local: LocalState,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let height = local.delivery().height();
        let range_length = self.compute_range_length(local);
        if let Some(gap) = &mut self.short_gap
            && (gap.requested_height..gap.last_height).contains(&height)
            && self.sources.get_oldest_range().is_none()
            && !local.delivery().has_data(height + 1, local.lanes)
        {
            let length = range_length.min(gap.last_height - height);
            let sources = &mut self.sources;
            let requested =
                ranges::retry_oldest_range(local, length, 0, sources, flow_controls, outbox);
            gap.requested_height = requested.unwrap_or(gap.requested_height);
        }
    }

    fn compute_range_length(&self, local: LocalState) -> Height {
        self.sizer.compute_range_length(&RangeLimits {
            mean_block_size: local.delivery().get_mean_block_size(),
            lane_budget_bytes: local.env.config.lane_budget_bytes,
            kept_proposal_count: local.delivery().kept_proposal_count(),
        })
    }

    /// Charges this tick to the source that the node is waiting for, and checks its timeout.
    fn update_wait(&mut self, local: LocalState) -> Wait {
        let uptime = local.env.uptime();
        let height = local.delivery().height();
        let is_behind =
            (local.peers.get_responsive(uptime)).any(|(_, it)| it.block_height > height);
        let is_waiting = is_behind && !local.execution.is_busy(local.env, local.lanes);
        let oldest_range = self.sources.get_oldest_range();
        let lookahead_source = self
            .search
            .get_lookahead_source()
            .filter(|_| self.stall.timeout_count() == 0);
        let awaited_source = oldest_range.map(|range| range.source).or(lookahead_source);
        if !is_behind {
            self.sources.forget_waits();
        } else if is_waiting && let Some(peer) = awaited_source {
            self.sources
                .charge_wait(peer, local.env.config.tick_interval);
        }

        let has_new_block = self.waiting_height < height;
        let has_advanced = oldest_range.map_or(has_new_block, |range| range.last_height <= height);
        self.sources.remove_ranges(height);
        if has_new_block {
            self.stall.reset();
        }
        let wait = if has_advanced || !is_waiting {
            Wait::Ended
        } else if uptime >= self.waiting_since + RANGE_TIMEOUT {
            Wait::TimedOut
        } else {
            return Wait::Continuing;
        };
        self.waiting_height = height;
        self.waiting_since = uptime;
        if wait == Wait::TimedOut
            && let Some(peer) = awaited_source
        {
            self.sources.charge_timeout(peer);
        }
        wait
    }

    fn handle_timeout(
        &mut self,
        local: LocalState,
        has_near_gap: bool,
        flow_controls: &mut FlowControls,
        outbox: &mut Outbox,
    ) {
        let earlier_timeout_count = self.stall.timeout_count();
        self.stall.record_timeout(local);
        // The searches come first, because the retry may occupy the only idle peer.
        let max_height = self.get_max_attested_height(local.delivery());
        proposal_search::search_certificate(
            local,
            earlier_timeout_count,
            max_height,
            &self.sources,
            flow_controls,
            outbox,
        );
        let is_stalled = earlier_timeout_count > 0 || has_near_gap;
        self.search
            .walk_proposals(local, is_stalled, &mut self.sources, flow_controls, outbox);
        let requested_height = ranges::retry_oldest_range(
            local,
            self.compute_range_length(local),
            earlier_timeout_count,
            &mut self.sources,
            flow_controls,
            outbox,
        );
        if let Some(requested_height) = requested_height.filter(|_| !self.needs_ranges) {
            self.short_gap = Some(ShortGap {
                requested_height,
                last_height: self.target_height,
            });
        }
    }
}

fn get_start_distance(delivery: &Delivery) -> Height {
    (delivery.estimate_recent_block_count() / 2).clamp(MIN_START_DISTANCE, MAX_START_DISTANCE)
}

fn collect_next_block_claims(local: LocalState) -> NextBlockClaims {
    let next_height = local.delivery().height() + 1;
    let (mut pruned_count, mut is_claimed) = (0, false);
    for (_, progress) in local.peers.get_responsive(local.env.uptime()) {
        pruned_count += usize::from(progress.first_block_height > next_height);
        is_claimed |= (progress.first_block_height..=progress.block_height).contains(&next_height);
    }
    NextBlockClaims {
        is_pruned: pruned_count >= local.env.committee.weak_quorum(),
        is_claimed,
    }
}

/// Returns the greatest height that f+1 responsive peers claim.
fn find_claimed_height(local: LocalState, get_height: fn(&Progress) -> Height) -> Height {
    let announcements = local.peers.get_responsive(local.env.uptime());
    let claims = announcements.map(|(_, progress)| get_height(progress));
    find_nth_highest(claims, local.env.committee.weak_quorum()).unwrap_or(0)
}

fn get_committed_height(progress: &Progress) -> Height {
    progress.instances[InstanceId::MASTER.index()].committed_height
}

/// Returns a peer's block height as far as the master's votes reach. A correct peer that has missed a
/// revocation may hold forged blocks above that, and with f hostile claims they would stop all voting.
fn get_voted_height(progress: &Progress) -> Height {
    let master = &progress.instances[InstanceId::MASTER.index()];
    (progress.block_height).min(master.committed_height.max(master.accepted_height))
}
