//! The tick, at which each component samples its conditions and checks its timeouts.

use dimora_types::LagReport;

use super::Replica;
use crate::api::Effect;
use crate::lanes::{Backlog, OwnLoad};
use crate::local_state::borrow_local_state;
use crate::timers::Timer;

impl Replica {
    /// The role comes first, since every later step reads it. The primaries are judged after the
    /// fetches, so that a node asks for what it lacks before it complains (W5).
    pub(super) fn handle_tick(&mut self) {
        self.advance_recovery();
        self.update_role();
        self.sample_delays();
        self.advance_epochs();
        self.announce_progress();
        self.repeat_vote_vector();
        self.limit_load();
        self.synchronize_with_peers();
        self.replacement.monitor_primaries(
            &self.env,
            &mut self.agreement,
            &self.lanes,
            &self.peers,
            &self.committer,
            &mut self.outbox,
        );
        self.replacement.hand_over_if_slow(
            &self.env,
            &self.execution,
            &self.committer,
            &self.peers,
            &mut self.agreement,
            &mut self.outbox,
        );
        let local = borrow_local_state!(self);
        (self.diagnosis).update_problems(local, &self.synchronizer, &mut self.outbox);
        self.needs_advance = true;
    }

    fn advance_recovery(&mut self) {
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
    }

    fn sample_delays(&mut self) {
        let Self { env, peers, .. } = self;
        peers.sample_delays(env, self.committer.get_sync_duration(env));
        let delivered_height = self.lanes.own(env).store().delivered().height;
        let certification_time = peers.estimate_certification_time(env, delivered_height);
        self.mempool.set_certification_time(certification_time);
    }

    fn advance_epochs(&mut self) {
        let Self {
            env, peers, outbox, ..
        } = self;
        let durable_vote_vector = if self.unsynced_vote_vector.is_some() {
            self.previous_vote_vector.as_ref()
        } else {
            peers[env.node].vote_vector()
        };
        let notices = (self.lanes).advance_epochs(env, peers, durable_vote_vector, outbox);
        self.dispatch(notices);
    }

    /// Decides what this node verifies, acks and orders itself until the next tick.
    fn limit_load(&mut self) {
        let Self { env, lanes, .. } = self;
        let master_primary = self.agreement.master().primary();
        let window = self.mempool.window();
        let own_load = OwnLoad {
            is_congested: window.is_congested(env.running_time()),
            is_execution_lagging: self.mempool.is_execution_lagging(),
        };
        lanes.assign_verification(env, master_primary, &self.peers, own_load);
        let backlog = Backlog {
            certificate_delay: window.get_queueing_delay(env.running_time()),
            certificate_jitter: window.get_jitter(),
            write_delay: self.committer.get_wait(env),
            write_baseline: self.peers[env.node].get_sync_baseline(),
            master_delay: self.replacement.classify_master_delay(env),
        };
        lanes.pace_acks(env, backlog);
        self.mempool.update_window(env, lanes);
        self.mempool.record_replies(env, self.execution.replies());
        self.mempool.release_held_resends(env, lanes);
    }

    fn synchronize_with_peers(&mut self) {
        (self.synchronizer).fetch_blocks(borrow_local_state!(self), &mut self.outbox);
        self.report_lag();
        self.check_log();
        (self.synchronizer).repair_gaps(borrow_local_state!(self), &mut self.outbox);
        if self.poll_timer(Timer::Forwarding) {
            let certificate = self.forwarder.poll_certificate(borrow_local_state!(self));
            self.serve_messages(self.agreement.master().primary(), certificate);
        }
    }

    fn report_lag(&mut self) {
        let block_sync = self.synchronizer.block_sync();
        let target_height = block_sync.target_height();
        let is_next_block_unavailable =
            self.diagnosis.is_block_unavailable() || block_sync.is_next_block_withheld();
        let is_behind = block_sync.needs_ranges()
            || is_next_block_unavailable
            || block_sync.is_execution_stalled(self.env.uptime());
        if is_behind && self.poll_timer(Timer::LagReport) {
            let are_keys_confirmed = self.peers.key_lease().confirms_all_changes();
            self.outbox.push_effect(Effect::ReportLag(LagReport {
                target_height,
                is_next_block_unavailable,
                confirmed_keys: are_keys_confirmed.then(|| self.env.committee.clone()),
            }));
        }
    }

    fn check_log(&mut self) {
        let Self { env, outbox, .. } = self;
        let durable_height = self.committer.durable_height();
        if self.timers.is_expired(Timer::LogCheck, env.uptime())
            && (self.execution).request_log_check(env, durable_height, &self.agreement, outbox)
        {
            self.restart_timer(Timer::LogCheck);
        }
    }
}
