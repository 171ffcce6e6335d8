//! Measures by how much live batches trail the acks that name them, so that a batch is not fetched
//! while its original is queued or being retransmitted.
//!
//! The wait follows the (f+1)-th latest lane, so hostile owners cannot lengthen it.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{Committee, LaneHeight, NodeId};

use super::peer::PeakDelay;
use super::{SyncView, TRANSIT_ALLOWANCE};
use crate::tally::find_nth_highest;
use crate::timers::FAULT_TIMEOUT;

#[derive(Clone, Debug, Default)]
struct LaneTransit {
    /// Ascending heights that a correct node has stored, each with the uptime at which that showed.
    announced: VecDeque<(LaneHeight, Duration)>,
    lateness: PeakDelay,
}

#[derive(Debug)]
pub struct BatchTransit {
    lanes: Vec<LaneTransit>,
}

impl BatchTransit {
    pub fn new(committee: &Committee) -> Self {
        Self {
            lanes: vec![LaneTransit::default(); committee.node_count()],
        }
    }

    /// Takes a batch from its owner, even if a fetched copy has come first.
    pub fn record_arrival(&mut self, lane: NodeId, height: LaneHeight, uptime: Duration) {
        let lane = &mut self.lanes[lane.index()];
        let index = lane.announced.partition_point(|entry| entry.0 < height);
        if let Some((_, announced_at)) = lane.announced.get(index) {
            lane.lateness
                .record_sample(FAULT_TIMEOUT.min(uptime - *announced_at), uptime);
        }
    }

    pub fn record_announced_height(&mut self, lane: NodeId, height: LaneHeight, uptime: Duration) {
        let announced = &mut self.lanes[lane.index()].announced;
        if announced.back().is_none_or(|entry| entry.0 < height) {
            announced.push_back((height, uptime));
        }
        let is_expired =
            |entry: &(_, Duration)| uptime >= entry.1 + FAULT_TIMEOUT + TRANSIT_ALLOWANCE;
        while announced.get(1).is_some_and(is_expired) {
            announced.pop_front();
        }
    }

    /// Returns how long a batch that a peer holds may be missing before it is fetched.
    pub fn compute_wait(&self, committee: &Committee, uptime: Duration) -> Duration {
        let delays = self
            .lanes
            .iter()
            .map(|lane| lane.lateness.get_value(uptime));
        TRANSIT_ALLOWANCE + find_nth_highest(delays, committee.weak_quorum()).unwrap_or_default()
    }

    /// Returns for each lane the height up to which batches were announced at least `wait` ago.
    pub fn list_overdue_heights(&mut self, view: SyncView, wait: Duration) -> Vec<LaneHeight> {
        for (node, lane) in view.committee.nodes().zip(view.lanes.iter()) {
            let acks = view
                .peers
                .get_vote_vectors()
                .map(|it| it.acks[node.index()].stored.height);
            let acked_height =
                find_nth_highest(acks, view.committee.weak_quorum()).unwrap_or_default();
            self.record_announced_height(
                node,
                acked_height.max(lane.certified().height),
                view.uptime,
            );
        }
        let find_overdue_height = |lane: &LaneTransit| {
            let overdue = lane
                .announced
                .iter()
                .rfind(|entry| view.uptime >= entry.1 + wait);
            overdue.map_or(LaneHeight(0), |entry| entry.0)
        };
        self.lanes.iter().map(find_overdue_height).collect()
    }
}
