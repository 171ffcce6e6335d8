//! L4: the load that is certified and waits for the master, which no limit holds against a lane.
//!
//! Only the master's execution frees a lane's budget, so a fixed budget would let a late primary set the rate
//! of all instances. A primary can also order its backlog at once, which then waits for the executor like
//! an overload. So the recent peak of the unordered load is exempt too.

use std::time::Duration;

use crate::config::MAX_ALLOWANCE_MULTIPLE;
use crate::lanes::lane::Load;

/// A peak counts for one to two periods. A period exceeds the time between two proposals of a tolerated primary.
const PEAK_PERIOD: Duration = Duration::from_millis(1500);

/// For how long the oldest certified batch has waited for the master's commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MasterDelay {
    /// No longer than under a prompt primary.
    Normal,
    /// No longer than under a lasting lag that the watchdog tolerates.
    Late,
    Stalled,
}

#[derive(Debug, Default)]
pub struct UnorderedLoad {
    current: Load,
    /// The greatest sample under a late master, of the previous period and of the current one. Large batches
    /// cause peaks under a prompt master too, and those are the lane's own doing.
    peaks: [Load; 2],
    period_end: Duration,
}

impl UnorderedLoad {
    pub fn record_sample(&mut self, load: Load, delay: MasterDelay, running_time: Duration) {
        if running_time >= self.period_end {
            self.peaks = [self.peaks[1], Load::default()];
            self.period_end = running_time + PEAK_PERIOD;
        }
        if delay != MasterDelay::Normal {
            self.peaks[1] = self.peaks[1].combine_with(load, usize::max);
        }
        self.current = load;
    }

    fn get_peak(&self) -> Load {
        self.peaks[0].combine_with(self.peaks[1], usize::max)
    }

    /// Returns what a lane may hold beyond `budget`. Once the master has stalled, the lane gets no further
    /// acks by it, since the next block holds the whole backlog and every request waits for that block.
    pub fn compute_allowance(&self, budget: Load, delay: MasterDelay) -> Load {
        let mut allowance = self.current.add_load(self.get_peak());
        if delay == MasterDelay::Stalled {
            allowance = Load {
                bytes: self.current.bytes,
                operation_count: 0,
            };
        }
        allowance.combine_with(budget, |allowance, budget| {
            allowance.min(MAX_ALLOWANCE_MULTIPLE * budget)
        })
    }

    /// Returns the operations that have moved from a recent backlog to the executor.
    pub fn count_released_operations(&self) -> usize {
        (self.get_peak().operation_count).saturating_sub(self.current.operation_count)
    }
}
