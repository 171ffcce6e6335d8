//! This node's role, and what it tells its peers and its operator about itself.

use std::sync::Arc;

use dimora_types::{
    Height, InstanceId, InstanceStatus, NodeId, NodeStatus, PeerMessage, Progress, ReplicaStatus,
    Role, convert_to_ms,
};

use super::Replica;
use crate::agreement::Instance;
use crate::api::{Event, Now, Recipient};
use crate::environment::MessageResult;
use crate::recovery::Recovery;

use crate::peers::Peers;
use crate::timers::Timer;

#[derive(Debug, Default)]
pub struct Announcements {
    /// The sequence number of this node's last statement at the last tick.
    tick_sequence: u64,
    pub first_block_height: Height,
}

impl Replica {
    pub(super) fn handle_link(&mut self, peer: NodeId, is_connected: bool) {
        if peer != self.env.node && peer.index() < self.env.committee.node_count() {
            self.peers.set_connected(peer, is_connected);
            self.synchronizer.handle_link_change(peer);
        }
    }

    pub(super) fn handle_progress(
        &mut self,
        from: NodeId,
        progress: Arc<Progress>,
    ) -> MessageResult {
        Peers::check_progress(&self.env, &progress)?;
        let master_progress = &progress.instances[InstanceId::MASTER.index()];
        self.serve_messages(from, self.agreement.find_refutation(master_progress));
        self.agreement
            .record_announced_tip(&self.env, from, master_progress);
        let previous = self.peers[from].last_progress();
        if self.peers.key_lease().is_affected_by(previous, &progress) {
            self.timers.expire(Timer::KeyLease);
        }
        self.peers.record_progress(&self.env, from, progress);
        Ok(())
    }

    /// Returns true if 2f+1 voting peers are at least a window ahead of this node's log.
    fn is_quorum_ahead(&self) -> bool {
        let min_height = self.committer.durable_height() + self.env.config.proposal_window;
        let peers = self.peers.iter();
        let announcements = peers.filter_map(|(_, peer)| peer.get_progress(self.env.uptime()));
        let is_ahead = |it: &&Progress| it.role == Role::Voting && it.block_height >= min_height;
        announcements.filter(is_ahead).count() >= self.env.committee.quorum()
    }

    pub(super) fn update_role(&mut self) {
        let uptime = self.env.uptime();
        let is_behind = self.synchronizer.block_sync().is_far_behind()
            || self.committer.is_disk_stalled(self.env.uptime());
        let role = self.recovery.get_role().unwrap_or(if is_behind {
            Role::CatchingUp
        } else {
            Role::Voting
        });
        let previous_role = std::mem::replace(&mut self.env.role, role);
        if previous_role != role {
            self.outbox.report(Event::RoleChanged(role));
            self.timers.expire(Timer::Progress);
        }
        let voting_node_count = self.peers.count_voting_nodes(&self.env, uptime);
        let has_quorum = voting_node_count >= self.env.committee.quorum();
        if std::mem::replace(&mut self.env.has_quorum, has_quorum) != has_quorum {
            self.outbox.report(Event::QuorumChanged {
                has_quorum,
                voting_node_count,
            });
        }
        // It proposes nothing from now on, so a primary whose execution lags would be replaced (P4).
        // Peers that are about as far behind would only pass the role on.
        if (previous_role, role) == (Role::Voting, Role::CatchingUp)
            && self.synchronizer.block_sync().is_far_behind()
            && self.execution.is_busy(&self.env, &self.lanes)
            && self.is_quorum_ahead()
        {
            self.replacement
                .resign(&self.env, &mut self.agreement, &mut self.outbox);
        }
        // A recovery needs a number of group commits, so a tick without one costs the peer nothing.
        let sequence = self.signer.sequence();
        let has_signed =
            std::mem::replace(&mut self.announcements.tick_sequence, sequence) != sequence;
        let duration = self.env.config.tick_interval * u32::from(has_signed);
        self.env.are_heartbeats_requested =
            has_quorum && self.peers.grant_heartbeats(&self.env, duration);
    }

