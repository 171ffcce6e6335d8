//! Notices what this node lacks and fetches it, so that whatever one correct node holds reaches all
//! within about a round trip (I2), and answers the fetches of peers.
//!
//! The `*needs` modules derive the gaps from the other components, `fetcher` selects a source for
//! each, `peer` and `transit` measure the links, and `server` answers. Nothing here trusts or stores
//! data: the items of a response pass through the same handlers as any message (T1).

mod block_needs;
mod committed_needs;
mod fetcher;
mod needs;
mod outcome;
mod peer;
mod segment;
mod server;
mod sources;
#[cfg(test)]
mod tests;
mod transit;

use std::time::Duration;

use dimora_types::{
    Committee, FetchId, FetchResponse, Height, InstanceId, LaneHeight, Need, NodeId, PeerMessage,
    Progress, Role, SignedBatch,
};

use crate::api::{NodeSet, Recipient, SegmentRequest};
use crate::config::Config;
use crate::delivery::Delivery;
use crate::instance::Instance;
use crate::lanes::Lanes;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_highest;
use crate::timers::{REBROADCAST_INTERVAL, ROUND_TRIP};
use block_needs::BlockPlan;
pub use block_needs::{SPAN_BLOCK_COUNT, SPAN_PROPOSAL_COUNT};
use committed_needs::CommittedRange;
use fetcher::Fetcher;
use outcome::ReceivedResponse;
use segment::SegmentFetch;
use server::Server;
pub use server::{BlockStore, build_response, measure_size, read_stored_response};
use sources::{Priority, Subject};
use transit::BatchTransit;

/// How long something that a peer holds may be in transit on a link without a queue.
const TRANSIT_ALLOWANCE: Duration = ROUND_TRIP.checked_div(2).unwrap();

/// A node is catching up while f+1 peers are this many blocks ahead.
const CATCH_UP_DISTANCE: u64 = 64;

/// The other components, read-only.
#[derive(Clone, Copy)]
pub struct SyncView<'a> {
    pub config: &'a Config,
    pub committee: &'a Committee,
    pub role: Role,
    pub peers: &'a Peers,
    pub lanes: &'a Lanes,
    pub instances: &'a [Instance],
    pub delivery: &'a Delivery,
    pub durable_height: Height,
    pub is_disk_stalled: bool,
    pub uptime: Duration,
}

impl SyncView<'_> {
    /// Returns the responsive peers that claim the block at `height`, each with its last height.
    fn list_holders(&self, height: Height) -> impl Iterator<Item = (NodeId, Height)> {
        let announcements = self.peers.get_responsive(self.uptime);
        announcements
            .filter(move |(_, it)| (it.first_block_height..=it.block_height).contains(&height))
            .map(|(peer, it)| (peer, it.block_height))
    }
}

#[derive(Debug)]
pub struct Synchronizer {
    fetcher: Fetcher,
    pub server: Server,
    transit: BatchTransit,
    /// They are evaluated at the next poll, when their items have taken effect.
    responses: Vec<ReceivedResponse>,
    segment: SegmentFetch,
    is_catching_up: bool,
    is_far_behind: bool,
    /// Set while the node is catching up and does not vote. It then needs throughput, not latency.
    is_passive: bool,
    /// The height of the last block, and since when a peer has claimed a higher one.
    stall: (Height, Duration),
}

