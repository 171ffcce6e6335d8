//! Rule version 3, and the upgrade from it.

mod state_hash;

use super::{Rules, version_4};
use crate::ledger::Ledger;
use crate::limits::MAX_PENDING_TIMEOUT;

pub(super) const RULES: Rules = Rules {
    allows_excess_pending: false,
    ..version_4::RULES
};

impl Ledger {
    /// Migrates the state before the first block of rule version 4.
    pub(super) fn upgrade_from_version_3(&mut self) {
        // Only a transfer that is dated far ahead is retained for longer, and it has not executed.
        let limit = (self.timeline.peak_time().max(self.time()))
            .saturating_add(self.cluster.id_window())
            .saturating_add(MAX_PENDING_TIMEOUT);
        let retain_until = self.id_log.find_last_retention();
        self.version_4.unguarded_until = retain_until.map(|time| time.min(limit));
    }
}
