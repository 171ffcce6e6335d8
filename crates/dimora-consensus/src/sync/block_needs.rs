//! Derives what the next blocks lack: first their proposals, and then the batches that those name.
//!
//! So every batch that is asked for can be checked on arrival, and none is asked for twice. Heights
//! are divided into fixed spans, which different peers supply at once.

use std::ops::Range;
use std::time::Duration;

use dimora_types::{
    BatchFilter, Height, LaneHeight, MAX_FILTER_RANGE_COUNT, Need, NodeId, ProposalHeight,
    get_epoch_origin,
};

use super::SyncView;
use super::sources::{Gap, Position, Priority, Subject};
use crate::timers::REBROADCAST_INTERVAL;

/// The most blocks whose batches one fetch asks for.
pub const SPAN_BLOCK_COUNT: u64 = 32;

/// A span has one fetch at a time, so it takes many short spans to fill the windows of all peers.
const CATCH_UP_SPAN_BLOCK_COUNT: u64 = 4;
const MAX_BLOCK_SPAN_COUNT: usize = 96;

/// A fetch continues into the following spans until it is expected to yield this much.
const MIN_FETCH_BYTES: u64 = 128 << 10;

/// The blocks whose proposals one fetch asks for.
pub const SPAN_PROPOSAL_COUNT: u64 = 128;

/// A lane that holds this many budgets gets batches only for the first span. It evicts at four.
const MAX_PREFETCH_BUDGET_COUNT: usize = 3;

fn get_block_span(height: Height) -> u64 {
    height.get_span_index(CATCH_UP_SPAN_BLOCK_COUNT)
}

pub struct BlockPlan<'a> {
    view: SyncView<'a>,
    next_height: Height,
    /// For each lane, the height above which the original of a batch may still be in transit.
    overdue_heights: Vec<LaneHeight>,
    complete_heights: Vec<LaneHeight>,
}

impl<'a> BlockPlan<'a> {
    pub fn new(view: SyncView<'a>, overdue_heights: Vec<LaneHeight>) -> Self {
        Self {
            view,
            next_height: view.delivery.height() + 1,
            overdue_heights,
            complete_heights: view
                .lanes
                .iter()
                .map(|lane| lane.store.find_complete_height())
                .collect(),
        }
    }

    /// Returns the heights of a span that are undelivered and, if there is a `peer`, on its disk.
    fn get_span_heights(
        &self,
        span: u64,
        length: u64,
        peer: Option<NodeId>,
    ) -> impl DoubleEndedIterator<Item = Height> + use<> {
        let progress = peer.and_then(|peer| self.view.peers[peer].last_progress());
        let end = progress.map_or(Height::MAX, |it| it.block_height.saturating_add(1));
        Height::iter_range(
            self.next_height.max(Height(span * length))..end.min(Height((span + 1) * length)),
        )
    }

    pub fn list_gaps(&self, is_catching_up: bool) -> Vec<Gap> {
        let mut gaps = self.list_proposal_gaps(is_catching_up);
        for span in (get_block_span(self.next_height)..).take(MAX_BLOCK_SPAN_COUNT) {
            let mut heights = self.get_span_heights(span, CATCH_UP_SPAN_BLOCK_COUNT, None);
            if let Some(height) = heights.find(|it| self.list_missing_batches(*it).next().is_some())
            {
                let peers = self.view.list_holders(height).map(|(peer, _)| peer);
                gaps.push(Gap::with_sources(
                    Subject::BlockBatches(span),
                    Priority::BlockBatches,
                    Duration::ZERO,
                    peers,
                ));
            }
        }
        gaps
    }

    /// A proposal is proven by its block's certificate or by a committed child. Near a known commit the
    /// node follows the parents down. Further below it relies on certificates, and follows the parents
    /// all the way only if the blocks have none, or none without a revoked key (T2).
    fn list_proposal_gaps(&self, is_catching_up: bool) -> Vec<Gap> {
        let delivery = self.view.delivery;
        let end_height = self.next_height + delivery.get_lookahead_count();
        let (mut gaps, mut first_height) = (Vec::new(), self.next_height);
        if let Some(missing_height) = delivery
            .find_missing_ancestor()
            .map(|tip| tip.block_height())
        {
            let is_near = missing_height < end_height;
            if is_near {
                first_height = missing_height + 1;
            }
            let sources = self.view.peers.get_responsive(self.view.uptime);
            let sources = sources.filter(|(_, it)| it.first_block_height <= missing_height);
            gaps.push(Gap {
                subject: Subject::Ancestors,
                priority: Priority::Ancestors,
                wait: if is_near {
                    Duration::ZERO
                } else {
                    4 * REBROADCAST_INTERVAL
                },
                position: Position::from_heights([delivery.height().0]),
                claims: sources
                    .map(|(peer, _)| (peer, Position::from_heights([self.next_height.0])))
                    .collect(),
            });
        }
        for span in first_height
            .0
            .div_ceil(SPAN_PROPOSAL_COUNT)
            .saturating_sub(1)..end_height.get_span_index(SPAN_PROPOSAL_COUNT)
        {
            if let Some(height) = self
                .list_missing_proposals(span, None)
                .next()
                .filter(|it| *it >= first_height)
            {
                gaps.push(Gap {
                    subject: Subject::Proposals(span),
                    priority: Priority::Proposals,
                    // Agreement usually supplies the newest proposals, and with a better proof.
                    wait: if is_catching_up {
                        Duration::ZERO
                    } else {
                        2 * REBROADCAST_INTERVAL
                    },
                    position: Position::from_heights([height.0 - 1]),
                    claims: (self.view.list_holders(height))
                        .map(|(peer, last)| (peer, Position::from_heights([last.0])))
                        .collect(),
                });
            }
        }
        gaps
    }

