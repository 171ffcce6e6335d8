//! Decides whether this node has executed the ledger's height of [`MAX_BLOCK_GAP_MS`] ago.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use dimora_types::{Height, MAX_BLOCK_GAP_MS};

const MAX_LAG: Duration = Duration::from_millis(MAX_BLOCK_GAP_MS);

/// After a pause or a partition, the first announcements are old ones from the sockets' buffers.
const DRAIN_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ExecutionLag {
    /// The ledger's recent heights. The first is the one that a voting node must have executed.
    ledger_heights: VecDeque<(Instant, Height)>,
    executed_height: Height,
    /// When the node last knew the ledger's height.
    reported_at: Option<Instant>,
    /// The end of the last period of at least `MAX_LAG` without a ledger height.
    resumed_at: Option<Instant>,
}

impl ExecutionLag {
    /// `ledger_height` is `None` while the node does not know it.
    pub fn record_heights(
        &mut self,
        executed_height: Height,
        ledger_height: Option<Height>,
        now: Instant,
    ) {
        self.executed_height = executed_height;
        let Some(ledger_height) = ledger_height else {
            return;
        };
        if self.is_outdated(now) {
            self.resumed_at = Some(now);
        }
        self.reported_at = Some(now);
        let heights = &mut self.ledger_heights;
        heights.retain(|(time, _)| now - *time < MAX_LAG);
        if self.resumed_at.is_none_or(|it| now - it >= DRAIN_DURATION) {
            heights.push_back((now, ledger_height));
        }
    }

    /// Returns true also if the node cannot tell.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.is_outdated(now)
            || (self.ledger_heights.front()).is_none_or(|(_, it)| self.executed_height < *it)
    }

    fn is_outdated(&self, now: Instant) -> bool {
        self.reported_at.is_some_and(|it| now - it >= MAX_LAG)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_is_behind_from_a_pause_until_it_has_executed_a_later_ledger_height() {
        let (mut lag, start) = (ExecutionLag::default(), Instant::now());
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        lag.record_heights(10, Some(10), start);
        assert!(!lag.is_behind(get_time(100)));
        assert!(lag.is_behind(get_time(20_000)), "before the first report");
        let reports = [
            (20_000, 10, 10, true),
            (20_500, 11, 11, true),
            (21_000, 50, 2000, true),
            (21_500, 2000, 2050, false),
            (24_000, 2000, 2300, true),
        ];
        for (elapsed_ms, executed_height, ledger_height, expected) in reports {
            let now = get_time(elapsed_ms);
            lag.record_heights(executed_height, Some(ledger_height), now);
            assert_eq!(lag.is_behind(now), expected, "at {elapsed_ms} ms");
        }
    }

    #[test]
    fn node_is_behind_after_a_second_pause_that_closely_follows_the_first() {
        let (mut lag, start) = (ExecutionLag::default(), Instant::now());
        for elapsed_s in [0, 20, 40] {
            let now = start + Duration::from_secs(elapsed_s);
            lag.record_heights(10, Some(10), now);
            assert_eq!(lag.is_behind(now), elapsed_s > 0, "at {elapsed_s} s");
        }
    }
}
