//! Notices that this node executes later than 2f+1 others. Its banks would wait for their receipts
//! although the cluster is healthy, so it admits nothing. At most f correct nodes lag at once.

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::Height;

/// The lags at which the refusals start and end.
const MAX_LAG: Duration = Duration::from_millis(500);
const RECOVERED_LAG: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct ExecutionLag {
    /// The heights that the others have executed and this node has not, with the running time of the first
    /// sample of each. The window of replies bounds them.
    samples: VecDeque<(Height, Duration)>,
    is_lagging: bool,
}

impl ExecutionLag {
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// `quorum_height` is the highest block for which 2f+1 nodes have replied.
    pub fn record_sample(
        &mut self,
        executed_height: Height,
        quorum_height: Height,
        running_time: Duration,
    ) {
        if (self.samples.back()).is_none_or(|(height, _)| *height < quorum_height) {
            self.samples.push_back((quorum_height, running_time));
        }
        self.samples.retain(|(height, _)| *height > executed_height);
        let lag = (self.samples.front()).map_or(Duration::ZERO, |(_, time)| running_time - *time);
        self.is_lagging = lag
            > if self.is_lagging {
                RECOVERED_LAG
            } else {
                MAX_LAG
            };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_lags_from_500_ms_behind_the_quorum_until_it_is_within_200_ms() {
        let mut lag = ExecutionLag::default();
        let mut now_ms = 0;
        // The quorum executes one block per millisecond.
        let states = [400, 600, 400, 100].map(|lag_ms| {
            for _ in 0..40 {
                now_ms += 25;
                let executed_height = u64::saturating_sub(now_ms, lag_ms);
                lag.record_sample(executed_height, now_ms, Duration::from_millis(now_ms));
            }
            lag.is_lagging()
        });
        assert_eq!(states, [false, true, true, false]);
    }
}
