//! Compares the log with a commit certificate that lies below its end (T1).
//!
//! A node that has missed a revocation can be given any number of forged blocks. `delivery` compares
//! only the recent ones, and holds none after a restart, so the driver reads the others from the disk.

use std::time::Duration;

use super::Replica;
use crate::api::Effect;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Replica {
    pub(super) fn check_log(&mut self) {
        let unconfirmed = self.delivery.agreed_height() + 1..=self.get_durable_height();
        if self.now.uptime >= self.next_log_check_at
            && !unconfirmed.is_empty()
            && let Some(certificate) = self.get_trusted_commit()
            && unconfirmed.contains(&certificate.proposal.height())
        {
            let effect = Effect::CompareBlock(certificate.proposal.tip());
            self.outbox.effects.push_back(effect);
            self.next_log_check_at = self.now.uptime + CHECK_INTERVAL;
        }
    }
}
