//! Proposes nothing at the start of every period, in any instance that it leads.

use std::time::Duration;

use dimora_consensus::CutContext;
use dimora_types::Height;

use super::backlog::raise_to_required;
use super::behavior::Behavior;

pub struct Stall {
    duration: Duration,
    period: Duration,
    period_start: Option<Duration>,
}

impl Stall {
    pub fn new(duration: Duration, period: Duration) -> Self {
        Self {
            duration,
            period,
            period_start: None,
        }
    }
}

impl Behavior for Stall {
    fn limit_heights(&mut self, context: &CutContext<'_>, heights: &mut [Height]) {
        let now = context.now.uptime;
        self.period_start
            .take_if(|start| now >= *start + self.period);
        if now < *self.period_start.get_or_insert(now) + self.duration {
            heights.fill(0);
            raise_to_required(context, heights);
        }
    }
}