    fn list_missing_proposals(
        &self,
        span: u64,
        peer: Option<NodeId>,
    ) -> impl DoubleEndedIterator<Item = Height> {
        (self.get_span_heights(span, SPAN_PROPOSAL_COUNT, peer))
            .filter(|height| self.view.delivery.is_missing(*height))
    }

    pub fn build_proposals_need(&self, span: u64, peer: NodeId) -> Option<Need> {
        let mut missing = self.list_missing_proposals(span, Some(peer));
        let first_height = missing.next()?;
        let heights = first_height..missing.next_back().unwrap_or(first_height) + 1;
        Some(Need::Proposals { heights })
    }

    pub fn build_ancestors_need(&self) -> Option<Need> {
        let tip = self.view.delivery.find_missing_ancestor()?;
        let delivered_height = ProposalHeight::from_block_height(self.view.delivery.height());
        let above_height = delivered_height.max(tip.height.saturating_sub(2 * SPAN_PROPOSAL_COUNT));
        Some(Need::Ancestors { tip, above_height })
    }

    /// Returns the overdue batches that the block at `height` lacks, if it and its parent are known.
    fn list_missing_batches(
        &self,
        height: Height,
    ) -> impl Iterator<Item = (NodeId, Range<LaneHeight>)> {
        let view = self.view;
        let parent = view.delivery.committed().get(height - 1);
        let proposal = (view.delivery.committed().get(height))
            .filter(|_| parent.is_some() || height == self.next_height);
        let is_first_span = get_block_span(height) == get_block_span(self.next_height);
        let tips = proposal
            .into_iter()
            .flat_map(|it| (0..).map(NodeId).zip(&it.cut.0));
        tips.filter_map(move |(node, tip)| {
            let (index, lane) = (node.index(), &view.lanes[node.index()]);
            let parent_height = parent.map_or(LaneHeight(0), |it| it.cut.0[index].height);
            let below = parent_height
                .max(self.complete_heights[index])
                .max(get_epoch_origin(tip.height).height);
            let end = (tip.height > below).then(|| lane.store.find_chain_end(*tip))?;
            let has_room = is_first_span
                || lane.store.pending_bytes()
                    < MAX_PREFETCH_BUDGET_COUNT * view.config.lane_budget_bytes;
            let is_needed = below < end.height && end.height <= self.overdue_heights[index];
            (is_needed && has_room && lane.is_certified(end))
                .then(|| (node, below + 1..end.height.saturating_add(1)))
        })
    }

    /// Returns the heights that a fetch for `span` covers. They end where the fetch of another span is awaited.
    fn list_fetch_heights(
        &self,
        span: u64,
        peer: NodeId,
        awaited: &[&Need],
    ) -> impl Iterator<Item = Height> {
        let span_bytes =
            CATCH_UP_SPAN_BLOCK_COUNT * self.view.delivery.compute_mean_block_bytes() as u64;
        let span_count = (MIN_FETCH_BYTES / span_bytes.max(1))
            .clamp(1, SPAN_BLOCK_COUNT / CATCH_UP_SPAN_BLOCK_COUNT);
        let is_free = move |height: &Height| {
            !awaited.iter().any(|need| {
                matches!(need, Need::BlockBatches { heights, .. }
                    if heights.contains(height) && get_block_span(heights.start) != span)
            })
        };
        (span..span + span_count)
            .flat_map(move |span| {
                self.get_span_heights(span, CATCH_UP_SPAN_BLOCK_COUNT, Some(peer))
            })
            .take_while(is_free)
    }

    /// Omits the batches that one of the `awaited` needs asks a peer's memory for.
    pub fn build_batches_need(&self, span: u64, peer: NodeId, awaited: &[&Need]) -> Option<Need> {
        let is_awaited = |node: NodeId, range: &Range<LaneHeight>| {
            awaited.iter().any(|need| {
                matches!(need, Need::Batches { lane, tip, above_height }
                    if *lane == node && *above_height < range.start && range.end.saturating_sub(1) <= tip.height)
            })
        };
        let (mut heights, mut filter) = (None::<Range<Height>>, BatchFilter::default());
        for height in self.list_fetch_heights(span, peer, awaited) {
            if filter.0.len() + self.view.lanes.len() > MAX_FILTER_RANGE_COUNT {
                break;
            }
            for (lane, range) in self
                .list_missing_batches(height)
                .filter(|(lane, range)| !is_awaited(*lane, range))
            {
                heights.get_or_insert(height..height).end = height + 1;
                match filter
                    .0
                    .iter_mut()
                    .rfind(|(other, last)| *other == lane && last.end == range.start)
                {
                    Some((_, last)) => last.end = range.end,
                    None => filter.0.push((lane, range)),
                }
            }
        }
        Some(Need::BlockBatches {
            heights: heights.filter(|it| get_block_span(it.start) == span)?,
            filter,
        })
    }
}
