//! The certified cuts that a hostile primary has seen and not yet proposed.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_consensus::CutContext;
use dimora_types::{Height, InstanceId, InstanceView, NodeId, get_epoch_origin};

/// At the limit, newer cuts are merged into the last one.
const MAX_CUT_COUNT: usize = 16_384;

pub struct PendingCut {
    pub heights: Vec<Height>,
    pub seen_at: Duration,
    /// The transfers that this cut adds to the previous one.
    pub transfer_count: u64,
}

#[derive(Default)]
pub struct Backlog {
    term: Option<(InstanceId, InstanceView)>,
    cuts: VecDeque<PendingCut>,
    seen_heights: Vec<Height>,
    released_heights: Vec<Height>,
}

impl Backlog {
    /// Adds the certified `heights`, and returns the number of transfers that are new.
    pub fn record_certified(&mut self, context: &CutContext<'_>, heights: &[Height]) -> u64 {
        if self.term.replace((context.instance, context.view))
            != Some((context.instance, context.view))
        {
            self.cuts.clear();
            self.released_heights = context.parent.heights();
            raise_to_required(context, &mut self.released_heights);
            self.seen_heights.clone_from(&self.released_heights);
        }
        let (mut transfer_count, mut has_advanced) = (0, false);
        for ((lane, seen), &height) in (0..).zip(&mut self.seen_heights).zip(heights) {
            let first_height = get_epoch_origin(height).height.max(*seen) + 1;
            let batches = (first_height..=height)
                .filter_map(|height| (context.get_batch)(NodeId(lane), height));
            for batch in batches {
                let requests = batch.requests().iter();
                transfer_count += requests
                    .map(|request| request.transfer_count() as u64)
                    .sum::<u64>();
            }
            has_advanced |= height > *seen;
            *seen = height.max(*seen);
        }
        if has_advanced {
            let merged = if self.cuts.len() == MAX_CUT_COUNT {
                self.cuts.pop_back()
            } else {
                None
            };
            self.cuts.push_back(PendingCut {
                heights: self.seen_heights.clone(),
                seen_at: context.now.uptime,
                transfer_count: transfer_count + merged.map_or(0, |cut| cut.transfer_count),
            });
        }
        transfer_count
    }

    /// Releases cuts, oldest first, while `is_due` holds, and lowers `heights` to what is released.
    pub fn release_cuts(
        &mut self,
        context: &CutContext<'_>,
        heights: &mut [Height],
        mut is_due: impl FnMut(&PendingCut) -> bool,
    ) {
        while let Some(cut) = self.cuts.pop_front_if(|cut| is_due(cut)) {
            self.released_heights = cut.heights;
        }
        for (height, released) in heights.iter_mut().zip(&self.released_heights) {
            *height = (*height).min(*released);
        }
        raise_to_required(context, heights);
    }
}

/// Covers what voters require of a view's first cut (I3). A primary that did not would be replaced
/// at once, and so do less harm.
pub fn raise_to_required(context: &CutContext<'_>, heights: &mut [Height]) {
    for (height, required) in heights
        .iter_mut()
        .zip(context.required_heights.unwrap_or_default())
    {
        *height = (*height).max(*required);
    }
}
