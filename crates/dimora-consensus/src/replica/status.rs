//! What this node tells its peers and its operator about itself.

use std::sync::Arc;

use dimora_types::{
    InstanceStatus, NodeStatus, PeerMessage, Progress, ReplicaStatus, convert_to_ms,
};

use super::Replica;
use crate::agreement::Instance;
use crate::api::{Now, Recipient};
use crate::local_state::borrow_local_state;
use crate::recovery::Recovery;
use crate::timers::Timer;

impl Replica {
    pub(super) fn announce_progress(&mut self) {
        if self.timers.is_expired(Timer::Progress, self.env.uptime()) {
            self.send_progress();
        }
    }

    pub(super) fn send_progress(&mut self) {
        self.restart_timer(Timer::Progress);
        let message = PeerMessage::Progress(Arc::new(self.build_progress()));
        self.outbox.send_now(Recipient::All, message);
        for owner in self.synchronizer.block_sync().declined_lanes() {
            if *owner != self.env.node {
                (self.outbox).send_now(Recipient::Node(*owner), PeerMessage::DeclineBatches);
            }
        }
    }

    fn build_progress(&self) -> Progress {
        let uptime = self.env.uptime();
        let instances = self.agreement.instances().iter();
        Progress {
            uptime_ms: convert_to_ms(uptime),
            clock: self.env.now.wall,
            role: self.env.role,
            heartbeat_lanes: Recovery::list_heartbeat_lanes(borrow_local_state!(self)),
            certified_heights: self.lanes.get_certified_heights(),
            instances: instances.map(Instance::get_progress).collect(),
            block_height: self.committer.durable_height(),
            first_block_height: self.first_block_height,
            rule_version: self.execution.delivery().rule_version() as u8,
            process_id: self.recovery.get_process_id(),
            duplicated_nodes: self.peers.list_duplicated_nodes(uptime),
            echoed_uptimes_ms: (self.peers.iter())
                .map(|(_, peer)| peer.last_progress().map_or(0, |it| it.uptime_ms))
                .collect(),
            key_changes: self.peers.key_lease().own_changes().clone(),
            sync_ms: convert_to_ms(self.committer.get_sync_duration(&self.env)),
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
            view: self.agreement.get_view(),
            master_primary: self.agreement.master().primary(),
            block_height: self.execution.replies().executed_height(),
            agreed_height: self.execution.get_signable_height(&self.peers),
            are_keys_confirmed: self.peers.key_lease().confirms_all_changes(),
            ledger_time: self.execution.ledger_time(),
            voting_node_count: self.peers.count_voting_nodes(&self.env, now.uptime) as u32,
            quorum: self.env.committee.quorum() as u32,
            recovering_lanes: self.lanes.list_recovering(&self.env),
            certification_baseline_ms: convert_to_ms(self.mempool.window().get_baseline()),
            certification_delay_ms: convert_to_ms(
                self.mempool
                    .window()
                    .get_queueing_delay(self.env.running_time()),
            ),
            instances: instances.collect(),
            nodes,
            watchdog: self.replacement.get_watchdog_status(now.uptime),
            is_measuring: true,
            problems: self.diagnosis.list_problems(),
        }
    }
}
