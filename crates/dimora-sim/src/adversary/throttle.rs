//! Orders a fixed share of the offered transfers, oldest first, in any instance that it leads.

use dimora_consensus::CutContext;
use dimora_types::Height;

use super::backlog::Backlog;
use super::behavior::Behavior;

pub struct Throttle {
    ratio: f64,
    /// The number of transfers that may still be proposed.
    credit: f64,
    backlog: Backlog,
}

impl Throttle {
    pub fn new(ratio: f64) -> Self {
        Self {
            ratio,
            credit: 0.0,
            backlog: Backlog::default(),
        }
    }
}

impl Behavior for Throttle {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        self.credit += self.ratio * self.backlog.record_certified(context, heights) as f64;
        self.backlog.release_cuts(context, heights, |cut| {
            let is_affordable = cut.transfer_count as f64 <= self.credit;
            if is_affordable {
                self.credit -= cut.transfer_count as f64;
            }
            is_affordable
        });
    }
}