    pub(super) fn send_progress(&mut self) {
        let uptime = self.env.uptime();
        self.restart_timer(Timer::Progress);
        let progress = Progress {
            uptime_ms: convert_to_ms(uptime),
            clock: self.env.now.wall,
            role: self.env.role,
            heartbeat_lanes: Recovery::list_heartbeat_lanes(self.get_local_state()),
            certified_heights: self.lanes.get_certified_heights(),
            instances: self
                .agreement
                .instances()
                .iter()
                .map(Instance::get_progress)
                .collect(),
            block_height: self.committer.durable_height(),
            first_block_height: self.announcements.first_block_height,
            rule_version: self.execution.delivery().rule_version() as u8,
            process_id: self.recovery.get_process_id(),
            duplicated_nodes: self.peers.list_duplicated_nodes(self.env.uptime()),
            echoed_uptimes_ms: (self.peers.iter())
                .map(|(_, peer)| peer.last_progress().map_or(0, |it| it.uptime_ms))
                .collect(),
            key_changes: self.peers.key_lease().own_changes().clone(),
            sync_ms: convert_to_ms(self.committer.get_sync_duration(self.env.uptime())),
        };
        self.outbox
            .send_now(Recipient::All, PeerMessage::Progress(Arc::new(progress)));
    }

    pub(super) fn announce_progress(&mut self) {
        let uptime = self.env.uptime();
        if self.timers.is_expired(Timer::Progress, uptime) {
            self.send_progress();
        }
        if self.timers.is_expired(Timer::StatementRepeat, uptime)
            && self.recovery.may_sign_statements(&self.env)
            && !self.outbox.is_statement_due()
            && self.committer.get_wait(uptime).is_zero()
            && let Some(statement) = self.peers[self.env.node].statement().cloned()
        {
            self.restart_timer(Timer::StatementRepeat);
            self.outbox
                .send_after_commit(Recipient::All, PeerMessage::Statement(statement));
        }
    }

    pub(super) fn build_status(&self, now: Now) -> ReplicaStatus {
        let instances = self
            .agreement
            .instances()
            .iter()
            .map(|instance| InstanceStatus {
                view: instance.view(),
                primary: instance.primary(),
                committed_height: instance.committed_height(),
            });
        let mut nodes: Vec<_> = (self.peers.iter().zip(self.lanes.iter()))
            .map(|((_, peer), lane)| NodeStatus {
                role: peer.get_progress(now.uptime).map(|progress| progress.role),
                block_height: peer
                    .last_progress()
                    .map_or(0, |progress| progress.block_height),
                lane_bytes: lane.store().pending_bytes() as u64,
                invalid_message_count: peer.invalid_message_count(),
                service: None,
            })
            .collect();
        nodes[self.env.node.index()].role = Some(self.env.role);
        nodes[self.env.node.index()].block_height = self.committer.durable_height();

        ReplicaStatus {
            node: self.env.node,
            role: self.env.role,
            view: self.master().view().master,
            master_primary: self.master().primary(),
            block_height: self.execution.replies().executed_height(),
            agreed_height: self.execution.get_signable_height(&self.peers),

            ledger_time: self.execution.ledger_time(),
            voting_node_count: self.peers.count_voting_nodes(&self.env, now.uptime) as u32,
            quorum: self.env.committee.quorum() as u32,
            recovering_lanes: self.lanes.list_recovering(&self.env),
            certification_baseline_ms: convert_to_ms(self.mempool.congestion().get_baseline()),
            certification_delay_ms: convert_to_ms(
                self.mempool.congestion().get_queueing_delay(now.uptime),
            ),
            instances: instances.collect(),
            nodes,
            watchdog: self.replacement.get_watchdog_status(now.uptime),
            is_measuring: true,
            problems: self.diagnosis.list_problems(),
        }
    }
}
