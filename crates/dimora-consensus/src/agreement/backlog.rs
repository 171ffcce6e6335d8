//! The first of the two cuts with which a successor covers the backlog (I3).
//!
//! No request of a block is answered before all are executed, and the backlog of a stall can take most
//! of a second. So the oldest requests get a small block of their own, and only requests that have
//! waited less are in the large one.

use dimora_types::{Cut, LaneHeight};

use crate::lane::{Lane, Load};

/// The first cut takes this part of a lane's backlog. The rest is younger by as much of the stall, which
/// makes up for its execution if the executor is this many times faster than the load.
const FIRST_CUT_DIVISOR: usize = 8;

/// Returns the height and the operation count of each batch of `lane` in (`low`, `high`].
fn list_batch_sizes(lane: &Lane, low: LaneHeight, high: LaneHeight) -> Vec<(LaneHeight, usize)> {
    let batches = lane.store.list_pending(high).filter(|it| it.height() > low);
    let sizes = batches.map(|batch| (batch.height(), Load::from_iter([batch]).operation_count));
    sizes.collect()
}

/// Returns the first height at which each lane has used its quota, or `None` if it stays below it.
/// A lane's quota is at least that of the mean lane, so a light lane does not wait for the large block.
fn find_quota_heights(lanes: &[Vec<(LaneHeight, usize)>]) -> Vec<Option<LaneHeight>> {
    let count_operations = |sizes: &Vec<(_, usize)>| sizes.iter().map(|it| it.1).sum::<usize>();
    let mean_count = lanes.iter().map(count_operations).sum::<usize>() / lanes.len();
    let find_height = |sizes: &Vec<(LaneHeight, usize)>| {
        let quota = count_operations(sizes).max(mean_count) / FIRST_CUT_DIVISOR;
        let mut used_count = 0;
        sizes.iter().find_map(|(height, operation_count)| {
            used_count += operation_count;
            (used_count > quota).then_some(*height)
        })
    };
    lanes.iter().map(find_height).collect()
}

/// Lowers `heights` to the oldest part of what they add to `parent`. A lane keeps its height if this
/// node could not prove the lower one.
pub fn limit_to_oldest_batches(heights: &mut [LaneHeight], parent: &Cut, lanes: &[Lane]) {
    let sizes: Vec<_> = (lanes.iter().zip(&parent.0).zip(&*heights))
        .map(|((lane, tip), height)| list_batch_sizes(lane, tip.height, *height))
        .collect();
    for ((height, limit), lane) in heights
        .iter_mut()
        .zip(find_quota_heights(&sizes))
        .zip(lanes)
    {
        let tip = limit.and_then(|limit| lane.find_certified_tip(limit));
        if let Some(tip) = tip.filter(|tip| lane.can_prove(*tip)) {
            *height = tip.height;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_lane_gets_an_eighth_and_a_light_lane_is_not_limited() {
        let build_lane = |batch_count, operation_count| {
            let heights = (1..=batch_count).map(LaneHeight);
            heights.map(|it| (it, operation_count)).collect::<Vec<_>>()
        };
        let lanes = [
            build_lane(80, 100),
            build_lane(80, 10),
            build_lane(80, 1),
            Vec::new(),
        ];
        // The mean is 2,220 operations, so the least quota is 277.
        let expected = [Some(LaneHeight(11)), Some(LaneHeight(28)), None, None];
        assert_eq!(find_quota_heights(&lanes), expected);
    }
}
