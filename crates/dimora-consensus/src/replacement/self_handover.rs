//! A correct primary hands the master over when its execution or its group commits trail those of a quorum.
//!
//! Such a node lacks processor time, a warm cache or a fast disk. It delays every bank, and may soon be
//! replaced. Hostile nodes can supply the work that makes a node trail, so this ends no view within
//! `COOLDOWN` of the previous one.

use std::time::Duration;

use dimora_types::{Height, Role};
use dimora_watchdog::LateTime;
use dimora_watchdog::limits::{COOLDOWN, LagLimits, MAX_POLL_INTERVAL};

use super::Replacement;
use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::execution::Execution;
use crate::group_commit::GroupCommitter;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::tally::find_nth_lowest;
use crate::timers::ConditionTimer;

/// The primary trails by this many blocks, about 250 ms of a steady load, for this long.
const TRAILING_BLOCK_COUNT: Height = 12;
const TRAILING_TIMEOUT: Duration = Duration::from_secs(1);

/// A proposal waits for up to two group commits. The primary's are slow by what they take beyond
/// `COMMIT_DURATION_MULTIPLE` times those of 2f+1 peers. The budget exceeds the single stall that `lag` tolerates.
const COMMIT_DURATION_MULTIPLE: u32 = 2;
const SLOW_COMMITS: LagLimits = LagLimits {
    margin: Duration::from_millis(30),
    budget: Duration::from_millis(1500),
    catch_up_budget: Duration::ZERO,
    leak_divisor: 1,
};

/// How far this node trails a quorum at one tick.
#[derive(Clone, Copy, Default)]
struct Shortfall {
    block_count: Height,
    commit_excess: Duration,
}

#[derive(Default)]
pub struct SelfHandover {
    trailing_timer: ConditionTimer<()>,
    slow_commit_time: LateTime,
    polled_at: Duration,
    /// The uptime before which this node does not hand over.
    earliest_handover_at: Duration,
}

impl SelfHandover {
    pub fn record_view(&mut self, env: &Environment) {
        *self = Self {
            earliest_handover_at: env.uptime() + COOLDOWN,
            ..Self::default()
        };
    }

    pub fn get_cooldown_remaining(&self, env: &Environment) -> Duration {
        self.earliest_handover_at.saturating_sub(env.uptime())
    }

    pub fn restore_cooldown(&mut self, env: &Environment, remaining: Duration) {
        self.earliest_handover_at = env.uptime() + remaining.min(COOLDOWN);
    }

    /// Returns true if the primary must hand over now.
    fn poll_handover(&mut self, env: &Environment, shortfall: Shortfall) -> bool {
        let running_time = env.running_time();
        let is_trailing = shortfall.block_count >= TRAILING_BLOCK_COUNT;
        (self.trailing_timer).update_subject((), |()| is_trailing, running_time);
        let elapsed = (running_time - self.polled_at).min(MAX_POLL_INTERVAL);
        self.polled_at = running_time;
        let slow_commit_time =
            self.slow_commit_time
                .record_sample(&SLOW_COMMITS, shortfall.commit_excess, elapsed);
        let is_due = env.uptime() >= self.earliest_handover_at
            && (self.trailing_timer.get_elapsed(running_time) >= TRAILING_TIMEOUT
                || slow_commit_time >= SLOW_COMMITS.budget);
        if is_due {
            self.trailing_timer.reset();
            self.slow_commit_time = LateTime::default();
        }
        is_due
    }
}

impl Replacement {
    /// Call it at each tick.
    pub fn hand_over_if_slow(
        &mut self,
        env: &Environment,
        execution: &Execution,
        committer: &GroupCommitter,
        peers: &Peers,
        agreement: &mut Agreement,
        outbox: &mut Outbox,
    ) {
        if agreement.master().primary() != env.node {
            return;
        }
        let shortfall = Shortfall {
            block_count: count_trailing_blocks(env, execution, committer),
            commit_excess: measure_commit_excess(env, committer, peers),
        };
        if self.self_handover.poll_handover(env, shortfall) {
            self.resign(env, agreement, outbox);
        }
    }
}

/// Only blocks on this node's disk count, so no peer can make it trail by withholding data.
fn count_trailing_blocks(
    env: &Environment,
    execution: &Execution,
    committer: &GroupCommitter,
) -> Height {
    let replies = execution.replies();
    let quorum_height = replies.find_quorum_height(env.committee.quorum());
    (quorum_height.min(committer.durable_height())).saturating_sub(replies.executed_height())
}

/// Returns 0 unless 2f+1 peers vote, since the primary could not be spared otherwise.
fn measure_commit_excess(env: &Environment, committer: &GroupCommitter, peers: &Peers) -> Duration {
    let peer_durations = (peers.get_responsive(env.uptime()))
        .filter(|(_, progress)| progress.role == Role::Voting)
        .map(|(_, progress)| Duration::from_millis(progress.sync_ms));
    find_nth_lowest(peer_durations, env.committee.quorum()).map_or(Duration::ZERO, |duration| {
        (committer.get_sync_duration(env))
            .saturating_sub(duration.saturating_mul(COMMIT_DURATION_MULTIPLE))
    })
}

#[cfg(test)]
mod tests {
    use dimora_types::NodeId;

    use super::*;
    use crate::testing::create_environment;

    /// Returns the whole seconds at which a node with a lasting `shortfall` hands over.
    fn list_handover_times_s(shortfall: Shortfall) -> Vec<u64> {
        let mut env = create_environment(NodeId(0), 13);
        let mut self_handover = SelfHandover::default();
        let mut handover_times_s = Vec::new();
        while env.uptime() < Duration::from_secs(1500) {
            env.now.uptime += env.config.tick_interval;
            if self_handover.poll_handover(&env, shortfall) {
                handover_times_s.push(env.uptime().as_secs());
                self_handover.record_view(&env);
            }
        }
        handover_times_s
    }

    #[test]
    fn nodes_that_trail_in_turn_end_one_view_in_ten_minutes() {
        let slow_execution = Shortfall {
            block_count: TRAILING_BLOCK_COUNT,
            ..Shortfall::default()
        };
        assert_eq!(list_handover_times_s(slow_execution), [1, 601, 1201]);
        let slow_commits = Shortfall {
            commit_excess: Duration::from_millis(60),
            ..Shortfall::default()
        };
        assert_eq!(list_handover_times_s(slow_commits), [1, 601, 1201]);
    }
}
