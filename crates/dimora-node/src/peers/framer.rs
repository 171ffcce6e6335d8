//! Moves messages from a peer's queue to its transport, most urgent class first.
//!
//! The core's group commits already gather the messages, so a link adds no wait of its own.

use std::time::Instant;

use dimora_transport::{LinkSender, TrafficClass};

use super::send_queue::SendQueue;

pub struct Filling {
    /// The bytes that the sender has accepted, and that the caller must transmit.
    pub byte_count: usize,
    /// Set if the sender has refused a message.
    pub has_backlog: bool,
}

pub fn fill_sender(queue: &SendQueue, sender: &mut dyn LinkSender) -> Filling {
    let (now, mut byte_count) = (Instant::now(), 0);
    let mut drain_class = |class| {
        queue.drain_class(class, now, |message| {
            let is_accepted = sender.try_queue_message(class, message);
            byte_count += usize::from(is_accepted) * message.len();
            is_accepted
        })
    };
    let are_votes_drained = drain_class(TrafficClass::Vote);
    let is_bulk_drained = drain_class(TrafficClass::Live) && drain_class(TrafficClass::CatchUp);
    Filling {
        byte_count,
        has_backlog: !(are_votes_drained && is_bulk_drained),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Context;

    use TrafficClass::{CatchUp, Live, Vote};
    use dimora_transport::{PathStatistics, TransportError};
    use dimora_types::NodeId;

    use super::*;
    use crate::monitor::limit::Limits;

    struct RecordingSender {
        free_message_count: usize,
        classes: Vec<TrafficClass>,
    }

    impl LinkSender for RecordingSender {
        fn try_queue_message(&mut self, class: TrafficClass, _: &[u8]) -> bool {
            let has_room = self.classes.len() < self.free_message_count;
            self.classes.extend(has_room.then_some(class));
            has_room
        }

        fn transmit(&mut self, _: &mut Context<'_>) -> Result<(), TransportError> {
            Ok(())
        }

        fn read_statistics(&self) -> Option<PathStatistics> {
            None
        }
    }

    #[test]
    fn classes_leave_by_priority_and_a_refused_message_stays_queued() {
        let queue = SendQueue::new(&Limits::default(), NodeId(1));
        let send_messages = |classes: &[TrafficClass], free_message_count| {
            (classes.iter()).for_each(|&class| queue.push(class, Arc::new(vec![0])));
            let mut sender = RecordingSender {
                free_message_count,
                classes: Vec::new(),
            };
            let filling = fill_sender(&queue, &mut sender);
            assert_eq!(filling.byte_count, sender.classes.len());
            (sender.classes, filling.has_backlog)
        };
        let first = send_messages(&[CatchUp, Live, Vote], 2);
        assert_eq!(first, (vec![Vote, Live], true));
        let second = send_messages(&[Vote, Live], 9);
        assert_eq!(second, (vec![Vote, Live, CatchUp], false));
    }
}
