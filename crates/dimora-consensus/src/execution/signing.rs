//! Signs the executed blocks, and collects the replies into their certificates.

use std::sync::Arc;

use dimora_types::{BlockHeader, Height, NodeId, PeerMessage, Reply};

use super::Execution;
use crate::api::{Effect, Recipient};
use crate::context::{Context, MessageResult};

impl Execution {
    pub fn handle_executed(
        &mut self,
        header: BlockHeader,
        is_catching_up: bool,
        context: &mut Context,
    ) {
        assert!(
            header.height <= self.durable_height,
            "only a durable block is executed"
        );
        self.ledger_time = header.time;

        // Peers may still need the reply for a recent block, even if its certificate is here.
        if self.replies.record_execution(header) || !is_catching_up {
            self.replies.queue_own_reply(header);
        }
        self.send_replies(context);
        self.certify_block(header.height, context);
    }

    /// T1: signs the headers of the executed blocks that a commit certificate covers.
    pub(super) fn send_replies(&mut self, context: &mut Context) {
        while !context.outbox.is_halted()
            && let Some(header) = self.replies.pop_own_reply(self.delivery.agreed_height())
        {
            let reply = context.sign(header);
            self.replies.record_reply(reply.clone());
            context
                .outbox
                .send_now(Recipient::All, PeerMessage::Reply(reply));
            self.certify_block(header.height, context);
        }
    }

    pub fn handle_reply(
        &mut self,
        from: NodeId,
        reply: Arc<Reply>,
        context: &mut Context,
    ) -> MessageResult {
        if reply.signer() != from {
            return Err("reply signed by another node");
        }
        let height = reply.height;
        self.replies.record_reply(reply);
        self.certify_block(height, context);
        Ok(())
    }

    fn certify_block(&mut self, height: Height, context: &mut Context) {
        match self.replies.poll_certificate(height, &context.committee) {
            Ok(Some(certificate)) => {
                context.outbox.writes.certificates.push(certificate.clone());
                context.outbox.push_effect(Effect::Certified(certificate));
            }
            Ok(None) => {}
            Err(reason) => context.outbox.halt(reason),
        }
    }
}
