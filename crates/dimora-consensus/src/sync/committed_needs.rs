//! Derives which committed batches this node fetches from its peers' memory in parallel.
//!
//! Hostile owners can each send their batches to another f+1 correct nodes, so that no correct node can
//! write the block. The whole ledger then waits for these batches. So a lane's heights are divided into
//! spans, which different peers supply at once, the oldest first. The links come before the batches, since
//! a span is asked for by its digest.

use std::time::Duration;

use dimora_types::{LaneHeight, Need, NodeId};

use super::SyncView;
use super::needs::{find_lane_gap, get_ack};
use super::sources::{Gap, Priority, Subject};
use crate::timers::REBROADCAST_INTERVAL;

const SPAN_BATCH_COUNT: u64 = 4;

/// The most heights of one lane that are fetched at once.
const MAX_HEIGHT_COUNT: u64 = 256;

/// The oldest committed heights of a lane above its complete part.
pub struct CommittedRange<'a> {
    view: SyncView<'a>,
    lane: NodeId,
    above_height: LaneHeight,
    last_height: LaneHeight,
}

impl<'a> CommittedRange<'a> {
    /// The batches up to `floor` are fetched with their blocks. Those of the next block are in the range
    /// anyway, because a block has only one such fetch at a time, however large it is.
    pub fn new(view: SyncView<'a>, lane: NodeId, floor: LaneHeight) -> Self {
        let next_block = view.delivery.committed().get(view.delivery.height() + 1);
        let next_height = next_block.map_or(LaneHeight(0), |it| it.cut.0[lane.index()].height);
        let (complete_height, _) = find_lane_gap(view, lane, LaneHeight(0));
        let (floor, max_height) = if complete_height < next_height && next_height <= floor {
            (LaneHeight(0), next_height)
        } else {
            (floor, view.lanes[lane.index()].committed_height())
        };
        let (above_height, missing) = find_lane_gap(view, lane, floor);
        let last_height = (missing.map_or(above_height, |tip| tip.height))
            .min(max_height)
            .clamp(above_height, above_height.saturating_add(MAX_HEIGHT_COUNT));
        Self {
            view,
            lane,
            above_height,
            last_height,
        }
    }

    /// The gaps wait longer than `batch_wait`, because f+1 peers usually write the block meanwhile.
    pub fn list_gaps(&self, batch_wait: Duration) -> Vec<Gap> {
        let (view, lane) = (self.view, self.lane);
        let store = &view.lanes[lane.index()].store;
        let mut gaps: Vec<Gap> = Vec::new();
        for height in self.above_height.iter_through(self.last_height) {
            let (subject, priority) = match store.get_certified_tip(height) {
                Some(tip) if store.find(tip).is_some() => continue,
                Some(_) => (
                    Subject::CommittedBatches(height.0 / SPAN_BATCH_COUNT, lane),
                    Priority::BlockBatches,
                ),
                None => (Subject::Links(lane), Priority::Agreement),
            };
            if gaps.iter().all(|gap| gap.subject != subject) {
                let peers = view.peers.get_responsive(view.uptime).map(|(peer, _)| peer);
                let holders = peers.filter(|peer| {
                    get_ack(view, *peer, lane).is_some_and(|ack| ack.height >= height)
                });
                gaps.push(Gap::with_sources(
                    subject,
                    priority,
                    batch_wait + REBROADCAST_INTERVAL,
                    holders,
                ));
            }
        }
        gaps
    }

    /// Asks for the ancestors of the lowest known tip above the range's unknown digests.
    pub fn build_links_need(&self) -> Option<Need> {
        let store = &self.view.lanes[self.lane.index()].store;
        let unknown_height = (self.above_height.iter_through(self.last_height))
            .rfind(|height| store.get_certified_tip(*height).is_none())?;
        let tip = store.find_certified_tip_above(unknown_height)?;
        self.view.lanes[self.lane.index()]
            .can_prove(tip)
            .then_some(Need::Links {
                lane: self.lane,
                tip,
                above_height: self.above_height,
            })
    }

    /// Asks for the highest run of missing batches in `span`.
    pub fn build_batches_need(&self, span: u64) -> Option<Need> {
        let store = &self.view.lanes[self.lane.index()].store;
        let mut tips = (self.above_height.iter_through(self.last_height).rev())
            .filter(|height| height.0 / SPAN_BATCH_COUNT == span)
            .filter_map(|height| store.get_certified_tip(height));
        let tip = tips.find(|tip| store.find(*tip).is_none())?;
        let lowest = tips.take_while(|tip| store.find(*tip).is_none()).last();
        Some(Need::Batches {
            lane: self.lane,
            tip,
            above_height: lowest.unwrap_or(tip).height.saturating_sub(1),
        })
    }
}
