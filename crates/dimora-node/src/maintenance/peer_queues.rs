//! One bounded queue per peer, from which a thread takes the messages in turns (T4).

use std::collections::VecDeque;
use std::time::Duration;

use dimora_types::{MAX_QUEUED_STATE_MESSAGE_COUNT, NodeId};
use parking_lot::{Condvar, Mutex};

pub(super) struct PeerQueues<T> {
    /// The peers that have a message, in the order of their turns.
    queues: Mutex<VecDeque<(NodeId, VecDeque<T>)>>,
    has_message: Condvar,
}

impl<T> Default for PeerQueues<T> {
    fn default() -> Self {
        Self {
            queues: Mutex::default(),
            has_message: Condvar::new(),
        }
    }
}

impl<T> PeerQueues<T> {
    /// Drops `message` if the peer's queue is full.
    pub fn push_message(&self, peer: NodeId, message: T) {
        let mut queues = self.queues.lock();
        match queues.iter_mut().find(|(other, _)| *other == peer) {
            Some((_, queue)) if queue.len() == MAX_QUEUED_STATE_MESSAGE_COUNT => return,
            Some((_, queue)) => queue.push_back(message),
            None => queues.push_back((peer, [message].into())),
        }
        self.has_message.notify_one();
    }

    /// Takes the next message of a peer that `is_ready`. Without one it waits for a push or for `timeout`.
    pub fn take_message(
        &self,
        timeout: Duration,
        is_ready: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, T)> {
        let mut queues = self.queues.lock();
        let Some(index) = queues.iter().position(|(peer, _)| is_ready(*peer)) else {
            self.has_message.wait_for(&mut queues, timeout);
            return None;
        };
        let (peer, mut queue) = queues.remove(index)?;
        let message = queue.pop_front()?;
        if !queue.is_empty() {
            queues.push_back((peer, queue));
        }
        Some((peer, message))
    }

    pub fn is_empty(&self) -> bool {
        self.queues.lock().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooding_peer_fills_only_its_own_queue_and_takes_turns_with_the_others() {
        let queues = PeerQueues::default();
        for number in 0..1000 {
            let peer = NodeId(
                [500, 501]
                    .iter()
                    .position(|it| *it == number)
                    .map_or(0, |it| it as u8 + 1),
            );
            queues.push_message(peer, number);
        }
        let take_message = || queues.take_message(Duration::ZERO, |peer| peer != NodeId(2));
        let numbers: Vec<_> = std::iter::from_fn(take_message).map(|it| it.1).collect();
        assert_eq!(numbers[..3], [0, 500, 1]);
        assert_eq!(numbers.len(), MAX_QUEUED_STATE_MESSAGE_COUNT + 1);
        assert_eq!(
            queues.take_message(Duration::ZERO, |_| true),
            Some((NodeId(2), 501))
        );
    }
}
