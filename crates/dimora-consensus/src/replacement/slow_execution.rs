//! A correct primary hands the master over when its execution trails that of a quorum.
//!
//! Such a node lacks processor time or a warm cache. It soon proposes late, which delays every bank and gets
//! it replaced. At most f nodes can trail 2f+1 others, so the role soon reaches one that does not.

use std::time::Duration;

use dimora_types::Height;

use super::Replacement;
use crate::agreement::Agreement;
use crate::budget::Budget;
use crate::environment::Environment;
use crate::execution::Execution;
use crate::outbox::Outbox;
use crate::timers::ConditionTimer;

/// The primary trails by this many blocks, about 250 ms of a steady load, for this long.
const TRAILING_BLOCK_COUNT: Height = 12;
const TRAILING_TIMEOUT: Duration = Duration::from_secs(1);

/// Where nodes trail in turn, views end for that at most this often on average, and f+1 in a row.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct SlowExecution {
    timer: ConditionTimer<()>,
    /// Every view counts against it, whoever led it and however it ended.
    view_budget: Budget,
}

impl SlowExecution {
    pub fn record_view(&mut self, env: &Environment) {
        self.timer.reset();
        let burst = get_burst(env);
        (self.view_budget).try_charge_cost(HANDOVER_INTERVAL, burst, env.uptime());
    }

    /// Returns true if a primary that trails by `block_count` must hand over now.
    fn poll_handover(&mut self, env: &Environment, block_count: Height) -> bool {
        let is_trailing = block_count >= TRAILING_BLOCK_COUNT;
        (self.timer).update_subject((), |()| is_trailing, env.uptime());
        self.timer.get_elapsed(env.uptime()) >= TRAILING_TIMEOUT
            && self.view_budget.has_room(get_burst(env), env.uptime())
    }
}

fn get_burst(env: &Environment) -> Duration {
    HANDOVER_INTERVAL * env.committee.max_faulty() as u32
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
    fn nodes_that_trail_in_turn_end_one_view_in_two_minutes() {
        let mut env = create_environment(NodeId(0), 13);
        let mut slow_execution = SlowExecution::default();
        let mut handover_times_s = Vec::new();
        for uptime_s in 0..300 {
            env.now.uptime = Duration::from_secs(uptime_s);
            if slow_execution.poll_handover(&env, TRAILING_BLOCK_COUNT) {
                handover_times_s.push(uptime_s);
                slow_execution.record_view(&env);
            }
        }
        assert_eq!(handover_times_s, [1, 3, 5, 7, 9, 122, 242]);
    }
}
