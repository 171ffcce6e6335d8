//! One node's whole agreement state, and the loop that advances it.
//!
//! Handlers only record what arrives. [`Replica::advance`] then derives everything that follows,
//! in the order of a transfer's path: certify lanes, ack, vote, commit, deliver. The next group
//! commit makes the results durable and sends them.

mod group_commit;
mod inspection;
mod key_lease;
mod messages;
mod notices;
mod progress;
mod restore;
mod statements;

pub use inspection::{Inspection, TableSizes};

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{Committee, NodeId, PeerMessage, ReplicaStatus, SecretKey, SignedRequest};

use crate::agreement::Agreement;
use crate::agreement::Instance;
use crate::api::{Admission, Core, CutPolicy, Effect, HaltReason, Input, Now};
use crate::config::Config;
use crate::diagnosis::Diagnosis;
use crate::environment::Environment;
use crate::execution::Execution;
use crate::group_commit::GroupCommitter;
use crate::lanes::Backlog;
use crate::lanes::Lanes;
use crate::local_state::LocalState;
use crate::mempool::Mempool;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::replacement::Replacement;
use crate::statements::{StatementInbox, StatementSigner};
use crate::sync::{FetchServer, Forwarder, Synchronizer};
use crate::timers::{Timer, TimerTable};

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
    peers: Peers,
    lanes: Lanes,
    agreement: Agreement,

    replacement: Replacement,
    outbox: Outbox,
    inbox: StatementInbox,
    execution: Execution,
    mempool: Mempool,
    committer: GroupCommitter,
    signer: StatementSigner,
    announcements: progress::Announcements,
    recovery: Recovery,
    synchronizer: Synchronizer,
    server: FetchServer,
    forwarder: Forwarder,
    diagnosis: Diagnosis,

    /// Set when something was recorded that [`Replica::advance`] has not yet seen.
    needs_advance: bool,
}

impl Replica {
    pub(crate) fn master(&self) -> &Instance {
        self.agreement.master()
    }

    fn restart_timer(&mut self, timer: Timer) {
        self.timers
            .restart(timer, &self.env.config, self.env.uptime());
    }

    /// Restarts `timer` and returns true if it has expired.
    fn poll_timer(&mut self, timer: Timer) -> bool {
        self.timers
            .poll_expiry(timer, &self.env.config, self.env.uptime())
    }

    fn get_local_state(&self) -> LocalState<'_> {
        LocalState {
            env: &self.env,
            peers: &self.peers,
            lanes: &self.lanes,
            agreement: &self.agreement,
            execution: &self.execution,
        }
    }

    fn advance(&mut self) {
        self.needs_advance = false;
        let master_lock = self.agreement.instances()[0].lock().map(Arc::as_ref);
        let notices = self.lanes.advance(&self.env, master_lock, &mut self.outbox);
        self.dispatch(notices);
        let notices =
            self.agreement
                .advance_views(&self.env, &self.lanes, &self.peers, &mut self.outbox);
        self.dispatch(notices);
        for id in self.env.committee.instances() {
            let excess_latency = self.replacement.get_excess_latency();
            let notices = self.agreement.advance_instance(
                &self.env,
                id,
                excess_latency,
                &self.lanes,
                &self.peers,
                &mut self.outbox,
            );
            self.dispatch(notices);
            if !self
                .replacement
                .are_votes_suspended(id, &self.lanes, &self.agreement)
            {
                self.agreement.cast_votes(&self.env, id, &mut self.outbox);
            }
        }
        let notices = self.execution.record_stored_ancestors(
            &self.agreement,
            &mut self.lanes,
            &mut self.outbox,
        );
        self.dispatch(notices);
        let notices = self.execution.deliver_blocks(
            &self.env,
            &mut self.lanes,
            &self.peers,
            &mut self.outbox,
        );
        self.dispatch(notices);
    }

    fn update_congestion(&mut self) {
        let sync_duration = self.committer.get_sync_duration(self.env.uptime());
        self.peers.sample_delays(&self.env, sync_duration);
        let delivered_height = self.lanes[self.env.node.index()].store().delivered().height;
        let time = self
            .peers
            .estimate_certification_time(&self.env, delivered_height);
        self.mempool.set_certification_time(time);
    }

    fn handle_tick(&mut self) {
        let notices = self.recovery.advance(
            &self.env,
            self.signer.sequence(),
            &mut self.lanes,
            &mut self.agreement,
            &self.peers,
            &mut self.outbox,
        );
        self.dispatch(notices);
        if self.poll_timer(Timer::Probe) {
            self.recovery.send_probes(&self.env, &mut self.outbox);
        }
        self.update_role();
        self.update_congestion();
        let notices = self
            .lanes
            .advance_epochs(&self.env, &self.peers, &mut self.outbox);
        self.dispatch(notices);
        self.announce_progress();
        let master_primary = self.master().primary();
        self.lanes
            .assign_verification(&self.env, master_primary, &self.peers);
        let backlog = Backlog {
            executed_height: self.execution.replies().executed_height(),
            durable_height: self.committer.durable_height(),
            certificate_delay: self
                .mempool
                .congestion()
                .get_queueing_delay(self.env.uptime()),
            write_delay: self.committer.get_wait(self.env.uptime()),
        };
        self.lanes.pace_acks(&self.env, backlog);
        self.mempool.release_held_resends(&self.env, &self.lanes);
        let local = LocalState {
            env: &self.env,
            peers: &self.peers,
            lanes: &self.lanes,
            agreement: &self.agreement,
            execution: &self.execution,
        };
        self.synchronizer.fetch_blocks(local, &mut self.outbox);
        if self.timers.is_expired(Timer::LogCheck, self.env.uptime())
            && self.execution.request_log_check(
                &self.env,
                self.committer.durable_height(),
                &self.agreement,
                &mut self.outbox,
            )
        {
            self.timers
                .restart(Timer::LogCheck, &self.env.config, self.env.uptime());
        }
        self.synchronizer.repair_gaps(local, &mut self.outbox);
        if self
            .timers
            .poll_expiry(Timer::Forwarding, &self.env.config, self.env.uptime())
        {
            let certificate = self.forwarder.poll_certificate(local);
            self.serve_messages(self.master().primary(), certificate);
        }
        self.replacement.monitor_primaries(
            &self.env,
            &mut self.agreement,
            &self.lanes,
            &self.peers,
            &self.committer,
            &mut self.outbox,
        );
        let local = LocalState {
            env: &self.env,
            peers: &self.peers,
            lanes: &self.lanes,
            agreement: &self.agreement,
            execution: &self.execution,
        };
        self.diagnosis
            .update_problems(local, &self.synchronizer, &mut self.outbox);
        self.needs_advance = true;
    }
}

