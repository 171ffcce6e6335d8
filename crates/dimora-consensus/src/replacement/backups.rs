//! Rotates the primary of a backup that is dead or slow, without a master replacement (I4).
//!
//! A backup's order is never executed, so a needless rotation costs nothing, and a node votes on its
//! own measurement alone.

use std::time::Duration;

use dimora_watchdog::limits::COMMIT_ROUND_COUNT;

use crate::replica::Replica;

/// How far a backup may trail the master's commits.
const LAG_LIMIT: Duration = Duration::from_secs(2);

/// The same when its primary is not a responsive voter.
const UNREACHABLE_LAG_LIMIT: Duration = Duration::from_millis(500);

impl Replica {
    pub(super) fn monitor_backups(&mut self) {
        let uptime = self.env.uptime();
        let master_cut = self
            .master()
            .committed()
            .map(|certificate| &certificate.proposal.cut);
        let is_judging = self.env.has_quorum && !self.replacement.is_master_stalled;
        let sample = master_cut.map(|cut| (cut.heights(), uptime));
        let allowance = self.watchdog.get_excess_latency() * COMMIT_ROUND_COUNT;
        for id in self.env.committee.instances().skip(1) {
            let backup = &self.agreement.instances()[id.index()];
            let is_behind = |(heights, _): &(Vec<_>, _)| {
                is_judging
                    && backup
                        .committed()
                        .is_none_or(|c| !c.proposal.cut.covers(heights))
            };
            let lag = &mut self.replacement.backup_lags[id.index()];
            *lag = lag
                .take()
                .filter(is_behind)
                .or_else(|| sample.clone().filter(is_behind));
            let primary = backup.primary();
            let is_reachable = primary == self.env.node || self.peers[primary].is_voting(uptime);
            let limit = if is_reachable {
                LAG_LIMIT
            } else {
                UNREACHABLE_LAG_LIMIT
            };
            if lag
                .as_ref()
                .is_some_and(|(_, since)| uptime >= *since + limit + allowance)
            {
                self.agreement
                    .vote_for_view(id, backup.view().next_rotation(), &mut self.outbox);
            }
        }
    }
}
