//! The messages that wait for one client connection.
//!
//! A session does not read while its outbox has messages, so only the requests that it has already
//! admitted can add messages. At the limit a message is dropped, and the client resends.

use std::sync::Arc;

use dimora_types::NodeMessage;
use tokio::sync::mpsc;

use crate::monitor::limit::Limit;

pub const MAX_MESSAGE_COUNT: usize = 65_536;

#[derive(Clone)]
pub struct Outbox(Arc<(mpsc::Sender<NodeMessage>, Limit)>);

impl Outbox {
    pub fn create(limit: Limit) -> (Self, mpsc::Receiver<NodeMessage>) {
        let (sender, receiver) = mpsc::channel(MAX_MESSAGE_COUNT);
        (Self((sender, limit).into()), receiver)
    }

    pub fn push(&self, message: NodeMessage) {
        let (sender, limit) = &*self.0;
        if let Err(mpsc::error::TrySendError::Full(_)) = sender.try_send(message) {
            limit.record_hit();
        }
        limit.set_usage(MAX_MESSAGE_COUNT - sender.capacity());
    }
}
