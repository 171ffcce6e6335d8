//! Derives the parts of the environment that depend on several components: this node's role, the
//! quorum, and the peers' requests for heartbeats.

use std::time::Duration;

use dimora_types::Role;

use super::Replica;
use crate::api::Event;
use crate::timers::Timer;

impl Replica {
    pub(super) fn update_role(&mut self) {
        let previous_role = self.env.role;
        self.env.role = self.find_role();
        if self.env.role != previous_role {
            self.outbox.report(Event::RoleChanged(self.env.role));
            self.timers.expire(Timer::Progress);
        }
        self.update_quorum();
        // A node that catches up proposes nothing, so as the primary it would be replaced (P4).
        if previous_role == Role::Voting
            && self.env.role == Role::CatchingUp
            && self.is_alone_in_lagging()
        {
            (self.replacement).resign(&self.env, &mut self.agreement, &mut self.outbox);
        }
        self.update_heartbeats();
    }

    fn find_role(&self) -> Role {
        if let Some(role) = self.recovery.get_role() {
            return role;
        }
        let block_sync = self.synchronizer.block_sync();
        let is_behind = block_sync.is_far_behind()
            || block_sync.is_rejoining()
            || self.committer.is_disk_stalled(&self.env);
        if is_behind {
            Role::CatchingUp
        } else {
            Role::Voting
        }
    }

    fn update_quorum(&mut self) {
        let voting_node_count = self.peers.count_voting_nodes(&self.env, self.env.uptime());
        let has_quorum = voting_node_count >= self.env.committee.quorum();
        if has_quorum != self.env.has_quorum {
            self.env.has_quorum = has_quorum;
            self.outbox.report(Event::QuorumChanged {
                has_quorum,
                voting_node_count,
            });
        }
    }

    /// Returns true if this node's execution lags, while 2f+1 voting peers are at least a window ahead of
    /// its log. Peers that are about as far behind would only pass the primary's role on.
    fn is_alone_in_lagging(&self) -> bool {
        let min_height = self.committer.durable_height() + self.env.config.proposal_window;
        let peers_ahead = (self.peers.get_responsive(self.env.uptime()))
            .filter(|(_, it)| it.role == Role::Voting && it.block_height >= min_height);
        self.synchronizer.block_sync().is_far_behind()
            && self.execution.is_busy(&self.env, &self.lanes)
            && peers_ahead.count() >= self.env.committee.quorum()
    }

    /// A recovery needs a number of group commits, so a tick without a vote vector costs the peer
    /// no budget.
    fn update_heartbeats(&mut self) {
        let has_signed = self.signer.sequence() != self.tick_sequence;
        self.tick_sequence = self.signer.sequence();
        let charged_duration = if has_signed {
            self.env.config.tick_interval
        } else {
            Duration::ZERO
        };
        self.env.are_heartbeats_requested =
            self.env.has_quorum && self.peers.grant_heartbeats(&self.env, charged_duration);
    }
}
