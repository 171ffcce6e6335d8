//! Compares the log with a commit certificate that lies below its end (T1).
//!
//! A node that has missed a revocation can be given any number of forged blocks. `delivery` compares
//! only the recent ones, and holds none after a restart, so the driver reads the others from the disk.

use super::Execution;
use crate::agreement::Agreement;
use crate::api::Effect;
use crate::context::Context;

impl Execution {
    /// Returns true if it has asked the driver for a comparison.
    pub fn check_log(&self, agreement: &Agreement, context: &mut Context) -> bool {
        let unconfirmed = self.delivery.agreed_height() + 1..=self.durable_height;
        if !unconfirmed.is_empty()
            && let Some(certificate) = agreement.get_trusted_commit(context)
            && unconfirmed.contains(&certificate.proposal.block_height())
        {
            let effect = Effect::CompareBlock(certificate.proposal.tip());
            context.outbox.push_effect(effect);
            return true;
        }
        false
    }
}
