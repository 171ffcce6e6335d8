//! What every component may read and none may change: this node's identity, the time and its role.

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, NodeId, Role, SecretKey, Signable, Signed};
use dimora_watchdog::limits::MAX_POLL_INTERVAL;

use crate::api::Now;
use crate::config::Config;

/// `Err` names what is wrong with a peer's message.
pub type MessageResult<T = ()> = Result<T, &'static str>;

/// Only the replica changes it. Components get a shared reference, named `env`.
pub struct Environment {
    pub config: Config,
    pub committee: Arc<Committee>,
    pub node: NodeId,
    pub key: SecretKey,
    pub now: Now,
    /// The part of the uptime in which this process did not run.
    pub paused_duration: Duration,
    pub role: Role,
    /// Set if 2f+1 nodes, this one included, were responsive and voting at the last tick.
    pub has_quorum: bool,
    /// Set while a recovering peer needs empty batches and proposals to pass its floors.
    pub are_heartbeats_requested: bool,
}

impl Environment {
    pub fn uptime(&self) -> Duration {
        self.now.uptime
    }

    /// The uptime without this process's pauses. Every estimator of a delay or a speed uses it, since a
    /// pause measures nothing. Leases, and the times that peers see, use the uptime.
    pub fn running_time(&self) -> Duration {
        self.uptime() - self.paused_duration
    }

    /// The core is polled at each tick, so a longer gap than `MAX_POLL_INTERVAL` is a pause.
    pub fn set_time(&mut self, now: Now) {
        let gap = now.uptime.saturating_sub(self.uptime());
        self.paused_duration += gap.saturating_sub(MAX_POLL_INTERVAL);
        self.now = now;
    }

    pub fn is_voting(&self) -> bool {
        self.role == Role::Voting
    }

    /// Returns true if this node knows that it has forgotten no vote in the master.
    pub fn may_sign_view_changes(&self) -> bool {
        matches!(self.role, Role::Voting | Role::CatchingUp)
    }

    pub fn sign<T: Signable>(&self, content: T) -> Arc<Signed<T>> {
        let era_id = self.committee.era_id();
        Arc::new(Signed::sign(content, self.node, &self.key, era_id))
    }

    /// Decides whether a message that does not verify is its sender's fault. Nodes execute a revocation
    /// at different times, so a correct peer can still send a message that needs a revoked key.
    /// Returns `cause` unless `verify` accepts the message with the revoked keys included.
    pub fn check_revoked_signers(
        &self,
        cause: &'static str,
        verify: impl FnOnce(&Committee) -> bool,
    ) -> MessageResult {
        let is_genuine = verify(&self.committee.with_all_keys());
        is_genuine.then_some(()).ok_or(cause)
    }
}
