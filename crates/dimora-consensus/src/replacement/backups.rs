//! Rotates the primary of a backup that is dead or slow, without a master replacement (I4).
//!
//! A backup's order is never executed, so a needless rotation costs nothing, and a node votes on its
//! own measurement alone.

use std::time::Duration;

use dimora_watchdog::limits::COMMIT_ROUND_COUNT;

use super::Replacement;
use crate::agreement::Agreement;
use crate::environment::Environment;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// How far a backup may trail the master's commits.
const LAG_LIMIT: Duration = Duration::from_secs(2);

/// The same when its primary is not a responsive voter.
const UNREACHABLE_LAG_LIMIT: Duration = Duration::from_millis(500);

impl Replacement {
    pub(super) fn monitor_backups(
        &mut self,
        env: &Environment,
        agreement: &mut Agreement,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let Some(master_commit) = agreement.master().committed() else {
            return;
        };
        let master_heights = master_commit.proposal.cut.heights();
        let is_judging = env.has_quorum && !self.master_stall.is_stalled();
        let allowance = self.watchdog.get_round_allowance(COMMIT_ROUND_COUNT);
        for id in env.committee.instances().skip(1) {
            let backup = &agreement.instances()[id.index()];
            let is_behind = |heights: &Vec<_>| {
                is_judging && (backup.committed()).is_none_or(|it| !it.proposal.cut.covers(heights))
            };
            let lag = &mut self.backup_lags[id.index()];
            lag.update_subject(master_heights.clone(), is_behind, env.running_time());
            let primary = backup.primary();
            let is_reachable = primary == env.node || peers[primary].is_voting(env.uptime());
            let limit = if is_reachable {
                LAG_LIMIT
            } else {
                UNREACHABLE_LAG_LIMIT
            };
            if lag
                .find_overdue(limit + allowance, env.running_time())
                .is_some()
            {
                agreement.vote_for_view(id, backup.view().next_rotation(), outbox);
            }
        }
    }
}
