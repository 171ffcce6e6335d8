//! Tells the bank service which batches are certified, so that it can return credit and answer resends.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_types::{LaneHeight, SignedBatch};

use crate::api::{Effect, LaneNews};
use crate::context::Context;
use crate::lanes::Lanes;
use crate::peers::Peers;

#[derive(Clone, Copy, Debug, Default)]
struct ReportedHeights {
    certified: LaneHeight,
    abandonable: LaneHeight,
}

#[derive(Debug)]
pub struct LaneReporter {
    heights: Vec<ReportedHeights>,
    /// The newest fence that has no batch yet.
    requested_fence: Option<u64>,
    /// The ids of the fences that wait for a batch of this node, with its height.
    fences: VecDeque<(LaneHeight, u64)>,
}

impl LaneReporter {
    pub fn new(lane_count: usize) -> Self {
        Self {
            heights: vec![ReportedHeights::default(); lane_count],
            requested_fence: None,
            fences: VecDeque::new(),
        }
    }

    pub fn request_fence(&mut self, id: u64) {
        self.requested_fence = Some(id);
    }

    pub fn needs_batch(&self) -> bool {
        self.requested_fence.is_some()
    }

    pub fn record_own_batch(&mut self, height: LaneHeight) {
        if let Some(id) = self.requested_fence.take() {
            self.fences.push_back((height, id));
        }
    }

    pub fn report_certified(&mut self, lanes: &Lanes, context: &mut Context) {
        let (mut batches, mut incomplete_count) = (Vec::new(), 0);
        for (lane, heights) in lanes.iter().zip(&mut self.heights) {
            heights.certified = heights.certified.max(lane.store.delivered().height);
            while let Some(tip) = lane.store.get_certified_tip(heights.certified + 1)
                && let Some(batch) = lane.store.find(tip)
            {
                batches.extend((!batch.requests().is_empty()).then(|| batch.clone()));
                heights.certified = tip.height;
            }
            incomplete_count += usize::from(heights.certified < lane.certified().height);
        }
        if !batches.is_empty() {
            report_news(LaneNews::Certified(batches), context);
        }
        let own_height = lanes[context.node.index()].certified().height;
        let passed_count = self.fences.partition_point(|it| it.0 <= own_height);
        // The newest fence stands for the earlier ones.
        self.fences.drain(..passed_count.saturating_sub(1));
        // Hostile owners can withhold their batches. If more lanes lack some, this node is behind.
        if passed_count > 0
            && incomplete_count <= context.committee.max_faulty()
            && let Some((_, id)) = self.fences.pop_front()
        {
            report_news(LaneNews::FencePassed(id), context);
        }
    }

    pub fn report_ending_epochs(&mut self, lanes: &Lanes, peers: &Peers, context: &mut Context) {
        for (owner, heights) in context.committee.nodes().zip(&mut self.heights) {
            let lane = &lanes[owner.index()];
            let first_height = heights.abandonable.max(lane.committed_height()) + 1;
            if first_height <= heights.certified
                && lane.is_epoch_ending(peers.get_vote_vectors(), &context.committee)
            {
                heights.abandonable = heights.certified;
                report_news(
                    LaneNews::Abandonable(owner, first_height..=heights.certified),
                    context,
                );
            }
        }
    }

    /// An epoch can end between two ticks. `batches` ascend within each lane.
    pub fn report_abandoned(&self, batches: &[Arc<SignedBatch>], context: &mut Context) {
        for run in batches.chunk_by(|left, right| left.lane() == right.lane()) {
            let heights = run[0].height()..=run[run.len() - 1].height();
            report_news(LaneNews::Abandonable(run[0].lane(), heights), context);
        }
    }
}

fn report_news(news: LaneNews, context: &mut Context) {
    context.outbox.push_effect(Effect::Lanes(news));
}
