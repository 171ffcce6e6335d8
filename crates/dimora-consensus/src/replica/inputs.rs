//! Routes each input of the driver to the components that it concerns.

use std::sync::Arc;

use dimora_types::{BlockHeader, Committee, NodeId, PeerMessage, SignedBatch};

use super::Replica;
use crate::api::{HaltReason, Input};
use crate::notice::Notice;
use crate::timers::Timer;

impl Replica {
    pub(super) fn route_input(&mut self, input: Input) {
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
            Input::Durable => self.handle_durable(),
            Input::BatchVerified { batch, is_valid } => self.handle_verified(&batch, is_valid),
            Input::Executed(header) => self.handle_executed(header),
            Input::BlockMismatch(height) => self.outbox.halt(HaltReason::Forked { height }),
            Input::Resign => {
                (self.replacement).resign(&self.env, &mut self.agreement, &mut self.outbox)
            }
            Input::BarredNodes(nodes) => self.replacement.set_barred_nodes(nodes),
            Input::KeysChanged(committee) => self.handle_keys_changed(committee),
            Input::FirstBlockHeight(height) => self.first_block_height = height,
            Input::PauseCatchUp(is_paused) => self.synchronizer.set_paused(is_paused),
            Input::FoundingAuthorized => self.recovery.authorize_founding(),
        }
    }

    pub(super) fn is_peer(&self, node: NodeId) -> bool {
        node != self.env.node && node.index() < self.env.committee.node_count()
    }

    fn handle_link(&mut self, peer: NodeId, is_connected: bool) {
        if self.is_peer(peer) {
            self.peers.set_connected(peer, is_connected);
            self.synchronizer.handle_link_change(peer);
        }
    }

    fn handle_durable(&mut self) {
        // A tick restores the role first, or the next group commit would carry no proposal or vote.
        if self.committer.is_disk_stalled(&self.env) {
            self.timers.expire(Timer::Tick);
        }
        self.recovery.handle_durable();
        self.record_durable_acks();
        let previous_height = self.committer.durable_height();
        self.committer.handle_durable(&self.env, &mut self.outbox);
        let block_count = self
            .committer
            .durable_height()
            .saturating_sub(previous_height);
        (self.lanes).record_durable_blocks(block_count as usize, self.env.running_time());
    }

    fn handle_verified(&mut self, batch: &SignedBatch, is_valid: bool) {
        self.lanes.handle_verified(batch, is_valid);
        if !is_valid {
            let cause = "batch with an invalid bank signature";
            (self.peers).report_invalid_message(batch.lane(), cause, &mut self.outbox);
        }
    }

    fn handle_executed(&mut self, header: BlockHeader) {
        self.mempool.record_execution();
        self.lanes.record_execution(self.env.running_time());
        let is_syncing = self.synchronizer.block_sync().is_active();
        let Self { env, outbox, .. } = self;
        (self.execution).handle_executed(env, header, is_syncing, &self.peers, outbox);
    }

    /// T2: the keys need new confirmations, and the highest commit certificate a new check.
    fn handle_keys_changed(&mut self, committee: Arc<Committee>) {
        self.execution.discard_unexecuted_agreement(&self.peers);
        self.peers.reset_key_lease(&committee);
        self.timers.expire(Timer::KeyLease);
        self.env.committee = committee;
        if let Some(certificate) = self.agreement.get_trusted_commit(&self.env) {
            self.dispatch(Notice::MasterCertified(certificate.clone()).into());
        }
        self.send_progress();
    }
}
