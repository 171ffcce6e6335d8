//! This node's role, and what it tells its peers, its operator and the simulator about itself.

use std::sync::Arc;

use dimora_types::{
    Height, InstanceStatus, NodeStatus, PeerMessage, Progress, ProposalTip, ReplicaStatus, Role,
    SignedProposal, convert_to_ms,
};

use super::Replica;
use crate::api::{Event, Now, Recipient};
use crate::inspection::{Inspection, TableSizes};
use crate::instance::Instance;
use crate::lane::Lane;
use crate::peers::convert_to_short_ms;
use crate::timers::Timer;

impl Replica {
    pub(super) fn update_role(&mut self) {
        let uptime = self.context.now.uptime;
        let is_behind =
            self.sync.is_far_behind() || self.committer.is_disk_stalled(self.context.now.uptime);
        let role = self.recovery.get_role().unwrap_or(if is_behind {
            Role::CatchingUp
        } else {
            Role::Voting
        });
        if self.context.role != role {
            self.context.role = role;
            self.context.outbox.report(Event::RoleChanged(role));
            self.timers.set_deadline(Timer::Progress, uptime);
        }
        let voting_node_count = self.peers.count_voting_nodes(self.context.role, uptime);
        let has_quorum = voting_node_count >= self.context.committee.quorum();
        if self.context.has_quorum != has_quorum {
            self.context.has_quorum = has_quorum;
            self.context.outbox.report(Event::QuorumChanged {
                has_quorum,
                voting_node_count,
            });
        }
        self.context.are_heartbeats_requested = self.peers.grant_heartbeats(
            self.context.node,
            self.context.config.tick_interval,
            uptime,
        );
    }

    pub(super) fn announce_progress(&mut self) {
        let uptime = self.context.now.uptime;

        let progress = Progress {
            uptime_ms: convert_to_ms(uptime),
            clock: self.context.now.wall,
            role: self.context.role,
            heartbeat_lanes: self.recovery.list_heartbeat_lanes(
                &self.lanes,
                &self.agreement,
                &self.context,
            ),
            certified_heights: self.lanes.get_certified_heights(),
            instances: self.agreement.iter().map(Instance::get_progress).collect(),
            block_height: self.execution.durable_height(),
            first_block_height: self.first_block_height,
            rule_version: self.execution.delivery().rule_version() as u8,
            process_id: self.context.get_process_id(),
            duplicated_nodes: self.peers.list_duplicated_peers(uptime),
            era: self.context.committee.era().record.era,
            replaced_key_count: self.context.committee.count_replaced_keys(),
            echoes: self.peers.list_echoes(),
            echo_ages_ms: self.peers.list_echo_ages_ms(uptime),
            sync_time_ms: convert_to_short_ms(self.committer.get_sync_time(uptime)),
        };
        self.context
            .outbox
            .send_now(Recipient::All, PeerMessage::Progress(Arc::new(progress)));
    }

    pub(super) fn build_status(&self, now: Now) -> ReplicaStatus {
        let instances = self.agreement.iter().map(|instance| InstanceStatus {
            view: instance.view(),
            primary: instance.primary(),
            committed_height: instance.committed_height(),
        });
        let mut nodes: Vec<_> = (self.peers.iter().zip(self.lanes.iter()))
            .map(|((_, peer), lane)| NodeStatus {
                role: peer.get_progress(now.uptime).map(|progress| progress.role),
                block_height: peer
                    .last_progress()
                    .map_or(Height(0), |progress| progress.block_height),
                lane_bytes: lane.store.pending_bytes() as u64,
                invalid_message_count: peer.invalid_message_count,
                service: None,
            })
            .collect();
        nodes[self.context.node.index()].role = Some(self.context.role);
        nodes[self.context.node.index()].block_height = self.execution.durable_height();

        ReplicaStatus {
            node: self.context.node,
            role: self.context.role,
            view: self.agreement.view(),
            master_primary: self.agreement.master().primary(),
            block_height: self.execution.replies().executed_height(),
            agreed_height: self.execution.delivery().agreed_height(),

            ledger_time: self.execution.ledger_time(),
            voting_node_count: self.peers.count_voting_nodes(self.context.role, now.uptime) as u32,
            quorum: self.context.committee.quorum() as u32,
            recovering_lanes: self.lanes.list_recovering_lanes(&self.context),
            certification_baseline_ms: convert_to_ms(self.mempool.congestion().get_baseline()),
            certification_delay_ms: convert_to_ms(self.mempool.congestion().get_queueing_delay()),
            instances: instances.collect(),
            nodes,
            watchdog: self.replacement.watchdog().get_status(now.uptime),
            is_measuring: true,
            problems: self.diagnosis.list_problems(),
            links: Vec::new(),
        }
    }

    pub fn measure_tables(&self) -> TableSizes {
        let delivery = self.execution.delivery();
        let find_largest =
            |count: fn(&Lane) -> usize| self.lanes.iter().map(count).fold(0, usize::max);
        let view_change_counts = self.agreement.iter().map(|it| it.count_view_changes());
        TableSizes {
            reply_distance: self.execution.replies().get_greatest_distance(),
            committed_proposal_count: delivery.committed().iter().count(),
            recent_block_count: delivery.count_recent_blocks(),
            unexecuted_block_count: find_largest(|lane| lane.pacing.unexecuted.len()),
            view_change_count: view_change_counts.fold(0, usize::max),
            recent_batch_count: find_largest(|lane| lane.store.count_entries().0),
            certified_digest_count: find_largest(|lane| lane.store.count_entries().1),
            lane_certificate_count: find_largest(|lane| lane.count_entries().0),
            acked_link_count: find_largest(|lane| lane.count_entries().1),
        }
    }

    pub fn inspect_state(&self) -> Inspection {
        let (master, stores) = (
            self.agreement.master(),
            self.lanes.iter().map(|lane| &lane.store),
        );
        Inspection {
            role: self.context.role,
            has_quorum: self.context.has_quorum,
            view: master.view(),
            is_leaving_view: master.is_leaving_view(),
            accepted_tip: master.get_accepted().map(|proposal| proposal.tip()),
            counted_tip: self.agreement.reported_tip(),
            lock: master.lock().map(|lock| lock.proposal.clone()),
            committed_height: self.execution.delivery().committed_height(),
            logged_height: self.execution.delivery().height(),
            certified_heights: self.lanes.get_certified_heights(),
            logged_lane_heights: stores.clone().map(|it| it.delivered().height).collect(),
            pending_lane_bytes: stores.map(|it| it.pending_bytes()).collect(),
            proposal_counts: self
                .agreement
                .iter()
                .map(|it| it.proposals.count_entries())
                .collect(),
        }
    }

    /// Returns the master proposal at `tip`, if it is in memory.
    pub fn find_master_proposal(&self, tip: ProposalTip) -> Option<&Arc<SignedProposal>> {
        (self.agreement.master().proposals.find(tip))
            .or_else(|| self.execution.delivery().find_proposal(tip))
    }
}
