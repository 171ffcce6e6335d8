//! Composes the components into one node's core.
//!
//! [`Replica`] holds no protocol state of its own. It routes inputs, messages and notices to the
//! components, and fixes the order in which they run. Handlers only record what arrives. `advance.rs`
//! then derives what follows, and the next group commit makes the results durable and sends them.

mod advance;
mod group_commit;
mod handlers;
mod inputs;
mod inspection;
mod messages;
mod notices;
mod restore;
mod role;
mod status;
mod tick;
mod vote_vectors;

pub use inspection::{Inspection, TableSizes};

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Committee, Height, NodeId, ReplicaStatus, SecretKey, SignedRequest, SignedVoteVector,
};

use crate::agreement::Agreement;
use crate::api::{Admission, Core, CutPolicy, Effect, Input, Now, WindowUsage};
use crate::config::Config;
use crate::diagnosis::Diagnosis;
use crate::environment::Environment;
use crate::execution::Execution;
use crate::group_commit::GroupCommitter;
use crate::lanes::Lanes;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::replacement::Replacement;
use crate::sync::{FetchServer, Forwarder, Synchronizer};
use crate::timers::{Timer, TimerTable};
use crate::vote_vectors::{VoteVectorInbox, VoteVectorRecipients, VoteVectorSigner};

pub struct ReplicaOptions {
    pub config: Config,
    pub committee: Arc<Committee>,
    pub node: NodeId,
    pub key: SecretKey,
    /// A fresh random number, which ties the peers' answers to this start.
    pub nonce: u128,
    /// `None` in production.
    pub cut_policy: Option<Box<dyn CutPolicy>>,
}

pub struct Replica {
    env: Environment,
    timers: TimerTable,
    outbox: Outbox,

    committer: GroupCommitter,
    peers: Peers,
    lanes: Lanes,
    agreement: Agreement,
    execution: Execution,
    inbox: VoteVectorInbox,
    signer: VoteVectorSigner,
    recipients: VoteVectorRecipients,
    mempool: Mempool,
    replacement: Replacement,
    recovery: Recovery,
    synchronizer: Synchronizer,
    server: FetchServer,
    forwarder: Forwarder,
    diagnosis: Diagnosis,

    /// Set when something was recorded that [`Replica::advance`] has not yet seen.
    needs_advance: bool,
    /// The sequence number of this node's last vote vector at the last tick.
    tick_sequence: u64,
    /// The vote vector in the group commit that is in flight.
    unsynced_vote_vector: Option<Arc<SignedVoteVector>>,
    /// This node's vote vector before the newest one, which has replaced it in `peers`. It is durable.
    previous_vote_vector: Option<Arc<SignedVoteVector>>,
    /// The lowest block on the disk, as the driver has reported it.
    first_block_height: Height,
}

impl Replica {
    fn restart_timer(&mut self, timer: Timer) {
        self.timers
            .restart(timer, &self.env.config, self.env.uptime());
    }

    /// Restarts `timer` and returns true if it has expired.
    fn poll_timer(&mut self, timer: Timer) -> bool {
        self.timers
            .poll_expiry(timer, &self.env.config, self.env.uptime())
    }

    /// Precedes every use of the lease, since the process may have been paused.
    fn update_key_lease(&mut self) {
        if self.poll_timer(Timer::KeyLease) {
            self.needs_advance |= self.peers.update_key_lease(&self.env);
        }
    }

    /// Does the most urgent piece of work, and returns false if none is due.
    fn run_next_step(&mut self) -> bool {
        if self.needs_advance {
            self.advance();
            return true;
        }
        let master = self.agreement.master();
        if self
            .inbox
            .may_advance_master(&self.env, master, &self.peers)
        {
            self.check_vote_vectors();
            return true;
        }
        let commit_deadline = self.get_commit_deadline();
        self.timers
            .set_deadline(Timer::GroupCommit, commit_deadline);
        if self.env.uptime() < self.timers.get_next_deadline() {
            return false;
        }
        // A tick or a group commit is due, and both must see the peers' newest vote vectors.
        if self.inbox.has_unchecked() {
            self.check_vote_vectors();
        } else if self.poll_timer(Timer::Tick) {
            self.handle_tick();
        } else {
            self.start_group_commit();
        }
        true
    }
}

impl Core for Replica {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.env.set_time(now);
        if !self.outbox.is_halted() {
            self.update_key_lease();
            self.route_input(input);
        }
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        self.env.set_time(now);
        // The status reports the same count, so a node that shows a quorum also admits requests.
        let voting_node_count = self.peers.count_voting_nodes(&self.env, now.uptime);
        let has_quorum = voting_node_count >= self.env.committee.quorum();
        if self.outbox.is_halted() || !self.env.is_voting() || !has_quorum {
            return Admission::Unavailable {
                role: self.env.role,
                voting_node_count,
            };
        }
        self.mempool
            .admit_request(&self.env, request, is_resend, &self.lanes)
    }

    fn get_window_usage(&self) -> WindowUsage {
        self.mempool.get_window_usage(self.lanes.own(&self.env))
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        self.env.set_time(now);
        self.update_key_lease();
        while !self.outbox.has_effects() && !self.outbox.is_halted() && self.run_next_step() {}
        self.outbox.pop_effect()
    }

    fn get_deadline(&self) -> Duration {
        if self.outbox.is_halted() {
            return Duration::MAX;
        }
        self.timers.get_next_deadline()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.build_status(now)
    }

    fn is_awaiting_founding(&self) -> bool {
        self.recovery.is_awaiting_founding(&self.env)
    }
}
