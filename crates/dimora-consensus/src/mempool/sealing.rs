//! Decides when this node seals a batch, and seals it.

use std::time::Duration;

use dimora_types::{Batch, PeerMessage};

use super::Mempool;
use crate::api::{Recipient, compute_window_bytes};
use crate::environment::Environment;
use crate::lanes::{Lanes, compute_batch_size};
use crate::local_state::LocalState;
use crate::notice::Notices;
use crate::outbox::Outbox;

impl Mempool {
    /// Returns the uptime at which this node next seals a batch, if it has a reason to.
    pub fn get_seal_deadline(&self, local: LocalState) -> Option<Duration> {
        let env = local.env;
        let lane = local.lanes.own(env);
        if !env.is_voting() || !env.has_quorum || lane.get_batch_parent(&env.config).is_none() {
            return None;
        }
        let undelivered_count = lane.tip().height - lane.store().delivered().height;
        let serves_recovery =
            env.are_heartbeats_requested && undelivered_count < env.config.lane_window;
        if !self.queue.is_empty() || serves_recovery {
            return Some(self.sealed_at + env.config.batch_interval);
        }
        let is_heartbeat_due = undelivered_count == 0 && is_ledger_idle(local);
        is_heartbeat_due.then_some(self.sealed_at + env.config.heartbeat_interval)
    }

    /// Seals the queued requests into batches, or one empty batch if there are none.
    pub fn seal_batches(
        &mut self,
        env: &Environment,
        lanes: &mut Lanes,
        recipients: &[Recipient],
        outbox: &mut Outbox,
    ) -> Notices {
        self.sealed_at = env.uptime();
        let mut notices = Notices::none();
        while let Some(parent) = lanes.own(env).get_batch_parent(&env.config) {
            let free_bytes = lanes.own(env).count_free_bytes(&env.config);
            let max_bytes = self.window.get_max_batch_bytes(env.config.lane_window / 2);
            let requests = self.queue.take_batch_requests(free_bytes, max_bytes);
            let batch = env.sign(Batch::new(env.node, parent, env.now.wall, requests));
            let byte_count =
                compute_window_bytes(compute_batch_size(&batch), batch.operation_count());
            (self.window).record_batch(batch.height(), byte_count, env.running_time());
            notices.append(lanes.append_own_batch(env, batch.clone(), outbox));
            for recipient in recipients {
                outbox.send_after_commit(*recipient, PeerMessage::Batch(batch.clone()));
            }
            if self.queue.is_empty() {
                break;
            }
        }
        notices
    }
}

/// Returns true if it is this node's turn to order an empty batch. That takes the same path as any other,
/// so it exposes a dead primary (I5) and keeps ledger time current. Each voting node waits a quarter of an
/// interval longer than the one before it, so that one batch usually suffices.
fn is_ledger_idle(local: LocalState) -> bool {
    let env = local.env;
    let interval = env.config.heartbeat_interval;
    let idle_at = local.execution.delivered_at() + interval;
    let count_earlier_voters = || {
        let earlier_nodes = local.peers.iter().take(env.node.index());
        earlier_nodes
            .filter(|(_, peer)| peer.is_voting(env.uptime()))
            .count() as u32
    };
    env.uptime() > idle_at && env.uptime() > idle_at + interval / 4 * count_earlier_voters()
}
