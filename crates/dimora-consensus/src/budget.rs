//! A token bucket whose tokens are time: a cost is restored once that much time has passed.

use std::time::Duration;

#[derive(Debug, Default)]
pub struct Budget {
    /// The uptime at which every cost so far is restored.
    restored_at: Duration,
}

impl Budget {
    /// Returns true if less than `burst` is outstanding.
    pub fn has_room(&self, burst: Duration, uptime: Duration) -> bool {
        self.restored_at < uptime + burst
    }

    /// Charges `cost` and returns true if less than `burst` is outstanding.
    pub fn try_charge_cost(&mut self, cost: Duration, burst: Duration, uptime: Duration) -> bool {
        let has_room = self.has_room(burst, uptime);
        if has_room {
            self.charge_cost(cost, uptime);
        }
        has_room
    }

    pub fn charge_cost(&mut self, cost: Duration, uptime: Duration) {
        self.restored_at = self.restored_at.max(uptime) + cost;
    }
}
