//! What the watchdog tells the operator and the other nodes.

use std::time::Duration;

use dimora_types::{Finding, InstanceMeasurement, Rule, WatchdogStatus, convert_to_ms};

use super::Watchdog;
use crate::findings::Violation;
use crate::lane::Lane;
use crate::limits::THROUGHPUT_WINDOW;

const RATE_WINDOW: Duration = Duration::from_secs(1);
const WORST_BANK_COUNT: usize = 10;

impl Watchdog {
    pub fn get_status(&self, now: Duration) -> WatchdogStatus {
        let rates = self.throughput.compute_rates(RATE_WINDOW);
        let instances = rates
            .into_iter()
            .zip(&self.committed_heights)
            .map(|(rate, heights)| {
                let lag_ms = convert_to_ms(self.throughput.estimate_lag(heights));
                InstanceMeasurement {
                    transfers_per_s: rate,
                    lag_ms,
                }
            });
        WatchdogStatus {
            instances: instances.collect(),
            worst_banks: self
                .banks
                .list_worst_banks(WORST_BANK_COUNT, self.clock.get_time(now)),
            cooldown_remaining_ms: convert_to_ms(self.get_cooldown_remaining(now)),
            memory_bytes: self.estimate_memory_bytes() as u64,
        }
    }

    /// Counts the tables that grow with the load or with a stall. The others take under 100 KiB.
    fn estimate_memory_bytes(&self) -> usize {
        let lane_bytes: usize = self.lanes.iter().map(Lane::estimate_memory_bytes).sum();
        lane_bytes + self.banks.estimate_memory_bytes() + self.suspects.estimate_memory_bytes()
    }

    pub(super) fn build_finding(&self, Violation { rule, measured }: Violation) -> Finding {
        let (held_batches, banks) = self.suspects.rank_banks(&self.banks);
        let window = if rule == Rule::Throughput {
            THROUGHPUT_WINDOW
        } else {
            RATE_WINDOW
        };
        let transfers_per_s = self.throughput.compute_rates(window);
        Finding {
            rule,
            measured_ms: convert_to_ms(measured),
            transfers_per_s,
            held_batches,
            banks,
        }
    }
}
