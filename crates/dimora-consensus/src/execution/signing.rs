//! Signs the results of the executed blocks, and certifies them with the peers' replies.
//!
//! Invariant (T1): this node signs only a block that a commit certificate covers, under confirmed keys.

use std::sync::Arc;

use dimora_types::{BlockHeader, Height, NodeId, PeerMessage, Reply};

use super::Execution;
use crate::api::{Effect, Recipient};
use crate::environment::{Environment, MessageResult};
use crate::outbox::Outbox;
use crate::peers::Peers;

impl Execution {
    /// Returns the highest block that this node may sign or serve a bank from.
    pub fn get_signable_height(&self, peers: &Peers) -> Height {
        if peers.key_lease().is_complete() {
            self.delivery.agreed_height()
        } else {
            self.confirmed_height
        }
    }

    /// T2: call it when the keys change, before the lease is reset. The commit certificates of the later
    /// blocks were checked under the old keys. One that needs a revoked key may cover a proposal that too
    /// few correct nodes are locked on.
    pub fn discard_unexecuted_agreement(&mut self, peers: &Peers) {
        self.confirmed_height = self
            .get_signable_height(peers)
            .min(self.replies.executed_height());
        self.delivery.discard_agreement(self.confirmed_height);
    }

    /// A node that `is_syncing` ranges of blocks sends no reply for one that came with its certificate.
    /// Otherwise the block is recent, and peers may still need the reply.
    pub fn handle_executed(
        &mut self,
        env: &Environment,
        header: BlockHeader,
        is_syncing: bool,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        self.ledger_time = header.time;
        let lacks_certificate = self.replies.record_execution(header);
        if lacks_certificate || !is_syncing {
            self.replies.queue_own_reply(header);
        }
        self.send_replies(env, peers, outbox);
        self.certify_block(env, header.height, outbox);
    }

    pub(super) fn send_replies(&mut self, env: &Environment, peers: &Peers, outbox: &mut Outbox) {
        let signable_height = self.get_signable_height(peers);
        self.confirmed_height = signable_height;
        while !outbox.is_halted()
            && let Some(header) = self.replies.pop_own_reply(signable_height)
        {
            let reply = env.sign(header);
            self.replies.record_reply(reply.clone());
            outbox.send_now(Recipient::All, PeerMessage::Reply(reply));
            self.certify_block(env, header.height, outbox);
        }
    }

    pub fn handle_reply(
        &mut self,
        env: &Environment,
        from: NodeId,
        reply: Arc<Reply>,
        outbox: &mut Outbox,
    ) -> MessageResult {
        if reply.signer() != from {
            return Err("reply signed by another node");
        }
        let height = reply.height;
        self.replies.record_reply(reply);
        self.certify_block(env, height, outbox);
        Ok(())
    }

    fn certify_block(&mut self, env: &Environment, height: Height, outbox: &mut Outbox) {
        match self.replies.poll_certificate(height, &env.committee) {
            Ok(Some(certificate)) => {
                outbox.writes_mut().certificates.push(certificate.clone());
                outbox.push_effect(Effect::Certified(certificate));
            }
            Ok(None) => {}
            Err(reason) => outbox.halt(reason),
        }
    }
}
