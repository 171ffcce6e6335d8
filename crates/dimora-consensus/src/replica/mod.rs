//! One node's agreement state: routes the inputs to the components, and advances them.
//!
//! Handlers only record what arrives. [`Replica::advance`] then derives everything that follows,
//! in the order of a transfer's path: certify lanes, ack, vote, commit, deliver. The next group
//! commit makes the results durable and sends them.

mod messages;
mod restore;
mod status;

use std::sync::Arc;
use std::time::Duration;

use dimora_types::{
    Committee, Height, NodeId, PeerMessage, ReplicaStatus, SecretKey, SignedRequest,
};

use crate::agreement::Agreement;
use crate::api::{Admission, Core, CutPolicy, Effect, HaltReason, Input, Now};
use crate::config::Config;
use crate::context::Context;
use crate::diagnosis::{Diagnosis, Symptoms};
use crate::execution::Execution;
use crate::forwarding::Forwarding;
use crate::group_commit::GroupCommitter;
use crate::journal::JournalRecord;
use crate::lanes::Lanes;
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::replacement::Replacement;
use crate::sync::{Synchronizer, select_batch_recipients};
use crate::timers::{RESPONSE_TIMEOUT, Timer, TimerTable};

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
    context: Context,
    timers: TimerTable,
    peers: Peers,
    mempool: Mempool,
    lanes: Lanes,
    agreement: Agreement,
    execution: Execution,
    replacement: Replacement,
    recovery: Recovery,
    committer: GroupCommitter,
    forwarding: Forwarding,
    diagnosis: Diagnosis,
    sync: Synchronizer,
    /// The lowest block on this node's disk.
    first_block_height: Height,
    /// Set when something was recorded that [`Replica::advance`] has not yet seen.
    needs_advance: bool,
}

impl Replica {
    fn may_sign_vote_vectors(&self) -> bool {
        self.context.may_sign_view_changes() || self.recovery.has_voted_for_floor()
    }

    fn advance(&mut self) {
        self.needs_advance = false;
        self.lanes
            .advance_lanes(self.agreement.master().lock(), &mut self.context);
        self.agreement
            .advance_views(&self.lanes, &self.peers, &mut self.context);
        self.deliver_notices();
        for id in self.context.committee.instances() {
            self.agreement.advance_instance(
                id,
                self.replacement.is_master_stalled(),
                &self.lanes,
                &self.peers,
                &mut self.context,
            );
            self.deliver_notices();
        }
        self.mempool
            .reporter
            .report_certified(&self.lanes, &mut self.context);
        self.execution
            .deliver_blocks(&mut self.lanes, &mut self.agreement, &mut self.context);
        self.deliver_notices();
        if self.sync.has_responses() {
            self.poll_sync();
        }
    }

    fn handle_timeout(&mut self, timer: Timer) {
        let interval = match timer {
            Timer::Tick => {
                self.handle_tick();
                self.context.config.tick_interval
            }
            Timer::Progress => {
                self.announce_progress();
                self.context.config.progress_interval
            }
            Timer::LogCheck => match self.execution.check_log(&self.agreement, &mut self.context) {
                true => RESPONSE_TIMEOUT,
                false => self.context.config.tick_interval,
            },
            Timer::Forwarding => {
                self.forwarding.forward_certificates(
                    &self.lanes,
                    &self.agreement,
                    &self.peers,
                    &mut self.context,
                );
                self.context.config.progress_interval
            }
        };
        self.timers
            .set_deadline(timer, self.context.now.uptime + interval);
        self.deliver_notices();
    }

    fn handle_tick(&mut self) {
        let uptime = self.context.now.uptime;
        self.recovery.advance_recovery(
            &mut self.lanes,
            &mut self.agreement,
            &self.peers,
            &mut self.committer,
            &mut self.context,
        );
        self.update_role();
        self.lanes.advance_epochs(&self.peers, &mut self.context);
        self.deliver_notices();
        self.mempool
            .reporter
            .report_ending_epochs(&self.lanes, &self.peers, &mut self.context);
        if self.may_sign_vote_vectors() {
            self.committer
                .repeat_vote_vector(&self.peers, &mut self.context);
        }
        self.lanes.assign_verification(
            self.agreement.master().primary(),
            &self.peers,
            &self.context,
        );
        // The time to this node's own certificates covers its links, and its peers' disks and verifiers.
        let sync_time = self.committer.get_sync_time(uptime);
        let queue_delay = self
            .mempool
            .measure_queueing_delay(&self.peers, sync_time, &self.context)
            .max(self.committer.get_wait(uptime));
        self.lanes.pace_acks(
            self.execution.replies().executed_height(),
            self.execution.durable_height(),
            self.mempool.congestion().get_baseline(),
            queue_delay,
            &self.context,
        );
        let round_trip = self.peers.find_quorum_ping(&self.context.committee, uptime);
        (self.context.pace).update_slowdown(round_trip, &self.context.config, uptime);
        self.agreement
            .repeat_view_changes(&self.lanes, &self.peers, &mut self.context);
        self.poll_sync();
        self.replacement.monitor_primaries(
            &self.lanes,
            &mut self.agreement,
            &self.peers,
            &mut self.context,
        );
        let symptoms = Symptoms {
            unavailable_height: self
                .sync
                .has_asked_every_peer(&self.context.committee, uptime)
                .then(|| self.execution.delivery().height() + 1),
            stall_target: (self.replacement.watchdog().find_stall_target())
                .map(|bank| (self.agreement.master().primary(), bank)),
            is_recovery_stalled: self.recovery.is_recovery_stalled(&self.agreement),
        };
        self.diagnosis
            .update_diagnosis(symptoms, &self.peers, &mut self.context);
        self.needs_advance = true;
    }

