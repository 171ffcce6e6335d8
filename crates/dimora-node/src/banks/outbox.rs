//! The messages that wait for one client connection.
//!
//! A session does not read while its outbox has messages, so only the requests that it has already
//! admitted can add messages. At the limit a message is dropped, and the client resends.

use std::sync::Arc;

use dimora_service::Receipts;
use dimora_types::NodeMessage;
use tokio::sync::mpsc;

use crate::monitor::limit::Limit;

pub const MAX_MESSAGE_COUNT: usize = 65_536;

#[derive(Clone)]
pub struct Outbox {
    sender: mpsc::Sender<NodeMessage>,
    limit: Arc<Limit>,
    wire_version: u16,
}

impl Outbox {
    pub fn create(limit: Arc<Limit>, wire_version: u16) -> (Self, mpsc::Receiver<NodeMessage>) {
        let (sender, receiver) = mpsc::channel(MAX_MESSAGE_COUNT);
        let outbox = Self {
            sender,
            limit,
            wire_version,
        };
        (outbox, receiver)
    }

    pub fn push(&self, mut message: NodeMessage) {
        if let NodeMessage::Answer {
            result: Err(refusal),
            ..
        } = &mut message
        {
            *refusal = refusal.clone().convert_to_version(self.wire_version);
        }
        if let Err(mpsc::error::TrySendError::Full(_)) = self.sender.try_send(message) {
            self.limit.record_hit();
        }
        (self.limit).set_usage(MAX_MESSAGE_COUNT - self.sender.capacity());
    }

    pub fn push_receipts(&self, receipts: &Receipts) {
        for message in receipts.build_messages(self.wire_version) {
            self.push(message);
        }
    }
}
