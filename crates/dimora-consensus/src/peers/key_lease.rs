//! T2: a node signs on a commit certificate only while a quorum confirms that its keys are current.
//!
//! A node that has missed a key's replacement cannot tell that key from a sound one, and with f hostile
//! nodes it completes a commit certificate for an abandoned proposal. So each announcement states how many
//! replacements its sender knows, and echoes the receiver's last announcement, which dates it by the
//! receiver's own clock. Without the lease a node still votes and executes, which is how it learns the keys.

use std::time::Duration;

use dimora_types::{NodeId, Progress};

use super::Peers;
use super::path::find_echoed_uptime;
use crate::context::Context;

/// How long a confirmation holds, from the announcement that it echoes.
const LEASE_DURATION: Duration = Duration::from_secs(10);

impl Peers {
    pub fn list_echoes(&self) -> Vec<u64> {
        let announcements = self.iter().map(|(_, peer)| peer.last_progress());
        announcements
            .map(|it| it.map_or(0, Progress::compute_echo))
            .collect()
    }

    /// Returns true if 2f peers have recently known no replacement that this node lacks.
    pub fn has_key_lease(&self, context: &Context) -> bool {
        let confirming = (self.iter()).filter(|(_, peer)| context.now.uptime < peer.key_lease_end);
        confirming.count() + 1 >= context.committee.quorum()
    }

    pub fn renew_key_lease(&mut self, from: NodeId, progress: &Progress, context: &Context) {
        let echoed_at = find_echoed_uptime(progress, context);
        let is_current = progress.replaced_key_count <= context.committee.count_replaced_keys();
        self[from].key_lease_end = (echoed_at.filter(|_| is_current))
            .map_or(Duration::ZERO, |echoed_at| echoed_at + LEASE_DURATION);
    }
}
