//! Applies a change of keys to the components.

use std::sync::Arc;

use dimora_types::Committee;

use super::Replica;
use crate::notice::Notice;
use crate::timers::Timer;

impl Replica {
    /// Precedes every use of the lease, since the process may have been paused.
    pub(super) fn update_key_lease(&mut self) {
        if self.poll_timer(Timer::KeyLease) {
            self.needs_advance |= self.peers.update_key_lease(&self.env);
        }
    }

    pub(super) fn handle_keys_changed(&mut self, committee: Arc<Committee>) {
        self.execution.discard_unexecuted_agreement(&self.peers);
        self.peers.reset_key_lease(&committee);
        self.timers.expire(Timer::KeyLease);
        self.env.committee = committee;
        if let Some(certificate) = self.agreement.get_trusted_commit(&self.env) {
            self.dispatch(Notice::MasterCertified(certificate.clone()).into());
        }
        self.send_progress();
    }
}
