//! The messages that wait for one connection, and the task that writes them.
//!
//! A submission is written at once, but no sooner than a [`WriteInterval`] after the start of the last write.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dimora_transport::{FrameWriter, TransportError};
use dimora_types::ClientMessage;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::write_interval::WriteInterval;

/// The size at which encoded messages are written, even if more are waiting.
const MAX_WRITE_BYTES: usize = 64 << 10;
/// An empty list returns the memory of a burst down to this many messages.
const RETAINED_MESSAGE_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct SendQueue {
    messages: Mutex<Vec<ClientMessage>>,
    writer_wakeup: Notify,
    interval: Mutex<WriteInterval>,
    /// The number of messages that the writer has passed to the socket, or is passing to it.
    sent_count: AtomicUsize,
}

impl SendQueue {
    fn lock(&self) -> MutexGuard<'_, Vec<ClientMessage>> {
        self.messages.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_interval(&self) -> MutexGuard<'_, WriteInterval> {
        self.interval.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn record_latency(&self, latency: Duration) {
        self.lock_interval().record_latency(latency);
    }

    pub fn record_block(&self, path_length: usize) {
        self.lock_interval().record_block(path_length);
    }

    pub fn push_message(&self, message: ClientMessage) {
        let mut messages = self.lock();
        messages.push(message);
        let was_empty = messages.len() == 1;
        drop(messages);
        if was_empty {
            self.writer_wakeup.notify_one();
        }
    }

    pub fn get_sent_count(&self) -> usize {
        self.sent_count.load(Ordering::Relaxed)
    }

    /// Writes the messages in order, until the connection fails.
    pub async fn write_messages(
        self: Arc<Self>,
        mut writer: FrameWriter,
    ) -> Result<Infallible, TransportError> {
        let mut messages = Vec::new();
        let mut last_write_at = Instant::now();
        let mut next_write_at = last_write_at;
        loop {
            self.wait_for_messages(next_write_at).await;
            std::mem::swap(&mut messages, &mut self.lock());
            let now = Instant::now();
            let elapsed = now - last_write_at;
            last_write_at = now;
            next_write_at = now + (self.lock_interval()).compute_interval(messages.len(), elapsed);
            for message in messages.drain(..) {
                writer.queue_message(&message);
                self.sent_count.fetch_add(1, Ordering::Relaxed);
                if writer.queued_bytes() >= MAX_WRITE_BYTES {
                    writer.flush().await?;
                }
            }
            writer.flush().await?;
            messages.shrink_to(RETAINED_MESSAGE_COUNT);
        }
    }

    /// Completes once a message waits. If the first is a submission, not before `next_write_at`.
    async fn wait_for_messages(&self, next_write_at: Instant) {
        self.writer_wakeup.notified().await;
        let is_submission = matches!(self.lock().first(), Some(ClientMessage::Submit { .. }));
        if is_submission && Instant::now() < next_write_at {
            sleep_until(next_write_at).await;
        }
    }
}
