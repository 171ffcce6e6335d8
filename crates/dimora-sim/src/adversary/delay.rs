//! Proposes every batch a fixed time after its certificate, in any instance that it leads.

use std::time::Duration;

use dimora_consensus::CutContext;
use dimora_types::Height;

use super::backlog::Backlog;
use super::behavior::Behavior;

pub struct Delay {
    delay: Duration,
    backlog: Backlog,
}

impl Delay {
    pub fn new(delay: Duration) -> Self {
        Self {
            delay,
            backlog: Backlog::default(),
        }
    }
}

impl Behavior for Delay {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        self.backlog.record_certified(context, heights);
        let now = context.now.uptime;
        self.backlog
            .release_cuts(context, heights, |cut| now >= cut.seen_at + self.delay);
    }
}
