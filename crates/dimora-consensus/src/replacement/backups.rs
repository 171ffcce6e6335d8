//! Rotates the primary of a backup that is dead or slow, without a master replacement (I4).
//!
//! A backup's order is never executed, so a needless rotation costs nothing, and a node votes on its
//! own measurement alone.

use super::Replacement;
use crate::agreement::Agreement;
use crate::context::Context;
use crate::peers::Peers;
use crate::timers::{FAULT_TIMEOUT, RESPONSE_TIMEOUT};

impl Replacement {
    pub(super) fn monitor_backups(
        &mut self,
        agreement: &mut Agreement,
        peers: &Peers,
        context: &mut Context,
    ) {
        let uptime = context.now.uptime;
        let master_commit = agreement.master().committed();
        let is_monitoring = context.has_quorum && !self.term.is_stalled && master_commit.is_some();
        let heights = master_commit.map_or(Vec::new(), |it| it.proposal.cut.heights());
        for id in context.committee.instances().skip(1) {
            let backup = &agreement[id.index()];
            let cut = backup.committed().map(|it| &it.proposal.cut);
            let is_behind = |it: &Vec<_>| is_monitoring && cut.is_none_or(|cut| !cut.covers(it));
            let lag = &mut self.backup_lags[id.index()];
            lag.update_subject(heights.clone(), is_behind, uptime);
            let primary = backup.primary();
            let is_reachable = primary == context.node || peers[primary].is_voting(uptime);
            let limit = if is_reachable {
                FAULT_TIMEOUT
            } else {
                RESPONSE_TIMEOUT / 2
            };
            if lag.find_overdue(limit, uptime).is_some() {
                agreement.vote_for_view(id, backup.view().next_rotation(), context);
            }
        }
    }
}