    fn get_message_deadline(&self) -> Option<Duration> {
        self.committer.get_message_deadline(
            self.may_sign_vote_vectors(),
            &self.lanes,
            &self.agreement,
            &self.mempool,
            &self.peers,
            &self.context,
        )
    }

    fn start_group_commit(&mut self) {
        let uptime = self.context.now.uptime;
        let is_due = |deadline: Option<Duration>| deadline.is_some_and(|it| it <= uptime);
        if !is_due(self.get_message_deadline()) {
            return self.committer.commit_blocks(&mut self.context);
        }
        if is_due(self.mempool.get_seal_deadline(&self.lanes, &self.context)) {
            let recipients = select_batch_recipients(self.borrow_sync().1);
            self.mempool.seal_batches(
                recipients,
                self.agreement.master().primary(),
                &mut self.lanes,
                &mut self.context,
            );
        }
        self.agreement
            .propose_cuts(&self.lanes, &self.peers, &mut self.context);
        self.advance();
        if self.context.outbox.is_halted() {
            return;
        }
        let mut records = std::mem::take(&mut self.context.outbox.records);
        records.extend(self.agreement.take_records());
        if self.context.outbox.has_new_votes && self.may_sign_vote_vectors() {
            let vote_vector =
                self.committer
                    .sign_vote_vector(&self.lanes, &self.agreement, &mut self.context);
            self.record_vote_vector(vote_vector.clone());
            records.push(JournalRecord::VoteVector(vote_vector));
            records.extend(self.committer.build_withheld_record());
        }
        let is_compaction = self.committer.is_compaction_due(&self.context);
        if is_compaction {
            records = self.build_live_records();
        }
        self.committer
            .commit_records(&records, is_compaction, &mut self.context);
    }
}

impl Core for Replica {
    fn handle_input(&mut self, input: Input, now: Now) {
        self.context.now = now;
        if self.context.outbox.is_halted() {
            return;
        }
        // These are most of the messages, and they give `advance` nothing to do.
        self.needs_advance |= !matches!(
            input,
            Input::Message {
                message: PeerMessage::VoteVector(_)
                    | PeerMessage::Reply(_)
                    | PeerMessage::Progress(_),
                ..
            }
        );
        match input {
            Input::Message { from, message } => self.handle_message(from, message),
            Input::Link { peer, is_connected } => self.handle_link(peer, is_connected),
            Input::Durable { input_delay } => {
                let completed_at = now.uptime.saturating_sub(input_delay);
                let blocks = self.committer.complete_commit(completed_at);
                self.execution.execute_blocks(blocks, &mut self.context);
            }
            Input::BatchVerified { batch, is_valid } => {
                self.lanes.record_verification(&batch, is_valid);
                if !is_valid {
                    self.peers.report_invalid_message(
                        batch.lane(),
                        "batch with an invalid bank signature",
                        &mut self.context,
                    );
                }
            }
            Input::Executed(header) => {
                self.lanes.record_execution();
                self.execution.handle_executed(
                    header,
                    self.sync.is_catching_up(),
                    &mut self.context,
                );
            }
            Input::BlockMismatch(height) => self.context.outbox.halt(HaltReason::Forked { height }),
            Input::FetchForSegment(request) => {
                self.sync.set_segment_request(request);
                self.poll_sync();
            }
            Input::Fence(id) => self.mempool.reporter.request_fence(id),
            Input::Resign => self
                .replacement
                .resign(&mut self.agreement, &mut self.context),
            Input::BarredNodes(nodes) => self.replacement.set_barred_nodes(nodes),
            Input::KeysChanged(committee) => {
                self.context.committee = committee;
                self.execution.handle_keys_changed(
                    &mut self.lanes,
                    &mut self.agreement,
                    &self.peers,
                    &mut self.context,
                );
            }
            Input::FirstBlockHeight(height) => self.first_block_height = height,
        }
        self.deliver_notices();
    }

    fn submit_request(&mut self, request: Arc<SignedRequest>, now: Now) -> Admission {
        self.context.now = now;
        self.mempool
            .admit_request(request, &self.lanes, &self.peers, &self.context)
    }

    fn poll_effect(&mut self, now: Now) -> Option<Effect> {
        self.context.now = now;
        while self.context.outbox.effects.is_empty() && !self.context.outbox.is_halted() {
            if self.needs_advance {
                self.advance();
            } else if self
                .agreement
                .is_master_awaiting_vote_vectors(&self.peers, &self.context)
            {
                self.check_vote_vectors();
            } else if now.uptime < self.get_deadline() {
                break;
            } else if self.peers.has_unchecked_vote_vectors() {
                self.check_vote_vectors();
            } else if let Some(timer) = self.timers.find_expired(now.uptime) {
                self.handle_timeout(timer);
            } else {
                self.start_group_commit();
            }
        }
        self.context.outbox.pop_effect()
    }

    fn get_deadline(&self) -> Duration {
        let timer_deadline = self.timers.get_next_deadline();
        if self.context.outbox.is_halted() {
            Duration::MAX
        } else if self.committer.is_in_flight() {
            timer_deadline
        } else if self.context.outbox.writes.blocks.is_empty() {
            self.get_message_deadline()
                .map_or(timer_deadline, |it| it.min(timer_deadline))
        } else {
            Duration::ZERO
        }
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.build_status(now)
    }
}
