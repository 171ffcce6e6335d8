//! Compares the log with a commit certificate that lies below its end (T1).
//!
//! A node that has missed a revocation can be given any number of forged blocks. `delivery` compares
//! only the recent ones, and holds none after a restart, so the driver reads the others from the disk.

use super::Replica;
use crate::api::Effect;
use crate::timers::Timer;

impl Replica {
    pub(super) fn check_log(&mut self) {
        let unconfirmed = self.delivery.agreed_height() + 1..=self.committer.durable_height();
        if self.timers.is_expired(Timer::LogCheck, self.env.uptime())
            && !unconfirmed.is_empty()
            && let Some(certificate) = self.agreement.get_trusted_commit(&self.env)
            && unconfirmed.contains(&certificate.proposal.height())
        {
            let effect = Effect::CompareBlock(certificate.proposal.tip());
            self.outbox.push_effect(effect);
            self.restart_timer(Timer::LogCheck);
        }
    }
}
