//! Ledger time, which recovers from an error of all the nodes' clocks.
//!
//! A long outage and a clock error look the same: time rises in one step. So a step stays open for
//! one id window of running time, which is the sum of the gradual rises, and can be undone until
//! then. Confirmed time is time less the open steps.
//!
//! Invariants: confirmed time never decreases, and `id_horizon <= confirmed time <= time`.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{Digest, Height, TimeFalls, Timestamp, convert_to_ms, hash_value};

use crate::hashed::Hashed;
use crate::limits::{ID_RETENTION_MARGIN, MAX_GRADUAL_RISE};

/// At the limit a new step joins the newest one, which then stays open longer and ends later.
const MAX_OPEN_STEP_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Step {
    /// The ledger time after the step. Whatever has this time or a later one followed the step.
    pub end_time: Timestamp,
    pub size_ms: u64,
    pub opened_at_running_ms: u64,
}

impl Step {
    /// Returns how far undoing this step moves `time` back. Only joined steps have times inside them.
    /// Those move to the step's start, which is never before their true time.
    pub fn get_shift_ms(&self, time: Timestamp) -> u64 {
        let start_ms = self.end_time.0.saturating_sub(self.size_ms);
        time.0.saturating_sub(start_ms).min(self.size_ms)
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Steps {
    /// Oldest first.
    open: Vec<Step>,
    falls: TimeFalls,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    time: Timestamp,
    id_horizon: Timestamp,
    running_ms: u64,
    steps: Hashed<Steps>,
}

impl Clock {
    /// Under rule version 1, every time is confirmed at once.
    pub fn from_confirmed_time(time: Timestamp) -> Self {
        Self {
            time,
            id_horizon: time,
            ..Self::default()
        }
    }

    #[inline]
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// A record counts until its `retain_until` is before this time.
    #[inline]
    pub fn id_horizon(&self) -> Timestamp {
        self.id_horizon
    }

    pub fn running_ms(&self) -> u64 {
        self.running_ms
    }

    /// Oldest first.
    pub fn open_steps(&self) -> &[Step] {
        &self.steps.open
    }

    pub fn compute_confirmed_time(&self) -> Timestamp {
        let sizes = self.steps.open.iter().map(|step| step.size_ms);
        let open_ms = sizes.fold(0, u64::saturating_add);
        Timestamp(self.time.0.saturating_sub(open_ms))
    }

    /// The falls under rule version 2. From version 3 on, the timeline has them.
    pub fn falls(&self) -> &TimeFalls {
        &self.steps.falls
    }

    /// Records that time fell in block `height`, under rule version 2.
    pub fn record_fall(&mut self, height: Height) {
        self.steps.get_mut().falls.record_fall(height, self.time);
    }

    /// Applies the stamp of a block. Returns the undone part of each step, newest first.
    pub fn apply_stamp(&mut self, stamp: Timestamp, id_window: Duration) -> Vec<Step> {
        let mut undone_steps = Vec::new();
        let rise = stamp.duration_since(self.time);
        if rise > MAX_GRADUAL_RISE {
            self.open_step(stamp, convert_to_ms(rise));
        } else if self.time.duration_since(stamp) > MAX_GRADUAL_RISE {
            undone_steps = self.undo_steps(stamp);
        } else {
            self.time = self.time.max(stamp);
            self.running_ms = self.running_ms.saturating_add(convert_to_ms(rise));
        }
        let running_ms = self.running_ms;
        let is_open = |step: &Step| {
            running_ms.saturating_sub(step.opened_at_running_ms) < convert_to_ms(id_window)
        };
        if !self.steps.open.iter().all(is_open) {
            self.steps.get_mut().open.retain(is_open);
        }
        let confirmed_time = self.compute_confirmed_time();
        self.id_horizon = self
            .id_horizon
            .max(confirmed_time.saturating_sub(ID_RETENTION_MARGIN));
        undone_steps
    }

    fn open_step(&mut self, end_time: Timestamp, size_ms: u64) {
        self.time = end_time;
        let open = &mut self.steps.get_mut().open;
        match open.get_mut(MAX_OPEN_STEP_COUNT - 1) {
            Some(newest) => {
                newest.end_time = end_time;
                newest.size_ms = newest.size_ms.saturating_add(size_ms);
                newest.opened_at_running_ms = self.running_ms;
            }
            None => open.push(Step {
                end_time,
                size_ms,
                opened_at_running_ms: self.running_ms,
            }),
        }
    }

    fn undo_steps(&mut self, stamp: Timestamp) -> Vec<Step> {
        let (steps, mut undone_steps) = (self.steps.get_mut(), Vec::new());
        while self.time > stamp
            && let Some(step) = steps.open.last_mut()
        {
            let size_ms = step.size_ms.min(self.time.0 - stamp.0);
            undone_steps.push(Step { size_ms, ..*step });
            self.time.0 -= size_ms;
            step.end_time.0 = step.end_time.0.saturating_sub(size_ms);
            step.size_ms -= size_ms;
            if step.size_ms == 0 {
                steps.open.pop();
            }
        }
        undone_steps
    }

    pub fn compute_digest(&mut self) -> Digest {
        let steps = self.steps.compute_digest("dimora/steps/1");
        hash_value(
            "dimora/clock/1",
            &(self.time, self.id_horizon, self.running_ms, steps),
        )
    }
}