impl Synchronizer {
    /// `process_id` keeps the ids of this start apart from those of earlier ones.
    pub fn new(committee: &Committee, node: NodeId, process_id: u64) -> Self {
        Self {
            fetcher: Fetcher::new(committee, node, FetchId(process_id / 2)),
            server: Server::new(committee),
            transit: BatchTransit::new(committee),
            responses: Vec::new(),
            segment: SegmentFetch::default(),
            is_catching_up: false,
            is_far_behind: false,
            is_passive: false,
            stall: (Height(0), Duration::ZERO),
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    /// Returns true while the node is more than two windows behind. It then neither acks nor votes. One
    /// certificate can commit a whole window, which must not stop a correct node (W8).
    pub fn is_far_behind(&self) -> bool {
        self.is_far_behind
    }

    /// Returns true if the next block has been missing for long enough to ask each peer for it.
    pub fn has_asked_every_peer(&self, committee: &Committee, uptime: Duration) -> bool {
        uptime >= self.stall.1 + 2 * REBROADCAST_INTERVAL * committee.node_count() as u32
    }

    /// Returns true if [`Self::poll`] should not wait for the next tick. A passive node does wait,
    /// because each of its polls scans hundreds of blocks.
    pub fn has_responses(&self) -> bool {
        !self.responses.is_empty() && !self.is_passive
    }

    pub fn record_link_change(&mut self, peer: NodeId) {
        self.fetcher.abandon_fetches(peer);
    }

    pub fn record_progress(&mut self, peer: NodeId, progress: &Progress, uptime: Duration) {
        self.fetcher.record_progress(peer, progress, uptime);
    }

    /// Takes each batch that arrives outside a response.
    pub fn record_live_batch(&mut self, from: NodeId, batch: &SignedBatch, uptime: Duration) {
        if from == batch.lane() {
            self.transit.record_arrival(from, batch.height(), uptime);
        }
    }

    pub fn set_segment_request(&mut self, request: Option<SegmentRequest>) {
        self.segment = SegmentFetch::new(request);
    }

    /// Returns true if the caller is to handle the items of `response`.
    pub fn handle_response(
        &mut self,
        from: NodeId,
        response: &FetchResponse,
        view: SyncView,
        outbox: &mut Outbox,
    ) -> Result<bool, &'static str> {
        let Some(fetch) = self.fetcher.take_fetch(from, response.id) else {
            return Ok(false);
        };
        let (received, result) = ReceivedResponse::new(fetch, &response.items, view);
        let is_for_segment = received.fetch.priority == Priority::Segment;
        if is_for_segment {
            let items = result.map_or(&[][..], |()| &response.items);
            self.segment
                .handle_response(from, &received.fetch, items, outbox);
        }
        self.responses.push(received);
        result.map(|()| !is_for_segment)
    }

    /// Sends the fetches that are due. Call it at each tick, and while [`Self::has_responses`].
    pub fn poll(&mut self, view: SyncView, outbox: &mut Outbox) {
        let disk_height = self.update_distance(view);
        self.fetcher.set_passive(self.is_passive);
        let batch_wait = self.transit.compute_wait(view.committee, view.uptime);
        let overdue_heights: Vec<LaneHeight> = self.transit.list_overdue_heights(view, batch_wait);
        let blocks = BlockPlan::new(view, overdue_heights);
        let mut gaps = needs::list_agreement_gaps(view);
        if !self.is_passive {
            gaps.extend((view.instances.iter()).flat_map(|it| needs::list_tip_gaps(view, it)));
        }
        let lane_floors = needs::list_lane_floors(view, disk_height);
        let find_committed_range =
            |lane: NodeId| CommittedRange::new(view, lane, lane_floors[lane.index()]);
        if !self.is_far_behind {
            let ranges = view.committee.nodes().map(find_committed_range);
            gaps.extend(ranges.flat_map(|range| range.list_gaps(batch_wait)));
            gaps.extend(needs::list_lane_gaps(view, &lane_floors, batch_wait));
        }
        gaps.extend(blocks.list_gaps(self.is_catching_up));
        gaps.extend(self.segment.poll_gap(view, outbox));
        self.fetcher.update_gaps(&gaps, view.uptime);
        for response in self.responses.drain(..) {
            let outcome = response.evaluate(view);
            self.fetcher
                .record_outcome(&response.fetch, outcome, view.uptime);
        }
        let build_need = |subject, peer, awaited: &[&Need]| match subject {
            Subject::Instance(id) => Some(needs::build_instance_need(view, id)),
            Subject::Tips(id, _) => needs::build_tips_need(view, id, peer),
            Subject::Certified => Some(needs::build_certified_need(view)),
            Subject::Batches(lane) => {
                needs::build_batches_need(view, lane, lane_floors[lane.index()], peer)
            }
            Subject::Links(lane) => find_committed_range(lane).build_links_need(),
            Subject::CommittedBatches(span, lane) => {
                find_committed_range(lane).build_batches_need(span)
            }
            Subject::Ancestors => blocks.build_ancestors_need(),
            Subject::Proposals(span) => blocks.build_proposals_need(span, peer),
            Subject::BlockBatches(span) => blocks.build_batches_need(span, peer, awaited),
            Subject::Segment => self.segment.get_need(),
        };
        let is_responsive = |peer| view.peers[peer].get_progress(view.uptime).is_some();
        for (peer, fetch) in self
            .fetcher
            .poll_fetches(is_responsive, build_need, view.uptime)
        {
            outbox.send_now(Recipient::Node(peer), PeerMessage::Fetch(fetch));
        }
    }

    /// Returns the greatest height that f+1 peers claim to have on disk.
    fn update_distance(&mut self, view: SyncView) -> Height {
        let (height, window) = (view.delivery.height(), view.config.proposal_window);
        let announcements = || view.peers.get_responsive(view.uptime).map(|(_, it)| it);
        let find_claim = |get_height: fn(&Progress) -> Height| {
            find_nth_highest(
                announcements().map(get_height),
                view.committee.weak_quorum(),
            )
            .unwrap_or(Height(0))
        };
        let voted_height = find_claim(get_voted_height);
        self.is_catching_up = voted_height > height + CATCH_UP_DISTANCE.min(window);
        self.is_passive = self.is_catching_up && view.role != Role::Voting;
        self.is_far_behind =
            voted_height.max(view.delivery.committed_height()) > height + 2 * window;
        if self.stall.0 < height || announcements().all(|it| it.block_height <= height) {
            self.stall = (height, view.uptime);
        }
        find_claim(|progress| progress.block_height)
    }
}

/// Returns a peer's block height as far as the master's votes reach. A correct peer that has missed a
/// revocation may hold forged blocks above that, and with f hostile claims they would stop all voting.
fn get_voted_height(progress: &Progress) -> Height {
    let master = &progress.instances[InstanceId::MASTER.index()];
    let voted_height = master.committed_height.max(master.accepted_height);
    progress.block_height.min(voted_height.block_height())
}

/// Returns the peers that can use a new batch. One that is far behind would discard it.
pub fn select_batch_recipients(view: SyncView) -> Recipient {
    let min_height = view
        .durable_height
        .saturating_sub(2 * view.config.proposal_window);
    let is_far_behind = |node: &NodeId| {
        let progress = view.peers[*node].get_progress(view.uptime);
        progress.is_some_and(|it| it.role != Role::Voting && it.block_height < min_height)
    };
    let excluded: NodeSet = view.committee.nodes().filter(is_far_behind).collect();
    if excluded == NodeSet::default() {
        Recipient::All
    } else {
        Recipient::AllExcept(excluded)
    }
}