impl Core for Replica {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.env.now = now;
        if self.outbox.is_halted() {
            return;
        }
        self.update_key_lease();
        // These are most of the messages, and they give `advance` nothing to do.
        self.needs_advance |= !matches!(
            input,
            Input::Message {
                message: PeerMessage::Statement(_)
                    | PeerMessage::Reply(_)
                    | PeerMessage::Progress(_),
                ..
            }
        );
        match input {
            Input::Message { from, message } => self.handle_message(from, message),
            Input::Link { peer, is_connected } => self.handle_link(peer, is_connected),
            Input::Durable => self.handle_durable(),
            Input::BatchVerified { batch, is_valid } => {
                self.lanes.handle_verified(&batch, is_valid);
                if !is_valid {
                    let cause = "batch with an invalid bank signature";
                    self.peers
                        .report_invalid_message(batch.lane(), cause, &mut self.outbox);
                }
            }
            Input::Executed(header) => {
                self.mempool.record_execution();
                self.lanes.record_execution();
                self.execution.handle_executed(
                    &self.env,
                    header,
                    self.synchronizer.block_sync().is_active(),
                    &self.peers,
                    &mut self.outbox,
                );
            }
            Input::BlockMismatch(height) => self.outbox.halt(HaltReason::Forked { height }),
            Input::Resign => {
                self.replacement
                    .resign(&self.env, &mut self.agreement, &mut self.outbox)
            }
            Input::KeysChanged(committee) => self.handle_keys_changed(committee),
            Input::FirstBlockHeight(height) => self.announcements.first_block_height = height,
            Input::FoundingAuthorized => self.recovery.authorize_founding(),
        }
    }

    fn submit_request(
        &mut self,
        request: Arc<SignedRequest>,
        is_resend: bool,
        now: Now,
    ) -> Admission {
        self.env.now = now;
        let voting_node_count = self.peers.count_voting_nodes(&self.env, now.uptime);
        if self.outbox.is_halted()
            || !self.env.is_voting()
            || voting_node_count < self.env.committee.quorum()
        {
            return Admission::Unavailable {
                role: self.env.role,
                voting_node_count,
            };
        }
        self.mempool
            .admit_request(&self.env, request, is_resend, &self.lanes)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        self.env.now = now;
        self.update_key_lease();
        while !self.outbox.has_effects() && !self.outbox.is_halted() {
            if self.needs_advance {
                self.advance();
                continue;
            }
            if self
                .inbox
                .may_advance_master(&self.env, self.agreement.master(), &self.peers)
            {
                self.check_statements();
                continue;
            }
            let commit_deadline = self.get_commit_deadline();
            self.timers
                .set_deadline(Timer::GroupCommit, commit_deadline);
            if now.uptime < self.timers.get_next_deadline() {
                break;
            }
            // A tick or a group commit is due, and both must see the peers' newest statements.
            if self.inbox.has_unchecked() {
                self.check_statements();
            } else if self.poll_timer(Timer::Tick) {
                self.handle_tick();
            } else {
                self.start_group_commit();
            }
        }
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
