//! Applies a change of keys to the components.

use std::sync::Arc;

use dimora_types::{Committee, Height};

use super::Replica;
use crate::timers::Timer;

impl Replica {
    /// Precedes every use of the lease, since the process may have been paused.
    pub(super) fn update_key_lease(&mut self) {
        if self.poll_timer(Timer::KeyLease) {
            self.needs_advance |= self.peers.update_key_lease(&self.env);
        }
    }

    pub(super) fn get_signable_height(&self) -> Height {
        match self.peers.key_lease().is_complete() {
            true => self.delivery.agreed_height(),
            false => self.signable_height,
        }
    }

    pub(super) fn update_signable_height(&mut self) -> Height {
        self.signable_height = self.get_signable_height();
        self.signable_height
    }

    pub(super) fn handle_keys_changed(&mut self, committee: Arc<Committee>) {
        self.signable_height = (self.get_signable_height()).min(self.replies.executed_height());
        self.delivery.discard_agreement(self.signable_height);
        self.peers.reset_key_lease(&committee);
        self.timers.expire(Timer::KeyLease);
        self.env.committee = committee;
        self.record_trusted_commit();
        self.send_progress();
    }
}
