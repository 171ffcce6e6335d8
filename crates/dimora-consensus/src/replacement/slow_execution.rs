//! A correct primary hands the master over when its execution trails that of a quorum.
//!
//! Such a node lacks processor time or a warm cache. It soon proposes late, which delays every bank and gets
//! it replaced. Hostile lanes can supply the work that makes a node trail, so this ends no view within
//! `COOLDOWN` of the previous one.

use std::time::Duration;

use dimora_types::Height;
use dimora_watchdog::limits::COOLDOWN;

use super::Replacement;
use crate::agreement::Agreement;

use crate::environment::Environment;
use crate::execution::Execution;
use crate::outbox::Outbox;
use crate::timers::ConditionTimer;

/// The primary trails by this many blocks, about 250 ms of a steady load, for this long.
const TRAILING_BLOCK_COUNT: Height = 12;
const TRAILING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct SlowExecution {
    timer: ConditionTimer<()>,
    /// The uptime before which this node does not hand over.
    earliest_handover_at: Duration,
}

impl SlowExecution {
    pub fn record_view(&mut self, env: &Environment) {
        self.timer.reset();
        self.earliest_handover_at = env.uptime() + COOLDOWN;
    }

    /// Returns true if a primary that trails by `block_count` must hand over now.
    fn poll_handover(&mut self, env: &Environment, block_count: Height) -> bool {
        let is_trailing = block_count >= TRAILING_BLOCK_COUNT;
        (self.timer).update_subject((), |()| is_trailing, env.uptime());
        self.timer.get_elapsed(env.uptime()) >= TRAILING_TIMEOUT
            && env.uptime() >= self.earliest_handover_at
    }
}

impl Replacement {
    /// Call it at each tick. Only blocks on this node's disk count, so no peer can make it trail by
    /// withholding data.
    pub fn hand_over_if_slow(
        &mut self,
        env: &Environment,
        execution: &Execution,
        durable_height: Height,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        if agreement.master().primary() != env.node {
            return;
        }
        let replies = execution.replies();
        let quorum_height = replies.find_quorum_height(env.committee.quorum());
        let block_count =
            (quorum_height.min(durable_height)).saturating_sub(replies.executed_height());
        if self.slow_execution.poll_handover(env, block_count) {
            self.resign(env, agreement, outbox);
            self.slow_execution.timer.reset();
        }
    }
}

#[cfg(test)]
mod tests {
    use dimora_types::NodeId;

    use super::*;
    use crate::testing::create_environment;

    #[test]
    fn nodes_that_trail_in_turn_end_one_view_in_ten_minutes() {
        let mut env = create_environment(NodeId(0), 13);
        let mut slow_execution = SlowExecution::default();
        let mut handover_times_s = Vec::new();
        for uptime_s in 0..1500 {
            env.now.uptime = Duration::from_secs(uptime_s);
            if slow_execution.poll_handover(&env, TRAILING_BLOCK_COUNT) {
                handover_times_s.push(uptime_s);
                slow_execution.record_view(&env);
            }
        }
        assert_eq!(handover_times_s, [1, 601, 1201]);
    }
}
