//! Holds each lane at the first batch that contains a target's request, in any instance that it
//! leads, and proposes the other lanes on time.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_consensus::CutContext;
use dimora_types::{
    BankId, Height, InstanceId, InstanceView, NodeId, SignedRequest, Submitter, get_epoch_origin,
};
use serde::{Deserialize, Serialize};

use super::backlog::raise_to_required;
use super::behavior::Behavior;

/// A request matches if one of `payers` signed it or if it pays one of `payees`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Targets {
    pub payers: Vec<BankId>,
    pub payees: Vec<BankId>,
}

impl Targets {
    pub fn matches(&self, request: &SignedRequest) -> bool {
        matches!(request.submitter(), Submitter::Bank(payer) if self.payers.contains(&payer))
            || !self.payees.is_empty()
                && request
                    .transfers()
                    .any(|transfer| self.payees.contains(&transfer.payee))
    }
}

#[derive(Default)]
struct LaneScan {
    scanned_height: Height,
    /// The matching batches that are held, with the time at which each was found.
    held_batches: VecDeque<(Height, Duration)>,
}

pub struct Censor {
    targets: Targets,
    /// `None` holds for ever.
    delay: Option<Duration>,
    term: Option<(InstanceId, InstanceView)>,
    lanes: Vec<LaneScan>,
}

impl Censor {
    pub fn new(targets: Targets, delay: Option<Duration>) -> Self {
        Self {
            targets,
            delay,
            term: None,
            lanes: Vec::new(),
        }
    }
}

impl Behavior for Censor {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        let (term, now) = (Some((context.instance, context.view)), context.now.uptime);
        if std::mem::replace(&mut self.term, term) != term {
            self.lanes = heights.iter().map(|_| LaneScan::default()).collect();
        }
        for ((index, lane), height) in (0..).zip(&mut self.lanes).zip(heights.iter_mut()) {
            let parent_height = context.parent.0[usize::from(index)].height;
            let origin_height = get_epoch_origin(*height).height;
            lane.scanned_height = lane.scanned_height.max(parent_height).max(origin_height);
            // A batch whose payload has not arrived might match, so the lane waits for it.
            while lane.scanned_height < *height
                && (self.delay.is_some() || lane.held_batches.is_empty())
                && let Some(batch) = (context.get_batch)(NodeId(index), lane.scanned_height + 1)
            {
                lane.scanned_height += 1;
                if batch
                    .requests()
                    .iter()
                    .any(|request| self.targets.matches(request))
                {
                    lane.held_batches.push_back((lane.scanned_height, now));
                }
            }
            lane.held_batches.retain(|(held_height, found_at)| {
                *held_height > parent_height
                    && self.delay.is_none_or(|delay| now < *found_at + delay)
            });
            let limit = lane
                .held_batches
                .front()
                .map_or(lane.scanned_height, |held| held.0 - 1);
            *height = limit.min(*height);
        }
        raise_to_required(context, heights);
    }
}
