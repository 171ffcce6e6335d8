//! The frames that wait for one outgoing connection.
//!
//! Pushing never blocks. At the limit the oldest frames are dropped, because a newer vote vector or
//! progress report supersedes an older one, and a slow peer must not pin memory (L4).

use std::collections::VecDeque;
use std::sync::Arc;

use dimora_transport::StripedWriter;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::monitor::limit::Limit;

/// One write takes no further frame beyond this size, so the writer's buffer stays small.
const TARGET_WRITE_BYTES: usize = 256 << 10;

/// An encoded message, which all of its recipients share.
pub type Frame = Arc<Vec<u8>>;

pub struct SendQueue {
    frames: Mutex<Frames>,
    has_frames: Notify,
    pub limit: Limit,
}

#[derive(Default)]
struct Frames {
    queue: VecDeque<Frame>,
    byte_count: usize,
}

impl Frames {
    fn pop(&mut self) -> Option<Frame> {
        let frame = self.queue.pop_front()?;
        self.byte_count -= frame.len();
        Some(frame)
    }
}

impl SendQueue {
    pub fn new(limit: Limit) -> Self {
        Self {
            frames: Mutex::default(),
            has_frames: Notify::new(),
            limit,
        }
    }

    pub fn push(&self, frame: Frame) {
        let mut frames = self.frames.lock();
        // A keep-alive counts no bytes, so they would pile up behind a peer that does not read.
        if frame.is_empty() && !frames.queue.is_empty() {
            return;
        }
        frames.byte_count += frame.len();
        frames.queue.push_back(frame);
        while frames.byte_count > self.limit.capacity() && frames.pop().is_some() {
            self.limit.record_hit();
        }
        self.limit.set_usage(frames.byte_count);
        drop(frames);
        self.has_frames.notify_one();
    }

    /// Blocks and state for a lagging peer leave three quarters of the queue to live batches.
    pub fn has_room_for_catch_up(&self) -> bool {
        self.limit.usage() <= self.limit.capacity() / 4
    }

    pub fn clear(&self) {
        *self.frames.lock() = Frames::default();
        self.limit.set_usage(0);
    }

    /// Moves frames into `writer`, and waits if there are none. Cancellation loses no frame.
    pub async fn fill_writer(&self, writer: &mut StripedWriter) {
        loop {
            while writer.queued_bytes() < TARGET_WRITE_BYTES
                && let Some(frame) = self.pop()
            {
                writer.queue_frame(&frame);
            }
            if writer.queued_bytes() > 0 {
                return;
            }
            self.has_frames.notified().await;
        }
    }

    fn pop(&self) -> Option<Frame> {
        let mut frames = self.frames.lock();
        let frame = frames.pop()?;
        self.limit.set_usage(frames.byte_count);
        Some(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::limit::Limits;

    #[test]
    fn full_queue_drops_its_oldest_frames() {
        let queue = SendQueue::new(Limits::default().create("test", 25));
        (1..=4).for_each(|value| queue.push(Arc::new(vec![value; 10])));
        assert_eq!(queue.limit.usage(), 20);
        let remaining: Vec<_> = std::iter::from_fn(|| queue.pop())
            .map(|frame| frame[0])
            .collect();
        assert_eq!((remaining, queue.limit.usage()), (vec![3, 4], 0));
    }

    #[test]
    fn at_most_one_keep_alive_waits() {
        let queue = SendQueue::new(Limits::default().create("test", 25));
        (0..3).for_each(|_| queue.push(Frame::default()));
        assert_eq!(std::iter::from_fn(|| queue.pop()).count(), 1);
    }
}
