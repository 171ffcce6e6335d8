//! The messages that wait for one client connection.
//!
//! A session does not read while its outbox has messages, so only the requests that it has already
//! admitted can add messages. At the limit a message is dropped, and the client resends.
//!
//! A session checks its outbox at every wake-up, when it is rarely in the cache. So an empty one is a single
//! allocation, whereas a channel has a list of blocks.

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_service::Receipts;
use dimora_types::NodeMessage;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::monitor::limit::Limit;

pub const MAX_MESSAGE_COUNT: usize = 65_536;

/// An empty outbox returns the memory of a burst down to this many messages.
const RETAINED_MESSAGE_COUNT: usize = 16;

#[derive(Clone)]
pub struct Outbox(Arc<State>);

struct State {
    messages: Mutex<VecDeque<NodeMessage>>,
    wake_signal: Notify,
    limit: Arc<Limit>,
    wire_version: u16,
}

impl Outbox {
    pub fn new(limit: Arc<Limit>, wire_version: u16) -> Self {
        Self(Arc::new(State {
            messages: Mutex::default(),
            wake_signal: Notify::new(),
            limit,
            wire_version,
        }))
    }

    pub fn push(&self, mut message: NodeMessage) {
        if let NodeMessage::Answer {
            result: Err(refusal),
            ..
        } = &mut message
        {
            *refusal = refusal.clone().convert_to_version(self.0.wire_version);
        }
        let mut messages = self.0.messages.lock();
        if messages.len() < MAX_MESSAGE_COUNT {
            messages.push_back(message);
        } else {
            self.0.limit.record_hit();
        }
        self.0.limit.set_usage(messages.len());
        drop(messages);
        self.wake_session();
    }

    pub fn push_receipts(&self, receipts: &Receipts) {
        for message in receipts.build_messages(self.0.wire_version) {
            self.push(message);
        }
    }

    pub fn pop(&self) -> Option<NodeMessage> {
        let mut messages = self.0.messages.lock();
        if messages.is_empty() {
            messages.shrink_to(RETAINED_MESSAGE_COUNT);
        }
        messages.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.messages.lock().is_empty()
    }

    /// Completes the current or the next [`Self::wait_for_work`].
    pub fn wake_session(&self) {
        self.0.wake_signal.notify_one();
    }

    /// Completes if a message waits, or after [`Self::wake_session`].
    pub async fn wait_for_work(&self) {
        if self.is_empty() {
            self.0.wake_signal.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;

    use super::*;
    use crate::monitor::limit::Limits;

    #[test]
    fn full_outbox_drops_new_messages_and_has_work_until_it_is_empty() {
        let outbox = Outbox::new(Limits::default().create("test", 1).into(), 5);
        assert!(outbox.wait_for_work().now_or_never().is_none());
        for offset in 0..=MAX_MESSAGE_COUNT as u64 {
            outbox.push(NodeMessage::Barrier { offset });
        }
        for expected in 0..MAX_MESSAGE_COUNT as u64 {
            assert!(outbox.wait_for_work().now_or_never().is_some());
            let message = outbox.pop();
            assert!(matches!(message, Some(NodeMessage::Barrier { offset }) if offset == expected));
        }
        assert!(outbox.pop().is_none());
    }
}
